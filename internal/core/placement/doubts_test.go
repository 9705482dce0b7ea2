package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
	"tenure/verify/known"
)

const gaveUp = "n1 is the furthest ahead, but perhaps by writes that an earlier failover gave up"

// failedOver is a fleet in which n1 has died at position 1000, and n2 has taken over at 5.
func failedOver(t *testing.T) *fleet {
	f := held(t)
	f.proveDead("n1")
	f.goesTo("n2", tick, mute, 5, 4)
	f.answer(time.Second)
	return f
}

func TestNothingEndsAtAHistoryThatWasGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		end   func(*fleet)
		n2    int
		waits bool // The last holder has not said where it stopped, so it takes an operator's word.
	}{
		"a death":                                {func(f *fleet) { f.proveDead("n2") }, mute, true},
		"a stop":                                 {func(f *fleet) { f.stop(50) }, mute, false},
		"a stop and an election":                 {func(f *fleet) { f.stop(50); f.elect() }, mute, false},
		"a drain":                                {func(f *fleet) { f.drain("n2"); f.answer(2*tick, 1000, 50, 50); f.release("a") }, 50, false},
		"a move whose holder is slow to come up": {func(f *fleet) { f.move("n3"); f.release("a") }, declines, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := failedOver(t)
			f.elect()
			f.restart("n1")
			f.answer(tick, 1000, 40, 40)
			f.answer(time.Second, 1000, 50, 50)
			f.elect()
			if c.end(f); c.waits {
				f.waits(gaveUp, 10*time.Second, 1000, c.n2, 50)
				f.drain("n1")
			}
			f.goesTo("n3", 10*time.Second, 1000, c.n2, 50)
		})
	}
}

func TestADrainedFormerHolderComesLastWhateverItsPositionDoes(t *testing.T) {
	for want, n3 := range map[string]int{"n3": 900, "n1": declines} {
		f := failedOver(t)
		f.restart("n1")
		f.drain("n1")
		f.answer(time.Second, 990, 50)
		f.answer(time.Second, 1000, 50)
		f.answer(2*time.Second, 1000, 1000)
		f.answer(2*time.Second, 1000, 5000)
		f.proveDead("n2")
		f.goesTo(want, 7*time.Second, 1000, mute, n3)
	}
}

func TestAHolderThatStopsWithNoPositionIsDoubted(t *testing.T) {
	f := held(t)
	f.stop()
	f.goesTo("n2", 6*time.Second, mute, 900, 900)
	f.answer(time.Second)
	f.restart("n1")
	f.proveDead("n2")
	f.waits(gaveUp, 10*time.Second, 1000, mute, 950)
}

func TestAHolderThatStoppedBeyondItsFloorIsDoubtedOnceItStandsStillAhead(t *testing.T) {
	f := held(t)
	f.send("n1", &pb.BidRequest_Bid{Position: 900, CanvassedAt: f.explain().Token}) // It goes on writing.
	f.commit()
	f.stop()
	f.goesTo("n2", time.Second, mute, 900, 900)
	f.answer(time.Second)
	f.restart("n1")
	f.answer(3*time.Second, 1000, 940, 940)
	f.proveDead("n2")
	f.waits(gaveUp, 10*time.Second, 1000, mute, 950)
}

func TestADrainKeepsOutAFormerHolderOfWhichTheLogKnowsNothing(t *testing.T) {
	for name, gap := range map[string]func(*fleet){
		"an upgrade": (*fleet).upgrade,
		"a restore": func(f *fleet) {
			f.office = lease.NewTable(&wire.Head{Revision: 100, FirstRevision: 100}).TakeOffice(f.now)
			f.elect()
			f.restart("n1")
			f.restart("n2")
			f.restart("n3")
		},
	} {
		for want, holder := range map[string]int{"n3": 50, "n1": 1000} {
			t.Run(name+" ends at "+want, func(t *testing.T) {
				f := newFleet(t)
				gap(f)
				f.acquire("n2", "a")
				f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2", "n3")
				f.answer(tick)
				f.answer(tick, declines, mute, 50)
				f.told = nil
				f.drain("n1")
				f.expect("n1 canvass a")
				f.answer(2*time.Second, 1000, holder, 50)
				f.elect()
				f.proveDead("n2")
				f.goesTo(want, time.Second, 1000, mute, 50)
			})
		}
	}
}

