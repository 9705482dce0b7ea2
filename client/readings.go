package client

import (
	"context"
	"sync"
	"time"
)

// Calls of Position begin together, and may queue for one connection. So a call is not late while calls that it may be behind are
// succeeding. Later ones do not count, or a shard that is asked about every second would keep a hung one from ever being given up.

// roundTime is how long after the first of a round a call can begin, and still be taken to have begun with it.
const roundTime = time.Second

// readings are a node's calls of Position.
type readings struct {
	mu     sync.Mutex
	latest *round
}

// A round is the calls that began together.
type round struct {
	*readings
	began, moved time.Time // The second is when a call of this round or an earlier one last succeeded.
	next         *round
}

func (r *readings) begin() *round {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := r.latest; last == nil || time.Since(last.began) > roundTime {
		r.latest = &round{readings: r, began: time.Now()}
		if last != nil {
			last.next = r.latest
		}
	}
	return r.latest
}

func (r *round) succeed() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for behind, now := r, time.Now(); behind != nil; behind = behind.next {
		behind.moved = now
	}
}

func (r *round) sinceMoved() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.moved)
}

// whileMoving returns a context that ends after the patience, or as soon after that as the round has stood still for as long.
func (r *round) whileMoving(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	late := time.AfterFunc(patience, func() {
		for still := r.sinceMoved(); still < patience && ctx.Err() == nil; still = r.sinceMoved() {
			pause(ctx, patience-still)
		}
		cancel(context.DeadlineExceeded)
	})
	return ctx, func() {
		late.Stop()
		cancel(nil)
	}
}
