// Package punctual has timers that go off on time while the garbage collector runs.
//
// Go's own do not. The collector marks on every core that has nothing else to do, and gives the core back for a
// goroutine that is runnable or a descriptor that is ready, but never for a timer that is due (pollWork in
// runtime/proc.go). So during a collection each sleep lasts until the scheduler preempts the marking, 10 to
// 20 ms later. These timers are descriptors, where the system has such things.
package punctual

import (
	"context"
	"iter"
	"time"
)

var epoch = time.Now()

// Ticks counts at once, and then at each multiple of the period that finds its caller waiting, until ctx ends. All of a process's
// periods are counted from one instant, so that those which end together share one waking.
func Ticks(ctx context.Context, period time.Duration) iter.Seq[int] {
	return func(yield func(int) bool) {
		sleeper := NewSleeper()
		defer sleeper.Close()
		defer context.AfterFunc(ctx, sleeper.Close)()
		for n := 0; ctx.Err() == nil && yield(n); n++ {
			sleeper.Sleep(period - time.Since(epoch)%period)
		}
	}
}
