package sim

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// Period is how far apart the seeds are that Run plays in the same variants.
const Period = 20

// Kin is how far apart the seeds are that also draw the same knobs and the same number of servers, and only then go their own ways.
const Kin = 1_000_000_000

// A Failure is a seed that broke a promise.
type Failure struct {
	Seed uint64
	Err  error
}

// Search runs seeds from first on, step apart, on every core, and returns the failures in order of seed. Unless
// told to keep going it begins none after a failure, so the first is the same on any machine.
func Search(first, step uint64, runs int, keepGoing bool) (total Tally, failures []Failure) {
	var mu sync.Mutex
	onEveryCore(runs, func(n int) (more bool) {
		seed := first + step*uint64(n)
		tally, err := Run(seed, nil, false)
		mu.Lock()
		defer mu.Unlock()
		total.add(tally)
		if err != nil {
			failures = append(failures, Failure{seed, err})
		}
		return keepGoing || failures == nil
	})
	slices.SortFunc(failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return total, failures
}

// Digests returns a hash of each seed's whole trace, every envelope included. A change to the code that
// leaves them all as they were has changed no behaviour that the simulator reaches.
func Digests(first, step uint64, runs int) []uint64 {
	digests := make([]uint64, runs)
	onEveryCore(runs, func(n int) (more bool) {
		trace := fnv.New64a()
		_, err := Run(first+step*uint64(n), trace, true)
		fmt.Fprint(trace, err)
		digests[n] = trace.Sum64()
		return true
	})
	return digests
}

// onEveryCore begins runs 0, 1, 2... in order, until there are enough or one of them wants no more.
func onEveryCore(runs int, run func(n int) (more bool)) {
	var begun atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := begun.Add(1) - 1; n < int64(runs); n = begun.Add(1) - 1 {
				if !run(int(n)) {
					return
				}
			}
		})
	}
	workers.Wait()
}
