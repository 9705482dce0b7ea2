// Mutants shows that the tests can fail. It plants each bug, one to a build, and requires that the bug is found.
// Run it from the root of the repository:
//
//	go run ./verify/mutants                        every bug
//	go run ./verify/mutants early-vote guards      by name, or by directory
//	go run ./verify/mutants internal/core/lease    those that are planted in a file or folder
//	go run ./verify/mutants -since main            those that are planted or described in a file that this branch has changed
//
// A bug is a file with a description and then edits, which `go build -overlay` applies without touching the source:
//
//	@@ internal/core/lease/leaderstate.go
//	-lines that occur exactly once in that file
//	+the lines to put in their place
//
// A description may name tests, each of which must fail with the bug:
//
//	Stories: SCRIPT...         of package replica
//	Tests: PACKAGE TEST...     as in "Tests: internal/storage/raftlog TestTrim"; one line for each package
//
// Its directory says what else must find it:
//
//	bugs/      the simulator's ordinary search
//	squeezes/  the search of package squeeze
//	guards/    nothing else
//	host/      nothing else, since power cuts run on the real clock and find a bug only by chance. `-only cuts NAME` tries them
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	simSeeds      = flag.Uint64("runs", 30_000, "how many seeds the simulator tries before a bug counts as missed")
	squeezeSeeds  = flag.Uint64("squeezes", 40, "how many squeezes are tried before a bug counts as missed")
	powercutSeeds = flag.Int("cuts", 200, "how many seeds of power cuts are tried before a bug counts as missed")
	only          = flag.String("only", "", "hunt only by the `means` named: simulated (searches and tests with no real clock), timed (other tests), tests, searches, or cuts (whatever tests a bug names)")
	since         = flag.String("since", "", "hunt only the bugs in files that have changed since this branch left `commit`")
	record        = flag.Bool("record", false, "note in "+seedsFile+" the seeds that found bugs, which later hunts try first")
)

// errLater leaves a bug to the next hunter.
var errLater = errors.New("not found yet")

// A hunter returns how it found a bug, or why it did not.
type hunter struct {
	find  func(*bug) (how string, err error)
	cores int // That one hunt keeps busy, about.
}

// A pack hunts the bugs of one kind.
type pack struct {
	means   []string
	hunts   func(*bug) bool
	hunters []hunter
}

func packs(lucky *seeds) []pack {
	if *only == "cuts" {
		return []pack{{[]string{"cuts"}, (*bug).isOfTheHost, []hunter{{cutPower, powercutCores}}}}
	}
	return []pack{
		{[]string{"timed", "tests"}, (*bug).namesTimedTests, testHunters(timedCores)},
		{[]string{"simulated", "tests"}, (*bug).namesOnlySimulatedTests, testHunters(1)},
		{[]string{"simulated", "searches"}, (*bug).isForSimulator, simulator.hunters(lucky)},
		{[]string{"simulated", "searches"}, (*bug).isForSqueezes, squeezer.hunters(lucky)},
	}
}

func main() {
	flag.Parse()
	log.SetFlags(0)
	bugs, err := readBugs(".")
	if err != nil {
		log.Fatal(err)
	}
	if bugs, err = choose(bugs, flag.Args()); err != nil {
		log.Fatal(err)
	}
	if *since != "" {
		if bugs, err = changedSince(bugs, *since); err != nil {
			log.Fatal(err)
		} else if len(bugs) == 0 {
			log.Print("no bug is planted in what has changed")
			return
		}
	}
	lucky, err := readSeeds(seedsFile)
	if err != nil {
		log.Fatal(err)
	}
	var hunted int
	var found atomic.Int64
	// One kind after another: the simulator would starve the power cuts, which run on the real clock.
	for _, p := range packs(lucky) {
		if *only != "" && !slices.Contains(p.means, *only) {
			continue
		}
		quarry := slices.DeleteFunc(slices.Clone(bugs), func(b *bug) bool { return !p.hunts(b) })
		hunted += len(quarry)
		for _, h := range p.hunters {
			quarry = h.huntAll(quarry, &found)
		}
	}
	if *record {
		if err := lucky.write(seedsFile); err != nil {
			log.Fatal(err)
		}
	}
	log.Printf("%d of %d hunts found their bug", found.Load(), hunted)
	if int(found.Load()) != hunted || hunted == 0 {
		log.Fatal("FAIL")
	}
}

// huntAll counts the bugs that it finds, and returns those that it leaves for later.
func (h hunter) huntAll(bugs []*bug, found *atomic.Int64) []*bug {
	later := make([]*bug, len(bugs))
	var hunts errgroup.Group
	hunts.SetLimit(max(1, runtime.GOMAXPROCS(0)/h.cores))
	for i, b := range bugs {
		hunts.Go(func() error {
			began := time.Now()
			how, err := h.find(b)
			switch {
			case errors.Is(err, errLater):
				later[i] = b
				return nil
			case err != nil:
				how = fmt.Sprint("NOT FOUND: ", err)
			default:
				found.Add(1)
			}
			fmt.Printf("%-36s %4.0f s  %s\n", b.name, time.Since(began).Seconds(), how)
			return nil
		})
	}
	_ = hunts.Wait() // A miss does not stop the rest.
	return slices.DeleteFunc(later, func(b *bug) bool { return b == nil })
}
