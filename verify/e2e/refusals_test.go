package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

// A retirement takes several steps, and a transfer can come between them.
func TestARetireThatIsRefusedHasHadNoEffect(t *testing.T) {
	c := newCluster(t).founded()
	node, _ := c.holder("n", time.Minute)
	o := c.operator()
	var refused sync.Map
	var next atomic.Int64
	var over atomic.Bool
	var callers sync.WaitGroup
	const shards = 20_000
	var candidacies []*pb.Candidacy
	for i := range shards {
		candidacies = append(candidacies, &pb.Candidacy{Shard: fmt.Sprint(i), Unfit: true})
	}
	for some := range slices.Chunk(candidacies, 1000) {
		must(o.Nodes.Stand(t.Context(), &pb.StandRequest{Node: "n", Incarnation: node.Incarnation(), Candidacies: some, RequestId: uint64(next.Add(1))}))
	}
	date := must(o.Cluster.Status(t.Context(), &pb.StatusRequest{})).Revision
	for caller := range 24 {
		leases := pb.NewLeaseServiceClient(must(o.Conn.Server(c.servers[caller%3].address())))
		callers.Go(func() {
			for i := next.Add(1); !over.Load() && i < shards; i = next.Add(1) {
				if _, err := leases.Retire(t.Context(), &pb.RetireRequest{Shards: []string{fmt.Sprint(i)}, IfNoneSince: &date}); pb.RefusalOf(err).GetReason() == pb.Reason_NOT_LEADER {
					refused.Store(fmt.Sprint(i), true)
					time.Sleep(rand.N(50 * time.Millisecond))
				}
			}
		})
	}
	for i := range 15 {
		c.tenure("cluster", "transfer", c.servers[i%3].name).exitCode()
	}
	over.Store(true)
	callers.Wait()
	for shard := range refused.Range {
		_, err := o.Leases.Retire(t.Context(), &pb.RetireRequest{Shards: []string{shard.(string)}, Undo: true, DryRun: true})
		if pb.RefusalOf(err).GetReason() != pb.Reason_NOT_FOUND {
			t.Errorf("%s was refused, and an undo is told %v", shard, err)
		}
	}
}

func TestALateRetirementFindsALaterWriteBehindManyOthers(t *testing.T) {
	c := newCluster(t).steady().founded()
	node, lease := c.holder("a", time.Minute)
	var date uint64
	for i := range 9 { // Three pages.
		date = must(lease.Put(t.Context(), fmt.Sprint(i), make([]byte, pb.MaxValueBytes)))
	}
	must(lease.Put(t.Context(), "later", nil))
	if err := node.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	_, err := c.operator().Leases.Retire(t.Context(), &pb.RetireRequest{Shards: []string{"a"}, IfNoneSince: &date})
	equal(t, pb.RefusalOf(err).GetReason(), pb.Reason_TOO_OLD)
	c.tenure("lease", "retire", "a").succeeds("deleted 10 keys")
}
