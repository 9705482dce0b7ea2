package lineage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A history is a Record that keeps few marks, and every stamp that it has made.
type history struct {
	*Record
	index, term uint64
	stamps      []Stamp
}

func newHistory() *history {
	h := &history{Record: New("c"), index: 1, term: 1}
	h.keep = 8
	return h
}

func entry(index, term uint64, data string) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Data: []byte(data)}
}

func (h *history) then(entries int, term uint64, data string) *history {
	rules := uint32(firstRules)
	if data == "" {
		rules = 0
	}
	for range entries {
		h.index++
		h.Extend(entry(h.index, term, data), rules, h.term)
		h.term = term
		h.stamps = append(h.stamps, h.Stamp(h.index/2))
	}
	return h
}

func (h *history) latest() Stamp { return h.stamps[len(h.stamps)-1] }

func TestNoStampOfAHistoryIsEverRefused(t *testing.T) {
	h, rng := newHistory(), rand.New(rand.NewPCG(1, 1))
	for term := range uint64(40) {
		h.then(1+rng.IntN(stride), term+2, fmt.Sprint(rng.Int()))
		for i, s := range h.stamps {
			if !h.Includes(s) || !s.IsOf("c") || s.IsOf("d") {
				t.Fatalf("stamp %d of %d is misjudged", i, len(h.stamps))
			}
		}
	}
	if !slices.IsSortedFunc(h.stamps, func(a, b Stamp) int { return bytes.Compare(a, b) }) {
		t.Error("a later stamp compares as less")
	}
	if c := h.TakeChanges(); len(c.Added)-len(c.Dropped) != h.keep*int(allSeries) {
		t.Errorf("%d marks were added, and %d dropped", len(c.Added), len(c.Dropped))
	}
}

func TestWhichForksAreNoticed(t *testing.T) {
	for _, c := range []struct {
		name               string
		lost, since        int
		lostTerm, forkTerm uint64
		noticed            bool
	}{
		{"the cluster is still behind", 5, 0, 2, 2, true},
		{"a leader goes on in its term, and has just passed one lost entry", 1, 7, 2, 2, true},
		{"it has long passed a stride of them", stride, 6 * stride, 2, 2, true},
		{"another is elected, and has passed one lost entry by any amount", 1, 100 * stride, 2, 3, true},
		{"both histories have elected a leader of the same term", 1, 100 * stride, 3, 3, true},
		{"only the lost one has", 1, 100 * stride, 3, 2, true},
		{"the limit: a leader goes on in its term, and has long passed a few", 5, stride, 2, 2, false},
	} {
		lost := newHistory().then(10, 2, "shared").then(c.lost, c.lostTerm, "lost")
		fork := newHistory().then(10, 2, "shared").then(c.since, c.forkTerm, "other")
		if noticed := !fork.Includes(lost.latest()); noticed != c.noticed || !fork.Includes(lost.stamps[9]) {
			t.Errorf("%s: it is noticed: %v; what they share is included: %v", c.name, noticed, fork.Includes(lost.stamps[9]))
		}
	}
}

// A leader's first entry is empty, so two leaders of one term can begin alike.
func TestATermThatIsUsedTwiceIsNoticedThoughItBeginsAlike(t *testing.T) {
	lost := newHistory().then(10, 2, "shared").then(1, 3, "").then(1, 3, "lost")
	fork := newHistory().then(10, 2, "shared").then(1, 3, "").then(100*stride, 3, "other")
	if fork.Includes(lost.latest()) {
		t.Error("the fork includes the lost history")
	}
}

func TestDigestsBeginAtOneEntryWhateverWasAppliedBeforeTheUpgrade(t *testing.T) {
	replaying := newHistory()
	replaying.Extend(entry(1, 1, "old"), firstRules-1, 0)
	if s := replaying.Stamp(1); s != nil {
		t.Errorf("an old entry has the stamp %x", s)
	}
	stamp := newHistory().then(1, 2, "new").latest()
	if replaying.Includes(stamp) || !replaying.then(1, 2, "new").Includes(stamp) {
		t.Error("the two servers disagree")
	}
	late := newHistory()
	late.index = 50
	if late.then(20, 2, "new").Includes(stamp) {
		t.Error("a history includes a stamp from before its digests began")
	}
}

func TestAnOutlookIncludesWhatIsYetToBeApplied(t *testing.T) {
	ours, other := newHistory().then(5, 2, "a"), newHistory().then(3, 2, "a").then(1, 2, "b")
	o := newHistory().then(3, 2, "a").Outlook()
	o.Foresee(entry(5, 2, "a"), firstRules)
	got := []bool{o.Includes(ours.stamps[2]), o.Includes(ours.stamps[3]), o.Includes(ours.stamps[4]), o.Includes(other.latest()), o.Includes(Stamp("x"))}
	if want := []bool{true, true, false, false, false}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func BenchmarkIncludes(b *testing.B) {
	h := newHistory()
	h.keep = keptMarks
	recent := h.then(2*keptMarks, 2, "a").stamps[2*keptMarks-256:]
	for i := 0; b.Loop(); i++ {
		h.Includes(recent[i%len(recent)])
	}
}

func BenchmarkExtend(b *testing.B) {
	r, e := New("c"), entry(1, 2, string(make([]byte, 16<<10)))
	for b.Loop() {
		*e.Index++
		r.Extend(e, firstRules, 2)
		r.Stamp(1)
		r.TakeChanges()
	}
}
