package world

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// For its first seconds a node has one session. A frozen server's kernel accepts a connection as a busy one's does.
func TestAFrozenMinorityCostsANodeThatHasJustJoinedNothing(t *testing.T) {
	for _, c := range []struct {
		servers int
		ttl     time.Duration
		leader  bool // It freezes too.
	}{{5, time.Second, false}, {7, time.Second, false}, {7, 10 * time.Second, false}, {5, 2 * time.Second, true}, {7, 2 * time.Second, true}, {7, 10 * time.Second, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(5) {
				w := New(seed + 1)
				w.Found([]string{"s1", "s2", "s3", "s4", "s5", "s6", "s7"}[:c.servers]...)
				w.Run(time.Second)
				w.OnFlush = func(n *Node, fx *holder.Effects) {
					if slices.ContainsFunc(fx.Leases, func(e holder.LeaseEvent) bool { return e.Change == holder.Lapsed }) {
						t.Errorf("seed %d: the lease of %s has lapsed", seed+1, n)
					}
				}
				leases := joinTogether(w, 40, c.ttl)
				frozen := slices.DeleteFunc(slices.Clone(w.Servers), (*Server).InOffice)[:c.servers/2]
				if c.leader {
					frozen[0] = w.Leader()
				}
				for _, s := range frozen {
					s.Pause()
				}
				var writes []*holder.Op
				for i, n := range w.Nodes {
					put := &pb.PutRequest{Shard: n.Name, Token: leases[i].Token, Node: n.Name, Incarnation: n.Incarnation(), Key: "k"}
					writes = append(writes, &holder.Op{Call: pb.CallOf(put)})
					n.Do(func(h *holder.Node, now mono.Instant) { h.Submit(now, writes[i]) })
				}
				w.Run(timing.LastMoment)
				for i, op := range writes {
					if op.Answer.GetWrite() == nil {
						t.Errorf("seed %d: the write of %s has not succeeded in time: %v", seed+1, w.Nodes[i], op.Err)
					}
				}
				if w.Run(time.Second); w.Err() != nil {
					t.Fatal(w.Err())
				}
			}
		})
	}
}

func joinTogether(w *World, nodes int, ttl time.Duration) (leases []*holder.Op) {
	for i := range nodes {
		w.StartNode(holder.Config{Name: fmt.Sprint("n", i), Known: w.Config(), TTL: ttl}, 0)
	}
	w.Run(200 * time.Millisecond)
	for _, n := range w.Nodes {
		n.Do(func(h *holder.Node, now mono.Instant) { leases = append(leases, h.Acquire(now, n.Name)) })
	}
	w.Run(200 * time.Millisecond)
	return leases
}
