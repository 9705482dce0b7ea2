package world

import (
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/wire"
)

// The leader asks for a gap, and nodes reach it only through one follower. The connection that brings that one its answers breaks.
func TestOneLostAnswerUnderAGapCostsNoLease(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		w := New(seed)
		startSteadyHolders(w, 3)
		leader, relay := w.Leader(), w.Servers[0]
		if relay == leader {
			relay = w.Servers[1]
		}
		for _, s := range w.Servers {
			for _, n := range w.Nodes {
				n.To(&s.Machine).Cut = s != relay
			}
			w.Run(6 * time.Second)
		}
		broken := false
		w.Intercept = func(m *Message) Fate {
			m.Envelope.GapMs = uint32(pb.MaxGap.Milliseconds())
			if broken && m.From == leader && m.Lane == wire.Relay {
				return Drop
			}
			return Pass
		}
		leader.To(&relay.Machine).Delay = Range{150 * time.Millisecond, 150 * time.Millisecond}
		if w.Run(3 * time.Second); w.Err() != nil || w.Leader() != leader {
			t.Fatalf("seed %d: before the fault %v leads in place of %v: %v", seed, w.Leader(), leader, w.Err())
		}
		w.OnFlush = func(n *Node, fx *holder.Effects) {
			if slices.ContainsFunc(fx.Leases, func(e holder.LeaseEvent) bool { return e.Change == holder.Lapsed }) {
				w.Violate(keepsItsLease, "%s has let it lapse", n)
			}
		}
		broken = true
		w.Run(300 * time.Millisecond)
		broken = false
		if w.Run(3 * time.Second); lostALease(t, w) {
			t.Errorf("seed %d: %v", seed, w.Err())
		}
	}
}
