package etcdimport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/metadata"

	tenurev1 "tenure/api/tenure/v1"
)

// errChanged means that somebody else wrote a key after it was read.
var errChanged = errors.New("somebody else has just changed it")

// Import makes the endpoint equal to the source, and returns the plan that did so. It makes that plan once no lease can end
// under it, and goes no further unless permit agrees.
func (e *Endpoint) Import(ctx context.Context, source Source, permit func(*Plan) error) (plan *Plan, err error) {
	if err := e.raise(ctx, source.Revision, source.Prefix); err != nil {
		return nil, fmt.Errorf("raise the revision to etcd's: %w", err)
	}
	err = e.keeping(ctx, source.TTLs, func(ctx context.Context) (err error) {
		if plan, err = e.Plan(ctx, source); err != nil {
			return err
		}
		if err := permit(plan); err != nil {
			return err
		}
		if err := e.apply(ctx, plan); err != nil {
			return err
		}
		return e.verify(ctx, source)
	})
	if err == nil {
		err = e.finish(ctx, source)
	}
	return plan, err
}

// raise sees to it that no revision up to the least is issued from now on. Programs use them as fencing tokens.
// It goes one further, so that a watcher that lacks etcd's last event starts inside the gap, and is told so.
func (e *Endpoint) raise(ctx context.Context, least int64, prefix []byte) error {
	ctx = metadata.AppendToOutgoingContext(ctx, tenurev1.LeastRevisionHeader, strconv.FormatInt(least+1, 10), tenurev1.ImportPrefixHeader, string(prefix))
	answer, err := pb.NewKVClient(e.conn).Txn(ctx, &pb.TxnRequest{})
	if err == nil && answer.Header.GetRevision() < least {
		return errors.New("the server cannot do that; upgrade it")
	}
	return err
}

// apply puts the keys one at a time, so that each has a revision of its own.
func (e *Endpoint) apply(ctx context.Context, p *Plan) error {
	// Places in queues go first, or a waiter would be at the head of its queue while those before it were put behind it.
	for _, step := range slices.Backward(p.Steps) {
		if step.requeues() {
			if err := e.write(ctx, step.Key(), step.Over, nil); err != nil {
				return err
			}
		}
	}
	for _, step := range p.Steps {
		if err := e.take(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

func (e *Endpoint) take(ctx context.Context, step Step) error {
	if !step.Anew {
		return e.write(ctx, step.Key(), step.Over, step.From)
	}
	if !step.requeues() {
		if err := e.write(ctx, step.Key(), step.Over, nil); err != nil {
			return err
		}
	}
	return e.write(ctx, step.Key(), nil, step.From)
}

// write changes a key, if it is still as it was. Nil stands for none.
func (e *Endpoint) write(ctx context.Context, key []byte, was, to *mvccpb.KeyValue) error {
	asRead := &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: was.GetModRevision()}}
	op := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
	if to != nil {
		op.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: to.Value, Lease: to.Lease}}
	}
	answer, err := pb.NewKVClient(e.conn).Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{asRead}, Success: []*pb.RequestOp{op}})
	if err == nil && !answer.Succeeded {
		err = errChanged
	}
	if err != nil {
		return fmt.Errorf("write %q: %w", key, err)
	}
	return nil
}

func (e *Endpoint) verify(ctx context.Context, source Source) error {
	left, err := e.Plan(ctx, source)
	if err == nil && len(left.Steps) > 0 {
		err = fmt.Errorf("%q: %w", left.Steps[0].Key(), errChanged)
	}
	if err != nil {
		return fmt.Errorf("check the copy: %w", err)
	}
	return nil
}
