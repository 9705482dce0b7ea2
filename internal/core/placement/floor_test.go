package placement

import (
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/verify/known"
)

func (f *fleet) moveAccepting(node string, loss bool) {
	f.apply(pb.CallOf(&pb.MoveRequest{Shard: "a", Node: node, AcceptLoss: &loss}))
}

func TestAHolderThatIsSlowToRestartLosesNoWrites(t *testing.T) {
	f := held(t)
	f.stop(9)
	f.proveDead("n1")
	for range 2 {
		f.waits("position 9", 20*time.Second, mute, 8, 1)
		f.elect()
	}
	f.restart("n1")
	f.goesTo("n1", time.Second, 9, 8, 1)
}

func TestAStoppedHolderLosesNoWritesThoughItsReleaseIsLost(t *testing.T) {
	f := held(t)
	f.send("n1", &pb.BidRequest_Bid{Position: 9, CanvassedAt: f.explain().Token, Last: true})
	f.commit()
	f.elect()
	f.proveDead("n1")
	f.waits("position 9", 20*time.Second, mute, 8, 1)
}

func TestPlannedWorkLosesNothingInAnElection(t *testing.T) {
	for name, plan := range map[string]func(*fleet){"drain": func(f *fleet) { f.drain("n1") }, "move": func(f *fleet) { f.move("n2") }} {
		t.Run(name, func(t *testing.T) {
			f := canvassed(t)
			f.goesTo("n1", tick, 3, 2, 1)
			plan(f)
			f.answer(2*tick, 9, 8, 1)
			f.elect()
			f.releaseAs(pb.ReleaseRequest_PLANNED)
			f.waits("position 9", 20*time.Second, declines, 8, 1)
			f.goesTo("n2", 10*time.Second, declines, 9, 1)
		})
	}
}

func TestAPausedHolderThatReturnsEmptyWaitsThoughEveryStandbyIsDown(t *testing.T) {
	f := held(t)
	f.pause()
	f.proveDead("n3")
	f.stop(9)
	f.restart("n1")
	f.waits("position 9", 30*time.Second, 0, declines, mute)
}

func TestAFloorOutlastsAPromotionThatFails(t *testing.T) {
	f := held(t)
	f.stop(9)
	f.goesTo("n2", tick, mute, 9, 1)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.waits("position 9", 20*time.Second, mute, declines, 1)
}

func TestAFloorDoesNotBindPositionsThatStartAgainAtAPromotion(t *testing.T) {
	for i, end := range []func(*fleet){func(f *fleet) { f.proveDead("n2") }, func(f *fleet) { f.stop(2) }, func(f *fleet) { f.stop() }} {
		f := held(t)
		f.stop(9)
		f.goesTo("n2", tick, mute, 9, 1)
		f.answer(untoldPromotion + 2*probeEvery)
		end(f)
		f.goesTo("n3", []time.Duration{tick, tick, 6 * time.Second}[i], mute, mute, 2)
	}
}

func TestAMaxLagTakesThePlaceOfTheFloorOfAHolderThatHasGone(t *testing.T) {
	f := bounded(t)
	f.stop(100)
	f.goesTo("n2", 6*time.Second, mute, 90, 1)
}

func TestOnlyAMoveThatSaysSoAcceptsALoss(t *testing.T) {
	f := held(t)
	f.proveDead("n1")
	f.moveAccepting("n3", false)
	f.goesTo("n2", time.Second, mute, 9, 1)

	f.stop(9)
	f.moveAccepting("n3", false)
	f.waits("position 9", 20*time.Second, mute, mute, 1)
	f.moveAccepting("n3", true)
	f.goesTo("n3", time.Second, mute, mute, 1)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.goesTo("n3", time.Second, mute, mute, 1)
}

func TestALossIsAcceptedOnlyDownToTheHeir(t *testing.T) {
	bug := known.Bug(t, "heir-is-not-asked")
	f := held(t)
	f.stop(1000)
	f.answer(time.Second, mute, 990, 700)
	if f.moveAccepting("n2", true); !f.permits("a", "n2") {
		t.Fatal(f.explain())
	}
	f.acquire("n2", "a")
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	if holder := f.answer(20*time.Second, mute, declines, 700); holder != "" {
		bug.Errorf("%s is chosen at 700, though the loss was accepted only down to 990", holder)
	}
}

