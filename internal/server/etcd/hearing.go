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

// hearing records when each wait for the server began, for the waits that are still going on.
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

// HeardThrough returns an instant such that no keep-alive which arrived before it is still waiting for this server.
func (g *Gateway) HeardThrough() time.Time {
	h := &g.hearing
	if !h.probing.Swap(true) {
		go g.probe(h.begin())
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if oldest := h.waits.Front(); oldest != nil {
		return oldest.Value.(time.Time)
	}
	return time.Now()
}

// probe measures how long a quiet connection would now wait for the budget.
func (g *Gateway) probe(wait *list.Element) {
	_ = g.budget.Wait(g.own, &g.hearing, budget.Etcd, budget.Cost{}) // It fails only when the gateway is closed.
	g.hearing.end(wait)
	g.hearing.probing.Store(false)
}

const (
	// A connection's leases are looked through each time that it has been left unread for this much longer. The least ttl is 2 s.
	lookEvery = 200 * time.Millisecond
	// A lease is forgotten once its connection has been read for a whole ttl with no keep-alive for it, or for this long if that is shorter.
	longestMemory = time.Minute
	// Each connection has surelyCarried of its leases kept alive, whatever other connections do. All other leases share maxCarried keep-alives a
	// second, for the whole gateway. Otherwise a client that kept granting leases would have the gateway flood the leader.
	surelyCarried, maxCarried = 16, 4096
)

// carried has the leases that one client keeps alive on its connection. The gateway keeps them alive itself while it is not reading that connection.
type carried struct {
	look func()        // It is called now and then during a long wait.
	rest *rate.Limiter // The gateway's, for leases that are not surely carried.

	mu        sync.Mutex
	leases    map[int64]*carriedLease
	pruneAt   int           // Old leases are forgotten when there are this many.
	unread    time.Duration // How long the connection has been left unread, in all.
	lookedAt  time.Duration // The value of unread when the leases were last looked through.
	waiters   int
	countedAt time.Time
	timer     *time.Timer
}

type carriedLease struct {
	ttl             time.Duration
	heardAt, keptAt time.Time     // When its client last kept it alive, and when either the client or the gateway did.
	unread          time.Duration // The connection's unread time, as it was at heardAt.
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

// leftUnread is told of a change in how many goroutines wait to read the connection. It returns the leases that are due a keep-alive: those that have
// used half of their ttl, and whose connection has been left unread for much of that time.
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
