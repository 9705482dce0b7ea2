package registry

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/candidacy"
	"tenure/internal/core/claims"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
	"tenure/verify/known"
)

func TestEveryServerRefusesAtTheSameLimits(t *testing.T) {
	incarnations := map[string]uint64{"n1": 2, "n2": 3}
	register := func(node string) *pb.Call {
		return &pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: node, IfNoneSince: new(uint64(math.MaxUint64))}}}
	}
	acquire := func(node, shard string) *pb.Call {
		r := &pb.AcquireRequest{Node: node, Incarnation: incarnations[node], Shard: shard, Ttl: durationpb.New(time.Second)}
		return &pb.Call{Request: &pb.Call_Acquire{Acquire: r}}
	}
	stand := func(node, shards string, withdrawn ...string) *pb.Call {
		r := &pb.StandRequest{Node: node, Incarnation: incarnations[node], Withdrawn: withdrawn}
		for shard := range strings.FieldsSeq(shards) {
			r.Candidacies = append(r.Candidacies, &pb.Candidacy{Shard: shard})
		}
		return &pb.Call{Request: &pb.Call_Stand{Stand: r}}
	}
	steps := []struct {
		call    *pb.Call
		refusal string
	}{
		{register("n1"), ""},
		{register("n2"), ""},
		{register("n3"), "2 nodes"},
		{stand("n1", "a b c d"), "3 shards"},
		{stand("n1", "a b c"), ""},
		{acquire("n2", "d"), "3 shards"},
		{acquire("n2", "a"), ""}, // A full cluster still fails over.
		{stand("n2", "a b"), "4 candidacies"},
		{stand("n2", "a"), ""},
		{stand("n1", "a b c"), ""},
		{stand("n1", "", "c", "c"), ""},
		{acquire("n2", "d"), ""},
		{acquire("n2", "c"), "3 shards"},
		{stand("n2", "b d"), "4 candidacies"},
		{register("n1"), ""}, // Its two are kept...
		{stand("n2", "a d e"), "4 candidacies"},
		{nil, ""}, // ...until the leader evicts them.
		{stand("n2", "a d e"), ""},
	}

	small := claims.Limits{Nodes: 2, Shards: 3, Candidacies: 4, Share: 4}
	d := newDisk()
	restart := func(old *Table) *Table { d.store(old.TakeChanges()); return d.load(t, old) }
	for server, between := range map[string]func(*Table) *Table{
		"applies all at once":  func(table *Table) *Table { return table },
		"stores each command":  func(table *Table) *Table { table.TakeChanges(); return table },
		"restarts at each one": restart,
	} {
		table := NewTable(&wire.Head{})
		for _, step := range steps {
			table = between(table)
			table.Limits = small
			cmd := &wire.Command{Kind: &wire.Command_Call{Call: step.call}}
			if step.call == nil {
				cmd.Kind = &wire.Command_Evict{Evict: &wire.Evict{Nodes: []string{"n1"}, OnlyKept: true}}
			}
			refusal := table.Apply(0, cmd).GetRefusal()
			if _, got, _ := strings.Cut(refusal.GetMessage(), "limit of "); got != step.refusal || (refusal == nil) != (got == "") {
				t.Errorf("a server that %s answered %v with %v; want %q", server, step.call, refusal, step.refusal)
			}
		}
	}
}

func applyRequest(table *Table, request proto.Message) *pb.Answer {
	return table.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(request)}})
}

// hoard has a node stand for shards and accept them, until it is refused or has asked for twice its share.
func hoard(table *Table, node string, ttl time.Duration) *lease.Node {
	incarnation := applyRequest(table, &pb.RegisterRequest{Node: node, IfNoneSince: new(uint64(math.MaxUint64))}).GetRegister().GetIncarnation()
	for id := range uint64(2 * claims.MaxShare / pb.MaxShards) {
		stand := &pb.StandRequest{Node: node, Incarnation: incarnation}
		for i := range pb.MaxShards {
			stand.Candidacies = append(stand.Candidacies, &pb.Candidacy{Shard: fmt.Sprint(incarnation, "/", id, "/", i)})
		}
		if applyRequest(table, stand).GetRefusal() != nil {
			break
		}
		applyRequest(table, &pb.AcceptRequest{Node: node, Incarnation: incarnation, Shards: candidacy.ShardsOf(stand.Candidacies), Ttl: durationpb.New(ttl), RequestId: id + 1})
	}
	return table.NodeNamed(node)
}

func TestOneNodeHasOnlyItsShareOfTheTable(t *testing.T) {
	table := NewTable(&wire.Head{})
	table.Limits.Share = 2 * pb.MaxShards
	for range 2 { // Another incarnation has no other share.
		n := hoard(table, "rogue", time.Minute)
		if len(n.Stands) != table.Limits.Share || len(n.Held) != table.Limits.Share {
			t.Fatalf("the node has %d candidacies and %d leases; its share is %d", len(n.Stands), len(n.Held), table.Limits.Share)
		}
		a := applyRequest(table, &pb.AcquireRequest{Node: n.Name, Incarnation: n.Incarnation, Shard: "more", Ttl: durationpb.New(time.Minute)})
		if a.GetRefusal().GetReason() != pb.Reason_INVALID {
			t.Fatalf("one more acquire was answered %v", a)
		}
	}
	if n := hoard(table, "honest", time.Minute); len(n.Held) == 0 {
		t.Error("another node was granted nothing")
	}
}

func TestOneTeamsLiveNodesLeaveRoomForAnothers(t *testing.T) {
	bug := known.Bug(t, "dead-nodes-use-the-limits")
	table, beats := fleet(0)
	table.Limits.Shards, table.Limits.Share = 2, 1
	for i, shard := range []string{"ours/1", "ours/2", "theirs/1"} {
		stand := pb.CallOf(&pb.StandRequest{Node: beats[i].Node, Incarnation: beats[i].Incarnation, Candidacies: []*pb.Candidacy{{Shard: shard}}})
		if refusal := table.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: stand}}).GetRefusal(); refusal != nil && shard == "theirs/1" {
			bug.Errorf("the other team is refused: %v", refusal)
		}
	}
}
