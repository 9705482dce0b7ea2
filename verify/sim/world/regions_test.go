package world

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const east, west, far = 0, 1, 2

var (
	serverRegions = []int{east, east, west, west, far}
	roundTrips    = [3][3]time.Duration{
		east: {west: 66 * time.Millisecond, far: 80 * time.Millisecond},
		west: {east: 66 * time.Millisecond, far: 146 * time.Millisecond},
		far:  {east: 80 * time.Millisecond, west: 146 * time.Millisecond},
	}
)

// threeRegions is the map of workloads/three-regions.yaml. Node i is in region i%3.
func threeRegions(seed uint64, nodes int) *World {
	w := New(seed)
	w.InOrder, w.Latency = true, Range{time.Millisecond / 10, time.Millisecond / 2}
	w.Found("s1", "s2", "s3", "s4", "s5")
	apart := func(a, b *Machine, roundTrip time.Duration) {
		a.To(b).Delay = Range{roundTrip / 2, roundTrip / 2}
		b.To(a).Delay = a.To(b).Delay
	}
	for i, s := range w.Servers {
		for j, other := range w.Servers {
			apart(&s.Machine, &other.Machine, roundTrips[serverRegions[i]][serverRegions[j]])
		}
	}
	w.Run(3 * time.Second)
	for i := range nodes {
		n := w.StartNode(holder.Config{Name: fmt.Sprint("n", i), Known: w.Config(), TTL: 4 * time.Second}, 0)
		for j, s := range w.Servers {
			apart(&s.Machine, &n.Machine, roundTrips[serverRegions[j]][i%3])
		}
		n.OnceRegistered(func() { n.Do(func(h *holder.Node, now mono.Instant) { h.Acquire(now, n.Name) }) })
	}
	w.Run(30 * time.Second)
	return w
}

// An election among west and far takes 0.66 s, and a far node's call then takes 0.3 s. A node that had to dial would need 1.7 s.
func TestCallsWaitForLittleButTheElectionWhenTheLeadersRegionIsLost(t *testing.T) {
	for _, c := range []struct {
		name  string
		lost  int
		limit time.Duration
	}{{"east", east, 1400 * time.Millisecond}, {"west", west, time.Second}} {
		for seed := range uint64(16) {
			t.Run(fmt.Sprint(c.name, seed+1), func(t *testing.T) {
				t.Parallel()
				w := threeRegions(seed+1, 45)
				leader := w.Servers[slices.Index(serverRegions, c.lost)]
				w.Leader().Call(pb.CallOf(&pb.TransferRequest{Name: leader.Name}), func(*pb.Answer) {})
				if w.Run(4 * time.Second); w.Leader() != leader {
					t.Fatalf("%v leads, and not %v", w.Leader(), leader)
				}
				dies := func(n *Node) bool { return slices.Index(w.Nodes, n)%3 == c.lost }
				w.OnFlush = func(n *Node, fx *holder.Effects) {
					for _, op := range fx.Finished {
						waited, served := op.Ended.Sub(op.Due), op.Answer != nil && !op.Answer.GetRefusal().GetReason().Transient()
						if op.Call != nil && !dies(n) && (waited > c.limit || !served) {
							t.Errorf("%s waited %v for %v, in %d copies: %v", n, waited, op.Call, op.Copies, op.Err)
						}
					}
				}
				for _, n := range w.Nodes[:24] {
					keepBusy(w, n)
				}
				w.Run(3 * time.Second)
				for _, n := range w.Nodes[24:] { // A call that is refused after the election must be sent twice.
					w.After(w.Draw(Range{0, 300 * time.Millisecond}), func() {
						n.Do(func(h *holder.Node, now mono.Instant) {
							h.Submit(now, &holder.Op{Call: pb.CallOf(&pb.PutRequest{Shard: n.Name, Token: 1, Node: n.Name, Incarnation: n.Incarnation(), Key: "k"})})
						})
					})
				}
				w.Run(300 * time.Millisecond)
				for i, s := range w.Servers {
					if serverRegions[i] == c.lost {
						s.PowerOff()
					}
				}
				for _, n := range w.Nodes {
					if dies(n) {
						n.Kill()
					}
				}
				if w.Run(5 * time.Second); w.Err() != nil {
					t.Fatal(w.Err())
				}
			})
		}
	}
}

