package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
)

// A storm is a new leader that finds every shard vacant. Nodes answer each notice at once, and their calls
// queue for a leader that takes a set time over each.
type storm struct {
	now         mono.Instant
	leaderState *registry.LeaderState
	chooser     *Chooser

	perCall, perBid, perGrant time.Duration
	sync                      time.Duration // From proposing to applying.
	answers                   func(lease.NodeID) bool
	yields                    func(*lease.Node, []uint64) // Nil unless nodes do.

	inbox  []timed[*pb.Call]
	log    []timed[*wire.Command]
	busyTo mono.Instant

	notices, invitations int
	longestWait          time.Duration // Of a call in the inbox.
}

type timed[T any] struct {
	at   mono.Instant
	item T
}

// newStorm gives each shard three candidates, drawn at random.
func newStorm(nodes, shards int) *storm {
	table := registry.NewTable(&wire.Head{})
	rng := rand.New(rand.NewPCG(1, 1))
	candidacies := make([][]*pb.Candidacy, nodes)
	for shard := range shards {
		for range 3 {
			n := rng.IntN(nodes)
			candidacies[n] = append(candidacies[n], &pb.Candidacy{Shard: fmt.Sprint("shard-", shard)})
		}
	}
	for n := range nodes {
		name := fmt.Sprint("node-", n)
		table.Apply(0, command(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: name}}}))
		stand := &pb.StandRequest{Node: name, Incarnation: table.Revision(), Candidacies: candidacies[n]}
		table.Apply(0, command(&pb.Call{Request: &pb.Call_Stand{Stand: stand}}))
		table.TakeChanges()
	}
	s := &storm{
		leaderState: table.TakeOffice(0),
		perCall:     50 * time.Microsecond, perBid: time.Microsecond, perGrant: 4 * time.Microsecond, sync: tick,
		answers: func(lease.NodeID) bool { return true },
	}
	s.chooser = New(0, s.leaderState, func(lease.NodeID) bool { return true })
	return s
}

func command(c *pb.Call) *wire.Command { return &wire.Command{Kind: &wire.Command_Call{Call: c}} }

func (s *storm) slowDown(times time.Duration) {
	s.perCall *= times
	s.perBid *= times
	s.perGrant *= times
}

// runUntil returns how long it has taken for so many shards to be led, or gives up after a minute.
func (s *storm) runUntil(leases int) time.Duration {
	for s.leaderState.Leases() < leases && s.now.Sub(0) < time.Minute {
		s.turn()
	}
	return s.now.Sub(0)
}

// turn is a millisecond of the leader's loop. Every node's heartbeats go ahead of the queue.
func (s *storm) turn() {
	s.now = s.now.Add(time.Millisecond)
	for len(s.inbox) > 0 && s.busyTo <= s.now {
		s.serve(s.inbox[0])
		s.inbox = s.inbox[1:]
	}
	for _, cmd := range s.leaderState.TakeProposals() {
		s.log = append(s.log, timed[*wire.Command]{s.now.Add(s.sync), cmd})
	}
	for len(s.log) > 0 && s.log[0].at <= s.now {
		s.leaderState.Apply(s.now, s.log[0].item)
		s.log = s.log[1:]
	}
	s.chooser.Changed(s.now, s.leaderState.TakeChanges())
	if s.now.Sub(0)%(250*time.Millisecond) == 0 {
		for _, n := range s.leaderState.Nodes() {
			s.leaderState.Renew(s.now, &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: &pb.HeartbeatRequest{Node: n.Name, Incarnation: n.Incarnation}}})
		}
	}
	if s.now.Sub(0)%tick == 0 {
		s.chooser.Tick(s.now)
	}
	s.chooser.TakeNotices(s.now, s.notify)
}

func (s *storm) serve(c timed[*pb.Call]) {
	s.longestWait = max(s.longestWait, s.now.Sub(c.at))
	bid := c.item.GetBid()
	accept := c.item.GetAccept()
	cost := s.perCall + s.perBid*time.Duration(len(bid.GetBids())) + s.perGrant*time.Duration(len(accept.GetShards()))
	release := c.item.GetReleaseMany()
	s.busyTo = max(s.busyTo, c.at).Add(cost + s.perGrant*time.Duration(len(release.GetShards())))
	if release != nil {
		s.leaderState.Propose(command(pb.CallOf(s.leaderState.NarrowRelease(release))))
		return
	}
	if bid != nil {
		s.chooser.Bid(s.now, s.leaderState.NodeNamed(bid.Node), bid.Bids)
		return
	}
	permits := func(shards []lease.ShardID, n lease.NodeID) []bool {
		verdicts, _ := s.chooser.Permits(s.now, shards, n)
		return verdicts
	}
	s.leaderState.Propose(command(&pb.Call{Request: &pb.Call_Accept{Accept: s.leaderState.Narrow(s.now, accept, permits)}}))
}

