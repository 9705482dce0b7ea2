package punctual

import (
	"context"
	"iter"
	"sync/atomic"
	"syscall"
	"time"
)

// Lateness is remembered for one to two of these.
const remembered = 5 * time.Second

// A Meter tells how late a timer has lately been heard for want of a turn among this process's own goroutines. Go has no priorities,
// so in a saturated process even a punctual timer waits behind all that are runnable. The zero Meter is ready to use.
type Meter struct {
	worst atomic.Int64

	// Only Ticks touches these.
	last            reading
	since           time.Time // When recent began.
	earlier, recent time.Duration
}

// A reading is the clock, and the CPU time that the process has used.
type reading struct {
	at   time.Time
	used time.Duration
}

// Lateness is the worst of the last few seconds.
func (m *Meter) Lateness() time.Duration { return time.Duration(m.worst.Load()) }

// Ticks is the function Ticks, and also measures how late each tick is.
func (m *Meter) Ticks(ctx context.Context, period time.Duration) iter.Seq[int] {
	return func(yield func(int) bool) {
		m.last = reading{time.Now(), cpuTime()}
		for n := range Ticks(ctx, period) {
			if m.hear(reading{time.Now(), cpuTime()}, period); !yield(n) {
				return
			}
		}
	}
}

// hear takes a tick. A delay in which the process had little CPU does not count: it was starved or frozen, and not busy.
func (m *Meter) hear(now reading, period time.Duration) {
	if now.at.Sub(m.since) > remembered {
		m.earlier, m.recent, m.since = m.recent, 0, now.at
	}
	if gap := now.at.Sub(m.last.at); 2*(now.used-m.last.used) > gap {
		m.recent = max(m.recent, gap-period)
	}
	m.last = now
	m.worst.Store(int64(max(m.earlier, m.recent)))
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
