package judge

import (
	"fmt"
	"slices"
	"time"

	"tenure/verify/history"
)

// A figure has crept if it has grown by more than this. Waits are noisier, and a thinned record rounds them by up to 9%.
const sizeTolerance, waitTolerance = 0.1, 0.25

// A Trend is one figure's median in each quarter of the timed period. A median passes over the seconds that had a fault.
type Trend struct {
	Name, Unit string
	Quarters   [4]float64 // Zero where it was not measured.
	Tolerance  float64
}

// Growth leaves out the first quarter, in which caches and logs fill to their bounds.
func (t Trend) Growth() float64 { return t.Quarters[3]/t.Quarters[1] - 1 }

func (t Trend) measured() bool { return !slices.Contains(t.Quarters[:], 0) }

// Crept is true also of a figure that was not measured, which must not pass.
func (t Trend) Crept() bool { return !t.measured() || t.Growth() > t.Tolerance }

func (t Trend) String() string {
	if !t.measured() {
		return t.Name + " was not measured in every quarter of the run, which counts as creep."
	}
	verdict := "did not creep"
	if t.Crept() {
		verdict = "CREPT"
	}
	q := t.Quarters
	return fmt.Sprintf("%s %s: %.1f, %.1f, %.1f and %.1f %s by quarters, or %+.1f%% from the second to the last, where %+.0f%% is allowed.",
		t.Name, verdict, q[0], q[1], q[2], q[3], t.Unit, 100*t.Growth(), 100*t.Tolerance)
}

// bySecond has a figure for each second of the timed period, or zero for none.
type bySecond []float64

func (s bySecond) quarters() (medians [4]float64) {
	for i := range medians {
		quarter := slices.Sorted(slices.Values(s[len(s)*i/4 : len(s)*(i+1)/4]))
		if quarter = slices.DeleteFunc(quarter, func(v float64) bool { return v == 0 }); len(quarter) > 0 {
			medians[i] = quarter[len(quarter)/2]
		}
	}
	return medians
}

// trends takes memory and disk from a server that ran throughout, since a restart would hide a leak. It adds up the goroutines
// of all, since they follow the callers, who move between servers.
func (r *run) trends(seconds []Second) []Trend {
	if r.setup.Limits.Crept == nil {
		return nil
	}
	blank := func() bySecond { return make(bySecond, len(seconds)+1) }
	memory, disk, goroutines, renewals, writes := blank(), blank(), blank(), blank(), blank()
	second := func(at history.Time) int { return int((at - r.period.from) / time.Second) }
	elder := r.elder()
	for _, u := range r.Usages {
		if u.Process == elder && r.period.has(u.At) {
			memory[second(u.At)] = float64(u.Memory) / 1e6
		}
	}
	for _, g := range r.Gauges {
		if !r.period.has(g.At) {
			continue
		}
		goroutines[second(g.At)] += float64(g.Goroutines)
		if g.Server == elder {
			disk[second(g.At)] = float64(g.Disk) / 1e6
		}
	}
	for i, s := range seconds {
		renewals[i], writes[i] = In(time.Millisecond, s.Renew.P99), In(time.Millisecond, s.Write.P99)
	}
	return []Trend{
		{"The memory of " + elder, "MB", memory.quarters(), sizeTolerance},
		{"The disk of " + elder, "MB", disk.quarters(), sizeTolerance},
		{"The number of goroutines", "in all servers", goroutines.quarters(), sizeTolerance},
		{"The p99 of a second's renewals", "ms", renewals.quarters(), waitTolerance},
		{"The p99 of a second's writes", "ms", writes.quarters(), waitTolerance},
	}
}

// elder names the first founder that was neither killed nor started in the timed period.
func (r *run) elder() string {
	for _, name := range r.setup.Voters {
		if !slices.ContainsFunc(r.ServerChanges, func(c history.ServerChange) bool {
			return c.Server == name && r.period.has(c.At) && (c.Now == history.Started || c.Now == history.Killed)
		}) {
			return name
		}
	}
	return "a server that ran throughout"
}

func (f *Figures) crept() (n int) {
	for _, t := range f.Trends {
		if t.Crept() {
			n++
		}
	}
	return n
}