func TestADoubtIsLoggedAheadOfItsGrant(t *testing.T) {
	f := held(t)
	f.withdraw("n1")
	f.releaseAs(pb.ReleaseRequest_REPLICA_DOWN)
	f.bid("a", 0, 5, 4)
	if !f.permits("a", "n2") {
		t.Fatal(f.explain())
	}
	if f.commit(); f.chooser.doubt(f.office.ShardNamed("a"), f.office.NodeNamed("n1").ID) == nil {
		t.Error("a leader that died with the grant would leave no doubt of n1")
	}
}

func TestAFormerHolderThatFollowsIsBelieved(t *testing.T) {
	for name, sightings := range map[string][][]int{
		"it is level with the holder":             {{50, 50}},
		"the holder's reading was old":            {{1000, 40}, {1000, 50}, {1000, 1000}},
		"a standby has stalled beside the holder": {{1000, 6, 6}},
		"it is rebuilt":                           {{1000, 50}, {40, 50}},
		"its promotion replayed one more":         {{1000, 6}},
		"a standby is ahead of the holder":        {{1000, 6, 7}},
		"the holder gives what it replayed":       {{1000, 5}},
		"the holder gives no position":            {{900, declines}, {1000, declines}},
		"nothing has been written meanwhile":      {},
	} {
		t.Run(name, func(t *testing.T) {
			f := failedOver(t)
			f.restart("n1")
			for _, positions := range sightings {
				f.answer(2*time.Second, positions...)
			}
			f.drain("n1")
			f.proveDead("n2")
			f.goesTo("n1", time.Second, 1000, mute, 5)
		})
	}
}

func TestAHolderThatGivesNoPositionIsAskedOnlyOnce(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.answer(tick, 1000, declines)
	f.told = nil
	f.elect()
	if f.answer(10*time.Second, 1000); slices.Contains(f.told, "n2 canvass a") {
		t.Error(f.told)
	}
}

func TestAFormerHolderThatHasJustReturnedIsNotBelieved(t *testing.T) {
	for name, end := range map[string]func(*fleet){
		"it is stopped":           func(f *fleet) { f.proveDead("n1"); f.goesTo("n3", time.Second, mute, mute, 50) },
		"an operator names it":    func(f *fleet) { f.moveAccepting("n1", true); f.goesTo("n1", time.Second, 1000, mute, 50) },
		"an operator names n3":    func(f *fleet) { f.moveAccepting("n3", true); f.goesTo("n3", time.Second, 1000, mute, 50) },
		"the last holder is back": func(f *fleet) { f.restart("n2"); f.goesTo("n2", time.Second, 1000, 1001, 50) },
	} {
		for _, drained := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				f := failedOver(t)
				f.restart("n1")
				f.apply(pb.CallOf(&pb.DrainRequest{Node: "n1", Undo: !drained}))
				f.run(tick)
				f.proveDead("n2")
				f.waits(gaveUp, 10*time.Second, 1000, mute, 50)
				f.apply(pb.CallOf(&pb.DrainRequest{Node: "n1", Undo: true}))
				end(f)
			})
		}
	}
}

// bothDoubted is a fleet in which n3 has led from 900 and died, and the others, which missed that, have just returned.
func bothDoubted(t *testing.T) *fleet {
	f := held(t)
	f.proveDead("n2")
	f.proveDead("n1")
	f.goesTo("n3", time.Second, mute, mute, 900)
	f.answer(time.Second, mute, mute, 900) // It goes on to 950.
	f.restart("n1")
	f.restart("n2")
	f.proveDead("n3")
	return f
}

