package history

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// A Thinning makes a record small enough to collect from many machines. It drops requests that
// succeeded quickly and that no check needs, and leaves a histogram of their waits. What remains:
//
//   - every acquire, release and probe, all news, and every request that was slow, late, merged or unsuccessful;
//   - the first and last of each unbroken run of renewals, the first carrying the Attempt of the last,
//     so that who held what when is exact;
//   - the last write under each token, which is the one that could have got past the fence;
//   - every write, read and lookup of the sampled shards, and the final lookup of the others;
//   - the heartbeats that may be a node's first after it came up, and all that keep leases.
//
// Every machine of a run must use the same Seed and OneIn.
type Thinning struct {
	Seed uint64
	// OneIn is how many shards there are for each one sampled.
	OneIn int
	// TTL is the workload's lease ttl.
	TTL time.Duration
}

const (
	// quick is the longest wait that may be folded. No limit or steady_s is as low.
	quick = 100 * time.Millisecond
	// A fold spans at least a second, and then as long as it takes to gather foldOps, up to foldSpan.
	foldOps  = 1000
	foldSpan = 10 * time.Second
	// bucketsPerDoubling makes a folded wait at most 9% longer than it was.
	bucketsPerDoubling = 8
	// A heartbeat is kept if it ends a silence, in case the node was down, and otherwise now and then.
	heartbeatSilence = time.Second
	heartbeatEvery   = 10 * time.Second
)

func (t Thinning) String() string {
	return fmt.Sprintf("The record was thinned. Holdings, grants, releases, fencing and every wait over %v are exact. "+
		"Reads were checked on one shard in %d. Shorter waits come from histograms, which round up by at most 9%% "+
		"and include nodes that were not yet healthy; the tool's own delay is exact only over %v.", quick, t.OneIn, Late)
}

func (t Thinning) samples(shard int32) bool {
	return rand.NewPCG(t.Seed, uint64(shard)).Uint64()%uint64(max(t.OneIn, 1)) == 0
}

// KeepsMetadata reports whether the record has all of a shard's writes, so that its reads can be checked.
func (n *Notes) KeepsMetadata(shard int32) bool {
	for i, t := range n.Thinnings {
		if (i == 0 || t != n.Thinnings[i-1]) && !t.samples(shard) {
			return false
		}
	}
	return true
}

// A Fold stands for successful requests of one kind that fell due between two times, and were dropped.
type Fold struct {
	Kind     Kind
	Shed     bool // They count as served, and are not timed.
	From, To Time
	// Counts is a histogram of their waits, from bucket number First on.
	First  int
	Counts []int64
}

// Wait is the longest wait that Counts[i] stands for.
func (f Fold) Wait(i int) time.Duration {
	return time.Duration(math.Exp2(float64(f.First+i) / bucketsPerDoubling))
}

func bucketOf(op *Op) int {
	return int(math.Ceil(math.Log2(float64(max(op.Ended-op.Due, time.Microsecond))) * bucketsPerDoubling))
}

// apply thins a part whose ops are sorted by kind, shard, node and due time.
func (t Thinning) apply(p *part, changes []NodeChange) {
	needed := make([]bool, len(p.ops))
	for from, to := 0, 0; from < len(p.ops); from = to {
		first := p.ops[from]
		for to < len(p.ops) && p.ops[to].Kind == first.Kind && p.ops[to].Shard == first.Shard && p.ops[to].Node == first.Node {
			to++
		}
		t.markNeeded(p.ops[from:to], needed[from:to], changes)
	}
	var kept []Op
	dropped := p.ops[:0] // In place, since an hour has twenty gigabytes of them.
	for i, op := range p.ops {
		switch {
		case op.Kind == Read && op.Flags&Final != 0 && !needed[i]:
		case needed[i], op.Outcome != OK, op.Flags&(Final|Merged) != 0, op.Ended-op.Due > quick, op.Sent-op.Due > Late:
			kept = append(kept, op)
		default:
			dropped = append(dropped, op)
		}
	}
	p.ops, p.Thinnings = kept, append(p.Thinnings, t)
	byClass := func(a, b Op) int { return cmp.Or(cmp.Compare(a.Flags&Shed, b.Flags&Shed), cmp.Compare(a.Kind, b.Kind)) }
	slices.SortFunc(dropped, byClass)
	for from, to := 0, 0; from < len(dropped); from = to {
		for to < len(dropped) && byClass(dropped[from], dropped[to]) == 0 {
			to++
		}
		p.Folds = append(p.Folds, fold(dropped[from:to])...)
	}
}

