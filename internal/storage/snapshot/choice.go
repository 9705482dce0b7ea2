package snapshot

import (
	"errors"
	"os"
	"time"
)

const (
	// maxDoublings lets a source be silent for half a minute, and take 80 s over a checkpoint.
	maxDoublings = 4

	// A source that sends fairRate, in bytes a second, is not left: 2 GB then take 200 s. Nor is one that will be done in nearlyDone.
	fairRate   = 10 << 20
	nearlyDone = 10 * time.Second
)

var (
	errUnprepared = errors.New("it is taking too long to make a checkpoint")
	errOutpaced   = errors.New("it is slow, and another may be quicker")
)

// A choice is which source a fetcher uses, and how long it bears with it. Each limit doubles each time
// that it ends a source's turn, so that if every source is slow the fetcher still comes to stay with one.
type choice struct {
	sources []string
	current int
	// rates has what each source last sent in a second of waiting for it. One that has yet to list a checkpoint has none.
	rates map[string]float64

	// How many turns have ended in each way.
	silences, unprepared, switches int

	// What the current source sent while it kept up with fairRate, and what it has sent since it fell behind.
	sound, slow stretch
}

// A stretch is some of a source's bytes, and how long they were waited for.
type stretch struct {
	bytes  float64
	waited time.Duration
}

func (s stretch) plus(t stretch) stretch { return stretch{s.bytes + t.bytes, s.waited + t.waited} }

func (s stretch) rate() float64 { return s.bytes / s.waited.Seconds() }

// lost is how much longer it took than it would have at fairRate.
func (s stretch) lost() time.Duration {
	return s.waited - time.Duration(s.bytes/fairRate*float64(time.Second))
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
	c.slow = c.slow.plus(stretch{float64(bytes), waited})
	if c.slow.lost() <= 0 {
		c.sound, c.slow = c.sound.plus(c.slow), stretch{}
		c.rates[c.source()] = c.sound.rate()
		return nil
	}
	// To leave is to throw away what has come, and to crowd another newcomer's source. A dip is not worth that.
	if c.slow.lost() < max(patience<<c.switches, c.sound.waited) {
		return nil
	}
	rate := c.slow.rate()
	c.rates[c.source()] = rate
	c.slow = stretch{}
	secondsLeft := float64(total-position) / rate
	if secondsLeft <= nearlyDone.Seconds() {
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
	c.sound, c.slow = stretch{}, stretch{}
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
