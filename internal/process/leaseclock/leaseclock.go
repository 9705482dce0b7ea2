// Package leaseclock counts leases by two clocks. The steered one is what a time daemon slews, by up to a tenth. The raw one is never
// slewed, but nobody corrects it either, and it may stop in a suspend. A holder goes by whichever has run further, and a server by whichever
// has run less, so it is enough that one of each machine's two is right. See journal/leases/two-clocks.md.
package leaseclock

import (
	"sync/atomic"
	"time"
)

// A Clock reads just as its steered clock does, until that has strayed from the raw one by more than the Slack. It is safe for concurrent use.
type Clock[T ~int64] struct {
	steered, raw func() T
	holds        bool
	Terms
	last atomic.Pointer[comparison[T]]
}

// Terms say how far the two clocks may part in a length of time, and how often at most they are compared.
type Terms struct {
	Slack func(time.Duration) time.Duration
	Every time.Duration
}

// A comparison is a reading of all three clocks at one moment.
type comparison[T ~int64] struct {
	steered, raw, reading T
	pace                  float64 // How far the steered clock had run since the one before, for each unit of the reading.
}

// ForHolder returns a Clock that is as fast as the faster of the two.
func ForHolder[T ~int64](steered, raw func() T, terms Terms) *Clock[T] {
	return &Clock[T]{steered: steered, raw: raw, Terms: terms, holds: true}
}

// ForServer returns a Clock that is as slow as the slower of the two.
func ForServer[T ~int64](steered, raw func() T, terms Terms) *Clock[T] {
	return &Clock[T]{steered: steered, raw: raw, Terms: terms}
}

// Now reads the two in such an order that a pause between them is not taken for a slew.
func (c *Clock[T]) Now() T {
	switch last := c.last.Load(); {
	case last == nil:
		return c.steered()
	case c.holds:
		raw := c.raw()
		return c.reading(last, c.steered(), raw)
	default:
		steered := c.steered()
		return c.reading(last, steered, c.raw())
	}
}

// Before reports whether Now is before an instant. It reads only the steered clock while that is far off, since no kernel slews by half.
func (c *Clock[T]) Before(limit T) bool {
	if last := c.last.Load(); last != nil && last.reading+2*(c.steered()-last.steered) < limit {
		return true
	}
	return c.Now() < limit
}

func (c *Clock[T]) reading(last *comparison[T], steered, raw T) T {
	ran, truly := time.Duration(steered-last.steered), time.Duration(raw-last.raw)
	if c.holds {
		return last.reading + T(max(ran, truly-c.Slack(truly)))
	}
	return last.reading + T(min(ran, truly+c.Slack(truly)))
}

// Compare starts both counts afresh, so that a slew is not hidden by an earlier one in the other direction, or by the slack of hours. Call it
// with a reading of Now at least once a heartbeat. A server's Clock never goes back for the goroutine that does so.
func (c *Clock[T]) Compare(now T) {
	last := c.last.Load()
	if last != nil && time.Duration(now-last.reading) < c.Every {
		return
	}
	before, raw, steered := c.steered(), c.raw(), c.steered()
	if time.Duration(steered-before) > c.Slack(c.Every)/2 { // It was paused between them.
		return
	}
	next := &comparison[T]{steered: steered, raw: raw, reading: steered, pace: 1}
	if last != nil {
		next.reading = c.reading(last, steered, raw)
		next.pace = float64(steered-last.steered) / float64(max(1, next.reading-last.reading))
	}
	c.last.CompareAndSwap(last, next)
}

// Steered says for how long to set a timer, which goes by a steered clock, so that it fires within d on a holder's Clock at the present slew.
func (c *Clock[T]) Steered(d time.Duration) time.Duration {
	if last := c.last.Load(); last != nil && last.pace < 1 && d > 0 {
		return max(1, time.Duration(float64(d)*last.pace))
	}
	return d
}
