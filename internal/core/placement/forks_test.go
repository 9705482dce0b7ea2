package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
	"tenure/verify/known"
)

const gaveUp = " is the furthest ahead, but perhaps by writes that an earlier failover gave up"

// paired is held, with nodes that give epochs, and all have n1's token.
func paired(t *testing.T) *fleet {
	f := held(t)
	f.epochs = map[string]uint64{}
	f.store("n1", "n2", "n3")
	return f
}

// store has the holder's token reach the replicas. It changes nothing if the fleet gives bare numbers.
func (f *fleet) store(nodes ...string) {
	for _, node := range nodes {
		if f.epochs != nil {
			f.epochs[node] = uint64(f.leaderState.Shard(f.leaderState.ShardNamed("a")).LastToken())
		}
	}
}

// failOver has n1 die at position 1000, and n2 take over at 5, which n3 follows.
func (f *fleet) failOver() *fleet {
	f.proveDead("n1")
	f.goesTo("n2", tick, mute, 5, 4)
	f.store("n2", "n3")
	f.answer(time.Second)
	return f
}

func failedOver(t *testing.T) *fleet { return held(t).failOver() }

func (f *fleet) marked(node string) bool {
	return f.leaderState.Record(f.leaderState.ShardNamed("a")).HasMark(node)
}

// name accepts the loss for a node.
func (f *fleet) name(forcedSuccessor string, positions ...int) {
	f.t.Helper()
	f.moveAccepting(forcedSuccessor, true)
	f.goesTo(forcedSuccessor, time.Second, positions...)
}

// A fork is a story that ends with a vacancy. With epochs the right replica wins. With bare numbers that one wins too, or the shard
// waits for the one that is marked.
type fork struct {
	play           func(*fleet)
	positions      []int
	winner, marked string
}

func (story fork) endsWithBareNumbers(f *fleet) {
	f.t.Helper()
	if story.marked == "" {
		f.goesTo(story.winner, 10*time.Second, story.positions...)
	} else {
		f.waits(story.marked+gaveUp, 20*time.Second, story.positions...)
	}
}

