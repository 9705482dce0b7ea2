package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// A step of load counts as borne if no second of it has a p99 above this, for writes or renewals.
const bearableMs = 1000

// A report is what the rows need of a report.json.
type report struct {
	Verdict, Workload string
	Unled             []int `json:"unled_by_100ms"`
	Events            []event
	Seconds           []second
	numbers           map[string]any
}

type event struct {
	ID, Do    string
	CalmAfter float64  `json:"calm_after_s"`
	Fired     *float64 `json:"fired_s"`
	Ended     float64  `json:"ended_s"`
	RenewMax  float64  `json:"renew_max_ms"`
}

type second struct {
	Writes, Renewals float64
	Offered          float64 `json:"writes_offered"`
	WriteP99         float64 `json:"write_p99_ms"`
	RenewP99         float64 `json:"renew_p99_ms"`
	RenewMax         float64 `json:"renew_max_ms"`
}

func readReports(dir string) ([]report, error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*", "report.json")) // It fails only on a bad pattern.
	reports := make([]report, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err = errors.Join(err, json.Unmarshal(text, &reports[i]), json.Unmarshal(text, &reports[i].numbers)); err != nil {
			return nil, err
		}
	}
	return reports, nil
}

// figure returns the number of that name. "@power" is the longest renewal wait after each event whose
// id begins with "power".
func (r report) figure(name string) (values []float64) {
	if number, ok := r.numbers[name].(float64); ok {
		return []float64{number}
	}
	if name == "borne_writes_per_s" {
		return []float64{r.borneWrites()}
	}
	for _, e := range r.events(strings.TrimPrefix(name, "@")) {
		if name == "@term" {
			e.RenewMax = r.handover(e)
		}
		values = append(values, e.RenewMax)
	}
	return values
}

// handover counts only the renewals due in a SIGTERM's second and the next two. etcd's process ends later,
// and its watches then move, which is no part of handing over.
func (r report) handover(e event) (longest float64) {
	for _, s := range r.Seconds[int(*e.Fired):min(int(*e.Fired)+3, len(r.Seconds))] {
		longest = max(longest, s.RenewMax)
	}
	return longest
}

func (r report) events(prefix string) (fired []event) {
	for _, e := range r.Events {
		if e.Fired != nil && strings.HasPrefix(e.ID, prefix) {
			fired = append(fired, e)
		}
	}
	return fired
}

// borneWrites is the rate served in the highest step of load that was borne.
func (r report) borneWrites() (best float64) {
	for _, step := range r.events("step") {
		var writes, worst float64
		during := r.Seconds[int(*step.Fired):int(step.Ended)]
		for _, s := range during {
			writes, worst = writes+s.Writes, max(worst, s.WriteP99, s.RenewP99)
		}
		if worst <= bearableMs {
			best = max(best, writes/float64(len(during)))
		}
	}
	return best
}
