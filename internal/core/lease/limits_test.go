package lease

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func TestEveryServerRefusesAtTheSameLimits(t *testing.T) {
	incarnations := map[string]uint64{"n1": 2, "n2": 3}
	register := func(node string) *pb.Call {
		return &pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: node}}}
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
		{register("n1"), ""}, // Which withdraws its two.
		{stand("n2", "a d e"), ""},
	}

	small := limits{nodes: 2, shards: 3, candidacies: 4, candidates: 2, share: 4}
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
			table.limits = small
			refusal := table.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: step.call}}).GetRefusal()
			if _, got, _ := strings.Cut(refusal.GetMessage(), "limit of "); got != step.refusal || (refusal == nil) != (got == "") {
				t.Errorf("a server that %s answered %v with %v; want %q", server, step.call, refusal, step.refusal)
			}
		}
	}
}
