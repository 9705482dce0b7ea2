package main

import (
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
