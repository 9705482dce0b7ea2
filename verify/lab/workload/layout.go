package workload

import (
	"fmt"
	"maps"
	"slices"
)

// Positions says what the nodes tell of their replicas.
type Positions string

const (
	NoPositions Positions = ""       // They have no replicas that could lag.
	Bare        Positions = "bare"   // An offset.
	Epochs      Positions = "epochs" // An epoch and an offset.
	Quorum      Positions = "quorum" // The same, and a write is confirmed only when a majority of the replicas has it.
)

// Copies is how many replicas have each confirmed write under a quorum, and is otherwise zero.
func (w *Workload) Copies() int {
	if w.Positions != Quorum {
		return 0
	}
	return w.Replicas/2 + 1
}

// Zones returns the ranges over which each shard's replicas are spread. Without Spread there is only one.
func (w *Workload) Zones() []Range {
	zones := make([]Range, 1)
	if w.Spread {
		zones = make([]Range, w.Replicas)
	}
	for i := range zones {
		zones[i] = Range{0, w.Nodes - 1}.Part(i, len(zones))
	}
	return zones
}

// Part returns the i-th of n even parts.
func (r Range) Part(i, n int) Range {
	return Range{r.First + r.Len()*i/n, r.First + r.Len()*(i+1)/n - 1}
}

// Divide cuts the nodes at the borders of the groups, and of some other ranges.
func (w *Workload) Divide(others ...Range) (pieces []Range) {
	borders := []int{0, w.Nodes}
	for _, r := range slices.AppendSeq(slices.Clone(others), maps.Values(w.Groups)) {
		borders = append(borders, r.First, r.Last+1)
	}
	slices.Sort(borders)
	borders = slices.Compact(borders)
	for i, first := range borders[:len(borders)-1] {
		pieces = append(pieces, Range{first, borders[i+1] - 1})
	}
	return pieces
}

// hasPeers reports whether the replicas of a shard deal with each other.
func (w *Workload) hasPeers() bool { return w.Positions != NoPositions || w.Failsafe }

// Share returns the nodes of one of the fleet's machines. Nodes that replicate, or promise, do so within their machine, which therefore has
// a part of every group and every zone.
func (w *Workload) Share(part, parts int) (share []Range) {
	if !w.hasPeers() {
		return []Range{Range{0, w.Nodes - 1}.Part(part, parts)}
	}
	for _, piece := range w.Divide(w.Zones()...) {
		share = append(share, piece.Part(part, parts))
	}
	return slices.DeleteFunc(share, func(r Range) bool { return r.Len() == 0 })
}

// Pools returns, for each set of nodes that can replicate with each other, its nodes in each zone.
func (w *Workload) Pools() [][][]int32 {
	pools, zones := make([][][]int32, 1), w.Zones()
	if w.hasPeers() {
		pools = make([][][]int32, max(w.Parts, 1))
	}
	for part := range pools {
		pools[part] = make([][]int32, len(zones))
		for _, r := range w.Share(part, len(pools)) {
			for node := r.First; node <= r.Last; node++ {
				zone := slices.IndexFunc(zones, func(z Range) bool { return z.Has(node) })
				pools[part][zone] = append(pools[part][zone], int32(node))
			}
		}
	}
	if w.Failsafe {
		return w.circles(pools)
	}
	return pools
}

// CheckPools refuses a fleet that has too many machines for each to have whole shards.
func (w *Workload) CheckPools() error {
	for _, pool := range w.Pools() {
		if slices.ContainsFunc(pool, func(zone []int32) bool { return len(zone) < w.Replicas/len(pool) }) {
			return fmt.Errorf("%d nodes are too few for each of %d parts to have all the replicas of a shard; use fewer parts", w.Nodes, w.Parts)
		}
	}
	return nil
}
