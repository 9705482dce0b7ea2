package hostile

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
	"tenure/verify/sim/world"
)

// These are troubles that the search draws seldom or never.

// idle returns a cluster of sound servers. A breach of safety in it fails the test.
func idle(t *testing.T, seed uint64, servers int) *cluster {
	c := &cluster{World: world.New(seed), plan: rand.New(rand.NewPCG(seed, 1)), choke: choked}
	c.InOrder, c.Latency = true, world.Range{Min: ms / 10, Max: ms / 2}
	c.Found(names(c.spares(servers))...)
	c.sound = slices.Clone(c.Servers)
	t.Cleanup(func() {
		if err := c.World.Err(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	})
	return c
}

// serving is idle, with a writer.
func serving(t *testing.T, seed uint64, servers int) *cluster {
	c := idle(t, seed, servers)
	if !c.startWriting() {
		t.Fatal("a healthy cluster does not serve")
	}
	c.Run(time.Second)
	return c
}

func exactly(d time.Duration) world.Range { return world.Range{Min: d, Max: d} }

// fallsIll takes servers from among the sound, and returns them.
func (c *cluster) fallsIll(servers ...*world.Server) []*world.Server {
	c.sound = slices.DeleteFunc(c.sound, func(s *world.Server) bool { return slices.Contains(servers, s) })
	return servers
}

// outageWithin returns the longest time without a write in the time to come.
func (c *cluster) outageWithin(d time.Duration) time.Duration {
	c.troubleBegins()
	c.Run(d)
	return max(c.Outage, c.Now()-c.servedAt).Round(10 * ms)
}

// The leader and one follower of five have each other's entries, and can pass them to nobody else.
func TestTwoSickServersGiveWayToASoundOne(t *testing.T) {
	t.Parallel()
	for _, link := range []world.Link{choked, entryless} {
		for seed := range uint64(12) {
			c := serving(t, seed, 5)
			leader := c.fallsIll(c.Leader())
			join(append(leader, c.fallsIll(pick(c, c.sound...))...), c.sound, link)
			if outage := c.outageWithin(3 * time.Second); outage > world.Promptly {
				t.Errorf("seed %d, %+v: no write for %v, in %d terms", seed, link, outage, c.term()-c.termBefore)
			}
		}
	}
}

// The followers could commit in 0.6 s.
func TestALeaderWithSevenTimesTheOthersSyncsIsReplaced(t *testing.T) {
	t.Parallel()
	c := serving(t, 1, 3)
	leader := c.Leader()
	for _, s := range c.Servers {
		s.SlowSyncs(exactly(300 * ms))
	}
	c.Run(5 * time.Second)
	leader.SlowSyncs(exactly(2 * time.Second))
	if c.Run(20 * time.Second); c.Now()-c.letDownAt < 5*time.Second {
		t.Errorf("%v is the slow one, %v leads, and writes are still late", leader, c.Leader())
	}
}

func TestALeaderWithFourTimesTheOthersSyncsIsReplaced(t *testing.T) {
	t.Parallel()
	c := serving(t, 1, 3)
	leader := c.Leader()
	for _, s := range c.Servers {
		s.SlowSyncs(exactly(300 * ms))
	}
	c.Run(5 * time.Second)
	leader.SlowSyncs(exactly(1200 * ms))
	if c.Run(20 * time.Second); c.Leader() == leader && c.Now()-c.letDownAt < 5*time.Second {
		t.Errorf("it still leads after 20 s, and writes still take over 2 s")
	}
}

// Renewals need no sync, so a quiet cluster takes no more samples of its disks.
func TestAQuietClusterForgetsOneSlowSync(t *testing.T) {
	t.Parallel()
	c := idle(t, 1, 3)
	c.Run(time.Second)
	for _, s := range c.Servers {
		s.PowerOff()
		s.SlowSyncs(exactly(time.Second))
		s.Start()
		s.SlowSyncs(world.Range{})
	}
	c.Run(20 * time.Second)
	join(c.fallsIll(c.Leader()), c.sound, entryless)
	served := false
	c.every(writeEvery, func() {
		c.door().Relay(pb.CallOf(&pb.RegisterRequest{Node: "n", RequestId: 1}), func(a *pb.Answer) { served = served || a.GetRegister() != nil })
	})
	if !c.RunUntil(world.Promptly, func() bool { return served }) {
		t.Error("a leader that cannot commit has held up a write for over 2 s")
	}
}

// restartedBesideASickLeader returns the longest time without a write. The leader has entries that it can pass to nobody.
func restartedBesideASickLeader(t *testing.T, stop func(*world.Server)) (longest time.Duration) {
	for _, link := range []world.Link{choked, entryless} {
		c := serving(t, 1, 3)
		join(c.fallsIll(c.Leader()), c.sound, link)
		c.Run(200 * ms)
		stop(c.sound[0])
		c.sound[0].Start()
		longest = max(longest, c.outageWithin(10*time.Second))
	}
	return longest
}

func TestSoundServersServeAfterARestartBesideASickLeader(t *testing.T) {
	t.Parallel()
	if outage := restartedBesideASickLeader(t, (*world.Server).Kill); outage > world.Promptly {
		t.Errorf("no write for %v", outage)
	}
}

func TestSoundServersServeAfterARebootBesideASickLeader(t *testing.T) {
	t.Parallel()
	if outage := restartedBesideASickLeader(t, (*world.Server).PowerOff); outage > world.Promptly {
		t.Errorf("no write for %v", outage)
	}
}

func TestSoundServersServeAfterAPowerCutBesideASickLeader(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "restart-beside-a-sick-leader")
	c := serving(t, 1, 3)
	join(c.fallsIll(c.Leader()), c.sound, choked)
	c.Run(200 * ms)
	for _, s := range c.Servers {
		s.PowerOff()
		s.Start()
	}
	if outage := c.outageWithin(5 * time.Second); outage > world.Promptly {
		bug.Errorf("no write for %v", outage)
	}
}

