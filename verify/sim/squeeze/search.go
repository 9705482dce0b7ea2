package squeeze

import (
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Search runs seeds from first on, on every core, and returns their results in order. Unless told to keep going it
// begins none after a failure, so the first is the same on any machine.
func Search(first uint64, runs int, nodes int, keepGoing bool) []*Result {
	results := make([]*Result, runs)
	var failed atomic.Bool
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for n := 0; n < runs && (keepGoing || !failed.Load()); n++ {
		workers.Go(func() error {
			results[n] = Run(Draw(first+uint64(n), nodes), nil, "")
			if len(results[n].Broken) > 0 {
				failed.Store(true)
			}
			return nil
		})
	}
	_ = workers.Wait() // None returns an error.
	return slices.DeleteFunc(results, func(r *Result) bool { return r == nil })
}
