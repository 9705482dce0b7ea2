// Package budget bounds what all of a server's watchers, lists, backups and callers of etcd's API cost together, so that however many there
// are they leave most of its cores, and of its link, to the leases.
//
// Whoever has something to send waits for a turn, and the next turn comes when that one has been paid for. News goes before
// bulk. Within a class the callers take turns, and so do each one's connections. So a thousand watches delay the others as one large watch would.
// While the server is behind with its calls, everything costs more. journal/serving/routers.md has the reasons.
package budget

import (
	"context"
	"sync"
	"time"

	"tenure/internal/core/backpressure"
	"tenure/internal/core/mono"
)

// A Class says how urgent some work is.
type Class int

const (
	News Class = iota // Changes of holder, and pulses.
	Bulk              // Opening lists, pages of lists, and backups.
	Etcd              // All that comes and goes through etcd's API.
	classes
)

const (
	// The budget is this part of the cores.
	coresPart = 3
	// burst is how much unused time is kept. Go has no priorities, so the loop may wait behind this much work that starts at once.
	burst = 3 * time.Millisecond

	// MaxPortion is the most bytes that a connection should pay for in one turn. See Portion.
	MaxPortion = 512 << 10
	round      = 400 * time.Millisecond
)

var (
	// While the server is behind, each class costs so many times as much.
	penalties = [classes]time.Duration{News: 2, Bulk: 8, Etcd: 4}
	// The classes that are waiting divide the budget so. A router thus fills at last, however much news there is.
	parts = [classes]time.Duration{News: 7, Bulk: 1, Etcd: 2}
)

// A Cost is time on a core, and bytes to send. The time to send the bytes is added.
type Cost struct {
	Time  time.Duration
	Bytes int
}

// Limits describe a server.
type Limits struct {
	Cores          int
	BytesPerSecond int64
	// Behind reports whether calls are being kept waiting. It must be quick.
	Behind func() bool
}

// A Budget is safe for concurrent use.
type Budget struct {
	limits  Limits
	began   time.Time
	workers [classes]workers

	mu          sync.Mutex
	cores, link backpressure.Pacer
	lines       [classes]line
	served      [classes]time.Duration // What each class has had of late, over its part. The least goes next.
	sleeping    bool                   // A timer will call dispatch.
	used        [classes]time.Duration
}

func New(limits Limits) *Budget {
	b := &Budget{limits: limits, began: time.Now().Add(-burst)}
	for class := range classes {
		b.workers[class] = workers{idle: max(1, limits.Cores/4), line: newLine()}
		b.lines[class] = newLine()
	}
	return b
}

// Wait returns when it is the turn of who, which is any comparable value that stands for a connection, or else when ctx ends.
func (b *Budget) Wait(ctx context.Context, who any, class Class, cost Cost) error {
	t := &turn{ctx: ctx, cost: cost, come: make(chan struct{})}
	b.mu.Lock()
	b.lines[class].join(who, t)
	if !b.sleeping {
		b.dispatch()
	}
	b.mu.Unlock()
	select {
	case <-t.come:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// dispatch gives the turns that are due. It needs the lock.
func (b *Budget) dispatch() {
	now := mono.Instant(time.Since(b.began))
	for {
		class, any := backpressure.Neediest(b.served[:], func(class int) bool { return b.lines[class].connections > 0 })
		if !any {
			return
		}
		if wait := b.debt(now); wait > 0 {
			b.sleeping = true
			time.AfterFunc(wait, b.wake)
			return
		}
		if t := b.lines[class].next(); t != nil {
			b.give(now.Add(-burst), Class(class), t)
		}
	}
}

func (b *Budget) debt(at mono.Instant) time.Duration { return max(b.cores.Debt(at), b.link.Debt(at)) }

func (b *Budget) wake() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sleeping = false
	b.dispatch()
}

// give pays for a turn with the time that has gone unused since an instant.
func (b *Budget) give(since mono.Instant, class Class, t *turn) {
	close(t.come)
	onCores, onLink := b.prices(class, t.cost)
	before, price := b.debt(since), max(onCores, onLink)
	b.cores.Spend(since, onCores)
	b.link.Spend(since, onLink)
	b.used[class] += b.debt(since) - before
	b.lines[class].charge(t, price)
	b.served[class] += price / parts[class]
}

// prices returns how long the budget takes to earn a cost, on the cores and on the link.
func (b *Budget) prices(class Class, cost Cost) (onCores, onLink time.Duration) {
	penalty := time.Duration(1)
	if b.limits.Behind() {
		penalty = penalties[class]
	}
	work := cost.Time + time.Duration(cost.Bytes)*backpressure.ByteCost
	onLink = time.Duration(int64(cost.Bytes) * int64(time.Second) / b.limits.BytesPerSecond)
	return penalty * work * coresPart / time.Duration(b.limits.Cores), penalty * onLink
}

// Portion is how many bytes of news to send in one turn. It is large, so that a watcher with much to hear gets no further behind than one
// with little. But all who wait must have their turns within a round, or they would take the silence for a failure.
func (b *Budget) Portion() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	onCores, onLink := b.prices(News, Cost{Bytes: MaxPortion})
	whole := max(onCores, onLink) * time.Duration(b.lines[News].connections+1)
	return int(MaxPortion * min(whole, round) / whole)
}

// Used is how much of the budget a class has had. The budget is one second in each second.
func (b *Budget) Used(class Class) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used[class]
}
