package client

import (
	"sync/atomic"
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/process/leaseclock"
)

// An Instant is a reading of the boot clock, in nanoseconds. Every process on a
// machine reads the same clock.
type Instant = mono.Instant

// Now reads that clock. Unlike Go's own, it goes on counting while the machine is suspended, as the
// servers' clocks do.
func Now() Instant { return leaseclock.Read[Instant](bootClock) }

// leaseClock is what a Node goes by. It is Now, but for the time that Now has lost while it was being slewed. It is this process's own, so only
// lengths of time may be passed to another.
var leaseClock = leaseclock.ForHolder(Now, leaseclock.Raw, leaseclock.Terms{Slack: mono.Slack, Every: timing.Gossip})

// slept is how long the machine has been suspended, in nanoseconds.
var slept atomic.Int64

// sleeplessNow is time.Now, except that it also counts the time for which the machine was suspended. The age of a watch's messages is
// measured by it.
func sleeplessNow() time.Time {
	// In this order a pause between the readings makes the difference too small, and it is passed over.
	if d := int64(Now() - leaseclock.Read[Instant](awakeClock)); d > slept.Load()+int64(time.Millisecond) {
		slept.Store(d)
	}
	return time.Now().Add(time.Duration(slept.Load()))
}