var forks = map[string]fork{
	"a former primary returns with its tail": {func(f *fleet) {
		f.failOver().elect()
		f.restart("n1")
		f.answer(3*time.Second, 1000, 50, 50)
		f.proveDead("n2")
	}, []int{1000, mute, 50}, "n3", "n1"},
	"it is drained, and overtaken by the holder alone": {func(f *fleet) {
		f.failOver().restart("n1")
		f.drain("n1")
		f.answer(3*time.Second, 1000, 1100, 900)
		f.proveDead("n2")
	}, []int{1000, mute, 900}, "n3", "n1"},
	"it replays, so that its number rises past the holder's": {func(f *fleet) {
		f.failOver().restart("n1")
		for at := range 10 {
			f.answer(time.Second, 100*at, 100*at, 50)
		}
		f.proveDead("n2")
	}, []int{1000, mute, 50}, "n3", "n1"},
	"two forks end level": {func(f *fleet) {
		f.failOver().restart("n1")
		f.stand(&pb.Candidacy{Shard: "a", Priority: 1}, "n1")
		f.proveDead("n2")
	}, []int{1000, mute, 1000}, "n3", ""},
	"the holder says where it stopped, before an election": {func(f *fleet) {
		f.failOver().stop(50)
		f.elect()
		f.restart("n1")
	}, []int{1000, mute, 50}, "n3", ""},
	"the holder restarts with its data": {func(f *fleet) {
		f.failOver().restart("n1")
		f.proveDead("n2")
		f.restart("n2")
	}, []int{1000, 51, 50}, "n2", "n1"},
	"the former primary has just been rebuilt": {func(f *fleet) {
		f.failOver().restart("n1")
		f.store("n1")
		f.proveDead("n2")
	}, []int{60, mute, 50}, "n1", "n1"},
	"it has been rebuilt, is drained, and the holder's reading is old": {func(f *fleet) {
		f.failOver().restart("n1")
		f.store("n1")
		f.drain("n1")
		f.answer(3*time.Second, 1300, 1280, 1100)
		f.proveDead("n2")
	}, []int{1300, mute, 1100}, "n1", "n1"},
	"a holder gave a position early, and stopped without its last": {func(f *fleet) {
		f.send("n1", &pb.BidRequest_Bid{Position: 100, CanvassedAt: f.explain().Token})
		f.stop()
		f.waits("coming back", 4*time.Second, mute, 900, 900)
		f.goesTo("n2", 2*time.Second, mute, 900, 899)
		f.store("n2", "n3")
		f.restart("n1")
		f.proveDead("n2")
	}, []int{1000, mute, 950}, "n3", "n1"},
	"a brisk rolling restart": {func(f *fleet) {
		f.stop()
		f.goesTo("n2", 6*time.Second, mute, 1000, 970)
		f.restart("n1")
		f.store("n1", "n2", "n3")
		f.stop()
	}, []int{1500, mute, 1470}, "n1", "n1"},
	"every promotion has failed, and a standby has replayed further": {func(f *fleet) {
		f.proveDead("n1")
		f.goesTo("n2", time.Second, mute, 800, 700)
		f.releaseAs(pb.ReleaseRequest_NEVER_LED)
		f.restart("n1")
	}, []int{1000, 900, 700}, "n1", "n1"},
	"a failed promotion follows a reign": {func(f *fleet) {
		f.failOver().proveDead("n2")
		f.goesTo("n3", 10*time.Second, mute, mute, 4)
		f.restart("n1")
		f.restart("n2")
		f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	}, []int{1000, 50, 4}, "n2", "n1"},
	"the fork itself fails a promotion": {func(f *fleet) {
		f.failOver().restart("n1")
		f.proveDead("n2")
		f.goesTo("n1", 10*time.Second, 1000, mute, declines)
		f.restart("n2")
		f.elect()
		f.releaseAs(pb.ReleaseRequest_NEVER_LED)
	}, []int{1000, 50, declines}, "n2", "n1"},
	"an heir fails, and the former holder is back": {func(f *fleet) {
		f.stop(1000)
		f.name("n2", mute, 800, 700)
		f.releaseAs(pb.ReleaseRequest_NEVER_LED)
		f.restart("n1")
	}, []int{1000, declines, 700}, "n1", ""},
	"an heir has been restored to less than it offered before": {func(f *fleet) {
		f.stop(1000)
		f.answer(time.Second, mute, 800, 790)
		for len(f.chooser.vacancies.at(f.leaderState.ShardNamed("a")).bids) > 0 { // The move comes between two canvasses.
			f.answer(tick, mute, 800, 790)
		}
		f.name("n2", mute, 100, mute)
		f.restart("n1")
		f.store("n1", "n2")
		f.proveDead("n2")
	}, []int{500, mute, 790}, "n1", "n3"},
}

func TestNoForkWins(t *testing.T) {
	for name, story := range forks {
		t.Run(name+", with epochs", func(t *testing.T) {
			f := paired(t)
			story.play(f)
			f.goesTo(story.winner, 10*time.Second, story.positions...)
		})
		t.Run(name+", with bare numbers", func(t *testing.T) {
			f := held(t)
			story.play(f)
			story.endsWithBareNumbers(f)
		})
	}
}

// A leader of this build must choose as safely at the version before, and by what that has logged.
func TestNoForkWinsInAnUpgrade(t *testing.T) {
	for name, story := range forks {
		for _, upgrades := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				f := newFleet(t)
				f.leaderState.GoBy(wire.RulesAt(wire.Oldest))
				f.acquire("n1", "a")
				f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2", "n3")
				if story.play(f); upgrades {
					f.commit()
					f.leaderState.GoBy(wire.Rules)
					f.elect()
				}
				story.endsWithBareNumbers(f)
			})
		}
	}
}

func TestAWordEndsAMark(t *testing.T) {
	for name, word := range map[string]func(*fleet){
		"an operator's": func(f *fleet) {
			f.apply(pb.CallOf(&pb.RebuiltRequest{Node: "n1", IfNoneSince: new(f.leaderState.Revision())}))
		},
		"the node's": func(f *fleet) {
			f.apply(pb.CallOf(&pb.FollowsRequest{Node: "n1", Incarnation: f.incarnation("n1"), Shards: []string{"a"}, Tokens: []uint64{f.explain().Token}}))
		},
		"a policy": func(f *fleet) { f.apply(pb.CallOf(&pb.PolicyRequest{Policy: &pb.Policy{Ordered: true}})) },
		"an ordered number": func(f *fleet) {
			f.expect("n1 canvass a")
			f.send("n1", &pb.BidRequest_Bid{Position: 50, Ordered: true})
		},
		"an epoch": func(f *fleet) { f.send("n1", &pb.BidRequest_Bid{Position: 50, Epoch: new(f.explain().Token)}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := failedOver(t)
			f.told = nil
			f.restart("n1")
			f.run(2 * probeEvery)
			if risks := f.chooser.Explainer().Risks(); risks.Shards != 1 || !strings.Contains(risks.Some[0].Why, "tenure node rebuilt n1") {
				t.Errorf("the operator is told of %v", risks)
			}
			word(f)
			if f.answer(time.Second); f.chooser.Explainer().Risks().Shards != 0 {
				t.Errorf("the operator is still told of %v", f.chooser.Explainer().Risks())
			}
			f.proveDead("n2")
			f.goesTo("n1", time.Second, 60, mute, 50)
		})
	}
}

