package sim

import (
	"strings"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/verify/sim/world"
)

// `make sim` runs many more.
func TestSeedsKeepThePromises(t *testing.T) {
	seeds := 150
	if testing.Short() {
		seeds = 40
	}
	tally, failures := Search(1, 1, seeds, false)
	for _, f := range failures {
		t.Errorf("tenure-lab sim --seed %d: %v", f.Seed, f.Err)
	}
	if testing.Short() {
		return // So few need not cover everything.
	}
	if tally.Done < tally.Runs || tally.Swaps == 0 || tally.Repairs == 0 || tally.Healed == 0 || tally.Cancelled == 0 || tally.Grants < tally.Runs {
		t.Errorf("the seeds covered too little: %+v", tally)
	}
	for i, requests := 0, world.Requests.Fields(); i < requests.Len(); i++ {
		ofFailsafe := requests.Get(i).Message().ParentFile() == pb.File_tenure_v1_failsafe_proto // No node here has that. Package outages makes those calls.
		if name := string(requests.Get(i).Name()); tally.Checked[name] == 0 && !ofFailsafe {
			t.Errorf("no %s was ever answered", name)
		}
	}
	if renewed := tally.Checked[world.InInterim]; renewed < tally.Runs {
		t.Errorf("only %d heartbeats were answered by a leader that was not in office", renewed)
	}
	if tally.Checked[world.NoRoom] == 0 {
		t.Error("no put was ever refused for want of room")
	}
	if tally.Confirmed == 0 {
		t.Error("no node confirmed its kept candidacies")
	}
	if tally.Evicted == 0 {
		t.Error("no node was ever evicted")
	}
	for _, message := range backpressure.Messages {
		if tally.Overloads[message] == 0 {
			t.Errorf("no node was ever told that %s", message)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(8) {
		var first, second strings.Builder
		traced, _ := Run(seed, &first, true)
		Run(seed, &second, true)
		if first.String() != second.String() {
			t.Errorf("seed %d gave two traces", seed)
		}
		if silent, _ := Run(seed, nil, false); silent.Simulated != traced.Simulated || silent.Answers != traced.Answers {
			t.Errorf("tracing seed %d changed its run", seed)
		}
	}
}
