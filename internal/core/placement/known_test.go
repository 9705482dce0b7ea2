package placement

import (
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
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

func TestAKnownPositionOutlastsAPromotionThatFails(t *testing.T) {
	f := held(t)
	f.stop(9)
	f.goesTo("n2", tick, mute, 9, 1)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.waits("position 9", 20*time.Second, mute, declines, 1)
}

func TestAKnownPositionDoesNotBindPositionsThatStartAgainAtAPromotion(t *testing.T) {
	for i, end := range []func(*fleet){func(f *fleet) { f.proveDead("n2") }, func(f *fleet) { f.stop(2) }, func(f *fleet) { f.stop() }} {
		f := held(t)
		f.stop(9)
		f.goesTo("n2", tick, mute, 9, 1)
		f.answer(untoldPromotion + 2*probeEvery)
		end(f)
		f.goesTo("n3", []time.Duration{tick, tick, 6 * time.Second}[i], mute, mute, 2)
	}
}

func TestAMaxLagTakesThePlaceOfTheKnownPositionOfAHolderThatHasGone(t *testing.T) {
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
	f.leaderState.NodeNamed("n1").HeartbeatIntervalNs = 10e9
	f.silent = []string{"n1"}
	f.answer(50 * time.Second)
	f.expire()
	f.goesTo("n2", time.Second, mute, 100, 99)
}

func TestAMaxLagHoldsThoughAHolderThatGaveNoPositionReleases(t *testing.T) {
	f := bounded(t)
	f.answer(time.Minute, declines) // It goes on writing.
	f.release("a")
	if holder := f.answer(10*time.Second, declines, 100, 100); holder != "" {
		t.Errorf("%s is chosen by a position that is a minute old", holder)
	}
}

func TestAnEpochThatNeverLedDoesNotKeepTheLastHolderOut(t *testing.T) {
	f := bounded(t)
	f.stop(100)
	f.goesTo("n2", 6*time.Second, mute, 100, 100)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.goesTo("n2", 6*time.Second, mute, 1<<40, 100) // Its promotion had raised the epoch.
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.proveDead("n2")
	f.restart("n1")
	if f.answer(20*time.Second, 100, mute, 100) == "" {
		t.Errorf("nobody is chosen, though n1 has every write")
	}
}

func TestAKnownPositionOutlastsADeathUntilTheNextHolderHasLed(t *testing.T) {
	for _, led := range []bool{false, true} {
		f := held(t)
		f.stop(9)
		f.send("n2", &pb.BidRequest_Bid{Position: 9, Following: true})
		f.acquire("n2", "a")
		f.commit()
		f.elect()
		for range untoldPromotion/probeEvery + 2 { // The new leader does not know that n2 tells of its promotions.
			f.run(probeEvery)
			f.send("n2", &pb.BidRequest_Bid{Decline: true, Following: !led})
		}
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
	demoting.stop(100)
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
	f.waits("has restarted and may have lost writes", 30*time.Second, 0, declines, mute)
	f.goesTo("n1", time.Second, 0, 0, mute)
}

func TestAPausedHolderThatCrashesAndReturnsOnAnOldDiskWaitsForAStandby(t *testing.T) {
	if crashedInAPause(t).answer(30*time.Second, 1, declines, mute) == "n1" {
		t.Errorf("an old copy is chosen")
	}
}

func TestAKnownPositionOutlastsASuccessorThatTellsOfNoPromotion(t *testing.T) {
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

func TestAPositionThatCrossesAFailureIsNoKnownPosition(t *testing.T) {
	f := held(t)
	token := f.explain().Token
	f.leaderState.Propose(command(pb.CallOf(&pb.ReleaseRequest{Shard: "a", Token: token, Node: "n1", Incarnation: f.incarnation("n1")})))
	f.send("n1", &pb.BidRequest_Bid{Position: 9, CanvassedAt: token})
	f.commit()
	f.goesTo("n2", 3*time.Second, declines, 8, 1)
}
