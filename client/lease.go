package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
)

// A Lease is the right to lead a shard, for one unbroken stretch of time. Once it has ended it
// stays ended. It is safe for concurrent use.
//
// A lease that lapses goes on being renewed until it is released. If the cluster was merely out of
// reach and nobody else got the shard, it resumes as a new Lease with the same token, which goes to
// [Config.OnLease] and is returned by [Node.Acquire]. With no OnLease, it is released unless it is acquired within a ttl.
// It does not resume if its replica has restarted under that token (see [Node.Restarted]).
type Lease struct {
	node  *Node
	shard string
	token holder.Token

	// until is the deadline, or shared. It is negated once the Lease has ended, and zero once it is void.
	until atomic.Int64
	// released means that its own holder has called Release.
	released atomic.Bool

	// The context and the channels are made when first asked for. Most leases never need them.
	mu       sync.Mutex
	cause    error
	ctx      context.Context
	cancel   context.CancelCauseFunc
	yielding bool
	yield    chan struct{}
	voiding  chan struct{}
}

// shared stands for the Node's deadline, which one heartbeat moves on for all the Leases that have it.
const shared = math.MaxInt64

// Acquire takes a vacant shard, or returns the Lease that the node already has on it. It does not
// wait for another holder: it returns [ErrHeld], or [ErrReserved] if the shard has candidates. If
// it fails, a grant that comes late is released.
func (n *Node) Acquire(ctx context.Context, shard string) (*Lease, error) {
	for ctx.Err() == nil {
		w, err := n.run(ctx, func(now Instant) *Op { return n.core.Acquire(now, shard) })
		switch {
		case err != nil:
			return nil, err
		case w.lease != nil:
			return w.lease, nil
		case w.retired == nil: // It ended in the very step that granted it.
			return nil, uncertain(cmp.Or(n.Err(), ErrClosed))
		}
		select { // The node's token is about to be released, and only a new one will do.
		case <-w.retired:
		case <-ctx.Done():
		}
	}
	return nil, whyEnded(ctx)
}

// Shard is the shard that the lease is for.
func (l *Lease) Shard() string { return l.shard }

// Token is higher than that of every earlier holder of the shard. See [Guard].
func (l *Lease) Token() uint64 { return uint64(l.token) }

// Held reports whether the node may act as the shard's primary. It reads the clock and waits for nothing, so it is right even just after
// the process was frozen or the machine suspended.
func (l *Lease) Held() bool {
	for {
		until, deadline := l.read()
		if until <= 0 {
			return false
		}
		if leaseClock.Before(deadline.Add(-l.node.cfg.margin())) {
			return true
		}
		// Without this, a renewal that is being applied could turn a false into a true.
		if l.until.CompareAndSwap(until, -int64(deadline)) {
			if until == shared {
				l.node.strayed.Store(true)
			}
			return false
		}
	}
}

// read returns until, and the deadline that it stands for.
func (l *Lease) read() (until int64, deadline Instant) {
	if l.node.resumed() {
		return 0, 0
	}
	// The reads must be in this order. A Lease that has ended must not be given time that the others have got since.
	kept := l.node.kept.Load()
	until = l.until.Load()
	if until != shared {
		return until, Instant(max(until, -until))
	}
	// Nor must one that has just come to share the deadline be given an older one.
	if l.node.kept.Load() != kept {
		return l.read()
	}
	return until, Instant(kept)
}

// Remaining is the time for which no other node can be granted the shard, unless this Lease is released, its Node is closed, or its process
// dies with its [Work]. Once the Lease has ended, Remaining counts down the time left for stopping. Only its own Release, or that death,
// cuts that time short. While a time daemon is slowing the machine's clocks, it is as much shorter, so that a timer can be set by it.
func (l *Lease) Remaining() time.Duration {
	return leaseClock.Steered(max(0, l.deadline().Sub(leaseClock.Now())))
}

// Deadline is when Remaining runs out, unless a renewal moves it on.
func (l *Lease) Deadline() time.Time { return time.Now().Add(l.Remaining()) }

