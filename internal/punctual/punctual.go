// Package punctual has timers that go off on time while the garbage collector runs.
//
// Go's own do not. The collector marks on every core that has nothing else to do, and gives the core back for a
// goroutine that is runnable or a descriptor that is ready, but never for a timer that is due (pollWork in
// runtime/proc.go). So during a collection each sleep lasts until the scheduler preempts the marking, 10 to
// 20 ms later. These timers are descriptors, where the system has such things.
package punctual

import (
	"context"
	"time"
)

// Tick rings at each multiple of the period from now, until ctx ends. Rings that nobody has heard count as one.
func Tick(ctx context.Context, period time.Duration) <-chan struct{} {
	ticks := make(chan struct{}, 1)
	go func() {
		sleeper := NewSleeper()
		defer sleeper.Close()
		for began := time.Now(); ctx.Err() == nil; {
			sleeper.Sleep(period - time.Since(began)%period)
			select {
			case ticks <- struct{}{}:
			default:
			}
		}
	}()
	return ticks
}
