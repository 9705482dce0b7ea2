package sim

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
)

// A Failure is a seed that broke a promise.
type Failure struct {
	Seed uint64
	Err  error
}

func (f Failure) Error() string {
	return fmt.Sprintf("seed %d: %v\nreplay it with: tenure-lab sim --seed %d", f.Seed, f.Err, f.Seed)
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

// Command is `tenure-lab sim`.
type Command struct {
	Seed      uint64 `default:"1" help:"The first seed."`
	Runs      int    `default:"1" help:"How many seeds to run. A single one prints its trace."`
	KeepGoing bool   `help:"Go on after a seed has failed."`
	Verbose   bool   `help:"Put every envelope and every renewal in the trace."`
}

// Runs make much garbage and keep almost nothing, so collecting only at this size saves a third of the time.
const heapBytes = 512 << 20

// Execute returns the first failure.
func (c *Command) Execute(out io.Writer) error {
	if c.Runs == 1 {
		if _, err := Run(c.Seed, out, c.Verbose); err != nil {
			return Failure{c.Seed, err}
		}
		return nil
	}
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(heapBytes)
	tally, failures := Search(c.Seed, c.Runs, c.KeepGoing)
	tally.Print(out)
	if len(failures) == 0 {
		fmt.Fprintln(out, "no promise was broken")
		return nil
	}
	for _, f := range failures {
		fmt.Fprintf(out, "seed %d: %v\n", f.Seed, f.Err)
	}
	return failures[0]
}
