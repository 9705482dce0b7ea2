package hostile

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
	"tenure/verify/sim/world"
)

// The value needs a second to reach the leader, and another to leave it.
func TestALargeWriteOnThinLinksSucceedsByRetrying(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "large-write-on-thin-links")
	c := idle(t, 1, 3)
	c.Run(time.Second)
	follower := c.Servers[slices.IndexFunc(c.Servers, func(s *world.Server) bool { return s != c.Leader() })]
	ask := func(call *pb.Call) (answer *pb.Answer) {
		follower.Relay(call, func(a *pb.Answer) { answer = a })
		if !c.RunUntil(world.Promptly, func() bool { return answer != nil }) {
			t.Fatal("a call is kept open")
		}
		return answer
	}
	incarnation := ask(pb.CallOf(&pb.RegisterRequest{Node: "n", RequestId: 1})).GetRegister().GetIncarnation()
	acquire := &pb.AcquireRequest{Shard: "s", Node: "n", Incarnation: incarnation, Ttl: durationpb.New(pb.MaxTTL), RequestId: 1}
	token := ask(pb.CallOf(acquire)).GetAcquire().GetToken()

	join(c.Servers, c.Servers, world.Link{BytesPerSecond: 1e6})
	put := pb.CallOf(&pb.PutRequest{Shard: "s", Token: token, Node: "n", Incarnation: incarnation, Key: "k", Value: make([]byte, pb.MaxValueBytes), RequestId: 1})
	for began := c.Now(); ; c.Run(100 * ms) {
		switch refusal := ask(put).GetRefusal(); {
		case refusal == nil:
			return
		case !refusal.Reason.Transient():
			t.Fatal(refusal)
		case c.Now() > began+10*time.Second:
			bug.Errorf("after 10 s of retries: %v", refusal)
			return
		}
	}
}

func TestMostRelayedWritesSucceedWithRoundTripsNearASecond(t *testing.T) {
	t.Parallel()
	bug, c := known.Bug(t, "lossy-leader-stays"), idle(t, 1, 3)
	c.Run(time.Second)
	relay := func(call *pb.Call) (answer *pb.Answer) {
		c.Servers[slices.IndexFunc(c.Servers, func(s *world.Server) bool { return s != c.Leader() })].Relay(call, func(a *pb.Answer) { answer = a })
		if !c.RunUntil(5*time.Second, func() bool { return answer != nil }) {
			t.Fatal("a call is kept open")
		}
		return answer
	}
	incarnation := relay(pb.CallOf(&pb.RegisterRequest{Node: "n"})).GetRegister().GetIncarnation()
	token := relay(pb.CallOf(&pb.AcquireRequest{Shard: "s", Node: "n", Incarnation: incarnation, Ttl: durationpb.New(pb.MaxTTL)})).GetAcquire().GetToken()
	join(c.Servers, c.Servers, world.Link{Delay: exactly(450 * ms)})
	if c.Run(20 * time.Second); !c.RunUntil(10*time.Second, func() bool { return c.Leader() != nil }) {
		t.Fatal("nobody leads")
	}
	refused := 0
	for id := range uint64(10) {
		if refusal := relay(pb.CallOf(&pb.PutRequest{Shard: "s", Token: token, Node: "n", Incarnation: incarnation, Key: "k", RequestId: id + 1})).GetRefusal(); refusal != nil {
			if refused++; !refusal.Reason.Transient() {
				t.Fatal(refusal)
			}
		}
	}
	if refused > 5 {
		bug.Errorf("%d writes of 10 are refused, though each needs only 1.8 s", refused)
	}
}
