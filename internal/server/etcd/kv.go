package etcd

import (
	"context"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// Txn is also how the other three are carried out. Every read is linearizable, even one that asks for less.
func (d *Door) Txn(ctx context.Context, r *etcd.TxnRequest) (*etcd.TxnResponse, error) {
	if err := d.raiseIfAsked(ctx); err != nil {
		return nil, err
	}
	s := survey{access: guestOf(ctx).access}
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
	answer, err := d.call(ctx, req)
	if err != nil {
		return nil, err
	}
	response := &etcd.TxnResponse{}
	err = proto.Unmarshal(answer.Txn, response)
	response.Header = d.header(answer.Revision)
	return response, err
}

// single carries out one operation, and returns its response with the header that it needs.
func (d *Door) single(ctx context.Context, op *etcd.RequestOp) (*etcd.ResponseOp, *etcd.ResponseHeader, error) {
	response, err := d.Txn(ctx, &etcd.TxnRequest{Success: []*etcd.RequestOp{op}})
	if err != nil {
		return nil, nil, err
	}
	return response.Responses[0], response.Header, nil
}

func (d *Door) Range(ctx context.Context, r *etcd.RangeRequest) (*etcd.RangeResponse, error) {
	op, header, err := d.single(ctx, &etcd.RequestOp{Request: &etcd.RequestOp_RequestRange{RequestRange: r}})
	if err != nil {
		return nil, err
	}
	op.GetResponseRange().Header = header
	return op.GetResponseRange(), nil
}

func (d *Door) Put(ctx context.Context, r *etcd.PutRequest) (*etcd.PutResponse, error) {
	op, header, err := d.single(ctx, &etcd.RequestOp{Request: &etcd.RequestOp_RequestPut{RequestPut: r}})
	if err != nil {
		return nil, err
	}
	op.GetResponsePut().Header = header
	return op.GetResponsePut(), nil
}

func (d *Door) DeleteRange(ctx context.Context, r *etcd.DeleteRangeRequest) (*etcd.DeleteRangeResponse, error) {
	op, header, err := d.single(ctx, &etcd.RequestOp{Request: &etcd.RequestOp_RequestDeleteRange{RequestDeleteRange: r}})
	if err != nil {
		return nil, err
	}
	op.GetResponseDeleteRange().Header = header
	return op.GetResponseDeleteRange(), nil
}

// current returns a revision that is no lower than any of which a caller had been told when this was called.
func (d *Door) current(ctx context.Context) (int64, error) {
	answer, err := d.call(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ})
	return answer.GetRevision(), err
}
