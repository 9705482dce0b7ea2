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