// The fault is in the leader's own link, so no large write reaches it from anywhere. It commits all that does.
func TestALeaderThatNoLargeWriteReachesIsReplaced(t *testing.T) {
	t.Parallel()
	c := idle(t, 1, 3)
	c.Run(time.Second)
	c.Leader().Relay(pb.CallOf(&pb.RegisterRequest{Node: "writer", RequestId: 1}), func(a *pb.Answer) {
		c.incarnation = a.GetRegister().GetIncarnation()
		c.acquire(c.Leader())
	})
	if c.Run(time.Second); c.token == 0 {
		t.Fatal("a healthy cluster does not serve")
	}
	join(c.fallsIll(c.Leader()), c.sound, choked)
	served := false
	c.every(writeEvery, func() {
		r := &pb.PutRequest{Shard: "orders", Token: c.token, Node: "writer", Incarnation: c.incarnation, Key: "k", Value: make([]byte, valueBytes)}
		c.door().Relay(pb.CallOf(r), func(a *pb.Answer) { served = served || a != nil && a.GetRefusal() == nil })
	})
	if !c.RunUntil(world.Promptly, func() bool { return served }) {
		t.Errorf("no write for 2 s, and %v still leads", c.Leader())
	}
}

// A node that calls the leader itself leaves no trace at any server if its call is lost.
func TestALeaderThatLosesLargePacketsIsNamedAndReplacedThoughNobodyCalls(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"in", "out"} {
		c := idle(t, 1, 3)
		c.Run(time.Second)
		sick := c.fallsIll(c.Leader())[0]
		for _, s := range c.sound {
			if direction == "in" {
				*s.To(&sick.Machine) = choked
			} else {
				*sick.To(&s.Machine) = choked
			}
		}
		if !c.RunUntil(world.Promptly, func() bool { return c.Leader() != nil && c.Leader() != sick }) {
			t.Fatalf("%s: it still leads after 2 s", direction)
		}
		if c.outageWithin(20 * time.Second); c.term() > c.termBefore {
			t.Errorf("%s: %d more terms have begun", direction, c.term()-c.termBefore)
		}
		var status *pb.StatusResponse
		c.Leader().Call(pb.CallOf(&pb.StatusRequest{}), func(a *pb.Answer) { status = a.GetStatus() })
		c.Run(time.Second)
		named := func(p *pb.Progress) bool {
			return p.Name == sick.Name && !p.Ready && strings.Contains(p.Reason, "large packets")
		}
		if !slices.ContainsFunc(status.GetProgress(), named) || status.Tolerates != 0 {
			t.Errorf("%s: the status is %v", direction, status)
		}
	}
}

