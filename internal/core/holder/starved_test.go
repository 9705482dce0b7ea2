package holder

import (
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

const moment = 5 * time.Millisecond

// starve has every server keep its calls, and returns when the first heartbeat is waiting, with the link that has it.
func (w *world) starve() *link {
	w.states["s1"], w.states["s2"], w.states["s3"] = holding, holding, holding
	for ; ; w.advance(moment) {
		if i := slices.IndexFunc(w.links, func(l *link) bool { return len(l.beats()) > 0 }); i >= 0 {
			return w.links[i]
		}
	}
}

// beats returns the heartbeats that a link owes.
func (l *link) beats() []*pb.Call {
	return slices.DeleteFunc(slices.Clone(l.pending), func(c *pb.Call) bool { return c.GetHeartbeat() == nil })
}

func (w *world) otherThan(l *link) *link {
	return w.links[slices.IndexFunc(w.links, func(other *link) bool { return other != l })]
}

func TestAHedgeTakesTheRenewalsThatWait(t *testing.T) {
	w := warmedUp(t, 1, Config{HeartbeatInterval: time.Minute, RenewBatch: 1, RenewInterval: 3 * time.Second, RenewPhase: func(shard string) time.Duration {
		return time.Duration(len(shard)) * 30 * time.Millisecond // The second falls due when the first is late, and is not yet hedged.
	}})
	w.hold("a", 1)
	w.hold("bb", 2)
	other := w.otherThan(w.starve())
	w.advance(100 * time.Millisecond)
	if beats := other.beats(); len(beats) != 1 || !slices.Equal(beats[0].GetHeartbeat().Tokens, []uint64{1, 2}) {
		t.Errorf("the other server has %v", beats)
	}
}

func TestANodeKeepsASilentSessionWhileAnotherServerAsksForAGap(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	first := w.starve()
	other := w.otherThan(first)
	w.credit = pb.NewCredit(1, pb.MaxGap)
	arrived := map[*pb.Call]mono.Instant{}
	began := w.now
	for slices.Contains(w.links, first) && w.now.Sub(began) < time.Minute {
		w.advance(moment)
		w.answerLate(other.Address, time.Second, arrived)
	}
	if kept := w.now.Sub(began); kept < 5*time.Second || kept > 10*time.Second {
		t.Errorf("the session was kept for %v", kept)
	}
}

func TestARenewalWaitsOutOnlyWhatIsLeftOfItsHint(t *testing.T) {
	const hint = 200 * time.Millisecond
	w := warmedUp(t, 1, Config{})
	w.starve()
	refuseAll := func() (sentAgain bool) {
		for _, l := range w.links {
			d := &pb.Delivery{}
			for _, call := range l.pending {
				answer := pb.Refuse(pb.Reason_NO_QUORUM, "").After(hint).Answer()
				answer.Id = call.Id
				d.Answers = append(d.Answers, answer)
			}
			l.pending = nil
			w.node.Delivered(w.now, l.Session, d)
		}
		w.advance(moment)
		return slices.ContainsFunc(w.links, func(l *link) bool { return len(l.beats()) > 0 })
	}
	if w.advance(1500 * time.Millisecond); !refuseAll() {
		t.Error("a renewal that was kept for longer than its hint is not sent again at once")
	}
	for range w.links {
		refuseAll()
	}
	if refuseAll() {
		t.Error("a renewal that every server refuses at once is sent again at once")
	}
}
