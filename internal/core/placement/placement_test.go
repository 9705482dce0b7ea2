package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
)

const tick = 5 * time.Millisecond

// A fleet is the nodes n1 to n3 under one leader. They stay alive until they are silenced.
type fleet struct {
	notices     []*pb.Notice // The first and the latest.
	t           *testing.T
	now         mono.Instant
	leaderState *registry.LeaderState
	chooser     *Chooser
	silent      []string
	told        []string // Since the last expect.

	epochs      map[string]uint64 // By node, if the fleet gives them.
	maxLag      *uint64           // That of every candidacy which restart makes.
	canvassedAt uint64            // The revision of the last canvass.
}

func newFleet(t *testing.T) *fleet {
	f := &fleet{t: t, leaderState: registry.NewTable(&wire.Head{}).TakeOffice(0)}
	f.elect()
	for _, node := range []string{"n1", "n2", "n3"} {
		f.apply(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: node}}})
	}
	return f
}

// canvassed is a fleet in which all three stand for the shard "a", and have been asked for positions.
func canvassed(t *testing.T) *fleet {
	f := newFleet(t)
	f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2", "n3")
	f.run(gatherTime)
	f.expect("n1 canvass a", "n2 canvass a", "n3 canvass a")
	return f
}

// held is a fleet in which n1 holds "a", and all three stand for it.
func held(t *testing.T) *fleet {
	f := newFleet(t)
	f.acquire("n1", "a")
	f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2", "n3")
	return f
}

// lenient is held, with a max_lag that lets a replica which is a little behind take over from one that has had its tries.
func lenient(t *testing.T) *fleet {
	f := held(t)
	f.maxLag = new(uint64(10))
	f.stand(&pb.Candidacy{Shard: "a", MaxLag: f.maxLag}, "n1", "n2", "n3")
	f.apply(pb.CallOf(&pb.PolicyRequest{Policy: &pb.Policy{Ordered: true}}))
	return f
}

func (f *fleet) elect() {
	f.chooser = New(f.now, f.leaderState, func(lease.NodeID) bool { return true })
}

func (f *fleet) apply(c *pb.Call, choices ...*wire.Choice) {
	f.t.Helper()
	cmd := &wire.Command{Kind: &wire.Command_Call{Call: c}}
	if len(choices) > 0 {
		cmd.Choices = choices
	}
	f.leaderState.Propose(cmd)
	for _, cmd := range f.leaderState.TakeProposals() {
		if refusal := f.leaderState.Apply(f.now, cmd).GetRefusal(); refusal != nil {
			f.t.Fatal(refusal)
		}
	}
	f.chooser.Changed(f.now, f.leaderState.TakeChanges())
}

func (f *fleet) incarnation(node string) uint64 { return f.leaderState.NodeNamed(node).Incarnation }

func (f *fleet) stand(c *pb.Candidacy, nodes ...string) {
	for _, node := range nodes {
		f.apply(&pb.Call{Request: &pb.Call_Stand{Stand: &pb.StandRequest{Node: node, Incarnation: f.incarnation(node), Candidacies: []*pb.Candidacy{c}}}})
	}
}

func (f *fleet) acquire(node, shard string) {
	_, choices := f.chooser.Permits(f.now, []lease.ShardID{f.leaderState.ShardNamed(shard)}, f.leaderState.NodeNamed(node).ID)
	f.apply(pb.CallOf(&pb.AcquireRequest{Shard: shard, Node: node, Incarnation: f.incarnation(node), Ttl: durationpb.New(pb.MaxTTL)}), choices...)
}

func (f *fleet) release(shard string) {
	l := f.leaderState.Lease(shard)
	f.apply(&pb.Call{Request: &pb.Call_Release{Release: &pb.ReleaseRequest{Shard: shard, Token: l.Token, Node: l.Holder, Incarnation: f.incarnation(l.Holder)}}})
}

// bid answers for n1, n2 and so on, with these positions.
func (f *fleet) bid(shard string, positions ...uint64) {
	for i, position := range positions {
		f.chooser.Bid(f.now, f.leaderState.Nodes()[i], []*pb.BidRequest_Bid{{Shard: shard, Position: position, CanvassedAt: f.leaderState.Revision()}})
	}
}

func (f *fleet) permits(shard, node string) bool {
	return f.chooser.permits(f.now, f.leaderState.ShardNamed(shard), f.leaderState.NodeNamed(node).ID)
}

