package main

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"tenure/verify/history"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/system"
)

// A node has an etcd lease of its own, which each heartbeat keeps alive. With a lease per node its
// shards hang on that one too, and a renewal is recorded as riding on the first heartbeat after it falls
// due. With a lease per shard, each renewal is a keep-alive of its own.
type node struct {
	host     system.Host
	plan     *plan.Plan
	lookout  *lookout
	perShard bool
	grants   chan struct{}
	life     context.Context
	end      context.CancelFunc
	link     atomic.Pointer[link]
	// seeking ends before the node's leases are released.
	seeking      context.Context
	stopSeeking  context.CancelFunc
	suspected    chan struct{}
	standing     []int32
	stopWatching context.CancelFunc

	mu   sync.Mutex
	own  etcdLease
	held map[int32]*holding
	// suspects are the shards that may be vacant, and when to look.
	suspects map[int32]history.Time
}

// An etcdLease is known to last for a ttl from when it was last refreshed.
type etcdLease struct {
	id        int64
	refreshed history.Time
}

type holding struct {
	system.Lease
	etcdLease int64
	due       history.Time // Of its next renewal.
}

func (c *cluster) Connect(host system.Host) (system.Node, error) {
	n := &node{
		host: host, plan: host.Plan(), lookout: c.lookout(), perShard: c.settings.Style == leasePerShard, grants: c.grants,
		stopWatching: func() {}, suspected: make(chan struct{}, 1), held: map[int32]*holding{}, suspects: map[int32]history.Time{},
	}
	n.life, n.end = context.WithCancel(context.Background())
	n.seeking, n.stopSeeking = context.WithCancel(n.life)
	v := n.lookout.view()
	n.connect(v.leader)
	go n.steer(v)
	return n, nil
}

func (n *node) Join(ctx context.Context) error {
	own, ok := n.grant(ctx)
	if !ok {
		return ctx.Err()
	}
	n.mu.Lock()
	n.own = own
	n.mu.Unlock()
	n.every(n.plan.HeartbeatInterval, n.plan.HeartbeatPhase(n.host.Number()), func() bool { return true }, n.heartbeat)
	go n.seek()
	return nil
}

func (n *node) grant(ctx context.Context) (lease etcdLease, ok bool) {
	request := &pb.LeaseGrantRequest{TTL: int64(math.Ceil(n.plan.LeaseTTL.Seconds()))}
	ok = n.persist(ctx, func(ctx context.Context, l *link) error {
		lease.refreshed = n.host.Now()
		granted, err := pb.NewLeaseClient(l.conn).LeaseGrant(ctx, request)
		lease.id = granted.GetID()
		return err
	})
	return lease, ok
}

// next returns the first time after now that is at the given phase of an interval.
func (n *node) next(interval, phase time.Duration) history.Time {
	now := n.host.Now()
	return now + interval - (now+interval-phase)%interval
}

// every calls send at a phase of each interval, without waiting for the call before, while wanted.
func (n *node) every(interval, phase time.Duration, wanted func() bool, send func(due history.Time)) {
	due := n.next(interval, phase)
	time.AfterFunc(due-n.host.Now(), func() {
		if n.life.Err() == nil && wanted() {
			n.every(interval, phase, wanted, send)
			send(due)
		}
	})
}

// keepAlive refreshes an etcd lease, and fills in the answer of the op that stands for that.
func (n *node) keepAlive(id int64, op *history.Op) {
	ctx, cancel := n.until(op.Due)
	defer cancel()
	n.persist(ctx, func(ctx context.Context, l *link) error {
		op.Attempt = n.host.Now()
		alive, err := l.keepAlive(ctx, id)
		if err != nil || alive {
			if alive {
				op.Outcome = history.OK
			}
			return err
		}
		// etcd calls a lease dead some time before it deletes its keys, and until then their tokens pass.
		_, err = pb.NewLeaseClient(l.conn).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: id})
		if err != nil && !errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseNotFound) {
			return err
		}
		op.Outcome = history.Stale
		return nil
	})
	op.Ended = n.host.Now()
}

