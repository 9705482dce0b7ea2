package campaign

import (
	"bytes"
	"testing"

	"tenure/verify/lab/workload"
)

func TestEveryDrawIsValidAndEveryActionIsDrawn(t *testing.T) {
	drawn := map[workload.Action]bool{}
	for seed := range uint64(300) {
		text := Draw(seed, ServerFaults)
		w, err := workload.Parse(text)
		if err != nil {
			t.Fatalf("%v in\n%s", err, text)
		}
		if !bytes.Equal(text, Draw(seed, ServerFaults)) {
			t.Fatalf("seed %d drew two workloads", seed)
		}
		for _, e := range w.Timeline {
			drawn[e.Do] = true
		}
	}
	if len(drawn) != 10 {
		t.Errorf("only %v were drawn", drawn)
	}
}

func TestFaultsCanBeLeftOut(t *testing.T) {
	for seed := range uint64(100) {
		w, err := workload.Parse(Draw(seed, []string{"crash", "pause"}))
		if err != nil || w.Does(workload.Cut) || w.Does(workload.StallDisk) || w.Any(func(e *workload.Event) bool { return e.How == workload.Power }) {
			t.Fatalf("seed %d needs root: %v", seed, err)
		}
	}
}
