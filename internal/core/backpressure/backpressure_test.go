package backpressure

import (
	"math/rand/v2"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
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
		"renewals":                {func(n int) *pb.Refusal { return p.AtReplica(pb.Renewals, false, n) }, 20},
		"metadata":                {func(n int) *pb.Refusal { return p.AtReplica(pb.Metadata, false, n) }, 40},
		"metadata that is shed":   {func(n int) *pb.Refusal { return p.AtReplica(pb.Metadata, true, n) }, 10},
		"shed, with hardly room":  {func(n int) *pb.Refusal { return p.AtReplica(pb.Grants, true, n) }, 1},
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

func TestASaturatedServerTakesLeasesAndATrickleOfTheRest(t *testing.T) {
	put, shed := pb.CallOf(&pb.PutRequest{}), pb.CallOf(&pb.PutRequest{})
	shed.Shed = true
	p, session := policy(DefaultBounds), &Exemption{}
	for i, step := range []struct {
		at    time.Duration
		call  *pb.Call
		taken bool
	}{
		{0, shed, false},
		{0, put, true},
		{0, pb.CallOf(&pb.HeartbeatRequest{}), true},
		{0, pb.CallOf(&pb.ReleaseRequest{}), true},
		{exemptEvery - 1, put, false},
		{exemptEvery, put, true},
		{exemptEvery, put, false},
	} {
		if refusal := p.AtSocket(mono.Instant(step.at), step.call, session); (refusal == nil) != step.taken {
			t.Errorf("call %d, %v, met %v", i, step.call, refusal)
		}
	}
}
