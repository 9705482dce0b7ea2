// Package mono is time as the deciding code sees it: readings of one machine's monotonic clock,
// passed in as arguments. Readings from two machines are never compared.
package mono

import "time"

// An Instant is a reading in nanoseconds from an arbitrary start.
type Instant int64

// Never is later than any reading.
const Never Instant = 1<<63 - 1

// LongAgo is before any reading of a clock. A duration can be added to it, or taken from it, without overflow.
const LongAgo = -Never / 2

func (t Instant) Add(d time.Duration) Instant       { return t + Instant(d) }
func (t Instant) Sub(earlier Instant) time.Duration { return time.Duration(t - earlier) }

// Tenure assumes that every clock runs within one part in driftParts of true time.
const driftParts = 100

// AtMost is how long to count so that no more than d truly passes, even on the slowest clock. A
// holder counts its ttl this way.
func AtMost(d time.Duration) time.Duration { return d - d/driftParts }

// AtLeast is how long to count so that d has truly passed, even on the fastest clock. A server
// counts a ttl this way.
func AtLeast(d time.Duration) time.Duration { return d + d/driftParts }

// Slack is how far two clocks of one machine may part in d before the lease's clock leaves the one for the other. It is half of the
// allowance, and five times what a time daemon corrects when it is not catching up.
func Slack(d time.Duration) time.Duration { return d / (2 * driftParts) }