func TestAnOldReportDoesNotShowThatAHolderNeverWrote(t *testing.T) {
	bothDoubted(t).waits(gaveUp, 10*time.Second, 1000, 950, mute)
}

func TestADisputeNamesTheFurthest(t *testing.T) {
	bothDoubted(t).waits("n2 is the furthest ahead, but", 10*time.Second, 950, 1000, mute)
}

func TestAHolderThatRestartsWithItsDataBearsOutTheStandbys(t *testing.T) {
	bug := known.Bug(t, "doubt-stops-a-failover")
	f := failedOver(t)
	f.restart("n1")
	f.answer(3*time.Second, 1000, 50, 50)
	f.proveDead("n2")
	f.restart("n2")
	switch f.answer(10*time.Second, 1000, 50, 50) {
	case "n1":
		t.Error("n1 is chosen, and lacks what n2 wrote")
	case "":
		bug.Errorf("nobody is chosen, though n2 is back with all that it wrote")
	}
}

func TestPositionsThatBeginWithAnEpochCauseNoWait(t *testing.T) {
	const epoch = 1 << 40
	f := failedOver(t)
	f.restart("n1")
	f.proveDead("n2")
	f.goesTo("n1", tick, epoch+1000, mute, epoch+50)
}

func TestADrainKeepsOutAFormerHolderThatHasBeenOvertaken(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.drain("n1")
	f.answer(3*time.Second, 1000, 1100, 900)
	f.proveDead("n2")
	f.waits(gaveUp, 10*time.Second, 1000, mute, 900)
}

func TestAFormerHolderThatHasJustRejoinedMaySucceedAHolderThatStops(t *testing.T) {
	f := held(t)
	f.send("n1", &pb.BidRequest_Bid{Position: 5, CanvassedAt: f.explain().Token}) // It gives none after its demotion.
	f.commit()
	f.stop()
	f.goesTo("n2", time.Second, mute, 5, 4)
	f.answer(time.Second)
	f.restart("n1")
	f.stop(50)
	f.goesTo("n1", time.Second, 51, mute, 4)
}

func TestAFormerHolderDoesNotPassAFloorByItsOldPosition(t *testing.T) {
	f := failedOver(t)
	f.stop(50)
	f.elect()
	f.restart("n1")
	f.waits(gaveUp, 20*time.Second, 1000, mute, 4)
}

func TestADrainedFormerHolderMayReplayFromBeforeTheFailover(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.drain("n1")
	f.answer(2*time.Second, 3, 50)
	f.answer(2*time.Second, 1000, 50)
	f.proveDead("n2")
	f.goesTo("n3", time.Second, 1000, mute, 50)
}

func TestADrainedFormerHolderIsKeptOutThoughItIsShortOfTheFloor(t *testing.T) {
	f := bounded(t)
	f.proveDead("n1")
	f.goesTo("n2", tick, mute, 950, 940)
	f.answer(time.Second)
	f.restart("n1")
	f.drain("n1")
	f.stop(1005)
	f.waits(gaveUp, 10*time.Second, 1000, mute, 996)
}

func TestAHoldersOldReadingCondemnsNoSoundStandby(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.answer(2*time.Second, 1300, 1200, 1100)
	f.answer(2*time.Second, 1300, 1280, 1100)
	f.proveDead("n2")
	f.waits(gaveUp, 10*time.Second, 1300, mute, 1100)
}

func TestADrainedStandbyThatMissedAFailoverIsBelievedOnceItFollows(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.drain("n1")
	f.answer(2*time.Second, 3, 50, 40)
	f.answer(2*time.Second, 190, 200, 100)
	f.answer(2*time.Second, 390, 400, 100)
	f.proveDead("n2")
	f.goesTo("n1", 10*time.Second, 390, mute, 100)
}

