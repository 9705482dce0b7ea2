package client

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Calls of Position may queue for one connection, so a call is not late while calls that it may be behind are succeeding. Those are the
// ones that began before it or with it, and later ones that have had to wait too, since a pool may serve in any order. Each shard counts
// once as a later one, or a shard that is asked about every second would keep a hung one from ever being given up.

// roundTime is how long after the first of a round a call can begin, and still be taken to have begun with it.
const roundTime = time.Second

// readings are a node's calls of Position.
type readings struct {
	mu     sync.Mutex
	rounds []*round             // Those with a call that is waited for, oldest first.
	readAt map[string]time.Time // Each shard's last success since there were no rounds.
}

// A round is the calls that began together.
type round struct {
	began, moved time.Time // The second is when a call that these may be behind last succeeded.
	open         int
}

// begin returns a context for one call, which ends when that has stood still for positionTimeout. Call end when it returns.
func (r *readings) begin(ctx context.Context, shard string) (_ context.Context, end func(succeeded bool)) {
	ours, began := r.join(), time.Now()
	ctx, cancel := context.WithCancelCause(ctx)
	leave := sync.OnceFunc(func() { r.leave(ours) })
	late := time.AfterFunc(positionTimeout, func() {
		for still := r.sinceMoved(ours); still < positionTimeout && ctx.Err() == nil; still = r.sinceMoved(ours) {
			pause(ctx, positionTimeout-still)
		}
		cancel(context.DeadlineExceeded)
		leave()
	})
	return ctx, func(succeeded bool) {
		if succeeded {
			r.succeed(ours, shard, time.Since(began))
		}
		late.Stop()
		cancel(nil)
		leave()
	}
}

func (r *readings) join() *round {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.rounds) == 0 {
		r.readAt = map[string]time.Time{}
	}
	if len(r.rounds) == 0 || time.Since(r.rounds[len(r.rounds)-1].began) > roundTime {
		r.rounds = append(r.rounds, &round{began: time.Now()})
	}
	latest := r.rounds[len(r.rounds)-1]
	latest.open++
	return latest
}

func (r *readings) leave(ours *round) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ours.open--
	r.rounds = slices.DeleteFunc(r.rounds, func(each *round) bool { return each.open == 0 })
}

func (r *readings) succeed(ours *round, shard string, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, before := time.Now(), r.readAt[shard]
	for _, other := range r.rounds {
		if !ours.began.After(other.began) || took > roundTime && before.Before(other.began.Add(roundTime)) {
			other.moved = now
		}
	}
	r.readAt[shard] = now
}

func (r *readings) sinceMoved(ours *round) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(ours.moved)
}