// Its nodes leave it as soon as they hear that it leads, and their other server may have died with the last leader.
func TestANewLeaderNamesTheDeadFromItsFirstView(t *testing.T) {
	w := New(1)
	w.Found("s1", "s2", "s3", "s4", "s5")
	w.Run(time.Second)
	last := w.Leader()
	var dead []uint64
	for _, s := range []*Server{last, w.Servers[(slices.Index(w.Servers, last)+1)%len(w.Servers)]} {
		dead = append(dead, s.ID())
		s.PowerOff()
	}
	if !w.RunUntil(Promptly, func() bool { return w.Leader() != nil }) {
		t.Fatal("nobody leads")
	}
	silent := w.Leader().Status().View.Silent
	if slices.Sort(dead); !slices.Equal(slices.Sorted(slices.Values(silent)), dead) {
		t.Errorf("it names %x as silent, and %x are dead", silent, dead)
	}
}

// East and far are still a majority. The nodes of west reach only far's server and their own, which hear no leader until far's leads.
func TestCallsWaitLittleWhenTwoRegionsLoseOnlyTheirLink(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			w := threeRegions(seed+1, 24)
			w.Leader().Call(pb.CallOf(&pb.TransferRequest{Name: "s1"}), func(*pb.Answer) {})
			w.Run(4 * time.Second)
			w.OnFlush = func(n *Node, fx *holder.Effects) {
				for _, op := range fx.Finished {
					waited, served := op.Ended.Sub(op.Due), op.Answer != nil && !op.Answer.GetRefusal().GetReason().Transient()
					if op.Call != nil && (waited > Promptly || !served) {
						t.Errorf("%s waited %v for %v, in %d copies: %v", n, waited, op.Call, op.Copies, op.Err)
					}
				}
			}
			machines := [3][]*Machine{}
			for i, s := range w.Servers {
				machines[serverRegions[i]] = append(machines[serverRegions[i]], &s.Machine)
			}
			for i, n := range w.Nodes {
				machines[i%3] = append(machines[i%3], &n.Machine)
				keepBusy(w, n)
			}
			w.Run(3 * time.Second)
			term := w.Leader().Term()
			for _, a := range machines[east] {
				for _, b := range machines[west] {
					w.Cut(a, b)
					w.Cut(b, a)
				}
			}
			if w.Run(8 * time.Second); w.Err() != nil {
				t.Fatal(w.Err())
			}
			if leader := w.Leader(); leader.Name != "s5" || leader.Term() != term+1 {
				t.Errorf("%v leads, %d terms later", leader, leader.Term()-term)
			}
		})
	}
}

// The far server is late to hear of a new leader, and later still to get its entries. It must not ask the new leader for an index,
// wait for that, and only then pass the read on.
func TestAReadThatWaitedForAnElectionWaitsForNoFollowerToCatchUp(t *testing.T) {
	t.Parallel()
	w := threeRegions(1, 0)
	w.Leader().Call(pb.CallOf(&pb.TransferRequest{Name: "s1"}), func(*pb.Answer) {})
	w.Run(4 * time.Second)
	reader, hearsAt := w.Server("s5"), w.Now()+800*time.Millisecond
	w.Intercept = func(m *Message) Fate {
		if m.To == reader && (m.Lane == wire.Entries || w.Now() < hearsAt) {
			return Drop
		}
		return Pass
	}
	w.Server("s1").PowerOff()
	answered := 0
	for _, after := range []time.Duration{0, 150 * time.Millisecond} { // Before it has missed the leader, and after.
		w.After(after, func() {
			reader.Relay(pb.CallOf(&pb.GetLeaseRequest{Shard: "orders"}), func(a *pb.Answer) {
				if a != nil && !a.GetRefusal().GetReason().Transient() {
					answered++
				}
			})
		})
	}
	if w.RunUntil(Promptly, func() bool { return answered == 2 }); w.Now()-hearsAt > 300*time.Millisecond {
		t.Errorf("%d reads of 2 were answered, %v after it could hear of a leader", answered, w.Now()-hearsAt)
	}
}
