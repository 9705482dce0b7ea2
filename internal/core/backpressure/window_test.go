package backpressure

import (
	"slices"
	"testing"
	"time"
)

// admit charges each call its own value.
func admit(w *Window[int], work Work) (started []int) {
	w.Admit(func(cost int) bool { return cost > 0 }, func(cost int) {
		w.Charge(work, cost)
		started = append(started, cost)
	})
	return started
}

func TestACallKeepsItsPlaceInTheWindowUntilItIsStored(t *testing.T) {
	var w Window[int]
	w.Resize(1000, 0)
	for _, cost := range []int{100, -1, 101, 102} {
		w.Wait(Standing, "n", cost, 100)
	}
	first := admit(&w, Standing)
	w.Proposed(7)
	if w.Stored(6); !slices.Equal(first, []int{100}) || len(admit(&w, Standing)) > 0 || w.Open(Standing) || !w.Open(Writing) {
		t.Fatalf("%v went into a log with room for one, or more followed, or it held up the writes", first)
	}
	if w.Stored(7); !slices.Equal(admit(&w, Standing), []int{101}) {
		t.Fatal("the next that is wanted did not take its place")
	}
}

func TestASlowCommitWidensTheWindow(t *testing.T) {
	var w Window[int]
	w.Resize(1000, 80*time.Millisecond)
	for range 1000 {
		w.Wait(Standing, "n", 1, 1)
	}
	if started := len(admit(&w, Standing)); started != 100 {
		t.Errorf("%d were let in, and not a tenth of a second's", started)
	}
}

func TestCallersGetEqualCostAndNotEqualCalls(t *testing.T) {
	var q Fair[string, string]
	for range 10_000 {
		q.Add("large", false, "large", 500)
		q.Add("small", false, "small", 1)
	}
	served := map[string]int{}
	for served["small"] < 5000 {
		caller, cost, _ := q.Next(func(string) bool { return true })
		served[caller] += cost
	}
	if served["large"] < 4500 || served["large"] > 5500 {
		t.Errorf("they were served %v", served)
	}
}