// markNeeded marks what the checks need among one node's requests of one kind for one shard.
func (t Thinning) markNeeded(ops []Op, needed []bool, changes []NodeChange) {
	switch kind := ops[0].Kind; {
	case kind == Heartbeat:
		markHeartbeats(ops, needed, changes)
	case kind == Renew:
		t.markRenewals(ops, needed)
	case kind == Acquire, kind == Release, kind == Probe, kind.News(), t.samples(ops[0].Shard):
		for i := range needed {
			needed[i] = true
		}
	case kind == Write:
		last := map[uint64]int{}
		for i, op := range ops {
			if j, ok := last[op.Token]; op.Outcome == OK && (!ok || op.Sent > ops[j].Sent) {
				last[op.Token] = i
			}
		}
		for _, i := range last {
			needed[i] = true
		}
	}
}

func (t Thinning) markRenewals(ops []Op, needed []bool) {
	first, last := -1, -1
	for i := range ops {
		op := &ops[i]
		if op.Outcome != OK {
			continue
		}
		needed[i] = true
		if first < 0 || op.Token != ops[first].Token || op.Ended < ops[first].Ended || op.Ended > ops[first].Attempted()+t.TTL {
			first, last = i, i
			continue
		}
		ops[first].Attempt = max(ops[first].Attempted(), op.Attempted())
		needed[last] = last == first
		last = i
	}
}

func markHeartbeats(ops []Op, needed []bool, changes []NodeChange) {
	var changed []Time
	for _, c := range changes {
		if slices.Contains(c.Nodes, ops[0].Node) {
			changed = append(changed, c.At)
		}
	}
	previous, kept := -heartbeatEvery, -heartbeatEvery
	for i, op := range ops {
		if op.Outcome != OK {
			continue
		}
		afterChange := slices.ContainsFunc(changed, func(at Time) bool { return previous < at && at <= op.Ended })
		if op.Flags&KeepsAll != 0 || afterChange || op.Ended-previous > heartbeatSilence || op.Ended-kept >= heartbeatEvery {
			needed[i], kept = true, op.Ended
		}
		previous = op.Ended
	}
}

// fold sums up ops of one kind.
func fold(ops []Op) (folds []Fold) {
	slices.SortFunc(ops, func(a, b Op) int { return int(a.Due - b.Due) })
	for len(ops) > 0 {
		n := slices.IndexFunc(ops[min(foldOps, len(ops)):], func(op Op) bool { return op.Due-ops[0].Due >= time.Second })
		if n += foldOps; n < foldOps {
			n = len(ops)
		}
		if over := slices.IndexFunc(ops[:n], func(op Op) bool { return op.Due-ops[0].Due >= foldSpan }); over >= 0 {
			n = over
		}
		buckets := make([]int, n)
		for i := range buckets {
			buckets[i] = bucketOf(&ops[i])
		}
		f := Fold{Kind: ops[0].Kind, Shed: ops[0].Flags&Shed != 0, From: ops[0].Due, To: ops[n-1].Due, First: slices.Min(buckets)}
		f.Counts = make([]int64, slices.Max(buckets)-f.First+1)
		for _, b := range buckets {
			f.Counts[b-f.First]++
		}
		folds, ops = append(folds, f), ops[n:]
	}
	return folds
}
