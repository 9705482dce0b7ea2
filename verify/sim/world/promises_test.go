package world

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/known"
)

// The leader is lost before it has missed two of the node's heartbeats, and in a second case just after.
func TestOneElectionProlongsNoDeadNodesLease(t *testing.T) {
	t.Parallel()
	const ttl, limit = 10 * time.Second, 10*time.Second + 300*time.Millisecond
	lasts := func(leaderLostAfter time.Duration) time.Duration {
		s := newStory(t)
		n, _ := s.holding(holder.Config{TTL: ttl}, "orders")
		s.Run(3 * time.Second)
		n.Kill()
		diedAt := s.Now()
		s.Run(leaderLostAfter)
		s.Leader().PowerOff()
		s.await("the lease to end", ttl+Promptly, func() bool { return s.live["orders"] == 0 })
		return s.Now() - diedAt
	}
	bug := known.Bug(t, "election-before-suspicion")
	if took := lasts(600 * time.Millisecond); took > limit {
		bug.Errorf("a lease of %v has outlived its node by %v", ttl, took)
	}
	if took := lasts(1500 * time.Millisecond); took > limit {
		t.Errorf("a lease of %v has outlived a node that was suspected by %v", ttl, took)
	}
}

// A node that is 50 ms from an idle cluster makes a tenth of the writes that may go in one round trip.
func TestABurstOfWritesWithinTheWindowIsNotRefused(t *testing.T) {
	t.Parallel()
	refused := func(bytes int) (count int) {
		s := newStory(t)
		n, tokens := s.holding(holder.Config{}, "orders")
		for _, server := range s.Servers {
			server.To(&n.Machine).Delay = Range{50 * time.Millisecond, 50 * time.Millisecond}
		}
		var ops []*holder.Op
		n.Do(func(h *holder.Node, now mono.Instant) {
			for i := range pb.WriteWindow / 10 {
				put := &pb.PutRequest{Node: n.Name, Incarnation: n.Incarnation(), Shard: "orders", Token: tokens[0], Key: fmt.Sprint(i), Value: make([]byte, bytes)}
				ops = append(ops, &holder.Op{Call: pb.CallOf(put)})
				h.Submit(now, ops[i])
			}
		})
		s.Run(Promptly)
		for _, op := range ops {
			if op.Answer.GetWrite() == nil {
				if count++; pb.RefusalOf(op.Err).GetReason() != pb.Reason_OVERLOADED {
					t.Fatalf("a write of %d bytes has the answer %v, and the error %v", bytes, op.Answer, op.Err)
				}
			}
		}
		return count
	}
	if count := refused(1 << 10); count > 0 {
		t.Errorf("%d small writes were refused", count)
	}
	if count := refused(256 << 10); count > 0 {
		t.Errorf("%d large writes were refused", count)
	}
}

// Nobody renews between a leader's loss and its successor's election, and each vote waits for the sync that is under way, and then for its own.
func TestALeaseOutlastsAnElectionOnVerySlowDisks(t *testing.T) {
	t.Parallel()
	lapses := func(sync time.Duration) (lapsed bool) {
		s := newStory(t)
		startSteadyHolder(s.World, holder.Config{Name: "n", Known: s.Config(), TTL: 3 * time.Second}, true)
		s.OnFlush = func(_ *Node, fx *holder.Effects) {
			lapsed = lapsed || slices.ContainsFunc(fx.Leases, func(e holder.LeaseEvent) bool { return e.Change == holder.Lapsed })
		}
		for _, server := range s.Servers {
			server.SlowSyncs(Range{sync, sync})
		}
		if s.Run(sync + 3*time.Second); lapsed {
			t.Errorf("syncs of %v have cost a lease with no election", sync)
		}
		s.Leader().PowerOff()
		s.await("a leader", 10*sync, func() bool { return s.Leader() != nil })
		if s.Run(time.Second); len(s.Nodes[0].Acting()) == 0 {
			t.Errorf("with syncs of %v the lease has not resumed", sync)
		}
		return lapsed
	}
	if lapses(500 * time.Millisecond) {
		t.Error("a lease of six syncs has lapsed")
	}
	if bug := known.Bug(t, "election-outlasts-a-lease"); lapses(2 * time.Second) {
		bug.Errorf("a lease of 3 s has lapsed")
	}
}