func TestAWordFromBeforeAFailoverEndsNoMarkOfIt(t *testing.T) {
	f := held(t)
	date, token := f.leaderState.Revision(), f.explain().Token
	f.failOver().restart("n1")
	f.apply(pb.CallOf(&pb.RebuiltRequest{Node: "n1", IfNoneSince: &date}))
	f.apply(pb.CallOf(&pb.FollowsRequest{Node: "n1", Incarnation: f.incarnation("n1"), Shards: []string{"a", "a"}, Tokens: []uint64{token, 1 << 40}}))
	f.send("n1", &pb.BidRequest_Bid{Position: 50, Epoch: &token})
	if f.commit(); !f.marked("n1") {
		t.Error("the mark has ended")
	}
}

func TestAMarkOfTheHolderEndsOnlyOnceItHasLed(t *testing.T) {
	for _, led := range []bool{false, true} {
		f := failedOver(t)
		f.restart("n1")
		f.proveDead("n2")
		f.goesTo("n1", 10*time.Second, 1000, mute, declines)
		f.send("n1", &pb.BidRequest_Bid{Position: 1000, Following: true})
		f.send("n1", &pb.BidRequest_Bid{Position: 1000, Following: !led})
		if f.answer(2 * probeEvery); f.marked("n1") == led {
			t.Errorf("it has led: %v, and then %v", led, f.explain())
		}
	}
}

func TestAFirstGrantAndAHandoverMarkNobody(t *testing.T) {
	f := canvassed(t)
	f.silent = []string{"n3"}
	f.goesTo("n1", 2*time.Second, 9, 8)
	f.stop(20)
	f.goesTo("n2", time.Second, mute, 20)
	if f.leaderState.Record(f.leaderState.ShardNamed("a")).Marked() {
		t.Error(f.explain())
	}
}

func TestAReplicaThatTheTableHasLostSightOfIsMarked(t *testing.T) {
	forget := func(f *fleet, node string) {
		f.proveDead(node)
		f.apply(pb.CallOf(&pb.ForgetRequest{Node: node, IfNoneSince: new(f.leaderState.Revision())}))
	}
	for name, c := range map[string]struct {
		lose func(*fleet)
		node string
	}{
		"a holder is forgotten":  {func(f *fleet) { forget(f, "n1") }, "n1"},
		"a holder withdraws":     {func(f *fleet) { f.withdraw("n1"); f.releaseAs(pb.ReleaseRequest_REPLICA_DOWN) }, "n1"},
		"a standby is forgotten": {func(f *fleet) { f.release("a"); f.fill(9, 1, 1); forget(f, "n3"); f.proveDead("n1") }, "n3"},
	} {
		f := held(t)
		c.lose(f)
		f.elect()
		for end := f.now.Add(10 * time.Second); f.now < end && !f.permits("a", "n2"); f.run(tick) {
			f.send("n2", &pb.BidRequest_Bid{Position: 800})
			if f.leaderState.NodeNamed("n3") != nil {
				f.send("n3", &pb.BidRequest_Bid{Position: 700})
			}
		}
		if f.acquire("n2", "a"); f.leaderState.Record(f.leaderState.ShardNamed("a")).ProvenTo(c.node) != 800 {
			t.Errorf("%s, and may come back with writes that n2 lacks: %v", name, f.explain())
		}
	}
}

func TestNobodyYieldsToAMarkedReplica(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.move("n1")
	if f.answer(10*time.Second, 50, 50, 50); slices.Contains(f.told, "n2 yield 1") {
		t.Error("the holder is disturbed for a replica that cannot be chosen")
	}
}

