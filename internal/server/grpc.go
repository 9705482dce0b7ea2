package server

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/certs"
	"tenure/internal/server/sessions"
)

const (
	handshakeTimeout = 5 * time.Second
	// Fixed windows and small buffers: sessions are many, and their messages small.
	windowBytes = 1 << 20
	bufferBytes = 4 << 10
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

// A codec decodes with decodeRequest.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(grpcproto.Name)} }

func (codec) Unmarshal(data mem.BufferSlice, into any) error {
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	return decodeRequest(whole.ReadOnlyData(), into.(proto.Message))
}

// decodeRequest drops the fields that this server does not know. Kept, they would ride into the log with
// no bound on their size, and a later version would apply what this one had ignored.
func decodeRequest(b []byte, into proto.Message) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(b, into)
}

func (s *server) startGRPC(listener net.Listener, poller *sessions.Poller) (stop func()) {
	handshake := insecure.NewCredentials()
	if s.Certs != nil {
		handshake = credentials.NewTLS(s.Certs.ServerConfig())
	}
	options := []grpc.ServerOption{
		grpc.Creds(poller.Credentials(handshake)), grpc.ForceServerCodecV2(newCodec()),
		grpc.MaxRecvMsgSize(pb.MaxMessageBytes), grpc.MaxConcurrentStreams(1024), grpc.ConnectionTimeout(handshakeTimeout),
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes),
		grpc.ReadBufferSize(bufferBytes), grpc.WriteBufferSize(bufferBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: time.Minute, Time: 30 * time.Second, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
	g := grpc.NewServer(options...)
	for _, service := range s.services() {
		g.RegisterService(service.desc, service.impl)
	}
	reflection.Register(g)
	checks := health.NewServer()
	grpc_health_v1.RegisterHealthServer(g, checks)
	ctx, cancel := context.WithCancel(context.Background())
	go s.reportHealth(ctx, checks)
	go g.Serve(sessions.Listen(listener, maxConnections()))
	return func() { cancel(); g.Stop() }
}

func (s *server) reportHealth(ctx context.Context, checks *health.Server) {
	for tick := time.Tick(100 * time.Millisecond); ctx.Err() == nil; <-tick {
		status := grpc_health_v1.HealthCheckResponse_NOT_SERVING
		if s.ready() {
			status = grpc_health_v1.HealthCheckResponse_SERVING
		}
		checks.SetServingStatus("", status)
	}
}

// ready reports whether a call sent here would be served or redirected.
func (s *server) ready() bool {
	status := s.status.Load()
	return status.View.Serving && status.Description.Stage == pb.Description_MEMBER && status.Description.Leader != ""
}

var errExpired = pb.Refuse(pb.Reason_UNAUTHENTICATED, "the caller's certificate has expired; renew it and connect again")

// admit says who is calling; nil without TLS, where anybody may do anything.
func (s *server) admit(ctx context.Context) (*certs.Caller, *pb.Refusal) {
	cluster := s.status.Load().View.Configuration.GetClusterId()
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
	switch {
	case err != nil:
		return nil, pb.Refuse(pb.Reason_UNAUTHENTICATED, "%v", err)
	case time.Now().After(caller.Expires):
		return nil, errExpired
	}
	return &caller, nil
}

func may(caller *certs.Caller, call *pb.Call) *pb.Refusal {
	switch {
	case caller == nil:
		return nil
	case time.Now().After(caller.Expires):
		return errExpired // A gRPC stream cannot be ended while it is stuck in a send, and still brings calls.
	}
	return caller.May(call)
}

// require admits a caller to something that is not a Call, and returns its name.
func (s *server) require(ctx context.Context, right func(certs.Caller) *pb.Refusal) (who string, err error) {
	caller, refusal := s.admit(ctx)
	if caller != nil {
		refusal = right(*caller)
	}
	if refusal != nil {
		return "", s.refused(refusal)
	}
	return name(ctx, caller), nil
}

func name(ctx context.Context, caller *certs.Caller) string {
	if caller != nil {
		return caller.String()
	}
	if p, ok := grpcpeer.FromContext(ctx); ok && p.Addr != nil {
		return "anybody at " + p.Addr.String()
	}
	return "anybody"
}
