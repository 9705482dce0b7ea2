package judge

import (
	"math"
	"slices"
	"testing"
)

func TestAFairShareIsWhatANodesReplicasAllow(t *testing.T) {
	// Node 0 can have only 2 of the 32 shards, and node 3 gets its share only if node 2 takes from node 1.
	shards := slices.Concat(slices.Repeat([][]int32{{0, 1}}, 2), slices.Repeat([][]int32{{1, 2}}, 18), slices.Repeat([][]int32{{2, 3}}, 12))
	got := spreadOf(map[int32]int{0: 2, 1: 13, 2: 9, 3: 8}, shards)
	have, want := []float64{got.Mean, got.LeastShare, got.MostShare, got.OffShare, got.OffMean}, []float64{8, 2, 10, 0.3, 0.75}
	if !slices.EqualFunc(have, want, func(a, b float64) bool { return math.Abs(a-b) < 0.01 }) {
		t.Errorf("got %+v, want %v", got, want)
	}
}