// The links are not found out at the same moment, so the first leader may be thought worse than the rest.
func TestALeaderStaysIfEveryLinkLosesLargePackets(t *testing.T) {
	t.Parallel()
	c := idle(t, 1, 3)
	c.Run(time.Second)
	join(c.Servers, c.Servers, choked)
	if c.outageWithin(20 * time.Second); c.term() > c.termBefore+1 {
		t.Errorf("%d terms have begun", c.term()-c.termBefore)
	}
}

// The pauses have doubled both limits, and the leader is never quick enough for them to come down.
func TestAStarvedLeaderIsReplacedJustAfterARunOfPauses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := serving(t, seed, 3)
		for range 10 {
			paused := c.Leader()
			paused.Pause()
			if !c.RunUntil(time.Minute, func() bool { return c.Leader() != nil && c.Leader() != paused }) {
				t.Fatal("a leader that is paused has not been replaced")
			}
			paused.Resume()
			c.Run(150 * ms)
		}
		starved := c.fallsIll(c.Leader())[0]
		starved.Throttle(time.Duration(5+seed%2*25)*ms, time.Duration(700-seed/2*150)*ms) // In the longer slices it catches up.
		if !c.RunUntil(world.Promptly, func() bool { return c.Leader() != nil && c.Leader() != starved }) {
			t.Errorf("seed %d: it still leads after 2 s", seed)
		}
	}
}

// The leader admits a long wait, but that was for the very voter that now judges it.
func TestAVoterThatThawsLeavesTheLeaderThatWaitedForIt(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{ms, 70 * ms, 150 * ms} {
		for seed := range uint64(4) {
			c := serving(t, seed, 3)
			followers := slices.DeleteFunc(slices.Clone(c.Servers), func(s *world.Server) bool { return s == c.Leader() })
			followers[0].SlowSyncs(exactly(sync))
			c.fallsIll(followers[1])[0].Stall(world.Log)
			c.Run(5 * time.Second)
			followers[0].Busy(3 * time.Second)
			if c.outageWithin(5 * time.Second); c.term() > c.termBefore {
				t.Errorf("seed %d, with syncs of %v: %d terms have begun", seed, sync, c.term()-c.termBefore)
			}
		}
	}
}

// mended returns a cluster in which nothing could commit for 20 s, so that every leader failed, and which has just begun to serve again.
func mended(t *testing.T) *cluster { return mendedAfter(t, choked) }

func mendedAfter(t *testing.T, ill world.Link) *cluster {
	c := serving(t, 1, 3)
	join(c.Servers, c.Servers, ill)
	c.Run(20 * time.Second)
	join(c.Servers, c.Servers, world.Link{})
	if !c.RunUntil(world.Promptly, func() bool { return c.Now()-c.servedAt < writeEvery }) {
		t.Fatal("the mended cluster does not serve")
	}
	return c
}

func TestADeadLeaderIsReplacedInTimeJustAfterAnOutage(t *testing.T) {
	t.Parallel()
	c := mended(t)
	c.fallsIll(c.Leader())[0].PowerOff()
	if outage := c.outageWithin(3 * time.Second); outage > time.Second {
		t.Errorf("no write for %v", outage)
	}
}

