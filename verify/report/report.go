// Package report presents a verdict three ways: as text that ends in one line for scripts, as
// report.json, and as report.html, a page that needs no network and no script.
package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"tenure/verify/history"
	"tenure/verify/judge"
)

// Endless stands for an infinite time in report.json and the last line. JSON has no infinity, and a
// script that compares it with a limit must find it over.
const Endless = 1e12

// shownPerCheck bounds the violations shown of each check. One bug can break every shard.
const shownPerCheck = 5

// ExitCode is 0 for a pass, 1 for a failure and 2 for a void run.
func ExitCode(r *judge.Result) int {
	return map[judge.Verdict]int{judge.Pass: 0, judge.Fail: 1, judge.Void: 2}[r.Verdict]
}

// A figure is a named number, in the unit that its name gives.
type figure struct {
	name  string
	value float64
}

func ms(d time.Duration) float64      { return judge.In(time.Millisecond, d) }
func seconds(d time.Duration) float64 { return judge.In(time.Second, d) }

// finite rounds a number for a machine to read.
func finite(v float64) float64 { return math.Round(min(v, Endless)*1000) / 1000 }

func perSecond(r *judge.Result, count int64) float64 {
	if r.Ended == r.Began {
		return 0
	}
	return float64(count) / (r.Ended - r.Began).Seconds()
}

func serverCores(r *judge.Result) (cores float64) {
	for _, s := range r.Servers {
		cores += s.Cores
	}
	return cores
}

// headline returns the figures that scripts rely on.
func headline(r *judge.Result) (figures []figure) {
	for _, b := range r.Bounds(r.Setup.Limits) {
		figures = append(figures, figure{b.Name, b.Value})
	}
	renew, write := r.Load[history.Renew], r.Load[history.Write]
	figures = append(figures,
		figure{"renew_p50_ms", ms(renew.Waits.P50)},
		figure{"renew_p99_ms", ms(renew.Waits.P99)},
		figure{"renew_max_ms", ms(renew.Waits.Max)},
		figure{"write_p99_ms", ms(write.Waits.P99)},
		figure{"renewals_per_s", perSecond(r, renew.Served)},
		figure{"merged_per_s", perSecond(r, renew.Merged)},
		figure{"writes_per_s", perSecond(r, write.Served)},
		figure{"server_cpu_cores", serverCores(r)},
		figure{"first_grant_s", seconds(r.FirstGrants)},
	)
	if r.Setup.Limits.LeaderChanges == nil { // Otherwise it is among the bounds.
		figures = append(figures, figure{"leader_changes", float64(r.LeaderChanges)})
	}
	if r.Setup.Routers > 0 && r.Setup.Limits.RouterLagMaxS == nil {
		figures = append(figures, figure{"router_lag_max_s", seconds(r.RouterLagMax)})
	}
	if r.Setup.Routers > 0 && r.Setup.Limits.RouterFillMaxS == nil {
		figures = append(figures, figure{"router_fill_max_s", seconds(r.RouterFillMax)})
	}
	if r.Setup.Routers > 0 {
		figures = append(figures, figure{"routed_max_s", seconds(r.RoutedMax)})
	}
	if r.Setup.Positions != "" || r.Handovers.Count > 0 {
		figures = append(figures, figure{"handover_p99_ms", ms(r.Handovers.P99)})
	}
	if r.Setup.Positions != "" {
		figures = append(figures, figure{"lost_writes", float64(r.LostWrites)}, figure{"waiting_shards", float64(r.WaitingShards)})
	}
	return figures
}

// A finding is a violation in words, with times counted from the start of the timed period.
type finding struct {
	Check   judge.Check `json:"check"`
	Summary string      `json:"summary"`
	Proof   []string    `json:"proof,omitempty"`
}

func findings(r *judge.Result) []finding {
	all, shown, count := []finding{}, map[judge.Check]int{}, map[judge.Check]int{}
	for _, v := range r.Violations {
		count[v.Check]++
	}
	for _, v := range r.Violations {
		f := finding{Check: v.Check, Summary: v.Summary}
		switch shown[v.Check]++; {
		case v.Check == judge.Limit || shown[v.Check] <= shownPerCheck:
			for _, op := range v.Proof {
				f.Proof = append(f.Proof, op.Describe(r.Began))
			}
		case shown[v.Check] == shownPerCheck+1:
			f.Summary = fmt.Sprintf("and %d more", count[v.Check]-shownPerCheck)
		default:
			continue
		}
		all = append(all, f)
	}
	return all
}

