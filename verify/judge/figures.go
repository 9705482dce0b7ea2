package judge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"tenure/verify/history"
)

// Figures are what was measured in the timed period. An endless time is history.Never.
type Figures struct {
	Load    [history.Kinds]Load
	WaitMax time.Duration
	// Slowest is the request that waited for WaitMax.
	Slowest    *history.Op
	LostLeases int
	UnledMax   time.Duration
	RejoinMax  time.Duration
	CatchupMax time.Duration
	// MemoryMax is in bytes, and covers the whole run.
	MemoryMax                   int64
	RouterLagMax, RouterFillMax time.Duration
	// RoutedMax is like UnledMax, but goes on until every router knows of the next holder.
	RoutedMax time.Duration
	// Handovers has the times from a holder's release until the shard was led again.
	Handovers Waits
	// LostWrites counts the confirmed writes that a later holder lacked, and WaitingShards the shards that at some time had no
	// holder and too few members up for one to be chosen.
	LostWrites    int64
	WaitingShards int

	// FirstGrants is how long it took, before the timed period, until every shard had been granted.
	FirstGrants   time.Duration
	LeaderChanges int
	// Grants counts the tokens that were first held in the timed period or after it.
	Grants int
	// How the leases were spread when the last rebalance began, and when it ended. They are nil if there was none.
	SpreadBefore, SpreadAfter *Spread

	// Trends is empty unless the workload limits creep.
	Trends []Trend

	Servers []Process
	Tool    Tool
	Events  []Event
	Seconds []Second
	// Unled counts the shards that are unled at any time in each UnledStep of the timed period.
	Unled []int

	// These are examples, for the reader of a failed run.
	lost                   []*history.Op
	unledShard, lateRouter string
}

// UnledStep is the resolution of [Figures.Unled].
const UnledStep = 100 * time.Millisecond

// Load counts the requests of one kind that fell due.
type Load struct {
	// Offered were sent. Of those, Served succeeded and Stale were refused for their token.
	Offered, Served, Stale int64
	Skipped                int64
	// Merged shared a request with others because their node was behind.
	Merged int64
	Waits  Waits
}

// A Second is one second of the timed period: what fell due and its waits, and what was served.
type Second struct {
	Renew, Write    Waits
	Offered, Served [history.Kinds]int64
	// ToolLate counts the requests that the tool was late with, and ToolCores is what it used.
	ToolLate  int64
	ToolCores float64
}

// A Process is what one server, or one of the tool's processes, used.
type Process struct {
	Name string
	// Cores is the average over the whole timed period, and CoresBySecond is not.
	Cores         float64
	CoresBySecond []float64
	MemoryMax     int64
	Machine       Machine // Only of a server.
}

// Tool says how well the tool itself kept up.
type Tool struct {
	Issued, Late int64
	Delay        Waits
	Cores        float64
	// RouterStall is the longest that routers were kept from running. So much of their lag may be the tool's.
	RouterStall time.Duration
	// FullSeconds counts those in which it used nearly all of its cores. It may have sent on time, and yet been slow to hear.
	FullSeconds int
}

// FellBehind reports whether the tool was late often enough to void the run.
func (t Tool) FellBehind() bool { return t.Late*voidShare > t.Issued }

// An Event is what became of one entry of the timeline. A time that never came is history.Never.
type Event struct {
	history.Event
	// Target, Add and Remove are as they resolved.
	Target, Add, Remove []string
	Fired, Ended        history.Time
	Catchup             time.Duration
	// WaitMax and RenewMax are the longest timed waits in its aftermath, which runs until afterEvent
	// past its end, or until an event fires after that end.
	WaitMax, RenewMax time.Duration
	// UnledMax is the longest that a shard was unled, counted from a time in its aftermath.
	UnledMax time.Duration
	// UnheldMax is like UnledMax, but counts a node that is stopping as a holder until it releases.
	UnheldMax time.Duration
	// Failover divides UnledMax.
	Failover   Failover
	unledShard int32
	// Recovery is nil unless shards lost their holders between it and the next event.
	Recovery *Recovery
	// CalmAfter is how long after its end the last request of its aftermath ended that was slow or refused.
	CalmAfter time.Duration
	aftermath span
}

