package membership

import "slices"

// A run ends when it answers a census, and the server goes on in a new run. That new run has forgotten nothing of the old
// one, and is called its continued run. The runs that it continues are its forebears. If the census comes to nothing, a
// continued run may speak for its seated forebear in the next census. Otherwise the seated runs would have ended in vain.
//
// There is one danger. The first census may have closed after all, and may have counted a copy of some server in place of the original. The
// original knows nothing of what its copy has promised since, so its answer must not count as a seated run's. Each continued run therefore
// answers with a list of doubts: the servers for which the first census asked one line of runs, and the next census asks another.
//
// Those lists are enough. Whoever closed the first census had an answer from at least one server in each majority of the seated
// runs that are still there. So every majority of continued runs includes one that knows which runs the first census asked.

// This many of a run's latest forebears are remembered even if they have no seat, since a SEAT entry that we lack may name one.
const recentForebears = 2

// Forebears returns the earlier runs for which a server's new run may speak, once the server has answered this census.
func (c Census) Forebears(o Outlook, id uint64) (kept []uint64) {
	all := append(slices.Clone(c.Answers[id].Forebears), c.Asked[id])
	for i, run := range all {
		if run == o.Applied.Seat(id) || run == o.Logged.Seat(id) || i >= len(all)-recentForebears {
			kept = append(kept, run)
		}
	}
	return kept
}

// Doubted returns the doubts that a server must give when it answers the next census, having answered
// this one. For each doubted server it has a run that this census or an earlier one may have counted.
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

// line returns the runs of a server that this census knows to continue one another, eldest first. The run that it asked is among them.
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
	if slices.Contains(c.Basis.GetPassing(), id) && !o.Logged.Seated.Is(c.Basis.Logged) { // We cannot tell to which run the seat is passing.
		return false
	}
	speaksFor := func(run uint64) bool { return c.Asked[id] == run || slices.Contains(c.Answers[id].GetForebears(), run) }
	return speaksFor(o.Applied.Seat(id)) && (speaksFor(o.Logged.Seat(id)) || o.Logged.Config().Server(id) == nil)
}
