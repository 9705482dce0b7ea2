package judge

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"tenure/verify/history"
)

const (
	// steadyLimit is the longest that a renewal may wait under steady_s.
	steadyLimit = 250 * time.Millisecond
	// A run is void if more than one request in voidShare left more than history.Late after it was due.
	voidShare = 1000
	// afterEvent is how long after an event a slow request is laid at its door, unless another fires.
	afterEvent = 10 * time.Second
)

// Waits summarizes the waits of timed requests. An infinite one is history.Never.
type Waits struct {
	Count               int64
	P50, P99, P999, Max time.Duration
}

// A histogram collects waits, in microseconds, and rounds quantiles up.
type histogram struct {
	finite *hdrhistogram.Histogram
	max    time.Duration
}

// longestFinite is beyond any ttl. Infinite waits are stored as this.
const longestFinite = time.Hour

func newHistogram(digits int) *histogram {
	return &histogram{finite: hdrhistogram.New(1, longestFinite.Microseconds(), digits)}
}

func (h *histogram) add(wait time.Duration, n int64) {
	h.max = max(h.max, wait)
	// The value is in range, which is all that could go wrong.
	_ = h.finite.RecordValues(min(max(wait, 0), longestFinite).Microseconds(), n)
}

func (h *histogram) summary() Waits {
	quantile := func(percent float64) time.Duration {
		wait := time.Duration(h.finite.ValueAtQuantile(percent)) * time.Microsecond
		if wait >= longestFinite {
			return history.Never
		}
		return min(wait, h.max)
	}
	return Waits{Count: h.finite.TotalCount(), P50: quantile(50), P99: quantile(99), P999: quantile(99.9), Max: h.max}
}

// wait is how long a request took from when it was due, and when it stopped being outstanding.
func (r *run) wait(op *history.Op) (wait time.Duration, end history.Time) {
	if giveUp := op.Due + r.setup.TTL; op.Outcome == history.Unknown || op.Ended > giveUp {
		return history.Never, giveUp
	}
	return op.Ended - op.Due, op.Ended
}

// timed reports whether a request of the timed period, outstanding until end, counts towards the limits.
func (r *run) timed(op *history.Op, end history.Time) bool {
	return op.Kind != history.Acquire && op.Flags&history.Shed == 0 &&
		r.node(op.Node).healthy.covers(op.Due, end) && !r.excused.touches(op.Due, end)
}

// A tally gathers the figures that come from single requests.
type tally struct {
	*run
	f       *Figures
	waits   [history.Kinds]*histogram
	delays  *histogram
	seconds []struct{ renew, write *histogram }
	// unsteady is the slowest renewal under each event's steady_s.
	unsteady []*history.Op
	slowest  time.Duration
}

// measureWaits fills in the waits, the load and the tool's delay, and checks steady_s.
func (r *run) measureWaits(f *Figures) (found []Violation) {
	f.Seconds = make([]Second, (r.period.length()+time.Second/2)/time.Second)
	t := &tally{run: r, f: f, delays: newHistogram(2), unsteady: make([]*history.Op, len(f.Events))}
	for kind := range t.waits {
		t.waits[kind] = newHistogram(3)
	}
	t.seconds = make([]struct{ renew, write *histogram }, len(f.Seconds))
	for i := range t.seconds {
		t.seconds[i].renew, t.seconds[i].write = newHistogram(2), newHistogram(2)
	}

	for i := range r.Ops {
		if op := &r.Ops[i]; r.period.has(op.Due) && op.Flags&history.Final == 0 && op.Kind != history.Probe && !op.Kind.News() {
			t.addOp(op)
		}
	}
	for _, fold := range r.Folds {
		t.addFold(fold)
	}
	for _, skip := range r.Skips {
		f.Load[skip.Kind].Skipped += int64(skip.Count)
	}

	for kind, h := range t.waits {
		f.Load[kind].Waits = h.summary()
		f.WaitMax = max(f.WaitMax, h.max)
	}
	for i, s := range t.seconds {
		f.Seconds[i].Renew, f.Seconds[i].Write = s.renew.summary(), s.write.summary()
	}
	f.Tool.Delay = t.delays.summary()
	for i, op := range t.unsteady {
		if op != nil {
			found = append(found, violation(Steady, []*history.Op{op}, "a renewal waited more than %v after %s", steadyLimit, r.eventName(i)))
		}
	}
	return found
}

