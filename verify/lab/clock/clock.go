// Package clock is the run's clock, which every process of a run reads alike. It is the machine's
// monotonic clock less an origin, so it runs on through a SIGSTOP and ignores the wall clock's jumps.
package clock

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"tenure/verify/history"
)

// A Clock is the reading of the machine's monotonic clock at which the run's clock reads zero. It can
// be passed to any process on the same machine.
type Clock time.Duration

// New returns a clock that reads t now.
func New(t history.Time) Clock { return Clock(monotonic() - t) }

// Now reads the clock.
func (c Clock) Now() history.Time { return c.At(time.Now()) }

// At converts a time that was read in this process.
func (c Clock) At(t time.Time) history.Time { return t.Sub(zero) - time.Duration(c) }

// Sleep returns true when the clock has reached t, or false if ctx ends first.
func (c Clock) Sleep(ctx context.Context, t history.Time) bool {
	timer := time.NewTimer(t - c.Now())
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// Every calls f now and then once in each period, until it returns false or ctx ends. It reports
// whether f ended it.
func Every(ctx context.Context, period time.Duration, f func() (again bool)) bool {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if !f() {
			return true
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return false
}

// zero is when the machine's monotonic clock read zero. Go reads that clock without a system call, but
// shows only differences. Of several tries to line the two up, the least interrupted is kept.
var zero = func() (zero time.Time) {
	for best, try := history.Never, 0; try < 100; try++ {
		before := time.Now()
		reading := monotonic()
		if took := time.Since(before); took < best {
			best, zero = took, before.Add(took/2-reading)
		}
	}
	return zero
}()

func monotonic() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts) // It cannot fail with these arguments.
	return time.Duration(ts.Nano())
}