func (f *fleet) decline(node, shard string) {
	f.chooser.Bid(f.now, f.leaderState.NodeNamed(node), []*pb.BidRequest_Bid{{Shard: shard, Decline: true, CanvassedAt: f.leaderState.Revision()}})
}

func (f *fleet) run(d time.Duration) {
	for end := f.now.Add(d); f.now < end; {
		f.now = f.now.Add(tick)
		for _, n := range f.leaderState.Nodes() {
			if !slices.Contains(f.silent, n.Name) {
				f.leaderState.Renew(f.now, &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: &pb.HeartbeatRequest{Node: n.Name, Incarnation: n.Incarnation}}})
			}
		}
		f.chooser.Tick(f.now)
		f.takeNotices()
	}
}

func (f *fleet) takeNotices() {
	f.chooser.TakeNotices(f.now, func(id lease.NodeID, n *pb.Notice) {
		name := f.leaderState.Node(id).Name
		f.notices = append(f.notices[:min(len(f.notices), 1)], proto.CloneOf(n))
		for _, shard := range n.Canvass {
			f.told = append(f.told, name+" canvass "+shard)
			f.canvassedAt = n.Revision
		}
		for _, shard := range n.Invite {
			f.told = append(f.told, name+" invite "+shard)
		}
		if len(n.Yield) > 0 {
			f.told = append(f.told, fmt.Sprintf("%s yield %d", name, len(slices.Compact(n.Yield))))
		}
	})
}

// expect takes the notices since the last call. It does not count repeats.
func (f *fleet) expect(want ...string) {
	f.t.Helper()
	f.commit()
	f.expectNow(want...)
}

// expectNow is expect, with nothing committed first.
func (f *fleet) expectNow(want ...string) {
	f.t.Helper()
	f.takeNotices()
	got := slices.Compact(slices.Sorted(slices.Values(f.told)))
	f.told = nil
	if !slices.Equal(got, want) {
		f.t.Fatalf("the notices are [%s], want [%s]", strings.Join(got, ", "), strings.Join(want, ", "))
	}
}

func TestTheFirstCandidateDoesNotWinByStartingFirst(t *testing.T) {
	f := newFleet(t)
	f.stand(&pb.Candidacy{Shard: "a"}, "n1")
	f.run(gatherTime - tick)
	f.expect()
	f.stand(&pb.Candidacy{Shard: "a"}, "n2")
	f.run(tick)
	f.expect("n1 canvass a", "n2 canvass a")
}

func TestNobodyIsInvitedUntilAllHaveBid(t *testing.T) {
	f := canvassed(t)
	f.bid("a", 5, 9)
	f.expect()
	f.bid("a", 5, 9, 7)
	f.expect("n2 invite a")
	if f.permits("a", "n1") || !f.permits("a", "n2") {
		t.Error("the shard is not kept for the node that was invited")
	}
	if f.acquire("n2", "a"); f.chooser.Progress(f.now).Unled != 0 {
		t.Error("the shard still counts as unled")
	}
}

func TestABidForAnEarlierVacancyDoesNotCount(t *testing.T) {
	f := canvassed(t)
	first := f.canvassedAt
	bid := func(position, canvassedAt uint64) {
		f.chooser.Bid(f.now, f.leaderState.NodeNamed("n3"), []*pb.BidRequest_Bid{{Shard: "a", Position: position, CanvassedAt: canvassedAt}})
	}
	f.bid("a", 3, 2)
	bid(1, first)
	f.expect("n1 invite a")
	f.acquire("n1", "a")
	f.release("a")
	f.expect("n1 canvass a", "n2 canvass a", "n3 canvass a")
	bid(1, first) // A copy that was delayed.
	bid(1, 0)
	f.chooser.Bid(f.now, f.leaderState.NodeNamed("n3"), []*pb.BidRequest_Bid{{Shard: "a", Decline: true, CanvassedAt: first}})
	f.bid("a", 9, 8)
	f.expect()
	bid(9, f.canvassedAt)
	f.expect("n3 invite a")
}

