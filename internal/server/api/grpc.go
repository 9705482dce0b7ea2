package api

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
	"tenure/internal/process/punctual"
	"tenure/internal/server/callers"
	"tenure/internal/server/sessions"
)

const (
	maxHeaderBytes = 16 << 10
	// Fixed windows and small buffers: sessions are many, and their messages small.
	windowBytes = callers.StreamWindow
	bufferBytes = 4 << 10
	// A connection has a buffer for writing only while it writes. A smaller one would cost a list a system call for every few shards.
	writeBufferBytes = 32 << 10
	// So many goroutines are kept for calls. A new one would first have to grow its stack, several times.
	keptGoroutines = 128
)

type service struct {
	desc *grpc.ServiceDesc
	impl any
}

func (s *server) services() []service {
	return []service{
		{&pb.NodeService_ServiceDesc, nodeService{server: s}},
		{&pb.LeaseService_ServiceDesc, leaseService{server: s}},
		{&pb.MetaService_ServiceDesc, metaService{server: s}},
		{&pb.ClusterService_ServiceDesc, clusterService{server: s}},
		{&pb.SessionService_ServiceDesc, sessionService{server: s}},
	}
}

func (s *server) startGRPC(listener net.Listener, poller *sessions.Poller) (stop func()) {
	handshake := insecure.NewCredentials()
	if s.Certs != nil {
		handshake = credentials.NewTLS(s.Certs.ServerConfig())
	}
	g := s.newGRPC(poller.Credentials(handshake))
	for _, service := range s.services() {
		g.RegisterService(service.desc, service.impl)
	}
	reflection.Register(g)
	checks := health.NewServer()
	grpc_health_v1.RegisterHealthServer(g, checks)
	ctx, cancel := context.WithCancel(context.Background())
	go s.reportHealth(ctx, checks)
	go g.Serve(sessions.Listen(listener, s.callers))
	return func() { cancel(); g.Stop() }
}

func (s *server) newGRPC(handshake credentials.TransportCredentials, more ...grpc.ServerOption) meteredServer {
	options := []grpc.ServerOption{
		grpc.Creds(handshake), grpc.InTapHandle(s.admitStream), grpc.ForceServerCodecV2(grpcCodec{}), grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxRecvMsgSize(pb.MaxMessageBytes), grpc.MaxConcurrentStreams(1024), grpc.ConnectionTimeout(callers.HandshakeTimeout),
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes),
		grpc.NumStreamWorkers(keptGoroutines), grpc.ReadBufferSize(bufferBytes), grpc.WriteBufferSize(writeBufferBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: time.Minute, Time: 30 * time.Second, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
	return meteredServer{grpc.NewServer(append(options, more...)...)}
}

func (s *server) reportHealth(ctx context.Context, checks *health.Server) {
	for range punctual.Ticks(ctx, 100*time.Millisecond) {
		status := grpc_health_v1.HealthCheckResponse_NOT_SERVING
		if s.ready() {
			status = grpc_health_v1.HealthCheckResponse_SERVING
		}
		checks.SetServingStatus("", status)
	}
}

// ready reports whether a call sent here would be served or redirected. A rolling restart waits for that before it stops the next server.
func (s *server) ready() bool { return s.host.Status.Load().Ready }

var errExpired = pb.Refuse(pb.Reason_UNAUTHENTICATED, "the caller's certificate has expired; renew it and connect again")

// admit says who is calling, or refuses a call that is for another cluster or has a bad certificate. Without TLS it returns no caller, and anybody may
// do anything.
func (s *server) admit(ctx context.Context) (*certs.Caller, *pb.Refusal) {
	cluster := s.host.Status.Load().View.Configuration.GetClusterId()
	if wanted := metadata.ValueFromIncomingContext(ctx, pb.ClusterHeader); len(wanted) > 0 && cluster != "" && wanted[0] != cluster {
		return nil, pb.Refuse(pb.Reason_WRONG_CLUSTER, "this server belongs to cluster %s, not %q", cluster, wanted[0])
	}
	if p, ok := grpcpeer.FromContext(ctx); ok {
		return s.identify(p.AuthInfo)
	}
	return s.identify(nil)
}

func (s *server) identify(proof credentials.AuthInfo) (*certs.Caller, *pb.Refusal) {
	if s.Certs == nil {
		return nil, nil
	}
	info, _ := proof.(credentials.TLSInfo)
	caller, err := certs.CallerOf(&info.State)
	if err != nil {
		return nil, pb.Refuse(pb.Reason_UNAUTHENTICATED, "%v", err)
	}
	if refusal := s.refuseCertificate(caller); refusal != nil {
		return nil, refusal
	}
	return &caller, nil
}

// connOf returns the connection that a call came on.
func connOf(ctx context.Context) *callers.Conn {
	p, _ := grpcpeer.FromContext(ctx)
	return callers.At(p.LocalAddr)
}

// requireRight turns a caller away before its request is read.
func (s *server) requireRight(ctx context.Context, right pb.Right) error {
	_, err := s.require(ctx, func(c certs.Caller) *pb.Refusal { return c.HasRight(right) })
	return err
}

// authorize checks that the caller may make the call. Every call of our own API passes through it, whether it came by gRPC, as JSON or in a session.
func authorize(caller *certs.Caller, call *pb.Call) *pb.Refusal {
	call.Certificate = nil // The leader trusts this field, so a caller must not be able to set it.
	if caller == nil {
		return nil
	}
	return caller.Authorize(call)
}

// confine keeps a watch to its caller's prefixes.
func (s *server) confine(ctx context.Context, r *pb.WatchRequest) error {
	_, err := s.require(ctx, func(c certs.Caller) (refusal *pb.Refusal) {
		r.Prefix, refusal = c.Narrow(r.Prefix)
		return refusal
	})
	return err
}

// require admits a caller to something that is not a Call, and returns its name.
func (s *server) require(ctx context.Context, right func(certs.Caller) *pb.Refusal) (who string, err error) {
	caller, refusal := s.admit(ctx)
	if caller != nil {
		refusal = right(*caller)
	}
	if refusal != nil {
		return "", s.refusedAt(connOf(ctx), refusal)
	}
	return name(ctx, caller), nil
}

func name(ctx context.Context, caller *certs.Caller) string {
	return nameAt(connOf(ctx).RemoteAddr(), caller)
}

func nameAt(address net.Addr, caller *certs.Caller) string {
	if caller != nil {
		return caller.String()
	}
	return "anybody at " + address.String()
}
