package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
)

// In place of a position, these say that a node declines, or says nothing.
const declines, mute = -1, -2

// answer has n1, n2 and n3 answer like this for a time, or until one may have "a". That one is granted it.
func (f *fleet) answer(lasts time.Duration, positions ...int) (holder string) {
	for end := f.now.Add(lasts); f.now < end; f.run(tick) {
		for i, position := range positions {
			if position != mute {
				f.send(f.leaderState.Nodes()[i].Name, &pb.BidRequest_Bid{Position: uint64(max(0, position)), Decline: position == declines})
			}
		}
		f.commit()
		for i, position := range positions {
			if n := f.leaderState.Nodes()[i]; position >= 0 && f.permits("a", n.Name) {
				f.acquire(n.Name, "a")
				return n.Name
			}
		}
	}
	return ""
}

// send fills in the shard "a", the date of a bid that has none, and the node's epoch if it has one.
func (f *fleet) send(node string, b *pb.BidRequest_Bid) {
	if epoch, gives := f.epochs[node]; gives && !b.Decline {
		b.Epoch = &epoch
	}
	if b.Shard = "a"; b.CanvassedAt == 0 {
		b.CanvassedAt = f.leaderState.Revision()
	}
	f.chooser.Bid(f.now, f.leaderState.NodeNamed(node), []*pb.BidRequest_Bid{b})
}

// waits requires that nobody gets "a" for a time, and that the reason has these words.
func (f *fleet) waits(because string, lasts time.Duration, positions ...int) {
	f.t.Helper()
	if f.answer(lasts, positions...) != "" || !strings.Contains(f.explain().WhyUnled, because) {
		f.t.Fatalf("at %v, want a wait because of %q: %v", f.now.Sub(0), because, f.explain())
	}
}

func (f *fleet) goesTo(node string, within time.Duration, positions ...int) {
	f.t.Helper()
	if f.answer(within, positions...) != node {
		f.t.Fatalf("at %v, want %s to be chosen: %v", f.now.Sub(0), node, f.explain())
	}
}

// stop has the holder withdraw from everything, perhaps give its last position, and release with no reason.
func (f *fleet) stop(last ...uint64) {
	l := f.explain()
	f.apply(pb.CallOf(&pb.StandRequest{Node: l.Holder, Incarnation: f.incarnation(l.Holder), WithdrawAll: true, RequestId: 1}))
	for _, position := range last {
		f.send(l.Holder, &pb.BidRequest_Bid{Position: position, CanvassedAt: l.Token, Last: true})
		f.commit()
	}
	f.release("a")
}

func (f *fleet) move(node string)  { f.moveAccepting(node, false) }
func (f *fleet) drain(node string) { f.apply(pb.CallOf(&pb.DrainRequest{Node: node})); f.run(tick) }
func (f *fleet) pause() {
	f.apply(pb.CallOf(&pb.PauseRequest{Prefix: "a", Duration: durationpb.New(time.Hour)}))
}

func TestALiveCandidateThatMayBeAheadIsWaitedForUntilItAnswersOrDies(t *testing.T) {
	for _, dies := range []bool{false, true} {
		f := canvassed(t)
		f.waits("waits for n3", time.Minute, 5, 4, mute)
		if dies {
			f.silent = []string{"n3"}
			f.goesTo("n1", 2*time.Second, 5, 4, mute)
		} else {
			f.goesTo("n3", tick, 5, 4, 9)
		}
	}
}

func TestOffersAreKeptUpToDateDuringALongWait(t *testing.T) {
	f := canvassed(t)
	f.waits("n3", 5*time.Second, 5, 4, mute)
	f.waits("n3", 2*time.Second, 5, 20, mute)
	f.goesTo("n2", tick, 5, 20, 9)
}

func TestNobodyWaitsForASilentCandidateWhereReplicasCannotLag(t *testing.T) {
	f := canvassed(t)
	f.chooser.Bid(f.now, f.leaderState.NodeNamed("n1"), []*pb.BidRequest_Bid{{Shard: "a"}})
	if f.run((timesTold + 1) * repeatEvery); !f.permits("a", "n1") {
		t.Error(f.explain())
	}
}

func TestTheFurthestKeepsItsInvitationWhileItLives(t *testing.T) {
	f := canvassed(t)
	f.bid("a", 9, 8, 7)
	f.waits("waits for n1", time.Minute, mute, 8, 7)
	if !f.permits("a", "n1") {
		t.Error("its accept comes too late")
	}
}