// heirOfAPausedShard has n1 die in a pause, and the loss accepted for n2. No candidate has given a position.
func heirOfAPausedShard(t *testing.T) *fleet {
	f := held(t)
	f.pause()
	f.proveDead("n1")
	f.moveAccepting("n2", true)
	f.apply(pb.CallOf(&pb.ResumeRequest{Prefix: "a"}))
	if f.run(tick); !f.permits("a", "n2") {
		t.Fatal(f.explain())
	}
	f.acquire("n2", "a")
	return f
}

func TestAHolderThatCrashedIsChosenOnceItsHeirHasFailed(t *testing.T) {
	f := heirOfAPausedShard(t)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.restart("n1")
	f.goesTo("n1", 10*time.Second, 1000, declines, 700)
}

func TestAnHeirRaisesDoubtsThoughNoCandidateHasGivenAPosition(t *testing.T) {
	f := heirOfAPausedShard(t)
	f.restart("n1")
	f.drain("n1")
	f.answer(8*time.Second, 1000, 900, 900)
	f.proveDead("n2")
	f.goesTo("n3", 10*time.Second, 1000, mute, 900)
}

func TestAHolderThatCrashedIsChosenOnceTheHeirOfItsBoundedShardHasFailed(t *testing.T) {
	f := bounded(t)
	f.answer(2*time.Second, 1000)
	f.proveDead("n1")
	if f.moveAccepting("n2", true); !f.permits("a", "n2") {
		t.Fatal(f.explain())
	}
	f.acquire("n2", "a")
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.restart("n1")
	f.goesTo("n1", 10*time.Second, 1000, declines, 700)
}

func TestAnHeirsEarlierOfferClearsNobody(t *testing.T) {
	f := held(t)
	f.stop(1000)
	f.answer(time.Second, mute, 800, 790)
	for len(f.chooser.vacancies.at(f.office.ShardNamed("a")).bids) > 0 { // The move comes between two canvasses.
		f.answer(tick, mute, 800, 790)
	}
	f.moveAccepting("n2", true) // It has been restored to 100.
	f.goesTo("n2", time.Second, mute, 100, mute)
	f.restart("n1")
	f.drain("n3")
	f.answer(8*time.Second, 500, 500, 790)
	f.proveDead("n2")
	f.goesTo("n1", 10*time.Second, 500, mute, 790)
}

func TestTheFormerHolderIsChosenOnceAnHeirThatMadeNoOfferHasFailed(t *testing.T) {
	f := movedAtALoss(t)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.goesTo("n1", 10*time.Second, 1010, declines, 1005)
}

// movedAtALoss has n1 lead to 1000, and the shard moved from it to n2, whose position nobody asks for.
func movedAtALoss(t *testing.T) *fleet {
	f := held(t)
	f.release("a")
	f.goesTo("n1", time.Second, 500, 400, 400)
	f.moveAccepting("n2", true)
	f.send("n1", &pb.BidRequest_Bid{Position: 1000, CanvassedAt: f.explain().Token, Last: true})
	f.commit()
	f.releaseAs(pb.ReleaseRequest_PLANNED)
	if f.run(tick); !f.permits("a", "n2") {
		t.Fatal(f.explain())
	}
	f.acquire("n2", "a")
	return f
}

func TestTheFloorThatWasGivenUpBearsOutNoFork(t *testing.T) {
	f := movedAtALoss(t)
	f.drain("n1")
	f.answer(8*time.Second, 1000, 900, 900)
	f.proveDead("n2")
	f.goesTo("n3", 10*time.Second, 1000, mute, 900)
}

func TestAMaxLagHoldsThoughTheHolderHasStoppedGivingItsPosition(t *testing.T) {
	f := bounded(t)
	f.answer(20*time.Second, declines) // It goes on writing.
	f.proveDead("n1")
	f.elect()
	f.waits("without giving a position", 10*time.Second, mute, 100, 100)
	f.restart("n1")
	f.goesTo("n1", time.Second, 500, 100, 100)
}

