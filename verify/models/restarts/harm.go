package restarts

type harm uint8

const (
	harmless harm = iota
	lostWrite
	lostEntry
	twoLeaders
	twoHistories
	deposedConfirmed
)

func (h harm) String() string {
	return [...]string{
		harmless:         "no harm is done",
		lostWrite:        "a leader lacks a confirmed write",
		lostEntry:        "a leader lacks a committed entry",
		twoLeaders:       "a term has two leaders",
		twoHistories:     "two histories are committed",
		deposedConfirmed: "a majority would confirm a deposed leader",
	}[h]
}

// judge adds to what the last step has itself found.
func (m *model) judge(w *world) harm {
	switch {
	case w.laterLeaderLacks(w.confirmedIn, w.confirmed):
		return lostWrite
	case m.writesOnly:
		return harmless
	case w.laterLeaderLacks(w.committed.term(), w.committed):
		return lostEntry
	}
	for i := range w.running.each() {
		if p := &w.machines[i]; p.role == leader && p.term < w.committed.term() && m.confirmable(w, i) {
			return deposedConfirmed
		}
	}
	return w.harm
}

func (w *world) laterLeaderLacks(committedIn uint8, e pos) bool {
	for _, term := range w.terms[committedIn+1:] {
		if term.end != 0 && !w.holds(term.found, e) {
			return true
		}
	}
	return false
}

// confirmable reports whether a poll or a ReadIndex that began now could succeed. The leader may have yet to apply what it has committed.
func (m *model) confirmable(w *world, i int) bool {
	p := &w.machines[i]
	for applied := range w.mayHaveApplied(p.log) {
		v, loyal := m.view(w, i, applied), one(i)
		for j := range v.counted(w).each() {
			if w.machines[j].term <= p.term {
				loyal |= one(j)
			}
		}
		if applied <= p.applied && m.countsItself(w, i, v) && v.quorum(loyal.servers()) {
			return true
		}
	}
	return false
}
