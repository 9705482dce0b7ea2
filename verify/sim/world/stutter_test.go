package world

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tenure/internal/core/holder"
	"tenure/verify/known"
)

// stutter has a server's links with the others deliver in bursts, as TCP does when it loses much. Each direction stalls by itself.
func stutter(w *World, ill *Server, stalls Range) {
	type way struct{ from, to *Server }
	stalled := map[way]bool{}
	w.Intercept = func(m *Message) Fate {
		if stalled[way{m.From, m.To}] {
			return Hold
		}
		return Pass
	}
	var stall func(way)
	stall = func(k way) {
		stalled[k] = true
		w.After(w.Draw(stalls), func() {
			stalled[k] = false
			w.Release(func(m *Message) bool { return k == way{m.From, m.To} })
			w.After(w.Draw(Range{0, 50 * time.Millisecond}), func() { stall(k) })
		})
	}
	for _, s := range w.Servers {
		if s != ill {
			stall(way{s, ill})
			stall(way{ill, s})
		}
	}
}

// lapsesBesideAStutter counts those that follow the leader's loss, when the majority that is left needs a server which stutters.
func lapsesBesideAStutter(t *testing.T, seed uint64, longestStall time.Duration) (lapses int) {
	const ttl = 10 * time.Second
	w := New(seed)
	w.InOrder = true
	w.Found("s1", "s2", "s3")
	w.Run(time.Second)
	for i := range 4 {
		startSteadyHolder(w, holder.Config{Name: fmt.Sprint("n", i), Known: w.Config(), TTL: ttl}, i%2 == 1)
	}
	w.Run(5 * time.Second)
	w.OnFlush = func(n *Node, fx *holder.Effects) {
		if slices.ContainsFunc(fx.Leases, func(e holder.LeaseEvent) bool { return e.Change == holder.Lapsed }) {
			lapses++
		}
	}
	leader := w.Leader()
	followers := slices.DeleteFunc(slices.Clone(w.Servers), func(s *Server) bool { return s == leader })
	stutter(w, followers[seed%2], Range{200 * time.Millisecond, longestStall})
	w.Run(3 * time.Second)
	leader.PowerOff()
	if w.Run(2 * ttl); w.Err() != nil {
		t.Fatal(w.Err())
	}
	return lapses
}

func TestLeasesOutliveALeaderWhoseSuccessorNeedsAStutteringVoter(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 8; seed++ {
		if lapses := lapsesBesideAStutter(t, seed, 850*time.Millisecond); lapses > 0 {
			t.Errorf("seed %d has %d lapses", seed, lapses)
		}
	}
}

func TestLeasesOutliveANeededLinkThatStallsForSeconds(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "stuttering-majority")
	for seed := uint64(1); seed <= 20 && !bug.Shown(); seed++ {
		if lapses := lapsesBesideAStutter(t, seed, 3*time.Second); lapses > 0 {
			bug.Errorf("seed %d has %d lapses", seed, lapses)
		}
	}
}
