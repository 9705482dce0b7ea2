package main

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
)

const (
	unledStep = 0.1 // Seconds, of report.Unled.
	// Handovers alone leave up to fewShards unled in a step. An outage is a time in which there are more, and at its
	// worst at least manyShards.
	fewShards, manyShards = 20, 100
)

// An outage is a time in which many shards were unled.
type outage struct {
	shards int     // At its worst.
	whole  float64 // Seconds, which include the wait for leases to run out, and for any nodes to return.
	refill float64 // From when it was last near its worst.
}

func (r report) outages() (outages []outage) {
	for unled := r.Unled; len(unled) > 0; {
		steps := slices.IndexFunc(unled, func(shards int) bool { return shards <= fewShards })
		if steps < 0 {
			steps = len(unled)
		}
		if during := unled[:steps]; steps > 0 && slices.Max(during) >= manyShards {
			outages = append(outages, newOutage(during))
		}
		unled = unled[max(steps, 1):]
	}
	return outages
}

func newOutage(unled []int) outage {
	o := outage{shards: slices.Max(unled), whole: float64(len(unled)) * unledStep}
	for i, shards := range unled {
		if 100*shards >= 95*o.shards {
			o.refill = float64(len(unled)-i) * unledStep
		}
	}
	return o
}

// A scatter is points by the name of their series.
type scatter map[string]plotter.XYs

func (s scatter) add(series string, x, y float64) {
	s[series] = append(s[series], plotter.XY{X: x, Y: y})
}

// summarizeCampaign prints the verdicts of each kind of storm, and plots their recoveries. Runs that failed are
// a series of their own, and those that were void are left out.
func summarizeCampaign(dir string) error {
	reports, err := readReports(dir)
	if err != nil || len(reports) == 0 {
		return errors.Join(fmt.Errorf("found no reports in %s", dir), err)
	}
	whole, refill, calm := scatter{}, scatter{}, scatter{}
	verdicts := map[string]map[string]int{}
	for _, r := range reports {
		words := strings.SplitN(r.Workload, "-", 3) // As in storm-100001-crash-loop.
		kind := words[len(words)-1]
		if verdicts[kind] == nil {
			verdicts[kind] = map[string]int{}
		}
		verdicts[kind][r.Verdict]++
		if r.Verdict == "void" {
			continue
		} else if r.Verdict == "fail" {
			kind = "failed"
		}
		for _, o := range r.outages() {
			whole.add(kind, float64(o.shards)/1000, o.whole)
			refill.add(kind, float64(o.shards)/1000, o.refill)
		}
		for _, e := range r.events("") {
			if e.Do == "throttle" {
				calm.add(kind, e.Ended-*e.Fired, e.CalmAfter)
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(verdicts)) {
		fmt.Printf("%-18s passed=%d failed=%d void=%d\n", kind, verdicts[kind]["pass"], verdicts[kind]["fail"], verdicts[kind]["void"])
	}
	series := append(slices.Sorted(maps.Keys(verdicts)), "failed")
	const lost = "thousands of shards unled at the worst"
	p1, err1 := refill.plot(series, "From the worst until all are led", lost)
	p2, err2 := whole.plot(series, "The whole outage, with the ttl and the fault", lost)
	p3, err3 := calm.plot(series, "From the end of a squeeze until calm", "seconds of squeeze")
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	return saveRow(filepath.Join(dir, "recovery.svg"), p1, p2, p3)
}

// plot gives a series the same mark in every panel, and prints the longest time.
func (s scatter) plot(series []string, title, x string) (*plot.Plot, error) {
	p, count := titled(title, x, "seconds"), 0
	p.X.Max, p.Y.Max = 0, 0
	for i, name := range series {
		if len(s[name]) == 0 {
			continue
		}
		points, err := plotter.NewScatter(s[name])
		if err != nil {
			return nil, fmt.Errorf("plot %s: %w", name, err)
		}
		points.Color, points.Shape = plotutil.Color(i), plotutil.Shape(i)
		p.Add(points)
		p.Legend.Add(name, points)
		count += len(s[name])
	}
	fmt.Printf("%s: at most %.1f s, of %d\n", title, p.Y.Max, count)
	p.X.Max, p.Y.Max = max(1.5*p.X.Max, 1), max(p.Y.Max, 1) // Room for the legend.
	return p, nil
}