// Err is nil while the lease is held, and then says why it ended: [ErrLapsed], [ErrReleased],
// [ErrStaleToken], or the error of a Node that has ended.
func (l *Lease) Err() error {
	if l.Held() {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.cause, ErrLapsed)
}

// Context ends when the lease does, with Err as its [context.Cause]. A frozen process sees that
// late, so check Held, or rely on the token, for anything that must not happen afterwards.
func (l *Lease) Context() context.Context {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx == nil {
		l.ctx, l.cancel = context.WithCancelCause(context.Background())
		if l.cause != nil {
			l.cancel(l.cause)
		}
	}
	return l.ctx
}

// Yield is closed when an operator is moving the shard or draining the node. Finish the work in
// hand and Release; the lease is not taken away meanwhile.
func (l *Lease) Yield() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.yield == nil {
		l.yield = make(chan struct{})
		if l.yielding {
			close(l.yield)
		}
	}
	return l.yield
}

// Release says that the caller has stopped acting on this Lease, and gives the token up for good, even
// if it has lapsed. The next holder may start at once, unless a revocation is being waited out. If the token has also been given out as another
// Lease, before or after a lapse, that one ends too, and has its margin before the token goes. If ctx
// ends, or the cluster refuses the release or gives no answer, the node goes on trying, and the error matches [ErrOutcomeUnknown].
// However often it is called, it returns nil only once the token is dead.
//
// Unless the node was asked to yield, or is closing, the cluster takes a candidate's release for a failure to lead, and slows down a shard that has one
// after another. A program that gives shards up for other reasons says so with [Lease.ReleaseAs].
func (l *Lease) Release(ctx context.Context) error {
	return l.ReleaseAs(ctx, pb.ReleaseRequest_WHY_UNSPECIFIED)
}

// A ReleaseReason bears on the choice of a shard's next holder.
type ReleaseReason = pb.ReleaseRequest_Why

const (
	// Planned means that nothing has failed, so the release is not held against the node or the shard.
	Planned = pb.ReleaseRequest_PLANNED
	// ReplicaDown means that the replica has stopped. If its [Config.Progress] then fails, another is chosen at once, and not after 2 s.
	ReplicaDown = pb.ReleaseRequest_REPLICA_DOWN
	// NeverLed means that the promotion failed. Without it, one that took minutes to fail would pass for a lease that went well.
	NeverLed = pb.ReleaseRequest_NEVER_LED
)

// ReleaseAs is [Lease.Release] with a reason.
func (l *Lease) ReleaseAs(ctx context.Context, why ReleaseReason) error {
	n := l.node
	var stopping []*Lease
	l.released.Store(true)
	n.mu.Lock()
	l.void(ErrReleased)
	if n.closing || errors.Is(l.Err(), ErrClosed) {
		why = cmp.Or(why, Planned)
	}
	tellsLast := false // The last word of any other release is that the replica is down.
	if g := n.grants[l.token]; g != nil {
		stopping = g.retire(ErrReleased)
		tellsLast = n.cfg.positions() && (why == Planned || why == pb.ReleaseRequest_WHY_UNSPECIFIED && g.yielding)
	}
	n.mu.Unlock()
	if len(stopping) == 0 && !tellsLast {
		return n.release(ctx, l.token, why)
	}

	released := make(chan error, 1)
	go func() {
		_ = n.awaitStopped(context.Background(), stopping) // Only its context can make it fail.
		if tellsLast {
			n.tellLastPositions(context.WithoutCancel(ctx), l.token) // The release outlives ctx too.
		}
		released <- n.release(context.Background(), l.token, why)
	}()
	select {
	case err := <-released:
		return err
	case <-ctx.Done():
		return uncertain(whyEnded(ctx))
	}
}

func (n *Node) release(ctx context.Context, token holder.Token, why ReleaseReason) error {
	_, err := n.run(ctx, func(now Instant) *Op { return n.core.ReleaseAs(now, token, why) })
	switch {
	case err == nil, errors.Is(err, ErrStaleToken): // An earlier copy released it, or it had expired. It is gone either way.
		return nil
	case n.Err() == nil:
		return uncertain(err)
	}
	return err
}