func (n *node) heartbeat(due history.Time) {
	n.mu.Lock()
	id := n.own.id
	op := history.Op{Kind: history.Heartbeat, Node: n.host.Number(), Due: due, Sent: n.host.Now()}
	var riding []*holding
	for _, h := range n.held {
		if !n.perShard && h.due <= due {
			riding, h.due = append(riding, h), n.renewalDue(h.Shard)
		}
	}
	n.mu.Unlock()

	n.keepAlive(id, &op)
	for _, h := range riding {
		renewal := op
		if h.etcdLease != id && op.Outcome == history.OK { // It hung on a lease that has been replaced.
			renewal.Outcome = history.Stale
		}
		n.renewed(h, renewal)
	}
	if op.Outcome == history.Stale {
		op.Outcome = history.Refused
		defer n.replaceOwn(id)
	}
	n.host.Journal().Add(op)
	n.mu.Lock()
	defer n.mu.Unlock()
	if op.Outcome == history.OK && n.own.id == id {
		n.own.refreshed = max(n.own.refreshed, op.Attempt)
	}
}

// replaceOwn gets the node a new lease, unless another heartbeat has already.
func (n *node) replaceOwn(dead int64) {
	own, ok := n.grant(n.life)
	n.mu.Lock()
	defer n.mu.Unlock()
	if ok && n.own.id == dead {
		n.own = own
	}
}

func (n *node) renewalDue(shard int32) history.Time {
	return n.next(n.plan.RenewInterval, n.plan.RenewPhase(n.host.Number(), shard))
}

// hold starts keeping a shard that has been granted.
func (n *node) hold(l system.Lease, under etcdLease) {
	h := &holding{Lease: l, etcdLease: under.id, due: n.renewalDue(l.Shard)}
	n.mu.Lock()
	n.held[l.Shard] = h
	n.mu.Unlock()
	n.host.Holds(l, under.refreshed+n.plan.LeaseTTL)
	if !n.perShard {
		return
	}
	n.every(n.plan.RenewInterval, n.plan.RenewPhase(n.host.Number(), l.Shard), func() bool { return n.holds(h) }, func(due history.Time) {
		// The time is read first: a release that is not seen here is then sent after it.
		if op := (history.Op{Node: n.host.Number(), Due: due, Sent: n.host.Now()}); n.holds(h) {
			n.keepAlive(under.id, &op)
			n.renewed(h, op)
		}
	})
}

func (n *node) holds(h *holding) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.held[h.Shard] == h
}

// forget stops keeping a lease.
func (n *node) forget(l system.Lease) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if h := n.held[l.Shard]; h != nil && h.Lease == l {
		delete(n.held, l.Shard)
	}
}

// renewed records a keep-alive as the renewal of one shard, and acts on its answer.
func (n *node) renewed(h *holding, op history.Op) {
	op.Kind, op.Shard, op.Token = history.Renew, h.Shard, h.Token
	n.host.Journal().Add(op)
	switch {
	case op.Outcome == history.OK && n.holds(h):
		n.host.Holds(h.Lease, op.Attempt+n.plan.LeaseTTL)
	case op.Outcome == history.Stale:
		n.forget(h.Lease)
		n.host.Lost(h.Lease)
		n.suspect(h.Shard)
	}
}

// Release deletes the holder key. A lease of the shard's own is left to expire with nothing on it.
func (n *node) Release(_ context.Context, l system.Lease, due history.Time) {
	n.forget(l)
	op := history.Op{Kind: history.Release, Node: n.host.Number(), Shard: l.Shard, Token: l.Token, Due: due, Sent: n.host.Now()}
	pending := n.host.Journal().Begin(op)
	n.Do(&op)
	pending.End(op)
}

func (n *node) Close(ctx context.Context) {
	defer n.end()
	if n.stopSeeking(); ctx.Err() != nil {
		return
	}
	defer context.AfterFunc(ctx, n.end)()
	var releases sync.WaitGroup
	n.mu.Lock()
	for _, h := range n.held {
		releases.Go(func() { n.Release(ctx, h.Lease, n.host.Now()) })
	}
	n.mu.Unlock()
	releases.Wait()
}
