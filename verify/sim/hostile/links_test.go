package hostile

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/verify/known"
	"tenure/verify/sim/world"
)

// putLarge sends the largest value through a follower once the trouble has begun, and retries it for a time. It returns the last refusal.
func (c *cluster) putLarge(t *testing.T, within time.Duration, trouble func()) *pb.Refusal {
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

	c.troubleBegins()
	trouble()
	put := pb.CallOf(&pb.PutRequest{Shard: "s", Token: token, Node: "n", Incarnation: incarnation, Key: "k", Value: make([]byte, pb.MaxValueBytes), RequestId: 1})
	for began := c.Now(); ; c.Run(100 * ms) {
		switch refusal := ask(put).GetRefusal(); {
		case refusal == nil:
			return nil
		case !refusal.Reason.Transient():
			t.Fatal(refusal)
		case c.Now() > began+within:
			return refusal
		}
	}
}

func (c *cluster) putLargeOnThinLinks(t *testing.T, bytesPerSecond int) *pb.Refusal {
	return c.putLarge(t, 10*time.Second, func() { join(c.Servers, c.Servers, world.Link{BytesPerSecond: bytesPerSecond}) })
}

// On the thinnest, the value needs a second to reach the leader, and another to leave it.
func TestALargeWriteOnThinLinksSucceedsByRetrying(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{2e6, 15e5, 1e6} {
		c := idle(t, 1, 3)
		if refusal := c.putLargeOnThinLinks(t, rate); refusal != nil {
			t.Errorf("at %d bytes a second, after 10 s of retries: %v", rate, refusal)
		}
		if c.term() != c.termBefore {
			t.Errorf("at %d bytes a second, %d terms have begun", rate, c.term()-c.termBefore)
		}
	}
}

func TestALargeWriteOnVeryThinLinksSucceedsByRetrying(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "large-write-on-thin-links")
	if refusal := idle(t, 1, 3).putLargeOnThinLinks(t, 5e5); refusal != nil {
		bug.Errorf("after 10 s of retries: %v", refusal)
	}
}

func TestALargeWriteKeepsNoSickLeaderBeyondThePromise(t *testing.T) {
	t.Parallel()
	for _, link := range []world.Link{choked, entryless} {
		c := idle(t, 1, 3)
		refusal := c.putLarge(t, world.Promptly, func() { join(c.fallsIll(c.Leader()), c.sound, link) })
		took := c.Now() - c.servedAt
		if refusal != nil || took > world.Promptly {
			t.Errorf("%+v: after %v the refusal is %v", link, took, refusal)
		}
	}
}

// farApart returns a cluster with long round trips, and a way to send a write through a follower.
func farApart(t *testing.T, servers int, roundTrip time.Duration) (c *cluster, put func(id uint64) *pb.Refusal) {
	c = idle(t, 1, servers)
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
	join(c.Servers, c.Servers, world.Link{Delay: exactly(roundTrip / 2)})
	if c.Run(20 * time.Second); !c.RunUntil(10*time.Second, func() bool { return c.Leader() != nil }) {
		t.Fatal("nobody leads")
	}
	return c, func(id uint64) *pb.Refusal {
		refusal := relay(pb.CallOf(&pb.PutRequest{Shard: "s", Token: token, Node: "n", Incarnation: incarnation, Key: "k", RequestId: id})).GetRefusal()
		if refusal != nil && !refusal.Reason.Transient() {
			t.Fatal(refusal)
		}
		return refusal
	}
}

func TestARelayedWriteSucceedsByOneRetryWithRoundTripsNearASecond(t *testing.T) {
	t.Parallel()
	for _, servers := range []int{3, 5} {
		c, put := farApart(t, servers, 900*ms)
		for id := uint64(1); id <= 10; id++ {
			began := c.Now()
			refusal := put(id)
			if took := c.Now() - began; took > world.Promptly {
				t.Errorf("%d servers: write %d is kept open for %v", servers, id, took)
			}
			if refusal != nil {
				c.Run(refusal.RetryAfter.AsDuration())
				refusal = put(id)
			}
			if refusal != nil {
				t.Errorf("%d servers: the retry of write %d: %v", servers, id, refusal)
			}
		}
	}
}

func TestMostRelayedWritesSucceedWithRoundTripsNearASecond(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "lossy-leader-stays")
	_, put := farApart(t, 3, 950*ms)
	refused := 0
	for id := range uint64(10) {
		if put(id+1) != nil {
			refused++
		}
	}
	if refused > 5 {
		bug.Errorf("%d writes of 10 are refused, though each needs only 1.9 s", refused)
	}
}

// The server in the middle is the only one that can ask all three. Any of them may have led, and so have the longest log.
func TestThreeServersServeAfterAPowerCutThoughTwoHaveNoLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		c := serving(t, seed, 3)
		order := shuffled(c, c.Servers)
		join(order[:1], order[1:2], world.Link{Cut: true})
		c.Run(time.Second + c.draw(world.Range{Max: writeEvery}))
		if leader := c.Leader(); seed%2 == 1 { // Its last entries reach nobody.
			c.Intercept = func(m *world.Message) world.Fate {
				if m.From == leader && m.Lane == wire.Entries {
					return world.Drop
				}
				return world.Pass
			}
			c.Run(2 * writeEvery)
		}
		rebooted := order[:2+seed/2%2]
		for _, s := range rebooted {
			s.PowerOff()
		}
		c.Run(time.Second)
		c.Intercept = nil
		for _, s := range rebooted {
			s.Start()
		}
		if outage := c.outageWithin(5 * time.Second); outage > world.Promptly {
			t.Errorf("seed %d: %v have rebooted, %v have no link, and there was no write for %v", seed, rebooted, order[:2], outage)
		}
	}
}
