// Package judge reaches the verdict on a run from its record. It shares no code with the server or
// the client, and takes none of their words on trust.
//
// [Answers] asks whether any answer was wrong: whether two nodes held a shard at once (holding.go),
// whether each shard's history is linearizable (shard.go), and whether routers saw it so (routers.go).
// Under a quorum it also asks whether a failover lost a confirmed write, or could have (replicas.go). [Run] adds what workloads/SCHEMA.md
// asks of the servers (servers.go), of the timeline and of the record itself (complete.go), and
// holds the figures (waits.go, figures.go) against the workload's limits.
package judge

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/verify/history"
)

// A Verdict is the judgement of a whole run.
type Verdict string

const (
	Pass Verdict = "pass"
	Fail Verdict = "fail"
	// Void means that the tool could not keep up, so the waits say nothing about the system, or that
	// there was no system to judge.
	Void Verdict = "void"
)

// A Check names something that a run can get wrong.
type Check string

// Wrong answers, which nothing excuses.
const (
	TwoHolders      Check = "two-holders"
	TokenOrder      Check = "token-order"
	StaleToken      Check = "stale-token"
	LostWrite       Check = "lost-write"
	Linearizability Check = "linearizability"
	Configurations  Check = "configurations"
	RouterView      Check = "router-view"
	LostConfirmed   Check = "lost-confirmed-write"
	EarlyGrant      Check = "early-grant"
)

// Other failures.
const (
	Reconfigure Check = "reconfigure"
	EarlyVote   Check = "early-vote"
	Probes      Check = "probes"
	Exit        Check = "exit"
	Timeline    Check = "timeline"
	Steady      Check = "steady"
	Limit       Check = "limit"
	Incomplete  Check = "incomplete-record"
	Undecided   Check = "undecided"
)

// A Violation is one failed check.
type Violation struct {
	Check   Check
	Summary string
	// Proof is the few requests that show it, in the order in which they were sent.
	Proof []history.Op
}

func violation(check Check, proof []*history.Op, format string, args ...any) Violation {
	v := Violation{Check: check, Summary: fmt.Sprintf(format, args...)}
	for _, op := range proof {
		if op != nil && !slices.Contains(v.Proof, *op) {
			v.Proof = append(v.Proof, *op)
		}
	}
	slices.SortStableFunc(v.Proof, func(a, b history.Op) int { return cmp.Compare(a.Sent, b.Sent) })
	return v
}

func (v Violation) String() string {
	s := fmt.Sprintf("%s: %s", v.Check, v.Summary)
	for _, op := range v.Proof {
		s += "\n    " + op.Describe(0)
	}
	return s
}

// A Result is a verdict with its reasons.
type Result struct {
	Verdict Verdict
	// Violations has at most one of each check for each shard.
	Violations []Violation
	Figures
	Setup history.Setup
	// Began and Ended bound the timed period on the record's clock.
	Began, Ended history.Time
	// Remarks qualify the verdict.
	Remarks []string
	// Requests is the number of ops judged.
	Requests int
}

// Answers returns the wrong answers in a record. It needs only the ops, the changes that killed
// nodes, any configurations, and a [history.Setup] with the TTL and Keys.
func Answers(record *history.Record) []Violation {
	return newRun(record).answers(func(int32, []holding) {})
}

// Run judges a whole run.
func Run(record *history.Record) *Result {
	r := newRun(record)
	res := &Result{Setup: r.setup, Began: r.period.from, Ended: r.period.to, Requests: len(r.Ops), Remarks: r.remarks()}

	res.Events = r.events()
	leases := newLeaseFigures(r, res.Events)
	wrong := r.answers(leases.add)
	leases.report(&res.Figures)
	r.measureRouters(&res.Figures, leases.receipts)
	unsteady := r.measureWaits(&res.Figures)
	r.measureCluster(&res.Figures)
	res.Trends = r.trends(res.Seconds)

	res.Violations = slices.Concat(wrong, r.checkComplete(), r.checkPromotions(res.Grants), r.checkTimeline(), r.checkHosts(), r.checkFinalVoters(),
		r.checkNewcomers(), r.checkProbes(), r.checkExits(), unsteady, res.exceeded(r.setup.Limits))
	switch {
	case r.setup.Hollow:
		res.Verdict, res.Violations = Void, nil
	case len(wrong) > 0:
		res.Verdict = Fail // A slow tool cannot cause a wrong answer, so it does not void one.
	case res.Tool.FellBehind():
		res.Verdict = Void
	case len(res.Violations) > 0:
		res.Verdict = Fail
	default:
		res.Verdict = Pass
	}
	return res
}

// A run is a record, indexed for the checks.
type run struct {
	*history.Record
	setup history.Setup
	// period is the timed period. It is empty if the run never began.
	period span
	// slack is how far apart two times from different machines may be and yet be one moment.
	slack   time.Duration
	nodes   map[int32]*node
	excused spans
	// shards lists each shard's requests, and news what its replicas and routers recorded of it.
	shards, news [][]*history.Op
	replicas     [][]int32 // The nodes of each shard.
	routers      routers
	elections    map[uint64]history.Time // By term.
	// keepings lists each node's in order, under the token zero, and under each token that some of them withheld.
	keepings map[claim][]keeping
	// promisings is the same with promises too, under the failsafe.
	promisings map[claim][]keeping
}