func TestANodeWithNoPositionsNeedNotDateItsBids(t *testing.T) {
	f := canvassed(t)
	undated := func(node string, decline bool) {
		r := &pb.BidRequest{Node: node, Incarnation: 1, Bids: []*pb.BidRequest_Bid{{Shard: "a", Decline: decline}}}
		if refusal := pb.CallOf(r).Validate(); refusal != nil {
			t.Fatal(refusal)
		}
		f.chooser.Bid(f.now, f.leaderState.NodeNamed(node), r.Bids)
	}
	f.bid("a", 0, 1)
	undated("n3", true) // It may be a late copy, from when the node could not lead.
	f.expect()
	undated("n3", false)
	f.expect("n2 invite a")
}

func TestPositionThenPriorityThenLoad(t *testing.T) {
	for _, c := range []struct {
		positions []uint64
		favoured  string
		want      string
	}{
		{[]uint64{9, 5, 5}, "n2", "n1"},
		{[]uint64{5, 5, 5}, "n2", "n2"},
		{[]uint64{5, 5, 5}, "", "n3"},
	} {
		f := canvassed(t)
		f.acquire("n1", "x")
		f.acquire("n2", "y")
		f.stand(&pb.Candidacy{Shard: "a", Priority: 1}, strings.Fields(c.favoured)...)
		f.bid("a", c.positions...)
		f.expect(c.want + " invite a")
	}
}

func TestOpenInvitationsCountAsLoad(t *testing.T) {
	f := newFleet(t)
	f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2")
	f.stand(&pb.Candidacy{Shard: "b"}, "n1", "n2")
	f.run(gatherTime)
	f.expect("n1 canvass a", "n1 canvass b", "n2 canvass a", "n2 canvass b")
	f.bid("a", 0, 0)
	f.bid("b", 0, 0)
	f.expect("n1 invite a", "n2 invite b")
}

func TestAnInvitationPassesOn(t *testing.T) {
	f := canvassed(t)
	f.bid("a", 8, 8, 8)
	f.expect("n1 invite a")
	f.decline("n1", "a")
	f.expect("n2 invite a")
	for range timesTold - 1 {
		f.run(repeatEvery)
		f.expect("n2 invite a") // Repeated, in case it was lost.
	}
	f.run(repeatEvery)
	f.expect("n3 invite a")
	if !f.permits("a", "n2") || f.permits("a", "n1") {
		t.Error("an accept that comes late should still win, unless its node has declined")
	}
	f.decline("n3", "a")
	f.expect("n1 canvass a", "n2 invite a", "n3 canvass a") // With nobody left, all are asked again.
}

func TestTheDeadAndTheUnfitAreNotWaitedFor(t *testing.T) {
	for name, disqualify := range map[string]func(*fleet){
		"dead":  func(f *fleet) { f.silent = []string{"n3"}; f.run(2 * time.Second) },
		"unfit": func(f *fleet) { f.stand(&pb.Candidacy{Shard: "a", Unfit: true}, "n3") },
	} {
		t.Run(name, func(t *testing.T) {
			f := held(t)
			disqualify(f)
			f.release("a")
			f.expect("n1 canvass a", "n2 canvass a")
			f.bid("a", 5, 5)
			f.expect("n2 invite a") // And not n1, which has just given it up.
		})
	}
}

func TestACanvassStopsWaitingForANodeThatFallsSilent(t *testing.T) {
	f := held(t)
	f.silent = []string{"n3"}
	f.run(time.Second - 10*tick)
	f.release("a")
	f.expect("n1 canvass a", "n2 canvass a", "n3 canvass a")
	f.bid("a", 9, 5)
	f.run(20 * tick)
	f.expect("n1 invite a")
}

func TestAShardWithNoLiveCandidateGoesToWhoeverAsks(t *testing.T) {
	f := newFleet(t)
	f.stand(&pb.Candidacy{Shard: "a"}, "n1")
	if f.permits("a", "n2") || !f.permits("b", "n2") {
		t.Error("only the shard with a candidate should be reserved")
	}
	f.silent = []string{"n1"}
	if f.run(2 * time.Second); !f.permits("a", "n2") {
		t.Error("the shard is reserved for a dead node")
	}
}

func TestANewLeaderAsksForPositionsAgain(t *testing.T) {
	f := canvassed(t)
	f.bid("a", 1, 2, 3)
	f.elect()
	f.expect("n1 canvass a", "n2 canvass a", "n3 canvass a")
}

func TestANodeOnANewSessionIsToldAgainAtOnce(t *testing.T) {
	f := canvassed(t)
	f.bid("a", 1)
	for _, n := range f.leaderState.Nodes()[:2] {
		f.chooser.Rerouted(n.ID)
	}
	f.expect("n2 canvass a")
}

