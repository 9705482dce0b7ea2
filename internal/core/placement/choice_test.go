package placement

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

func TestTheOrderAmongWinners(t *testing.T) {
	ahead := succession.Position{Offset: 9}
	for name, c := range map[string]struct{ winner, loser offer }{
		"position before failures":        {offer{position: ahead, failures: 4, heldLast: true}, offer{priority: 9}},
		"failures before priority":        {offer{failures: 1}, offer{failures: 2, priority: 9}},
		"the last holder after its equal": {offer{}, offer{heldLast: true, priority: 9}},
		"an operator has revoked it":      {offer{}, offer{priority: 9, standing: ousted}},
		"position before a revocation":    {offer{position: ahead, standing: ousted}, offer{}},
		"an operator has drained it":      {offer{}, offer{priority: 9, standing: drained}},
		"position before a drain":         {offer{position: ahead, standing: drained}, offer{}},
		"an operator has named it":        {offer{standing: named, failures: 9}, offer{priority: 9}},
		"position before a planned move":  {offer{position: ahead}, offer{standing: named}},
		"it has had its tries":            {offer{standing: drained}, offer{position: ahead, standing: spent}},
	} {
		for _, offers := range [][]offer{{c.winner, c.loser}, {c.loser, c.winner}} {
			if got := pick(offers, succession.Verdict{Winners: 0b11}); got == nil || *got != c.winner {
				t.Errorf("%s: picked %+v of %+v", name, got, offers)
			}
		}
	}
}

// commit applies these commands, and those that the Chooser has proposed.
func (f *fleet) commit(commands ...*wire.Command) (count int) {
	for _, cmd := range commands {
		f.leaderState.Propose(cmd)
	}
	for _, cmd := range f.leaderState.TakeProposals() {
		f.leaderState.Apply(f.now, cmd)
		count++
	}
	f.chooser.Changed(f.now, f.leaderState.TakeChanges())
	return count
}

// fill has the nodes bid these positions for "a" until one is invited, and grants it to that one.
func (f *fleet) fill(positions ...uint64) (holder string) {
	f.t.Helper()
	for end := f.now.Add(3 * time.Second); f.now < end; f.run(tick) {
		f.bid("a", positions...)
		f.commit()
		for _, n := range f.leaderState.Nodes() {
			if f.chooser.Invites(f.leaderState.ShardNamed("a"), n.ID) {
				f.acquire(n.Name, "a")
				return n.Name
			}
		}
	}
	return ""
}

func (f *fleet) explain() *pb.Lease {
	return f.chooser.Explainer().Explain(f.now, &pb.GetLeaseRequest{Shard: "a", Explain: true})
}

func (f *fleet) releaseAs(why pb.ReleaseRequest_Why) {
	l := f.explain()
	f.apply(pb.CallOf(&pb.ReleaseRequest{Shard: "a", Token: l.Token, Node: l.Holder, Incarnation: f.incarnation(l.Holder), Why: why}))
}

func (f *fleet) expire() {
	f.commit(&wire.Command{Kind: &wire.Command_Expire{Expire: &wire.Expire{Node: f.explain().Holder, Tokens: []uint64{f.explain().Token}}}})
}

func TestOnlyAHolderThatSaysItIsDownIsNotWaitedFor(t *testing.T) {
	for why := range pb.ReleaseRequest_Why(len(pb.ReleaseRequest_Why_name)) {
		f := held(t)
		f.releaseAs(why)
		f.decline("n1", "a")
		f.bid("a", 0, 5, 4)
		if f.permits("a", "n2") != (why == pb.ReleaseRequest_REPLICA_DOWN) {
			t.Errorf("after %v: %v", why, f.explain())
		}
	}
}