func TestAHoldersOldReadingCondemnsNoDrainedStandby(t *testing.T) {
	bug := known.Bug(t, "stale-reading-promotes-a-laggard")
	f := failedOver(t)
	f.restart("n1")
	f.drain("n1")
	f.answer(2*time.Second, 1300, 1280, 1100)
	f.proveDead("n2")
	if f.answer(10*time.Second, 1300, mute, 1100) == "n3" {
		bug.Errorf("n3 is chosen, and only the rebuilt n1 has all that n2 wrote")
	}
}

func TestAReplicaThatHasJustBeenRebuiltSucceedsAHolderThatDies(t *testing.T) {
	bug := known.Bug(t, "doubt-stops-a-failover")
	f := failedOver(t)
	f.restart("n1")
	f.proveDead("n2")
	if f.answer(10*time.Second, 60, mute, 50) == "" {
		bug.Errorf("nobody is chosen, though n1 has all that n2 wrote")
	}
}

// Each standby refuses its promotion, since it lacks commits of n1's.
func TestPromotionsThatFailGiveUpNoWrites(t *testing.T) {
	for _, led := range []bool{false, true} {
		f := held(t)
		f.proveDead("n1")
		f.goesTo("n3", 10*time.Second, mute, declines, 800)
		if led {
			f.releaseAs(pb.ReleaseRequest_REPLICA_DOWN)
		} else {
			f.releaseAs(pb.ReleaseRequest_NEVER_LED)
		}
		f.goesTo("n2", 10*time.Second, mute, 900, 800)
		f.releaseAs(pb.ReleaseRequest_NEVER_LED)
		f.restart("n1")
		if led {
			f.waits(gaveUp, 10*time.Second, 1000, 900, 800)
		} else {
			f.goesTo("n1", 10*time.Second, 1000, 900, 800)
		}
	}
}

func TestABriskRollingRestartLeavesNoShardUnled(t *testing.T) {
	bug := known.Bug(t, "rolling-restart-leaves-a-shard-unled")
	for _, seconds := range []int{5, 1} {
		f := held(t)
		f.stop()
		f.goesTo("n2", 6*time.Second, mute, 1000, 970)
		f.answer(time.Second)
		f.restart("n1")
		at := 1200
		for range seconds {
			at += 200
			f.answer(time.Second, at-10, at, at-30)
		}
		at += 100 // n2 writes on after its last reading.
		f.stop()
		if seconds == 5 {
			f.goesTo("n1", 6*time.Second, at, mute, at-30)
		} else if holder := f.answer(25*time.Second, at, mute, at-30); holder == "" {
			f.waits(gaveUp, time.Second, at, mute, at-30)
			bug.Errorf("nobody is chosen, though n1 has all that n2 wrote")
		} else if holder != "n1" {
			t.Errorf("%s is chosen, and lacks what n2 wrote", holder)
		}
	}
}

func TestAForkThatEndsAtTheSamePositionIsNotChosen(t *testing.T) {
	bug := known.Bug(t, "forks-end-level")
	f := failedOver(t)
	f.restart("n1")
	f.stand(&pb.Candidacy{Shard: "a", Priority: 1}, "n1")
	f.proveDead("n2")
	if f.answer(10*time.Second, 1000, mute, 1000) == "n1" {
		bug.Errorf("n1 is chosen, and only n3 has what n2 wrote")
	}
}

func TestAFailedPromotionDoesNotShowThatEarlierHoldersNeverWrote(t *testing.T) {
	for _, n3 := range []int{declines, 4} {
		f := failedOver(t)
		f.proveDead("n2") // It has written to 50.
		f.goesTo("n3", 10*time.Second, mute, mute, 4)
		f.restart("n1")
		f.restart("n2")
		f.releaseAs(pb.ReleaseRequest_NEVER_LED)
		f.waits(gaveUp, 10*time.Second, 1000, 50, n3)
	}
}

