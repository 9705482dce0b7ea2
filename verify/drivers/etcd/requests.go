package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tenure/verify/history"
	"tenure/verify/lab/system"
)

// A shard is held by whoever created its holder key, which has the node's number for a value and
// vanishes with the etcd lease that it is attached to. The token is the revision that created it.
func holderKey(shard int32) []byte    { return fmt.Appendf(nil, "h/%d", shard) }
func metaKey(shard, key int32) []byte { return fmt.Appendf(nil, "m/%d/%d", shard, key) }

// createdAt is the fence. Revision zero stands for a key that does not exist.
func createdAt(key []byte, revision uint64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: int64(revision)}}
}

func get(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}
}

func put(key, value []byte, lease int64) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, Lease: lease}}}
}

func remove(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
}

func nested(txn *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}
}

func fenced(l system.Lease, then ...*pb.RequestOp) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{createdAt(holderKey(l.Shard), l.Token)}, Success: then}
}

func release(l system.Lease) *pb.TxnRequest { return fenced(l, remove(holderKey(l.Shard))) }

func leaseOf(op *history.Op) system.Lease { return system.Lease{Shard: op.Shard, Token: op.Token} }

func valueOf(got *pb.RangeResponse) history.Value {
	if len(got.Kvs) == 0 {
		return history.Absent
	}
	return history.Identify(got.Kvs[0].Value[stampBytes:])
}

// A stored value begins with a stamp that sorts in the order of writing: the token, and then the value's
// name, which rises with each that a node sends.
const stampBytes = 16

// write sets a key, unless it has been given this value or a later one. etcd has no request ids, and a
// deposed leader forwards what it was sent, so without that a first copy could land after its retry
// had been answered, and undo the writes that followed.
func (n *node) write(l system.Lease, key int32, value history.Value) *pb.RequestOp {
	name := metaKey(l.Shard, key)
	stamp := binary.BigEndian.AppendUint64(nil, l.Token)
	stamp = binary.BigEndian.AppendUint64(stamp, uint64(value))
	superseded := &pb.Compare{Key: name, Target: pb.Compare_VALUE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Value{Value: stamp}}
	return nested(&pb.TxnRequest{
		Compare: []*pb.Compare{superseded},
		Failure: []*pb.RequestOp{put(name, slices.Concat(stamp, value.Bytes(n.plan.Size(l.Shard, key))), 0)},
	})
}

func (l *link) txn(ctx context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	return pb.NewKVClient(l.conn).Txn(ctx, txn)
}

// commit sends a transaction that is safe to repeat until it is answered, or ctx ends.
func (n *node) commit(ctx context.Context, txn *pb.TxnRequest) (answer *pb.TxnResponse, err error) {
	answered := n.persist(ctx, func(ctx context.Context, l *link) error {
		answer, err = l.txn(ctx, txn)
		return err
	})
	if !answered {
		return nil, ctx.Err()
	}
	return answer, nil
}

// until returns a context that ends when a request due at the given time is to be given up.
func (n *node) until(due history.Time) (context.Context, context.CancelFunc) {
	return context.WithTimeout(n.life, due+n.plan.LeaseTTL-n.host.Now())
}

func (n *node) Send(requests ...*system.Request) {
	for _, r := range requests {
		go func() {
			n.do(&r.Op)
			r.Done()
		}()
	}
}

func (n *node) do(op *history.Op) {
	ctx, cancel := n.until(op.Due)
	defer cancel()
	again := false
	attempt := func(ctx context.Context, l *link) error {
		defer func() { again = true }()
		op.Attempt = n.host.Now()
		return n.send(ctx, l, op, again)
	}
	if op.Flags&history.Shed != 0 {
		_ = n.once(ctx, attempt) // The outcome stays unknown.
	} else {
		n.persist(ctx, attempt)
	}
	op.Ended = n.host.Now()
}

// send makes one attempt at op, and fills in its answer.
func (n *node) send(ctx context.Context, l *link, op *history.Op, again bool) error {
	var answer *pb.TxnResponse
	var err error
	switch {
	case op.Kind == history.Read, op.Kind == history.Lookup:
		return l.read(ctx, op)
	case op.Kind == history.Renew:
		// Without the read, etcd would take the transaction for a serializable one, which a server that lags may answer.
		answer, err = l.txn(ctx, fenced(leaseOf(op), get(holderKey(op.Shard))))
	case op.Kind == history.Release:
		answer, err = l.txn(ctx, release(leaseOf(op)))
	default:
		answer, err = l.txn(ctx, fenced(leaseOf(op), n.write(leaseOf(op), op.Key, op.Value)))
	}
	if err != nil {
		return err
	}
	if op.Outcome = history.OK; !answer.Succeeded {
		op.Outcome = history.Stale
		if again {
			op.Flags |= history.Doubt
		}
	}
	return nil
}

func (l *link) read(ctx context.Context, op *history.Op) error {
	key := metaKey(op.Shard, op.Key)
	if op.Kind == history.Lookup {
		key = holderKey(op.Shard)
	}
	got, err := pb.NewKVClient(l.conn).Range(ctx, &pb.RangeRequest{Key: key})
	switch {
	case err != nil:
		return err
	case op.Kind == history.Read:
		op.Value = valueOf(got)
	case len(got.Kvs) > 0:
		holder, _ := strconv.Atoi(string(got.Kvs[0].Value))
		op.Holder, op.Token = int32(holder), uint64(got.Kvs[0].CreateRevision)
	}
	op.Outcome = history.OK
	return nil
}

// preloadBytes keeps a transaction well under etcd's limit of 1.5 MiB.
const preloadBytes = 256 << 10

func (n *node) Preload(ctx context.Context, lease system.Lease, first, count int32) error {
	for key, end := first, first+count; key < end; {
		txn := fenced(lease)
		for bytes := 0; key < end && bytes < preloadBytes && len(txn.Success) < maxBatch; key++ {
			txn.Success = append(txn.Success, n.write(lease, key, history.Preloaded(lease.Shard, key)))
			bytes += n.plan.Size(lease.Shard, key)
		}
		answer, err := n.commit(ctx, txn)
		if err != nil {
			return err
		}
		if !answer.Succeeded {
			return errors.New("the lease was lost")
		}
	}
	return nil
}
