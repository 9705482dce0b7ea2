package judge

import (
	"slices"
	"testing"
	"time"

	"tenure/verify/history"
)

func TestEachFigureThatCreepsFailsTheRun(t *testing.T) {
	const memory, disk, goroutines, renewals, writes = 0, 1, 2, 3, 4
	leak := func(second float64) float64 { return 1 + second/60 }
	for name, c := range map[string]struct {
		figure int
		factor func(second float64) float64
		crept  bool
	}{
		"memory": {memory, leak, true}, "disk": {disk, leak, true}, "goroutines": {goroutines, leak, true},
		"renewals": {renewals, leak, true}, "writes": {writes, leak, true},
		"a cache that fills": {memory, func(second float64) float64 { return min(1+second, 15) }, false},
		"a late fault":       {writes, func(second float64) float64 { return max(1, second-54) }, false},
		"a gauge that fails": {goroutines, func(second float64) float64 { return max(0, 40-second) }, true},
	} {
		s := calm()
		s.Setups[0].Limits.Crept = new(0)
		for second := 0.5; second < 60; second++ {
			by := [5]float64{1, 1, 1, 1, 1}
			by[c.figure] = c.factor(second)
			s.Add(history.Usage{At: in(second), Process: "s1", Memory: int64(1e6 * by[memory])},
				history.Gauge{At: in(second), Server: "s1", Disk: int64(1e6 * by[disk]), Goroutines: int(100 * by[goroutines])})
			for figure, kind := range map[int]history.Kind{renewals: history.Renew, writes: history.Write} {
				s.ask(second, history.Op{Kind: kind, Token: 5, Value: 1})
				s.op(kind, second).Ended = in(second) + time.Duration(2e6*by[figure])
			}
		}
		result, want := Run(&s.Record), map[bool]Verdict{false: Pass, true: Fail}[c.crept]
		if result.Verdict != want || c.crept && (result.crept() != 1 || slices.IndexFunc(result.Trends, Trend.Crept) != c.figure) {
			t.Errorf("%s: the verdict is %s, with %v and %v", name, result.Verdict, result.Trends, result.Violations)
		}
	}
}