func TestPlannedReleasesAndALostNodeLeaveNoRecord(t *testing.T) {
	f := held(t)
	for range 10 {
		f.releaseAs(pb.ReleaseRequest_PLANNED)
		f.fill(1, 1, 1)
	}
	f.expire()
	if f.fill(1, 1, 1); f.now != 0 || len(f.chooser.troubles.of) != 0 {
		t.Errorf("it took %v, and left %v", f.now.Sub(0), f.explain())
	}
}

func TestFailuresAreForgottenOnceAHolderLasts(t *testing.T) {
	f := held(t)
	f.release("a")
	f.fill(1, 1, 1)
	if f.explain().Candidates[0].Failures != 1 {
		t.Errorf("the failure is not shown: %v", f.explain())
	}
	if f.run(forgetAfter + troubleEvery); len(f.chooser.troubles.of)+f.chooser.troubles.rounds.len() != 0 {
		t.Errorf("it is remembered: %v", f.explain())
	}
}

func TestAHandoverEndsARunOfFailures(t *testing.T) {
	f := held(t)
	for range restlessAfter {
		f.release("a")
		f.fill(9, 1, 1)
	}
	before := f.chooser.Progress(f.now).Unled
	f.releaseAs(pb.ReleaseRequest_PLANNED)
	if f.fill(9, 1, 1); before != 1 || f.chooser.Progress(f.now).Unled != 0 || f.explain().Candidates[0].Failures != 0 {
		t.Errorf("%d were unled, and now: %v", before, f.explain())
	}
}

func TestANodeThatDiesOfEachPromotionHasItsTries(t *testing.T) {
	f := lenient(t)
	tries := 0
	for holder := "n1"; holder == "n1" && tries < 10; tries++ {
		f.run(3 * time.Second)
		f.expire()
		holder = f.fill(9, 5, 1)
	}
	if tries != 4 || f.explain().Holder != "n2" {
		t.Errorf("after %d tries: %v", tries, f.explain())
	}
}

func TestADrainedHolderGetsBackAShardThatTheOthersKeepFailing(t *testing.T) {
	f := held(t)
	f.apply(pb.CallOf(&pb.DrainRequest{Node: "n1"}))
	for holder := ""; holder != "n1"; holder = f.fill(9, 9, 9) {
		if f.now.Sub(0) > 20*time.Second {
			t.Fatal(f.explain())
		}
		f.release("a")
	}
	f.takeNotices()
	f.told = nil
	f.run(minRespite - tick)
	f.expect()
}

func TestACandidateThatComesBackCannotTakeTheShardByAsking(t *testing.T) {
	f := canvassed(t)
	f.silent = []string{"n1", "n2", "n3"}
	if f.run(2 * time.Second); f.permits("a", "n3") {
		t.Error("the first to come back wins")
	}
}

func TestOnlyACrowdThatIsComingBackProlongsTheWait(t *testing.T) {
	for others, want := range map[int]time.Duration{1: returnGap, 50: 3*time.Second + returnGap} {
		f := canvassed(t)
		for i := range others {
			f.apply(pb.CallOf(&pb.RegisterRequest{Node: fmt.Sprint("other", i)}))
		}
		for _, n := range f.leaderState.Nodes() {
			f.silent = append(f.silent, n.Name)
		}
		f.run(10 * time.Second)
		f.silent = f.silent[1:]
		back := f.now
		f.fill(5)
		f.silent = f.silent[:2]
		holder := f.fill(5)
		if holder == "" {
			holder = f.fill(5)
		}
		if took := f.now.Sub(back); holder != "n1" || took < want || took > want+time.Second {
			t.Errorf("beside %d others, %q was chosen after %v", others, holder, took)
		}
	}
}

// bounded is a fleet in which n1 holds "a" at position 100, and only n3 asks for a max_lag, of 10.
func bounded(t *testing.T) *fleet {
	f := held(t)
	f.stand(&pb.Candidacy{Shard: "a", MaxLag: new(uint64(10))}, "n3")
	f.expect("n1 canvass a")
	f.bid("a", 100)
	f.commit()
	return f
}

