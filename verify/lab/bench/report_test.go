package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// Three steps of load, of two seconds each. The second has the most writes that were borne, since the
// third has a second of slow renewals.
const sample = `{
	"first_grant_s": 1.5,
	"events": [
		{"id": "step1", "fired_s": 0, "ended_s": 2.05},
		{"id": "step2", "fired_s": 2, "ended_s": 4.05},
		{"id": "step3", "fired_s": 4, "ended_s": 6.05},
		{"id": "power1", "fired_s": 0.5, "renew_max_ms": 150},
		{"id": "power2", "fired_s": 3.5, "renew_max_ms": 170},
		{"id": "power3"},
		{"id": "term1", "fired_s": 1.9, "renew_max_ms": 3000}
	],
	"seconds": [
		{"writes": 100, "renew_max_ms": 150},
		{"writes": 100, "renew_max_ms": 10},
		{"writes": 190, "renew_max_ms": 20, "write_p99_ms": 1000},
		{"writes": 210, "renew_max_ms": 60},
		{"writes": 300, "renew_max_ms": 3000, "renew_p99_ms": 1001},
		{"writes": 300}
	]
}`

func TestFigures(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, "1"), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, "1", "report.json"), []byte(sample), 0o644); err != nil {
		t.Fatal(err)
	}
	reports, err := readReports(dir)
	if err != nil || len(reports) != 1 {
		t.Fatalf("read %d reports: %v", len(reports), err)
	}
	for name, want := range map[string][]float64{
		"first_grant_s":      {1.5},
		"borne_writes_per_s": {200},
		"@power":             {150, 170}, // The third never fired.
		"@term":              {60},
		"@swap":              nil,
	} {
		if got := reports[0].figure(name); !slices.Equal(got, want) {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
}

func TestMedian(t *testing.T) {
	if odd, even := median([]float64{9, 1, 2}), median([]float64{9, 1, 4, 2}); odd != 2 || even != 3 {
		t.Errorf("the medians are %v and %v, want 2 and 3", odd, even)
	}
}
