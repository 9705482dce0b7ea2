package holder

import (
	"fmt"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

// writing is a node that has so many writes open, and counts the copies that it sends of them.
func writing(t *testing.T, writes int) (w *world, copies *int) {
	w, err := newWorld(1, Config{Servers: []string{"s1"}})
	if err != nil {
		t.Fatal(err)
	}
	w.advance(15 * time.Second)
	copies = new(int)
	w.tap = func(out *Effects) {
		for _, send := range out.Sends {
			for _, call := range send.Calls.Calls {
				if call.GetPut() != nil {
					*copies++
				}
			}
		}
	}
	for i := range writes {
		w.node.Submit(w.now, put(fmt.Sprint(i), 1))
	}
	w.quiesce()
	return w, copies
}

func TestALeaderThatFinishesNothingIsSentLittleMore(t *testing.T) {
	const writes = 200
	w, copies := writing(t, writes)
	for range 50 {
		for w.answer("", "put", pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "").Answer()) {
		}
		w.advance(100 * time.Millisecond)
	}
	if again := *copies - writes; again < 20 || again > 30 { // The reserve, and two a second.
		t.Errorf("in five seconds %d writes were sent %d more times", writes, again)
	}
}

func TestCallsThatGoOnAreTakenUpWithoutWaitingForTheBudget(t *testing.T) {
	const writes = 200
	w, copies := writing(t, writes)
	for range writes {
		w.answer("", "put", pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, pb.GoesOn).Answer())
	}
	if w.advance(100 * time.Millisecond); *copies != 2*writes {
		t.Errorf("%d writes were sent %d times", writes, *copies)
	}
}

func TestAFailoverMovesAnyNumberOfCallsWithoutWaitingForTheBudget(t *testing.T) {
	const writes = 200
	w, copies := writing(t, writes)
	follower := w.follower()
	w.states[follower] = down
	w.advance(500 * time.Millisecond)
	answered := 0
	for w.answer("", "put", &pb.Answer{}) {
		answered++
		w.quiesce()
	}
	if answered != writes || *copies != 2*writes {
		t.Errorf("of %d writes, %d were answered, after %d copies", writes, answered, *copies)
	}
}