func TestANodeThatKeepsChangingSessionsCostsLittleAndIsPassedOver(t *testing.T) {
	f := canvassed(t)
	f.bid("a", 9, 9, 7)
	for !slices.Contains(f.told, "n2 invite a") {
		if len(f.told) > 2*timesTold {
			t.Fatalf("the notices are %v, and n2 is still not invited", f.told)
		}
		f.chooser.Rerouted(f.leaderState.NodeNamed("n1").ID)
		f.run(tick)
	}
}

func TestManyChangesOfSessionCostOneWalk(t *testing.T) {
	f := canvassed(t)
	for range 1000 {
		f.chooser.Rerouted(f.leaderState.NodeNamed("n1").ID)
	}
	if reroutes := f.chooser.reroutes.len(); reroutes != 1 {
		t.Errorf("%d changes are queued", reroutes)
	}
	f.chooser.followReroutes(f.now)
	if walks := f.chooser.walks.len(); walks != 1 {
		t.Errorf("%d walks are queued", walks)
	}
}

func TestAMoveOutlivesAnElectionAndBeatsEveryEqual(t *testing.T) {
	f := held(t)
	f.apply(&pb.Call{Request: &pb.Call_Move{Move: &pb.MoveRequest{Shard: "a", Node: "n3"}}})
	f.expect("n1 yield 1")
	f.elect()
	f.expect("n1 yield 1")
	f.release("a")
	f.expect("n1 canvass a", "n2 canvass a", "n3 canvass a")
	f.bid("a", 9, 9, 9)
	f.expect("n3 invite a")
}

func TestAMoveEndsWithAHolderThatDidNotYield(t *testing.T) {
	command := func(f *fleet, cmd *wire.Command) {
		f.leaderState.Propose(cmd)
		f.leaderState.Apply(f.now, f.leaderState.TakeProposals()[0])
		f.chooser.Changed(f.now, f.leaderState.TakeChanges())
	}
	tokens := func(f *fleet) []uint64 { return []uint64{f.leaderState.Lease("a").Token} }
	expire := func(f *fleet) {
		command(f, &wire.Command{Kind: &wire.Command_Expire{Expire: &wire.Expire{Node: "n1", Tokens: tokens(f)}}})
	}
	revoke := func(late bool) func(*fleet) {
		return func(f *fleet) {
			command(f, &wire.Command{Kind: &wire.Command_Revoke{Revoke: &wire.Revoke{Node: "n1", Tokens: tokens(f), Late: late}}})
			expire(f)
		}
	}
	die := func(f *fleet) {
		f.apply(pb.CallOf(&pb.DeregisterRequest{Node: "n1", Incarnation: f.incarnation("n1"), Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}}))
	}
	for name, c := range map[string]struct {
		end  func(*fleet)
		want string
	}{"expired": {expire, "n2"}, "dead": {die, "n2"}, "late": {revoke(true), "n2"}, "revoked by the operator": {revoke(false), "n2"},
		"expired, with the loss accepted": {func(f *fleet) { f.moveAccepting("n3", true); expire(f) }, "n2"},
		"revoked, with the loss accepted": {func(f *fleet) { f.moveAccepting("n3", true); revoke(false)(f) }, "n3"}} {
		t.Run(name, func(t *testing.T) {
			f := held(t)
			f.apply(pb.CallOf(&pb.MoveRequest{Shard: "a", Node: "n3"}))
			c.end(f)
			f.takeNotices()
			f.bid("a", 0, 1000, 5)
			if f.takeNotices(); !f.permits("a", c.want) {
				t.Errorf("the notices are %v, want %s to be invited", f.told, c.want)
			}
		})
	}
}

func TestAMoveThatOutlivedItsHolderUnderFormat5SkipsNoCanvass(t *testing.T) {
	f := held(t)
	f.leaderState.GoBy(0)
	f.silent = []string{"n1"}
	f.apply(pb.CallOf(&pb.MoveRequest{Shard: "a", Node: "n3"}))
	f.apply(pb.CallOf(&pb.DeregisterRequest{Node: "n1", Incarnation: f.incarnation("n1"), Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}}))
	f.leaderState.GoBy(wire.Rules)
	f.elect()
	f.run(gatherTime + tick)
	f.bid("a", 0, 1000, 5)
	if f.takeNotices(); f.permits("a", "n3") || !f.permits("a", "n2") {
		t.Errorf("the notices are %v, want n2 to be invited", f.told)
	}
}

