package membership

import (
	"testing"

	"tenure/internal/core/wire"
)

var censusEnd = &wire.EntryID{Index: 10, Term: 3}

const rebooted, answered = 11, 13

func noHearsay(uint64) Hearsay { return Hearsay{} }

// answeredBy has the given runs of servers 1, 2 and so on answer with the same log.
func answeredBy(runs ...uint64) Census {
	c := Census{&wire.Census{Asked: map[uint64]uint64{}, Answers: map[uint64]*wire.CensusAnswer{}}}
	for i, run := range runs {
		c.Asked[uint64(i+1)] = run
		c.Answers[uint64(i+1)] = &wire.CensusAnswer{Run: answered, Term: censusEnd.Term, End: censusEnd}
	}
	return c
}

func (s State) seating(term, server, run uint64) State {
	return s.After(&wire.Step{Kind: wire.Step_SEAT, Seats: []*wire.Seat{{Server: server, Run: run}}}, &wire.EntryID{Index: 5, Term: term})
}

func TestWhichAnswersCloseACensus(t *testing.T) {
	three := founded(1, 2, 3)
	settled, vacated := Outlook{three, three}, three.seating(2, 3, Vacant)
	with := func(c Census, change func(map[uint64]*wire.CensusAnswer)) Census { change(c.Answers); return c }
	all := func() Census { return answeredBy(rebooted, rebooted, rebooted) }
	for name, c := range map[string]struct {
		census  Census
		outlook Outlook
		closes  bool
	}{
		"every voter":                    {all(), settled, true},
		"a seated majority":              {answeredBy(FirstRun, FirstRun), settled, true},
		"a majority with one new run":    {answeredBy(FirstRun, rebooted), settled, false},
		"one whose seat is being passed": {answeredBy(FirstRun, FirstRun), Outlook{three, three.seating(3, 2, rebooted)}, false},
		"all but a vacant seat":          {answeredBy(rebooted, rebooted), Outlook{vacated, vacated}, true},
		"a seat that is being vacated":   {answeredBy(rebooted, rebooted), Outlook{three, vacated}, false},
		"a seat that is being filled":    {answeredBy(rebooted, rebooted), Outlook{vacated, vacated.seating(3, 3, rebooted)}, false},
		"a seated run with no state": {
			with(answeredBy(FirstRun, FirstRun), func(a map[uint64]*wire.CensusAnswer) { a[2].End = nil }), settled, false},
		"a longer log": {
			with(all(), func(a map[uint64]*wire.CensusAnswer) { a[3].End = &wire.EntryID{Index: 11, Term: 3} }), settled, false},
		"one old disk":  {with(all(), func(a map[uint64]*wire.CensusAnswer) { a[3].Old = true }), settled, true},
		"two old disks": {with(all(), func(a map[uint64]*wire.CensusAnswer) { a[2].Old, a[3].Old = true, true }), settled, false},
	} {
		if got := c.census.Closes(c.outlook, censusEnd, noHearsay); got != c.closes {
			t.Errorf("%s: it closes: %t", name, got)
		}
	}
}

func TestWhomACensusSeats(t *testing.T) {
	five := founded(1, 2, 3, 4, 5).seating(2, 4, Vacant)
	c := answeredBy(FirstRun, FirstRun, rebooted, rebooted)
	c.Basis = Outlook{five, five}.Basis()
	delete(c.Answers, 3)
	for id, want := range map[uint64]uint64{1: answered, 3: NoRun, 4: Vacant, 5: FirstRun} {
		if got := c.Seat(Outlook{five, five}, id); got != want {
			t.Errorf("server %d has the run %d, and not %d", id, got, want)
		}
	}
}

// A leader that was not asked has written the SEAT. Its own run, and the one that it seats, may be a majority.
func TestACensusOverrulesNoSeatThatItDidNotKnow(t *testing.T) {
	three, c := founded(1, 2, 3), answeredBy(rebooted, rebooted, rebooted)
	known, foreign := three.seating(3, 3, rebooted), three.seating(2, 2, answered)
	c.Basis = Outlook{three, known}.Basis()
	if c.Over(three) || c.Over(known) || !c.Over(foreign) {
		t.Error("it is over at the wrong entries")
	}
	if got := [...]uint64{c.Seat(Outlook{three, known}, 1), c.Seat(Outlook{three, foreign}, 1)}; got != [...]uint64{answered, NoRun} {
		t.Errorf("it counts the runs %v", got)
	}
}

// The server that closes it lacks a SEAT that the opener had, and may yet be given it.
func TestARunWhoseSeatWasBeingPassedClosesNoCensus(t *testing.T) {
	three, c := founded(1, 2, 3), answeredBy(FirstRun, FirstRun)
	c.Basis = Outlook{three, three.seating(3, 2, rebooted)}.Basis()
	if c.Closes(Outlook{three, three}, censusEnd, noHearsay) {
		t.Error("it closes")
	}
}

func TestAVacantSeatThatWasBeingFilledIsAwaited(t *testing.T) {
	vacated, c := founded(1, 2, 3).seating(2, 3, Vacant), answeredBy(rebooted, rebooted)
	c.Basis = Outlook{vacated, vacated.seating(3, 3, rebooted)}.Basis()
	if c.Closes(Outlook{vacated, vacated}, censusEnd, noHearsay) {
		t.Error("it closes")
	}
}