func remarks(r *judge.Result) []string {
	all := append([]string{}, r.Remarks...)
	if r.Setup.Hollow {
		all = append(all, "The server only echoed, so nothing was judged. The waits are the floor under any coordinator's.")
	}
	if r.Tool.FellBehind() {
		all = append(all, fmt.Sprintf("The tool fell behind, so the waits are void: it sent %d of %d requests more than %v late.", r.Tool.Late, r.Tool.Issued, history.Late))
	}
	if r.Tool.FullSeconds > 0 {
		all = append(all, fmt.Sprintf("The tool used nearly all of its cores for %d s, in which some of the waiting may have been its own.", r.Tool.FullSeconds))
	}
	if r.Tool.RouterStall > 0 {
		all = append(all, fmt.Sprintf("The tool kept some routers from running for up to %v, which their lag includes.", r.Tool.RouterStall.Round(time.Millisecond)))
	}
	for _, trend := range r.Trends {
		all = append(all, trend.String())
	}
	if r.SpreadAfter != nil {
		all = append(all, spreadText("Before", r.SpreadBefore), spreadText("After", r.SpreadAfter))
	}
	return all
}

func spreadText(when string, s *judge.Spread) string {
	return fmt.Sprintf("%s rebalancing, a node held from %d to %d leases: up to %.1f%% from its fair share (of %.1f to %.1f), and %.1f%% from the mean of %.1f.",
		when, s.Least, s.Most, 100*s.OffShare, s.LeastShare, s.MostShare, 100*s.OffMean, s.Mean)
}

// Print writes the remarks, the phases of failovers, the violations, and last a line of name=value.
func Print(w io.Writer, r *judge.Result) {
	var b strings.Builder
	for _, remark := range remarks(r) {
		fmt.Fprintln(&b, remark)
	}
	for _, e := range r.Events {
		printRecovery(&b, e)
	}
	for _, f := range findings(r) {
		fmt.Fprintf(&b, "%s: %s\n", f.Check, f.Summary)
		for _, line := range f.Proof {
			fmt.Fprintln(&b, "   ", line)
		}
	}
	fmt.Fprintf(&b, "verdict=%s", r.Verdict)
	for _, f := range headline(r) {
		fmt.Fprintf(&b, " %s=%s", f.name, strconv.FormatFloat(finite(f.value), 'f', -1, 64))
	}
	fmt.Fprintln(w, b.String())
}

// Write puts report.json and report.html in dir.
func Write(dir string, r *judge.Result) error {
	data, err := json.MarshalIndent(document(r), "", "  ")
	if err != nil {
		return err
	}
	html, err := render(r)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, "report.json"), append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "report.html"), html, 0o644)
}

type object = map[string]any

func document(r *judge.Result) object {
	doc := object{
		"verdict": r.Verdict, "violations": findings(r), "remarks": remarks(r),
		"workload": r.Setup.Name, "system": r.Setup.System, "seed": r.Setup.Seed, "limits": r.Setup.Limits,
		"duration_s": finite(seconds(r.Ended - r.Began)), "requests_judged": r.Requests,
		"tool": object{
			"cpu_cores": finite(r.Tool.Cores), "issued": r.Tool.Issued, "late": r.Tool.Late,
			"delay_p999_ms": finite(ms(r.Tool.Delay.P999)), "delay_max_ms": finite(ms(r.Tool.Delay.Max)),
			"router_stall_max_ms": finite(ms(r.Tool.RouterStall)), "full_s": r.Tool.FullSeconds,
		},
	}
	for _, f := range headline(r) {
		doc[f.name] = finite(f.value)
	}
	load, servers, events := object{}, object{}, []object{}
	for kind := history.Heartbeat; kind < history.Probe; kind++ {
		load[kind.String()] = loadDocument(r, r.Load[kind])
	}
	for _, s := range r.Servers {
		servers[s.Name] = serverDocument(r, s)
	}
	for _, e := range r.Events {
		events = append(events, eventDocument(r, e))
	}
	doc["load"], doc["servers"], doc["events"], doc["seconds"] = load, servers, events, secondsDocument(r)
	doc["unled_by_100ms"] = r.Unled
	doc["positions"], doc["spread"] = cmp.Or(r.Setup.Positions, "none"), r.Setup.Spread
	doc["failsafe"] = r.Setup.Failsafe
	doc["handovers"] = object{"count": r.Handovers.Count, "p50_ms": finite(ms(r.Handovers.P50)), "max_ms": finite(ms(r.Handovers.Max))}
	return doc
}

