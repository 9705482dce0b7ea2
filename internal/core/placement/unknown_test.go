package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// These are the choices for which the record has been told too little.

var twoOfThree = &pb.Quorum{Members: []string{"n3", "n1", "n2"}, Copies: 2}

// declaring is a fleet in which some nodes have just begun to stand for "a", with a quorum of two in three.
func declaring(t *testing.T, nodes ...string) *fleet {
	f := newFleet(t)
	f.epochs = map[string]uint64{"n1": 0, "n2": 0, "n3": 0}
	f.stand(&pb.Candidacy{Shard: "a", Quorum: twoOfThree}, nodes...)
	return f
}

func (f *fleet) acceptLostHistory() {
	f.commit(&wire.Command{Kind: &wire.Command_AcceptLoss{AcceptLoss: &wire.AcceptLoss{Revision: 1000}}})
}

func TestAFirstChoiceWaitsForAllDeclaredMembersAndLogsTheirQuorum(t *testing.T) {
	f := declaring(t, "n2", "n3")
	f.waits("it waits for n1", 20*time.Second, mute, 5, 4)
	f.stand(&pb.Candidacy{Shard: "a", Quorum: twoOfThree}, "n1")
	f.goesTo("n1", time.Second, 9, 5, 4)
	if l := f.explain(); l.Quorum.GetCopies() != 2 || l.KnownPosition != 9 {
		t.Fatal(l)
	}
	f.store("n1", "n2", "n3")
	f.proveDead("n1")
	f.goesTo("n3", tick, mute, 10, 11)
}

func TestAFirstChoiceIsNotAuctionedPastItsDeclaredMembers(t *testing.T) {
	m := newMarket(declaring(t, "n2", "n3"), true)
	m.positions = map[string]int{"n2": 5, "n3": 4}
	m.ends("", 20*time.Second)
}

func TestANewShardOfEmptyReplicasStartsWithAMemberOff(t *testing.T) {
	f := declaring(t, "n1")
	f.waits("it waits for n2", 20*time.Second, 0)
	f.stand(&pb.Candidacy{Shard: "a", Quorum: twoOfThree}, "n2")
	f.goesTo("n1", time.Second, 0, 0)
	f.store("n1", "n2")
	f.answer(2*probeEvery, 200, 200)
	f.proveDead("n1")
	f.proveDead("n2")
	f.stand(&pb.Candidacy{Shard: "a", Quorum: twoOfThree}, "n3")
	f.waits("a holder had writes", 20*time.Second, mute, mute, 0)
}

func TestAQuorumThatOnlyAStandbyDeclaresIsARiskAndHoldsUpNoFailover(t *testing.T) {
	f := paired(t)
	f.stand(&pb.Candidacy{Shard: "a", Quorum: twoOfThree}, "n2")
	if why := f.explain().WhyAtRisk; !strings.Contains(why, "n2 declares a quorum of 2 of n1, n2, n3") {
		t.Errorf("the operator is told %q", why)
	}
	f.proveDead("n1")
	f.goesTo("n2", tick, mute, 5, 4)
}

func (f *fleet) asHolder(r *pb.QuorumRequest) *pb.QuorumRequest {
	l := f.explain()
	r.Node, r.Incarnation, r.Shards[0].Token = l.Holder, f.incarnation(l.Holder), l.Token
	return r
}

func TestAHolderMayNameAMemberThatHasYetToStand(t *testing.T) {
	f := paired(t)
	if f.set(f.quorumOf(2, "n1", "n2", "n9"), 10) == nil {
		t.Error("an operator's slip is taken")
	}
	if refusal := f.set(f.asHolder(f.quorumOf(2, "n1", "n2", "n9")), 10); refusal != nil || f.explain().WhyAtRisk == "" {
		t.Errorf("the refusal is {%v}, and the shard is {%v}", refusal, f.explain())
	}
}

func TestAQuorumDoesNotLoseItsHolderUnlessItNeedsACopyLess(t *testing.T) {
	f := synchronous(t)
	if refusal := f.set(f.asHolder(f.quorumOf(2, "n2", "n3", "n4")), 10); !strings.Contains(refusal.GetMessage(), "move the shard") {
		t.Errorf("the refusal is {%v}", refusal)
	}
	if refusal := f.set(f.quorumOf(1, "n2", "n3"), 10); refusal != nil {
		t.Error(refusal)
	}
}

