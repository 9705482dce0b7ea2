package judge

import (
	"math"
	"slices"

	"tenure/verify/history"
)

// A Spread says how evenly the up nodes held the shards at one moment.
type Spread struct {
	Least, Most           int
	Mean                  float64
	LeastShare, MostShare float64
	// OffShare is the furthest that any node was from its fair share, as a fraction of it. OffMean is the same for the plain
	// mean, which a node with few replicas cannot reach.
	OffShare, OffMean float64
}

// A census counts the shards of each node at one moment. One that is changing hands counts for its last holder.
type census struct {
	at   history.Time
	held map[int32]int
}

func (c *census) add(holdings []holding) {
	for _, h := range slices.Backward(holdings) {
		if h.from <= c.at {
			c.held[h.node]++
			return
		}
	}
}

// censuses returns one for the start and one for the end of the timeline's last rebalance, if it has one. The end of one
// that never ended is that of the run.
func (r *run) censuses(events []Event) []census {
	for _, e := range slices.Backward(events) {
		if e.Do == "rebalance" {
			return []census{{min(e.Fired, r.period.to-1), map[int32]int{}}, {min(e.Ended, r.period.to-1), map[int32]int{}}}
		}
	}
	return nil
}

func (l *leaseFigures) spread(c census) *Spread {
	var shards [][]int32
	for shard := range int32(len(l.replicas)) {
		up := slices.DeleteFunc(slices.Clone(l.replicas[shard]), func(n int32) bool { return !l.node(n).up.has(c.at) })
		if len(up) > 0 {
			shards = append(shards, up)
		}
	}
	return spreadOf(c.held, shards)
}

func spreadOf(held map[int32]int, shards [][]int32) *Spread {
	shares := fairShares(shards)
	s := &Spread{Least: math.MaxInt, LeastShare: math.MaxFloat64, Mean: float64(len(shards)) / float64(len(shares))}
	for node, share := range shares {
		load := float64(held[node])
		s.Least, s.Most = min(s.Least, held[node]), max(s.Most, held[node])
		s.LeastShare, s.MostShare = min(s.LeastShare, share), max(s.MostShare, share)
		s.OffShare = max(s.OffShare, math.Abs(load-share)/share)
		s.OffMean = max(s.OffMean, math.Abs(load-s.Mean)/s.Mean)
	}
	return s
}

// fairShares returns each node's load if shards could be divided among their replicas, and were divided as evenly as possible.
// It owes nothing to the system's planner: each shard in turn is poured into its lightest replicas, until nothing changes.
func fairShares(shards [][]int32) map[int32]float64 {
	var loads []float64
	parts := make([][]float64, len(shards))
	for i, replicas := range shards {
		parts[i] = make([]float64, len(replicas))
		loads = append(loads, make([]float64, max(0, int(slices.Max(replicas))+1-len(loads)))...)
	}
	for change := 1.0; change > 1e-4; {
		change = 0
		for i, replicas := range shards {
			change = max(change, pour(loads, replicas, parts[i]))
		}
	}
	shares := map[int32]float64{}
	for node, load := range loads {
		if load > 0 {
			shares[int32(node)] = load
		}
	}
	return shares
}

// pour divides one shard anew, and returns the most by which a replica's part has changed.
func pour(loads []float64, replicas []int32, parts []float64) (change float64) {
	floors := make([]float64, 0, 8)
	for i, n := range replicas {
		loads[n] -= parts[i]
		floors = append(floors, loads[n])
	}
	slices.Sort(floors)
	level, volume := math.Inf(1), 1.0
	for i, floor := range floors {
		volume += floor
		level = min(level, volume/float64(i+1))
	}
	for i, n := range replicas {
		part := max(0, level-loads[n])
		change = max(change, math.Abs(part-parts[i]))
		parts[i] = part
		loads[n] += part
	}
	return change
}