// A Condition makes a write depend on the key's state. If it does not hold, the write fails with
// [ErrConflict].
type Condition struct{ revision uint64 }

// IfRevision requires the key to have been last written at that revision. Zero requires it absent.
func IfRevision(revision uint64) Condition { return Condition{revision} }

// Put writes a key of the shard's metadata under the lease's token, and returns its new revision.
// It takes at most one Condition.
func (l *Lease) Put(ctx context.Context, key string, value []byte, only ...Condition) (revision uint64, err error) {
	put := &pb.PutRequest{
		Shard: l.shard, Token: l.Token(), Node: l.node.Name(), Incarnation: l.node.Incarnation(), Key: key,
		Value: bytes.Clone(value), // A copy of the request can outlive this call.
	}
	return l.write(ctx, &pb.Call{Request: &pb.Call_Put{Put: put}}, &put.IfRevision, only)
}

// Delete removes a key, as Put writes one. It is no error if the key is absent.
func (l *Lease) Delete(ctx context.Context, key string, only ...Condition) (revision uint64, err error) {
	del := &pb.DeleteRequest{Shard: l.shard, Token: l.Token(), Node: l.node.Name(), Incarnation: l.node.Incarnation(), Key: key}
	return l.write(ctx, &pb.Call{Request: &pb.Call_Delete{Delete: del}}, &del.IfRevision, only)
}

func (l *Lease) write(ctx context.Context, call *pb.Call, ifRevision **uint64, only []Condition) (uint64, error) {
	switch {
	case len(only) > 1:
		return 0, pb.Refuse(pb.Reason_INVALID, "a write takes one condition, and this has %d", len(only))
	case len(only) == 1:
		*ifRevision = new(only[0].revision)
	}
	// The cluster checks the token, so a node that is stepping down may write for as long as it has time remaining. One that is closing may
	// write until OnLease returns.
	if l.Remaining() == 0 && !errors.Is(l.Err(), ErrClosed) {
		return 0, cmp.Or(l.Err(), ErrLapsed)
	}
	answer, err := l.node.do(ctx, call)
	if errors.Is(err, context.Canceled) && context.Cause(ctx) == l.Err() { // This cause is true of this lease.
		err = fmt.Errorf("%w (%w)", err, l.Err())
	}
	return answer.GetWrite().GetRevision(), err
}

// extend moves the deadline on, unless Held has ended the Lease.
func (l *Lease) extend(e LeaseEvent) bool {
	until := l.until.Load()
	return until > 0 && l.until.CompareAndSwap(until, untilAfter(e))
}

func untilAfter(e LeaseEvent) int64 {
	if e.Shared {
		return shared
	}
	return int64(e.Deadline)
}

// end ends the Lease and leaves its deadline as it is.
func (l *Lease) end(cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stopBy(l.deadline())
	l.tell(cause)
}

// endWithMargin ends the Lease and brings its deadline in to a margin from now.
func (l *Lease) endWithMargin(cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stopBy(l.deadline()) // Before the clock is read, so that the margin follows the last Held that was true.
	l.stopBy(min(l.deadline(), leaseClock.Now().Add(l.node.cfg.margin())))
	l.tell(cause)
}

// void ends the Lease, if it has not ended, and leaves it no time.
func (l *Lease) void(cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.deadline() != 0 && l.voiding != nil {
		close(l.voiding)
	}
	l.stopBy(0)
	l.tell(cause)
}

// voided is closed by void.
func (l *Lease) voided() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.voiding == nil {
		l.voiding = make(chan struct{})
		if l.deadline() == 0 {
			close(l.voiding)
		}
	}
	return l.voiding
}

func (l *Lease) deadline() Instant {
	_, deadline := l.read()
	return deadline
}

func (l *Lease) stopBy(deadline Instant) { l.until.Store(-int64(deadline)) }

// tell gives the application the first cause for which the Lease ended.
func (l *Lease) tell(cause error) {
	if l.cause != nil {
		return
	}
	l.cause = cause
	if l.cancel != nil {
		l.cancel(cause)
	}
}

func (l *Lease) askToYield() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.yielding && l.yield != nil {
		close(l.yield)
	}
	l.yielding = true
}
