package fleet

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/network"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/replication"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

// shunFor is how long after a handover a node takes the next vacancy to be the one that it made.
const shunFor = time.Second

// loadTries is how often a step of loading is tried before the run is given up.
const loadTries = 5

// A node is the database's side of one node: it knows what it holds, and sends the load.
type node struct {
	crew   *crew
	number int32
	shards []int32
	driver system.Node

	holding atomic.Int64 // len(held), for reports.

	mu     sync.Mutex
	held   map[int32]holding
	kept   history.Time     // Until when it holds those that are shared.
	handed map[int32]handed // The last lease of each shard that it has stopped acting on.
}

type handed struct {
	token uint64
	reign replication.Reign
	until history.Time // It shuns the shard for so long.
	// releasing is true until the release has left. The node is then asked for its last position, and must not seem to have failed.
	releasing bool
}

type holding struct {
	token uint64
	until history.Time
	reign replication.Reign // Zero unless a replica has been promoted.
}

// shared stands for node.kept, as the until of a holding.
const shared = replication.Kept

func (c *crew) connect(number int32, shards []int32) (n *node, err error) {
	n = &node{crew: c, number: number, shards: shards, held: map[int32]holding{}, handed: map[int32]handed{}}
	n.driver, err = c.System.Connect(n)
	return n, err
}

func (n *node) Number() int32             { return n.number }
func (n *node) Plan() *plan.Plan          { return n.crew.Plan }
func (n *node) Now() history.Time         { return n.crew.Now() }
func (n *node) Journal() *history.Journal { return n.crew.Journal }

func (n *node) Address() netip.Addr {
	if !n.crew.OwnAddresses || n.number == system.Reader {
		return netip.Addr{}
	}
	return network.Node(int(n.number))
}

// first reports whether the node is the shard's first replica. Until the timed period only that one
// takes it, so the start is as even as the placement however the machines' starts are staggered, and
// each machine knows what it has to load.
func (n *node) first(shard int32) bool { return n.Plan().NodesOf(shard)[0] == n.number }

func (n *node) Wants(shard int32) bool {
	if !n.crew.timed.Load() {
		return n.first(shard)
	}
	now := n.Now()
	n.Journal().AddNews(now, history.Op{Kind: history.Canvass, Node: n.number, Shard: shard})
	n.mu.Lock()
	defer n.mu.Unlock()
	switch h := n.handed[shard]; {
	case h.releasing:
		return true
	case now < h.until:
		n.handed[shard] = handed{token: h.token}
		return false
	}
	return !n.crew.leaving.Load()
}

func (n *node) Holds(l system.Lease, until history.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l.Token != n.handed[l.Shard].token { // A renewal may cross with the release.
		n.held[l.Shard] = holding{l.Token, until, n.lead(l, until)}
		n.holding.Store(int64(len(n.held)))
	}
}

func (n *node) Shares(l system.Lease) { n.Holds(l, shared) }

func (n *node) Keeps(until history.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.kept = until; n.crew.replicas != nil {
		n.crew.replicas.Keep(n.number, until)
	}
}

func (n *node) Releases(l system.Lease) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if h := n.handed[l.Shard]; h.token == l.Token {
		h.releasing = false
		n.handed[l.Shard] = h
	}
}

func (n *node) Lost(l system.Lease) {
	if n.drop(l, false, 0) {
		n.crew.remember(former{n, l})
	}
}

// Yield releases at once. The successor is the system's choice, so the node does not shun the shard.
// A node that is stopping leaves that to its driver's Close.
func (n *node) Yield(l system.Lease) {
	if n.crew.leaving.Load() {
		n.drop(l, true, 0)
	} else {
		n.release(l, n.Now(), 0)
	}
}

// drop stops the node from acting on a lease, and reports whether it had it.
func (n *node) drop(l system.Lease, planned bool, shunUntil history.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := n.held[l.Shard]
	if h.token != l.Token {
		return false
	}
	n.demote(h, planned)
	delete(n.held, l.Shard)
	n.holding.Store(int64(len(n.held)))
	n.handed[l.Shard] = handed{token: l.Token, reign: h.reign, until: shunUntil, releasing: planned}
	return true
}

// token returns the one under which the node may act on the shard, or zero.
func (n *node) token(shard int32, now history.Time) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if h := n.held[shard]; n.lasts(h.until, now) {
		return h.token
	}
	return 0
}

func (n *node) lasts(until, now history.Time) bool {
	return now < until && (until != shared || now < n.kept)
}