func (s *storm) notify(id lease.NodeID, notice *pb.Notice) {
	s.notices++
	s.invitations += len(notice.Invite)
	if !s.answers(id) {
		return
	}
	n := s.leaderState.Node(id)
	if s.yields != nil {
		s.yields(n, notice.Yield)
	}
	if len(notice.Invite) > 0 {
		s.send(&pb.Call{Request: &pb.Call_Accept{Accept: &pb.AcceptRequest{
			Node: n.Name, Incarnation: n.Incarnation, Shards: notice.Invite, Ttl: durationpb.New(pb.MaxTTL), RequestId: uint64(s.notices),
		}}})
	}
	bid := &pb.BidRequest{Node: n.Name}
	for _, shard := range notice.Canvass {
		bid.Bids = append(bid.Bids, &pb.BidRequest_Bid{Shard: shard, CanvassedAt: notice.Revision})
	}
	if len(bid.Bids) > 0 {
		s.send(&pb.Call{Request: &pb.Call_Bid{Bid: bid}})
	}
}

func (s *storm) send(c *pb.Call) { s.inbox = append(s.inbox, timed[*pb.Call]{s.now, c}) }

func TestMoreVacanciesDoNotLowerTheRateOrLengthenTheQueue(t *testing.T) {
	var lastRate float64
	for _, shards := range []int{10_000, 40_000, 160_000} {
		s := newStorm(1000, shards)
		s.slowDown(10)
		rate := float64(shards) / s.runUntil(shards).Seconds()
		t.Logf("%d shards: %.0f a second, in %d notices; a call waited %v", shards, rate, s.notices, s.longestWait)
		if rate < lastRate || s.invitations != shards || s.longestWait > time.Second {
			t.Errorf("%d shards took %d invitations; the rate before was %.0f", shards, s.invitations, lastRate)
		}
		lastRate = rate
	}
}

// While the leader is crowded, nodes send every other heartbeat by a follower.
func TestNodesThatAlternateSessionsAreNotAskedTwice(t *testing.T) {
	const nodes, shards, beatMillis = 1000, 40_000, 200
	s := newStorm(nodes, shards)
	s.slowDown(10)
	for ms := 0; s.leaderState.Leases() < shards && s.invitations <= shards*6/5; ms++ {
		for i := ms % beatMillis; i < nodes; i += beatMillis {
			s.chooser.Rerouted(s.leaderState.Nodes()[i].ID)
		}
		s.turn()
	}
	if s.leaderState.Leases() < shards {
		t.Errorf("%d invitations have led to only %d grants", s.invitations, s.leaderState.Leases())
	}
}

func TestNoticesLostInAStormAreRepeatedSoonAfterTheirNodeMoves(t *testing.T) {
	const shards = 30_000
	s := newStorm(1000, shards)
	s.perCall = 10 * time.Microsecond
	moved := map[lease.NodeID]bool{}
	s.answers = func(n lease.NodeID) bool { return n%10 != 0 || moved[n] }
	s.turn()
	for s.chooser.window.weight < busyBacklog {
		s.turn()
	}
	for _, n := range s.leaderState.Nodes() {
		moved[n.ID] = true
		s.chooser.Rerouted(n.ID)
	}
	if took := s.runUntil(shards); took >= repeatEvery {
		t.Errorf("the shards were led after %v, so the lost notices had to time out", took)
	}
}

func TestALeaderThatIsTooSmallSaysSo(t *testing.T) {
	const shards = 40_000
	s := newStorm(1000, shards)
	s.slowDown(10)
	took := s.runUntil(shards / 2)
	if p := s.chooser.Progress(s.now); p.Saturated < took*9/10 || p.Filled < shards/2 || p.Rate < shards/2/took.Seconds() || p.Rate > shards/took.Seconds() {
		t.Errorf("half were granted in %v, and the leader says %+v", took, p)
	}
	s.runUntil(shards)
	if p := s.chooser.Progress(s.now); p != (Progress{Filled: shards}) {
		t.Errorf("all were granted, and the leader says %+v", p)
	}
}