func TestAStandbyThatDeclinesCountsAsDownOnlyAfterSomeSeconds(t *testing.T) {
	for want, position := range map[string]int{"n2": 8, "n3": declines} {
		f := held(t)
		f.proveDead("n1")
		f.waits("n2, which declines", timing.ReplicaWait, mute, declines, 1)
		f.goesTo(want, time.Second, mute, position, 1)
	}
}

func TestAHolderThatHasFailedIsNotWaitedForLongThoughItsPositionHangs(t *testing.T) {
	f := held(t)
	f.release("a")
	f.goesTo("n2", 3*time.Second, mute, 8, 1)
}

func TestAStandbyThatIsRestartingIsWaitedFor(t *testing.T) {
	f := held(t)
	f.run(time.Minute)
	f.apply(pb.CallOf(&pb.RegisterRequest{Node: "n2", IfNoneSince: new(f.leaderState.Revision())}))
	f.proveDead("n1")
	f.waits("n2, which is coming back", 8*time.Second, mute, mute, 1)
	f.stand(&pb.Candidacy{Shard: "a"}, "n2")
	f.goesTo("n2", time.Second, mute, 8, 1)
}

func TestPlannedWorkEndsAtNoReplicaThatIsBehind(t *testing.T) {
	for name, plan := range map[string]func(*fleet){"drain": func(f *fleet) { f.drain("n1") }, "move": func(f *fleet) { f.move("n2") }} {
		for want, reaches := range map[string]int{"n1": 8, "n2": 9} {
			t.Run(name+" ends at "+want, func(t *testing.T) {
				f := held(t)
				plan(f)
				f.releaseAs(pb.ReleaseRequest_PLANNED)
				f.waits("n1, which declines", 3*time.Second, declines, 8, 1) // It restarts as a standby.
				f.waits("n2 to catch up", time.Second, 9, 8, 1)
				f.goesTo(want, 2*time.Second, 9, reaches, 1)
			})
		}
	}
}

func TestAMoveIsOffIfItsHolderSaysThatItHasFailed(t *testing.T) {
	for _, why := range []pb.ReleaseRequest_Why{pb.ReleaseRequest_REPLICA_DOWN, pb.ReleaseRequest_NEVER_LED} {
		f := held(t)
		f.move("n3")
		if f.releaseAs(why); f.explain().Successor != "" {
			t.Errorf("after %v: %v", why, f.explain())
		}
		f.goesTo("n2", 3*time.Second, declines, 9, 1)
	}
}

func TestAStoppingHolderIsWaitedForOnlyIfItsWritesAreMissing(t *testing.T) {
	f := held(t)
	f.restart("n2")
	f.restart("n3")
	f.stop(9)
	f.goesTo("n2", tick, mute, 9, declines)

	f = held(t)
	f.stop(9)
	f.waits("n2 to catch up", 4*time.Second, mute, 8, 1)
	f.restart("n1")
	f.goesTo("n1", time.Second, 9, 8, 1)
}

func TestStandbysThatRestartedJustBeforeTheHolderStoppedWaitForIt(t *testing.T) {
	f := held(t)
	f.restart("n2")
	f.restart("n3")
	f.run(time.Second)
	f.stop()
	f.waits("coming back", 2*time.Second, mute, 8, 1)
	f.restart("n1")
	f.goesTo("n1", time.Second, 9, 8, 1)
}

func TestOrderlyRestartsAreNoFailures(t *testing.T) {
	f := held(t)
	for range 20 {
		was := f.explain().Holder
		f.run(4 * time.Second)
		f.stop()
		f.restart(was)
		if holder := f.answer(time.Second, 9, 9, 1); holder == "n3" || len(f.chooser.troubles.of) > 0 {
			t.Fatal(f.explain())
		}
	}
}

func TestAHoldersNextProcessIsComparedLikeAnyOther(t *testing.T) {
	f := held(t)
	f.withdraw("n2")
	f.withdraw("n3")
	f.stop()
	f.run(2 * time.Second)
	f.restart("n1")
	f.waits("coming back", 2*time.Second, 0)
	f.restart("n2")
	f.restart("n3")
	f.goesTo("n2", time.Second, 0, 9, 1)
}

func TestAPausedHolderThatReturnsBehindDoesNotGetItsShardBack(t *testing.T) {
	f := held(t)
	f.pause()
	f.stop()
	f.restart("n1")
	f.waits("its last holder is behind n2", time.Minute, 0, 9, 1)
	if f.explain().HolderExpected {
		t.Error("a resume would wait for it")
	}
	f.goesTo("n1", time.Second, 9, 9, 1)
}

