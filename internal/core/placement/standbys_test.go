package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/succession"
)

func (f *fleet) reports(node string, condition pb.Replica_Condition) {
	f.stand(&pb.Candidacy{Shard: "a", MaxLag: f.maxLag, Unfit: condition == pb.Replica_DOWN, Condition: condition}, node)
}

// shows requires the reasons, after a count, to have these words. An empty one requires that there is none.
func (f *fleet) shows(degraded, atRisk string) {
	f.t.Helper()
	f.run(2 * risksRest)
	l, sum := f.explain(), f.chooser.Explainer().Risks()
	if l.WhyDegraded != degraded || !strings.Contains(l.WhyAtRisk, atRisk) || (l.WhyAtRisk == "") != (atRisk == "") ||
		(sum.Degraded == 0) != (degraded == "") || (sum.Shards == 0) != (atRisk == "") {
		f.t.Fatalf("want %q and %q: %v; %v", degraded, atRisk, l, sum)
	}
}

func TestWhatNodesSayOfTheirStandbysCostsNoQuestionAndOutlastsAnElection(t *testing.T) {
	f := held(t)
	f.shows("", "")
	f.reports("n2", pb.Replica_DOWN)
	f.shows("n2 is down", "")
	f.reports("n3", pb.Replica_BEHIND)
	f.elect()
	f.shows("n2 is down, n3 is behind", "no standby is ready")
	if sum := f.chooser.Explainer().Risks(); sum.Down != 1 || sum.Behind != 1 || sum.NeedsRebuild != 0 {
		t.Error(sum)
	}
	f.reports("n2", 0)
	f.proveDead("n3")
	f.shows("n3 is silent", "")
	f.run(time.Minute)
	f.expect()
}

func TestAShardWithOneReplicaIsNotAtRisk(t *testing.T) {
	f := newFleet(t)
	f.acquire("n1", "a")
	f.stand(&pb.Candidacy{Shard: "a"}, "n1")
	f.shows("", "")
}

func TestAQuorumWithNoMemberToSpareIsAtRisk(t *testing.T) {
	f := synchronous(t)
	f.shows("", "")
	f.reports("n2", pb.Replica_BEHIND)
	f.shows("n2 is behind", "none to spare")
	f.reports("n2", pb.Replica_DOWN)
	f.shows("n2 is down", "a failover needs 2")
	f.reports("n3", pb.Replica_NEEDS_REBUILD)
	f.shows("n2 is down, n3 is in need of a rebuild", "may confirm no write")
}

func TestAStandbyThatDeclinesIsDownUntilItAnswers(t *testing.T) {
	f := paired(t)
	f.releaseAs(pb.ReleaseRequest_REPLICA_DOWN)
	f.goesTo("n2", time.Second, declines, 5, 4)
	f.store("n1", "n2", "n3")
	f.answer(2*probeEvery, declines, 5, 5)
	f.shows("n1 is down", "")
	f.answer(3*probeEvery, 5, 5, 5)
	f.shows("", "")
	f.told = nil
	f.run(time.Minute)
	f.expect()
}

func TestMendingOneMisfitDoesNotHideAnother(t *testing.T) {
	f := paired(t)
	f.proveDead("n1")
	f.goesTo("n2", time.Second, mute, 5, 4)
	f.restart("n1")
	f.epochs["n1"], f.epochs["n3"] = 9000, 9000
	f.answer(tick, 5, mute, 5)
	f.store("n3")
	f.answer(tick, mute, mute, 5)
	f.shows("n1 is in need of a rebuild", "n1 gives epoch 9000")
}

