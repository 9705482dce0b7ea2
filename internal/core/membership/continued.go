package membership

import "slices"

// A census may come to nothing, and the seated runs that answered it have then ended in vain. But a run that begins with an answer has
// forgotten nothing of the one that gave it. It is that run's continued run, and may speak for it in the next census.
//
// The first census may have closed after all, and have counted a copy of some server. That server's seated run, or its continued run, knows nothing
// of what the copy has promised. So a continued run names the servers of which it doubts this. Whoever closed the first census had an answer
// from one in each majority of the seated runs that are still there, so every majority of continued runs has one that knows whom it asked.

// recentForebears are kept though they have no seat, since a SEAT that we lack may name one.
const recentForebears = 2

// Forebears returns those of the run that began with a server's answer.
func (c Census) Forebears(o Outlook, id uint64) (kept []uint64) {
	all := append(slices.Clone(c.Answers[id].Forebears), c.Asked[id])
	for i, run := range all {
		if run == o.Applied.Seat(id) || run == o.Logged.Seat(id) || i >= len(all)-recentForebears {
			kept = append(kept, run)
		}
	}
	return kept
}

// Doubted returns what the run that began with a server's answer must doubt, when it answers the next census.
func (c Census) Doubted(next Census, self uint64) map[uint64]uint64 {
	doubted := map[uint64]uint64{}
	for id, run := range c.Answers[self].Doubted {
		if !slices.Contains(next.line(id), run) {
			doubted[id] = run
		}
	}
	for id := range c.Asked {
		line, kin := c.line(id), func(run uint64) bool { return slices.Contains(next.line(id), run) }
		switch earlier, twice := doubted[id]; {
		case line == nil, slices.ContainsFunc(line, kin):
		case twice && !slices.Contains(line, earlier):
			doubted[id] = NoRun
		default:
			doubted[id] = line[0]
		}
	}
	return doubted
}

// line returns runs of a server between which only answers have come, eldest first. The asked one is among them.
func (c Census) line(id uint64) (runs []uint64) {
	if run, known := c.Eldest[id]; known {
		runs = append(runs, run)
	}
	if run, asked := c.Asked[id]; asked && run != NoRun && run != Vacant {
		runs = append(runs, run)
	}
	if answer := c.Answers[id]; answer != nil {
		runs = append(runs, answer.Run)
	}
	return runs
}

// whole reports whether a server has answered with all that has been promised in its name, by any run that may have counted.
func (c Census) whole(o Outlook, id uint64) bool {
	for other, answer := range c.Answers {
		if _, doubted := answer.GetDoubted()[id]; doubted && c.inherits(o, other) {
			return false
		}
	}
	return c.inherits(o, id)
}

// inherits reports whether a server's answer speaks for its seated run, and for both runs if the seat is passing.
func (c Census) inherits(o Outlook, id uint64) bool {
	if slices.Contains(c.Basis.GetPassing(), id) && !o.Logged.Seated.Is(c.Basis.Logged) { // We cannot tell to which run.
		return false
	}
	speaksFor := func(run uint64) bool { return c.Asked[id] == run || slices.Contains(c.Answers[id].GetForebears(), run) }
	return speaksFor(o.Applied.Seat(id)) && (speaksFor(o.Logged.Seat(id)) || o.Logged.Config().Server(id) == nil)
}
