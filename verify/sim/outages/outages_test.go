package outages

import (
	"flag"
	"os"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	runs      = flag.Uint64("runs", 100, "how many seeds to search; `make outages` has 5000")
	first     = flag.Uint64("first", 1, "the first seed")
	keepGoing = flag.Bool("keep-going", false, "go on after a failure")
	traced    = flag.Bool("traced", false, "run only the first seed, and print all that happens")
)

func TestTheFailsafeKeepsOneHolder(t *testing.T) {
	if *traced {
		if _, err := Run(*first, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	var total Tally
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *first; seed < *first+*runs && (*keepGoing || !t.Failed()); seed++ {
		all.Go(func() error {
			tally, err := Run(seed, nil)
			if err != nil {
				t.Errorf("-run TestTheFailsafeKeepsOneHolder -traced -first %d: %.600v", seed, err)
			}
			mu.Lock()
			defer mu.Unlock()
			total.Add(tally)
			return nil
		})
	}
	_ = all.Wait()
	t.Logf("%+v", total)
	if !t.Failed() && (total.Promised == 0 || total.Outages == 0 || total.Losses == 0 || total.Retracts == 0) {
		t.Error("the seeds covered too little")
	}
}