func TestOnlyTheHoldersAnswerToAProbeIsLoggedAndOnlyIfItIsHigher(t *testing.T) {
	f := bounded(t)
	f.bid("a", 101, 1, 1) // Nobody has asked.
	f.commit()
	f.run(probeEvery)
	f.bid("a", 99, 500, 500)
	if f.commit() != 0 || f.explain().KnownPosition != 100 {
		t.Error(f.explain())
	}
}

func TestAMaxLagKeepsTheShardFromWhoeverAsks(t *testing.T) {
	f := bounded(t)
	f.apply(pb.CallOf(&pb.RegisterRequest{Node: "stranger"}))
	f.expire()
	if f.fill(89, 89, 0) != "" || !strings.Contains(f.explain().WhyUnled, "max_lag") || f.explain().Candidates[1].GetPosition() != 89 {
		t.Error(f.explain())
	}
	f.silent = []string{"n1", "n2", "n3"}
	if f.run(2 * time.Second); f.permits("a", "stranger") {
		t.Error("a node with no position may have it")
	}
}

func TestAMaxLagEndsOnceNoCandidateOfALedShardAsksForIt(t *testing.T) {
	f := bounded(t)
	f.stand(&pb.Candidacy{Shard: "a"}, "n3")
	f.run(probeEvery)
	f.bid("a", 100)
	f.commit()
	if f.run(probeEvery); f.explain().MaxLag != nil || f.chooser.probes.rounds.len() != 0 {
		t.Error(f.explain())
	}
}

func TestANodeThatHasRestartedIsAwaitedUntilItStands(t *testing.T) {
	f := canvassed(t)
	f.silent = []string{"n1", "n2", "n3"}
	f.run(10 * time.Second)
	f.silent = nil
	f.apply(pb.CallOf(&pb.RegisterRequest{Node: "n3", IfNoneSince: new(f.leaderState.Revision())}))
	if holder := f.fill(5, 4); holder != "" {
		t.Fatalf("%s is chosen before n3 has stood again", holder)
	}
	f.stand(&pb.Candidacy{Shard: "a"}, "n3")
	if f.fill(5, 4, 9) != "n3" {
		t.Error(f.explain())
	}
}

// restart has a new process of the node stand for "a".
func (f *fleet) restart(node string) {
	f.apply(pb.CallOf(&pb.RegisterRequest{Node: node, IfNoneSince: new(f.leaderState.Revision())}))
	f.stand(&pb.Candidacy{Shard: "a", MaxLag: f.maxLag}, node)
}

func (f *fleet) withdraw(node string) {
	f.apply(pb.CallOf(&pb.StandRequest{Node: node, Incarnation: f.incarnation(node), Withdrawn: []string{"a"}}))
}

func (f *fleet) proveDead(node string) {
	f.apply(pb.CallOf(&pb.DeregisterRequest{Node: node, Incarnation: f.incarnation(node), Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}}))
}

func TestNodesThatCrashAndAreRestartedDoNotTakeTurnsForEver(t *testing.T) {
	for name, crash := range map[string]func(*fleet, string){
		"a will is carried out":         (*fleet).proveDead,
		"a watchdog gives up one shard": func(f *fleet, node string) { f.withdraw(node); f.release("a") },
	} {
		f := lenient(t)
		for holder := "n1"; holder != "n3" && f.now.Sub(0) < time.Minute; {
			crashed := holder
			f.run(2 * time.Second)
			crash(f, crashed)
			holder = f.fill(9, 8, 1)
			f.restart(crashed)
		}
		if f.explain().Holder != "n3" || f.chooser.Progress(f.now).Unled != 1 {
			t.Errorf("%s: %v", name, f.explain())
		}
	}
}