func (t *tally) addOp(op *history.Op) {
	// A node that was paused is late through no fault of the tool's.
	if t.node(op.Node).up.covers(op.Due, op.Sent) {
		t.f.Tool.Issued++
		t.delays.add(op.Sent-op.Due, 1)
		if op.Sent-op.Due > history.Late {
			t.f.Tool.Late++
			if i, ok := t.second(op.Due); ok {
				t.f.Seconds[i].ToolLate++
			}
		}
	}
	t.addAs(op, op.Kind, 1)
	if op.Flags&history.KeepsAll != 0 && op.Key > 0 {
		t.addAs(op, history.Renew, int64(op.Key))
	}
}

// addAs counts a request as n of a kind.
func (t *tally) addAs(op *history.Op, kind history.Kind, n int64) {
	wait, end := t.wait(op)
	t.offer(kind, op.Due, n)
	if op.Flags&history.Merged != 0 {
		t.f.Load[kind].Merged += n
	}
	if op.Outcome == history.OK {
		t.serve(kind, op.Ended, n)
	} else if op.Outcome == history.Stale {
		t.f.Load[kind].Stale += n
	}
	if t.troubled(op, wait, end) {
		t.disturb(op.Due, end)
	}
	if !t.timed(op, end) {
		return
	}
	t.addWait(kind, op.Due, wait, n)
	if wait > t.slowest {
		t.slowest, t.f.Slowest = wait, op
	}
	if kind != history.Renew || wait <= steadyLimit {
		return
	}
	for i, e := range t.f.Events {
		if e.Fired != history.Never && (span{e.Fired, e.Fired + e.Steady}).has(op.Due) && t.unsteady[i] == nil {
			t.unsteady[i] = op
		}
	}
}

// addFold spreads the requests of a fold evenly over its time.
func (t *tally) addFold(fold history.Fold) {
	var done int64
	for i, n := range fold.Counts {
		for range n {
			// Consecutive requests have like waits. Steps of the golden ratio scatter them.
			done++
			due := fold.From + time.Duration(float64(fold.To-fold.From)*float64(uint32(done*2654435769))/(1<<32))
			if !t.period.has(due) {
				continue
			}
			t.offer(fold.Kind, due, 1)
			t.f.Tool.Issued++
			t.serve(fold.Kind, due, 1)
			if !fold.Shed && !t.excused.has(due) {
				t.addWait(fold.Kind, due, fold.Wait(i), 1)
			}
		}
	}
}

func (t *tally) second(at history.Time) (int, bool) {
	i := int((at - t.period.from) / time.Second)
	return i, i < len(t.seconds)
}

// troubled reports whether a healthy node's request was slow or was turned away, whether or not it is timed.
func (t *tally) troubled(op *history.Op, wait time.Duration, end history.Time) bool {
	if op.Kind == history.Acquire || !t.node(op.Node).healthy.covers(op.Due, end) {
		return false
	}
	return wait > steadyLimit || op.Outcome == history.Refused && op.Flags&history.Withheld == 0
}

func (t *tally) disturb(due, end history.Time) {
	for i := range t.f.Events {
		if e := &t.f.Events[i]; e.Ended != history.Never && e.aftermath.has(due) {
			e.CalmAfter = max(e.CalmAfter, end-e.Ended)
		}
	}
}

func (t *tally) offer(kind history.Kind, due history.Time, n int64) {
	t.f.Load[kind].Offered += n
	if i, ok := t.second(due); ok {
		t.f.Seconds[i].Offered[kind] += n
	}
}

func (t *tally) serve(kind history.Kind, at history.Time, n int64) {
	t.f.Load[kind].Served += n
	if i, ok := t.second(at); ok {
		t.f.Seconds[i].Served[kind] += n
	}
}

func (t *tally) addWait(kind history.Kind, due history.Time, wait time.Duration, n int64) {
	t.waits[kind].add(wait, n)
	switch i, ok := t.second(due); {
	case ok && kind == history.Renew:
		t.seconds[i].renew.add(wait, n)
	case ok && kind == history.Write:
		t.seconds[i].write.add(wait, n)
	}
	for i := range t.f.Events {
		if e := &t.f.Events[i]; e.aftermath.has(due) {
			e.WaitMax = max(e.WaitMax, wait)
			if kind == history.Renew {
				e.RenewMax = max(e.RenewMax, wait)
			}
		}
	}
}
