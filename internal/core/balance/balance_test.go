package balance

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// lopsided is a fleet in which a holds so many shards, and b and c stand for them all.
func lopsided(t *testing.T, shards int) *fleet {
	f := newFleet(t, "a", "b", "c")
	f.add(shards, "a", "b", "c")
	return f
}

func TestNothingMovesUnaskedOrInADryRun(t *testing.T) {
	f := lopsided(t, 30)
	plan := f.plan()
	want := &pb.Balance{Nodes: 3, Leases: 30, Most: 30, LeastShare: 10, MostShare: 10, Uneven: 3, Moves: 20}
	if !proto.Equal(plan.Balance, want) || len(plan.Moves) != 20 || plan.Nodes[0].Name != "a" {
		t.Errorf("the plan is %v", plan)
	}
	f.run(time.Minute)
	f.expect(0, 30, 0, 0)
}

func TestASingleRunEnds(t *testing.T) {
	f := lopsided(t, 30)
	f.rebalance()
	f.expect(20, 10, 10, 10)
	f.add(9, "a", "b", "c")
	f.run(time.Minute)
	f.expect(20, 19, 10, 10)
}

func TestTheEndOfARunDoesNotEndALaterOne(t *testing.T) {
	f := lopsided(t, 3)
	f.ask(pb.RebalanceRequest_ONCE, 0)
	first := f.leaderState.Revision()
	f.ask(pb.RebalanceRequest_ONCE, 0)
	f.leaderState.Propose(&wire.Command{Kind: &wire.Command_Rebalanced{Rebalanced: &wire.Rebalanced{AskedAt: first}}})
	f.commit()
	if f.status().Once == nil {
		t.Error("the second run is off")
	}
}

func TestTheAutomaticModeLeavesLessThanATenthAlone(t *testing.T) {
	f := lopsided(t, 90)
	f.ask(pb.RebalanceRequest_AUTOMATIC, 0)
	f.run(time.Minute)
	f.expect(60, 30, 30, 30)
	f.add(3, "a", "b", "c")
	f.run(time.Minute)
	f.expect(60, 33, 30, 30)
	f.add(3, "a", "b", "c")
	f.run(time.Minute)
	f.expect(64, 32, 32, 32)
}

func TestStopping(t *testing.T) {
	f := lopsided(t, 30)
	f.ask(pb.RebalanceRequest_AUTOMATIC, 1)
	f.until("a shard has moved", func() bool { return f.status().Moved == 1 })
	f.ask(pb.RebalanceRequest_STOP, 0)
	f.run(time.Minute)
	if f.releases != 1 {
		t.Errorf("%d shards were released", f.releases)
	}
}

func TestANewLeaderCarriesOn(t *testing.T) {
	f := lopsided(t, 30)
	f.ask(pb.RebalanceRequest_ONCE, 10)
	f.until("some shards have moved", func() bool { return f.status().Moved == 5 })
	f.elect()
	f.until("the run ends", func() bool { return f.status().Once == nil })
	f.expect(20, 10, 10, 10)
}

// line is a fleet in which no single move helps: a can give only to b, and b only to c.
func line(t *testing.T) *fleet {
	f := newFleet(t, "a", "b", "c")
	f.add(3, "a", "b")
	f.add(2, "b", "c")
	f.add(1, "c")
	return f
}

func TestAChain(t *testing.T) {
	f := line(t)
	f.rebalance()
	f.expect(2, 2, 2, 2)
}

func TestAChainWhoseEndFailsIsNotBegun(t *testing.T) {
	f := line(t)
	f.nodes["c"].lag = time.Minute
	f.ask(pb.RebalanceRequest_AUTOMATIC, 0)
	f.run(10 * time.Minute)
	f.expect(0, 3, 2, 1)
	if tries := f.status().Abandoned; tries > 12 {
		t.Errorf("it was tried %d times", tries)
	}
}

func TestPriorityComesBeforeLoad(t *testing.T) {
	f := newFleet(t, "a", "b", "c")
	for _, shard := range f.add(4, "a", "b", "c") {
		f.stand("b", &pb.Candidacy{Shard: shard, Priority: 1})
		f.stand("c", &pb.Candidacy{Shard: shard, Priority: 2, Unfit: true})
	}
	f.rebalance()
	f.expect(4, 0, 4, 0)
}

func TestTwoNodesSwapShardsForTheirPriorities(t *testing.T) {
	f := newFleet(t, "a", "b")
	f.stand("b", &pb.Candidacy{Shard: f.add(1, "a")[0], Priority: 1})
	f.stand("a", &pb.Candidacy{Shard: f.add(1, "b")[0], Priority: 1})
	f.rebalance()
	f.expect(2, 1, 1)
}

