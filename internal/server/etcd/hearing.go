package etcd

import (
	"container/list"
	"maps"
	"sync"
	"time"
)

// A server's own queue is no evidence against a lease. A keep-alive may wait in two ways:
//
//   - for the server, as everybody's do. The leader is told for how long, and puts off every lapse by that much (hearing);
//   - behind its own connection's calls, for as long as their sender likes. That must not put off anybody else's failover, so the
//     door keeps just that connection's leases alive (carried).

// hearing has the instant at which each keep-alive under way, and each connection that waits to be read, began to wait.
type hearing struct {
	mu    sync.Mutex
	waits list.List // The oldest first.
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
func (d *Door) HeardThrough() time.Time {
	h := &d.hearing
	h.mu.Lock()
	defer h.mu.Unlock()
	if oldest := h.waits.Front(); oldest != nil {
		return oldest.Value.(time.Time)
	}
	return time.Now()
}

const (
	// A connection's leases are looked through each time that it has been left unread for this much longer. The least ttl is 2 s.
	lookEvery = 200 * time.Millisecond
	// A lease is forgotten when its connection has been listened to for its ttl without a word of it, or at most for this long.
	longestMemory = time.Minute
	// A client has one lease, or a few. With no bound, one that kept granting more would have the door flood the leader for it.
	maxCarried = 16
)

// carried has the leases that one connection keeps alive.
type carried struct {
	mu       sync.Mutex
	leases   map[int64]*carriedLease
	unread   time.Duration // In all.
	lookedAt time.Duration // By that count.
}

type carriedLease struct {
	ttl             time.Duration
	heardAt, keptAt time.Time     // By its client, and by anybody.
	unread          time.Duration // The connection's, at heardAt.
}

// heard takes a grant or a keep-alive that has succeeded.
func (c *carried) heard(id int64, ttl time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leases == nil {
		c.leases = map[int64]*carriedLease{}
	}
	now := time.Now()
	if c.prune(now); len(c.leases) < maxCarried || c.leases[id] != nil {
		c.leases[id] = &carriedLease{ttl, now, now, c.unread}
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

// leftUnread takes a wait that has just ended. It returns the leases that have used half of their time, most of it while we were not listening.
func (c *carried) leftUnread(since time.Time) (due []int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.unread += now.Sub(since)
	if c.unread-c.lookedAt < lookEvery {
		return nil
	}
	c.lookedAt = c.unread
	c.prune(now)
	for id, l := range c.leases {
		if now.Sub(l.keptAt) > l.ttl/2 && c.listened(l, now) < 3*(c.unread-l.unread) {
			l.keptAt = now
			due = append(due, id)
		}
	}
	return due
}
