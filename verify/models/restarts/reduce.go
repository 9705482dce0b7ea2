package restarts

import (
	"cmp"
	"slices"
)

// Two things keep the number of worlds down. A test checks on small models that they lose no history.

// A prelude is steps that can only hinder, until something makes use of them. They could as well have come just before that use, so
// the next step must be it:
//
//   - a new run can do nothing until it is asked or seated;
//   - data that is set aside matters only to a census that is closing;
//   - a census that has closed matters when the machine stands, or before its log changes and the census might close no more;
//   - a candidate matters when it gets a vote.
type prelude struct{ started, spoiled, closed, stood set }

func (p prelude) leadsTo(s step) bool {
	switch {
	case p.started != 0:
		another := (s.verb == reboots || s.verb == startsOld) && one(s.who) > p.started
		return another || (s.verb == opens || s.verb == seats) && p.started&^(s.among|one(s.who)) == 0
	case p.spoiled != 0:
		return s.verb == setsAside && one(s.who) > p.spoiled || s.verb == closes
	case p.closed != 0:
		return p.closed.has(s.who) && (s.verb == stands || s.verb == stores || s.verb == storesLate || s.verb == takesTail)
	case p.stood != 0:
		return s.verb == votes && p.stood.has(s.whom) || s.verb == findsVote && p.stood.has(s.who)
	}
	return true
}

func (m *model) preludeAfter(w *world, s step) prelude {
	newRunWaits := m.flaw != oldDiskKeepsRun && m.flaw != unseatedRunStands && m.flaw != anyRunAnswers
	switch {
	case m.unreduced:
	case (s.verb == reboots || s.verb == startsOld) && newRunWaits:
		return prelude{started: w.prelude.started | one(s.who)}
	case s.verb == setsAside:
		return prelude{spoiled: w.prelude.spoiled | one(s.who)}
	case s.verb == closes && w.machines[s.who].role == follower:
		return prelude{closed: one(s.who)}
	case s.verb == stands:
		return prelude{stood: one(s.who)}
	}
	return prelude{}
}

// An order lists the servers.
type order [maxServers]int

// sorted renames the servers, so that most worlds which differ only in names become one. It sorts first by all that the model
// says of each, so servers take each other's places only if that is the same.
func (m *model) sorted(w world) world {
	var keys [maxServers]uint64
	for s := range keys {
		for _, those := range [...]set{m.voters, m.reshaped, m.aging, m.copied, m.spoiling, m.vouched, w.bad} {
			keys[s] = keys[s]<<1 | uint64(those>>s&1)
		}
		p, c := &w.machines[s], &w.censuses[w.opened]
		for _, trait := range [...]uint8{p.led, p.term, uint8(p.log), uint8(p.run), p.census, uint8(c.asked >> s & 1), uint8(w.machines[otherMachine(s)].log)} {
			keys[s] = keys[s]<<8 | uint64(trait)
		}
	}
	o := order{0, 1, 2, 3, 4}
	slices.SortFunc(o[:], func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	for e := range w.logs() {
		rearrange(&o, w.entries[e].seats[:])
	}
	for i := range w.running.each() {
		p := &w.machines[i]
		o.rename(&p.vote, &p.votes)
		rearrange(&o, p.match[:])
	}
	rearrange(&o, w.machines[:])
	rearrange(&o, w.machines[maxServers:])
	for number := range w.opened {
		c := &w.censuses[number+1]
		o.rename(&c.asked, &c.answered, &c.basis.passing)
		for s := range c.answers {
			rearrange(&o, c.answers[s].doubted[:])
		}
		rearrange(&o, c.forebears[:])
		rearrange(&o, c.runs[:])
		rearrange(&o, c.answers[:])
	}
	for term := uint8(2); m.late && term <= m.terms; term++ {
		rearrange(&o, w.ballots[term][:])
		for s := range maxServers {
			o.rename(&w.ballots[term][s].candidate)
		}
	}
	o.rename(&w.running, &w.bad, &w.aside, &w.home)
	return w
}

func rearrange[T any](o *order, byServer []T) {
	was := [maxServers]T(byServer)
	for to, from := range o {
		byServer[to] = was[from]
	}
}

func (o *order) rename(sets ...*set) {
	for _, s := range sets {
		was := *s
		*s = 0
		for to, from := range o {
			*s |= was >> from & one(0).machines() << to
		}
	}
}