func TestACandidateThatHadItsTriesHasAnotherOnceTheShardHasBeenLed(t *testing.T) {
	for name, end := range map[string]func(*fleet){
		"dies":       (*fleet).expire,
		"hands over": func(f *fleet) { f.releaseAs(pb.ReleaseRequest_PLANNED) },
		"fails":      func(f *fleet) { f.releaseAs(pb.ReleaseRequest_REPLICA_DOWN) },
	} {
		f := lenient(t)
		for holder := "n1"; holder == "n1" && f.now.Sub(0) < time.Minute; holder = f.fill(9, 8, 1) {
			f.release("a")
		}
		f.answer(turnEvery, mute, 8)
		end(f)
		f.withdraw("n2")
		if f.fill(9, 8, 1) != "n1" {
			t.Errorf("its successor %s, and it is passed over: %v", name, f.explain())
		} else if f.release("a"); f.fill(9, 8, 1) != "n3" {
			t.Errorf("its successor %s, and it has more than one try: %v", name, f.explain())
		}
	}
}

func TestOnlyFailedPromotionsAddUpHoweverLongEachTakes(t *testing.T) {
	for why, want := range map[pb.ReleaseRequest_Why]string{pb.ReleaseRequest_NEVER_LED: "n2", pb.ReleaseRequest_WHY_UNSPECIFIED: "n1"} {
		f := lenient(t)
		f.releaseAs(pb.ReleaseRequest_NEVER_LED)
		for tries := 1; f.fill(9, 8, 1) == "n1" && tries < maxStrikes; tries++ {
			f.run(forgetAfter + troubleEvery)
			f.releaseAs(why)
		}
		if f.explain().Holder != want {
			t.Errorf("after %v: %v", why, f.explain())
		}
	}
}

func TestAfterAllCandidatesHaveStoppedTheFirstToStartDoesNotWin(t *testing.T) {
	for _, away := range []time.Duration{tick, time.Minute} {
		for _, want := range []string{"n1", "n3"} {
			f := held(t)
			for _, node := range []string{"n3", "n2", "n1"} {
				f.withdraw(node)
			}
			f.releaseAs(pb.ReleaseRequest_PLANNED)
			f.silent = []string{"n1", "n2", "n3"}
			f.run(away)
			f.silent = f.silent[:2]
			f.restart("n3")
			holder := f.fill(9, 8, 1)
			if want == "n1" {
				f.silent = nil
				f.restart("n2")
				f.restart("n1")
			}
			if holder != "" || f.fill(9, 8, 1) != want {
				t.Errorf("after %v away, %q was chosen at first, and then: %v", away, holder, f.explain())
			}
		}
	}
}

func TestAPromotionThatHangsIsTriedTwice(t *testing.T) {
	f := lenient(t)
	for _, want := range []string{"n1", "n2"} {
		f.run(time.Minute)
		if f.releaseAs(pb.ReleaseRequest_NEVER_LED); f.fill(9, 8, 1) != want {
			t.Fatalf("want %s: %v", want, f.explain())
		}
	}
}

func TestAShardWhosePromotionHangsCountsAsUnled(t *testing.T) {
	f := canvassed(t)
	f.send("n1", &pb.BidRequest_Bid{Position: 9, Following: true})
	f.acquire("n1", "a")
	says := func(lasts time.Duration, following bool, wantUnled int) {
		t.Helper()
		for range lasts / probeEvery {
			f.send("n1", &pb.BidRequest_Bid{Decline: true, Following: following})
			f.run(probeEvery)
		}
		if f.chooser.Progress(f.now).Unled != wantUnled || len(f.chooser.Explainer().SomeUnled(f.now)) != wantUnled || (f.explain().WhyUnled != "") != (wantUnled > 0) {
			t.Fatalf("at %v: %v", f.now.Sub(0), f.explain())
		}
	}
	says(promotionOverdue-time.Second, true, 0)
	says(3*time.Second, true, 1)
	says(2*time.Second, false, 0)
}

func TestANewLeaderProbesTheHolder(t *testing.T) {
	f := bounded(t)
	f.elect()
	f.expect("n1 canvass a")
}
