package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/timing"
)

// A waiter is a goroutine that waits for an Op.
type waiter struct {
	op       *Op
	finished chan struct{}
	// An Acquire gets a lease, or else a token that is about to be released.
	lease   *Lease
	retired <-chan struct{}
}

func (n *Node) wakeWaiter(op *Op) {
	w := n.waiting[op]
	if w == nil {
		return
	}
	delete(n.waiting, op)
	n.lastChange.finished(op)
	if g := n.grants[holder.Token(op.Token)]; g != nil && !n.closing {
		g.unclaimed = false
		w.lease = g.current
		w.retired = g.retired
	}
	close(w.finished)
}

// run starts an Op and waits for it. It returns an error that says whether the Op may have had an
// effect, and the waiter unless the outcome is unknown.
func (n *Node) run(ctx context.Context, start func(Instant) *Op) (*waiter, error) {
	var w *waiter
	n.step(func(now Instant) { w = n.waiterFor(start(now)) })
	return n.finish(ctx, leaseClock.Now(), w)
}

// waiterFor is called in the step that returns the Op. Callers that release one token share an Op, and so a waiter.
func (n *Node) waiterFor(op *Op) *waiter {
	if n.waiting[op] == nil {
		n.waiting[op] = &waiter{op: op, finished: make(chan struct{})}
	}
	return n.waiting[op]
}

// finish is the second half of run, for a caller that has waited since an instant.
func (n *Node) finish(ctx context.Context, since Instant, w *waiter) (*waiter, error) {
	if why := n.awaitAnswer(ctx, since, w.finished); why != nil {
		goesOn := false
		n.step(func(now Instant) {
			n.core.Abandon(now, w.op, why)
			goesOn = !w.op.Done()
		})
		if goesOn {
			return nil, failure(why, true)
		}
	}
	switch {
	case w.op.Err == nil:
		return w, nil
	case w.op.Uncertain():
		return nil, failure(w.op.Err, true)
	}
	return w, failure(w.op.Err, false)
}

// awaitAnswer is await, but it ends with ErrNoAnswer once the caller has waited for as long as it should. See holder.Node.WaitsInVain.
func (n *Node) awaitAnswer(ctx context.Context, since Instant, answered <-chan struct{}) error {
	timer := time.NewTimer(since.Add(timing.LastMoment).Sub(leaseClock.Now()))
	defer timer.Stop()
	for {
		select {
		case <-answered:
			return nil
		case <-ctx.Done():
			return whyEnded(ctx)
		case <-timer.C:
		}
		n.mu.Lock()
		inVain := n.core.WaitsInVain(leaseClock.Now(), since)
		n.mu.Unlock()
		if inVain {
			return ErrNoAnswer
		}
		timer.Reset(timing.RetrySpread)
	}
}

// failure returns the error that a caller is given for a failed call. inDoubt says that the call may have taken effect all the same.
func failure(err error, inDoubt bool) error {
	switch {
	case errors.Is(err, ErrNoAnswer):
		return withHint(err, inDoubt)
	case inDoubt:
		return uncertain(err)
	}
	return err
}

// withHint turns the error of a call that has had no answer into a refusal with a retry hint. If the call is in doubt, OUTCOME_UNKNOWN must
// be the first refusal in the error: a caller may go by the reason alone, and what the last server said is true of only one copy.
func withHint(err error, inDoubt bool) error {
	hint := timing.MinRetryHint + rand.N(timing.RetrySpread)
	switch {
	case inDoubt:
		return fmt.Errorf("%w: %w", pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "the request may have taken effect, or may yet").After(hint), err)
	case pb.RefusalOf(err).GetRetryAfter() != nil:
		return err
	}
	return fmt.Errorf("%w: %w", pb.Refuse(pb.Reason_NO_QUORUM, "no leader with a majority has answered in time").After(hint), err)
}