func TestASlowLogPassesNobodyOverAndIsGivenNoMore(t *testing.T) {
	const shards = 60_000
	s := newStorm(1000, shards)
	s.sync = 3 * timesTold * repeatEvery
	for s.leaderState.Leases() < shards {
		s.turn()
		if weight := s.leaderState.Backlog().Weight; weight > 2*windowSize || s.invitations > shards {
			t.Fatalf("at %v the log has a backlog of %d, after %d invitations", s.now.Sub(0), weight, s.invitations)
		}
	}
}

// leaveInTheLog proposes an acquire that is never applied.
func (f *fleet) leaveInTheLog(node, shard string) {
	f.leaderState.Propose(command(pb.CallOf(&pb.AcquireRequest{Shard: shard, Node: node, Incarnation: f.incarnation(node)})))
	f.leaderState.TakeProposals()
}

func TestANodeThatIsAlwaysAcquiringOtherShardsIsToldAgainWhatItHasMissed(t *testing.T) {
	f := canvassed(t)
	f.leaveInTheLog("n3", "x")
	f.bid("a", 7, 8)
	f.run(repeatEvery + tick)
	f.expect("n3 canvass a")
	f.bid("a", 7, 8, 9)
	f.expect("n3 invite a")
	f.run(repeatEvery + tick)
	f.expect("n3 invite a")
}

func TestAnInvitationThatAnAcquireHasTakenUpWaitsForASlowLog(t *testing.T) {
	f := canvassed(t)
	f.bid("a", 8, 8, 7)
	f.expect("n1 invite a")
	if !f.permits("a", "n1") {
		t.Fatal("the node that was invited may not acquire the shard")
	}
	f.leaveInTheLog("n1", "a")
	f.run(2 * timesTold * repeatEvery)
	f.expect()
}

func TestAnswersThatQueueBehindOtherCallsAreWaitedFor(t *testing.T) {
	f := canvassed(t)
	f.bid("a", 9, 8, 7)
	f.expect("n1 invite a")
	stand := &pb.StandRequest{Candidacies: make([]*pb.Candidacy, pb.MaxShards)}
	for f.leaderState.Backlog().Weight < busyBacklog {
		f.leaderState.Propose(command(&pb.Call{Request: &pb.Call_Stand{Stand: stand}}))
	}
	f.run(2 * timesTold * repeatEvery)
	f.expect()
}

func TestOtherCallsCannotShutTheWindow(t *testing.T) {
	f := held(t)
	f.release("a")
	stand := &pb.StandRequest{Candidacies: make([]*pb.Candidacy, pb.MaxShards)}
	for f.leaderState.Backlog().Weight < 2*windowSize {
		f.leaderState.Propose(command(&pb.Call{Request: &pb.Call_Stand{Stand: stand}}))
	}
	f.expectNow("n1 canvass a")
	f.bid("a", 1)
	f.expectNow("n2 canvass a")
}

// The shards that have only live candidates must not wait for anyone to find out about the dead.
func TestNodesThatDoNotAnswerDoNotHoldTheWindowShut(t *testing.T) {
	const shards = 120_000
	s := newStorm(4000, shards)
	s.perCall = 10 * time.Microsecond
	s.perBid = 0
	s.perGrant = 0
	s.answers = func(n lease.NodeID) bool { return n%3 != 0 }
	if took := s.runUntil(shards / 4); took >= repeatEvery { // Eight in 27 have no dead candidate.
		t.Errorf("a quarter of the shards took %v", took)
	}
}