func TestADrainedReplicaIsUnprovenAfterARestore(t *testing.T) {
	f := newFleet(t)
	f.leaderState = registry.NewTable(&wire.Head{Revision: 100, FirstRevision: 100}).TakeOffice(f.now)
	f.elect()
	for _, node := range []string{"n1", "n2", "n3"} {
		f.restart(node)
	}
	f.drain("n1")
	f.waits("n1"+gaveUp, 10*time.Second, 1000, 950, 940)
	f.goesTo("n2", time.Second, 950, 950, 940)
}

func TestALossIsAcceptedOnlyDownToTheForcedSuccessor(t *testing.T) {
	for _, f := range []*fleet{held(t), paired(t)} {
		f.stop(1000)
		f.name("n2", mute, 990, 700)
		f.releaseAs(pb.ReleaseRequest_NEVER_LED)
		f.waits("position 990", 20*time.Second, mute, declines, 700)
	}
}

func TestAHolderThatCrashedIsChosenOnceItsForcedSuccessorHasFailed(t *testing.T) {
	paused, bounded := held(t), bounded(t)
	paused.pause()
	paused.proveDead("n1")
	paused.moveAccepting("n2", true)
	paused.apply(pb.CallOf(&pb.ResumeRequest{Prefix: "a"}))
	bounded.answer(2*time.Second, 1000)
	bounded.proveDead("n1")
	bounded.moveAccepting("n2", true)
	for _, f := range []*fleet{paused, bounded} {
		f.goesTo("n2", time.Second, mute, 800, 700)
		f.releaseAs(pb.ReleaseRequest_NEVER_LED)
		f.restart("n1")
		f.goesTo("n1", 10*time.Second, 1000, declines, 700)
	}
}

func TestAnAcceptedLossGoesToTheReplicaThatIsSureOfTheMost(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.proveDead("n2")
	if forcedSuccessor := f.chooser.ForcedSuccessor(f.now, f.leaderState.ShardNamed("a")); forcedSuccessor != "" {
		t.Errorf("%s is the heir of a shard that does not wait", forcedSuccessor)
	}
	f.waits(gaveUp, time.Second, 1000, mute, 50)
	forcedSuccessor := f.chooser.ForcedSuccessor(f.now, f.leaderState.ShardNamed("a"))
	f.apply(pb.CallOf(&pb.AcceptShardLossRequest{Shards: []string{"a"}, Heirs: []string{forcedSuccessor}, IfNoneSince: new(f.leaderState.Revision())}))
	f.goesTo("n3", time.Second, 1000, mute, 50)
}

func TestAnEpochThatTheShardNeverHadIsADecline(t *testing.T) {
	f := paired(t)
	f.epochs["n3"]++
	f.proveDead("n1")
	f.goesTo("n2", time.Second, mute, 5, 1000)
	if why := f.explain().WhyAtRisk; !strings.Contains(why, "n3 gives epoch") {
		t.Errorf("the operator is told %q", why)
	}
	f.store("n2", "n3")
	if f.answer(2*probeEvery, mute, 6, 6); f.explain().WhyAtRisk != "" {
		t.Error(f.explain())
	}
}

func TestAnEmptyReplicaDoesNotWinBecauseTheClusterIsNew(t *testing.T) {
	f := canvassed(t)
	f.epochs = map[string]uint64{"n1": 0, "n2": 0, "n3": 9000}
	f.waits("n3 gives epoch 9000", 20*time.Second, 0, 0, 77)
	f.name(f.chooser.ForcedSuccessor(f.now, f.leaderState.ShardNamed("a")), 0, 0, 77)
	f.store("n1", "n2", "n3")
	f.proveDead("n3")
	f.goesTo("n2", time.Second, 78, 79, mute)
}

func TestABareNumberAfterEpochsIsADeclineUntilALossIsAccepted(t *testing.T) {
	f := paired(t).failOver()
	f.restart("n1")
	delete(f.epochs, "n1")
	f.proveDead("n2")
	f.goesTo("n3", time.Second, 1000, mute, 50)
	f.proveDead("n3")
	f.waits("n1 gives no epoch", 10*time.Second, 1000)
	f.name("n1", 1000)
	f.release("a")
	f.goesTo("n1", time.Second, 1001)
}

func TestEpochsTakeOverOnlyOnceAHolderHasStoredItsToken(t *testing.T) {
	for stored, want := range map[bool]string{false: "", true: "n3"} {
		f := failedOver(t)
		f.restart("n1")
		if f.epochs = map[string]uint64{"n1": 0, "n2": 0, "n3": 0}; stored {
			f.store("n2", "n3")
		}
		f.proveDead("n2")
		if f.answer(10*time.Second, 1000, mute, 50) != want {
			t.Errorf("the token is stored: %v, and then %v", stored, f.explain())
		}
	}
}