func TestAnOperatorCannotRemoveAQuorumThatTheHolderDeclares(t *testing.T) {
	f := synchronous(t)
	f.stand(&pb.Candidacy{Shard: "a", Quorum: twoOfThree}, "n1")
	if f.set(f.quorumOf(0), 10) == nil {
		t.Error("it is removed")
	}
	if refusal := f.set(f.asHolder(f.quorumOf(0)), 10); refusal != nil {
		t.Error(refusal)
	}
}

func TestAStaleTokenIsRefusedThoughItAsksForTheQuorumInForce(t *testing.T) {
	f := synchronous(t)
	stale := f.asHolder(f.quorumOf(3, "n1", "n2", "n3"))
	f.expire()
	f.goesTo("n2", tick, 10, 20, 10)
	f.store("n2")
	if refusal := f.set(f.quorumOf(3, "n1", "n2", "n3"), mute, 20); refusal != nil {
		t.Fatal(refusal)
	}
	if refusal := f.set(stale); refusal.GetReason() != pb.Reason_STALE_TOKEN {
		t.Errorf("the refusal is {%v}", refusal)
	}
}

func TestNoReplicaWinsThatLacksTheLastKnownReign(t *testing.T) {
	for name, epoch := range map[string]func(*fleet) uint64{
		"an empty one":     func(*fleet) uint64 { return 0 },
		"a former primary": func(f *fleet) uint64 { return f.epochs["n1"] },
	} {
		t.Run(name, func(t *testing.T) {
			f := paired(t).failOver()
			f.answer(2*probeEvery, mute, 50, 50)
			f.proveDead("n2")
			f.proveDead("n3")
			f.restart("n1")
			f.epochs["n1"] = epoch(f)
			f.waits("catch up with epoch", time.Minute, 1000*min(1, int(f.epochs["n1"])))
			f.restart("n3")
			f.goesTo("n3", maxReturnWait, 0, mute, 1)
		})
	}
}

func TestTheReignThatAnAuctionBeginsIsLearntOnce(t *testing.T) {
	m := newMarket(paired(t).failOver(), true)
	m.positions = map[string]int{"n2": 9, "n3": 9}
	m.trade(2 * probeEvery)
	m.suspect("n2")
	m.trade(time.Second)
	m.expireAll("n2")
	m.ends("n3", time.Second)
	m.store("n3")
	if m.trade(2 * probeEvery); m.explain().KnownEpoch != m.explain().Token {
		t.Error(m.explain())
	}
	m.trade(2 * probeEvery)
	m.told = nil
	m.run(time.Minute)
	m.expect()
}

func TestAMemberWithoutATokenIsNoUnrestartedVote(t *testing.T) {
	for position, winner := range map[int]string{0: "n2", 15: ""} {
		m := doomed(t)
		m.epochs["n3"], m.positions = 0, map[string]int{"n2": 20, "n3": position}
		m.expireAll("n1")
		m.ends("", 10*time.Second)
		m.silent, m.positions["n1"] = nil, 19
		m.restart("n1")
		m.ends(winner, 10*time.Second)
	}
}

func TestDataWithoutATokenIsNotPassedOverIfItsNodeIsUnsure(t *testing.T) {
	f := paired(t).failOver()
	f.answer(2*probeEvery, mute, 50, 50)
	f.restart("n1")
	f.store("n1")
	f.epochs["n3"] = 0
	f.proveDead("n2")
	m := newMarket(f, true)
	m.positions, m.unsure = map[string]int{"n1": 10, "n3": 50}, map[string]uint64{"n3": 1}
	if m.ends("", 20*time.Second); !strings.Contains(m.explain().WhyUnled, "n3 has data and no token") {
		t.Error(m.explain())
	}
	m.unsure = nil
	m.ends("n1", time.Second)
}

func TestAReplicaOfAnotherShardGetsNoFirstGrant(t *testing.T) {
	m := newMarket(newFleet(t), true)
	m.acquire("n1", "A")
	m.epochs, m.positions = map[string]uint64{"n2": m.leaderState.Lease("A").Token}, map[string]int{"n2": 5}
	m.stand(&pb.Candidacy{Shard: "a"}, "n2")
	m.ends("", 5*time.Second)
	m.release("A")
	if m.ends("", 5*time.Second); !strings.Contains(m.explain().WhyUnled, "is of shard A") {
		t.Error(m.explain())
	}
	m.apply(pb.CallOf(&pb.RetireRequest{Shards: []string{"A"}, KeepMetadata: true}))
	m.ends("n2", time.Second)
}

