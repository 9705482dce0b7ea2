package etcd

import (
	"context"
	"slices"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// A connection may have so many streams of watches and keep-alives, which hold about 60 MiB.
	maxStreams = 4096
	// MaxOpen is HTTP/2's limit, at which a client waits in silence. So it leaves room for calls beside those streams.
	MaxOpen = maxStreams + 1024
)

// Services returns all of etcd's, for a Gateway to implement. A method outside the subset says why it is.
func Services() []*grpc.ServiceDesc {
	const newer = "the call is newer than this server"
	return []*grpc.ServiceDesc{
		only(etcd.KV_ServiceDesc, "old revisions are not kept, so there is nothing to compact or to stream from; use Range", "Range", "Put", "DeleteRange", "Txn"),
		only(etcd.Lease_ServiceDesc, newer, "LeaseGrant", "LeaseRevoke", "LeaseKeepAlive", "LeaseTimeToLive", "LeaseLeases"),
		only(etcd.Watch_ServiceDesc, newer, "Watch"),
		only(etcd.Cluster_ServiceDesc, "members are changed with `tenure cluster reshape`", "MemberList"),
		only(etcd.Maintenance_ServiceDesc, "maintenance is done with `tenure backup` and `tenure cluster`, and nothing needs defragmenting", "Status", "Alarm"),
		only(etcd.Auth_ServiceDesc, "there are no users or passwords; `tenure certs issue etcd` confines a certificate to some keys", "Authenticate"),
	}
}

func only(service grpc.ServiceDesc, otherwise string, served ...string) *grpc.ServiceDesc {
	err := unimplemented(otherwise)
	service.Methods, service.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for i, method := range service.Methods {
		if !slices.Contains(served, method.MethodName) {
			service.Methods[i].Handler = func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) { return nil, err }
		}
	}
	for i, stream := range service.Streams {
		service.Streams[i].Handler = paced(stream.Handler)
		if !slices.Contains(served, stream.StreamName) {
			service.Streams[i].Handler = func(any, grpc.ServerStream) error { return err }
		}
	}
	return &service
}

// paced refuses a stream too many, and has each message of one wait for its turn. A single read of a connection can bring thousands.
func paced(serve grpc.StreamHandler) grpc.StreamHandler {
	return func(gateway any, stream grpc.ServerStream) error {
		c := connectionOf(stream.Context())
		defer c.streams.Add(-1)
		if c.streams.Add(1) > maxStreams {
			return status.Errorf(codes.ResourceExhausted, "tenure: the connection has %d streams; put several watches on one, or use another connection", maxStreams)
		}
		return serve(gateway, pacedStream{stream, c})
	}
}

type pacedStream struct {
	grpc.ServerStream
	connection *connection
}

func (s pacedStream) RecvMsg(into any) error {
	if err := s.ServerStream.RecvMsg(into); err != nil {
		return err
	}
	return s.connection.awaitTurn()
}

func unimplemented(why string) error { return status.Error(codes.Unimplemented, "tenure: "+why) }
