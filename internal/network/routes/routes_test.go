package routes

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// draw returns so many shards, a tenth of them vacant, on so many nodes.
func draw(dice *rand.Rand, shards, nodes int) map[string]Route {
	all := map[string]Route{}
	for i := range shards {
		node := dice.IntN(nodes)
		route := Route{fmt.Sprint("nöde", node/2), []string{"", "10.0.0.1:5432"}[node%2], 1 + dice.Uint64()>>dice.IntN(64)}
		if dice.IntN(10) == 0 {
			route = Route{}
		}
		all[fmt.Sprint("db", i%7, "/", i)] = route
	}
	return all
}

func pageOf(all map[string]Route) []byte {
	w := &Writer{}
	for _, shard := range slices.Sorted(maps.Keys(all)) {
		w.Add([]byte(shard), []byte(all[shard].Node), []byte(all[shard].Address), all[shard].Token)
	}
	return w.Page()
}

func TestAPageGivesBackWhatWasAdded(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, size := range [][2]int{{0, 1}, {1, 1}, {50, 3}, {1000, 700}, {PageShards, 1}, {PageShards, 1 << 30}} {
		want, got := draw(dice, size[0], size[1]), map[string]Route{}
		if err := Read(pageOf(want), func(shard string, r Route) { got[shard] = r }); err != nil || !maps.Equal(got, want) {
			t.Errorf("%d shards on %d nodes come back as %d, or differ: %v", size[0], size[1], len(got), err)
		}
	}
}

func TestAPageThatIsCutShortIsMalformed(t *testing.T) {
	page := pageOf(draw(rand.New(rand.NewPCG(1, 2)), 100, 10))
	for length := range page {
		if err := Read(page[:length], func(string, Route) {}); err != ErrMalformed {
			t.Errorf("%d bytes of %d: %v", length, len(page), err)
		}
	}
}

func FuzzNoPageYieldsMoreThanAPageHolds(f *testing.F) {
	for _, shards := range []int{0, 3, 100} {
		f.Add(pageOf(draw(rand.New(rand.NewPCG(1, 2)), shards, 10)))
	}
	f.Fuzz(func(t *testing.T, page []byte) {
		shards, text := 0, 0
		_ = Read(page, func(shard string, _ Route) {
			shards++
			text += len(shard)
		})
		if shards > PageShards || text > 3*maxColumn {
			t.Errorf("it has %d shards, whose names take %d bytes", shards, text)
		}
	})
}

func TestATableAgreesWithAMap(t *testing.T) {
	dice, table, want := rand.New(rand.NewPCG(1, 2)), &Table{}, map[string]Route{}
	for _, shards := range []int{0, 5, 5 * blockEntries, 3 * blockEntries} {
		for shard, route := range draw(dice, shards, 50) {
			table.Set(shard, route)
			want[shard] = route
		}
		for shard, route := range want {
			if got := table.Get(shard); got != route {
				t.Fatalf("%s has %v; want %v", shard, got, route)
			}
		}
		maps.DeleteFunc(want, func(_ string, r Route) bool { return r.Token == 0 })
		if !maps.Equal(maps.Collect(table.All()), want) || table.Len() != len(want) || table.Get("absent") != (Route{}) {
			t.Fatalf("it has %d shards of %d, or they differ", table.Len(), len(want))
		}
	}
}

func TestATableDoesNotGrowWithShardsAndNodesThatHaveGone(t *testing.T) {
	table, kept := &Table{}, Route{"n", "a", 1}
	table.Set("kept", kept)
	for i := range 20 * blockEntries {
		name := fmt.Sprint(i)
		table.Set(name, Route{Node: name, Token: 2})
		table.Set(name, Route{})
		table = table.Tidied()
	}
	if table.Get("kept") != kept || table.entries+len(table.holders) > 2*blockEntries {
		t.Errorf("it has %v, among %d entries and %d holders", table.Get("kept"), table.entries, len(table.holders))
	}
}