func TestAPositionThatAReplicaHasPassedIsNotFinal(t *testing.T) {
	for position, winner := range map[int]string{30: "n2", 31: ""} {
		f := synchronous(t)
		f.proveDead("n3")
		f.stop(30)
		if got := f.answer(20*time.Second, mute, position); got != winner {
			t.Errorf("at %d the holder is %q", position, got)
		}
	}
}

func TestAFinalPositionOutlastsEveryCandidacy(t *testing.T) {
	for name, holderFirst := range map[string]bool{"the holder withdraws and then stops": false, "it stops first": true} {
		t.Run(name, func(t *testing.T) {
			f := paired(t)
			if !holderFirst {
				f.withdraw("n2")
				f.withdraw("n3")
			}
			f.withdraw("n1")
			f.send("n1", &pb.BidRequest_Bid{Position: 100, CanvassedAt: f.explain().Token, Last: true})
			f.commit()
			f.releaseAs(pb.ReleaseRequest_PLANNED)
			f.withdraw("n2")
			f.withdraw("n3")
			f.restart("n2")
			f.waits("catch up with position 100", time.Minute, mute, 49)
			f.goesTo("n2", time.Second, mute, 100)
		})
	}
}

func TestAfterAnAcceptedLossOfHistoryEveryReplicaMustAnswer(t *testing.T) {
	f := paired(t).failOver()
	f.restart("n1")
	f.run(time.Minute)
	f.proveDead("n2")
	f.acceptLostHistory()
	f.waits("it waits for n2", time.Minute, 5, mute, 5)
	f.restart("n2")
	f.goesTo("n2", time.Second, 5, 1000, 5)
}

func TestAHolderThatLeadsThroughAnAcceptedLossFailsOverAsUsual(t *testing.T) {
	f := paired(t).failOver()
	f.acceptLostHistory()
	f.answer(maxReturnWait, mute, 50, 50)
	f.proveDead("n2")
	f.goesTo("n3", tick, mute, mute, 50)
}

func TestAfterAnAcceptedLossOfHistoryBareNumbersMustAgree(t *testing.T) {
	for position, winner := range map[int]string{200: "n1", 150: ""} {
		f := held(t)
		f.bid("a", 1, 1, 1)
		f.commit()
		f.proveDead("n1")
		f.acceptLostHistory()
		f.restart("n1")
		f.stand(&pb.Candidacy{Shard: "a", Priority: 1}, "n1")
		if got := f.answer(time.Minute, 200, position, position); got != winner {
			t.Errorf("beside %d the holder is %q: %v", position, got, f.explain())
		}
	}
}

func TestAShardOfWhichALostHistoryNamesNoReplicaWaitsAWhileForOthers(t *testing.T) {
	f := newFleet(t)
	f.acceptLostHistory()
	f.run(time.Minute)
	f.epochs = map[string]uint64{"n1": 7, "n2": 7}
	f.stand(&pb.Candidacy{Shard: "a"}, "n1")
	f.waits("coming back", maxReturnWait/2, 5)
	f.stand(&pb.Candidacy{Shard: "a"}, "n2")
	f.goesTo("n2", maxReturnWait, 5, 1000)
}

func TestADrainFromBeforeVersion9StandsForAMark(t *testing.T) {
	f := held(t)
	f.leaderState.GoBy(wire.RulesAt(8))
	f.leaderState.NoteUpgrade(9)
	f.leaderState.GoBy(wire.Rules)
	f.drain("n3")
	f.proveDead("n1")
	f.waits("n3"+gaveUp, 20*time.Second, mute, 950, 1000)
}

func TestAShardWhoseNodesAreStoppedInAnUpgradeDoesNotPassForNew(t *testing.T) {
	for _, version := range []uint32{10, 11} {
		f := newFleet(t)
		f.leaderState.GoBy(wire.RulesOf9)
		f.acquire("n1", "a")
		f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2", "n3")
		for _, node := range []string{"n2", "n3", "n1"} {
			f.proveDead(node)
		}
		for to := uint32(10); to <= version; to++ {
			f.leaderState.NoteUpgrade(to)
			f.leaderState.GoBy(wire.RulesAt(to))
		}
		f.leaderState.Shard(f.leaderState.ShardNamed("a")).Ending = 0 // As after a restart of the servers.
		f.elect()
		f.restart("n2")
		f.restart("n3")
		if f.goesTo("n2", 20*time.Second, mute, 5, 4); !f.marked("n1") {
			t.Errorf("at version %d: %v", version, f.explain())
		}
	}
}

