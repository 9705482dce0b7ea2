package latency

import (
	"slices"
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// syncTimes remembers how long the last few writes to the log took.
type syncTimes struct {
	recent  [9]time.Duration // The newest first.
	endedAt mono.Instant
	// The median, which a stall or two does not move.
	usual time.Duration
	// Between the ends of the last two.
	apart time.Duration
}

func newSyncTimes(usual time.Duration) syncTimes {
	s := syncTimes{usual: usual}
	for i := range s.recent {
		s.recent[i] = usual
	}
	return s
}

func (s *syncTimes) add(now mono.Instant, took time.Duration) {
	copy(s.recent[1:], s.recent[:])
	s.recent[0] = took
	s.apart = now.Sub(s.endedAt)
	s.endedAt = now
	sorted := s.recent
	slices.Sort(sorted[:])
	s.usual = sorted[len(sorted)/2]
}

// expected counts a write that has only just ended, or the first of several equally slow disks to finish
// would look quick to those that have not.
func (s *syncTimes) expected(now mono.Instant) time.Duration {
	if now.Sub(s.endedAt) < timing.Stall {
		return max(s.usual, s.recent[0])
	}
	if now.Sub(s.endedAt) < timing.Stall+2*s.twiceRunning() { // An election has too few writes to move the median.
		return max(s.usual, s.twiceRunning())
	}
	return s.usual
}

// latest is how long the last write took, until another as slow would long have ended. In a quiet cluster it may be the last for hours.
func (s *syncTimes) latest(now mono.Instant) time.Duration {
	if now.Sub(s.endedAt) > timing.Stall+2*s.recent[0] {
		return 0
	}
	return s.recent[0]
}

// age lets the newest write speak for a disk that has had none for a while. Renewals need no sync, so a quiet cluster would
// otherwise believe one slow sync at its start for ever, and allow a sick leader four times that.
func (s *syncTimes) age(now mono.Instant) {
	if s.recent[0] < s.usual && now.Sub(s.endedAt) > timing.Stall+2*s.usual {
		endedAt := s.endedAt
		*s = newSyncTimes(s.recent[0])
		s.endedAt = endedAt
	}
}

// twiceRunning is how long each of the last two writes took at least. It learns sooner than the median. Two that
// waited for one stall end together, and are not believed.
func (s *syncTimes) twiceRunning() time.Duration { return min(s.recent[0], s.recent[1], s.apart) }

// pauses remembers the last few times that this process did not run.
type pauses struct {
	recent  [12]time.Duration // The newest first.
	endedAt mono.Instant
	runs    [12]time.Duration // How long it ran before each.
	ran     time.Duration     // And since the last.
}

func (p *pauses) note(now mono.Instant, sinceLastTick time.Duration) {
	// A crowded machine also has short gaps between two freezes, and each would pass for the length of the next four.
	freeze := min(p.recent[0], p.recent[1])
	between := 4*sinceLastTick < freeze && now.Sub(p.endedAt) < 2*freeze
	if sinceLastTick <= timing.Gossip || between {
		p.ran += sinceLastTick
		return
	}
	copy(p.recent[1:], p.recent[:])
	copy(p.runs[1:], p.runs[:])
	p.recent[0], p.runs[0] = sinceLastTick, p.ran
	p.endedAt, p.ran = now, 0
}

// over reports whether the next pause is long overdue. The longest run is left out, since it may be the one before they began.
func (p *pauses) over() bool {
	runs := p.runs
	slices.Sort(runs[:])
	return p.ran > timing.Stall+2*runs[len(runs)-2]
}

// usual is the shortest of them, for as long as they go on. A few pauses are faults, and not how the server runs.
func (p *pauses) usual(now mono.Instant) time.Duration { return p.shortest(now, len(p.recent)) }

// likely is learnt sooner. Each pause that the others do not expect may cost an election.
func (p *pauses) likely(now mono.Instant) time.Duration { return p.shortest(now, len(p.recent)/3) }

func (p *pauses) shortest(now mono.Instant, ofLast int) time.Duration {
	shortest := slices.Min(p.recent[:ofLast])
	if now.Sub(p.endedAt) > 10*shortest || p.over() {
		return 0
	}
	return shortest
}
