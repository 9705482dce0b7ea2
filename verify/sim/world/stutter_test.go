package world

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tenure/internal/core/holder"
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

func TestLeasesOutliveALeaderWhoseSuccessorNeedsAStutteringVoter(t *testing.T) {
	const ttl = 10 * time.Second
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			w := New(seed + 1)
			w.InOrder = true
			w.Found("s1", "s2", "s3")
			w.Run(time.Second)
			for i := range 4 {
				startSteadyHolder(w, holder.Config{Name: fmt.Sprint("n", i), Known: w.Config(), TTL: ttl}, i%2 == 1)
			}
			w.Run(5 * time.Second)
			w.OnFlush = func(n *Node, fx *holder.Effects) {
				if slices.ContainsFunc(fx.Leases, func(e holder.LeaseEvent) bool { return e.Change == holder.Lapsed }) {
					t.Errorf("the lease of %s has lapsed at %v", n, w.Now())
				}
			}
			leader := w.Leader()
			followers := slices.DeleteFunc(slices.Clone(w.Servers), func(s *Server) bool { return s == leader })
			stutter(w, followers[seed%2], Range{200 * time.Millisecond, 850 * time.Millisecond})
			w.Run(3 * time.Second)
			leader.PowerOff()
			if w.Run(2 * ttl); w.Err() != nil {
				t.Fatal(w.Err())
			}
		})
	}
}
