package replicated

import (
	"flag"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
)

var (
	failovers  = flag.Int("failovers", 300, "how many failovers each mode is searched for; the full search has 25000")
	handovers  = flag.Int("handovers", 20, "how many handovers are timed in each story")
	focused    = flag.Uint64("focused", 6, "how many seeds seek out each kind of loss")
	first      = flag.Uint64("first", 1, "the first seed")
	keepGoing  = flag.Bool("keep-going", false, "go on after a failure")
	unupgraded = flag.Bool("unupgraded", false, "leave the cluster at the version before, to see the search fail")
	traced     = flag.Bool("traced", false, "run only the first seed, and print all that happens")
)

// The seeds go in fixed batches, so that the same ones are run on any machine.
const batch = 12

func TestNoWriteIsLostAndNoShardWaitsNeedlessly(t *testing.T) {
	for _, mode := range Modes {
		t.Run(string(mode), func(t *testing.T) {
			var total Tally
			seed := *first
			for ; total.Failovers < *failovers && (*keepGoing || !t.Failed()); seed += batch {
				total.Add(runBatch(t, Search{Mode: mode}, seed, batch))
			}
			t.Logf("%d seeds: %+v", seed-*first, total)
			covered := []int{total.Handovers, total.Forks, total.Disks, total.Timed, total.Unary, total.Restores + total.Histories}
			if !t.Failed() && (slices.Contains(covered, 0) || mode == Quorum && min(total.Confirmed, total.Resumptions) == 0) {
				t.Error("the seeds covered too little")
			}
		})
	}
}

// Each of these is the kind of fault behind a loss that a model tester has found.
func TestEachKindOfLossIsSoughtOut(t *testing.T) {
	for name, search := range map[string]Search{
		"fork":         {Mode: Bare, focus: &focus{mishaps: []mishap{(*run).forkAndFail}}},
		"copies":       {Mode: Epochs, focus: &focus{mishaps: []mishap{(*run).loseCopies, (*run).reboot}}},
		"withdrawal":   {Mode: Epochs, focus: &focus{mishaps: []mishap{spread((*run).withdrawAll)}}},
		"revocation":   {Mode: Epochs, focus: &focus{mishaps: []mishap{spread((*run).revoke)}}},
		"late":         {Mode: Epochs, focus: &focus{mishaps: []mishap{(*run).crash, spread((*run).acceptLate)}}},
		"silence":      {Mode: Bounded, focus: &focus{mishaps: []mishap{(*run).silence}}},
		"outage":       {Mode: Bounded, focus: &focus{mishaps: []mishap{(*run).outage}, failsafe: true}},
		"handover":     {Mode: Bounded, focus: &focus{mishaps: []mishap{(*run).dieInHandover}}},
		"bounds":       {Mode: Bounded, focus: &focus{mishaps: []mishap{(*run).loseCopies}}},
		"restore":      {Mode: Bare, focus: &focus{mishaps: []mishap{(*run).crash}, disaster: (*run).restore}},
		"history":      {Mode: Epochs, focus: &focus{mishaps: []mishap{(*run).crash}, disaster: (*run).loseHistory}},
		"declarations": {Mode: Quorum, focus: &focus{mishaps: []mishap{(*run).crash}, disaster: (*run).restore, declared: true}},
	} {
		t.Run(name, func(t *testing.T) {
			if total := runBatch(t, search, *first, *focused); total.Failovers+total.Handovers == 0 && !t.Failed() {
				t.Error("no shard changed hands")
			}
		})
	}
}

func TestASeedReplays(t *testing.T) {
	var traces [2]strings.Builder
	for i := range traces {
		if _, err := (Search{Mode: Bounded, Trace: &traces[i], focus: &focus{mishaps: mishaps}}).Run(2); err != nil {
			t.Fatal(err)
		}
	}
	if traces[0].Len() == 0 || traces[0].String() != traces[1].String() {
		t.Error("two runs of one seed differ")
	}
}

func runBatch(t *testing.T, search Search, from, seeds uint64) (total Tally) {
	if search.Unupgraded = *unupgraded; *traced {
		search.Trace = os.Stdout
		if _, err := search.Run(from); err != nil {
			t.Fatal(err)
		}
		t.SkipNow()
	}
	var mu sync.Mutex
	var runs sync.WaitGroup
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	for seed := from; seed < from+seeds && (*keepGoing || !t.Failed()); seed++ {
		cores <- struct{}{}
		runs.Go(func() {
			tally, err := search.Run(seed)
			<-cores
			if err != nil {
				t.Errorf("-run %s -traced -first %d: %.600v", t.Name(), seed, err)
			}
			mu.Lock()
			defer mu.Unlock()
			total.Add(tally)
		})
	}
	runs.Wait()
	return total
}