func newRun(record *history.Record) *run {
	r := &run{Record: record, slack: record.ClockError()}
	if len(r.Setups) > 0 {
		r.setup = r.Setups[0]
	}
	r.period = r.timedPeriod()
	r.nodes = nodesOf(r.NodeChanges, r.setup.TTL)
	r.excused = r.excuses(0)
	r.keepings = keepingsOf(r.Ops, r.setup.TTL, keepsAll)
	if r.setup.Failsafe {
		r.promisings = keepingsOf(r.Ops, r.setup.TTL, keepsOrPromises)
	}
	r.elections = electionsOf(r.Elections)
	shards := r.setup.Shards
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Kind != history.Heartbeat {
			shards = max(shards, int(op.Shard)+1)
		}
	}
	r.shards = byShard(r.Ops, shards, func(k history.Kind) bool { return k != history.Heartbeat && !k.News() })
	r.news = byShard(r.Ops, shards, func(k history.Kind) bool { return k.News() && k != history.Progress && k != history.Promise })
	r.replicas = make([][]int32, shards)
	for _, replicas := range r.Replicas {
		for _, shard := range replicas.Shards {
			if 0 <= shard && int(shard) < shards {
				r.replicas[shard] = append(r.replicas[shard], replicas.Node)
			}
		}
	}
	r.indexRouters()
	return r
}

// byShard lists each shard's ops of some kinds. The lists are cut from one array, since there may be millions.
func byShard(ops []history.Op, shards int, wanted func(history.Kind) bool) [][]*history.Op {
	counts, total := make([]int32, shards), 0
	for i := range ops {
		if wanted(ops[i].Kind) {
			counts[ops[i].Shard]++
			total++
		}
	}
	lists, room := make([][]*history.Op, shards), make([]*history.Op, total)
	for shard, n := range counts {
		lists[shard], room = room[:0:n], room[n:]
	}
	for i := range ops {
		if op := &ops[i]; wanted(op.Kind) {
			lists[op.Shard] = append(lists[op.Shard], op)
		}
	}
	return lists
}

// answers checks the configurations and every shard, and shows each shard's holdings to visit,
// concurrently.
func (r *run) answers(visit func(shard int32, holdings []holding)) []Violation {
	found := make([][]Violation, len(r.shards))
	var next atomic.Int32
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(r.shards)) {
		workers.Go(func() {
			for shard := next.Add(1) - 1; int(shard) < len(r.shards); shard = next.Add(1) - 1 {
				holdings := r.holdings(r.shards[shard])
				visit(shard, holdings)
				found[shard] = slices.Concat(r.checkHolders(holdings), r.checkShard(shard), r.checkViews(shard, holdings), r.checkQuorum(shard, holdings))
			}
		})
	}
	workers.Wait()
	return slices.Concat(slices.Concat(found...), r.checkConfigurations(), r.checkProgress())
}

func (r *run) mark(phase history.Phase) (at history.Time, ok bool) {
	for _, m := range r.Marks {
		if m.Phase == phase {
			at, ok = max(at, m.At), true
		}
	}
	return at, ok
}

// timedPeriod ends with the last request if the run was interrupted.
func (r *run) timedPeriod() span {
	began, ok := r.mark(history.Began)
	if !ok {
		return span{}
	}
	ended, ok := r.mark(history.Ended)
	for i := 0; !ok && i < len(r.Ops); i++ {
		ended = max(ended, r.Ops[i].Sent)
	}
	return span{began, max(began, ended)}
}

// steps returns the steps of one event that reached any of the given stages, in order.
func (r *run) steps(event int, stages ...history.Stage) []history.Step {
	var steps []history.Step
	for _, s := range r.Steps {
		if s.Event == event && slices.Contains(stages, s.Stage) {
			steps = append(steps, s)
		}
	}
	return sortedBy(steps, func(s history.Step) history.Time { return s.At })
}

// excuses returns the excuse_s windows that are longer than the given length.
func (r *run) excuses(longerThan time.Duration) spans {
	var windows []span
	for i, event := range r.setup.Timeline {
		for _, fired := range r.steps(i, history.Fired) {
			if event.Excuse > longerThan {
				windows = append(windows, span{fired.At, fired.At + event.Excuse})
			}
		}
	}
	return union(windows)
}

// clocked is what the clocks under `pass` show for a stretch of time: they run in the timed period,
// and start again from zero after an excuse.
func (r *run) clocked(s spans) spans {
	return s.intersect(spans{r.period}).subtract(r.excused)
}

func sortedBy[T any, K cmp.Ordered](items []T, key func(T) K) []T {
	items = slices.Clone(items)
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(key(a), key(b)) })
	return items
}