func TestASickLeaderIsReplacedInTimeTenSecondsAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, link := range []world.Link{choked, entryless} {
		c := mended(t)
		c.Run(10 * time.Second)
		join(c.fallsIll(c.Leader()), c.sound, link)
		if outage := c.outageWithin(3 * time.Second); outage > world.Promptly {
			t.Errorf("%+v: no write for %v", link, outage)
		}
	}
}

// Probes cross this link, so nothing tells the followers that the fault is the leader's.
func TestALeaderThatLosesOnlyItsEntriesIsReplacedInTimeJustAfterAnOutage(t *testing.T) {
	t.Parallel()
	c := mended(t)
	join(c.fallsIll(c.Leader()), c.sound, entryless)
	if outage := c.outageWithin(3 * time.Second); outage > world.Promptly {
		t.Errorf("no write for %v", outage)
	}
}

// Nothing shows that this outage has ended, since nothing showed its cause.
func TestALeaderThatLosesOnlyItsEntriesIsReplacedInTimeAfterAllHaveLostThem(t *testing.T) {
	t.Parallel()
	bug, c := known.Bug(t, "patience-outlasts-its-cause"), mendedAfter(t, entryless)
	join(c.fallsIll(c.Leader()), c.sound, entryless)
	if outage := c.outageWithin(3 * time.Second); outage > world.Promptly {
		bug.Errorf("no write for %v", outage)
	}
}

func TestASickLeaderIsReplacedInTimeJustAfterAnOutage(t *testing.T) {
	t.Parallel()
	c := mended(t)
	join(c.fallsIll(c.Leader()), c.sound, choked)
	if outage := c.outageWithin(3 * time.Second); outage > world.Promptly {
		t.Errorf("no write for %v", outage)
	}
}

// Under more load than they can carry, servers send their pulses 80 to 230 ms late now and then, though they run. All are alike in that.
func TestALeaderThatIsAsLateAsTheOthersStays(t *testing.T) {
	t.Parallel()
	c := serving(t, 1, 3)
	c.every(500*ms, func() {
		for _, s := range c.Servers {
			c.After(c.draw(world.Range{Max: 250 * ms}), func() {
				s.Saturate(pick(c, 40*ms, 40*ms, 80*ms, 230*ms))
			})
		}
	})
	c.Run(5 * time.Second)
	if c.outageWithin(10 * time.Second); c.term() > c.termBefore {
		t.Errorf("%d terms have begun in 10 s", c.term()-c.termBefore)
	}
}

func TestASaturatedLeaderThatDiesIsReplacedInTime(t *testing.T) {
	t.Parallel()
	c := serving(t, 1, 3)
	for _, s := range c.Servers {
		s.Saturate(400 * ms)
	}
	c.Run(3 * time.Second)
	c.fallsIll(c.Leader())[0].PowerOff()
	if outage := c.outageWithin(3 * time.Second); outage > time.Second {
		t.Errorf("no write for %v", outage)
	}
}

// Its store is never at a standstill, but falls further and further behind.
func TestALeaderThatReadsTooSlowlyIsReplaced(t *testing.T) {
	t.Parallel()
	c := serving(t, 1, 3)
	leader := c.Leader()
	var readAt world.Time
	c.every(50*ms, func() {
		leader.SlowQueries = exactly(min(leader.SlowQueries.Max+50*ms, 3*time.Second))
		c.door().Relay(pb.CallOf(&pb.GetMetaRequest{Shard: "orders", Key: "k"}), func(a *pb.Answer) {
			if a.GetGetMeta() != nil {
				readAt = c.Now()
			}
		})
	})
	if c.Run(10 * time.Second); readAt == 0 {
		t.Fatal("no read ever succeeded")
	}
	if c.Now()-readAt > world.Promptly {
		t.Errorf("no read has succeeded for %v", c.Now()-readAt)
	}
}

