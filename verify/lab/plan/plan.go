// Package plan turns a workload's seed into every choice of a run: which nodes have which shards, how
// long each value is, and when each request falls due.
//
// Every process of a fleet works out the same plan, runs through the whole fleet's requests, and sends
// those that fall to its own nodes. So the workload's rates and skews are offered as written, wherever
// the leases move, and no process has to talk to another.
package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"tenure/verify/lab/workload"
)

// A purpose keeps one kind of random choice independent of the others.
type purpose uint64

const (
	placing purpose = iota
	phasing
	sizing
	ranking
	arriving
)

// A Plan is the same wherever it is made from the same workload.
type Plan struct {
	*workload.Workload
	Keys int // In each shard.

	replicas []int32 // Replicas nodes for each shard in turn.
	sizes    weights
}

// New makes the plan for w.
func New(w *workload.Workload) *Plan {
	p := &Plan{Workload: w, Keys: w.KeysPerShard()}
	p.sizes = weigh(len(w.ValueBytes), func(i int) float64 { return w.ValueBytes[i].Weight })
	p.place()
	return p
}

func (p *Plan) place() {
	rng := p.random(placing, 0)
	nodes := newZipf(p.Nodes, p.PlacementSkew, rng)
	for range p.Shards {
		start := len(p.replicas)
		for range p.Replicas {
			// Under a steep skew, drawing again until a new node comes up could take for ever.
			rank := nodes.draw(rng.Float64())
			for tries := 0; slices.Contains(p.replicas[start:], nodes.ranked[rank]); tries++ {
				if rank = (rank + 1) % p.Nodes; tries < 100 {
					rank = nodes.draw(rng.Float64())
				}
			}
			p.replicas = append(p.replicas, nodes.ranked[rank])
		}
	}
}

// NodesOf returns the nodes that have a replica of the shard.
func (p *Plan) NodesOf(shard int32) []int32 {
	return p.replicas[int(shard)*p.Replicas:][:p.Replicas]
}

// ShardsOf returns the shards of each node in r, in order.
func (p *Plan) ShardsOf(r workload.Range) [][]int32 {
	shards := make([][]int32, r.Len())
	for i, node := range p.replicas {
		if r.Has(int(node)) {
			shards[int(node)-r.First] = append(shards[int(node)-r.First], int32(i/p.Replicas))
		}
	}
	return shards
}

// Size is the length of every value that a key is given, so that overwrites keep the state's size.
func (p *Plan) Size(shard, key int32) int {
	return p.ValueBytes[p.sizes.draw(p.fraction(sizing, shard, key))].Bytes
}

// HeartbeatPhase is when, within each heartbeat interval, a node's heartbeat falls due.
func (p *Plan) HeartbeatPhase(node int32) time.Duration {
	return p.phase(node, -1) % p.HeartbeatInterval
}

// RenewPhase is when, within each renewal interval, a node's lease of a shard falls due. Renewals that
// are aligned by node meet one of its heartbeats, if the one interval is a multiple of the other.
func (p *Plan) RenewPhase(node, shard int32) time.Duration {
	switch p.RenewAlign {
	case workload.AlignFleet:
		node, shard = -1, -1
	case workload.AlignNode:
		shard = -1
	}
	return p.phase(node, shard) % p.RenewInterval
}

// phase is a time so long that its remainder by any interval is as good as even.
func (p *Plan) phase(node, shard int32) time.Duration {
	return time.Duration(p.fraction(phasing, node, shard) * (1 << 53))
}

func (p *Plan) random(why purpose, n uint64) *rand.Rand {
	return rand.New(rand.NewPCG(p.Seed, mix(uint64(why)<<56|n)))
}

// fraction is a number in [0, 1) that depends only on its arguments and the seed.
func (p *Plan) fraction(why purpose, a, b int32) float64 {
	return float64(mix(mix(p.Seed+uint64(why))^uint64(uint32(a))<<32^uint64(uint32(b)))>>11) / (1 << 53)
}

// mix is the SplitMix64 hash.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// weights are running totals.
type weights []float64

func weigh(n int, weight func(int) float64) weights {
	w, total := make(weights, n), 0.0
	for i := range w {
		total += weight(i)
		w[i] = total
	}
	return w
}

func (w weights) total() float64 { return w[len(w)-1] }

// draw turns an even fraction into an index that is as likely as its weight.
func (w weights) draw(fraction float64) int {
	x := fraction * w.total()
	return sort.Search(len(w)-1, func(i int) bool { return w[i] > x })
}

// A zipf draws ranks. Unlike the standard library's, it takes exponents of one and below.
type zipf struct {
	weights
	ranked []int32 // What has each rank.
}

func newZipf(n int, exponent float64, rng *rand.Rand) zipf {
	z := zipf{weigh(n, func(i int) float64 { return math.Pow(float64(i+1), -exponent) }), make([]int32, n)}
	for rank, i := range rng.Perm(n) {
		z.ranked[rank] = int32(i)
	}
	return z
}
