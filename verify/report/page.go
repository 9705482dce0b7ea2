package report

import (
	"bytes"
	"cmp"
	_ "embed"
	"html/template"
	"math"
	"strconv"
	"time"

	"tenure/verify/history"
	"tenure/verify/judge"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"number":    number,
	"ms":        func(d time.Duration) string { return number(ms(d)) },
	"seconds":   func(d time.Duration) string { return number(seconds(d)) },
	"count":     func(n int64) string { return number(float64(n)) },
	"mb":        func(n int64) string { return number(float64(n) / 1e6) },
	"float":     func(n int) float64 { return float64(n) },
	"next":      func(i int) int { return i + 1 },
	"eventText": eventText,
	"perSecond": perSecond,
	"since": func(origin, t history.Time) string {
		if t == history.Never {
			return "–"
		}
		return strconv.FormatFloat((t - origin).Seconds(), 'f', 1, 64)
	},
}).Parse(pageText))

func render(r *judge.Result) ([]byte, error) {
	type load struct {
		Kind history.Kind
		judge.Load
	}
	var loads []load
	for kind := history.Heartbeat; kind < history.Probe; kind++ {
		loads = append(loads, load{kind, r.Load[kind]})
	}
	var b bytes.Buffer
	err := page.Execute(&b, map[string]any{
		"R": r, "Bounds": r.Bounds(r.Setup.Limits), "Findings": findings(r), "Remarks": remarks(r),
		"Charts": charts(r), "Loads": loads, "Cores": serverCores(r),
	})
	return b.Bytes(), err
}

// number prints three significant digits, or a whole number with commas.
func number(v float64) string {
	if math.IsInf(v, 1) {
		return "∞"
	}
	if v < 100 {
		v, _ = strconv.ParseFloat(strconv.FormatFloat(v, 'g', 3, 64), 64)
		return strconv.FormatFloat(finite(v), 'f', -1, 64)
	}
	s := strconv.FormatFloat(v, 'f', 0, 64)
	for i := len(s) - 3; i > 0; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}

func charts(r *judge.Result) []chart {
	bySecond := func(name string, value func(judge.Second) float64) series {
		s := series{name: name, step: time.Second}
		for _, second := range r.Seconds {
			s.values = append(s.values, value(second))
		}
		return s
	}
	waits := func(of func(judge.Second) judge.Waits) []series {
		line := func(name string, pick func(judge.Waits) time.Duration) series {
			return bySecond(name, func(s judge.Second) float64 {
				if of(s).Count == 0 {
					return math.NaN()
				}
				return ms(pick(of(s)))
			})
		}
		return []series{
			line("median", func(w judge.Waits) time.Duration { return w.P50 }),
			line("p99", func(w judge.Waits) time.Duration { return w.P99 }),
			line("longest", func(w judge.Waits) time.Duration { return w.Max }),
		}
	}
	served := func(name string, kind history.Kind) series {
		return bySecond(name, func(s judge.Second) float64 { return float64(s.Served[kind]) })
	}
	unled := series{name: "shards", step: judge.UnledStep}
	for _, n := range r.Unled {
		unled.values = append(unled.values, float64(n))
	}
	var cores []series
	for _, s := range r.Servers {
		cores = append(cores, series{name: s.Name, step: time.Second, values: s.CoresBySecond})
	}
	renewals := waits(func(s judge.Second) judge.Waits { return s.Renew })
	writes := waits(func(s judge.Second) judge.Waits { return s.Write })
	throughput := []series{
		served("renewals", history.Renew), served("writes", history.Write), served("heartbeats", history.Heartbeat), served("reads", history.Read),
	}
	return []chart{
		{Title: "Renewal waits", Caption: "ms, by the second in which they fell due", series: renewals, logarithmic: true},
		{Title: "Unled shards", Caption: "with an up replica and no up holder, at any time in each tenth of a second", series: []series{unled}},
		{Title: "Throughput", Caption: "successes a second", series: throughput},
		{Title: "Write waits", Caption: "ms, by the second in which they fell due", series: writes, logarithmic: true},
		{Title: "Server CPU", Caption: "cores", series: cores},
		{Title: "Server memory", Caption: "MB resident", series: footprints(r, func(f judge.Footprint) float64 { return float64(f.Memory) / 1e6 })},
		{Title: "Server disks", Caption: "MB", series: footprints(r, func(f judge.Footprint) float64 { return float64(f.Disk) / 1e6 })},
		{Title: "Server goroutines", Caption: "by its own count", series: footprints(r, func(f judge.Footprint) float64 { return float64(f.Goroutines) })},
	}
}

// footprints returns a series for each server, with gaps where it was not seen.
func footprints(r *judge.Result, value func(judge.Footprint) float64) (all []series) {
	for _, server := range r.Servers {
		s := series{name: server.Name, step: judge.FootprintStep}
		for _, f := range server.Footprints {
			s.values = append(s.values, cmp.Or(value(f), math.NaN()))
		}
		all = append(all, s)
	}
	return all
}
