package snapshot

import (
	"errors"
	"os"
	"time"
)

const (
	// maxDoublings lets a source be silent for half a minute, and take 80 s over a checkpoint.
	maxDoublings = 4

	// The fetcher stays with a source that sends at least fairRate bytes a second, at which 2 GB take 200 s. It also stays with one that will finish
	// within nearlyDone.
	fairRate   = 10 << 20
	nearlyDone = 10 * time.Second
)

var (
	errUnprepared = errors.New("it is taking too long to make a checkpoint")
	errOutpaced   = errors.New("it is slow, and another may be quicker")
)

// A choice says which source a fetcher uses, and how long it waits for that source. A limit doubles each time that it ends a source's turn, so even if
// every source is slow, the fetcher stays with one in the end.
type choice struct {
	sources []string
	current int
	// rates has each source's latest speed, in bytes for each second spent waiting for it. A source that has not yet listed a checkpoint has no entry.
	rates map[string]float64

	// How many turns have ended in each way.
	silences, unprepared, switches int

	// What the current source has sent since it was last judged, and how long that was waited for.
	bytes  uint64
	waited time.Duration
}

func (c *choice) source() string { return c.sources[c.current] }

func (c *choice) silenceLimit() time.Duration { return patience << min(c.silences, maxDoublings) }

func (c *choice) preparationLimit() time.Duration {
	return maxPreparation << min(c.unprepared, maxDoublings)
}

// listed records that the source has begun on a checkpoint, so it has had its chance.
func (c *choice) listed() {
	if _, known := c.rates[c.source()]; !known {
		c.rates[c.source()] = 0
	}
}

// received records a chunk, and reports errOutpaced if the source should be left. Only the time spent waiting for
// the source counts, and not the fetcher's own pace or disk.
func (c *choice) received(bytes int, waited time.Duration, position, total uint64) error {
	c.bytes += uint64(bytes)
	c.waited += waited
	if c.waited < patience<<c.switches {
		return nil
	}
	rate := float64(c.bytes) / c.waited.Seconds()
	c.rates[c.source()] = rate
	c.bytes, c.waited = 0, 0
	secondsLeft := float64(total-position) / rate
	if rate >= fairRate || secondsLeft <= nearlyDone.Seconds() {
		return nil
	}
	for i := 1; i < len(c.sources); i++ {
		// Another source starts again from nothing, so one whose rate is known must promise to halve the wait.
		other := (c.current + i) % len(c.sources)
		if rate, known := c.rates[c.sources[other]]; !known || float64(total) < rate*secondsLeft/2 {
			c.current = other
			c.switches++
			return errOutpaced
		}
	}
	return nil
}

// leave ends a source's turn, for the trouble that it last gave.
func (c *choice) leave(trouble error) {
	c.bytes, c.waited = 0, 0
	switch {
	case errors.Is(trouble, errOutpaced):
		return // The next has been chosen.
	case errors.Is(trouble, errUnreachable):
	case errors.Is(trouble, errUnprepared):
		c.unprepared++
	case errors.Is(trouble, os.ErrDeadlineExceeded):
		c.silences++
	}
	c.current = (c.current + 1) % len(c.sources)
}
