package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/bans"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/network/lookup"
	"tenure/internal/server/callers"
	"tenure/internal/server/etcd"
)

// startEtcd serves etcd's API, if it has been given an address. Its callers have accounts like any others.
func (s *server) startEtcd() (stop func(), err error) {
	if s.EtcdListen == "" {
		return func() {}, nil
	}
	listener, err := s.host.ListenAt(s.EtcdListen)
	if err != nil {
		return nil, fmt.Errorf("listen for etcd's API: %w; stop what is there, or choose another address", err)
	}
	var config *tls.Config
	if s.Certs != nil {
		config = s.Certs.ServerConfig()
	}
	ctx, cancel := context.WithCancel(context.Background())
	share := policy.Share(pb.Metadata)
	forGateway := etcdHost{s, s.openPassage(ctx, share/2), s.openPassage(ctx, share/4), s.openPassage(ctx, share/4)}
	gateway := etcd.Open(ctx, forGateway, ownConn(s.callers), s.budget, config != nil)
	port := gateway.Listen(s.callers.Listen(listener), config, s.refuseCertificate)
	// The port has already made the TLS handshake, and does the buffering.
	g := s.newGRPC(insecure.NewCredentials(), grpc.ReadBufferSize(0), grpc.MaxConcurrentStreams(etcd.MaxOpen))
	for _, service := range etcd.Services() {
		g.RegisterService(service, gateway)
	}
	h := &http.Server{
		Handler:  metered(http.NewCrossOriginProtection().Handler(s.againstRebinding(listener.Addr(), gateway.JSON(forGateway)))),
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug), MaxHeaderBytes: maxHeaderBytes, ConnContext: etcd.ConnContext,
		ReadHeaderTimeout: callers.HandshakeTimeout, ReadTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
	}
	go g.Serve(port.GRPC)
	go h.Serve(curtListener{port.HTTP})
	go s.reportGateway(ctx, gateway, s.host.GatewayAddress())
	return func() { cancel(); listener.Close(); g.Stop(); h.Close() }, nil
}

// reportGateway tells the replica, again and again, the instant up to which the etcd gateway has heard every keep-alive. It reports an instant and not
// a delay, so that a report which is itself held up makes the gateway seem further behind.
func (s *server) reportGateway(ctx context.Context, gateway *etcd.Gateway, address string) {
	for tick := time.Tick(timing.Gossip); ctx.Err() == nil; <-tick {
		through := s.host.Now().Add(-time.Since(gateway.HeardThrough()))
		s.host.Post(func(r *replica.Replica, _ mono.Instant) {
			r.AtGateway(address, through)
			gateway.GiveWay(r.Nodes())
		})
	}
}

// An etcdHost is what the gateway needs of the server.
type etcdHost struct {
	*server
	// These divide one caller's share, so that a flood of one sort of call holds up no other sort.
	light, heavy, keepAlives *passage
}

func (h etcdHost) View() *pb.View { return h.host.Status.Load().View }

// maxLightWeight is the weight of a call that has under 16 KiB and asks for the least effort.
const maxLightWeight = 16

func (h etcdHost) Submit(ctx context.Context, call *pb.Call) (answered <-chan *pb.Answer) {
	switch kind := call.Kind(); {
	case call.GetKeyspace().Op == pb.KeyspaceRequest_KEEP_ALIVE:
		return h.keepAlives.submit(ctx, call)
	case kind.Weight <= maxLightWeight:
		return h.light.submit(ctx, call)
	}
	// A call is found to be heavy only after its connection has gone on to read others. So each caller may have only one waiting in the line for heavy
	// calls.
	connOf(ctx).WhenBelow(ctx, pb.Metadata, math.MaxInt, func() { answered = h.heavy.submit(ctx, call) })
	return answered
}

func (h etcdHost) Stored() (*keyspace.Snapshot, <-chan struct{}) { return h.host.StoredKeyspace() }

func (h etcdHost) Dial(address string) (*grpc.ClientConn, error) {
	handshake := insecure.NewCredentials()
	if h.Certs != nil {
		handshake = credentials.NewTLS(h.Certs.ClientConfig())
	}
	soon := backoff.DefaultConfig
	soon.BaseDelay, soon.MaxDelay = 100*time.Millisecond, time.Second
	options := []grpc.DialOption{grpc.WithTransportCredentials(handshake), grpc.WithNoProxy(), grpc.WithConnectParams(grpc.ConnectParams{Backoff: soon, MinConnectTimeout: callers.HandshakeTimeout})}
	dial := lookup.System.Dial
	if h.Network != nil {
		dial = h.Network.Dial
	}
	return grpc.NewClient("passthrough:///"+address, append(options, grpc.WithContextDialer(dial))...)
}

func (h etcdHost) Heard(cluster string, list bans.List) { h.host.EnforceBans(cluster, list) }

func (etcdHost) ReadBody(ctx context.Context, body io.Reader) (text []byte, release func(), err error) {
	holding := &holdingReader{Reader: body, conn: connOf(ctx)}
	text, err = io.ReadAll(holding)
	return text, func() { holding.conn.Hold(-holding.held) }, err
}

// Decode passes over the fields that it does not know, as etcd does. Patroni sends one.
func (etcdHost) Decode(ctx context.Context, text []byte, into proto.Message) error {
	conn := connOf(ctx)
	return conn.InTurn(func() error {
		if err := weighJSON(conn, text); err != nil {
			return err
		}
		if protojson.Unmarshal(text, into) == nil {
			return nil
		}
		if err := weighJSON(conn, text); err != nil { // It is read again.
			return err
		}
		return decodeKnownFields(text, into)
	})
}

func (s clusterService) OpenEtcd(ctx context.Context, r *pb.OpenEtcdRequest) (*pb.OpenEtcdResponse, error) {
	open := &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_PREFIX, Txn: r.Prefix, Serial: r.IfNoneSince}
	answer, err := unary(ctx, s.server, &pb.Call{Request: &pb.Call_Keyspace{Keyspace: open}}, (*pb.Answer).GetKeyspace)
	switch {
	case err != nil:
		return nil, err
	case answer.Failure != pb.KeyspaceResponse_NONE:
		return nil, pb.Refuse(pb.Reason_TOO_OLD, "etcd's locks have been shut since revision %d; look at the cluster's status again", r.IfNoneSince)
	}
	return &pb.OpenEtcdResponse{}, nil
}