func TestAReplicaThatHasHadItsTriesKeepsItsWrites(t *testing.T) {
	f := paired(t)
	for range 20 {
		f.release("a")
		f.goesTo("n1", 3*time.Second, 9, 8, 1)
	}
	if why := f.explain().WhyUnled; !strings.Contains(why, "--accept-loss") {
		t.Errorf("the operator is told %q", why)
	}
}

// failPromotionsOfN2 starts n2 and n3 level, and has each promotion store its token and fail. It returns the last node that was tried.
func (f *fleet) failPromotionsOfN2(electsOnce bool) (holder string) {
	for end, at := f.now.Add(time.Minute), uint64(9); f.now < end && holder != "n3"; f.run(tick) {
		f.send("n2", &pb.BidRequest_Bid{Position: at, Following: true})
		f.send("n3", &pb.BidRequest_Bid{Position: 9, Following: true})
		for _, node := range []string{"n2", "n3"} {
			if f.permits("a", node) {
				f.acquire(node, "a")
				f.store(node)
				f.releaseAs(pb.ReleaseRequest_NEVER_LED)
				if holder, at = node, at+1; electsOnce && at == 10 {
					f.elect()
				}
			}
		}
	}
	return holder
}

// What a failed promotion wrote may be more than its token, so a bound must allow for that. Its epoch is no obstacle.
func TestTheTokensOfFailedPromotionsKeepNobodyOutUnderAMaxLag(t *testing.T) {
	for want, lag := range map[string]*uint64{"n2": nil, "n3": new(uint64(10))} {
		f := paired(t)
		f.stand(&pb.Candidacy{Shard: "a", Priority: 1, MaxLag: lag}, "n2")
		f.proveDead("n1")
		holder := f.failPromotionsOfN2(false)
		if holder != want {
			t.Errorf("the last to be tried is %s, want %s", holder, want)
		}
	}
}

func TestAHolderThatCouldNotReadItsLastPositionIsWaitedFor(t *testing.T) {
	f := held(t)
	f.send("n1", &pb.BidRequest_Bid{Last: true, Decline: true, Unread: true, CanvassedAt: f.explain().Token})
	f.stop()
	f.elect()
	f.waits("n1 had led it without giving a position", time.Minute, mute, 8, 1)
	f.restart("n1")
	f.goesTo("n1", time.Second, 9, 8, 1)
}

func TestReplicasThatCannotLagWaitForNoLastPosition(t *testing.T) {
	f := held(t)
	f.send("n1", &pb.BidRequest_Bid{Last: true, Decline: true, Unread: true, CanvassedAt: f.explain().Token})
	f.stop()
	for _, node := range []string{"n2", "n3"} {
		f.chooser.Bid(f.now, f.leaderState.NodeNamed(node), []*pb.BidRequest_Bid{{Shard: "a"}}) // One with no date has no position.
	}
	if f.run(time.Second); !f.permits("a", "n2") && !f.permits("a", "n3") {
		t.Errorf("neither may have the shard: %v", f.explain())
	}
}

func TestAHolderWhoseLastReadingFailedIsNotWaitedFor(t *testing.T) {
	f := held(t)
	f.send("n1", &pb.BidRequest_Bid{Last: true, Decline: true, CanvassedAt: f.explain().Token})
	f.stop()
	f.goesTo("n2", 10*time.Second, mute, 8, 1)
}

func TestAHolderThatCannotFinishSteppingDownCountsAsUnled(t *testing.T) {
	f := held(t)
	f.send("n1", &pb.BidRequest_Bid{Position: 9})
	for range promotionOverdue/probeEvery + 2 {
		f.send("n1", &pb.BidRequest_Bid{Decline: true, Following: true, CanvassedAt: f.explain().Token})
		f.run(probeEvery)
	}
	if f.chooser.Progress(f.now).Unled != 1 {
		t.Error(f.explain())
	}
}