func TestWritesGoOnWhenAVoterThatLagsIsNeeded(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "lagging-voter")
	c := serving(t, 1, 3)
	leader := c.fallsIll(c.Leader())[0]
	join(c.sound[:1], c.Servers, world.Link{BytesPerSecond: writtenPerSecond})
	c.Run(10 * time.Second)
	leader.PowerOff()
	if outage := c.outageWithin(5 * time.Second); outage > world.Promptly {
		bug.Errorf("no write for %v", outage)
	}
}

func TestACallIsAnsweredInTimeHoweverSlowTheDisks(t *testing.T) {
	t.Parallel()
	c := serving(t, 1, 3)
	for _, s := range c.Servers {
		s.SlowSyncs(exactly(1500 * ms))
	}
	c.Run(20 * time.Second)
	answered := false
	c.door().Relay(pb.CallOf(&pb.RegisterRequest{Node: "n", RequestId: 1}), func(*pb.Answer) { answered = true })
	if !c.RunUntil(world.Promptly, func() bool { return answered }) {
		t.Errorf("it has been neither answered nor refused in 2 s")
	}
}

// A caller that pauses for a second, as HTTP's hint has it, is often away when the commit comes.
func TestAWriteOnSlowDisksSucceedsByRetryingAndTakesEffectOnce(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{2000 * ms, 2500 * ms, 6 * time.Second} {
		c := idle(t, 1, 3)
		c.Run(time.Second)
		for _, s := range c.Servers {
			s.SlowSyncs(exactly(sync))
		}
		var id uint64
		c.every(100*ms, func() {
			id++
			c.Servers[0].Relay(pb.CallOf(&pb.RegisterRequest{Node: "other", RequestId: id, IfNoneSince: new(uint64(math.MaxUint64))}), func(*pb.Answer) {})
		})
		c.Run(20 * sync)
		for i, pause := range []time.Duration{0, 250 * ms, time.Second} {
			door := c.Servers[i]
			insist := func(call *pb.Call) (answer *pb.Answer) {
				for began := c.Now(); c.Now() < began+4*sync+pause; c.Run(pause) {
					answer = nil
					door.Relay(call, func(a *pb.Answer) { answer = a })
					if !c.RunUntil(world.Promptly, func() bool { return answer != nil }) {
						t.Fatalf("with syncs of %v, %v is kept open", sync, call)
					}
					if answer.GetRefusal().GetReason() != pb.Reason_OUTCOME_UNKNOWN && (answer.GetRefusal() == nil || call.GetAcquire() == nil) {
						break
					}
				}
				if answer.GetRefusal() != nil {
					t.Fatalf("with syncs of %v and pauses of %v, %v ends with %v", sync, pause, call, answer)
				}
				return answer
			}
			node := door.Name
			incarnation := insist(pb.CallOf(&pb.RegisterRequest{Node: node, RequestId: 1})).GetRegister().GetIncarnation()
			acquire := &pb.AcquireRequest{Shard: node, Node: node, Incarnation: incarnation, Ttl: durationpb.New(pb.MaxTTL), RequestId: 1}
			token := insist(pb.CallOf(acquire)).GetAcquire().GetToken()
			// A second effect would be a conflict.
			insist(pb.CallOf(&pb.PutRequest{Shard: node, Token: token, Node: node, Incarnation: incarnation, Key: "k", IfRevision: new(uint64(0)), RequestId: 1}))
		}
	}
}

// Each commit ends while the caller is away, and its next request cannot be told from a new one.
func TestACallWithNoRequestIDIsConfirmedOnSlowDisks(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "unconfirmed-without-an-id")
	c := idle(t, 1, 3)
	c.Run(time.Second)
	for _, s := range c.Servers {
		s.SlowSyncs(exactly(2500 * ms))
	}
	confirmed := false
	for attempt := range 20 {
		c.door().Relay(pb.CallOf(&pb.RegisterRequest{Node: "n", IfNoneSince: new(uint64(math.MaxUint64))}), func(a *pb.Answer) { confirmed = confirmed || a.GetRegister() != nil })
		if c.Run(10 * time.Second); confirmed {
			t.Logf("attempt %d has succeeded", attempt)
			return
		}
	}
	bug.Errorf("20 registrations, 10 s apart, have all had an unknown outcome")
}

