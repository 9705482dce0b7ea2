package holder

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

func TestHomesAreEvenAndStable(t *testing.T) {
	const nodes, voters = 4000, 5
	all := &pb.Configuration{Servers: []*pb.Server{{Id: 100}, {Id: 101, Role: pb.Voter, Leaving: true}}}
	for id := range uint64(voters) {
		all.Servers = append(all.Servers, &pb.Server{Id: id + 1, Role: pb.Voter})
	}
	fewer := &pb.Configuration{Servers: all.Servers[:len(all.Servers)-1]}
	homeIn := func(config *pb.Configuration, lot uint64) uint64 {
		n := &Node{}
		n.config, n.lot, n.open = config, lot, []*session{{view: &pb.View{Spread: true}}}
		n.findHome()
		return n.home.Id
	}
	before, after := map[uint64]int{}, map[uint64]int{}
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range nodes {
		lot := rng.Uint64()
		was, is := homeIn(all, lot), homeIn(fewer, lot)
		if was != is && was != voters {
			t.Fatalf("node %d moved from %d to %d, though only %d has gone", i, was, is, voters)
		}
		before[was]++
		after[is]++
	}
	for servers, shares := range map[int]map[uint64]int{voters: before, voters - 1: after} {
		for id, share := range shares {
			if fair := nodes / servers; share < fair*9/10 || share > fair*11/10 {
				t.Errorf("server %d of %d has %d nodes of %d", id, servers, share, nodes)
			}
		}
	}
}

func TestASlowHomeIsLeftUntilItRecovers(t *testing.T) {
	for _, lag := range []time.Duration{150 * time.Millisecond, 1900 * time.Millisecond} {
		w, _ := newWorld(1, Config{Servers: []string{"s1"}, RenewInterval: 3 * time.Second})
		w.spread = true
		w.advance(20 * time.Second)
		home := w.node.home.Address
		if w.states[home] = holding; home == w.leader {
			t.Fatal("the test wants a home that is a follower")
		}
		arrived := map[*pb.Call]mono.Instant{}
		shareAtHome := func(lag, period time.Duration) float64 {
			const step = 5 * time.Millisecond
			var atHome time.Duration
			for range period / step {
				if w.advance(step); w.node.atHome(w.node.active) {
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
