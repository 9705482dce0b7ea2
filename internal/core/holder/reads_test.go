package holder

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
)

// largeReads is what became of some readers, each of which read a value of the largest size again and again for ten seconds.
type largeReads struct {
	served, refused, inVain int
	slowest                 time.Duration
}

// readLargeValues has a server take so long to send each value. Like a real one it keeps eight, and turns the other reads away.
func readLargeValues(t *testing.T, readers int, each time.Duration) (r largeReads) {
	const kept = 8
	w := warmedUp(t, 1, Config{})
	value := &pb.Answer_GetMeta{GetMeta: &pb.GetMetaResponse{Value: make([]byte, pb.MaxValueBytes)}}
	open := make([]*Op, readers)
	for end := w.now.Add(10 * time.Second); w.now < end; {
		for i, op := range open {
			if op != nil && op.Done() {
				r.count(t, op)
			}
			if op == nil || op.Done() {
				open[i] = get("big")
				w.node.Submit(w.now, open[i])
			}
			r.slowest = max(r.slowest, w.now.Sub(open[i].Started))
		}
		w.advance(each)
		for ; w.pendingReads() > kept; r.inVain++ {
			w.answer("", "get big", pb.Refuse(pb.Reason_OVERLOADED, "").After(timing.MinRetryHint+timing.RetrySpread).Answer())
		}
		w.answer("", "get big", &pb.Answer{Response: value})
	}
	t.Logf("%d readers: %+v", readers, r)
	return r
}

func (w *world) pendingReads() (n int) {
	for _, l := range w.links {
		for _, call := range l.pending {
			if call.GetGetMeta() != nil {
				n++
			}
		}
	}
	return n
}

func (r *largeReads) count(t *testing.T, op *Op) {
	r.slowest = max(r.slowest, op.Ended.Sub(op.Started))
	switch refusal := pb.RefusalOf(op.Err); {
	case op.Err == nil:
		r.served++
	case refusal.GetReason() == pb.Reason_OVERLOADED && refusal.RetryAfter != nil:
		r.refused++
	default:
		t.Fatalf("a read has failed with %v", op.Err)
	}
}

func get(key string) *Op { return &Op{Call: pb.CallOf(&pb.GetMetaRequest{Shard: "a", Key: key})} }

func TestManyLargeReadsAreAllAnsweredInTime(t *testing.T) {
	if r := readLargeValues(t, 64, 2*time.Millisecond); r.refused > 0 || r.slowest > timing.CallTimeout || r.inVain > r.served/10 {
		t.Errorf("%+v", r)
	}
}

func TestMoreLargeReadsThanCanBeAnsweredAreRefusedInTime(t *testing.T) {
	for _, each := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond} {
		possible := int(10 * time.Second / each)
		if r := readLargeValues(t, 800, each); r.slowest > timing.Promise || r.served < possible/3 {
			t.Errorf("with %v for each: %+v", each, r)
		}
	}
}

// A new leader finds it too old to serve, which is no sign of overload.
func TestAReadThatIsTurnedAwayOnceAfterAnElectionIsAskedAgain(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	op := get("k")
	w.node.Submit(w.now, op)
	w.advance(1200 * time.Millisecond)
	for w.answer("", "get k", pb.Refuse(pb.Reason_OVERLOADED, "").After(timing.MinRetryHint+timing.RetrySpread).Answer()) {
	}
	w.advance(timing.MinRetryHint + timing.RetrySpread + 100*time.Millisecond)
	w.answer("", "get k", &pb.Answer{})
	if !op.Done() || op.Err != nil {
		t.Errorf("it has ended: %v, with %v", op.Done(), op.Err)
	}
}

// Heartbeats are answered throughout, so the node is not cut off.
func TestAReadThatIsTurnedAwayLateIsRefusedInTime(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	op := get("k")
	w.node.Submit(w.now, op)
	w.advance(timing.SlowCallTimeout)
	if !w.answer("", "get k", pb.Refuse(pb.Reason_OVERLOADED, "").After(timing.MinRetryHint).Answer()) {
		t.Fatal("no server has the read")
	}
	w.advance(timing.Promise - timing.SlowCallTimeout)
	if !op.Done() && !w.node.WaitsInVain(w.now, op.Started) {
		t.Errorf("its caller has heard nothing after %v", timing.Promise)
	}
}

func TestOnlyACallTimeoutKeepsACallerWaitingBesideALeader(t *testing.T) {
	for timeout, want := range map[time.Duration]time.Duration{0: timing.LastMoment, 5 * time.Second: 5 * time.Second} {
		w := warmedUp(t, 1, Config{CallTimeout: timeout})
		since := w.now
		w.advance(want - time.Millisecond)
		early := w.node.WaitsInVain(w.now, since)
		w.advance(time.Millisecond)
		if early || !w.node.WaitsInVain(w.now, since) {
			t.Errorf("with a CallTimeout of %v the wait does not end after %v", timeout, want)
		}
	}
}
