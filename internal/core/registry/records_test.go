package registry

import (
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/claims"
	"tenure/internal/core/wire"
)

// Version 9 stores the position in the shard's own record, and version 10 in a record apart.
func TestAKnownPositionOutlastsItsCandidatesEvenInAFullTable(t *testing.T) {
	for name, rules := range map[string]uint32{"version 9": wire.RulesOf9, "today": wire.Rules} {
		t.Run(name, func(t *testing.T) { checkKnownPositionOutlasts(t, rules) })
	}
}

func checkKnownPositionOutlasts(t *testing.T, rules uint32) {
	c := newCrowd(t, claims.Limits{Nodes: 2, Shards: 1, Candidacies: 9, Share: 9})
	c.rules = rules
	c.GoBy(rules)
	c.follower.GoBy(rules)
	want := func(when string, position uint64) {
		t.Helper()
		for _, table := range []*Table{c.Table, c.follower} {
			if id := table.ShardNamed("s"); table.MaxLag(id) == nil || *table.MaxLag(id) != 7 || table.Record(id).Known.Offset != position {
				t.Fatalf("%s the record is %+v, want position %d", when, table.Record(id), position)
			}
		}
	}
	a := c.register("a")
	stand := c.standing("a", "s")
	stand.Candidacies[0].MaxLag = new(uint64(7))
	c.want(0, stand)
	want("before any position", 0)

	c.want(0, &pb.AcquireRequest{Shard: "s", Node: "a", Incarnation: a, Ttl: durationpb.New(pb.MaxTTL)})
	if token := c.Lease("s").Token; rules == wire.RulesOf9 {
		reached := &wire.Reached{Node: "a", Shards: []*wire.Reached_Shard{{Name: "s", Token: token, Position: 100, MaxLag: new(uint64(7))}}}
		c.Propose(&wire.Command{Kind: &wire.Command_Reached{Reached: reached}})
	} else {
		c.Report(&wire.Reported{Node: "a", Shards: []*wire.Reported_Shard{{
			Name: "s", Token: token, Occasion: wire.Reported_Shard_MEASURED, Kind: wire.PositionKind_BARE, Offset: 100, MaxLag: new(uint64(7)),
		}}})
	}
	c.want(0, &pb.DeregisterRequest{Node: "a", Incarnation: a, Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}})
	want("with no candidate", 100)

	b := c.register("b")
	c.want(0, c.standing("b", "s"))
	c.register("c")
	want("once the node that gave it is forgotten", 100)

	c.want(0, &pb.DeregisterRequest{Node: "b", Incarnation: b})
	c.want(pb.Reason_INVALID, c.standing("c", "other"))
	want("once its room was wanted", 100)
}
