package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/server/callers"
)

// gRPC does not tell its codec whose message it is decoding or encoding, so the codec could charge nobody. Every method therefore wraps its messages
// in a parcel, which names the connection.

// methodRights says who may call each method of the contract, by its full name.
var methodRights = func() map[string]pb.Right {
	rights := map[string]pb.Right{}
	protoregistry.GlobalFiles.RangeFilesByPackage("tenure.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				method := service.Methods().Get(j)
				rights[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())] = rightTo(method.Input())
			}
		}
		return true
	})
	return rights
}()

// admitStream runs when a call's headers have come, and before any of its request is kept.
func (s *server) admitStream(ctx context.Context, call *tap.Info) (context.Context, error) {
	conn := connOf(ctx)
	conn.Spend(backpressure.RequestCost)
	if right, ours := methodRights[call.FullMethodName]; ours {
		if err := s.requireRight(ctx, right); err != nil {
			return ctx, err
		}
	}
	headerBytes := sizeOf(call.Header)
	// HPACK can repeat a whole header for one byte, so the bytes that were read have not paid for the headers.
	conn.Spend(time.Duration(headerBytes) * 4 * backpressure.ByteCost)
	conn.OpenStream(ctx, headerBytes)
	return ctx, nil
}

func sizeOf(headers metadata.MD) (bytes int) {
	for name, values := range headers {
		for _, value := range values {
			bytes += len(name) + len(value) + 32 // As HTTP/2 counts.
		}
	}
	return bytes
}

// A parcel is a message on its way in or out, with its connection. For an incoming one, message is either a proto.Message or a receiver.
type parcel struct {
	conn    *callers.Conn
	message any
	refusal *pb.Refusal // The codec must not return it, since gRPC would at once send it as a fault of its own.
	sent    func()      // If there is one, it is told when gRPC has done with a large message.
}

// A receiver takes a message's bytes, and decodes them itself.
type receiver func(message []byte) error

type grpcCodec struct{}

func (grpcCodec) Name() string { return grpcproto.Name }

func (grpcCodec) Unmarshal(data mem.BufferSlice, into any) error {
	p := into.(*parcel)
	defer p.conn.Delivered(data.Len())
	decode := func() error {
		whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer whole.Free()
		if err := p.decode(whole.ReadOnlyData()); err != nil {
			p.refusal = cmp.Or(pb.RefusalOf(err), pb.Refuse(pb.Reason_INVALID, "the message is malformed: %v", err))
		}
		return nil
	}
	// A hundred of etcd's keep-alives come in one read, which has paid for them. If each waited for a turn, their leases would expire first.
	if _, keepAlive := p.message.(*etcdserverpb.LeaseKeepAliveRequest); keepAlive && data.Len() <= 1+binary.MaxVarintLen64 {
		return decode()
	}
	return p.conn.InTurn(decode)
}

func (p *parcel) decode(b []byte) error {
	if receive, ok := p.message.(receiver); ok {
		return receive(b)
	}
	request := p.message.(proto.Message)
	if refusal := weigh(p.conn, b, request.ProtoReflect().Descriptor()); refusal != nil {
		return refusal
	}
	return decodeRequest(b, request)
}

// Marshal holds an answer in the ledger until gRPC has sent it, which a caller can put off for ever.
func (grpcCodec) Marshal(from any) (mem.BufferSlice, error) {
	p := from.(*parcel)
	if encoded, ok := p.message.(mem.BufferSlice); ok { // See watchStream.Send.
		return encoded, nil
	}
	b, err := proto.Marshal(p.message.(proto.Message))
	p.message = nil                                 // gRPC keeps the parcel while it waits to send, and the ledger knows only of the bytes.
	if !mem.IsBelowBufferPoolingThreshold(cap(b)) { // gRPC does not say when it is done with a small one.
		p.conn.Hold(cap(b))
	}
	return mem.BufferSlice{mem.NewBuffer(&b, unholder{conn: p.conn, sent: p.sent})}, err
}

// An unholder takes a sent message out of the ledger. It poses as a buffer pool, because returning a buffer is gRPC's only sign that it has finished
// with it.
type unholder struct {
	mem.NopBufferPool
	conn *callers.Conn
	sent func()
}

func (u unholder) Put(b *[]byte) {
	u.conn.Hold(-cap(*b))
	if u.sent != nil {
		u.sent()
	}
}

func responseParcel(conn *callers.Conn, response proto.Message) *parcel {
	return &parcel{conn: conn, message: response, sent: sending(conn, response)}
}

func receiveParcel(ctx context.Context, receive func(any) error, into any) error {
	p := &parcel{conn: connOf(ctx), message: into}
	err := receive(p)
	if p.refusal != nil {
		return p.refusal
	}
	return err
}

// A meteredServer has every service that is registered with it use parcels.
type meteredServer struct{ *grpc.Server }

func (g meteredServer) RegisterService(service *grpc.ServiceDesc, impl any) {
	metered := *service
	metered.Methods, metered.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for i, method := range service.Methods {
		metered.Methods[i].Handler = func(impl any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			response, err := method.Handler(impl, ctx, func(into any) error { return receiveParcel(ctx, receive, into) }, nil)
			if err != nil {
				return nil, err
			}
			return responseParcel(connOf(ctx), response.(proto.Message)), nil
		}
	}
	for i, method := range service.Streams {
		metered.Streams[i].Handler = func(impl any, stream grpc.ServerStream) error { return method.Handler(impl, meteredStream{stream}) }
	}
	g.Server.RegisterService(&metered, impl)
}

type meteredStream struct{ grpc.ServerStream }

func (s meteredStream) RecvMsg(into any) error {
	return receiveParcel(s.Context(), s.ServerStream.RecvMsg, into)
}

func (s meteredStream) SendMsg(message any) error {
	return s.ServerStream.SendMsg(&parcel{conn: connOf(s.Context()), message: message})
}
