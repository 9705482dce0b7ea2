package client

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/core/mono"
)

// An Instant is a reading of the clock that leases are timed by, in nanoseconds. Every process on a
// machine reads the same clock.
type Instant = mono.Instant

// Now reads that clock. Unlike Go's own, it goes on counting while the machine is suspended, as the
// servers' clocks do.
func Now() Instant { return readClock(leaseClock) }

// slept is how long the machine has been suspended, in nanoseconds.
var slept atomic.Int64

// sleeplessNow is time.Now, except that it also counts the time for which the machine was suspended. The age of a watch's messages is
// measured by it.
func sleeplessNow() time.Time {
	// In this order a pause between the readings makes the difference too small, and it is passed over.
	if d := int64(Now() - readClock(awakeClock)); d > slept.Load()+int64(time.Millisecond) {
		slept.Store(d)
	}
	return time.Now().Add(time.Duration(slept.Load()))
}

func readClock(clock int32) Instant {
	var t unix.Timespec
	if err := unix.ClockGettime(clock, &t); err != nil {
		panic("read the clock: " + err.Error())
	}
	return Instant(t.Nano())
}
