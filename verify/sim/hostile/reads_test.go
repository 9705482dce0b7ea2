package hostile

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tenure/verify/known"
	"tenure/verify/sim/world"
)

// uncached returns a serving cluster whose servers must read their logs for any follower that is behind.
func uncached(t *testing.T, servers int) *cluster {
	c := &cluster{World: world.New(1), plan: rand.New(rand.NewPCG(1, 1))}
	c.InOrder, c.Latency = true, world.Range{Min: ms / 10, Max: ms / 2}
	c.Replica.LogCache, c.KeepEntries, c.LimitEntries = 1, 100_000, 100_000
	c.Found(names(c.spares(servers))...)
	c.sound = slices.Clone(c.Servers)
	if !c.startWriting() {
		t.Fatal("a healthy cluster does not serve")
	}
	t.Cleanup(func() {
		if err := c.World.Err(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// No page of the log may wait for the voter's next answer.
func TestANeededVoterIsSentTheLogAsFastAsItIsRead(t *testing.T) {
	t.Parallel()
	c := uncached(t, 3)
	leader := c.Leader()
	away := c.fallsIll(c.Servers[slices.IndexFunc(c.Servers, func(s *world.Server) bool { return s != leader })])
	join(away, c.Servers, world.Link{Cut: true})
	c.Run(3 * time.Minute)
	away[0].SlowSyncs(exactly(100 * ms))
	join(away, c.Servers, world.Link{})
	if outage := c.outageWithout(leader); outage > world.Promptly {
		t.Errorf("no write for %v", outage)
	}
}

// hungInARead returns a cluster whose leader has begun one read of its log that will not end, for a follower that has been away.
func hungInARead(t *testing.T, servers int) (c *cluster, leader *world.Server, current []*world.Server) {
	c = uncached(t, servers)
	leader = c.Leader()
	followers := slices.DeleteFunc(slices.Clone(c.Servers), func(s *world.Server) bool { return s == leader })
	away := c.fallsIll(followers[0])[0]
	away.Kill()
	c.Run(500 * ms)
	leader.SlowFetches = exactly(time.Minute)
	away.Start()
	c.Run(200 * ms)
	leader.SlowFetches = world.Range{}
	return c, leader, followers[1:]
}

func (c *cluster) outageWithout(servers ...*world.Server) time.Duration {
	for _, s := range c.fallsIll(servers...) {
		s.Kill()
	}
	return c.outageWithin(3 * time.Second)
}

func TestALeaderThatHangsInAReadOfItsLogGivesWayThoughItsDiskIsNeeded(t *testing.T) {
	t.Parallel()
	c, _, current := hungInARead(t, 5)
	if outage := c.outageWithout(current[1:]...); outage > world.Promptly {
		t.Errorf("no write for %v", outage)
	}
}

func TestAServerThatHangsInAReadOfItsLogStillVotes(t *testing.T) {
	t.Parallel()
	c, hung, _ := hungInARead(t, 3)
	if c.Run(2 * time.Second); c.Leader() == hung {
		t.Fatal("it still leads")
	}
	if outage := c.outageWithout(c.Leader()); outage > world.Promptly {
		t.Errorf("no write for %v", outage)
	}
}

func TestWritesGoOnThoughTheOnlyLogWithWhatAVoterLacksHangsInARead(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "slow-read-of-the-log")
	c, _, current := hungInARead(t, 3)
	if outage := c.outageWithout(current...); outage > world.Promptly {
		bug.Errorf("no write for %v", outage)
	}
}
