package main

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tenure/verify/history"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/system"
)

// A node has an etcd lease of its own, which each heartbeat keeps alive. With a lease per node its
// shards hang on that one too, and a renewal is recorded as riding on the first heartbeat after it falls
// due. With a lease per shard, each renewal is a keep-alive of its own.
//
// A holder key on the node's own lease lasts as long as the node does, whether or not the node knows of
// it. So the node must come to hold or to delete every such key: it never gives up an acquire or a
// release, and it claims any key that it finds there (seek.go).
type node struct {
	host     system.Host
	plan     *plan.Plan
	lookout  *lookout
	perShard bool
	grants   *semaphore.Weighted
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
	own  *etcdLease
	held map[int32]*holding
	// taken has the last token that the node has held for each shard.
	taken map[int32]uint64
	// suspects are the shards that may be vacant, and when to look.
	suspects map[int32]history.Time
}

type holding struct {
	system.Lease
	under *etcdLease
	due   history.Time // Of its next renewal.
}

func (c *cluster) Connect(host system.Host) (system.Node, error) {
	n := &node{
		host: host, plan: host.Plan(), lookout: c.lookout(), perShard: c.settings.Style == leasePerShard, grants: c.grants,
		stopWatching: func() {}, suspected: make(chan struct{}, 1),
		held: map[int32]*holding{}, taken: map[int32]uint64{}, suspects: map[int32]history.Time{},
	}
	n.life, n.end = context.WithCancel(context.Background())
	n.seeking, n.stopSeeking = context.WithCancel(n.life)
	v := n.lookout.view()
	n.connect(v.leader)
	go n.steer(v)
	return n, nil
}

func (n *node) Join(ctx context.Context) error {
	if err := n.grantOwn(ctx); err != nil {
		return err
	}
	n.every(n.plan.HeartbeatInterval, n.plan.HeartbeatPhase(n.host.Number()), func() bool { return true }, n.heartbeat)
	go n.seek()
	return nil
}

func (n *node) grantOwn(ctx context.Context) error {
	own, err := n.grant(ctx)
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.own = own
	return nil
}

func (n *node) ownLease() *etcdLease {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.own
}

// replaceOwn returns once the node has a lease in place of one that has died, or has ended.
func (n *node) replaceOwn(dead *etcdLease) {
	dead.replacing.Do(func() { _ = n.grantOwn(n.life) })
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

func (n *node) heartbeat(due history.Time) {
	n.mu.Lock()
	own := n.own
	op := history.Op{Kind: history.Heartbeat, Node: n.host.Number(), Due: due, Sent: n.host.Now()}
	var riding []*holding
	for _, h := range n.held {
		if !n.perShard && h.due <= due {
			riding = append(riding, h)
			h.due = n.renewalDue(h.Shard)
		}
	}
	n.mu.Unlock()

	n.keepAlive(own, &op)
	for _, h := range riding {
		renewal := op
		if h.under != own && op.Outcome == history.OK { // It hung on a lease that has been replaced.
			renewal.Outcome = history.Stale
		}
		n.renewed(h, renewal)
	}
	if op.Outcome == history.Stale {
		op.Outcome = history.Refused
		defer n.replaceOwn(own)
	}
	n.host.Journal().Add(op)
}

func (n *node) renewalDue(shard int32) history.Time {
	return n.next(n.plan.RenewInterval, n.plan.RenewPhase(n.host.Number(), shard))
}

// hold starts keeping a shard that has been granted.
func (n *node) hold(l system.Lease, under *etcdLease, until history.Time) {
	h := &holding{Lease: l, under: under, due: n.renewalDue(l.Shard)}
	n.mu.Lock()
	n.held[l.Shard] = h
	n.taken[l.Shard] = l.Token
	n.mu.Unlock()
	n.host.Holds(l, until)
	if !n.perShard {
		return
	}
	n.every(n.plan.RenewInterval, n.plan.RenewPhase(n.host.Number(), l.Shard), func() bool { return n.holds(h) }, func(due history.Time) {
		// The time is read first: a release that is not seen here is then sent after it.
		if op := (history.Op{Node: n.host.Number(), Due: due, Sent: n.host.Now()}); n.holds(h) {
			n.keepAlive(under, &op)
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
	n.host.Releases(l)
	op := history.Op{Kind: history.Release, Node: n.host.Number(), Shard: l.Shard, Token: l.Token, Due: due, Sent: n.host.Now()}
	pending := n.host.Journal().Begin(op)
	n.do(&op)
	pending.End(op)
	if op.Outcome == history.Unknown { // To the lab it is given up, which means that it may yet take effect.
		go n.commit(n.life, release(l))
	}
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