// drainedInVain has the drained n1 yield "a", and get it back since the others decline.
func (f *fleet) drainedInVain() {
	f.t.Helper()
	f.seemWilling("n2")
	f.expect("n1 yield 1")
	f.release("a")
	if !f.chooser.node(f.leaderState.NodeNamed("n1").ID).positioned { // Otherwise it is asked at once, since it may be ahead.
		f.expect("n2 canvass a", "n3 canvass a")
		f.decline("n2", "a")
		f.decline("n3", "a")
		f.run(retryAfter + gatherTime + 2*tick)
	}
	f.expect("n1 canvass a", "n2 canvass a", "n3 canvass a")
	f.bid("a", 9)
	f.decline("n2", "a")
	f.decline("n3", "a")
	f.expect("n1 invite a")
	if !f.permits("a", "n1") {
		f.t.Fatal("the last resort may not have the shard")
	}
	f.acquire("n1", "a")
}

func TestAShardThatTheOthersDeclineGoesBackToItsDrainedHolderForEverLonger(t *testing.T) {
	f := held(t)
	f.apply(pb.CallOf(&pb.DrainRequest{Node: "n1"}))
	f.run(tick)
	for _, respite := range []time.Duration{minRespite, 2 * minRespite} {
		f.drainedInVain()
		if stranded := f.chooser.Drain(f.now, f.leaderState.NodeNamed("n1")); stranded != 1 {
			t.Errorf("%d leases are stranded, want 1", stranded)
		}
		if f.run(respite - tick); slices.Contains(f.told, "n1 yield 1") {
			t.Fatalf("it is asked again within %v", respite)
		}
		f.told = nil
		f.run(repeatEvery + tick)
	}
	f.drainedInVain()
	f.apply(pb.CallOf(&pb.RegisterRequest{Node: "n4"}))
	f.stand(&pb.Candidacy{Shard: "a"}, "n4")
	f.run(repeatEvery + tick)
	f.seemWilling("n4")
	f.expect("n1 yield 1")
}

// seemWilling has a node make an offer, if the others are being sounded out.
func (f *fleet) seemWilling(node string) {
	if slices.Contains(f.told, node+" canvass a") {
		f.told = nil
		f.send(node, &pb.BidRequest_Bid{Position: 9})
		f.run(tick)
	}
}

func TestADrainedCandidateIsTheLastResortIfTheOthersAreDead(t *testing.T) {
	f := held(t)
	f.apply(pb.CallOf(&pb.DrainRequest{Node: "n1"}))
	f.silent = []string{"n2", "n3"}
	f.run(2 * time.Second)
	f.told = nil
	f.release("a")
	f.expect("n1 canvass a")
	f.bid("a", 1)
	f.expect("n1 invite a")
}

// yielded is a fleet in which n1 had acquired "a", and has released it for a drain. Only n2 stands for it.
func yielded(t *testing.T) *fleet {
	f := newFleet(t)
	f.acquire("n1", "a")
	f.stand(&pb.Candidacy{Shard: "a"}, "n2")
	f.apply(pb.CallOf(&pb.DrainRequest{Node: "n1"}))
	f.run(tick)
	f.expect("n1 yield 1")
	f.release("a")
	f.expect("n2 canvass a")
	return f
}

func TestADrainLeavesNoAcquiredShardUnled(t *testing.T) {
	f := yielded(t)
	if f.decline("n2", "a"); !f.permits("a", "n1") {
		t.Errorf("the shard is kept for a candidate that declines")
	}
	if f.elect(); f.unsettled("n1") == 0 {
		t.Errorf("a new leader takes the drain to be over")
	}
	f.expect("n2 canvass a")
	if f.decline("n2", "a"); !f.permits("a", "n1") || f.permits("a", "n3") {
		t.Errorf("a new leader does not keep the shard for the node that left it")
	}
	f.acquire("n1", "a")
	f.run(minRespite - tick)
	f.expect()
}

func TestADrainThatFollowsAnUndoOffersAShardThatHadComeBack(t *testing.T) {
	f := yielded(t)
	f.decline("n2", "a")
	f.acquire("n1", "a")
	drain := func(undo bool) (stranded int) {
		f.apply(pb.CallOf(&pb.DrainRequest{Node: "n1", Undo: undo}))
		return f.chooser.Drain(f.now, f.leaderState.NodeNamed("n1"))
	}
	if drain(false) != 1 {
		t.Error("a drain that is only repeated costs another failover")
	}
	f.expect()
	drain(true)
	if drain(false) != 0 {
		t.Error("the shard is said to be stranded")
	}
	f.expect("n1 yield 1")
}

