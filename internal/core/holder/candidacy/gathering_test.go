package candidacy

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestAGatheringKeepsTheLatestForEachShardInBoundedRoom(t *testing.T) {
	const shards = 50
	var g gathering[int]
	rng, want := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	for i := range 10 * pb.MaxShards {
		shard := fmt.Sprint(rng.IntN(shards))
		g.add(shard, i)
		want[shard] = i
		if len(g.items) > 2*pb.MaxShards {
			t.Fatalf("%d items are kept for %d shards", len(g.items), shards)
		}
		if rng.IntN(3*pb.MaxShards) == 0 {
			for shard, item := range g.take {
				if item != want[shard] {
					t.Fatalf("shard %s has %d, and its latest is %d", shard, item, want[shard])
				}
				delete(want, shard)
				break
			}
		}
	}
	if got := maps.Collect(g.take); !maps.Equal(got, want) || !g.empty() {
		t.Fatalf("it had %v; want %v", got, want)
	}
}
