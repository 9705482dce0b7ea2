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
	"tenure/verify/known"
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

func (in *Inbox) turn(now mono.Instant, shardsChanged int) (taken Intake) {
	in.Take(now, policy.Turn, shardsChanged, &taken)
	return taken
}

func heartbeats(n int) *wire.Envelope {
	return &wire.Envelope{From: 2, Lane: uint32(wire.Relay), Calls: slices.Repeat([]*wire.RelayedCall{{Call: callOf[pb.Renewals]}}, n)}
}

func TestRenewalsHaveNearlyAllOfATurnAndShutNothingOut(t *testing.T) {
	var in Inbox
	for class := range pb.Classes {
		in.fill(1, class, 10_000)
	}
	taken := in.turn(0, 0)
	if r, g, m := len(taken[pb.Renewals]), len(taken[pb.Grants]), len(taken[pb.Metadata]); r < policy.Turn*4/5 || g < m || m < policy.Turn/25 {
		t.Errorf("a turn took %d renewals, %d grants and %d writes", r, g, m)
	}
}

func TestAStormOfGrantsLeavesNoRenewalOrWriteWaiting(t *testing.T) {
	for _, c := range []struct{ renewals, grants, writes, shardsChanged int }{{800, 30_000, 1000, 4000}, {1800, 4000, 2200, 16_000}} {
		var in Inbox
		in.fill(1, pb.Renewals, c.renewals)
		in.fill(1, pb.Grants, c.grants)
		in.fill(1, pb.Metadata, c.writes)
		if taken := in.turn(0, c.shardsChanged); len(taken[pb.Renewals]) != c.renewals || len(taken[pb.Metadata]) != c.writes {
			t.Errorf("%+v: after a long turn of applying, the next took %d renewals and %d writes", c, len(taken[pb.Renewals]), len(taken[pb.Metadata]))
		}
	}
}

func TestAStormThatHasYetToBeAppliedLeavesNoRenewalOrWriteWaiting(t *testing.T) {
	const renewals, grants, writes = 1800, 4000, 2200
	bug := known.Bug(t, "burst-takes-several-turns")
	var in Inbox
	in.fill(1, pb.Renewals, renewals)
	in.fill(1, pb.Grants, grants)
	in.fill(1, pb.Metadata, writes)
	for turn := 1; !in.Empty(); turn++ {
		in.turn(0, 0)
		if r, w := in.classes[pb.Renewals].Cost(), in.classes[pb.Metadata].Cost(); r+w > 0 {
			bug.Errorf("turn %d left %d renewals and %d writes waiting", turn, r, w)
		}
	}
}

func TestATurnTakesEveryRenewalUnlessItsServerIsStarved(t *testing.T) {
	for each, all := range map[time.Duration]bool{time.Microsecond: true, 50 * time.Microsecond: false} {
		var in Inbox
		in.fill(1, pb.Renewals, 3000)
		in.fill(1, pb.Grants, 4000)
		taken := in.turn(0, 0)
		share := len(taken[pb.Renewals])
		now := func() mono.Instant { return mono.Instant(time.Duration(len(taken[pb.Renewals])) * each) }
		RenewOn(policy.Turn, now().Sub(0), now, func(weight int) bool { return in.TakeRenewals(0, weight, &taken) })
		if got := len(taken[pb.Renewals]); all && got != 3000 || !all && got != share {
			t.Errorf("at %v each, a turn took %d renewals, of which %d were its share", each, got, share)
		}
	}
}

// While 16,000 candidacies are applied, a zone that returns sends five times as many, counting the copies of those that have timed out.
func TestStandsLeaveTheInboxFasterThanTheyAreApplied(t *testing.T) {
	const nodes, applied = 800, 16_000
	var in Inbox
	stand := pb.CallOf(&pb.StandRequest{Candidacies: make([]*pb.Candidacy, 5*applied/nodes)})
	for node := range uint64(nodes) {
		in.Put(policy, node, replica.Request{Session: node, Call: stand})
	}
	if taken := len(in.turn(0, applied)[pb.Grants]); taken != nodes {
		t.Errorf("a turn takes %d of the %d that wait", taken, nodes)
	}
}

func TestAClassSavesUpNoTurnsWhileItIsIdle(t *testing.T) {
	var in Inbox
	for in.fill(1, pb.Renewals, 30_000); !in.Empty(); in.turn(0, 0) {
	}
	in.fill(1, pb.Renewals, 100)
	in.fill(1, pb.Metadata, 10_000)
	if taken := len(in.turn(0, 0)[pb.Renewals]); taken != 100 {
		t.Errorf("a turn took %d of 100 renewals", taken)
	}
}

func TestAFloodWaitsBehindItselfAlone(t *testing.T) {
	var in Inbox
	in.fill(1, pb.Metadata, 30_000)
	in.fill(2, pb.Metadata, 100)
	others := 0
	for _, a := range in.turn(0, 0)[pb.Metadata] {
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
			for _, a := range in.turn(0, 0)[pb.Renewals] {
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
	if in.turn(0, 0)[pb.Metadata][0].Relayed == nil {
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
	if taken := len(in.turn(now, 0)[pb.Renewals]); taken != 2 {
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
	var taken Intake
	for i := 0; b.Loop(); i++ {
		in.fill(uint64(i%20_000), pb.Class(i%2*2), 1)
		if i%100 == 0 {
			in.Take(0, policy.Turn, 0, &taken)
			taken = Intake{taken[0][:0], nil, taken[2][:0]}
		}
	}
}
