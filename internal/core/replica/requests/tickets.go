package requests

import "slices"

// maxGaps is how many later calls may overtake one that is still to be served.
const maxGaps = 32

// servedTickets are those of one source that have been taken. An envelope on a new connection can overtake the last ones on the
// old, and a call that was dropped for that would keep its node waiting until its relay gave up.
type servedTickets struct {
	highest uint64
	gaps    []ticketGap // The latest. A ticket in an earlier one counts as taken.
}

// A ticketGap has the tickets between two that were taken.
type ticketGap struct{ after, before uint64 }

// take reports whether none of a range had been taken.
func (s *servedTickets) take(first, last uint64) bool {
	if first > s.highest {
		s.keep(ticketGap{s.highest, first})
		s.highest = last
		return true
	}
	i := slices.IndexFunc(s.gaps, func(g ticketGap) bool { return g.after < first && last < g.before })
	if i < 0 {
		return false
	}
	gap := s.gaps[i]
	s.gaps = slices.Delete(s.gaps, i, i+1)
	s.keep(ticketGap{gap.after, first})
	s.keep(ticketGap{last, gap.before})
	return true
}

func (s *servedTickets) keep(gap ticketGap) {
	if gap.after+1 == gap.before {
		return
	}
	if len(s.gaps) == 2*maxGaps {
		s.gaps = slices.Delete(s.gaps, 0, maxGaps)
	}
	s.gaps = append(s.gaps, gap)
}