func TestADrainedNodeIsGivenNothing(t *testing.T) {
	f := lopsided(t, 30)
	f.ask(pb.RebalanceRequest_ONCE, 0)
	f.until("there is a plan", func() bool { return f.status().Remaining > 0 })
	f.apply(pb.CallOf(&pb.DrainRequest{Node: "c"}))
	f.until("the run ends", func() bool { return f.status().Once == nil })
	f.expect(15, 15, 15, 0)
}

func TestAShardStaysWithAHolderThatCouldNotTakeItBack(t *testing.T) {
	f := newFleet(t, "a", "b")
	for _, shard := range []string{"x", "y"} {
		f.acquire("a", shard)
		f.stand("b", &pb.Candidacy{Shard: shard})
	}
	f.rebalance()
	f.expect(0, 2, 0)
}

func TestAReplicaIsGivenNothingUntilItHasCaughtUp(t *testing.T) {
	f := lopsided(t, 30)
	f.nodes["c"].lag = time.Second
	f.rebalance()
	if held := len(f.leaderState.NodeNamed("c").Held); held > 0 || f.status().Diverted > 0 {
		t.Fatalf("c holds %d, and the status is %v", held, f.status())
	}
	if b := f.plan().Balance; b.Even() || b.Stuck == 0 {
		t.Errorf("the balance is said to be %v", b)
	}
	f.nodes["c"].lag = 0
	f.rebalance()
	f.expect(f.releases, 10, 10, 10)
}

func TestAReplicaThatNeverCatchesUpLeavesTheOthersEven(t *testing.T) {
	f := newFleet(t, "a", "b", "c")
	f.add(30, "a", "b", "c")
	f.nodes["c"].lag = time.Minute
	f.rebalance()
	a, b := len(f.leaderState.NodeNamed("a").Held), len(f.leaderState.NodeNamed("b").Held)
	if a+b != 30 || b == 0 {
		t.Fatalf("a and b hold %d and %d, and should share all 30", a, b)
	}
	if a != b {
		t.Errorf("a holds %d, and b %d", a, b)
	}
}

func TestTheAutomaticModeRetriesWhatHasFailed(t *testing.T) {
	for node, fault := range map[string]replica{"a": {stubborn: true}, "c": {lag: time.Second}} {
		f := lopsided(t, 30)
		*f.nodes[node] = fault
		f.ask(pb.RebalanceRequest_AUTOMATIC, 0)
		f.run(5 * time.Minute)
		*f.nodes[node] = replica{}
		f.run(10 * time.Minute)
		f.expect(f.releases, 10, 10, 10)
	}
}

func TestNothingMovesWhoseHolderGivesNoPosition(t *testing.T) {
	f := lopsided(t, 3)
	f.nodes["a"].declines = true
	f.nodes["b"].lag = time.Minute
	f.nodes["c"].lag = time.Minute
	f.rebalance()
	f.expect(0, 3, 0, 0)
}

func TestARetiredShardStaysWithItsHolder(t *testing.T) {
	f := newFleet(t, "a", "b")
	f.apply(pb.CallOf(&pb.RetireRequest{Shards: f.add(4, "a", "b"), KeepMetadata: true}))
	f.rebalance()
	f.expect(0, 4, 0)
}

func TestNothingMovesWithoutAMark(t *testing.T) {
	f := newFleet(t, "a", "b")
	f.add(2, "a", "b")
	f.nodes["a"].declines = true
	f.rebalance()
	f.expect(0, 2, 0)
}

func TestAShardGoesBackIfItsTargetFailsOnceTheHolderHasYielded(t *testing.T) {
	for name, fail := range map[string]replica{"dies": {dead: true}, "declines": {declines: true}, "falls behind": {lag: time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, "a", "b", "c")
			f.add(1, "c")
			shard := f.add(1, "a", "b", "c")[0]
			f.add(1, "a")
			f.ask(pb.RebalanceRequest_ONCE, 0)
			f.until("a yields", func() bool { return f.releases == 1 })
			*f.nodes["b"] = fail
			f.run(1500 * time.Millisecond)
			if holder := f.leaderState.Lease(shard).Holder; holder != "a" || f.status().Diverted != 1 {
				t.Errorf("%q holds it, and the status is %v", holder, f.status())
			}
		})
	}
}