// Do sends a call as it is, through the node's sessions, until it has a final answer, ctx ends or its time is up
// (see [ErrNoAnswer]). It fills in only the request id of a write, and that in a copy. A call that would win or end this
// node's leases is refused as [ErrInvalid]: the Node must know of each, and only [Lease.Release] knows when to end one.
func (n *Node) Do(ctx context.Context, call *pb.Call) (*pb.Answer, error) {
	return n.do(ctx, proto.CloneOf(call))
}

// do takes the call over. It is given ids, and may be sent even after do has returned.
func (n *Node) do(ctx context.Context, call *pb.Call) (*pb.Answer, error) {
	if ctx.Err() != nil {
		return nil, whyEnded(ctx)
	}
	if call.GetRelease() != nil {
		return nil, pb.Refuse(pb.Reason_INVALID, "a token is released through its lease")
	}
	w, err := n.run(ctx, func(now Instant) *Op {
		op := &Op{Call: call}
		n.core.Submit(now, op)
		return op
	})
	if w == nil {
		return nil, err
	}
	return w.op.Answer, err
}

// Submit is Do without the wait: only the [Observer] hears of the outcome. Set the Op's Call, and
// if wanted its Due, Shed and Tag. Ops that are submitted together share messages.
//
// It is for load generators, which try dead tokens too, so it refuses a release only if the node
// holds that token.
func (n *Node) Submit(ops ...*Op) {
	n.step(func(now Instant) {
		for _, op := range ops {
			n.core.Submit(now, op)
		}
	})
}

// A Route says who holds a shard. It is zero for a vacant one.
type Route struct {
	Node    string
	Address string
	Token   uint64
}

func routeOf(l *pb.Lease) Route { return Route{l.GetHolder(), l.GetAddress(), l.GetToken()} }

// Holder asks the cluster who holds a shard. Like every read, it is linearizable. A lease that has been revoked is shown until
// it has been waited out, even once its holder has released it. [Node.Check] tells whether a token is live.
func (n *Node) Holder(ctx context.Context, shard string) (Route, error) {
	answer, err := n.do(ctx, &pb.Call{Request: &pb.Call_GetLease{GetLease: &pb.GetLeaseRequest{Shard: shard}}})
	return routeOf(answer.GetLease()), err
}

// Check returns [ErrStaleToken] unless the token is the shard's live one.
func (n *Node) Check(ctx context.Context, shard string, token uint64) error {
	_, err := n.do(ctx, &pb.Call{Request: &pb.Call_Check{Check: &pb.CheckRequest{Shard: shard, Token: token}}})
	return err
}

// An Item is a key of a shard's metadata, with its value and the revision that last wrote it.
type Item struct {
	Key      string
	Value    []byte
	Revision uint64
}

// Get reads a key of any shard, or returns [ErrNotFound].
func (n *Node) Get(ctx context.Context, shard, key string) (Item, error) {
	answer, err := n.do(ctx, &pb.Call{Request: &pb.Call_GetMeta{GetMeta: &pb.GetMetaRequest{Shard: shard, Key: key}}})
	if err != nil {
		return Item{}, err
	}
	return Item{key, answer.GetGetMeta().GetValue(), answer.GetGetMeta().GetRevision()}, nil
}

// List yields a shard's keys that have the prefix, in order, and stops after any error. It reads a
// page at a time, so a long list is not a picture of one moment.
func (n *Node) List(ctx context.Context, shard, prefix string) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for after := ""; ; {
			request := &pb.ListMetaRequest{Shard: shard, Prefix: prefix, After: after}
			answer, err := n.do(ctx, &pb.Call{Request: &pb.Call_ListMeta{ListMeta: request}})
			if err != nil {
				yield(Item{}, err)
				return
			}
			for _, item := range answer.GetListMeta().GetItems() {
				if !yield(Item{item.Key, item.Value, item.Revision}, nil) {
					return
				}
			}
			after = answer.GetListMeta().GetNext()
			if after == "" {
				return
			}
		}
	}
}
