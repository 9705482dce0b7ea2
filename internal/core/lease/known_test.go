package lease

import (
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestAKnownPositionOutlastsItsCandidatesEvenInAFullTable(t *testing.T) {
	c := newCrowd(t, limits{nodes: 2, shards: 1, candidacies: 9, share: 9})
	want := func(when string, bound Bound) {
		t.Helper()
		for _, table := range []*Table{c.Table, c.follower} {
			if got := table.Bound(table.ShardNamed("s")); got != bound {
				t.Fatalf("%s the bound is %+v, want %+v", when, got, bound)
			}
		}
	}
	a := c.register("a")
	stand := c.standing("a", "s")
	stand.Candidacies[0].MaxLag = new(uint64(7))
	c.want(0, stand)
	want("before any position", Bound{true, 7, 0})

	c.Reached(c.NodeNamed("a"), []*pb.BidRequest_Bid{{Shard: "s", Position: 100}})
	c.want(0, &pb.DeregisterRequest{Node: "a", Incarnation: a})
	want("with no candidate", Bound{true, 7, 100})

	b := c.register("b")
	c.want(0, c.standing("b", "s"))
	c.register("c")
	want("once the node that gave it is forgotten", Bound{true, 7, 100})

	c.want(0, &pb.DeregisterRequest{Node: "b", Incarnation: b})
	c.want(pb.Reason_INVALID, c.standing("c", "other"))
	want("once its room was wanted", Bound{true, 7, 100})
}
