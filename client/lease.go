package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
)

// A Lease is the right to lead a shard, for one unbroken stretch of time. Once it has ended it
// stays ended. It is safe for concurrent use.
//
// A lease that lapses goes on being renewed until it is released. If the cluster was merely out of
// reach and nobody else got the shard, it resumes as a new Lease with the same token, which goes to
// [Config.OnLease] and is returned by [Node.Acquire].
type Lease struct {
	node  *Node
	shard string
	token uint64

	// until is the deadline, negated once the Lease has ended.
	until atomic.Int64

	// The context and the channel are made when first asked for. Most leases never need them.
	mu       sync.Mutex
	cause    error
	ctx      context.Context
	cancel   context.CancelCauseFunc
	yielding bool
	yield    chan struct{}
}

// Acquire takes a vacant shard, or returns the Lease that the node already has on it. It does not
// wait for another holder: it returns [ErrHeld], or [ErrReserved] if the shard has candidates. If
// it fails, a grant that comes late is released.
func (n *Node) Acquire(ctx context.Context, shard string) (*Lease, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	_, lease, err := n.run(ctx, func(now Instant) *Op { return n.core.Acquire(now, shard) })
	if err == nil && lease == nil { // It ended in the very step that granted it.
		return nil, uncertain(cmp.Or(n.Err(), ErrClosed))
	}
	return lease, err
}

// Shard is the shard that the lease is for.
func (l *Lease) Shard() string { return l.shard }

// Token is higher than that of every earlier holder of the shard. See [Guard].
func (l *Lease) Token() uint64 { return l.token }

// Held reports whether the node may act as the shard's leader. It reads the clock and waits for
// nothing, so it is right even just after the process was frozen or the machine suspended.
func (l *Lease) Held() bool {
	for {
		until := l.until.Load()
		if until <= 0 {
			return false
		}
		if Now() < Instant(until).Add(-l.node.cfg.Margin) {
			return true
		}
		// Without this, a renewal that is being applied could turn a false into a true.
		if l.until.CompareAndSwap(until, -until) {
			return false
		}
	}
}

// Remaining is the time for which no other node can be granted the shard, unless this one releases
// it. After a lapse it counts down what is left of the margin.
func (l *Lease) Remaining() time.Duration {
	if err := l.Err(); errors.Is(err, ErrReleased) || errors.Is(err, ErrStaleToken) {
		return 0
	}
	until := l.until.Load()
	return max(0, Instant(max(until, -until)).Sub(Now()))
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

// Release gives the token up for good, even if this Lease has lapsed or has resumed as another.
// Stop acting first: the next holder may start at once. If ctx ends, the release goes on regardless.
func (l *Lease) Release(ctx context.Context) error {
	_, _, err := l.node.run(ctx, func(now Instant) *Op { return l.node.core.Release(now, l.token) })
	if errors.Is(err, ErrStaleToken) {
		return nil // An earlier copy released it, or it had expired. It is gone either way.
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
		Shard: l.shard, Token: l.token, Node: l.node.Name(), Incarnation: l.node.incarnation, Key: key,
		Value: bytes.Clone(value), // A copy of the request can outlive this call.
	}
	return l.write(ctx, &pb.Call{Request: &pb.Call_Put{Put: put}}, &put.IfRevision, only)
}

// Delete removes a key, as Put writes one. It is no error if the key is absent.
func (l *Lease) Delete(ctx context.Context, key string, only ...Condition) (revision uint64, err error) {
	del := &pb.DeleteRequest{Shard: l.shard, Token: l.token, Node: l.node.Name(), Incarnation: l.node.incarnation, Key: key}
	return l.write(ctx, &pb.Call{Request: &pb.Call_Delete{Delete: del}}, &del.IfRevision, only)
}

func (l *Lease) write(ctx context.Context, call *pb.Call, ifRevision **uint64, only []Condition) (uint64, error) {
	switch {
	case len(only) > 1:
		return 0, pb.Refuse(pb.Reason_INVALID, "a write takes one condition, and this has %d", len(only))
	case len(only) == 1:
		*ifRevision = new(only[0].revision)
	}
	// The cluster checks the token, so a node that is stepping down may write for as long as it has.
	if l.Remaining() == 0 {
		return 0, cmp.Or(l.Err(), ErrLapsed)
	}
	answer, err := l.node.Do(ctx, call)
	return answer.GetWrite().GetRevision(), err
}

func (n *Node) changeLease(e LeaseEvent) {
	l := n.leases[e.Token]
	switch {
	case e.Change == Granted, e.Change == Resumed:
		n.beginLease(e)
	case l == nil:
	case e.Change == Renewed:
		n.extendLease(l, e)
	case e.Change == Yield:
		l.askToYield()
	case e.Change == Lapsed:
		n.endLease(e.Token, ErrLapsed)
	case e.Change == Released:
		n.endLease(e.Token, ErrReleased)
	case e.Change == Lost:
		n.endLease(e.Token, ErrStaleToken)
	case e.Change == Dropped:
		n.endLease(e.Token, n.core.Err())
	}
}

func (n *Node) beginLease(e LeaseEvent) {
	if n.closing {
		return // Close will release it.
	}
	l := &Lease{node: n, shard: e.Shard, token: e.Token}
	l.until.Store(int64(e.Deadline))
	n.leases[e.Token] = l
	if !e.Awaited && n.cfg.OnLease != nil {
		n.handle(l)
	}
}

func (n *Node) extendLease(l *Lease, e LeaseEvent) {
	if until := l.until.Load(); until > 0 && l.until.CompareAndSwap(until, int64(e.Deadline)) {
		return
	}
	// Held has seen the old deadline pass since the core read the clock.
	n.endLease(e.Token, ErrLapsed)
	n.beginLease(e)
	if resumed := n.leases[e.Token]; resumed != nil && l.yielding {
		resumed.askToYield()
	}
}

func (n *Node) endLease(token uint64, cause error) {
	l := n.leases[token]
	delete(n.leases, token)
	l.mu.Lock()
	defer l.mu.Unlock()
	if until := l.until.Load(); until > 0 {
		l.until.Store(-until)
	}
	if l.cause = cause; l.cancel != nil {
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

// handle runs OnLease once the shard's previous call has returned, so that a demotion and the next
// promotion never overlap.
func (n *Node) handle(l *Lease) {
	previous, returned := n.handlers[l.shard], make(chan struct{})
	n.handlers[l.shard] = returned
	go func() {
		if previous != nil {
			<-previous
		}
		if l.Held() {
			n.cfg.OnLease(l)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		if close(returned); n.handlers[l.shard] == returned {
			delete(n.handlers, l.shard)
		}
	}()
}
