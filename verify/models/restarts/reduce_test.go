package restarts

import (
	"hash/maphash"
	"maps"
	"testing"
)

// A history is what has been written and committed, whichever runs it names.
type history struct {
	kinds            [len(world{}.entries)]kind
	found, end, kept [maxTerm + 1]pos
}

// histories visits one world of each likeness.
func histories(m model, likeness func(world) world) map[history]bool {
	all, seen := map[history]bool{}, map[uint64]bool{}
	seed := maphash.MakeSeed()
	var visit func(w world)
	visit = func(w world) {
		if w.prelude == (prelude{}) {
			like := maphash.Comparable(seed, likeness(w))
			if seen[like] {
				return
			}
			seen[like] = true
		}
		var h history
		for p := range w.logs() {
			term := w.terms[p.term()]
			h.kinds[p], h.found[p.term()], h.end[p.term()], h.kept[p.term()] = w.entries[p].kind, term.found, term.end, term.kept
		}
		all[h] = true
		for _, s := range m.steps(&w, nil) {
			if next := w; m.take(&next, s) {
				visit(next)
			}
		}
	}
	visit(m.start())
	return all
}

// The rule is weakened, so that there are harmful histories to lose.
func TestReductionsLoseNoHistory(t *testing.T) {
	t.Parallel()
	for _, m := range []model{
		{voters: three, terms: 2, entries: 1, censuses: 1, faults: 1, aging: a, flaw: anyMajorityCloses},
		{voters: three, terms: 2, entries: 2, faults: 1, copied: three, flaw: incomingRunCounts},
	} {
		reduced := histories(m, m.sorted)
		m.unreduced = true
		if whole := histories(m, func(w world) world { return w }); !maps.Equal(reduced, whole) {
			t.Errorf("%+v has %d histories, and %d once it is reduced", m, len(whole), len(reduced))
		}
	}
}