func TestAMaxLagHoldsThoughTheHolderIgnoresItsProbes(t *testing.T) {
	f := bounded(t)
	f.run(time.Minute) // It goes on writing.
	f.proveDead("n1")
	f.waits("without giving a position", time.Second, mute, 100, 100)
}

func TestTheSilenceOfADeadHolderStopsNoFailover(t *testing.T) {
	f := bounded(t)
	f.silent = []string{"n1"}
	f.answer(50 * time.Second)
	f.expire()
	f.goesTo("n2", time.Second, mute, 100, 99)
}

func TestTheSilenceOfADeadHolderWithALongHeartbeatStopsNoFailover(t *testing.T) {
	f := bounded(t)
	f.office.NodeNamed("n1").HeartbeatIntervalNs = 10e9
	f.silent = []string{"n1"}
	f.answer(50 * time.Second)
	f.expire()
	f.goesTo("n2", time.Second, mute, 100, 99)
}

func TestAMaxLagHoldsThoughAHolderThatGaveNoPositionReleases(t *testing.T) {
	bug := known.Bug(t, "max-lag-is-exceeded")
	f := bounded(t)
	f.answer(time.Minute, declines) // It goes on writing.
	f.release("a")
	if holder := f.answer(10*time.Second, declines, 100, 100); holder != "" {
		bug.Errorf("%s is chosen by a position that is a minute old", holder)
	}
}

func TestAnEpochThatNeverLedDoesNotKeepTheLastHolderOut(t *testing.T) {
	bug := known.Bug(t, "failed-epoch-stops-a-bounded-shard")
	f := bounded(t)
	f.stop(100)
	f.goesTo("n2", 6*time.Second, mute, 100, 100)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.goesTo("n2", 6*time.Second, mute, 1<<40, 100) // Its promotion had raised the epoch.
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.proveDead("n2")
	f.restart("n1")
	if f.answer(20*time.Second, 100, mute, 100) == "" {
		bug.Errorf("nobody is chosen, though n1 has every write")
	}
}

func TestADrainDeposesNoHolderForNobodyAfterAnUpgrade(t *testing.T) {
	f := held(t)
	f.upgrade()
	f.run(tick)
	f.expect("n2 canvass a", "n3 canvass a")
	f.answer(2*tick, mute, 8, declines)
	f.elect()
	f.drain("n1")
	if f.answer(10*time.Second, 9, declines, declines); slices.Contains(f.told, "n1 yield 1") {
		t.Error("the holder is asked to yield, though both standbys are down")
	}
}

func (f *fleet) upgrade() {
	f.office.GoBy(wire.RulesAt(8))
	f.office.NoteUpgrade()
	f.office.GoBy(wire.Rules)
}

func TestAFloorOutlastsADeathUntilTheNextHolderHasLed(t *testing.T) {
	for _, led := range []bool{false, true} {
		f := held(t)
		f.stop(9)
		f.send("n2", &pb.BidRequest_Bid{Position: 9, Following: true})
		f.acquire("n2", "a")
		f.commit()
		f.elect()
		f.told = nil
		f.run(probeEvery + tick)
		f.expect("n2 canvass a", "n3 canvass a")
		f.send("n2", &pb.BidRequest_Bid{Decline: true, Following: !led})
		f.proveDead("n2")
		if holder := f.answer(10*time.Second, mute, mute, 1); (holder != "") != led {
			t.Errorf("n2 has led: %v, and then %v", led, f.explain())
		}
	}
}

func TestAGapInAHoldersPositionsStopsNoFailoverIfItHidesNoWrites(t *testing.T) {
	recovers, promoting := bounded(t), bounded(t)
	recovers.answer(20*time.Second, declines)
	recovers.answer(time.Second, 100)
	for range 20 {
		promoting.run(probeEvery)
		promoting.send("n1", &pb.BidRequest_Bid{Decline: true, Following: true})
	}
	for _, f := range []*fleet{recovers, promoting} {
		f.proveDead("n1")
		f.goesTo("n2", tick, mute, 100, 99)
	}

	demoting := bounded(t)
	demoting.answer(20*time.Second, declines)
	demoting.stop()
	demoting.goesTo("n2", 6*time.Second, mute, 100, 99)
}

