package sim

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// A Failure is a seed that broke a promise.
type Failure struct {
	Seed uint64
	Err  error
}

// Search runs seeds from first on, on every core, and returns the failures in order of seed. Unless
// told to keep going it begins none after a failure, so the first is the same on any machine.
func Search(first uint64, runs int, keepGoing bool) (total Tally, failures []Failure) {
	var (
		begun   atomic.Int64
		failed  atomic.Bool
		mu      sync.Mutex
		workers sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for keepGoing || !failed.Load() {
				n := begun.Add(1) - 1
				if n >= int64(runs) {
					return
				}
				tally, err := Run(first+uint64(n), nil, false)
				mu.Lock()
				if total.add(tally); err != nil {
					failures = append(failures, Failure{first + uint64(n), err})
					failed.Store(true)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return total, failures
}
