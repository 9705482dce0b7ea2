package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

func (f *fleet) quorumOf(copies uint32, members ...string) *pb.QuorumRequest {
	shard := &pb.QuorumRequest_Shard{Shard: "a"}
	if copies > 0 {
		shard.Quorum = &pb.Quorum{Members: members, Copies: copies}
	}
	return &pb.QuorumRequest{Shards: []*pb.QuorumRequest_Shard{shard}, IfNoneSince: new(f.leaderState.Revision())}
}

// set repeats a call as the leader's dispatcher does, while the nodes give these positions.
func (f *fleet) set(r *pb.QuorumRequest, positions ...int) *pb.Refusal {
	for range 400 {
		if done, refusal := f.chooser.SetQuorums(f.now, r); done || refusal != nil {
			return refusal
		}
		f.answer(tick, positions...)
	}
	return pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "it has taken too long")
}

// synchronous is a fleet in which n1 holds "a", and has confirmed each write beyond position 10 on two of the three.
func synchronous(t *testing.T) *fleet {
	f := paired(t)
	if refusal := f.set(f.quorumOf(2, "n3", "n1", "n2"), 10); refusal != nil {
		t.Fatal(refusal)
	}
	return f
}

func TestAQuorumWaitsForAReplicaThatMayHaveConfirmedAWrite(t *testing.T) {
	f := synchronous(t)
	f.proveDead("n2")
	if why := f.explain().WhyAtRisk; !strings.Contains(why, "needs 2 of its members") {
		t.Errorf("the operator is told %q", why)
	}
	f.proveDead("n1")
	f.elect()
	f.waits("it waits for n1 or n2", time.Minute, mute, mute, 20)
	f.restart("n2")
	f.waits("all of them since n2 restarted", time.Minute, mute, 0, 20)
	f.restart("n1")
	f.goesTo("n1", time.Second, 30, 0, 20)
}

func TestAQuorumThatHasAnsweredWaitsForNobodyElse(t *testing.T) {
	f := synchronous(t)
	f.releaseAs(pb.ReleaseRequest_PLANNED)
	f.goesTo("n3", tick, declines, 19, 20)
}

func TestAMemberThatHasRestartedCountsOnceTheHolderHasBeenReadAgain(t *testing.T) {
	for name, restart := range map[string]func(*fleet){
		"its node": func(f *fleet) { f.restart("n2") },
		"its database": func(f *fleet) {
			f.apply(pb.CallOf(&pb.StandRequest{Node: "n2", Incarnation: f.incarnation("n2"), Restarted: []string{"a"}}))
		},
		"its candidacy": func(f *fleet) { f.withdraw("n2"); f.stand(&pb.Candidacy{Shard: "a"}, "n2") },
	} {
		for _, read := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				f := synchronous(t)
				before := f.leaderState.Revision()
				restart(f)
				f.send("n1", &pb.BidRequest_Bid{Position: 11, CanvassedAt: before})
				if f.commit(); read {
					f.answer(3*probeEvery, 30)
				}
				if f.proveDead("n1"); read {
					f.waits("position 30", 20*time.Second, mute, 0, 20)
					f.goesTo("n3", time.Second, mute, 0, 30)
				} else {
					f.waits("since n2 restarted", 20*time.Second, mute, 0, 20)
				}
			})
		}
	}
}

func TestANodeThatKeepsItsGenerationHasNotRestarted(t *testing.T) {
	for generation, want := range map[uint64]string{7: "n3", 8: ""} {
		f := synchronous(t)
		register := func(generation uint64) {
			f.apply(pb.CallOf(&pb.RegisterRequest{Node: "n2", Generation: generation, IfNoneSince: new(f.leaderState.Revision())}))
			f.stand(&pb.Candidacy{Shard: "a"}, "n2")
		}
		register(7)
		f.answer(3*probeEvery, 10)
		f.proveDead("n1")
		register(7)
		register(generation)
		if f.answer(20*time.Second, mute, 19, 20) != want {
			t.Errorf("at generation %d: %v", generation, f.explain())
		}
	}
}

