package hosting

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

var (
	policy = &backpressure.Policy{Bounds: backpressure.DefaultBounds, Rand: rand.New(rand.NewPCG(1, 1))}
	callOf = [pb.Classes]*pb.Call{pb.CallOf(&pb.HeartbeatRequest{}), pb.CallOf(&pb.AcquireRequest{}), pb.CallOf(&pb.PutRequest{})}
)

func (in *Inbox) fill(caller uint64, class pb.Class, calls int) {
	for range calls {
		in.Put(policy, caller, replica.Request{Session: caller, Call: callOf[class]})
	}
}

func (in *Inbox) relay(now mono.Instant, e *wire.Envelope) {
	class, cost := e.Relays()
	in.PutRelayed(now, e, class, cost)
}

// A loop takes calls from an inbox, and each costs it half a microsecond, or a grant so much for each of its weight.
type loop struct {
	Inbox
	now   mono.Instant
	grant time.Duration
}

func (l *loop) turn() (taken [pb.Classes][]Arrival) {
	TakeIn(policy.Turn, func() mono.Instant { return l.now }, func(weight int, withGrants bool) int {
		arrivals, took := l.Take(l.now, weight, withGrants, nil)
		for _, a := range arrivals {
			taken[a.Class] = append(taken[a.Class], a)
			if a.Class == pb.Grants {
				l.now = l.now.Add(time.Duration(a.Call.Kind().Weight) * l.grant)
			} else {
				l.now = l.now.Add(time.Microsecond / 2)
			}
		}
		return took
	})
	return taken
}

func (in *Inbox) take(now mono.Instant) []Arrival {
	taken, _ := in.Take(now, policy.Turn, true, nil)
	return taken
}

func heartbeats(n int) *wire.Envelope {
	return &wire.Envelope{From: 2, Lane: uint32(wire.Relay), Calls: slices.Repeat([]*wire.RelayedCall{{Call: callOf[pb.Renewals]}}, n)}
}

func TestRenewalsHaveNearlyAllOfATurnAndShutNothingOut(t *testing.T) {
	l := loop{grant: time.Microsecond}
	for class := range pb.Classes {
		l.fill(1, class, 10_000)
	}
	taken := l.turn()
	if r, g, m := len(taken[pb.Renewals]), len(taken[pb.Grants]), len(taken[pb.Metadata]); r < (r+g+m)*4/5 || g < m || m < r/25 {
		t.Errorf("a turn took %d renewals, %d grants and %d writes", r, g, m)
	}
}

// A fleet renews 20,000 times a second, each flush takes 30 ms, and its grants are forty times as dear as their weight says.
func TestAStormOfGrantsLeavesNoRenewalOrWriteWaiting(t *testing.T) {
	l := loop{grant: 40 * time.Microsecond}
	l.fill(1, pb.Grants, 30_000)
	for turn, took := 0, time.Duration(0); turn < 40; turn++ {
		began := l.now
		l.fill(2, pb.Renewals, int(20_000*took.Seconds()))
		l.fill(2, pb.Metadata, int(50_000*took.Seconds()))
		grants := len(l.turn()[pb.Grants])
		l.now = l.now.Add(30 * time.Millisecond)
		took = l.now.Sub(began)
		if r, w := l.classes[pb.Renewals].Cost(), l.classes[pb.Metadata].Cost(); r+w > 0 || grants == 0 || took > 60*time.Millisecond {
			t.Fatalf("turn %d took %v and %d grants, and left %d renewals and %d writes", turn, took, grants, r, w)
		}
	}
}

func TestAStormThatHasYetToBeAppliedLeavesNoRenewalOrWriteWaiting(t *testing.T) {
	l := loop{grant: 40 * time.Microsecond}
	l.fill(1, pb.Renewals, 1800)
	l.fill(1, pb.Grants, 4000)
	l.fill(1, pb.Metadata, 2200)
	l.turn()
	if r, w := l.classes[pb.Renewals].Cost(), l.classes[pb.Metadata].Cost(); r+w > 0 {
		t.Errorf("the first turn left %d renewals and %d writes waiting", r, w)
	}
}

