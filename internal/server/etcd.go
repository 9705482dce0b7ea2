package server

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/bans"
	"tenure/internal/core/replica"
	"tenure/internal/server/etcd"
)

// startEtcd serves etcd's API, if there is a listener for it. Its callers have accounts like any others.
func (s *server) startEtcd(listener net.Listener) (stop func()) {
	if listener == nil {
		return func() {}
	}
	var config *tls.Config
	if s.Certs != nil {
		config = s.Certs.ServerConfig()
	}
	ctx, cancel := context.WithCancel(s.ownCalls())
	door := etcd.Open(ctx, etcdHost{s}, config != nil)
	port := etcd.Listen(s.callers.Listen(listener), config, s.banned)
	g := s.newGRPC(insecure.NewCredentials()) // The port has made the handshake.
	for _, service := range etcd.Services() {
		g.RegisterService(service, door)
	}
	h := &http.Server{
		Handler:  metered(func(*http.Request) time.Duration { return backpressure.RequestCost }, http.NewCrossOriginProtection().Handler(door.Gateway(etcdHost{s}))),
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug), MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: handshakeTimeout, ReadTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
	}
	go g.Serve(port.GRPC)
	go h.Serve(port.HTTP)
	return func() { cancel(); g.Stop(); h.Close() }
}

// ownCalls returns a context for calls that no caller has made, whose connection is out of the ledger.
func (s *server) ownCalls() context.Context {
	pipe, _ := net.Pipe()
	conn := s.callers.Enter(pipe)
	conn.Trust()
	return grpcpeer.NewContext(context.Background(), &grpcpeer.Peer{LocalAddr: conn.LocalAddr()})
}

// An etcdHost is what the door needs of the server.
type etcdHost struct{ *server }

func (h etcdHost) View() *pb.View { return h.status.Load().View }

func (h etcdHost) Submit(ctx context.Context, call *pb.Call) *pb.Answer {
	return h.submitAndWait(ctx, replica.Request{Call: call})
}

func (h etcdHost) Dial(address string) (*grpc.ClientConn, error) {
	handshake := insecure.NewCredentials()
	if h.Certs != nil {
		handshake = credentials.NewTLS(h.Certs.ClientConfig())
	}
	soon := backoff.DefaultConfig
	soon.BaseDelay, soon.MaxDelay = 100*time.Millisecond, time.Second
	options := []grpc.DialOption{grpc.WithTransportCredentials(handshake), grpc.WithNoProxy(), grpc.WithConnectParams(grpc.ConnectParams{Backoff: soon, MinConnectTimeout: handshakeTimeout})}
	if h.Network != nil {
		options = append(options, grpc.WithContextDialer(h.Network.Dial))
	}
	return grpc.NewClient("passthrough:///"+address, options...)
}

func (h etcdHost) Heard(list bans.List) {
	if old := h.heardBans.Swap(&list); len(list) > 0 && (old == nil || !slices.EqualFunc(*old, list, sameBan)) {
		go h.callers.Expel(h.banned)
	}
}

func sameBan(a, b *pb.Ban) bool { return proto.Equal(a, b) }

func (etcdHost) ReadBody(ctx context.Context, body io.Reader) (text []byte, release func(), err error) {
	return readBody(connOf(ctx), body)
}

// Decode passes over the fields that it does not know, as etcd does. Patroni sends one.
func (etcdHost) Decode(ctx context.Context, text []byte, into proto.Message) error {
	conn := connOf(ctx)
	return conn.InTurn(func() error { return decodeJSON(conn, text, into, protojson.UnmarshalOptions{DiscardUnknown: true}) })
}
