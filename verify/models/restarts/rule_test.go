package restarts

import (
	"fmt"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

// If this fails after a change to package membership, make the same change in rule.go, and run the long searches and walks.
func TestTheRuleIsTheRealOne(t *testing.T) {
	t.Parallel()
	for name, m := range largeModels {
		places, _ := m.roam(*seed, 1500)
		for _, p := range places {
			if err := (translator{&m, &p.world}).compare(); err != nil {
				t.Fatalf("%s: %v, after\n%s", name, err, m.tell(p.path))
			}
		}
	}
}

// A translator gives what is in a world as package membership would have it.
type translator struct {
	m *model
	w *world
}

func (t translator) compare() error {
	for i := range t.w.running.each() {
		p := &t.w.machines[i]
		for applied := range t.w.mayHaveApplied(p.log) {
			if differs := t.firstDifference(p, applied); differs != "" {
				return fmt.Errorf("%s differs at %v, when it has applied %v", differs, one(i), applied)
			}
		}
	}
	return nil
}

func (t translator) firstDifference(p *machine, applied pos) string {
	o, realOutlook := t.m.outlook(t.w, applied, p.log), membership.Outlook{Applied: t.state(applied), Logged: t.state(p.log)}
	members := t.m.members(o.applied.phase)
	for s := range members.each() {
		if realRun(o.seat(s)) != realOutlook.Seat(realID(s)) {
			return "Outlook.Seat"
		}
	}
	if ours, theirs := o.basis(), realOutlook.Basis(); !t.id(ours.applied).Is(theirs.Applied) || !t.id(ours.logged).Is(theirs.Logged) || ours.passing != setOf(theirs.Passing...) {
		return "Outlook.Basis"
	}
	hearsay := func(id uint64) membership.Hearsay {
		return membership.Hearsay{Lost: t.w.aside&setOf(id) != 0, Vouched: t.m.vouched&setOf(id) != 0}
	}
	for known := range t.w.censuses[p.census].answered.subsets() {
		ours := t.w.censuses[p.census].knowing(known)
		theirs := t.census(&ours)
		switch {
		case ours.over(o.applied) != theirs.Over(realOutlook.Applied):
			return "Census.Over"
		case ours.latestTerm() != uint8(theirs.LatestTerm()):
			return "Census.LatestTerm"
		case ours.closes(t.w, o, p.log) != theirs.Closes(realOutlook, t.id(p.log), hearsay):
			return "Census.Closes"
		}
		for s := range members.each() {
			seat := theirs.Seat
			if t.m.vouched.has(s) {
				seat = theirs.VouchedSeat
			}
			if realRun(ours.seat(o, s)) != seat(realOutlook, realID(s)) {
				return "Census.Seat"
			}
		}
	}
	return ""
}

func realID(s int) uint64 { return uint64(s) + 1 }

func setOf(ids ...uint64) (s set) {
	for _, id := range ids {
		s |= one(int(id) - 1)
	}
	return s
}

func realRun(r run) uint64 {
	if r >= firstDrawn {
		return membership.NewRun(uint64(r) << 1)
	}
	return [...]uint64{firstRun: membership.FirstRun, noRun: membership.NoRun, vacant: membership.Vacant}[r]
}

func realVoters(of set) (voters []*pb.Server) {
	for s := range of.each() {
		voters = append(voters, &pb.Server{Id: realID(s), Role: pb.Voter})
	}
	return voters
}

func (t translator) id(p pos) *wire.EntryID {
	if p == 0 {
		return nil
	}
	id := &wire.EntryID{Term: uint64(p.term())}
	for ; p != 0; p = t.w.parent(p) {
		id.Index++
	}
	return id
}

// state applies a log. The step that begins a reshape goes with the first entry, and each barrier with the configuration before it.
func (t translator) state(log pos) membership.State {
	if log == founding {
		s := membership.Founded(&pb.Configuration{Number: 1, Servers: realVoters(t.m.voters)})
		begin := s.Step(wire.Step_BEGIN)
		begin.To = realVoters(t.m.reshaped) // With none it does nothing.
		return s.After(begin, t.id(log))
	}
	s, last := t.state(t.w.parent(log)), &t.w.entries[log]
	switch last.kind {
	case seating:
		return s.After(s.Reseat(func(of *pb.Server) uint64 { return realRun(last.seats[of.Id-1]) }), t.id(log))
	case reshaping:
		s = s.After(s.Step([...]wire.Step_Kind{joint: wire.Step_ENTER, after: wire.Step_LEAVE}[last.phase]), t.id(log))
		s, _ = s.Apply(s.Step(wire.Step_BARRIER))
	}
	return s
}

func (t translator) census(ours *census) membership.Census {
	theirs := &wire.Census{
		Asked: map[uint64]uint64{}, Answers: map[uint64]*wire.CensusAnswer{},
		Basis: &wire.CensusBasis{Applied: t.id(ours.basis.applied), Logged: t.id(ours.basis.logged)},
	}
	for s := range ours.basis.passing.each() {
		theirs.Basis.Passing = append(theirs.Basis.Passing, realID(s))
	}
	for s := range ours.asked.each() {
		theirs.Asked[realID(s)] = realRun(ours.runs[s])
	}
	for s := range ours.answered.each() {
		given := ours.answers[s]
		answer := &wire.CensusAnswer{Run: realRun(given.run), Term: uint64(given.term), End: t.id(given.end)}
		for term := range set(given.led).each() {
			answer.Abandoned = append(answer.Abandoned, &wire.Abandoned{Term: uint64(term), After: t.id(t.w.terms[term].kept)})
		}
		for forebear := range set(ours.forebears[s]).each() {
			answer.Forebears = append(answer.Forebears, realRun(run(forebear)))
		}
		answer.Doubted = map[uint64]uint64{}
		for other, doubted := range given.doubted {
			if doubted != 0 {
				answer.Doubted[realID(other)] = membership.NoRun
			}
		}
		theirs.Answers[realID(s)] = answer
	}
	return membership.Census{Census: theirs}
}
