package hostile

import (
	"math"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
	"tenure/verify/sim/world"
)

// A script that keeps to the hint is away for a second between its tries. With some disks each commit falls in just that second.
func TestACallWithNoRequestIDIsConfirmedIfItsCallerKeepsToTheHint(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{2000 * ms, 2500 * ms, 3500 * ms, 5 * time.Second} {
		for _, pause := range []time.Duration{250 * ms, time.Second} {
			c := idle(t, 1, 3)
			c.Run(time.Second)
			for _, s := range c.Servers {
				s.SlowSyncs(exactly(sync))
			}
			for _, door := range c.Servers {
				confirmed := false
				for began := c.Now(); !confirmed; c.Run(pause) {
					if c.Now() > began+40*sync {
						t.Fatalf("with syncs of %v and pauses of %v, %s confirms nothing", sync, pause, door.Name)
					}
					answered := false
					door.Relay(pb.CallOf(&pb.RegisterRequest{Node: door.Name, IfNoneSince: new(uint64(math.MaxUint64))}), func(a *pb.Answer) { answered, confirmed = true, a.GetRegister() != nil })
					if !c.RunUntil(world.Promptly, func() bool { return answered }) {
						t.Fatalf("with syncs of %v, %s keeps it open", sync, door.Name)
					}
				}
			}
			if err := c.World.Err(); err != nil {
				t.Errorf("with syncs of %v and pauses of %v: %v", sync, pause, err)
			}
		}
	}
}

// A voter that is frozen again and again says so in its gossip. That is no reason for one that runs to keep a caller waiting.
func TestACallIsAnsweredInTimeBesideAVoterThatFreezes(t *testing.T) {
	t.Parallel()
	c := serving(t, 1, 3)
	leader := c.Leader()
	var others []*world.Server
	for _, s := range c.Servers {
		if s != leader {
			others = append(others, s)
		}
	}
	others[0].Throttle(200*ms, 3*time.Second)
	others[1].SlowSyncs(exactly(2500 * ms))
	c.Run(time.Minute)
	for id := uint64(1); id <= 20; id++ {
		for _, door := range []*world.Server{leader, others[1]} {
			answered := false
			door.Relay(pb.CallOf(&pb.RegisterRequest{Node: door.Name, RequestId: id, IfNoneSince: new(uint64(math.MaxUint64))}), func(*pb.Answer) { answered = true })
			if !c.RunUntil(world.Promptly, func() bool { return answered }) {
				t.Fatalf("%s has neither answered nor refused in 2 s", door.Name)
			}
		}
	}
}

// The server runs every 0.6 s, and so could refuse in time.
func TestAServerThatRunsInSlicesAnswersInTime(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "held-open-in-slices")
	c := serving(t, 1, 3)
	for _, s := range c.Servers {
		s.Throttle(100*ms, 500*ms)
		s.SlowSyncs(exactly(2500 * ms))
	}
	c.Run(time.Minute)
	for id := uint64(1); id <= 10 && !bug.Shown(); id++ {
		answered := false
		c.door().Relay(pb.CallOf(&pb.RegisterRequest{Node: "n", RequestId: id, IfNoneSince: new(uint64(math.MaxUint64))}), func(*pb.Answer) { answered = true })
		if !c.RunUntil(world.Promptly+500*ms, func() bool { return answered }) {
			bug.Errorf("it has been neither answered nor refused in 2 s and a freeze")
		}
	}
}