// Each of these clusters once had a run of sick leaders.
func TestSickLeadersInARowCostLittleTime(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4808, 10637, 104528, 105620, 128278, 161474, 161938, 21476, 23416, 2016196, 2018244} {
		for _, r := range Run(seed, nil, false) {
			if r.Err != nil {
				t.Errorf("tenure-lab hostile --seed %d: %v", seed, r.Err)
			}
		}
	}
}

// fourSickInARow returns the longest time without a write. A joint configuration bears an ill minority of each set. Here they come first in turn.
func fourSickInARow(t *testing.T, seed uint64, sick world.Link) time.Duration {
	c := serving(t, seed, 3)
	leader, newcomers := c.Leader(), c.spares(7)
	c.Sync = exactly(20 * ms)
	if c.reshape(newcomers, world.Joint); c.Phase() != world.Joint {
		t.Fatalf("the change is in the phase %q", c.Phase())
	}
	c.sound = slices.Clone(c.Servers)
	join(c.fallsIll(leader, newcomers[0], newcomers[1], newcomers[2]), c.sound, sick)
	return c.outageWithin(3 * time.Second)
}

func TestFourSickLeadersInARowCostNoMoreThanThePromise(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 10; seed++ {
		if outage := fourSickInARow(t, seed, choked); outage > world.Promptly {
			t.Errorf("seed %d: no write for %v", seed, outage)
		}
	}
}

// Probes cross these links, so each has to be tried for half a second.
func TestFourLeadersThatLoseOnlyTheirEntriesCostNoMoreThanThePromise(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "sick-leaders-in-a-row")
	for seed := uint64(1); seed <= 6 && !bug.Shown(); seed++ {
		if outage := fourSickInARow(t, seed, entryless); outage > world.Promptly {
			bug.Errorf("seed %d: no write for %v", seed, outage)
		}
	}
}

// No disk has been slow before, so each server at first takes its own to have hung.
func TestAnElectionEndsThoughAllDisksTurnSlowAsItBegins(t *testing.T) {
	t.Parallel()
	const sync = 2 * time.Second
	for seed := uint64(15); seed < 23; seed++ {
		c := serving(t, seed, 5)
		c.InOrder = false
		c.fallsIll(c.Leader())[0].PowerOff()
		c.Run(time.Duration(80+seed) * ms)
		c.sync = sync
		for _, s := range c.sound {
			s.SlowSyncs(exactly(sync))
		}
		began := c.Now()
		if !c.RunUntil(9*sync, func() bool { return c.servedAt > began+writeEvery }) {
			t.Errorf("seed %d: no write in the time of nine syncs", seed)
		}
	}
}

func requireSeeds(bug interface{ Errorf(string, ...any) }, seeds ...uint64) {
	for _, seed := range seeds {
		for _, r := range Run(seed, nil, false) {
			if r.Err != nil {
				bug.Errorf("tenure-lab hostile --seed %d: %v", seed, r.Err)
			}
		}
	}
}

func TestASickLeaderIsNotElectedAgainAndAgainBesideASlowVoter(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 2249, 4226, 3009107, 3030038, 3013248, 3031643, 3035722)
}

