package world

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
)

// The leader's answers to one follower are lost, and all else arrives.
func TestAHeartbeatThatIsRefusedRenewsNothing(t *testing.T) {
	t.Parallel()
	const ttl = 2 * time.Second
	s := newStory(t)
	incarnation := s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: "n"})).GetRegister().GetIncarnation()
	token := s.ask(s.Leader(), pb.CallOf(&pb.AcquireRequest{Node: "n", Incarnation: incarnation, Shard: "a", Ttl: durationpb.New(ttl)})).GetAcquire().GetToken()
	s.Intercept = func(m *Message) Fate {
		if _, replies := m.Envelope.Relayed(); replies > 0 {
			return Drop
		}
		return Pass
	}
	inDoubt := false
	for range 10 {
		s.followers()[0].Relay(pb.CallOf(&pb.HeartbeatRequest{Node: "n", Incarnation: incarnation, Tokens: []uint64{token}}), func(a *pb.Answer) {
			if a.GetRefusal() == nil {
				t.Error("a heartbeat has succeeded")
			}
			inDoubt = inDoubt || a.GetRefusal().GetReason() == pb.Reason_OUTCOME_UNKNOWN
		})
		s.Run(ttl / 4)
	}
	held := s.live["a"] == token
	s.Run(Promptly)
	if held && !inDoubt {
		t.Errorf("every heartbeat was said to have had no effect, and the lease has outlived its ttl by %v", 10*ttl/4-ttl)
	}
}

// Its holder releases once it has the answer, and the next leader must not know of that alone.
func TestALastPositionIsAnsweredOnlyOnceItIsCommitted(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	incarnation := s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: "n"})).GetRegister().GetIncarnation()
	token := s.ask(s.Leader(), pb.CallOf(&pb.AcquireRequest{Node: "n", Incarnation: incarnation, Shard: "a", Ttl: durationpb.New(pb.MaxTTL)})).GetAcquire().GetToken()
	last := &pb.BidRequest_Bid{Shard: "a", Position: 9, CanvassedAt: token, Last: true}
	if a := s.ask(s.Leader(), pb.CallOf(&pb.BidRequest{Node: "n", Incarnation: incarnation, Bids: []*pb.BidRequest_Bid{last}})); a.GetRefusal() != nil || a.Revision <= token {
		t.Errorf("the answer is {%v}, and the token %d", a, token)
	}
}

// The first answer is lost between the leader and the follower, so the caller asks there again.
func TestARetriedWriteTakesEffectOnce(t *testing.T) {
	t.Parallel()
	twice := func(requestID uint64) bool {
		s := newStory(t)
		incarnation := s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: "n"})).GetRegister().GetIncarnation()
		token := s.ask(s.Leader(), pb.CallOf(&pb.AcquireRequest{Node: "n", Incarnation: incarnation, Shard: "a", Ttl: durationpb.New(pb.MaxTTL)})).GetAcquire().GetToken()
		put := func(ofReplies Fate) (answer *pb.Answer, stored uint64) {
			s.Intercept = func(m *Message) Fate {
				if _, replies := m.Envelope.Relayed(); replies > 0 {
					return ofReplies
				}
				return Pass
			}
			s.followers()[0].Relay(pb.CallOf(&pb.PutRequest{Node: "n", Incarnation: incarnation, Shard: "a", Token: token, Key: "k", RequestId: requestID}), func(a *pb.Answer) { answer = a })
			s.Run(Promptly)
			return answer, s.ask(s.Leader(), pb.CallOf(&pb.GetMetaRequest{Shard: "a", Key: "k"})).GetGetMeta().GetRevision()
		}
		lost, first := put(Drop)
		retried, second := put(Pass)
		if lost.GetRefusal().GetReason() != pb.Reason_OUTCOME_UNKNOWN || first == 0 || retried.GetWrite() == nil {
			t.Fatalf("the write at revision %d is answered {%v}, and its retry {%v}", first, lost, retried)
		}
		return second != first
	}
	if twice(1) {
		t.Error("a write with a request id has taken effect twice")
	}
	if bug := known.Bug(t, "repeats"); twice(0) {
		bug.Errorf("a write with no request id has taken effect twice")
	}
}