func TestADoubtOutlastsItsNodesFailedPromotion(t *testing.T) {
	for name, meanwhile := range map[string]func(*fleet){
		"nothing else happens":  func(*fleet) {},
		"there is an election":  (*fleet).elect,
		"it gives its position": func(f *fleet) { f.send("n1", &pb.BidRequest_Bid{Position: 1000, Following: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := failedOver(t)
			f.restart("n1")
			f.drain("n1")
			f.answer(3*time.Second, 1000, 50, 4)
			f.proveDead("n2")
			f.goesTo("n1", 10*time.Second, 1000, mute, declines)
			f.restart("n2")
			meanwhile(f)
			f.releaseAs(pb.ReleaseRequest_NEVER_LED)
			f.goesTo("n2", 10*time.Second, 1000, 50, declines)
		})
	}
}

// tells is goesTo for a node that says that it is following, and so will be asked about its promotion.
func (f *fleet) tells(node string, position uint64) {
	f.t.Helper()
	for range 10 * time.Second / tick {
		for _, n := range f.office.Nodes() {
			if !n.Deregistered {
				f.send(n.Name, &pb.BidRequest_Bid{Position: position, Following: true, Decline: n.Name != node})
			}
		}
		if f.run(tick); f.permits("a", node) {
			f.acquire(node, "a")
			f.commit()
			return
		}
	}
	f.t.Fatal(f.explain())
}

func TestADoubtEndsOnlyOnceItsNodeHasLed(t *testing.T) {
	for _, led := range []bool{false, true} {
		f := failedOver(t)
		f.restart("n1")
		f.proveDead("n2")
		f.tells("n1", 1000)
		f.restart("n2")
		f.send("n1", &pb.BidRequest_Bid{Position: 1000, Following: !led})
		f.commit()
		if f.expire(); led {
			f.goesTo("n1", 10*time.Second, 1000, 50, 4)
		} else {
			f.waits(gaveUp, 10*time.Second, 1000, 50, 4)
		}
	}
}

func TestAPromotionThatLapsesDoesNotShowThatEarlierHoldersNeverWrote(t *testing.T) {
	f := failedOver(t)
	f.proveDead("n2") // It has written to 50.
	f.goesTo("n3", 10*time.Second, mute, mute, 4)
	f.restart("n1")
	f.restart("n2")
	f.expire()
	f.waits(gaveUp, 10*time.Second, 1000, 50, 4)
}

func TestADoubtOutlastsItsNodesBeingForgotten(t *testing.T) {
	for _, early := range []bool{false, true} {
		f := held(t)
		forget := func() { f.apply(pb.CallOf(&pb.ForgetRequest{Node: "n1"})) }
		offer := func(winner string, positions map[string]uint64) {
			for range 50 {
				for _, n := range []string{"n1", "n2", "n3"} {
					if position, up := positions[n]; up {
						f.send(n, &pb.BidRequest_Bid{Position: position})
					}
				}
				if f.run(tick); winner != "" && f.permits("a", winner) {
					f.acquire(winner, "a")
					f.commit()
					return
				}
			}
			if winner != "" || !strings.Contains(f.explain().WhyUnled, gaveUp) {
				t.Fatalf("forgotten before the first grant: %v; want %q: %v", early, winner, f.explain())
			}
		}
		if f.proveDead("n1"); early {
			forget()
		}
		if offer("n2", map[string]uint64{"n2": 800, "n3": 700}); !early {
			forget()
		}
		f.proveDead("n2")
		offer("n3", map[string]uint64{"n3": 750})
		f.restart("n1")
		f.restart("n2")
		f.proveDead("n3")
		offer("", map[string]uint64{"n1": 1000, "n2": 790})
	}
}

func TestAHolderThatIsForgottenBeforeAnElectionIsDoubted(t *testing.T) {
	bug := known.Bug(t, "forgotten-holder-is-not-doubted")
	f := held(t)
	f.proveDead("n1")
	f.apply(pb.CallOf(&pb.ForgetRequest{Node: "n1"}))
	f.elect()
	f.tells("n2", 800)
	if f.chooser.loggedDoubt(f.office.ShardNamed("a"), "n1") == nil {
		bug.Errorf("n1 may come back with writes that n2 lacks, and is not doubted")
	}
}

func TestAnAcceptedLossDoubtsTheOthersOnlyBeyondTheHeir(t *testing.T) {
	bug := known.Bug(t, "heir-is-not-asked")
	for want, positions := range map[string][]int{"n1": {1000, mute, 800}, "n3": {1<<40 + 80, mute, 1<<40 + 90}} {
		f := held(t)
		f.stop(1000)
		f.answer(time.Second, mute, 800, 700)
		for len(f.chooser.vacancies.at(f.office.ShardNamed("a")).bids) > 0 { // The move comes between two canvasses.
			f.answer(tick, mute, 800, 700)
		}
		f.moveAccepting("n2", true)
		f.goesTo("n2", time.Second, mute, 800, mute)
		f.answer(untoldPromotion + 2*probeEvery)
		f.restart("n1")
		f.send("n2", &pb.BidRequest_Bid{Position: uint64(positions[2])})
		f.proveDead("n2")
		switch got := f.answer(10*time.Second, positions...); got {
		case want:
		case "":
			bug.Errorf("nobody is chosen, and %s should be", want)
		default:
			t.Errorf("%s is chosen, and %s should be", got, want)
		}
	}
}

func TestWhereAHolderStoppedIsKnownToTheNextLeader(t *testing.T) {
	f := failedOver(t)
	f.stop(50)
	f.elect()
	f.restart("n1")
	f.goesTo("n3", 10*time.Second, 1000, mute, 50)
}

// The floor of 5 stays for a minute, since n3 does not tell of its promotion.
func TestAnEarlierHoldersFloorCondemnsNobody(t *testing.T) {
	f := held(t)
	f.proveDead("n1")
	f.goesTo("n2", tick, mute, 4, 4)
	f.answer(time.Second)
	f.stop(5)
	f.goesTo("n3", time.Second, mute, mute, 5)
	f.restart("n1")
	f.restart("n2")
	f.answer(3*time.Second, 1000, 5, 900) // n1 has been rebuilt, and n3's reading is old.
	f.proveDead("n3")
	f.waits(gaveUp, 10*time.Second, 1000, 5, mute)
}

func TestServersThatRestartRememberThatNobodyHasLed(t *testing.T) {
	f := held(t)
	f.proveDead("n1")
	f.goesTo("n3", 10*time.Second, mute, declines, 800)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.goesTo("n2", 10*time.Second, mute, 900, 800)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	s := f.office.Shard(f.office.ShardNamed("a"))
	s.LastHolder, s.Ending, s.Continuous = 0, lease.Unknown, false // These are not stored.
	f.elect()
	f.restart("n1")
	f.goesTo("n1", 10*time.Second, 1000, 900, 800)
}

func TestALateDoubtDoesNotSayThatNobodyHasLed(t *testing.T) {
	f := failedOver(t)
	token := f.explain().Token
	f.proveDead("n2")
	f.office.Learn(&wire.Learned{Shards: []*wire.Learned_Shard{{Name: "a", Token: token, Doubts: []*wire.Doubt{{Node: "n1", Beyond: 5, UnwrittenTo: 5}}}}})
	if f.commit(); f.chooser.loggedDoubt(f.office.ShardNamed("a"), "n1").UnwrittenTo != 0 {
		t.Error("n2 may have written")
	}
}

func TestAStandbyThatReplaysInAFailedPromotionKeepsNobodyOut(t *testing.T) {
	bug := known.Bug(t, "failed-promotions-leave-a-doubt")
	f := held(t)
	f.proveDead("n1")
	f.goesTo("n2", time.Second, mute, 800, 700)
	f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	f.restart("n1")
	if holder := f.answer(10*time.Second, 1000, 900, 700); holder == "" {
		bug.Errorf("nobody is chosen, though n1 has every write")
	} else if holder != "n1" {
		t.Errorf("%s is chosen, and lacks what n1 wrote", holder)
	}
}
