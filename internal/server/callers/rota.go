package callers

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"tenure/internal/core/backpressure"
	"tenure/internal/core/queue"
)

// A rota lets one of a caller's goroutines work at a time. The connection that has cost least goes first, as in start-time fair
// queueing, so one that only keeps leases alive does not wait for a round of the caller's busy ones.
type rota struct {
	mu      sync.Mutex
	taken   bool
	clock   int64 // The start of the latest turn.
	waiting []waiter
}

type waiter struct {
	start int64
	come  chan struct{}
}

// take waits for a turn, and reports false if it gave up first. It is given what the connection has cost so far, and raises that to the rota's clock,
// so that an idle connection cannot save up turns.
func (r *rota) take(cost *atomic.Int64, giveUp <-chan struct{}) bool {
	come := r.join(cost)
	if come == nil {
		return true
	}
	select {
	case <-come:
		return true
	case <-giveUp:
		if !r.withdraw(come) {
			r.end()
		}
		return false
	}
}

// join returns nil if the turn has come at once.
func (r *rota) join(cost *atomic.Int64) (come chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.taken {
		r.taken = true
		cost.Store(r.clock) // What it cost while nobody waited is not held against it.
		return nil
	}
	w := waiter{max(cost.Load(), r.clock-1), make(chan struct{})} // One that was idle goes before those that are level with the clock.
	cost.Store(w.start + int64(backpressure.RequestCost))         // Otherwise a thousand goroutines of one connection would all have the same start.
	r.waiting = slices.Insert(r.waiting, sort.Search(len(r.waiting), func(i int) bool { return r.waiting[i].start > w.start }), w)
	return w.come
}

// withdraw reports false if the turn has come meanwhile.
func (r *rota) withdraw(come chan struct{}) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := len(r.waiting)
	r.waiting = slices.DeleteFunc(r.waiting, func(w waiter) bool { return w.come == come })
	return len(r.waiting) < before
}

func (r *rota) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.taken = len(r.waiting) > 0
	if r.taken {
		next := queue.Shift(&r.waiting)
		r.clock = next.start
		close(next.come)
	}
}