func TestANewLeaderDeposesNoHolderForNobody(t *testing.T) {
	for name, plan := range map[string]func(*fleet){"drain": func(f *fleet) { f.drain("n1") }, "move": func(f *fleet) { f.move("n2") }} {
		f := canvassed(t)
		f.goesTo("n1", tick, 9, 8, 7)
		f.elect()
		plan(f)
		if f.answer(10*time.Second, 9, declines, declines); slices.Contains(f.told, "n1 yield 1") {
			t.Errorf("a %s asks the holder to yield, though both standbys are down", name)
		}
		if f.answer(time.Second, 9, 8, declines); !slices.Contains(f.told, "n1 yield 1") {
			t.Errorf("a %s does not go on once a standby is up", name)
		}
	}
}

func TestAHolderThatStopsWithoutAPositionHasTimeToRestart(t *testing.T) {
	f := held(t)
	f.run(time.Minute)
	f.stop()
	f.waits("coming back", 4*time.Second, mute, 8, 1)
	f.restart("n1")
	f.goesTo("n1", time.Second, 9, 8, 1)
}

// crashedInAPause is a fleet in which n1 has crashed at position 9 and is back, and n3 has died.
func crashedInAPause(t *testing.T) *fleet {
	f := canvassed(t)
	f.goesTo("n1", tick, 9, 8, 7)
	f.pause()
	f.answer(2*time.Second, 9)
	f.proveDead("n3")
	f.proveDead("n1")
	f.restart("n1")
	return f
}

func TestAPausedHolderThatCrashesAndReturnsEmptyWaitsForAStandby(t *testing.T) {
	f := crashedInAPause(t)
	f.waits("has come back empty", 30*time.Second, 0, declines, mute)
	f.goesTo("n1", time.Second, 0, 0, mute)
}

func TestAPausedHolderThatCrashesAndReturnsOnAnOldDiskWaitsForAStandby(t *testing.T) {
	bug := known.Bug(t, "paused-holder-returns-empty")
	if crashedInAPause(t).answer(30*time.Second, 1, declines, mute) == "n1" {
		bug.Errorf("an old copy is chosen")
	}
}

func TestAFloorOutlastsASuccessorThatTellsOfNoPromotion(t *testing.T) {
	f := held(t)
	f.stop(9)
	f.goesTo("n2", tick, mute, 9, 1)
	f.commit()
	f.send("n2", &pb.BidRequest_Bid{Position: 9, CanvassedAt: f.explain().Token}) // It was asked just as it was granted the shard.
	f.answer(5*time.Second, mute, 9)
	f.elect()
	f.answer(5*time.Second, mute, 9)
	f.proveDead("n2") // Before it has led.
	f.waits("position 9", 10*time.Second, mute, mute, 1)
}

func TestABoundThatNobodyAsksForOutlastsAPromotion(t *testing.T) {
	f := bounded(t)
	f.stand(&pb.Candidacy{Shard: "a"}, "n3")
	for _, following := range []bool{true, false} {
		f.run(probeEvery)
		f.send("n1", &pb.BidRequest_Bid{Position: 100, Following: following})
		if f.commit(); (f.explain().MaxLag != nil) != following {
			t.Errorf("the holder is following: %v, and then %v", following, f.explain())
		}
	}
}

func TestAPositionThatCrossesAFailureIsNoFloor(t *testing.T) {
	f := held(t)
	token := f.explain().Token
	f.office.Propose(command(pb.CallOf(&pb.ReleaseRequest{Shard: "a", Token: token, Node: "n1", Incarnation: f.incarnation("n1")})))
	f.send("n1", &pb.BidRequest_Bid{Position: 9, CanvassedAt: token})
	f.commit()
	f.goesTo("n2", 3*time.Second, declines, 8, 1)
}