func TestARestartVoidsTheAnswersOfAVacancy(t *testing.T) {
	f := paired(t)
	f.proveDead("n1")
	f.send("n2", &pb.BidRequest_Bid{Position: 20})
	f.send("n3", &pb.BidRequest_Bid{Position: 19})
	f.apply(pb.CallOf(&pb.StandRequest{Node: "n2", Incarnation: f.incarnation("n2"), Restarted: []string{"a"}}))
	if f.permits("a", "n2") {
		t.Error("it is chosen for what it had before")
	}
	f.goesTo("n3", time.Second, mute, 0, 19)
}

func TestAnUnfitMemberAnswersForTheQuorum(t *testing.T) {
	f := synchronous(t)
	f.stand(&pb.Candidacy{Shard: "a", Unfit: true}, "n2")
	f.proveDead("n1")
	f.waits("it waits for n1", 20*time.Second, mute, 21, 20)
	f.goesTo("n3", time.Second, mute, 21, 21)
}

func TestAFinalPositionTakesThePlaceOfTheQuorum(t *testing.T) {
	f := synchronous(t)
	f.proveDead("n2")
	f.stop(20)
	f.goesTo("n3", time.Second, mute, mute, 20)
	f.store("n3")
	f.releaseAs(pb.ReleaseRequest_REPLICA_DOWN)
	f.waits("its quorum needs", 20*time.Second, mute, mute, 20)
}

func TestAQuorumLetsAReplicaThatHasHadItsTriesBePassedOver(t *testing.T) {
	f := synchronous(t)
	holder := "n1"
	for end := f.now.Add(time.Minute); holder == "n1" && f.now < end; holder = f.answer(3*time.Second, 21, 20, 19) {
		f.release("a")
	}
	if holder != "n2" {
		t.Error(f.explain())
	}
}

func TestAQuorumIsLoggedOnlyWithAReadingThatBeganAfterItsCall(t *testing.T) {
	f := synchronous(t)
	f.restart("n3")
	f.told = nil
	if f.run(2 * probeEvery); !slices.Contains(f.told, "n1 canvass a") { // It is slow to answer.
		t.Fatal("the holder is not asked, so it has no reading under way")
	}
	before, r := f.leaderState.Revision(), f.quorumOf(3, "n1", "n2", "n3")
	f.chooser.SetQuorums(f.now, r)
	f.commit()
	f.send("n1", &pb.BidRequest_Bid{Position: 11, CanvassedAt: before})
	if f.commit(); f.explain().Quorum.Copies != 2 {
		t.Fatal(f.explain())
	}
	if refusal := f.set(r, 50); refusal != nil || f.explain().KnownPosition != 50 {
		t.Error(refusal, f.explain())
	}
}

func TestAQuorumIsRefused(t *testing.T) {
	for want, prepare := range map[string]func(*fleet) *pb.QuorumRequest{
		"does not stand": func(f *fleet) *pb.QuorumRequest { f.withdraw("n2"); return f.quorumOf(1, "n2") },
		"is not led":     func(f *fleet) *pb.QuorumRequest { f.proveDead("n1"); return f.quorumOf(0) },
		"gives no epoch": func(f *fleet) *pb.QuorumRequest { f.epochs = nil; return f.quorumOf(1, "n1") },
		"store its token": func(f *fleet) *pb.QuorumRequest {
			f.epochs["n1"]--
			return f.quorumOf(1, "n1")
		},
		"has been set since": func(f *fleet) *pb.QuorumRequest {
			late := f.quorumOf(3, "n1", "n2", "n3")
			f.set(f.quorumOf(2, "n1", "n2", "n3"), 10) // It changes nothing but the date.
			return late
		},
		"does not hold": func(f *fleet) *pb.QuorumRequest {
			r := f.quorumOf(0)
			r.Node, r.Incarnation, r.Shards[0].Token = "n2", f.incarnation("n2"), f.explain().Token
			return r
		},
	} {
		f := synchronous(t)
		if refusal := f.set(prepare(f), 10); !strings.Contains(refusal.GetMessage(), want) || f.explain().Quorum.GetCopies() != 2 {
			t.Errorf("want %q: %v, and %v", want, refusal, f.explain())
		}
	}
}

func TestAQuorumThatKeepsAllOfItsMembersMayKeepOneThatHasLeft(t *testing.T) {
	f := synchronous(t)
	f.withdraw("n2")
	if refusal := f.set(f.quorumOf(1, "n1", "n2", "n3"), 10); refusal != nil || f.explain().Quorum.GetCopies() != 1 {
		t.Error(refusal, f.explain())
	}
}