func TestAPausedHolderIsExpectedOnlyWhileItMayBeRestarting(t *testing.T) {
	f := held(t)
	expected := func(want bool) {
		t.Helper()
		if l := f.chooser.Explainer().Unled(f.now, f.leaderState.ShardNamed("a"), ""); l.GetHolderExpected() != want {
			t.Fatalf("at %v: %v", f.now.Sub(0), l)
		}
	}
	f.pause()
	expected(false)
	f.restart("n1") // Its lease has yet to run out.
	expected(true)
	f.expire()
	f.waits("decline", 20*time.Second, declines)
	expected(true)
	f.silent = []string{"n1"}
	f.run(maxReturnWait)
	expected(false)
}

func TestAPauseKeepsNoShardForATargetThatNeverLed(t *testing.T) {
	f := held(t)
	f.pause()
	f.move("n2")
	f.release("a")
	f.goesTo("n2", tick, 9, 9, 9)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.goesTo("n1", tick, 9, 9, 9)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED) // It is still the last that led.
	f.goesTo("n1", tick, 9, 9, 9)
}

func TestAnInvitationBeatsNoNewerFact(t *testing.T) {
	for name, fact := range map[string]func(*fleet){
		"a move": func(f *fleet) { f.moveAccepting("n2", true) },
		"a move that is on its way through the log": func(f *fleet) {
			f.leaderState.Propose(command(pb.CallOf(&pb.MoveRequest{Shard: "a", Node: "n2"})))
		},
		"another candidate": func(f *fleet) {
			f.apply(pb.CallOf(&pb.RegisterRequest{Node: "n4"}))
			f.stand(&pb.Candidacy{Shard: "a"}, "n4")
		},
	} {
		f := canvassed(t)
		f.bid("a", 9, 8, 7)
		f.expect("n1 invite a")
		if fact(f); f.permits("a", "n1") {
			t.Errorf("it beats %s", name)
		}
	}
	f := canvassed(t)
	f.moveAccepting("n3", true)
	f.bid("a", 9, 8, 7)
	f.expect("n3 invite a")
	if f.moveAccepting("n2", true); f.permits("a", "n3") || !f.permits("a", "n2") {
		t.Error("the first of two moves wins")
	}
}

func TestAKnownPositionOutlastsAMomentInWhichNobodyAsksForABound(t *testing.T) {
	for _, stopping := range [][]string{{"n3"}, {"n3", "n2", "n1"}} {
		f := bounded(t)
		f.run(probeEvery)
		for _, node := range stopping {
			f.apply(pb.CallOf(&pb.StandRequest{Node: node, Incarnation: f.incarnation(node), WithdrawAll: true}))
		}
		f.bid("a", 200)
		if f.commit(); f.explain().KnownPosition != 200 {
			t.Errorf("while %v stop: %v", stopping, f.explain())
		}
	}
}

func TestOnlyTheForcedSuccessorsOfferLowersTheKnownPosition(t *testing.T) {
	f := bounded(t)
	f.expire()
	f.name("n3", mute, mute, 5)
	if f.answer(3*probeEvery, mute, mute, 1); f.explain().KnownPosition != 5 {
		t.Error(f.explain())
	}
}

func TestADrainIsOverOnlyWhenTheNextHolderLeads(t *testing.T) {
	f := held(t)
	f.drain("n1")
	f.releaseAs(pb.ReleaseRequest_PLANNED)
	f.send("n2", &pb.BidRequest_Bid{Position: 9, Following: true})
	f.acquire("n2", "a")
	for range 2 { // Under one leader, and under the next.
		if f.unsettled("n1") != 1 {
			t.Fatal("a grant is taken for a reign")
		}
		f.send("n2", &pb.BidRequest_Bid{Decline: true, Following: true})
		if unled, promoting := f.chooser.Unsettled(f.now, f.leaderState.NodeNamed("n1")); unled != 1 || promoting != 1 {
			t.Fatalf("%d are unled, and %d are being promoted", unled, promoting)
		}
		f.elect()
	}
	f.unsettled("n1")
	if f.send("n2", &pb.BidRequest_Bid{Decline: true}); f.unsettled("n1") != 0 { // A primary need give no position.
		t.Error("the drain never ends")
	}
}

func TestADrainCountsAShardThatItsNodeNoLongerStandsFor(t *testing.T) {
	for name, leave := range map[string]func(*fleet){
		"withdraws":              func(f *fleet) { f.withdraw("n1"); f.release("a"); f.proveDead("n1") },
		"is unfit":               func(f *fleet) { f.stand(&pb.Candidacy{Shard: "a", Unfit: true}, "n1"); f.release("a") },
		"stops amid an election": func(f *fleet) { f.stop(); f.proveDead("n1"); f.elect() },
	} {
		f := held(t)
		f.drain("n1")
		if leave(f); f.unsettled("n1") != 1 {
			t.Errorf("the node %s, and %d shards are unsettled", name, f.unsettled("n1"))
		}
	}
}