func TestAStandbyBeyondTheMaxLagIsFound(t *testing.T) {
	f := lenient(t)
	answerQuestions := func(positions ...uint64) {
		for end := f.now.Add((probesPerInquiry + 2) * probeEvery); f.now < end; f.told = nil {
			f.run(tick)
			for _, notice := range f.told {
				f.send(notice[:2], &pb.BidRequest_Bid{Position: positions[notice[1]-'1']})
			}
			f.commit()
		}
	}
	answerQuestions(1000, 990, 989)
	f.shows("n3 is behind", "")
	answerQuestions(2000, 990, 989)
	f.shows("n2 is behind, n3 is behind", "no standby is ready")
	answerQuestions(2000, 2000, 2000)
	f.shows("", "")
}

func TestAnOperatorIsShownThePositionsOfALedShard(t *testing.T) {
	f := synchronous(t)
	f.run(2 * probeEvery)
	f.told = nil
	ask := &pb.GetLeaseRequest{Shard: "a", Explain: true, AskPositions: true}
	f.chooser.Explainer().Explain(f.now, ask)
	f.expect("n1 canvass a", "n2 canvass a", "n3 canvass a")
	f.answer(tick, 50, 40, mute)
	c := f.chooser.Explainer().Explain(f.now, ask).Candidates
	if c[0].GetPosition() != 50 || c[1].GetPosition() != 40 || c[1].Asked || !c[2].Asked {
		t.Error(c)
	}
	f.run(time.Minute)
	if f.expect(); len(f.chooser.inquiries)+len(f.chooser.probes.of.all) > 0 {
		t.Error("the answers are kept for ever")
	}
}

func (f *fleet) whyNotStop(keep int, nodes ...string) string {
	stop := Stop{Nodes: map[lease.NodeID]bool{}, Keep: keep}
	for _, node := range nodes {
		stop.Nodes[f.leaderState.NodeNamed(node).ID] = true
	}
	return f.chooser.Explainer().WhyNotStop(f.now, f.leaderState.ShardNamed("a"), stop)
}

func TestWhichNodesCanStop(t *testing.T) {
	down := func(f *fleet) { f.reports("n3", pb.Replica_DOWN) }
	for i, c := range []struct {
		fleet func(*testing.T) *fleet
		then  func(*fleet)
		keep  int
		nodes string
		why   string
	}{
		{held, nil, 1, "n1 n2", ""},
		{held, nil, 2, "n1 n2", "must keep 2 of its replicas, and would have 1"},
		{held, nil, 0, "n1 n2 n3", "must keep 1"},
		{held, down, 2, "n2", "would have 1 (n3 is down)"},
		{held, down, 3, "n3", ""},
		{held, func(f *fleet) { f.stand(&pb.Candidacy{Shard: "a", Unfit: true}, "n2", "n3") }, 1, "n1", "no other replica could take over"},
		{held, (*fleet).pause, 1, "n1", "paused"},
		{held, func(f *fleet) { f.proveDead("n1") }, 1, "n2", "it is unled, and may need the replica on n2"},
		{synchronous, nil, 1, "n1", ""},
		{synchronous, nil, 1, "n2", ""},
		{synchronous, nil, 1, "n2 n3", "a write needs 2"},
		{synchronous, down, 1, "n2", "a write needs 2"},
		{synchronous, func(f *fleet) { f.drain("n3") }, 1, "n2", "n3 is drained"},
		{synchronous, func(f *fleet) { f.restart("n3") }, 1, "n1", "drain that first"},
	} {
		f := c.fleet(t)
		if c.then != nil {
			c.then(f)
		}
		if why := f.whyNotStop(c.keep, strings.Fields(c.nodes)...); !strings.Contains(why, c.why) || (why == "") != (c.why == "") {
			t.Errorf("case %d: %q, want %q", i, why, c.why)
		}
	}
}

// zoned is held, with n1 in the zone z1 and so on, and a policy.
func zoned(t *testing.T, policy *pb.Policy) *fleet {
	f := newFleet(t)
	for i, n := range f.leaderState.Nodes() {
		f.apply(pb.CallOf(&pb.RegisterRequest{Node: n.Name, Zone: fmt.Sprint("z", i+1), IfNoneSince: new(f.leaderState.Revision())}))
	}
	f.acquire("n1", "a")
	f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2", "n3")
	policy.Ordered = true
	f.apply(pb.CallOf(&pb.PolicyRequest{Policy: policy}))
	f.run(time.Minute)
	return f
}

