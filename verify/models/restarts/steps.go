package restarts

import (
	"fmt"
	"strings"
)

type step struct {
	verb      verb
	number    uint8 // A term or a census.
	at        pos
	among     set
	who, whom int
}

type verb uint8

const (
	stands verb = iota
	votes
	findsVote
	stores
	storesLate
	takesTail
	writes
	pads
	reshapes
	seats
	vacates
	seatsCensus
	opens
	answers
	closes
	reboots
	startsOld
	setsAside
)

var verbs = [...]struct {
	do   func(*model, *world, step)
	told string
}{
	stands:      {(*model).stand, "stands in term NUMBER, having applied AT"},
	votes:       {(*model).vote, "votes for WHOM"},
	findsVote:   {(*model).countVote, "receives an earlier vote of WHOM"},
	stores:      {(*model).store, "stores AT for WHOM"},
	storesLate:  {(*model).storeLate, "stores AT from a late append of term NUMBER"},
	takesTail:   {(*model).storeLate, "takes AT as a tail"},
	writes:      {(*model).write, "proposes a write"},
	pads:        {(*model).pad, "proposes an empty entry"},
	reshapes:    {(*model).reshape, "proposes the next configuration"},
	seats:       {(*model).seat, "proposes to seat AMONG"},
	vacates:     {(*model).vacate, "proposes to vacate the seat of WHOM"},
	seatsCensus: {(*model).seatCensus, "proposes the seats of its census, with the answers of AMONG"},
	opens:       {(*model).open, "opens a census, having applied AT, and asks AMONG"},
	answers:     {(*model).answer, "answers census NUMBER"},
	closes:      {(*model).close, "closes its census, with the answers of AMONG"},
	reboots:     {(*model).reboot, "reboots"},
	startsOld:   {(*model).startOld, "starts on a disk that ends at AT"},
	setsAside:   {(*model).setAside, "sets its data aside"},
}

func (s step) String() string {
	words := strings.NewReplacer("NUMBER", fmt.Sprint(s.number), "AT", s.at.String(), "AMONG", s.among.String(), "WHOM", one(s.whom).String())
	return one(s.who).String() + " " + words.Replace(verbs[s.verb].told)
}

// String gives the term, and the place among that term's entries.
func (p pos) String() string { return fmt.Sprintf("%d.%d", p.term(), uint8(p%perTerm)) }

// String calls the servers a to e, and their second machines A to E.
func (s set) String() (names string) {
	for i := range s.each() {
		names += "abcdeABCDE"[i : i+1]
	}
	return names
}

// steps appends all that could happen next, some of which may be outside the fault model.
func (m *model) steps(w *world, steps []step) []step {
	offer := func(s step) {
		if w.prelude.leadsTo(s) {
			steps = append(steps, s)
		}
	}
	for i := range w.running.each() {
		p := &w.machines[i]
		switch v := m.view(w, i, p.applied); {
		case p.role == follower, !m.countsItself(w, i, v), !m.members(v.applied.phase).has(serverOf(i)):
		case p.role == candidate:
			m.offerVotes(w, i, v, offer)
		default:
			m.offerAppends(w, i, v, offer)
			m.offerProposals(w, i, v, offer)
		}
		m.offerToClose(w, i, offer)
		m.offerToAnswer(w, i, offer)
		m.offerToStand(w, i, offer)
		m.offerToOpen(w, i, offer)
		if m.late {
			m.offerLateEntries(w, i, offer)
		}
	}
	m.offerFaults(w, offer)
	return steps
}

// take reports false if the step leads outside the model, and the world must be thrown away.
func (m *model) take(w *world, s step) bool {
	verbs[s.verb].do(m, w, s)
	if m.writesOnly && w.harm == twoLeaders { // The tree of logs has no room for the second's entries.
		return false
	}
	w.prelude = m.preludeAfter(w, s)
	w.harm = m.judge(w)
	return m.tolerable(w)
}
