package client

import (
	"golang.org/x/sys/unix"

	"tenure/internal/core/mono"
)

// An Instant is a reading of the clock that leases are timed by, in nanoseconds. Every process on a
// machine reads the same clock.
type Instant = mono.Instant

// Now reads that clock. Unlike Go's own, it goes on counting while the machine is suspended, as the
// servers' clocks do.
func Now() Instant {
	var t unix.Timespec
	if err := unix.ClockGettime(leaseClock, &t); err != nil {
		panic("read the clock: " + err.Error())
	}
	return Instant(t.Nano())
}
