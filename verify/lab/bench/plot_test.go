package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestScalingIsPlottedThoughSomePointsWereNotRun(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scaling.svg")
	medians := map[[2]string]float64{{"usual", "cores"}: 3, {"nodes=1000", "cores"}: 2, {"nodes=12000", "cores"}: 4}
	if err := plotScaling(path, []string{"cores", "memory"}, medians); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(path)
	if svg := string(data); !strings.Contains(svg, "cores by nodes") || !strings.Contains(svg, "memory by servers") || strings.Contains(svg, "NaN") {
		t.Errorf("got %s", svg)
	}
}

func TestOutagesAreToldFromHandovers(t *testing.T) {
	r := report{Unled: []int{2, 30, 3, 1000, 1000, 990, 500, 40, 1, 0, 200}}
	want := []outage{{1000, 5 * unledStep, 3 * unledStep}, {200, unledStep, unledStep}}
	if got := r.outages(); fmt.Sprintf("%.3v", got) != fmt.Sprintf("%.3v", want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestACurveHasTheWorstOfEachStepWithoutItsFirstSecond(t *testing.T) {
	run := func(writes float64) report {
		return report{
			Events:  []event{{ID: "step1", Fired: new(0.01), Ended: 3.01}},
			Seconds: []second{{}, {Offered: 90, Writes: writes, Renewals: 40}, {Offered: 110, Writes: writes, Renewals: 60}, {}},
		}
	}
	c := newCurve("riding", []report{run(70), run(60), run(80)})
	if want := (second{Offered: 100, Writes: 60, Renewals: 50}); len(c.steps) != 1 || c.steps[0] != want {
		t.Errorf("got %+v, want %+v", c.steps, want)
	}
	if err := plotOverload(filepath.Join(t.TempDir(), "overload.svg"), []curve{c}); err != nil {
		t.Error(err)
	}
}
