package punctual

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"
)

// Lateness is remembered for one to two of these.
const remembered = 5 * time.Second

// A Meter tells how late a timer has lately been heard for want of a turn among this process's own goroutines. Go has no priorities,
// so in a saturated process even a punctual timer waits behind all that are runnable. The zero Meter is ready to use.
type Meter struct{ worst atomic.Int64 }

// Lateness is the worst of the last few seconds.
func (m *Meter) Lateness() time.Duration { return time.Duration(m.worst.Load()) }

// Run measures until ctx ends. A delay in which the process had little CPU does not count: it was starved or frozen, and not busy.
func (m *Meter) Run(ctx context.Context, period time.Duration) {
	var earlier, recent time.Duration
	ticks, heardAt, used := Tick(ctx, period), time.Now(), cpuTime()
	for since := heardAt; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now, usedNow := time.Now(), cpuTime()
		if now.Sub(since) > remembered {
			earlier, recent, since = recent, 0, now
		}
		if gap := now.Sub(heardAt); 2*(usedNow-used) > gap {
			recent = max(recent, gap-period)
		}
		heardAt, used = now, usedNow
		m.worst.Store(int64(max(earlier, recent)))
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