func TestAPreferredZoneWinsOnlyAmongEquals(t *testing.T) {
	for _, c := range []struct {
		prefix, want string
		third        int
	}{{"a", "n3", 5}, {"a", "n2", 4}, {"b", "n2", 5}} {
		f := zoned(t, &pb.Policy{Prefix: c.prefix, PreferZone: "z3"})
		f.proveDead("n1")
		f.goesTo(c.want, time.Second, mute, 5, c.third)
	}
}

func TestAForbiddenZoneIsNotChosenAndItsWritesAreNotLost(t *testing.T) {
	forbidding := func() *fleet {
		f := zoned(t, &pb.Policy{NeverZones: []string{"z2"}})
		f.proveDead("n1")
		return f
	}
	forbidding().goesTo("n3", time.Second, mute, 5, 5)

	f := forbidding()
	f.waits("n2 has writes that the others lack, and its policy forbids zone z2", time.Minute, mute, 6, 5)
	if forcedSuccessor := f.chooser.ForcedSuccessor(f.now, f.leaderState.ShardNamed("a")); forcedSuccessor != "n3" {
		t.Errorf("the heir would be %q", forcedSuccessor)
	}
	f.move("n2")
	f.goesTo("n2", time.Second, mute, 6, 5)

	f = forbidding()
	f.proveDead("n3")
	f.waits("in a zone that its policy forbids", time.Minute, mute, 6)
	f.apply(pb.CallOf(&pb.PolicyRequest{Policy: &pb.Policy{Ordered: true}}))
	f.goesTo("n2", time.Second, mute, 6)

	zoned(t, &pb.Policy{NeverZones: []string{"z2", "z3"}}).shows("", "no standby is ready")
}

func TestAFailoverSaysWhyItsWinnerWon(t *testing.T) {
	for want, positions := range map[string][]int{
		"it was the furthest ahead: n3 6, n2 5, n1 (stopped)":                           {mute, 5, 6},
		"no other replica made an offer: n2 5, n3 (declined), n1 (stopped)":             {mute, 5, declines},
		"no replica was further, and it was the least loaded: n2 5, n3 5, n1 (stopped)": {mute, 5, 5},
	} {
		f := held(t)
		f.proveDead("n1")
		f.answer(time.Minute, positions...)
		lines, _ := f.leaderState.FailoversAfter(0, false, 9)
		if len(lines) != 1 || lines[0].Why+": "+lines[0].Positions() != want || lines[0].Token != f.explain().Token {
			t.Errorf("want %q: %v", want, lines)
		}
	}
	f := synchronous(t)
	f.proveDead("n1")
	f.name("n2", mute, 5, 50)
	if lines, _ := f.leaderState.FailoversAfter(0, false, 9); lines[0].Why != "an operator accepted the loss" {
		t.Error(lines)
	}
}

// The first is what `tenure hold` does when its check fails while the database runs.
func TestAMaxLagPassesOverAFailedPromotionButNotAFailedCheck(t *testing.T) {
	for _, c := range []struct {
		why     pb.ReleaseRequest_Why
		standby uint64
		moves   bool
	}{{pb.ReleaseRequest_WHY_UNSPECIFIED, 8, false}, {pb.ReleaseRequest_WHY_UNSPECIFIED, 9, true}, {pb.ReleaseRequest_NEVER_LED, 8, true}} {
		f := lenient(t)
		for f.explain().Holder == "n1" && f.now.Sub(0) < 5*time.Minute {
			for f.releaseAs(c.why); f.explain().Holder == ""; f.run(tick) {
				for i, position := range []uint64{9, c.standby, 1} {
					f.send(f.leaderState.Nodes()[i].Name, &pb.BidRequest_Bid{Position: position, Following: true})
				}
				f.answer(tick, mute)
				for _, node := range []string{"n1", "n2"} {
					if f.permits("a", node) {
						f.acquire(node, "a")
					}
				}
			}
		}
		if l := f.explain(); (l.Holder == "n2") != c.moves || !c.moves && !strings.Contains(l.WhyUnled, "suspect the check") {
			t.Errorf("after %v, with a standby at %d: %v", c.why, c.standby, l)
		}
	}
}