// The leader's entries still arrive, and its successor takes longer to store its own vote than they are apart.
func TestAFailingLeaderDoesNotOutrunItsSuccessor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := serving(t, seed, 3)
		leader := c.fallsIll(c.Leader())[0]
		for _, s := range c.sound {
			s.SlowSyncs(exactly(2 * writeEvery))
		}
		c.Run(3 * time.Second)
		c.troubleBegins()
		for _, s := range c.sound {
			*s.To(&leader.Machine) = choked
		}
		if c.Run(5 * time.Second); c.Leader() == leader || c.term() > c.termBefore+1 {
			t.Errorf("seed %d: %v was the sick one, and %v leads after %d terms", seed, leader, c.Leader(), c.term()-c.termBefore)
		}
	}
}

// Work waits for the slow follower while the quick one reboots. It returns at each moment of that wait in turn.
func TestALeaderIsNotDeposedByTheReturnOfAQuickFollower(t *testing.T) {
	t.Parallel()
	for away := 300 * ms; away < 1500*ms; away += 100 * ms {
		c := serving(t, 1, 3)
		followers := slices.DeleteFunc(slices.Clone(c.Servers), func(s *world.Server) bool { return s == c.Leader() })
		c.Latency = exactly(20 * ms)
		followers[0].SlowSyncs(exactly(time.Second))
		c.Run(8 * time.Second)
		c.troubleBegins()
		followers[1].PowerOff()
		c.Run(away)
		followers[1].Start()
		if c.Run(2 * time.Second); c.term() > c.termBefore {
			t.Errorf("after %v away, %d terms have begun", away, c.term()-c.termBefore)
		}
	}
}

func TestTwoLossyLeadersInARowCostNoMoreThanThePromise(t *testing.T) {
	t.Parallel()
	bug := known.Sometimes(t, "sick-leaders-in-a-row")
	requireSeeds(bug, 4000036, 4003420, 4009072)
	// About one world in 300 with these troubles shows it, and a change to the core redraws them.
	for _, w := range []struct{ seed, luck uint64 }{{4000036, 974}, {4003420, 111}, {4009072, 577}} {
		for _, r := range runWith(w.seed, w.luck, nil, false) {
			if r.Err != nil {
				bug.Errorf("seed %d in world %d: %v", w.seed, w.luck, r.Err)
			}
		}
	}
}

// Three followers lose each other's large packets, which is forgotten for a second when one of them restarts.
func TestARestartJustBeforeAShrinkHidesNoBadLink(t *testing.T) {
	t.Parallel()
	c := serving(t, 1, 5)
	staying := slices.DeleteFunc(slices.Clone(c.Servers), func(s *world.Server) bool { return s == c.Leader() })[:3]
	join(staying, staying, choked)
	c.Run(3 * time.Second)
	staying[1].Kill()
	staying[1].Start()
	c.Run(300 * ms)
	c.reshape(staying, world.Entering)
	if c.Phase() >= world.Entering {
		t.Errorf("the change is in the phase %q", c.Phase())
	}
}

// The quick disks are those of servers that keep rebooting, or that no entry reaches.
func TestClustersWithVerySlowDisksComeToServeBesideSickServers(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 4007577, 4008117, 4011402, 4012665, 4014713)
}

// Two of three servers are frozen for a second or more at a time, and the third's links are long.
func TestServersThatAreFrozenForSecondsSettleOnALeader(t *testing.T) {
	t.Parallel()
	// A run that breaks the search's rule is too rare to wait for, so this also counts those that are two thirds as long.
	const most = 2 * termsPerServer
	var long []uint64
	for luck := uint64(122); luck < 162; luck++ {
		r := runWith(4005765, luck, nil, false)[0]
		if r.Err != nil {
			t.Errorf("in world %d: %v", luck, r.Err)
		}
		if r.Terms >= most {
			long = append(long, luck)
		}
	}
	if len(long) > 2 {
		t.Errorf("the worlds %v have %d terms or more", long, most)
	}
}

// keepPausing pauses some servers so many times for 2 s.
func (c *cluster) keepPausing(times int, between time.Duration, servers ...*world.Server) {
	for range times {
		for _, s := range servers {
			s.Pause()
		}
		c.Run(2 * time.Second)
		for _, s := range servers {
			s.Resume()
		}
		c.Run(between)
	}
}