// A request to yield cannot be taken back, so the release may come when nobody remembers the move.
func TestAShardThatIsYieldedAfterItsMoveHasEndedGoesToNoReplicaThatIsBehind(t *testing.T) {
	for name, end := range map[string]func(*fleet){"an election": (*fleet).elect, "a slow holder": func(f *fleet) { f.run(yieldWithin + time.Second) }} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, "a", "b")
			shard := f.add(1, "a", "b")[0]
			f.add(1, "a")
			f.nodes["a"].stubborn = true
			f.ask(pb.RebalanceRequest_ONCE, 0)
			f.until("a is asked to yield", func() bool { return len(f.asked) > 0 })
			end(f)
			f.nodes["b"].lag = time.Second
			f.release(shard)
			f.run(time.Second)
			if holder := f.leaderState.Lease(shard).Holder; holder != "a" {
				t.Errorf("%q holds it, and only a has the last writes", holder)
			}
		})
	}
}

func TestAHolderIsNotTroubledForATargetThatHasJustDied(t *testing.T) {
	f := newFleet(t, "a", "b")
	f.add(4, "a", "b")
	f.run(calmAfter + time.Second)
	f.nodes["b"].dead = true
	f.rebalance()
	f.expect(0, 4, 0)
}

func TestAHolderThatWillNotYieldKeepsItsShards(t *testing.T) {
	f := lopsided(t, 3)
	f.nodes["a"].stubborn = true
	f.rebalance()
	f.expect(0, 3, 0, 0)
}

func TestAHolderThatWillNotYieldHoldsUpNoOtherMoves(t *testing.T) {
	f := newFleet(t, "a", "b", "c", "d")
	f.add(2, "a", "b")
	f.nodes["a"].stubborn = true
	f.ask(pb.RebalanceRequest_ONCE, 0)
	f.until("a is asked to yield", func() bool { return len(f.asked) > 0 })
	f.add(10, "c", "d")
	f.run(overdueAfter + 2*time.Second)
	f.expect(5, 2, 0, 5, 5)
}

func TestASlowHolderIsAskedForNoMoreThanItsSurplus(t *testing.T) {
	f := lopsided(t, 3)
	f.nodes["a"].stubborn = true
	f.ask(pb.RebalanceRequest_ONCE, 0)
	f.run(yieldWithin - time.Second)
	if status := f.status(); status.Once == nil || status.Balance.Even() {
		t.Errorf("while two moves are under way the status is %v", status)
	}
	f.nodes["a"].stubborn = false
	f.until("the run ends", func() bool { return f.status().Once == nil })
	f.expect(2, 1, 1, 1)
}

func TestTheRateIsBounded(t *testing.T) {
	f := lopsided(t, 300)
	f.ask(pb.RebalanceRequest_ONCE, 20)
	for range 20 {
		before := f.releases
		f.run(time.Second)
		if f.releases-before > 21 {
			t.Fatalf("%d were released in a second", f.releases-before)
		}
	}
	f.expect(200, 100, 100, 100)
}

func TestItStandsStill(t *testing.T) {
	for name, storm := range map[string]func(f *fleet, others []string){
		"while the leader is busy":        func(f *fleet, _ []string) { f.busy = true },
		"while many leases are to expire": func(f *fleet, _ []string) { f.nodes["d"].dead = true },
		"while many change hands": func(f *fleet, others []string) {
			for _, shard := range others {
				f.release(shard)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, "a", "b", "d")
			f.add(200, "a", "b")
			others := f.add(2*leastStorm, "d")
			f.ask(pb.RebalanceRequest_AUTOMATIC, 10)
			f.until("a shard has moved", func() bool { return f.status().Moved > 0 })
			storm(f, others)
			f.until("it pauses", func() bool { return strings.HasPrefix(f.status().Progress, "standing still") })
			f.run(100 * time.Millisecond)
			before := f.releases
			f.run(2 * time.Second)
			if f.releases != before {
				t.Errorf("%d more were released", f.releases-before)
			}
			f.busy, f.nodes["d"].dead = false, false
			f.run(time.Minute)
			f.expect(f.releases, 100, 100, 2*leastStorm)
		})
	}
}

func TestANodeInACrashLoopIsGivenNothing(t *testing.T) {
	f := newFleet(t, "a", "b")
	shards := f.add(4, "a", "b")
	f.ask(pb.RebalanceRequest_AUTOMATIC, 0)
	for range 30 {
		f.apply(pb.CallOf(&pb.RegisterRequest{Node: "b", IfNoneSince: new(f.leaderState.Revision())}))
		for _, shard := range shards {
			f.stand("b", &pb.Candidacy{Shard: shard})
		}
		f.run(2 * time.Second)
	}
	f.expect(0, 4, 0)
}

