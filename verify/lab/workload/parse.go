package workload

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	pb "tenure/api/tenure/v1"
)

const (
	// MinValueBytes leaves room for the id that makes a value unique.
	MinValueBytes = 8

	maxNodes   = 1 << 20 // Each has an address of its own in 127.16.0.0/12.
	maxRouters = 1 << 20 // And each of these in 127.32.0.0/12.
	maxShards  = 1 << 26 // 500 times Harrowgate; beyond it the lab's own tables do not fit in memory.
	maxRate    = 1e8
	maxSkew    = 100
	forever    = 100 * 365 * 24 * time.Hour

	defaultPeriod = 100 * time.Millisecond // That of a container's CPU quota.
)

// Read parses the file at path.
func Read(path string) (*Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads a workload. Apart from faults in the YAML itself, its errors are of type *Error.
func Parse(text []byte) (*Workload, error) {
	var doc yaml.Node
	if err := yaml.Unmarshal(text, &doc); err != nil {
		return nil, err
	}
	if len(doc.Content) == 0 {
		return nil, &Error{1, "the workload is empty"}
	}
	p := new(parser)
	w := parseWorkload(value{p, "a workload", doc.Content[0]})
	if p.err == nil {
		p.checkTimeline(w)
	}
	if p.err == nil {
		p.checkExitWatchers(w)
	}
	if p.err != nil {
		return nil, p.err
	}
	return w, nil
}

func parseWorkload(v value) *Workload {
	f := v.fields()
	replicas, renewInterval := f.required("replicas"), f.required("renew_interval_s")
	groups, sizes, timeline, pass := f.optional("groups"), f.required("value_bytes"), f.required("timeline"), f.required("pass")
	coroners, routers, delays := f.optional("coroners"), f.optional("routers"), f.optional("delays")
	w := &Workload{
		Name:              f.required("name").text(),
		Seed:              parseSeed(f.required("seed")),
		Duration:          f.required("duration_s").duration(time.Millisecond, forever),
		Servers:           f.required("servers").integer(pb.MinVoters, pb.MaxVoters),
		ServerCores:       f.required("server_cores").number(0.01, 1024),
		Nodes:             f.required("nodes").integer(1, maxNodes),
		Shards:            f.required("shards").integer(1, maxShards),
		PlacementSkew:     f.optional("placement_skew").number(0, maxSkew),
		LeaseTTL:          f.required("lease_ttl_s").duration(pb.MinTTL, pb.MaxTTL),
		HeartbeatInterval: f.required("heartbeat_interval_s").duration(time.Millisecond, pb.MaxTTL),
		RenewBatch:        cmp.Or(f.optional("renew_batch").integer(1, math.MaxInt32), 1),
		RenewAlign:        Align(f.optional("renew_align").oneOf(string(AlignLease), string(AlignNode), string(AlignFleet))),
		StateMB:           f.required("state_mb").number(0, 1e7),
		Load: Load{
			WritesPerS:    f.required("writes_per_s").number(0, maxRate),
			ReadsPerS:     f.required("reads_per_s").number(0, maxRate),
			HandoversPerS: f.required("handovers_per_s").number(0, maxRate),
			KeySkew:       f.required("key_skew").number(0, maxSkew),
		},
		StalePerS:    f.required("stale_per_s").number(0, maxRate),
		VisitorsPerS: f.optional("visitors_per_s").number(0, 1000),
		DiscoveryLag: f.optional("discovery_lag_s").duration(0, forever),
	}
	f.end("a workload")
	w.Replicas = replicas.integer(1, w.Nodes)
	w.RenewInterval = renewInterval.duration(time.Millisecond, w.LeaseTTL-time.Millisecond)
	w.Groups = parseGroups(groups, w.Nodes)
	w.ValueBytes = parseSizes(sizes)
	for i, item := range timeline.list() {
		w.Timeline = append(w.Timeline, parseEvent(i, item))
	}
	w.ExitWatchers = parseExitWatchers(coroners, w)
	w.Routers = parseRouters(routers, w)
	w.Delays = parseDelays(delays, w)
	w.Pass = parseLimits(pass)
	return w
}

func parseRouters(v value, w *Workload) (all []Routers) {
	room := maxRouters
	for _, item := range v.list() {
		f := item.fields()
		r := Routers{Count: f.required("count").integer(0, room), Share: f.required("share").number(1.0/maxShards, 1)}
		r.SlowPulse = f.optional("slow_pulse").flag()
		if from := f.optional("from_s"); from.given() {
			r.From = new(from.duration(0, w.Duration))
		}
		f.end("an entry of routers")
		all, room = append(all, r), room-r.Count
	}
	return all
}

func parseDelays(v value, w *Workload) (all []Delay) {
	for _, item := range v.list() {
		f := item.fields()
		between := f.required("between")
		d := Delay{Line: item.node.Line, RoundTrip: f.required("round_trip_ms").duration(0, time.Minute)}
		if f.end("an entry of delays"); !between.given() {
			continue
		}
		const shape = "[[A, ...], [B, ...]]"
		one, other := between.pair(shape)
		if !one.isList() || !other.isList() {
			between.must("have the form %s", shape)
		}
		d.Between = [2][]string{parseTarget(one), parseTarget(other)}
		for _, word := range slices.Concat(d.Between[:]...) {
			if _, nodes := w.NodesNamed(word); !nodes && word != AllServers && !slices.Contains(w.ServerNames(), word) {
				between.must("list servers and groups, and %q is neither", word)
			}
		}
		all = append(all, d)
	}
	return all
}

func parseExitWatchers(v value, w *Workload) (ranges []Range) {
	for _, word := range v.words() {
		r, ok := w.NodesNamed(word)
		if !ok {
			v.must("list groups, and %q is none", word)
		}
		ranges = append(ranges, r)
	}
	return ranges
}

// checkExitWatchers refuses the faults that would miss an exit watcher, which does not connect from its node's address.
func (p *parser) checkExitWatchers(w *Workload) {
	hasExitWatcher := func(word string) bool {
		hit, _ := w.NodesNamed(word)
		return slices.ContainsFunc(w.ExitWatchers, func(r Range) bool { return r.First <= hit.Last && hit.First <= r.Last })
	}
	for _, e := range w.Timeline {
		if (e.Do == Cut || e.How == Power) && slices.ContainsFunc(w.nodeWords(e.Target), hasExitWatcher) {
			p.fail(e.Line, "a node that has a coroner cannot be cut off or lose power")
		}
	}
}

func parseSeed(v value) uint64 {
	if v.given() && strings.HasPrefix(v.node.Value, "-") {
		return uint64(scalar[int64](v, "a whole number"))
	}
	return scalar[uint64](v, "a whole number")
}

func parseGroups(v value, nodes int) map[string]Range {
	groups := map[string]Range{}
	for _, g := range v.fields().left {
		if isKeyword(g.name) {
			v.p.fail(g.line, "a group cannot be called %q", g.name)
		}
		first, last := g.pair("[first, last]")
		r := Range{First: first.integer(0, nodes-1)}
		r.Last = last.integer(r.First, nodes-1)
		groups[g.name] = r
	}
	return groups
}

func parseSizes(v value) (sizes []Size) {
	var total float64
	for _, item := range v.list() {
		size, weight := item.pair("[[size, weight], ...]")
		s := Size{size.integer(MinValueBytes, pb.MaxValueBytes), weight.number(0, 1e15)}
		sizes, total = append(sizes, s), total+s.Weight
	}
	if v.given() && total == 0 {
		v.must("give some size a weight")
	}
	return sizes
}

func parseLimits(v value) Limits {
	f := v.fields()
	defer f.end("pass")
	count := func(name string) *int {
		if v := f.optional(name); v.given() {
			return new(v.integer(0, 1<<50))
		}
		return nil
	}
	var offShare *float64
	if v := f.optional("off_share_max"); v.given() {
		offShare = new(v.number(0, 1e6))
	}
	return Limits{
		RenewP999:   f.required("renew_p999_ms").duration(0, forever),
		WaitMax:     f.required("wait_max_ms").duration(0, forever),
		LostLeases:  f.required("lost_leases").integer(0, 1<<50),
		UnledMax:    f.required("unled_max_s").duration(0, forever),
		RejoinMax:   f.required("rejoin_max_s").duration(0, forever),
		CatchupMax:  f.required("catchup_max_s").duration(0, forever),
		MemoryMaxMB: f.required("memory_max_mb").number(0, 1e15),

		OffShareMax:   offShare,
		LeaderChanges: count("leader_changes"),
		Grants:        count("grants"),
		Crept:         count("crept"),

		RouterLagMaxS:  f.numberIfGiven("router_lag_max_s", forever.Seconds()),
		RouterFillMaxS: f.numberIfGiven("router_fill_max_s", forever.Seconds()),
	}
}

func parseEvent(index int, v value) *Event {
	v.name = "an event"
	f := v.fields()
	do := f.required("do")
	e := &Event{
		Index:  index,
		Line:   v.node.Line,
		ID:     f.optional("id").text(),
		Do:     Action(do.text()),
		Excuse: f.optional("excuse_s").duration(0, forever),
		Steady: f.optional("steady_s").duration(0, forever),
	}
	if !do.given() {
		v.p.fail(e.Line, "an event lacks do")
	}
	parseAction(e, f)
	at, after, delay := f.optional("at_s"), f.optional("after"), f.optional("delay_s")
	f.end(string(e.Do))
	switch {
	case at.given() == after.given():
		v.p.fail(e.Line, "an event needs one of at_s and after")
	case at.given() && delay.given():
		v.p.fail(e.Line, "delay_s goes with after, not with at_s")
	}
	e.Delay = at.duration(0, forever) + delay.duration(0, forever)
	id, stage, _ := strings.Cut(after.text(), ".")
	e.After, e.Stage = id, Stage(stage)
	return e
}

func parseAction(e *Event, f *fields) {
	switch e.Do {
	case Kill, Start, CopyDisk, Pause, Cut, LosePackets, SlowNet, StallDisk, SlowSync, Throttle, Drain, Transfer:
		e.Target = parseTarget(f.required("target"))
	}
	switch e.Do {
	case Pause, Cut, LosePackets, SlowNet, StallDisk, SlowSync, Throttle, SetLoad:
		e.For = f.optional("for_s").duration(time.Microsecond, forever)
	}
	switch e.Do {
	case Reconfigure:
		e.Add, e.Remove = f.optional("add").words(), f.optional("remove").words()
		e.Expect = f.optional("expect").oneOf(ExpectDone, ExpectRefused, ExpectCancelled)
		e.Build = f.optional("build").oneOf(BuildSame, BuildFirst, BuildNext)
		e.DeadAfter = f.optional("dead_after_s").duration(time.Second, forever)
	case Upgrade:
	case Kill:
		e.How = f.optional("how").oneOf(Crash, Power, Term)
	case Start:
		e.Disk = f.optional("disk").oneOf(DiskKept, DiskEmpty, DiskCopy)
		e.Build = f.optional("build").oneOf(BuildSame, BuildFirst, BuildNext)
	case Cut:
		e.From, e.OneWay = parseTarget(f.required("from")), f.optional("one_way").flag()
	case LosePackets:
		e.From = parseTarget(f.required("from"))
		e.Percent = f.required("percent").number(0.001, 100)
		e.OverBytes = f.optional("over_bytes").integer(0, jumboMTU-1)
	case SlowNet:
		e.MbitS, e.NetDelay = f.optional("mbit_s").number(0.001, 1e9), f.optional("delay_ms").duration(0, forever)
	case SlowSync:
		e.SyncDelay = f.required("delay_ms").duration(time.Millisecond, time.Minute)
	case Throttle:
		e.Period = cmp.Or(f.optional("period_ms").duration(2*time.Millisecond, time.Minute), defaultPeriod)
		e.Run = f.required("run_ms").duration(time.Millisecond, e.Period-time.Millisecond)
	case SetLoad:
		e.Override = parseOverride(f)
	case Rebalance:
		e.MovesPerS = f.optional("moves_per_s").integer(1, 1e6)
	case Undo:
		e.Undoes = f.required("event").text()
	case CopyDisk, Pause, StallDisk, Drain, Transfer:
	default:
		f.of.p.fail(e.Line, "there is no action %q", e.Do)
	}
}

func parseTarget(v value) []string {
	words := v.words()
	if v.given() && len(words) == 0 {
		v.must("name something")
	}
	return words
}

func parseOverride(f *fields) Override {
	return Override{
		WritesPerS:    f.numberIfGiven("writes_per_s", maxRate),
		ReadsPerS:     f.numberIfGiven("reads_per_s", maxRate),
		HandoversPerS: f.numberIfGiven("handovers_per_s", maxRate),
		KeySkew:       f.numberIfGiven("key_skew", maxSkew),
		Shed:          f.optional("shed").flag(),
	}
}