func serverDocument(r *judge.Result, s judge.Process) object {
	doc := object{
		"cpu_cores": finite(s.Cores), "memory_max_mb": finite(float64(s.MemoryMax) / 1e6),
		"stolen_cores": finite(s.Machine.StolenCores), "queued_cores": finite(s.Machine.QueuedCores),
	}
	if p := s.Machine.Packets; p != nil {
		doc["packets_in_per_s"], doc["packets_out_per_s"] = finite(perSecond(r, p.In)), finite(perSecond(r, p.Out))
		doc["packets_peak_per_s"], doc["packets_dropped"] = finite(s.Machine.PeakPacketsPerS), p.Dropped
	}
	return doc
}

func secondsDocument(r *judge.Result) []object {
	all := []object{}
	for _, s := range r.Seconds {
		all = append(all, object{
			"writes": s.Served[history.Write], "write_p99_ms": finite(ms(s.Write.P99)),
			"writes_offered": s.Offered[history.Write], "renewals": s.Served[history.Renew],
			"renew_p50_ms": finite(ms(s.Renew.P50)), "renew_p99_ms": finite(ms(s.Renew.P99)), "renew_max_ms": finite(ms(s.Renew.Max)),
			"tool_late": s.ToolLate, "tool_cores": finite(s.ToolCores),
		})
	}
	return all
}

func loadDocument(r *judge.Result, l judge.Load) object {
	return object{
		"offered_per_s": finite(perSecond(r, l.Offered)), "served_per_s": finite(perSecond(r, l.Served)),
		"stale": l.Stale, "skipped": l.Skipped, "timed": l.Waits.Count,
		"p50_ms": finite(ms(l.Waits.P50)), "p99_ms": finite(ms(l.Waits.P99)),
		"p999_ms": finite(ms(l.Waits.P999)), "max_ms": finite(ms(l.Waits.Max)),
	}
}

func eventDocument(r *judge.Result, e judge.Event) object {
	doc := object{
		"id": e.ID, "do": e.Do, "what": eventText(e),
		"wait_max_ms": finite(ms(e.WaitMax)), "renew_max_ms": finite(ms(e.RenewMax)), "unled_max_s": finite(seconds(e.UnledMax)),
		"unheld_max_s": finite(seconds(e.UnheldMax)),
	}
	if e.Fired != history.Never {
		doc["fired_s"], doc["catchup_s"] = finite(seconds(e.Fired-r.Began)), finite(seconds(e.Catchup))
	}
	if f := e.Failover; e.UnledMax > 0 {
		doc["failover"] = object{
			"election_s": finite(seconds(f.Election)), "count_s": finite(seconds(f.Count)),
			"choice_s": finite(seconds(f.Choice)), "grant_s": finite(seconds(f.Grant)),
		}
	}
	if e.Recovery != nil {
		doc["recovery"] = recoveryDocument(e.Recovery)
	}
	if e.Ended != history.Never {
		doc["ended_s"], doc["calm_after_s"] = finite(seconds(e.Ended-r.Began)), finite(seconds(e.CalmAfter))
	}
	return doc
}

func eventText(e judge.Event) string {
	words := append([]string{e.Do}, e.Target...)
	for _, name := range e.Add {
		words = append(words, "+"+name)
	}
	for _, name := range e.Remove {
		words = append(words, "-"+name)
	}
	return strings.Join(words, " ")
}
