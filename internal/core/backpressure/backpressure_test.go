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