// While 16,000 candidacies are applied, a zone that returns sends five times as many, counting the copies of those that have timed out.
// To take one in is only to put it in the log's window.
func TestStandsLeaveTheInboxFasterThanTheyAreApplied(t *testing.T) {
	const nodes, applied = 800, 16_000
	l := loop{grant: 50 * time.Nanosecond}
	stand := pb.CallOf(&pb.StandRequest{Candidacies: make([]*pb.Candidacy, 5*applied/nodes)})
	for node := range uint64(nodes) {
		l.Put(policy, node, replica.Request{Session: node, Call: stand})
	}
	if taken := len(l.turn()[pb.Grants]); taken != nodes {
		t.Errorf("a turn takes %d of the %d that wait", taken, nodes)
	}
}

func TestAClassSavesUpNoTurnsWhileItIsIdle(t *testing.T) {
	var in Inbox
	for in.fill(1, pb.Renewals, 30_000); !in.Empty(); in.take(0) {
	}
	in.fill(1, pb.Renewals, 100)
	in.fill(1, pb.Metadata, 10_000)
	if in.take(0); in.classes[pb.Renewals].Cost() > 0 {
		t.Errorf("a turn left %d of 100 renewals", in.classes[pb.Renewals].Cost())
	}
}

func TestAFloodWaitsBehindItselfAlone(t *testing.T) {
	var in Inbox
	in.fill(1, pb.Metadata, 30_000)
	in.fill(2, pb.Metadata, 100)
	others := 0
	for _, a := range in.take(0) {
		others += int(a.Session - 1)
	}
	if others != 100 {
		t.Errorf("a turn took %d of another caller's 100 writes", others)
	}
}

func TestNeitherARelayNorOurOwnCallersOutnumberTheOther(t *testing.T) {
	for _, each := range []int{1, 40} {
		var in Inbox
		caller, relayed, all := uint64(0), 0, 0
		for all < 20_000 {
			for range policy.Turn / each { // Twice what a turn takes.
				caller++
				in.fill(caller, pb.Renewals, each)
				in.relay(0, heartbeats(each))
			}
			for _, a := range in.take(0) {
				relayed += len(a.Relayed.GetCalls())
				all += max(1, len(a.Relayed.GetCalls()))
			}
		}
		if relayed < all/3 || relayed > all*2/3 {
			t.Errorf("beside callers of %d each, %d of %d renewals were the relay's", each, relayed, all)
		}
	}
}

func TestRepliesWaitBehindNoFlood(t *testing.T) {
	var in Inbox
	for caller := range uint64(200) {
		in.fill(caller, pb.Metadata, 100)
	}
	in.relay(0, &wire.Envelope{From: 2, Lane: uint32(wire.Bulk), Replies: []*wire.RelayedReply{{}}})
	if in.take(0)[0].Relayed == nil {
		t.Error("a turn began with a new call")
	}
}

func TestRelayedCallsThatTheirRelayWillGiveUpTakeNoRoomInATurn(t *testing.T) {
	var in Inbox
	now := mono.Instant(timing.CallTimeout)
	for range 10 * policy.Turn {
		in.relay(0, heartbeats(1))
	}
	in.relay(0, &wire.Envelope{From: 2, Replies: []*wire.RelayedReply{{}}})
	in.relay(now/2, heartbeats(1))
	if taken := len(in.take(now)); taken != 2 {
		t.Errorf("a turn took %d envelopes, and not the replies and the fresh calls", taken)
	}
}

func TestAbandonedCallsLeaveTheInboxThoughTheLoopIsHeldUp(t *testing.T) {
	var in Inbox
	in.relay(0, &wire.Envelope{From: 2, Replies: []*wire.RelayedReply{{}}})
	in.relay(0, heartbeats(1))
	in.relay(mono.Instant(timing.CallTimeout), heartbeats(1))
	if left := len(slices.Collect(in.All)); left != 2 {
		t.Errorf("%d envelopes wait, and not the replies and the fresh calls", left)
	}
}

func BenchmarkInbox(b *testing.B) {
	var in Inbox
	var taken []Arrival
	for i := 0; b.Loop(); i++ {
		in.fill(uint64(i%20_000), pb.Class(i%2*2), 1)
		if i%100 == 0 {
			taken, _ = in.Take(0, policy.Turn, true, taken[:0])
		}
	}
}
