// Package plan turns a workload's seed into every choice of a run: which nodes have which shards, how
// long each value is, and when each request falls due.
//
// Every process of a fleet has the same plan, runs through the whole fleet's requests, and sends
// those that fall to its own nodes. So the workload's rates and skews are offered as written, wherever
// the leases move, and no process has to talk to another.
package plan

import (
	"math/rand/v2"
	"slices"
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
	routing
	lagging
)

// A Plan is the same wherever it is made from the same workload.
type Plan struct {
	*workload.Workload
	Keys int // In each shard.
	// Districts are the numbers of shards that routers follow, short of all, from the largest down. The shards are
	// cut, in order, into districts of the first size, each of those into districts of the second, and so on. The last at each level may be short.
	Districts []int32

	sizes weights

	tables     []byte             // The memory of those below.
	nodes      zipf               // For placing replicas.
	replicas   []int32            // Replicas nodes for each shard in turn.
	popularity map[int]popularity // By Load.Shuffle.
}

// A popularity says how often each shard and each key is asked for.
type popularity struct{ shards, keys zipf }

// New makes the plan for w.
func New(w *workload.Workload) *Plan {
	p := layOut(w, &Arena{Memory: make([]byte, tableBytes(w))})
	p.place()
	for shuffle, of := range p.popularity {
		ranks := p.random(ranking, uint64(shuffle))
		of.shards.fill(ranks)
		of.keys.fill(ranks)
	}
	return p
}

// place draws each shard's first replica from all the nodes. The others come from its pool, and from each of the next zones in turn.
func (p *Plan) place() {
	rng := p.random(placing, 0)
	p.nodes.fill(rng)
	ranks := p.nodes.ranks()
	peers := make([][]zipf, p.Nodes) // The zones of each node's pool, from its own on.
	for _, pool := range p.Pools() {
		var zones []zipf
		for _, nodes := range pool {
			zones = append(zones, p.nodes.among(nodes, ranks))
		}
		for i, nodes := range pool {
			turned := slices.Concat(zones[i:], zones[:i])
			for _, node := range nodes {
				peers[node] = turned
			}
		}
	}
	for replicas := range slices.Chunk(p.replicas, p.Replicas) {
		replicas[0] = p.nodes.drawOther(rng, nil)
		for i, zones := 1, peers[replicas[0]]; i < len(replicas); i++ {
			replicas[i] = zones[i%len(zones)].drawOther(rng, replicas[:i])
		}
	}
}

// drawOther draws one that is not taken.
func (z zipf) drawOther(rng *rand.Rand, taken []int32) int32 {
	// Under a steep skew, drawing again until a new one comes up could take for ever.
	rank := z.draw(rng.Float64())
	for tries := 0; slices.Contains(taken, z.ranked[rank]); tries++ {
		if rank = (rank + 1) % len(z.ranked); tries < 100 {
			rank = z.draw(rng.Float64())
		}
	}
	return z.ranked[rank]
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

// LagSeed is a number in [0, 1) that makes one replica's lag its own.
func (p *Plan) LagSeed(shard, place int32) float64 { return p.fraction(lagging, shard, place) }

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
