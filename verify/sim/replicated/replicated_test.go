package replicated

import (
	"flag"
	"os"
	"runtime"
	"sync"
	"testing"
)

var (
	failovers = flag.Int("failovers", 300, "how many failovers each mode is searched for; the full search has 10000")
	handovers = flag.Int("handovers", 20, "how many handovers are timed in each story")
	first     = flag.Uint64("first", 1, "the first seed")
	keepGoing = flag.Bool("keep-going", false, "go on after a failure")
	traced    = flag.Bool("traced", false, "run only the first seed, and print all that happens")
)

// The seeds go in fixed batches, so that the same ones are run on any machine.
const batch = 24

func TestNoWriteIsLostAndNoShardWaitsNeedlessly(t *testing.T) {
	for _, mode := range Modes {
		t.Run(string(mode), func(t *testing.T) {
			if *traced {
				if _, err := Run(*first, mode, os.Stdout); err != nil {
					t.Fatal(err)
				}
				return
			}
			var total Tally
			seed := *first
			for ; total.Failovers < *failovers && (*keepGoing || !t.Failed()); seed += batch {
				total.Add(runBatch(t, mode, seed))
			}
			t.Logf("%d seeds: %+v", seed-*first, total)
			if total.Handovers == 0 || total.Forks == 0 || total.Disks == 0 || total.Timed == 0 || mode == Quorum && total.Confirmed == 0 {
				t.Error("the seeds covered too little")
			}
		})
	}
}

func runBatch(t *testing.T, mode Mode, from uint64) (total Tally) {
	var mu sync.Mutex
	var runs sync.WaitGroup
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	for seed := from; seed < from+batch; seed++ {
		cores <- struct{}{}
		runs.Go(func() {
			tally, err := Run(seed, mode, nil)
			<-cores
			if err != nil {
				t.Errorf("-run /%s -traced -first %d: %.600v", mode, seed, err)
			}
			mu.Lock()
			defer mu.Unlock()
			total.Add(tally)
		})
	}
	runs.Wait()
	return total
}
