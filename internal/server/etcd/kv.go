package etcd

import (
	"context"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
)

// transact carries out every call about keys. Every read is linearizable, even one that asks for less.
func (g *Gateway) transact(ctx context.Context, r *etcd.TxnRequest) (*pb.KeyspaceResponse, error) {
	if err := g.raiseIfAsked(ctx); err != nil {
		return nil, err
	}
	if err := g.tellImportsIfAsked(ctx); err != nil {
		return nil, err
	}
	s := survey{access: connectionOf(ctx).access}
	if err := s.check(r); err != nil {
		return nil, err
	}
	encoded, err := proto.Marshal(r)
	if err != nil {
		return nil, err
	}
	if len(encoded) > pb.MaxTxnBytes {
		return nil, rpctypes.ErrGRPCRequestTooLarge
	}
	req := &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ, Txn: encoded, Scope: s.scope}
	switch {
	case s.puts:
		req.Op = pb.KeyspaceRequest_PUT
	case s.deletes:
		req.Op = pb.KeyspaceRequest_DELETE
	}
	if s.ranges { // A range may have to pass over any number of deleted keys, so it is never light.
		req.Effort = pb.KeyspaceRequest_MEDIUM
	}
	if req.Op == pb.KeyspaceRequest_READ && !s.ranges && overGRPC(ctx) { // The price of a request is set for a put, which every server carries out.
		connectionOf(ctx).owed.Add(-int64(backpressure.RequestCost / 2))
	}
	return g.call(ctx, req)
}

func (g *Gateway) Txn(ctx context.Context, r *etcd.TxnRequest) (*etcd.TxnResponse, error) {
	answer, err := g.transact(ctx, r)
	if err != nil {
		return nil, err
	}
	response := &etcd.TxnResponse{Header: g.header(answer.Revision)}
	return response, fill(ctx, response, answer.Txn)
}

// single carries out one operation, and fills in its response.
func (g *Gateway) single(ctx context.Context, op *etcd.RequestOp, response proto.Message, header **etcd.ResponseHeader) error {
	answer, err := g.transact(ctx, &etcd.TxnRequest{Success: []*etcd.RequestOp{op}})
	if err != nil {
		return err
	}
	*header = g.header(answer.Revision)
	return fill(ctx, response, lastField(lastField(answer.Txn))) // The only one of the transaction's responses, and what that wraps.
}

// lastField returns the contents of a message's last field, which must be a message too.
func lastField(message []byte) (contents []byte) {
	for {
		_, _, length := protowire.ConsumeField(message)
		if length < 0 || length == len(message) {
			break
		}
		message = message[length:]
	}
	_, _, tag := protowire.ConsumeTag(message)
	contents, _ = protowire.ConsumeBytes(message[max(tag, 0):])
	return contents
}

// fill gives a response all but its header, from one that the keyspace has encoded. gRPC would only encode it again, so it gets the bytes as they are.
func fill(ctx context.Context, response proto.Message, encoded []byte) error {
	if number, _, length := protowire.ConsumeField(encoded); number == 1 && length > 0 { // The header, in all of etcd's responses.
		encoded = encoded[length:]
	}
	if overGRPC(ctx) {
		response.ProtoReflect().SetUnknown(encoded)
		return nil
	}
	connectionOf(ctx).account.Spend(time.Duration(len(encoded)) * backpressure.CodingCost)
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, response)
}

func overGRPC(ctx context.Context) bool { return grpc.ServerTransportStreamFromContext(ctx) != nil }

func (g *Gateway) Range(ctx context.Context, r *etcd.RangeRequest) (*etcd.RangeResponse, error) {
	response := &etcd.RangeResponse{}
	return response, g.single(ctx, &etcd.RequestOp{Request: &etcd.RequestOp_RequestRange{RequestRange: r}}, response, &response.Header)
}

func (g *Gateway) Put(ctx context.Context, r *etcd.PutRequest) (*etcd.PutResponse, error) {
	response := &etcd.PutResponse{}
	return response, g.single(ctx, &etcd.RequestOp{Request: &etcd.RequestOp_RequestPut{RequestPut: r}}, response, &response.Header)
}

func (g *Gateway) DeleteRange(ctx context.Context, r *etcd.DeleteRangeRequest) (*etcd.DeleteRangeResponse, error) {
	response := &etcd.DeleteRangeResponse{}
	return response, g.single(ctx, &etcd.RequestOp{Request: &etcd.RequestOp_RequestDeleteRange{RequestDeleteRange: r}}, response, &response.Header)
}

// current returns a revision that is no lower than any of which a caller had been told when this was called.
func (g *Gateway) current(ctx context.Context) (int64, error) {
	answer, err := g.call(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ})
	return answer.GetRevision(), err
}
