package backpressure

import (
	"math/rand/v2"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
)

func policy(b *Bounds) *Policy { return &Policy{Bounds: b, Rand: rand.New(rand.NewPCG(1, 2))} }

func TestEachQueueTakesCallsUntilItIsFull(t *testing.T) {
	p := policy(&Bounds{Inbox: 10, Open: [pb.Classes]int{20, 1, 40}, BacklogBytes: 50, UnsentBytes: 60})
	read := pb.CallOf(&pb.GetMetaRequest{}).Kind()
	for name, rule := range map[string]struct {
		judge func(length int) *pb.Refusal
		full  int
	}{
		"inbox":                   {p.AtInbox, 10},
		"renewals":                {func(n int) *pb.Refusal { return p.AtReplica(pb.Renewals, n) }, 20},
		"metadata":                {func(n int) *pb.Refusal { return p.AtReplica(pb.Metadata, n) }, 40},
		"log":                     {p.AtLog, 50},
		"large answers":           {func(n int) *pb.Refusal { return p.AtOutbox(read, &pb.Answer{}, n).GetRefusal() }, 30},
		"a session that's unread": {p.Unread, 60},
	} {
		if refusal := rule.judge(rule.full - 1); refusal != nil {
			t.Errorf("%s: refused below the bound: %v", name, refusal)
		}
		refusal := rule.judge(rule.full)
		if refusal.GetReason() != pb.Reason_OVERLOADED || refusal.RetryAfter.AsDuration() < timing.MinRetryHint {
			t.Errorf("%s: at the bound the refusal is %v", name, refusal)
		}
	}
}

func TestOnlyAReadIsRefusedAfterItWasCarriedOut(t *testing.T) {
	p, answer := policy(&Bounds{UnsentBytes: 2}), &pb.Answer{Id: 7}
	if got := p.AtOutbox(pb.CallOf(&pb.PutRequest{}).Kind(), answer, 1); got != answer {
		t.Errorf("the answer to a write became %v", got)
	}
	if got := p.AtOutbox(pb.CallOf(&pb.ListMetaRequest{}).Kind(), answer, 1); got.GetRefusal() == nil || got.Id != 7 {
		t.Errorf("the answer to a list became %v", got)
	}
}

func TestMetadataHasAnEqualShareOfATurnOnlyWhileNoRenewalIsLeftWaiting(t *testing.T) {
	p := Policy{Bounds: DefaultBounds}
	for _, c := range []struct{ renewals, grants, want int }{{0, 0, 256}, {500, 0, 500}, {500, 9000, 2548}, {9000, 0, 32}} {
		waiting := [pb.Classes]int{pb.Renewals: c.renewals, pb.Grants: c.grants, pb.Metadata: 9000}
		if got := p.Quota(waiting, 0)[pb.Metadata]; got != c.want {
			t.Errorf("with %v waiting, a turn takes %d of metadata, and not %d", waiting, got, c.want)
		}
	}
}

// Applying 16,000 withdrawals takes a turn of 40 ms, in which the fleet sends 900 reads and writes.
func TestALongTurnOfApplyingIsFollowedByAllTheMetadataThatCameMeanwhile(t *testing.T) {
	p := Policy{Bounds: DefaultBounds}
	if got := p.Quota([pb.Classes]int{pb.Metadata: 900}, 16_000)[pb.Metadata]; got < 900 {
		t.Errorf("a turn takes %d of metadata", got)
	}
}

// A turn that takes in all the bids that it may, and applies their grants, lasts a tenth of a second. The fleet sends 800 heartbeats
// and 2,200 reads and writes in that time, and what followers relay of its bids comes in the renewals' class.
func TestAStormOfGrantsLeavesNoRenewalOrWriteWaiting(t *testing.T) {
	p := Policy{Bounds: DefaultBounds}
	waiting := [pb.Classes]int{pb.Renewals: 800 + 1000, pb.Grants: 4000, pb.Metadata: 2200}
	for _, shardsChanged := range []int{0, 16_000} {
		if got := p.Quota(waiting, shardsChanged); got[pb.Renewals] < waiting[pb.Renewals] || got[pb.Metadata] < waiting[pb.Metadata] {
			t.Errorf("with %v waiting and %d shards changed, a turn takes %v", waiting, shardsChanged, got)
		}
	}
}

// While 16,000 candidacies are applied, a zone that returns sends five times as many, counting the copies of those that have timed out.
func TestStandsLeaveTheInboxFasterThanTheyAreApplied(t *testing.T) {
	p := Policy{Bounds: DefaultBounds}
	sent := pb.CallOf(&pb.StandRequest{Candidacies: make([]*pb.Candidacy, 5*16_000)}).Kind().Weight
	if got := p.Quota([pb.Classes]int{pb.Grants: sent}, 16_000)[pb.Grants]; got < sent {
		t.Errorf("a turn takes %d of the %d that wait", got, sent)
	}
}