// awaitLease returns when the node holds the shard, or ctx has ended.
func (n *node) awaitLease(ctx context.Context, shard int32) system.Lease {
	l := system.Lease{Shard: shard, Token: n.token(shard, n.Now())}
	if l.Token == 0 {
		clock.Every(ctx, pollEvery, func() bool { l.Token = n.token(shard, n.Now()); return l.Token == 0 })
	}
	return l
}

// leases returns all that the node has not given up or been refused, lapsed or not.
func (n *node) leases() (all []system.Lease) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for shard, h := range n.held {
		all = append(all, system.Lease{Shard: shard, Token: h.token})
	}
	return all
}

// prepare brings the node into service. One that starts in the timed period has nothing to load.
func (n *node) prepare(ctx context.Context) error {
	restarted := n.crew.timed.Load()
	if err := n.driver.Join(ctx); err != nil {
		return fmt.Errorf("join: %w", err)
	}
	n.crew.joined.Add(1)
	var own []int32
	rest := n.shards
	if !restarted {
		own = slices.DeleteFunc(slices.Clone(n.shards), func(s int32) bool { return !n.first(s) })
		rest = slices.DeleteFunc(slices.Clone(n.shards), n.first)
		if err := n.load(ctx, own); err != nil {
			return err
		}
	}
	if err := n.driver.Stand(ctx, rest); err != nil {
		return fmt.Errorf("stand: %w", err)
	}
	n.crew.ready.Add(1)
	switch positions := n.Plan().Positions; {
	case positions == workload.Bare:
		n.sayWhomItFollows(ctx, restarted)
	case positions == workload.Quorum && len(own) > 0:
		return n.setQuorums(ctx, own)
	}
	return nil
}

// load takes the shards and writes their first values.
func (n *node) load(ctx context.Context, shards []int32) error {
	<-n.crew.seek
	if err := n.driver.Stand(ctx, shards); err != nil {
		return fmt.Errorf("stand: %w", err)
	}
	<-n.crew.preload
	n.crew.preloading.Lock()
	largest := slices.MaxFunc(n.Plan().ValueBytes, func(a, b workload.Size) int { return a.Bytes - b.Bytes }).Bytes
	keys, run := int32(n.Plan().Keys), int32(max(1, min(preloadRun, preloadBytes/largest)))
	var runs errgroup.Group
	for _, shard := range shards {
		for first := int32(0); first < keys; first += run {
			n.crew.preloadTurns <- struct{}{}
			runs.Go(func() error {
				defer func() { <-n.crew.preloadTurns }()
				return n.preload(ctx, shard, first, min(run, keys-first))
			})
		}
	}
	n.crew.preloading.Unlock()
	return runs.Wait()
}

// preload writes one run of keys. It outlasts a lapse of the lease, which the report will show.
func (n *node) preload(ctx context.Context, shard, first, count int32) error {
	var err error
	for range loadTries {
		if err = n.driver.Preload(ctx, n.awaitLease(ctx, shard), first, count); err == nil {
			n.crew.loaded.Add(int64(count))
			return nil
		}
	}
	return fmt.Errorf("load shard %d: %w", shard, err)
}

// send starts requests, and records them.
func (n *node) send(ops ...history.Op) { n.sendThen(func(history.Outcome) {}, ops...) }

func (n *node) sendThen(ended func(history.Outcome), ops ...history.Op) {
	n.crew.open.Add(int64(len(ops)))
	requests, now := make([]*system.Request, len(ops)), n.Now()
	for i, op := range ops {
		op.Node, op.Sent = n.number, now
		if op.Kind == history.Write {
			op.Value = n.Journal().NewValue(n.number, now)
		}
		r, pending := &system.Request{Op: op}, n.Journal().Begin(op)
		r.Done = func() {
			r.Ended = n.Now()
			if pending.End(r.Op); r.Outcome == history.Unknown {
				n.crew.givenUp.Add(1)
			}
			n.crew.open.Add(-1)
			ended(r.Outcome)
		}
		requests[i] = r
	}
	n.driver.Send(requests...)
}

func (n *node) handOver(l system.Lease, due history.Time) { n.release(l, due, n.Now()+shunFor) }

func (n *node) release(l system.Lease, due, shunUntil history.Time) {
	if !n.drop(l, true, shunUntil) {
		return
	}
	n.crew.open.Add(1)
	go func() {
		defer n.crew.open.Add(-1)
		ctx, cancel := context.WithTimeout(context.Background(), n.Plan().LeaseTTL)
		defer cancel()
		if n.driver.Release(ctx, l, due); ctx.Err() == nil {
			n.crew.remember(former{n, l})
		}
	}()
}
