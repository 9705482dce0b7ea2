package holder

import (
	"cmp"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

func TestASlowHomeIsLeftUntilItRecovers(t *testing.T) {
	for _, lag := range []time.Duration{150 * time.Millisecond, 1900 * time.Millisecond} {
		w, _ := newWorld(1, Config{Servers: []string{"s1"}, RenewInterval: 3 * time.Second})
		w.spread = true
		w.advance(20 * time.Second)
		home := w.node.routing.Home().Address
		w.states[home] = holding
		if home == w.leader {
			t.Fatal("the test wants a home that is a follower")
		}
		arrived := map[*pb.Call]mono.Instant{}
		shareAtHome := func(lag, period time.Duration) float64 {
			const step = 5 * time.Millisecond
			var atHome time.Duration
			for range period / step {
				w.advance(step)
				if w.node.routing.Active().Address == home {
					atHome += step
				}
				w.answerLate(home, lag, arrived)
			}
			return atHome.Seconds() / period.Seconds()
		}
		if share := shareAtHome(lag, time.Minute); share > 0.2 {
			t.Errorf("the node spent %.2f of its time with a home that is %v late", share, lag)
		}
		if share := shareAtHome(0, time.Minute); share < 0.8 {
			t.Errorf("the node spent %.2f of its time with a home that has recovered", share)
		}
	}
}

// answerLate has a server that holds calls answer those that it has had for lag.
func (w *world) answerLate(server string, lag time.Duration, arrived map[*pb.Call]mono.Instant) {
	for _, l := range w.links {
		if l.Address != server {
			continue
		}
		for _, call := range l.pending {
			arrived[call] = cmp.Or(arrived[call], w.now)
		}
		for ; len(l.pending) > 0 && w.now.Sub(arrived[l.pending[0]]) >= lag; l.pending = l.pending[1:] {
			w.node.Delivered(w.now, l.Session, &pb.Delivery{Answers: []*pb.Answer{{Id: l.pending[0].Id}}})
		}
	}
}
