package lease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestShardsAreFoundByNameAsTheyComeAndGo(t *testing.T) {
	table := New(0, nil)
	rng := rand.New(rand.NewPCG(1, 1))
	want := map[string]ShardID{}
	all := make([]string, 5000)
	for i := range all {
		all[i] = fmt.Sprint("shard-", i)
	}
	for round := range 40 {
		for range 1 + round*50 {
			name := all[rng.IntN(len(all))]
			if id := want[name]; id != 0 {
				table.RemoveShard(id)
				delete(want, name)
			} else {
				want[name] = table.AddShard(name)
			}
		}
		for i, id := range table.ShardsNamed(all) {
			if name := all[i]; id != want[name] || table.ShardNamed(name) != id {
				t.Fatalf("%s is shard %d, but is found as %d and as %d", name, want[name], id, table.ShardNamed(name))
			}
		}
		if table.names.Len() != len(want) {
			t.Fatalf("%d shards are counted as %d", len(want), table.names.Len())
		}
	}
}

func TestNamesWithOneHashAreToldApart(t *testing.T) {
	table := New(0, nil)
	byHash := map[uint32]string{}
	var first, second string
	for i := 0; first == ""; i++ {
		second = fmt.Sprint("shard-", i)
		first = byHash[table.names.Hash(second)]
		byHash[table.names.Hash(second)] = second
	}
	a := table.AddShard(first)
	if got := table.ShardsNamed([]string{first, second}); got[0] != a || got[1] != 0 {
		t.Fatalf("with only shard %d there, the two names find %v", a, got)
	}
	b := table.AddShard(second)
	if got := table.ShardsNamed([]string{first, second}); got[0] != a || got[1] != b || a == b {
		t.Fatalf("the two names are of shards %d and %d, and find %v", a, b, got)
	}
}

func TestWhatIsForeseenOfAnAcceptCannotChangeItsShards(t *testing.T) {
	table := New(0, nil)
	a, b, gone := table.AddShard("a"), table.AddShard("b"), table.AddShard("gone")
	table.RemoveShard(gone)
	for _, foreseen := range [][]ShardID{nil, {a}, {a, b, a, gone}, {b, a, gone, a}, {0, b, 0, 0}} {
		got := table.ShardsAccepted(&Node{observed: observed{Foreseen: slices.Clone(foreseen)}}, []string{"a", "b", "gone", ""})
		if want := []ShardID{a, b, 0, 0}; !slices.Equal(got, want) {
			t.Errorf("with %v foreseen the shards are %v, want %v", foreseen, got, want)
		}
	}
}
