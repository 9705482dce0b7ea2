package workload

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func TestNodeSide(t *testing.T) {
	w, err := Read(filepath.Join(workloads, "main-job.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := w.NodeSide(); err == nil || !strings.Contains(err.Error(), "swap.done") {
		t.Errorf("the rack's loss waits for a reshape, yet got %v", err)
	}

	off := w.Event("rack_off")
	off.After, off.Stage = "swap", Fired
	side, left, err := w.NodeSide()
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, e := range side.Timeline {
		got = append(got, fmt.Sprint(e.Delay, " ", e.Do, e.Target))
	}
	const want = "10s elsewhere[], 15s kill[rack], 30s start[rack], 45s elsewhere[], 55s elsewhere[]"
	if strings.Join(got, ", ") != want || len(left) != 3 {
		t.Errorf("got %v, with %d left to the user", got, len(left))
	}
}

func TestWhatCanBePlayedApart(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(workloads, "machines", "*.yaml"))
	if len(paths) == 0 {
		t.Fatal("there are no workloads for many machines")
	}
	for _, path := range paths {
		w, err := Read(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := w.CheckApart(); err != nil {
			t.Errorf("%s: %v", path, err)
		}
		w.Timeline = append(w.Timeline, &Event{Do: Cut, Target: []string{AllNodes}, From: []string{Leader}})
		if w.CheckApart() == nil {
			t.Error("a cut of nodes was taken on, and would not have been made")
		}
	}
}