// A Bound is one figure under `pass` beside its limit, in the unit that its name gives.
type Bound struct {
	Name         string
	Value, Limit float64
}

// Holds reports whether the figure is within its limit.
func (b Bound) Holds() bool { return b.Value <= b.Limit }

// In expresses a duration in a unit. An endless one is +Inf.
func In(unit, d time.Duration) float64 {
	if d == history.Never {
		return math.Inf(1)
	}
	return float64(d) / float64(unit)
}

// Bounds returns the figures under `pass`, in the schema's order.
func (f *Figures) Bounds(limits history.Limits) []Bound {
	bounds := []Bound{
		{"renew_p999_ms", In(time.Millisecond, f.Load[history.Renew].Waits.P999), limits.RenewP999Ms},
		{"wait_max_ms", In(time.Millisecond, f.WaitMax), limits.WaitMaxMs},
		{"lost_leases", float64(f.LostLeases), float64(limits.LostLeases)},
		{"unled_max_s", In(time.Second, f.UnledMax), limits.UnledMaxS},
		{"rejoin_max_s", In(time.Second, f.RejoinMax), limits.RejoinMaxS},
		{"catchup_max_s", In(time.Second, f.CatchupMax), limits.CatchupMaxS},
		{"memory_max_mb", float64(f.MemoryMax) / 1e6, limits.MemoryMaxMB},
	}
	if limits.OffShareMax != nil {
		off := cmp.Or(f.SpreadAfter, &Spread{OffShare: math.Inf(1)}).OffShare
		bounds = append(bounds, Bound{"off_share_max", off, *limits.OffShareMax})
	}
	if limits.LeaderChanges != nil {
		bounds = append(bounds, Bound{"leader_changes", float64(f.LeaderChanges), float64(*limits.LeaderChanges)})
	}
	if limits.Grants != nil {
		bounds = append(bounds, Bound{"grants", float64(f.Grants), float64(*limits.Grants)})
	}
	if limits.Crept != nil {
		bounds = append(bounds, Bound{"crept", float64(f.crept()), float64(*limits.Crept)})
	}
	if limits.RouterLagMaxS != nil {
		bounds = append(bounds, Bound{"router_lag_max_s", In(time.Second, f.RouterLagMax), *limits.RouterLagMaxS})
	}
	if limits.RouterFillMaxS != nil {
		bounds = append(bounds, Bound{"router_fill_max_s", In(time.Second, f.RouterFillMax), *limits.RouterFillMaxS})
	}
	return bounds
}

func (f *Figures) exceeded(limits history.Limits) (found []Violation) {
	proofs := map[string][]*history.Op{"wait_max_ms": {f.Slowest}, "lost_leases": f.lost}
	details := map[string]string{"unled_max_s": f.unledShard, "router_lag_max_s": f.lateRouter}
	for _, b := range f.Bounds(limits) {
		if !b.Holds() {
			found = append(found, violation(Limit, proofs[b.Name], "%s is %.6g, over its limit of %g%s", b.Name, b.Value, b.Limit, details[b.Name]))
		}
	}
	return found
}

// leaseFigures gathers the figures that come from each shard's holdings.
type leaseFigures struct {
	*run
	receipts [][]receipt // Of each shard, if there are routers.
	// lapsesExcused are the excuses too long for a lease to be expected to outlast. Under the failsafe there are none.
	lapsesExcused spans

	mu sync.Mutex
	f  Figures
	// The shards that the examples in f come from. The lowest wins, so that a verdict repeats.
	lostShard, unledShard int32
	lastFirstGrant        history.Time
	censuses              []census
	handovers             *histogram
	failovers             [][][Phases]history.Time // Of each event.
}