func TestAShardThatIsVacantInAnUpgradeMarksItsLastHolder(t *testing.T) {
	f := newFleet(t)
	f.leaderState.GoBy(wire.RulesOf9)
	f.acquire("n1", "a")
	f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2", "n3")
	f.proveDead("n1")
	if f.leaderState.NoteUpgrade(9); f.leaderState.Shard(f.leaderState.ShardNamed("a")).LastToken() != 0 {
		t.Error("the entry that raised a cluster to version 9 has gained an effect")
	}
	f.leaderState.NoteUpgrade(10)
	f.leaderState.GoBy(wire.Rules)
	f.leaderState.Shard(f.leaderState.ShardNamed("a")).Ending = lease.Unknown // As after a restart of the servers.
	f.elect()
	if f.goesTo("n2", 20*time.Second, mute, 5, 4); !f.marked("n1") {
		t.Error(f.explain())
	}
}

func TestEpochsDoNotTakeOverFromAHolderThatStoredNoToken(t *testing.T) {
	f := held(t)
	f.epochs = map[string]uint64{"n2": 0, "n3": 0}
	f.failOver().restart("n1")
	f.apply(pb.CallOf(&pb.RebuiltRequest{Node: "n1", IfNoneSince: new(f.leaderState.Revision())}))
	f.proveDead("n2")
	f.goesTo("n1", 10*time.Second, 60, mute, 50)
}

func (f *fleet) restartReplica(node string) {
	f.apply(pb.CallOf(&pb.StandRequest{Node: node, Incarnation: f.incarnation(node), Restarted: []string{"a"}}))
}

func TestADemotionThatRestartsAReplicaLeavesNoFinalPosition(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f := held(t)
		if f.proveDead("n3"); restarts {
			f.restartReplica("n1")
		}
		f.stop(9)
		if f.goesTo("n2", 10*time.Second, mute, 9, mute); f.marked("n3") != restarts {
			t.Errorf("it has restarted: %v, and then %v", restarts, f.explain())
		}
	}
}

func TestAPausedHolderThatRestartsUnderItsLeaseWaitsForAStandby(t *testing.T) {
	f := canvassed(t)
	f.goesTo("n1", tick, 9, 8, 7)
	f.pause()
	f.proveDead("n3")
	f.restartReplica("n1")
	f.releaseAs(pb.ReleaseRequest_REPLICA_DOWN)
	f.waits("has restarted and may have lost writes", 30*time.Second, 0, declines, mute)
	f.answer(10*time.Second, 0, 8, mute)
	if forcedSuccessor := f.chooser.ForcedSuccessor(f.now, f.leaderState.ShardNamed("a")); forcedSuccessor != "" {
		t.Errorf("an accepted loss would go to %s, though the end of the pause would lose less", forcedSuccessor)
	}
}

func TestStandbysGoOnReceivingUpToAFinalPosition(t *testing.T) {
	for want, last := range [][]uint64{{9}, nil} {
		f := held(t)
		f.stop(last...)
		f.notices = nil
		if f.run(time.Second); len(f.notices) == 0 || int(f.notices[0].Vacant) != want {
			t.Errorf("after the last positions %v the notices are %v", last, f.notices)
		}
	}
}

func TestNoPositionIsFinalOnceALossOfHistoryIsAccepted(t *testing.T) {
	f := synchronous(t)
	f.send("n1", &pb.BidRequest_Bid{Position: 20, CanvassedAt: f.explain().Token, Last: true})
	f.commit()
	f.releaseAs(pb.ReleaseRequest_PLANNED)
	f.commit(&wire.Command{Kind: &wire.Command_AcceptLoss{AcceptLoss: &wire.AcceptLoss{Revision: 1 << 40, IfNoneSince: f.leaderState.Revision()}}})
	f.proveDead("n1")
	f.proveDead("n2")
	f.waits("its quorum needs", 20*time.Second, mute, mute, 20)
}

func TestTheTokensOfFailedPromotionsKeepNobodyOutAfterAnElection(t *testing.T) {
	bug := known.Bug(t, "election-forgets-failed-tokens")
	f := paired(t)
	f.stand(&pb.Candidacy{Shard: "a", Priority: 1, MaxLag: new(uint64(10))}, "n2")
	f.proveDead("n1")
	if f.failPromotionsOfN2(true) != "n3" {
		bug.Errorf("n3 is never tried: %v", f.explain())
	}
}

func TestAStandbyThatLeavesBeforeItHasGivenAPositionIsMarked(t *testing.T) {
	f := held(t)
	f.send("n1", &pb.BidRequest_Bid{Position: 3})
	f.commit()
	f.withdraw("n3")
	f.proveDead("n1")
	f.goesTo("n2", 10*time.Second, mute, 5, mute)
	if f.stand(&pb.Candidacy{Shard: "a"}, "n3"); !f.marked("n3") {
		t.Error(f.explain())
	}
}