func TestAMoveThatNobodyTakesDoesNotStrandADrain(t *testing.T) {
	f := synchronous(t)
	f.move("n2")
	f.answer(time.Minute, 10, declines, mute)
	f.apply(pb.CallOf(&pb.DrainRequest{Node: "n1"}))
	for range 2 {
		if f.chooser.Drain(f.now, f.leaderState.NodeNamed("n1")) != 0 {
			t.Fatal("the shard is said to be stranded before the third replica has had time to answer")
		}
		f.run(probeEvery)
	}
}

func TestAnOperatorsRebalanceForgivesEarlierFailures(t *testing.T) {
	f := paired(t)
	f.releaseAs(pb.ReleaseRequest_REPLICA_DOWN)
	f.goesTo("n2", time.Second, declines, 5, 4)
	f.store("n1", "n2", "n3")
	f.run(time.Second)
	id, n1 := f.leaderState.ShardNamed("a"), f.leaderState.NodeNamed("n1").ID
	if !f.chooser.HasFailed(id, n1, 0) || f.chooser.HasFailed(id, n1, f.now) {
		t.Fatal(f.explain())
	}
	f.chooser.HandOver(f.now, id, n1)
	f.releaseAs(pb.ReleaseRequest_PLANNED)
	f.goesTo("n1", time.Second, 5, 5, 5)
}

func TestAnAuctionKnowsItsRunnerUpInOneCacheLine(t *testing.T) {
	if size := unsafe.Sizeof(auction{}); size > 64 {
		t.Errorf("an auction has %d bytes", size)
	}
	for _, offsets := range [][]uint64{{12}, {12, 12}, {5, 12}, {12, 5}, {12, 20}, {20, 12, 15}, {5, 3, 12}, {5, 12, 20}, {12, 1 << 40}} {
		a := &auction{best: succession.Position{Offset: 10}}
		for _, offset := range offsets {
			if a.noteMargin(succession.Position{Offset: offset}, false); offset >= a.best.Offset {
				a.best.Offset, a.leader = offset, &lot{}
			}
		}
		var want margin
		if slices.Sort(offsets); len(offsets) > 1 {
			want = margin(min(1+a.best.Offset-offsets[len(offsets)-2], uint64(wideMargin)))
		}
		if a.margin != want {
			t.Errorf("the margin of %v is %d", offsets, a.margin)
		}
	}
}

func TestALostZoneHasOneExplainedLineForEachNode(t *testing.T) {
	const nodes, shards = 30, 3000
	f := newFailover(nodes, shards)
	f.useRosters()
	f.runUntil(func() bool { return f.now.Sub(0) > 2*time.Second })
	f.kill(len(f.leaderState.Nodes()) / 3)
	f.runUntil(func() bool { return f.now.Sub(0) > 4*failoverTTL })
	lines, _ := f.leaderState.FailoversAfter(0, false, shards)
	if len(lines) != nodes/3 {
		t.Fatal(lines)
	}
	for _, l := range lines {
		var losers []uint64
		for _, c := range l.Candidates[1:] {
			if c.Position != nil && c.Note == "" {
				losers = append(losers, *c.Position)
			}
		}
		if won := l.Candidates[0]; won.Node != l.To || len(losers) != 1 || losers[0] > won.GetPosition() || (losers[0] < won.GetPosition()) != (l.Why == "it was the furthest ahead") {
			t.Error(l)
		}
	}
}