func newLeaseFigures(r *run, events []Event) *leaseFigures {
	l := &leaseFigures{run: r, handovers: newHistogram(3), receipts: make([][]receipt, len(r.routers.sampling)), lostShard: math.MaxInt32}
	if !r.setup.Failsafe {
		l.lapsesExcused = r.excuses(max(r.setup.TTL-r.setup.RenewInterval, 0))
	}
	l.f.Events = events
	l.censuses = r.censuses(events)
	l.f.Unled = make([]int, r.period.length()/UnledStep+1)
	l.failovers = make([][][Phases]history.Time, len(events))
	return l
}

func (l *leaseFigures) add(shard int32, holdings []holding) {
	unled, waited := l.unled(shard, holdings)
	clocked := l.clocked(unled)
	longest := clocked.longest()
	unrouted := l.clocked(l.unrouted(shard, unled, holdings)).longest()
	lostWrites, _ := l.lostWrites(shard)
	handovers := l.handoverTimes(shard, clocked, holdings)
	failovers := map[int][][Phases]history.Time{}
	for _, s := range clocked {
		if at, ok := l.phases(shard, s, holdings); ok && l.cause(s.from) >= 0 {
			failovers[l.cause(s.from)] = append(failovers[l.cause(s.from)], at)
		}
	}
	lost := slices.DeleteFunc(slices.Clone(holdings), func(h holding) bool { return !l.isLost(h) })
	if len(l.receipts) > 0 {
		for _, h := range holdings {
			l.receipts[shard] = append(l.receipts[shard], receipt{h.token, h.from})
		}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.f.Grants += l.grants(holdings)
	l.f.LostLeases += len(lost)
	l.f.LostWrites += lostWrites
	l.f.RoutedMax = max(l.f.RoutedMax, unrouted.length())
	if waited {
		l.f.WaitingShards++
	}
	for _, took := range handovers {
		l.handovers.add(took, 1)
	}
	for i, at := range failovers {
		l.failovers[i] = append(l.failovers[i], at...)
	}
	for i := range l.censuses {
		l.censuses[i].add(holdings)
	}
	if len(lost) > 0 && shard < l.lostShard {
		l.lostShard, l.f.lost = shard, []*history.Op{lost[0].last, lost[0].refused}
	}
	if d := longest.length(); d > l.f.UnledMax || d == l.f.UnledMax && shard < l.unledShard {
		l.unledShard, l.f.UnledMax = shard, d
		l.f.unledShard = fmt.Sprintf(" (shard %d, from %s)", shard, l.clock(longest.from))
	}
	for i := range l.f.Events {
		e := &l.f.Events[i]
		for j := 1; j < len(holdings); j++ {
			if gap := (span{holdings[j-1].to, holdings[j].from}); gap.from < gap.to && e.aftermath.has(gap.from) {
				e.UnheldMax = max(e.UnheldMax, unled.intersect(spans{gap}).longest().length())
			}
		}
		if s := clocked.longestFrom(e.aftermath); s.length() > e.UnledMax || s.length() == e.UnledMax && shard < e.unledShard {
			e.UnledMax, e.unledShard, e.Failover = s.length(), shard, l.failover(shard, s, holdings)
		}
	}
	step := 0
	for _, s := range unled {
		step = max(step, int((s.from-l.period.from)/UnledStep))
		for ; step <= int((s.to-l.period.from)/UnledStep); step++ {
			l.f.Unled[step]++
		}
	}
	if len(holdings) == 0 {
		l.lastFirstGrant = history.Never
	} else {
		l.lastFirstGrant = max(l.lastFirstGrant, holdings[0].from)
	}
}

// unled returns when in the timed period a shard had no up holder, though one could be chosen, and whether it ever had to wait for that.
func (l *leaseFigures) unled(shard int32, holdings []holding) (unled spans, waited bool) {
	var led []span
	for _, h := range holdings {
		led = append(led, l.node(h.node).up.intersect(spans{h.span})...)
	}
	leaderless := spans{l.period}.subtract(union(led))
	if len(leaderless) == 0 {
		return nil, false
	}
	choosable := l.choosable(shard, holdings)
	return leaderless.intersect(choosable), len(leaderless.subtract(choosable)) > 0
}

// cause returns the event that had last fired at a time, or -1. Nodes on other machines may feel one a moment before it is noted.
func (l *leaseFigures) cause(at history.Time) int {
	cause, fired := -1, always
	for i := range l.f.Events {
		if t := l.f.Events[i].Fired; fired <= t && t <= at+l.slack {
			cause, fired = i, t
		}
	}
	return cause
}

// unrouted adds to a shard's unled times those in which some router did not know its holder.
func (l *leaseFigures) unrouted(shard int32, unled spans, holdings []holding) spans {
	times := slices.Clone(unled)
	for _, h := range holdings {
		if l.period.has(h.from) {
			times = append(times, span{h.from, min(h.to, l.knownToAll(shard, h.token))})
		}
	}
	return union(times)
}

// handoverTimes returns for how long a shard was unled after each release.
func (l *leaseFigures) handoverTimes(shard int32, unled spans, holdings []holding) (times []time.Duration) {
	for _, h := range holdings {
		if i := slices.IndexFunc(unled, func(s span) bool { return s.has(h.to) }); i >= 0 && !h.lapsed && l.release(shard, h) != nil {
			times = append(times, unled[i].to-h.to)
		}
	}
	return times
}

// grants counts a shard's new tokens. A holder that resumes after a lapse has its old one.
func (l *leaseFigures) grants(holdings []holding) (n int) {
	var highest uint64
	for _, h := range holdings {
		if h.token > highest && h.from >= l.period.from {
			n++
		}
		highest = max(highest, h.token)
	}
	return n
}

// isLost reports whether a lease lapsed at, or was taken from, a healthy node.
func (l *leaseFigures) isLost(h holding) bool {
	counts := func(at history.Time) bool { return l.period.has(at) && l.node(h.node).healthy.has(at) }
	return h.refused != nil && counts(h.refused.Ended) || h.lapsed && counts(h.to) && !l.lapsesExcused.has(h.to)
}

func (l *leaseFigures) report(f *Figures) {
	f.Grants, f.LostLeases, f.lost = l.f.Grants, l.f.LostLeases, l.f.lost
	f.UnledMax, f.unledShard, f.Unled = l.f.UnledMax, l.f.unledShard, l.f.Unled
	f.LostWrites, f.WaitingShards = l.f.LostWrites, l.f.WaitingShards
	f.RoutedMax, f.Handovers = l.f.RoutedMax, l.handovers.summary()
	for i, shards := range l.failovers {
		f.Events[i].Recovery = l.recovery(f.Events[i].Fired, shards)
	}
	if l.censuses != nil {
		f.SpreadBefore, f.SpreadAfter = l.spread(l.censuses[0]), l.spread(l.censuses[1])
	}
	switch seeking, ok := l.mark(history.Seeking); {
	case l.lastFirstGrant == history.Never:
		f.FirstGrants = history.Never
	case ok:
		f.FirstGrants = l.lastFirstGrant - seeking
	}
}

func (r *run) events() []Event {
	events := make([]Event, len(r.setup.Timeline))
	for i, planned := range r.setup.Timeline {
		e := Event{Event: planned, Fired: history.Never, Ended: history.Never, Catchup: r.catchup(i)}
		for _, s := range r.steps(i, history.Fired) {
			e.Fired, e.Target, e.Add, e.Remove = s.At, s.Target, s.Add, s.Remove
		}
		for _, s := range r.steps(i, history.Lifted, history.CaughtUp, history.Done, history.Declined, history.Cancelled) {
			e.Ended = s.At
		}
		events[i] = e
	}
	for i, e := range events {
		if e.Fired == history.Never {
			continue
		}
		end := e.Fired
		if e.Ended != history.Never {
			end = e.Ended
		}
		events[i].aftermath = span{e.Fired, end + afterEvent}
		for _, next := range events {
			if next.Fired > end+time.Second {
				events[i].aftermath.to = min(events[i].aftermath.to, next.Fired)
			}
		}
	}
	return events
}

// catchup returns the longest that an event kept the clock of catchup_max_s running.
func (r *run) catchup(event int) time.Duration {
	var waiting []span
	for _, s := range r.steps(event, history.CatchingUp, history.CaughtUp) {
		if s.Stage == history.CatchingUp {
			waiting = append(waiting, span{s.At, history.Never})
			continue
		}
		for i := range waiting {
			waiting[i].to = min(waiting[i].to, s.At)
		}
	}
	return r.clocked(union(waiting)).longest().length()
}

// measureCluster fills in the figures that are not about single requests or shards.
func (r *run) measureCluster(f *Figures) {
	for _, e := range f.Events {
		f.CatchupMax = max(f.CatchupMax, e.Catchup)
	}
	f.RejoinMax = r.rejoinMax()
	f.LeaderChanges = r.leaderChanges()
	f.Servers = r.processes(false, len(f.Seconds))
	f.Tool.RouterStall = r.longestStall()
	for i, p := range f.Servers {
		f.Servers[i].Machine = r.machine(p.Name)
		f.MemoryMax = max(f.MemoryMax, p.MemoryMax)
	}
	for _, p := range r.processes(true, len(f.Seconds)) {
		f.Tool.Cores += p.Cores
		for i, cores := range p.CoresBySecond {
			f.Seconds[i].ToolCores += cores
		}
	}
	f.Tool.FullSeconds = r.fullSeconds(f.Seconds)
}

// rejoinMax is the longest that a node was up before its first acknowledged heartbeat.
func (r *run) rejoinMax() (longest time.Duration) {
	silent := map[int32]spans{}
	for id, n := range r.nodes {
		silent[id] = slices.Clone(n.up)
	}
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Kind == history.Heartbeat && op.Outcome == history.OK {
			for j, s := range silent[op.Node] {
				if s.has(op.Ended) {
					silent[op.Node][j].to = op.Ended
				}
			}
		}
	}
	for _, s := range silent {
		longest = max(longest, r.clocked(s).longest().length())
	}
	return longest
}

