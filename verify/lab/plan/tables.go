package plan

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/verify/lab/workload"
)

// Save writes the plan's tables for Open, in the machine's own layout.
func (p *Plan) Save(path string) error { return os.WriteFile(path, p.tables, 0o644) }

// Open returns the plan that was saved for w. For 2 million shards the tables take a second to make and fill 56 MB, so
// the processes of one machine map a single copy. The mapping lasts as long as the process.
func Open(w *workload.Workload, path string) (*Plan, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	tables, err := unix.Mmap(int(f.Fd()), 0, tableBytes(w), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return layOut(w, &Arena{Memory: tables}), nil
}

// An Arena is one block of memory, from which tables are cut in turn. With no memory it only adds up their sizes.
type Arena struct {
	Memory []byte
	Used   int
}

// Cut takes the next table. T must have no pointers.
func Cut[T any](a *Arena, n int) []T {
	const alignment = 8
	from := a.Used
	a.Used += (n*int(unsafe.Sizeof(*new(T))) + alignment - 1) / alignment * alignment
	if a.Memory == nil {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&a.Memory[from])), n)
}

func tableBytes(w *workload.Workload) int {
	var sizes Arena
	layOut(w, &sizes)
	return sizes.Used
}

// layOut makes a plan whose tables are whatever the arena holds.
func layOut(w *workload.Workload, a *Arena) *Plan {
	p := &Plan{Workload: w, Keys: w.KeysPerShard(), tables: a.Memory, popularity: map[int]popularity{}}
	p.sizes = weigh(len(w.ValueBytes), func(i int) float64 { return w.ValueBytes[i].Weight })
	p.Districts = p.districts()
	p.replicas = Cut[int32](a, w.Shards*w.Replicas)
	loads := []Load{LoadUnder(w, nil)}
	for _, e := range w.Timeline {
		if e.Override.KeySkew != nil {
			loads = append(loads, LoadUnder(w, []*workload.Event{e}))
		}
	}
	for _, l := range loads {
		p.popularity[l.Shuffle] = popularity{shards: cutZipf(a, w.Shards, l.KeySkew), keys: cutZipf(a, p.Keys, l.KeySkew)}
	}
	p.nodes = cutZipf(a, w.Nodes, w.PlacementSkew)
	return p
}

// weights are running totals.
type weights []float64

func weigh(n int, weight func(int) float64) weights { return make(weights, n).fill(weight) }

func (w weights) fill(weight func(int) float64) weights {
	total := 0.0
	for i := range w {
		total += weight(i)
		w[i] = total
	}
	return w
}

func (w weights) total() float64 { return w[len(w)-1] }

// draw turns an even fraction into an index that is as likely as its weight.
func (w weights) draw(fraction float64) int { return w.drawWithin(0, len(w)-1, fraction) }

// drawWithin is draw, for an index that is known to be from first to last.
func (w weights) drawWithin(first, last int, fraction float64) int {
	x := fraction * w.total()
	return first + sort.Search(last-first, func(i int) bool { return w[first+i] > x })
}

// A zipf draws ranks. Unlike the standard library's, it takes exponents of one and below.
type zipf struct {
	exponent float64
	weights  weights
	ranked   []int32 // What has each rank.
	// guide has the rank that is drawn at each of some even steps from 0 to 1, since a search of all the weights would miss
	// the cache at every turn. The number of steps is a power of two, so that no rounding puts a fraction in the wrong one.
	guide []int32
}

func cutZipf(a *Arena, n int, exponent float64) zipf {
	return zipf{exponent, Cut[float64](a, n), Cut[int32](a, n), Cut[int32](a, 1<<bits.Len(uint(n))+1)}
}

func (z zipf) fill(rng *rand.Rand) {
	z.weights.fill(func(i int) float64 { return math.Pow(float64(i+1), -z.exponent) })
	for rank, i := range rng.Perm(len(z.ranked)) {
		z.ranked[rank] = int32(i)
	}
	z.fillGuide()
}

// ranks is the inverse of ranked.
func (z zipf) ranks() []int {
	ranks := make([]int, len(z.ranked))
	for rank, one := range z.ranked {
		ranks[one] = rank
	}
	return ranks
}

// among returns a zipf that draws only the given ones, with the weights that their ranks have here.
func (z zipf) among(some []int32, ranks []int) zipf {
	part := zipf{ranked: slices.SortedFunc(slices.Values(some), func(a, b int32) int { return ranks[a] - ranks[b] })}
	part.weights = weigh(len(some), func(i int) float64 { return math.Pow(float64(ranks[part.ranked[i]]+1), -z.exponent) })
	part.guide = make([]int32, 1<<bits.Len(uint(len(some)))+1)
	part.fillGuide()
	return part
}

func (z zipf) fillGuide() {
	for step := range z.guide {
		z.guide[step] = int32(z.weights.draw(float64(step) / float64(len(z.guide)-1)))
	}
}

func (z zipf) draw(fraction float64) (rank int) {
	step := int(fraction * float64(len(z.guide)-1))
	return z.weights.drawWithin(int(z.guide[step]), int(z.guide[step+1]), fraction)
}