func TestNoCallWorksThroughTheWholeTable(t *testing.T) {
	const shards = 20 * sliceSize
	s := newStorm(4, shards)
	for s.leaderState.Leases() < shards {
		before := s.chooser.Progress(s.now).Unled
		s.turn()
		if found := s.chooser.Progress(s.now).Unled - before; found > sliceSize || s.now.Sub(0) == time.Millisecond && before > 0 {
			t.Fatalf("there were %d vacancies, and one turn found %d more", before, found)
		}
	}

	n := s.leaderState.Nodes()[0]
	s.leaderState.Propose(command(&pb.Call{Request: &pb.Call_Drain{Drain: &pb.DrainRequest{Node: n.Name}}}))
	s.leaderState.Apply(s.now, s.leaderState.TakeProposals()[0])
	want := 0
	for _, id := range n.Held {
		if s.chooser.mayPassOn(s.now, id) {
			want++
		}
	}
	if stranded := s.chooser.Drain(s.now, n); stranded > (len(n.Held)-want)/4 {
		t.Errorf("the drain has counted %d of %d stranded shards, though it is far from done", stranded, len(n.Held)-want)
	}
	for sounded := map[string]bool{}; len(sounded) < want; {
		before, questions := len(s.chooser.soundings.all), 0
		s.now = s.now.Add(time.Millisecond)
		s.chooser.TakeNotices(s.now, func(id lease.NodeID, notice *pb.Notice) {
			questions += len(notice.Canvass)
			for _, shard := range notice.Canvass {
				if id != n.ID {
					sounded[shard] = true
					s.chooser.Bid(s.now, s.leaderState.Node(id), []*pb.BidRequest_Bid{{Shard: shard, CanvassedAt: notice.Revision}})
				}
			}
		})
		if begun := len(s.chooser.soundings.all) - before; begun > sliceSize || questions == 0 || questions > 2*sliceSize+maxNamed {
			t.Fatalf("%d of %d shards had been sounded out, and one call began %d more and put %d questions", before, want, begun, questions)
		}
	}
	for s.chooser.turns.len() > 0 {
		s.now = s.now.Add(time.Millisecond)
		s.chooser.TakeNotices(s.now, func(lease.NodeID, *pb.Notice) {})
	}
	s.chooser.Drain(s.now, n)
	for asked := 0; asked < want; {
		before := asked
		for i := range s.chooser.handovers.open { // The holder has had its time.
			s.chooser.handovers.open[i].askedAt = s.now.Add(-repeatEvery)
		}
		s.chooser.followHandovers(s.now)
		s.chooser.TakeNotices(s.now, func(_ lease.NodeID, notice *pb.Notice) { asked += len(notice.Yield) })
		if asked == before || asked-before > sliceSize {
			t.Fatalf("%d of %d leases had been asked for, and one call asked for %d more", before, want, asked-before)
		}
	}
}

func TestVacanciesWithNoLiveCandidateSleepUntilOneIsBack(t *testing.T) {
	f := held(t)
	f.silent = []string{"n1", "n2", "n3"}
	f.run(2 * time.Second)
	f.release("a")
	f.run(time.Second)
	f.expect()
	if waiting := f.chooser.resting.len() + f.chooser.gathering.len() + f.chooser.walks.len(); waiting > 0 {
		t.Errorf("the leader still comes back to the shard: it is in %d queues", waiting)
	}
	f.silent = []string{"n1", "n3"}
	f.run(gatherTime + 3*tick)
	f.expect("n2 canvass a")
}

// However fast the leader is, a zone whose leases run out over a second does not cost a call for each shard.
func TestShardsThatFallVacantOneByOneShareTheirCalls(t *testing.T) {
	const nodes, shards = 3000, 600_000
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	f := newFailover(nodes, shards)
	f.fixedTurns = true
	f.runUntil(func() bool { return f.now.Sub(0) > 2*time.Second })
	f.kill(nodes / 3)
	f.runUntil(func() bool { return f.leaderState.Leases() < shards })
	began := f.now
	f.runUntil(func() bool { return f.now.Sub(began) > time.Second && f.leaderState.Leases() == shards })
	if filled := int(f.chooser.Progress(f.now).Filled); filled < shards/4 || f.calls > filled/3 || f.now.Sub(began) > 1500*time.Millisecond {
		t.Errorf("%d shards took %d calls and %v", filled, f.calls, f.now.Sub(began))
	}
}

func TestALongRoundTripWidensTheWindow(t *testing.T) {
	const shards = 200_000
	s := newStorm(1000, shards)
	s.perCall, s.perBid, s.perGrant, s.sync = 0, 0, 0, 150*time.Millisecond
	s.chooser.Confirmed(s.sync)
	if took := s.runUntil(shards); took > time.Second {
		t.Errorf("the shards took %v", took)
	}
}
