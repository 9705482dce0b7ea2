package main

import (
	"fmt"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
)

// A curve is what one entrant served at each step of the writes offered. Of several runs it has the worst.
type curve struct {
	name     string
	verdicts []string
	steps    []second // Rates are the mean of the step's seconds, and waits the longest.
}

func newCurve(name string, reports []report) curve {
	c := curve{name: name}
	for _, r := range reports {
		c.verdicts = append(c.verdicts, r.Verdict)
		for i, s := range r.steps() {
			if i == len(c.steps) {
				c.steps = append(c.steps, s)
			}
			worst := &c.steps[i]
			worst.Offered = min(worst.Offered, s.Offered)
			worst.Writes, worst.Renewals = min(worst.Writes, s.Writes), min(worst.Renewals, s.Renewals)
			worst.RenewP99 = max(worst.RenewP99, s.RenewP99)
		}
	}
	return c
}

// steps leaves out the first second of each, in which the queues fill and the step before is still being served.
func (r report) steps() (steps []second) {
	for _, e := range r.events("step") {
		var step second
		during := r.Seconds[int(*e.Fired)+1 : min(max(int(e.Ended), int(*e.Fired)+1), len(r.Seconds))]
		for _, s := range during {
			step.Offered += s.Offered / float64(len(during))
			step.Writes += s.Writes / float64(len(during))
			step.Renewals += s.Renewals / float64(len(during))
			step.RenewP99 = max(step.RenewP99, s.RenewP99)
		}
		steps = append(steps, step)
	}
	return steps
}

func (c curve) print() {
	fmt.Printf("  %14s %14s %14s %14s\n", "writes offered", "writes served", "renewals", "renew_p99_ms")
	for _, s := range c.steps {
		fmt.Printf("  %14.0f %14.0f %14.0f %14.1f\n", s.Offered, s.Writes, s.Renewals, s.RenewP99)
	}
}

// plotOverload writes an SVG with a panel for each curve. Past the knee both of its lines should be flat.
func plotOverload(path string, curves []curve) error {
	if len(curves) == 0 {
		return nil
	}
	var plots []*plot.Plot
	for _, c := range curves {
		var writes, renewals plotter.XYs
		for _, s := range c.steps {
			writes = append(writes, plotter.XY{X: s.Offered / 1000, Y: s.Writes / 1000})
			renewals = append(renewals, plotter.XY{X: s.Offered / 1000, Y: s.Renewals / 1000})
		}
		p := titled(c.name+": "+strings.Join(c.verdicts, ", "), "thousands of writes offered a second", "thousands served a second")
		if err := plotutil.AddLinePoints(p, "writes", writes, "renewals", renewals); err != nil {
			return fmt.Errorf("plot %s: %w", c.name, err)
		}
		p.Y.Max *= 1.25 // Room for the legend.
		plots = append(plots, p)
	}
	return saveRow(path, plots...)
}