func TestAHolderThatOwnsItsQuorumTakesNoneFromAnOperator(t *testing.T) {
	for _, byHolder := range []bool{false, true} {
		f := synchronous(t)
		r := f.quorumOf(3, "n1", "n2", "n3")
		if byHolder {
			r.Node, r.Incarnation, r.Shards[0].Token = "n1", f.incarnation("n1"), f.explain().Token
		}
		done, refusal := f.chooser.SetQuorums(f.now, r)
		for tries := 400; tries > 0 && !done && refusal == nil; tries-- {
			f.send("n1", &pb.BidRequest_Bid{Position: 10, OwnsQuorum: true})
			f.answer(tick)
			done, refusal = f.chooser.SetQuorums(f.now, r)
		}
		if set := f.explain().Quorum.GetCopies() == 3; set != byHolder || strings.Contains(refusal.GetMessage(), "itself") == byHolder {
			t.Errorf("by the holder, %v: %v, and %v", byHolder, refusal, f.explain())
		}
	}
}

func TestAQuorumIsRemovedWithoutAReading(t *testing.T) {
	f := synchronous(t)
	if refusal := f.set(f.quorumOf(0)); refusal != nil || f.explain().Quorum != nil {
		t.Fatal(refusal, f.explain())
	}
	if f.answer(10 * time.Second); len(f.chooser.wishes)+len(f.chooser.probes.of.all)+f.chooser.orders.len() > 0 {
		t.Error("the leader still remembers the call")
	}
}

func TestAHolderUnderAQuorumIsNotProbedForAMaxLag(t *testing.T) {
	f := synchronous(t)
	f.stand(&pb.Candidacy{Shard: "a", MaxLag: new(uint64(0))}, "n1")
	f.answer(10*time.Second, 21) // Nobody else has its last write.
	f.proveDead("n1")
	f.goesTo("n2", time.Second, mute, 20, 19)
}

func TestAHolderThatHasRestartedVouchesForNothing(t *testing.T) {
	f := synchronous(t)
	f.apply(pb.CallOf(&pb.StandRequest{Node: "n1", Incarnation: f.incarnation("n1"), Restarted: []string{"a"}}))
	f.answer(3*probeEvery, 15)
	if refusal := f.set(f.quorumOf(3, "n1", "n2", "n3"), 15); refusal.GetReason() != pb.Reason_CONFLICT {
		t.Errorf("a new quorum is answered with %v", refusal)
	}
	f.releaseAs(pb.ReleaseRequest_REPLICA_DOWN)
	f.waits("n2", 20*time.Second, 15, mute, 20)
	f.goesTo("n2", 5*time.Second, 15, 50, 20)
}

func TestTheSameQuorumAgainRaisesNoKnownPosition(t *testing.T) {
	f := synchronous(t)
	late := f.quorumOf(3, "n1", "n2", "n3")
	if refusal := f.set(f.quorumOf(2, "n1", "n2", "n3"), 30); refusal != nil {
		t.Fatal(refusal)
	}
	if refusal := f.set(late, 30); refusal.GetReason() != pb.Reason_TOO_OLD {
		t.Errorf("an earlier call is answered with %v", refusal)
	}
	f.proveDead("n1")
	f.goesTo("n3", time.Second, mute, 19, 20)
}

func TestAQuorumIsReadAfreshThoughOtherShardsAreProbedAtEveryTick(t *testing.T) {
	f := synchronous(t)
	for i := range probeEvery / tick {
		shard := fmt.Sprint("bounded/", int(i))
		f.acquire("n3", shard)
		f.stand(&pb.Candidacy{Shard: shard, MaxLag: new(uint64(1))}, "n3")
		f.run(tick)
	}
	newMarket(f, false).suspect("n2")
	f.apply(pb.CallOf(&pb.RegisterRequest{Node: "n2", IfNoneSince: new(f.leaderState.Revision())}))
	f.told = nil
	if f.run(5 * time.Second); !slices.Contains(f.told, "n1 canvass a") {
		t.Error("the holder is not asked, though a member has restarted")
	}
}