func TestAMoveThatAcceptsALossIsOutdatedByAGrant(t *testing.T) {
	f := paired(t)
	f.proveDead("n1")
	late := &pb.MoveRequest{Shard: "a", Node: "n3", AcceptLoss: new(true), IfNoneSince: new(f.leaderState.Revision())}
	f.goesTo("n2", tick, mute, 9, 1)
	f.leaderState.Propose(&wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(late)}})
	if a := f.leaderState.Apply(f.now, f.leaderState.TakeProposals()[0]); a.GetRefusal().GetReason() != pb.Reason_TOO_OLD {
		t.Errorf("the answer is {%v}", a)
	}
}

func TestARevokedHolderThatIsSlowToAnswerIsWaitedFor(t *testing.T) {
	f := paired(t)
	f.commit(&wire.Command{Kind: &wire.Command_Revoke{Revoke: &wire.Revoke{Node: "n1", Tokens: []uint64{f.explain().Token}}}})
	f.expire()
	f.waits("waits for n1", 10*time.Second, mute, 100, 100)
	f.goesTo("n1", time.Second, 1000, 100, 100)
}

func TestAMarkedStandbyIsNoSuccessorForAStop(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.withdraw("n3")
	if f.answer(2*probeEvery, 1000, 50); f.whyNotStop(1, "n2") == "" {
		t.Error("the holder may be stopped")
	}
	f.apply(pb.CallOf(&pb.RebuiltRequest{Node: "n1", IfNoneSince: new(f.leaderState.Revision())}))
	if why := f.whyNotStop(1, "n2"); why != "" {
		t.Error(why)
	}
}

func TestAHolderThatStandsAgainHasNotRestarted(t *testing.T) {
	f := synchronous(t)
	f.withdraw("n1")
	f.stand(&pb.Candidacy{Shard: "a"}, "n1")
	f.restart("n2")
	f.answer(3*probeEvery, 20, 20, 20)
	f.proveDead("n1")
	f.goesTo("n2", tick, mute, 21, 20)
}

func TestAQuestionThatNoEventHasRaisedIsAskedAllTheSame(t *testing.T) {
	f := synchronous(t)
	f.answer(3*probeEvery, 20, 20, 20)
	deaf := f.chooser
	f.elect()
	f.restart("n2")
	f.chooser, deaf.risks.current, f.told = deaf, false, nil
	if f.run(time.Second); !slices.Contains(f.told, "n1 canvass a") {
		t.Errorf("the notices are %v", f.told)
	}
}

func TestAStandbyIsNotToldToStopReceivingBeforeAFinalPosition(t *testing.T) {
	f := held(t)
	f.stop(100)
	notice := &pb.Notice{}
	if f.chooser.AddCanvass(notice, []string{"a"}); notice.Vacant != 0 {
		t.Error(notice)
	}
}

func TestANewNodeDoesNotInheritAForgottenHoldersRightToAZone(t *testing.T) {
	f := paired(t)
	f.apply(pb.CallOf(&pb.PolicyRequest{Policy: &pb.Policy{NeverZones: []string{"far"}}}))
	f.proveDead("n1")
	f.apply(pb.CallOf(&pb.RegisterRequest{Node: "n4", Zone: "far"}))
	f.stand(&pb.Candidacy{Shard: "a"}, "n4")
	s, n := f.leaderState.Shard(f.leaderState.ShardNamed("a")), f.leaderState.NodeNamed("n4")
	if s.LastHolder = n.ID; !f.chooser.forbidden(s, n.ID) { // Ids are used again only after thousands of nodes.
		t.Error("its zone does not count")
	}
}

func TestANodeThatGivesNoPositionDoesNotPassAFinalOne(t *testing.T) {
	f := paired(t)
	f.withdraw("n2")
	f.withdraw("n3")
	if f.stop(100); f.permits("a", "n2") {
		t.Error("it may acquire the shard")
	}
}
