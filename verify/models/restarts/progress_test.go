package restarts

import "testing"

// A server is whole if no fault has befallen it, and no SEAT has left it without a run. Whatever censuses a majority of such servers have
// answered, and whatever SEATs have crossed those, one more census among themselves lets them elect.
func TestAWholeMajorityCanAlwaysElect(t *testing.T) {
	t.Parallel()
	for name, m := range largeModels {
		if stuck := m.findWait(); stuck != nil {
			t.Errorf("%s: a whole majority waits after\n%s", name, m.tell(stuck))
		}
	}
	m := largeModels["three"]
	if m.flaw = noContinuedRuns; m.findWait() == nil {
		t.Error("none waits even if no run has heirs")
	}
}

func (m *model) findWait() story {
	places, _ := m.roam(*seed, *walks/5)
	for _, p := range places {
		if whole := m.wholeAt(p); whole.mostOf(m.voters) && (m.reshaped == 0 || whole.mostOf(m.reshaped)) && !m.canElect(&p.world, whole) {
			return p.path
		}
	}
	return nil
}

func (m *model) wholeAt(p *place) set {
	whole := m.servers()
	for _, s := range p.path {
		if s.verb == reboots || s.verb == startsOld || s.verb == setsAside {
			whole &^= one(serverOf(s.who))
		}
	}
	for log := range p.logs() {
		for s, seated := range p.entries[log].seats {
			if seated == noRun || seated == vacant {
				whole &^= one(s)
			}
		}
	}
	return whole
}

// canElect has the census opened by the longest log, however little of that is known to be committed.
func (m *model) canElect(w *world, whole set) bool {
	var longest pos
	next := census{asked: whole, answered: whole}
	for s := range whole.each() {
		longest = max(longest, w.machines[s].log)
		next.ask(w, s)
	}
	for s := range whole.each() {
		p := &w.machines[s]
		next.answers[s] = answer{end: p.log, doubted: w.censuses[p.census].doubted(&next, s)}
	}
	for applied := range w.mayHaveApplied(longest) {
		o := m.outlook(w, applied, longest)
		if next.basis = o.basis(); !next.closes(w, o, longest) {
			return false
		}
	}
	return true
}