func TestADrainDoesNotWaitForARetiredShardOrOneThatIsKeptForAnother(t *testing.T) {
	retired := held(t)
	retired.apply(pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, KeepMetadata: true}))
	retired.release("a")
	for _, f := range []*fleet{retired, pausedAndVacant(t)} {
		if f.drain("n2"); f.unsettled("n2") != 0 {
			t.Error(f.explain())
		}
	}
}

func TestADrainDeposesNoHolderForNobody(t *testing.T) {
	f := bounded(t)
	f.drain("n1")
	f.answer(2*timing.ReplicaWait, 100, 89, declines)
	if stranded := f.chooser.Drain(f.now, f.leaderState.NodeNamed("n1")); stranded != 1 || slices.Contains(f.told, "n1 yield 1") {
		t.Fatalf("%d shards are stranded, after the notices %v", stranded, f.told)
	}
	if f.answer(2*tick, 100, 90, declines); !slices.Contains(f.told, "n1 yield 1") {
		t.Error("the holder is not asked for a standby that is near enough")
	}
}

func TestAHungHolderDoesNotProlongTheWaitForAStandbyThatIsDown(t *testing.T) {
	f := held(t)
	f.release("a")
	f.goesTo("n2", timing.ReplicaWait+3*time.Second, mute, 9, declines)
}

func TestAReplicaThatFailedEarlierIsWaitedForOnlyIfItHasBeenMended(t *testing.T) {
	for _, mended := range []bool{false, true} {
		f := held(t)
		f.release("a")
		f.goesTo("n2", 3*time.Second, mute, 9, 1)
		if mended {
			f.told = nil
			f.run(probeEvery + troubleEvery)
			f.expect("n1 canvass a")
			f.send("n1", &pb.BidRequest_Bid{Position: 9})
			f.proveDead("n2")
			f.waits("waits for n1", 10*time.Second, mute, mute, 1)
		} else {
			f.run(2 * forgetAfter)
			f.proveDead("n2")
			f.goesTo("n3", 2*time.Second, mute, mute, 1)
		}
	}
}

func TestAHolderThatHasFailedMayHaveLostItsWrites(t *testing.T) {
	f := held(t)
	f.release("a")
	f.waits("waits for n2", 5*time.Second, 0, mute, 0)
}

func TestAHolderThatYieldedIsWaitedForWhileTheOthersLackWhatItHad(t *testing.T) {
	f := held(t)
	f.move("n2")
	f.send("n1", &pb.BidRequest_Bid{Position: 9})
	f.release("a")
	f.waits("writes that the others lack", time.Minute, declines, 8, 1)
	f.goesTo("n2", time.Second, declines, 9, 1)
}

func TestPlannedWorkDoesNotEndAtAHistoryThatWasGivenUp(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.drain("n1")
	f.move("n3")
	f.release("a")
	f.goesTo("n2", 2*timing.ReplicaWait, 1000, 9, 8)

	f = failedOver(t)
	f.restart("n1")
	f.move("n3")
	f.release("a")
	f.goesTo("n3", tick, 1000, 9, 9)
}

// The holder gives only what it has replayed, and a standby was left behind just there.
func TestTheFurthestIsNotTakenForAbandoned(t *testing.T) {
	f := held(t)
	f.restart("n3")
	f.stop(9)
	f.goesTo("n3", tick, mute, 9, 1000)

	f = held(t)
	f.drain("n3")
	f.stop(9)
	f.goesTo("n3", 2*timing.ReplicaWait, mute, 9, 1000)

	f = failedOver(t)
	f.restart("n1")
	f.answer(3*time.Second, 1000, 5, 5)
	f.move("n3")
	f.release("a")
	f.goesTo("n1", 2*timing.ReplicaWait, 1000, 5, 5)
}

func TestAHolderThatItsDemotionEmptiesEndsNoWait(t *testing.T) {
	f := held(t)
	f.move("n2")
	f.send("n1", &pb.BidRequest_Bid{Position: 9})
	f.release("a")
	f.waits("waits for n2", 10*time.Second, 0, mute, 1)
}

func TestADrainOfAStandbyAsksNothingOfAnOldLease(t *testing.T) {
	f := held(t)
	if f.drain("n2"); f.unsettled("n2") != 0 {
		t.Error("it waits for the holder")
	}
	f.expect()
}