func TestANodeThatFlapsIsNotRefilledUntilItHasStayed(t *testing.T) {
	f := newFleet(t, "a", "b", "c", "d", "e", "f")
	f.add(24, "a", "b", "c", "d", "e", "f") // It has failed with some, so there must be others.
	f.ask(pb.RebalanceRequest_AUTOMATIC, 0)
	f.runWithExpiry(time.Minute)
	held := func() int { return len(f.leaderState.NodeNamed("b").Held) }
	flap := func() (lost int) {
		lost, f.nodes["b"].dead = held(), true
		f.runWithExpiry(15 * time.Second)
		f.nodes["b"].dead = false
		f.runWithExpiry(30 * time.Second)
		return lost
	}
	for i := range 20 { // For longer than flapWithin.
		if lost := flap(); (lost > 0) != (i < 2) {
			t.Fatalf("absence %d took down %d shards", i+1, lost)
		}
	}
	f.runWithExpiry(2 * time.Minute)
	if held() != 4 {
		t.Fatalf("after it has stayed, it holds %d", held())
	}
	flap()
	f.rebalance()
	if held() != 4 {
		t.Fatalf("at an operator's word, it holds %d", held())
	}
}

func TestAPreferredZoneComesAfterPriorityAndBeforeLoad(t *testing.T) {
	f := newFleet(t, "a", "b1", "b2")
	shards := f.add(9, "a", "b1", "b2")
	f.stand("a", &pb.Candidacy{Shard: shards[0], Priority: 1})
	f.apply(pb.CallOf(&pb.RebalanceRequest{Mode: pb.RebalanceRequest_AUTOMATIC, PreferZone: "zone-b"}))
	f.run(time.Minute)
	f.expect(8, 1, 4, 4)
	f.rebalance() // It takes the zone of the automatic mode.
	f.expect(8, 1, 4, 4)
}

func TestARequestThatIsRefusedChangesNothing(t *testing.T) {
	f := lopsided(t, 3)
	before := f.leaderState.Revision()
	f.apply(pb.CallOf(&pb.RebalanceRequest{Mode: pb.RebalanceRequest_AUTOMATIC, PreferZone: "zone-a"}))
	was := f.leaderState.Rebalancing()
	for want, r := range map[string]*pb.RebalanceRequest{
		`zone "zone-x"; the zones include zone-a, zone-b, zone-c`: {Mode: pb.RebalanceRequest_AUTOMATIC, PreferZone: "zone-x"},
		"would undo this run": {Mode: pb.RebalanceRequest_ONCE, PreferZone: "zone-b"},
		"has changed since":   {Mode: pb.RebalanceRequest_STOP, IfNoneSince: &before},
	} {
		f.leaderState.Propose(&wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(r)}})
		if refusal := f.leaderState.Apply(f.now, f.leaderState.TakeProposals()[0]).GetRefusal(); !strings.Contains(refusal.GetMessage(), want) || f.leaderState.Rebalancing() != was {
			t.Errorf("{%v} is answered %v, and leaves {%v}", r, refusal, f.leaderState.Rebalancing())
		}
	}
}

func TestATargetThatFailsAtEachPromotionIsTriedEverMoreRarely(t *testing.T) {
	f := newFleet(t, "a", "b")
	f.stand("b", &pb.Candidacy{Shard: f.add(1, "a")[0], Priority: 1})
	f.nodes["b"].sick = true
	f.ask(pb.RebalanceRequest_AUTOMATIC, 0)
	f.run(2 * time.Minute)
	f.expect(2, 1, 0) // While the failure is remembered, the holder is not troubled again.
	f.run(time.Hour)
	before := f.releases
	f.run(time.Hour)
	if before == 0 || f.releases-before > 4 {
		t.Errorf("%d leases were released in the first hour, and %d in the second", before, f.releases-before)
	}
}

func TestAPausedPrefixIsLeftAlone(t *testing.T) {
	f := lopsided(t, 30) // Of s1 to s30, eleven begin with s1.
	f.apply(pb.CallOf(&pb.PauseRequest{Prefix: "s1", Duration: durationpb.New(time.Hour)}))
	f.rebalance()
	f.expect(19, 11, 10, 9)
	if b := f.plan().Balance; b.Paused != 11 || !b.Even() {
		t.Errorf("the balance is said to be %v", b)
	}
	f.apply(pb.CallOf(&pb.DrainRequest{Node: "a"}))
	f.run(time.Second)
	f.expect(19, 11, 10, 9)
}
