// Mutants shows that the tests can fail. It plants each bug, one to a build, and requires that the bug is found.
// Run it from the root of the repository, with the names of some bugs or directories, or with none.
//
// A bug is a file with a description and then edits, which `go build -overlay` applies without touching the source:
//
//	@@ internal/core/lease/office.go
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
//	host/      the ordinary search of package powercut, unless it names tests
//	guards/    nothing else
package main

import (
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
	simSeeds      = flag.Int("runs", 30_000, "how many seeds the simulator tries before a bug counts as missed")
	squeezeSeeds  = flag.Int("squeezes", 40, "how many squeezes are tried before a bug counts as missed")
	powercutSeeds = flag.Int("cuts", 200, "how many seeds of power cuts are tried before a bug counts as missed")
	// It gains the time of the searches, which was not measured. It is off because only those show that the searches still find bugs. Turn it
	// on after changing a story or a test. There is no journal entry.
	namedOnly = flag.Bool("stories", false, "run only the named stories and tests, and leave out the searches")
)

// A hunter returns how it found a bug, or why it did not.
type hunter struct {
	hunts func(*bug) bool
	find  func(*bug) (how string, err error)
	cores int // That one hunt keeps busy, about.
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
	// One kind after another: the simulator would starve the power cuts, which run on the real clock.
	hunters := []hunter{{(*bug).namesTests, failNamedTests, 1}}
	if !*namedOnly {
		hunters = append(hunters,
			hunter{(*bug).isForSimulator, simulate, 2}, hunter{(*bug).isForSqueezes, squeezeServers, 4}, hunter{(*bug).isForPowerCuts, cutPower, powercutCores})
	}
	hunted, missed := 0, 0
	for _, h := range hunters {
		quarry := slices.DeleteFunc(slices.Clone(bugs), func(b *bug) bool { return !h.hunts(b) })
		hunted += len(quarry)
		missed += h.huntAll(quarry)
	}
	log.Printf("%d of %d hunts found their bug", hunted-missed, hunted)
	if missed > 0 || hunted == 0 {
		log.Fatal("FAIL")
	}
}

func choose(bugs []*bug, names []string) (chosen []*bug, err error) {
	if len(names) == 0 {
		return bugs, nil
	}
	for _, name := range names {
		before := len(chosen)
		for _, b := range bugs {
			if b.name == name || b.kind == name {
				chosen = append(chosen, b)
			}
		}
		if len(chosen) == before {
			return nil, fmt.Errorf("there is no bug or directory of bugs named %s", name)
		}
	}
	return chosen, nil
}

func (h hunter) huntAll(bugs []*bug) int {
	var missed atomic.Int64
	var hunts errgroup.Group
	hunts.SetLimit(max(1, runtime.GOMAXPROCS(0)/h.cores))
	for _, b := range bugs {
		hunts.Go(func() error {
			began := time.Now()
			how, err := h.find(b)
			if err != nil {
				missed.Add(1)
				how = fmt.Sprint("NOT FOUND: ", err)
			}
			fmt.Printf("%-36s %4.0f s  %s\n", b.name, time.Since(began).Seconds(), how)
			return nil
		})
	}
	_ = hunts.Wait() // A miss does not stop the rest.
	return int(missed.Load())
}