// A follower keeps being paused. After some calm, the leader's disk hangs.
func afterPauses(t *testing.T, between, calm time.Duration) (outage time.Duration) {
	c := serving(t, 1, 3)
	leader := c.fallsIll(c.Leader())[0]
	c.keepPausing(12, between, c.sound[0])
	c.Run(calm)
	leader.Stall(world.Log)
	return c.outageWithin(5 * time.Second)
}

func TestPausesThatHaveEndedKeepNoLeaderWithAHungDisk(t *testing.T) {
	t.Parallel()
	for _, calm := range []time.Duration{0, time.Second, 3 * time.Second} {
		if outage := afterPauses(t, 500*ms, calm); outage > world.Promptly {
			t.Errorf("after %v of calm, no write for %v", calm, outage)
		}
	}
}

// The next pause is not yet overdue.
func TestPausesThatMayGoOnKeepNoLeaderWithAHungDisk(t *testing.T) {
	t.Parallel()
	if outage := afterPauses(t, 3*time.Second, 0); outage > world.Promptly {
		t.Errorf("no write for %v", outage)
	}
}

func TestAFewPausesOfEveryServerKeepNoLeaderWithAHungDisk(t *testing.T) {
	t.Parallel()
	c := serving(t, 1, 3)
	c.keepPausing(6, 1500*ms, c.Servers...)
	c.fallsIll(c.Leader())[0].Stall(world.Log)
	if outage := c.outageWithin(5 * time.Second); outage > time.Second {
		t.Errorf("no write for %v", outage)
	}
}

// Nothing shows that it is not waiting for the paused followers.
func TestPausesThatMayGoOnKeepNoLeaderThatLosesItsEntries(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "old-pauses-keep-a-leader")
	c := serving(t, 1, 5)
	leader := c.fallsIll(c.Leader())
	c.keepPausing(12, 3*time.Second, c.fallsIll(c.sound[0], c.sound[1])...) // No call goes to those, where it would meet held-open-in-slices.
	c.fallsIll(c.sound[0])[0].PowerOff()
	join(leader, c.Servers, entryless)
	if outage := c.outageWithin(5 * time.Second); outage > world.Promptly {
		bug.Errorf("no write for %v", outage)
	}
}

// The two never run together, so each round trip takes both of their turns.
func TestServersThatAreFrozenInTurnElectWithinALease(t *testing.T) {
	t.Parallel()
	const turn, ttl = 1500 * ms, 10 * time.Second
	bug, c := known.Bug(t, "frozen-in-turn"), serving(t, 1, 3)
	c.fallsIll(c.Leader())[0].PowerOff()
	frozen, running := c.sound[0], c.sound[1]
	frozen.Pause()
	c.every(turn, func() {
		running.Pause()
		frozen.Resume()
		frozen, running = running, frozen
	})
	began := c.Now()
	if !c.RunUntil(time.Minute, func() bool { return c.Leader() != nil }) {
		t.Fatal("nobody leads")
	}
	if took := c.Now() - began; took > ttl {
		bug.Errorf("the election took %v", took)
	}
}

// The stores of the leader and of one follower hang, just after a sound server has been accused.
func TestAFollowersHungStoreKeepsNoLeaderForGood(t *testing.T) {
	t.Parallel()
	c := serving(t, 1, 5)
	first := c.Leader()
	first.Kill()
	c.RunUntil(time.Second, func() bool { return c.Leader() != nil })
	first.Start()
	leader := c.fallsIll(c.Leader())[0]
	follower := c.sound[slices.IndexFunc(c.sound, func(s *world.Server) bool { return s != first })]
	c.fallsIll(follower)[0].Stall(world.State)
	leader.Stall(world.State)
	if outage := c.outageWithin(15 * time.Second); outage > world.Promptly {
		t.Errorf("no write for %v", outage)
	}
}
