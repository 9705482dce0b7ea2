package registry

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func TestLostHistoryRevokesOnlyTheLapsedLeasesThatItMayHaveGranted(t *testing.T) {
	table, heartbeats := NewTable(&wire.Head{}), map[string]*pb.Call{}
	apply := func(r proto.Message) { table.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(r)}}) }
	for _, shard := range []string{"a/heard", "a/unheard", "b/unheard"} {
		apply(&pb.RegisterRequest{Node: shard})
		incarnation := table.Revision()
		apply(&pb.AcquireRequest{Shard: shard, Node: shard, Incarnation: incarnation, Ttl: durationpb.New(pb.MaxTTL)})
		heartbeats[shard] = pb.CallOf(&pb.HeartbeatRequest{Node: shard, Incarnation: incarnation, Tokens: []uint64{table.Revision()}})
	}
	o := table.TakeOffice(1)
	o.Renew(2, heartbeats["a/heard"])
	o.RevokeLapsed(3, pb.Prefixes{"a/"})
	if a := o.Renew(4, heartbeats["a/unheard"]); a != nil {
		t.Errorf("ahead of the revocation, the answer is {%v}", a)
	}
	for _, cmd := range o.TakeProposals() {
		o.Apply(5, cmd)
	}
	for shard, call := range heartbeats {
		if stale := o.Renew(6, call).GetHeartbeat().GetStale(); slices.Equal(stale, call.GetHeartbeat().Tokens) != (shard == "a/unheard") {
			t.Errorf("of %s, the stale tokens are %v", shard, stale)
		}
	}
}

func TestAShardWhoseNodesHaveAllStoppedIsStranded(t *testing.T) {
	table := NewTable(&wire.Head{})
	apply := func(r proto.Message) { table.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(r)}}) }
	stranded := func() bool { return table.StrandedBy(table.Shard(table.ShardNamed("a"))) != nil }
	apply(&pb.RegisterRequest{Node: "n"})
	incarnation := table.Revision()
	apply(&pb.StandRequest{Node: "n", Incarnation: incarnation, Candidacies: []*pb.Candidacy{{Shard: "a"}}})
	if apply(&pb.StandRequest{Node: "n", Incarnation: incarnation, WithdrawAll: true}); !stranded() {
		t.Error("it passes for one that is no longer wanted")
	}
	if apply(&pb.StandRequest{Node: "n", Incarnation: incarnation, Candidacies: []*pb.Candidacy{{Shard: "b"}}}); stranded() {
		t.Error("it is stranded, though its node has stood again without it")
	}
}
