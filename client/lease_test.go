package client

import (
	"testing"
	"time"

	"tenure/internal/core/holder"
)

// newBareNode returns a Node that is told of lease events by the test, and has no core.
func newBareNode(margin time.Duration) (*Node, chan *Lease) {
	leases := make(chan *Lease, 2)
	cfg := Config{Margin: margin, OnLease: func(l *Lease) { leases <- l }}
	return &Node{cfg: cfg, grants: map[holder.Token]*grant{}, handlers: map[string]chan struct{}{}}, leases
}

func (n *Node) tell(e LeaseEvent, left time.Duration) *Lease {
	n.mu.Lock()
	defer n.mu.Unlock()
	e.Deadline = Now().Add(left)
	n.changeLease(e)
	if g := n.grants[holder.Token(e.Token)]; g != nil {
		return g.current
	}
	return nil
}

func TestOneEventKeepsEverySharedLeaseAndNoOther(t *testing.T) {
	n, _ := newBareNode(0)
	kept := n.tell(LeaseEvent{Change: Granted, Shard: "a", Token: 1, Shared: true, Awaited: true}, time.Hour)
	lapsed := n.tell(LeaseEvent{Change: Granted, Shard: "b", Token: 2, Shared: true, Awaited: true}, time.Hour)
	alone := n.tell(LeaseEvent{Change: Granted, Shard: "c", Token: 3, Awaited: true}, time.Hour)
	n.tell(LeaseEvent{Change: Lapsed, Shard: "b", Token: 2}, time.Hour)
	n.tell(LeaseEvent{Change: Kept, Shared: true}, 3*time.Hour)
	if kept.Remaining() < 2*time.Hour || lapsed.Remaining() > time.Hour || lapsed.Held() || alone.Remaining() > time.Hour {
		t.Errorf("the shared lease has %v left, the lapsed one %v and the other %v", kept.Remaining(), lapsed.Remaining(), alone.Remaining())
	}
}

func TestALeaseThatHeldHasEndedStaysEndedAndResumesAsAnother(t *testing.T) {
	n, resumed := newBareNode(time.Hour)
	first := n.tell(LeaseEvent{Change: Granted, Shard: "a", Token: 1, Shared: true, Awaited: true}, time.Minute)
	if first.Held() {
		t.Fatal("it is held within its margin")
	}
	n.tell(LeaseEvent{Change: Kept, Shared: true}, 3*time.Hour)
	if first.Held() || first.Remaining() > time.Minute || first.Context().Err() == nil {
		t.Fatalf("it has come back, or was not told of its end, with %v left", first.Remaining())
	}
	if second := <-resumed; !second.Held() || second.Token() != 1 || second.Shard() != "a" {
		t.Errorf("it resumed as token %d of %s, held: %t", second.Token(), second.Shard(), second.Held())
	}
}

func BenchmarkHeld(b *testing.B) {
	n, _ := newBareNode(time.Second)
	l := n.tell(LeaseEvent{Change: Granted, Shard: "a", Token: 1, Shared: true, Awaited: true}, time.Hour)
	leaseClock.Compare(leaseClock.Now())
	for b.Loop() {
		l.Held()
	}
}
