package etcd

import (
	"container/list"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tenure/internal/server/budget"
)

// A server's own queue is no evidence against a lease. A keep-alive may wait in two ways:
//
//   - for the server, as everybody's do. The leader is told for how long, and puts off every lapse by that much (hearing);
//   - behind its own caller's calls, for as long as that caller likes. That must not put off anybody else's failover, so the
//     gateway keeps the leases of each connection alive while it is not read (carried).

// hearing has the instant at which each wait of the first kind began.
type hearing struct {
	mu    sync.Mutex
	waits list.List // The oldest first.

	probing atomic.Bool
}

func (h *hearing) begin() *list.Element {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.waits.PushBack(time.Now())
}

func (h *hearing) end(wait *list.Element) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.waits.Remove(wait)
}

// HeardThrough returns an instant. No keep-alive that came before it is still waiting for this server.
func (d *Gateway) HeardThrough() time.Time {
	h := &d.hearing
	if !h.probing.Swap(true) {
		go d.probe(h.begin())
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if oldest := h.waits.Front(); oldest != nil {
		return oldest.Value.(time.Time)
	}
	return time.Now()
}

// probe waits for the budget as a caller would that has asked for nothing else.
func (d *Gateway) probe(wait *list.Element) {
	_ = d.budget.Wait(d.own, &d.hearing, budget.Etcd, budget.Cost{}) // It fails only when the gateway is closed.
	d.hearing.end(wait)
	d.hearing.probing.Store(false)
}

const (
	// A connection's leases are looked through each time that it has been left unread for this much longer. The least ttl is 2 s.
	lookEvery = 200 * time.Millisecond
	// A lease is forgotten when its connection has been listened to for its ttl without a word of it, or at most for this long.
	longestMemory = time.Minute
	// So many of a connection's leases are carried whatever others do. The rest share the second figure, in keep-alives a second for the
	// whole gateway, or a client that kept granting more would have it flood the leader.
	surelyCarried, maxCarried = 16, 4096
)

// carried has the leases that one connection keeps alive.
type carried struct {
	look func()        // Is called now and then during a long wait.
	rest *rate.Limiter // The gateway's, for leases that are not surely carried.

	mu        sync.Mutex
	leases    map[int64]*carriedLease
	pruneAt   int           // The number of those at which to forget old ones.
	unread    time.Duration // In all.
	lookedAt  time.Duration // By that count.
	waiters   int
	countedAt time.Time
	timer     *time.Timer
}

type carriedLease struct {
	ttl             time.Duration
	heardAt, keptAt time.Time     // By its client, and by anybody.
	unread          time.Duration // The connection's, at heardAt.
	sure            bool
}

// heard takes a grant or a keep-alive that has succeeded.
func (c *carried) heard(id int64, ttl time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leases == nil {
		c.leases = map[int64]*carriedLease{}
	}
	now := time.Now()
	if len(c.leases) >= c.pruneAt {
		c.prune(now)
		c.pruneAt = min(2*len(c.leases), maxCarried)
	}
	if old := c.leases[id]; old != nil || len(c.leases) < maxCarried {
		c.leases[id] = &carriedLease{ttl, now, now, c.unread, len(c.leases) < surelyCarried || old != nil && old.sure}
	}
}

// ended takes a lease that is known to be gone.
func (c *carried) ended(id int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.leases, id)
}

func (c *carried) listened(l *carriedLease, now time.Time) time.Duration {
	return now.Sub(l.heardAt) - (c.unread - l.unread)
}

func (c *carried) prune(now time.Time) {
	maps.DeleteFunc(c.leases, func(_ int64, l *carriedLease) bool { return c.listened(l, now) > min(l.ttl, longestMemory) })
}

// leftUnread takes a change in how many wait to read the connection. It returns the leases that have used half of their time,
// most of it while we were not listening.
func (c *carried) leftUnread(waiters int) (due []int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.waiters > 0 {
		c.unread += now.Sub(c.countedAt)
		c.timer.Stop()
	}
	c.countedAt = now
	c.waiters += waiters
	if c.waiters > 0 {
		c.timer = time.AfterFunc(lookEvery, c.look)
	}
	if c.unread-c.lookedAt < lookEvery {
		return nil
	}
	c.lookedAt = c.unread
	c.prune(now)
	for id, l := range c.leases {
		if now.Sub(l.keptAt) > l.ttl/2 && c.listened(l, now) < 3*(c.unread-l.unread) && (l.sure || c.rest.Allow()) {
			l.keptAt = now
			due = append(due, id)
		}
	}
	return due
}
