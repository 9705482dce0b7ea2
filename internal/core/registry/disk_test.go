package registry

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/candidacy"
	"tenure/internal/core/records"
	"tenure/internal/core/wire"
)

// A disk keeps a table's records, as package state does.
type disk struct {
	nodes     map[string]*wire.Node
	shards    map[string]*wire.Shard
	pages     map[string]*wire.CandidacyPage
	forgotten map[uint64]*wire.Forgotten
	records   map[string]*wire.History
}

func newDisk() disk {
	return disk{map[string]*wire.Node{}, map[string]*wire.Shard{}, map[string]*wire.CandidacyPage{}, map[uint64]*wire.Forgotten{}, map[string]*wire.History{}}
}

func (d disk) store(c Changes) {
	for _, f := range c.Forgotten {
		delete(d.nodes, f.Node)
	}
	for _, f := range c.Remains {
		d.forgotten[f.Revision] = f
	}
	maps.DeleteFunc(d.forgotten, func(_ uint64, f *wire.Forgotten) bool { return len(f.Requests) == 0 })
	for _, n := range c.Nodes {
		d.nodes[n.Name] = n
	}
	for _, s := range c.Shards {
		d.shards[s.Name] = s.Expand(&wire.Shard{})
	}
	for _, name := range c.Removed {
		delete(d.shards, name)
	}
	for _, r := range c.Records {
		if d.records[r.Shard] = r.Stored(new(records.RecordRoom)); d.records[r.Shard] == nil {
			delete(d.records, r.Shard)
		}
	}
	for _, s := range c.Pages {
		page := &wire.CandidacyPage{}
		if err := page.UnmarshalVT(s.Record); err != nil {
			panic(err)
		}
		d.pages[fmt.Sprintf("%s %9d", s.Node, s.Number)] = page
	}
	maps.DeleteFunc(d.pages, func(_ string, s *wire.CandidacyPage) bool { return len(s.Candidacies) == 0 })
}

func (d disk) load(t *testing.T, like *Table) *Table {
	table := NewTable(like.Head(nil))
	for _, name := range slices.Sorted(maps.Keys(d.nodes)) {
		table.LoadNode(d.nodes[name])
	}
	for _, name := range slices.Sorted(maps.Keys(d.shards)) {
		if !table.LoadShard(d.shards[name]) {
			t.Fatalf("shard %s does not load", name)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(d.pages)) {
		if !table.LoadPage(d.pages[key]) {
			t.Fatalf("page %s does not load", key)
		}
	}
	for _, r := range d.records {
		if !table.LoadRecord(r) {
			t.Fatalf("the record of %s does not load", r.Shard)
		}
	}
	for _, revision := range slices.Sorted(maps.Keys(d.forgotten)) {
		table.LoadForgotten(d.forgotten[revision])
	}
	return table
}

func TestCandidaciesOfManyPagesSurviveRestarts(t *testing.T) {
	rng, d, table := rand.New(rand.NewPCG(1, 2)), newDisk(), NewTable(&wire.Head{})
	apply := func(c *pb.Call) {
		if refusal := table.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: c}}).GetRefusal(); refusal != nil {
			t.Fatal(refusal)
		}
	}
	want := map[string]map[string]int32{} // Priorities, by node and shard.
	for range 500 {
		node := fmt.Sprint("n", rng.IntN(3))
		if want[node] == nil || rng.IntN(30) == 0 {
			apply(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: node, IfNoneSince: new(uint64(math.MaxUint64))}}})
			want[node] = map[string]int32{}
		}
		r := &pb.StandRequest{Node: node, Incarnation: table.NodeNamed(node).Incarnation}
		for range rng.IntN(candidacy.PageSize) {
			r.Withdrawn = append(r.Withdrawn, fmt.Sprint(rng.IntN(6*candidacy.PageSize)))
			delete(want[node], r.Withdrawn[len(r.Withdrawn)-1])
		}
		for range rng.IntN(candidacy.PageSize) {
			c := &pb.Candidacy{Shard: fmt.Sprint(rng.IntN(6 * candidacy.PageSize)), Priority: rng.Int32()}
			r.Candidacies, want[node][c.Shard] = append(r.Candidacies, c), c.Priority
		}
		if apply(&pb.Call{Request: &pb.Call_Stand{Stand: r}}); rng.IntN(2) == 0 {
			continue
		}
		d.store(table.TakeChanges())
		table = d.load(t, table)
		got := map[string]map[string]int32{}
		for node := range want {
			got[node] = map[string]int32{}
		}
		for id := range table.ShardIDs {
			s := table.Shard(id)
			if s.Absent() || s.Unused() != d.shards[s.Name].OnlyKept {
				t.Fatalf("shard %s is stored as {%v}, with %d candidates and %d kept", s.Name, d.shards[s.Name], len(s.Candidates), s.KeptCount)
			}
			for _, c := range s.Candidates {
				got[table.NameOf(c.Node)][s.Name] = c.Priority
			}
		}
		if !maps.EqualFunc(got, want, maps.Equal) {
			t.Fatalf("after a restart the candidacies are %v, want %v", got, want)
		}
	}
}
