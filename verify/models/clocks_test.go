package models

import (
	"slices"
	"testing"
)

// This model weighs counting tokens from the servers' wall clocks, so that they would rise even when disks have been put back unseen.
// It has three clocks, one grant in each tick, and one copy of the state, which serves both as a backup and as a snapshot of every disk.
// A restore and an accepted loss begin at the true time, and are refused if the state is already past that. journal/consensus/tokens-from-clocks.md has the outcome.

const (
	lastTick = 4
	tick     = 10   // Revisions, since a cluster takes fewer than one in each microsecond.
	farAhead = 1000 // How wrong a clock can be.
)

type clockWorld struct {
	now              int
	wrong            [3]int // What each clock adds to the true time.
	revision, copied int
	highest          int // Of all the tokens ever granted.
	repeated         bool
	refused          bool
}

type clockModel struct {
	floor    func(sorted []int) int // The least revision of a grant, given the clocks.
	maxWrong int                    // How many clocks may be wrong at a time.
	putsBack bool                   // The disks may go back to the copy, unseen.
	restores bool                   // An operator may restore the copy, with every clock right.
}

func (m clockModel) next(w clockWorld, then func(clockWorld, step)) {
	for i := range w.wrong {
		for by, does := range []string{"is far behind", "is set right", "is far ahead"} {
			n := w
			n.wrong[i] = (by - 1) * farAhead
			if len(slices.DeleteFunc(slices.Clone(n.wrong[:]), func(by int) bool { return by == 0 })) <= m.maxWrong {
				then(n, step{who: i, does: does})
			}
		}
	}
	n := w
	n.copied = w.revision
	then(n, step{who: -1, does: "the state is copied"})
	if w.now == lastTick {
		return
	}
	w.now++
	then(m.grant(w), step{who: -1, does: "a grant"})
	w.revision = w.copied
	if m.putsBack {
		then(m.grant(w), step{who: -1, does: "the disks are put back, and a grant"})
	}
	if m.restores && w.wrong == [3]int{} {
		w.refused = w.copied > w.now*tick
		w.revision = w.now * tick
		then(m.grant(w), step{who: -1, does: "a restore, and a grant"})
	}
}

func (m clockModel) grant(w clockWorld) clockWorld {
	var clocks []int
	for _, by := range w.wrong {
		clocks = append(clocks, w.now*tick+by)
	}
	slices.Sort(clocks)
	w.revision = max(w.revision+1, m.floor(clocks))
	w.repeated = w.revision <= w.highest
	w.highest = max(w.highest, w.revision)
	return w
}

func TestTokensFromClocksTradeOneAssumptionForAnother(t *testing.T) {
	var (
		noClock = func([]int) int { return 0 }
		median  = func(clocks []int) int { return clocks[1] }
		highest = func(clocks []int) int { return clocks[2] }
	)
	for _, c := range []struct {
		name           string
		model          clockModel
		repeats, stops bool
	}{
		{"no clock is heeded, and any are wrong", clockModel{floor: noClock, maxWrong: 3, restores: true}, false, false},
		{"no clock is heeded, and disks are put back", clockModel{floor: noClock, putsBack: true}, true, false},
		{"the highest of right clocks", clockModel{floor: highest, putsBack: true, restores: true}, false, false},
		{"the highest, and one is wrong", clockModel{floor: highest, maxWrong: 1, restores: true}, true, true},
		{"the median, and one is wrong", clockModel{floor: median, maxWrong: 1, putsBack: true, restores: true}, false, false},
		{"the median, and two are wrong", clockModel{floor: median, maxWrong: 2, restores: true}, true, true},
	} {
		find := func(harm string, wanted bool, bad func(clockWorld) bool) {
			states, story := search(clockWorld{}, c.model.next, func(w clockWorld) clockWorld { return w }, bad)
			if t.Logf("%s, %s: %d states. %s", c.name, harm, states, story); (story != "") != wanted {
				t.Errorf("%s: in looking for %s, the search has found %q", c.name, harm, story)
			}
		}
		find("a token that falls", c.repeats, func(w clockWorld) bool { return w.repeated && !w.refused })
		find("a refused restore", c.stops, func(w clockWorld) bool { return w.refused })
	}
}
