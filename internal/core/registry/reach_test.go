package registry

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A shard is renamed behind the table's back, which only a walk can notice.
func TestANodesShardsAreWalkedOnlyOnceForANarrowerCertificate(t *testing.T) {
	table := NewTable(nil)
	apply := func(c *pb.Call) *pb.Answer {
		c.Certificate = &pb.Certificate{Prefixes: []string{"kv/"}}
		return table.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: c}})
	}
	incarnation := apply(pb.CallOf(&pb.RegisterRequest{Node: "n"})).GetRegister().GetIncarnation()
	apply(pb.CallOf(&pb.StandRequest{Node: "n", Incarnation: incarnation, Candidacies: []*pb.Candidacy{{Shard: "kv/a/1"}, {Shard: "kv/a/2"}}}))
	n := table.NodeNamed("n")
	walks := func(prefix string) bool {
		first, known := table.Shard(n.Stands[0]), n.Reach
		first.Name = "bait"
		defer func() { first.Name, n.Reach = "kv/a/1", known }()
		return table.Strays(n, pb.Prefixes{prefix}) && n.Reach.Stray == n.Stands[0]
	}
	if walks("kv/") {
		t.Error("they are walked for the certificate that the node registered with")
	}
	for i, prefix := range []string{"kv/a/", "kv/a/1"} {
		first, strays, again := walks(prefix), table.Strays(n, pb.Prefixes{prefix}), walks(prefix)
		if !first || again || strays != (i == 1) {
			t.Errorf("for %s they are walked at first: %t, and again: %t; the node strays: %t", prefix, first, again, strays)
		}
	}
}