// leaderChanges counts the terms in which a leader took office during the timed period.
func (r *run) leaderChanges() (changes int) {
	var term uint64
	for _, s := range sortedBy(r.Statuses, func(s history.Status) history.Time { return s.At }) {
		if s.Leader == "" || s.Term <= term {
			continue
		}
		if term > 0 && r.period.has(s.At) {
			changes++
		}
		term = s.Term
	}
	return changes
}

// processes sums up the samples of the servers, or of the tool.
func (r *run) processes(tool bool, seconds int) []Process {
	byName, last := map[string]Process{}, map[string]history.Usage{}
	for _, u := range sortedBy(r.Usages, func(u history.Usage) history.Time { return u.At }) {
		if u.Tool != tool {
			continue
		}
		p, sampled := byName[u.Process]
		if !sampled {
			p = Process{Name: u.Process, CoresBySecond: make([]float64, seconds)}
		}
		p.MemoryMax = max(p.MemoryMax, u.Memory)
		if before := last[u.Process]; sampled && u.At > before.At {
			used := u.CPU
			if used >= before.CPU { // Otherwise it was started again.
				used -= before.CPU
			}
			r.spread(&p, span{before.At, u.At}, used)
		}
		byName[u.Process], last[u.Process] = p, u
	}
	byNumber := func(p Process) string { return fmt.Sprintf("%20s", p.Name) }
	return sortedBy(slices.Collect(maps.Values(byName)), byNumber)
}

// spread shares CPU time between the seconds in which it was used.
func (r *run) spread(p *Process, during span, used time.Duration) {
	cores := used.Seconds() / during.length().Seconds()
	for i := max(int((during.from-r.period.from)/time.Second), 0); i < len(p.CoresBySecond); i++ {
		from := r.period.from + time.Duration(i)*time.Second
		overlap := min(during.to, from+time.Second) - max(during.from, from)
		if overlap <= 0 {
			return
		}
		p.CoresBySecond[i] += cores * overlap.Seconds()
		p.Cores += cores * overlap.Seconds() / float64(len(p.CoresBySecond))
	}
}
