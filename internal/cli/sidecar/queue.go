package sidecar

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// A hook that computes for longer than this lets another begin beside it, or a few that spin would shut out all others.
	longestTurn = time.Second
	// lookEvery is how often we look at what cannot wake us: whether a hook still wants the CPU, whether a process was born while its parent
	// was being killed, and the lease's clock.
	lookEvery = 10 * time.Millisecond
)

// A queue keeps hooks from starving one another of the CPU, which would make a sound database seem slow. A hook's time counts from when
// it has a place. It gives that up once it waits for something else, so hooks that hang hold nobody back.
//
// A hook that must keep a lease's deadline does not queue.
type queue chan struct{}

// newQueue has two places for each core, so that one hook can run while the next is being started.
func newQueue() queue { return make(queue, 2*runtime.GOMAXPROCS(0)) }

// A place is a hook's place among those that may run. Call it to give it up, any number of times.
type place func()

func noPlace() {}

// enter waits for a place. It goes on without one if ctx ends, or hurry is ready first. A nil queue has room for all.
func (q queue) enter(ctx context.Context, hurry <-chan struct{}) place {
	if q == nil {
		return noPlace
	}
	select {
	case q <- struct{}{}:
		return sync.OnceFunc(func() { <-q })
	case <-hurry:
	case <-ctx.Done():
	}
	return noPlace
}

// keepWhileBusy gives the place up once neither the process nor any of its descendants wants the CPU.
func (leave place) keepWhileBusy(ctx context.Context, pid int) {
	defer leave()
	ctx, cancel := context.WithTimeout(ctx, longestTurn)
	defer cancel()
	for pause(ctx, lookEvery) == nil && wantsCPU(pid) {
	}
}