func TestAShardGoesBackToADrainedAcquirerOnlyAsTheLastResort(t *testing.T) {
	f := yielded(t)
	if f.permits("a", "n1") {
		t.Error("it need not wait for the canvass")
	}
	f.decline("n2", "a")
	f.run(retryAfter + gatherTime + tick)
	f.expect("n2 canvass a")
	f.bid("a", 0, 1)
	if f.expect("n2 invite a"); f.permits("a", "n1") {
		t.Error("it goes before a candidate that has become willing")
	}
}

func TestAnInvitationDoesNotOvertakeADrain(t *testing.T) {
	f := canvassed(t)
	f.bid("a", 9, 8, 7)
	f.expect("n1 invite a")
	f.leaderState.Propose(&wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(&pb.DrainRequest{Node: "n1"})}})
	if f.permits("a", "n1") {
		t.Error("it would be granted the shard after its drain had been answered")
	}
}

func TestNobodyYieldsToADeadSuccessor(t *testing.T) {
	f := held(t)
	f.apply(&pb.Call{Request: &pb.Call_Move{Move: &pb.MoveRequest{Shard: "a", Node: "n3"}}})
	f.silent = []string{"n3"}
	f.run(2 * time.Second)
	f.expect("n1 yield 1")
	f.run(2 * time.Second)
	f.expect()
}

func TestADrainedNodeKeepsWhatNobodyElseCanTake(t *testing.T) {
	f := held(t)
	f.acquire("n1", "lonely")
	f.apply(&pb.Call{Request: &pb.Call_Drain{Drain: &pb.DrainRequest{Node: "n1"}}})
	if stranded := f.chooser.Drain(f.now, f.leaderState.NodeNamed("n1")); stranded != 1 {
		t.Errorf("%d leases are stranded, want 1", stranded)
	}
	f.expect("n1 yield 1")
}

func TestAShardYieldedToNodesThatAreThenDrainedIsLedAgain(t *testing.T) {
	f := held(t)
	for _, node := range []string{"n1", "n2", "n3"} {
		f.apply(&pb.Call{Request: &pb.Call_Drain{Drain: &pb.DrainRequest{Node: node}}})
		f.chooser.Drain(f.now, f.leaderState.NodeNamed(node))
		f.takeNotices()
	}
	f.expect("n1 yield 1")
	f.release("a")
	f.expect("n1 canvass a", "n2 canvass a", "n3 canvass a")
	f.bid("a", 0, 9, 5)
	f.expect("n2 invite a")
	f.acquire("n2", "a")
	f.run(2 * repeatEvery)
	f.expect() // It is stranded there, and is not passed round.
}

func TestAReturningFleetIsGatheredToo(t *testing.T) {
	f := canvassed(t)
	f.silent = []string{"n1", "n2", "n3"}
	f.run(2 * time.Second)
	f.told = nil
	f.silent = []string{"n2", "n3"}
	f.run(gatherTime - tick)
	f.expect()
	f.silent = []string{"n3"}
	f.run(2 * tick)
	f.expect("n1 canvass a", "n2 canvass a")
}

func TestCandidatesThatIgnoreTheirNoticesReserveNothing(t *testing.T) {
	const toPassOver = (timesTold + 1) * repeatEvery
	f := newFleet(t)
	f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2")
	f.stand(&pb.Candidacy{Shard: "b"}, "n1", "n2")
	f.run(gatherTime)
	if f.permits("a", "n3") {
		t.Fatal("a stranger may have the shard before its candidates have had their time")
	}
	f.decline("n2", "b")
	f.run(toPassOver)
	if !f.permits("a", "n1") || !f.permits("a", "n3") {
		t.Error("the shard is still reserved")
	}
	if f.permits("b", "n3") {
		t.Error("a stranger may have a shard for which a candidate does answer")
	}
	f.bid("a", 5)
	if f.permits("a", "n3") {
		t.Error("a stranger may have the shard although a candidate has now bid")
	}
}

func (f *fleet) unsettled(node string) int {
	unled, _ := f.chooser.Unsettled(f.now, f.leaderState.NodeNamed(node))
	return unled
}
