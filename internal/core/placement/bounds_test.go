package placement

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// These are the ways in which a max_lag could be believed, or applied, when it must not be.

// measured is a fleet in which n1 leads "a" at position 100, under a max_lag of 10.
func measured(t *testing.T) *fleet {
	f := paired(t)
	f.maxLag = new(uint64(10))
	f.stand(&pb.Candidacy{Shard: "a", MaxLag: f.maxLag}, "n1", "n2", "n3")
	f.answer(2*probeEvery, 100)
	return f
}

func TestQuestionsAboutAStandbyCrowdOutNoneForAHolder(t *testing.T) {
	f := measured(t)
	f.chooser.queueProbe(f.chooser.node(f.leaderState.NodeNamed("n1").ID), "other")
	f.told = nil
	f.chooser.ask(f.now, f.leaderState.ShardNamed("a"))
	f.expect("n1 canvass a", "n1 canvass other")
}

func TestElectionsDoNotForgetMissedReports(t *testing.T) {
	for _, answersAgain := range []bool{false, true} {
		f := measured(t)
		for range 4 {
			f.answer(6*probeEvery, mute)
			f.elect()
		}
		if answersAgain {
			f.answer(2*probeEvery, 100)
			f.elect()
			f.answer(6*probeEvery, mute)
		}
		if f.proveDead("n1"); answersAgain {
			f.goesTo("n2", tick, mute, 100, 99)
		} else {
			f.waits("without giving a position", 20*time.Second, mute, 100, 99)
		}
	}
}

func TestAHolderThatFallsMuteAfterItsPromotionIsUnmeasured(t *testing.T) {
	f := measured(t)
	f.send("n1", &pb.BidRequest_Bid{Following: true, Decline: true})
	f.answer((maxMissed+3)*probeEvery, mute)
	f.proveDead("n1")
	f.waits("without giving a position", 20*time.Second, mute, 100, 99)
}

func TestAHolderThatSponsorsKeptThroughAnOutageIsUnmeasured(t *testing.T) {
	for _, c := range []struct{ sponsored, answers, waits bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
		f := newFleet(t)
		for i, node := range []string{"n1", "n2", "n3"} {
			f.apply(pb.CallOf(&pb.RegisterRequest{Node: node, Berth: uint64(i + 1), PeerAddress: node + ":1", IfNoneSince: new(f.leaderState.Revision())}))
		}
		f.acquire("n1", "a")
		f.stand(&pb.Candidacy{Shard: "a", MaxLag: new(uint64(10))}, "n1", "n2", "n3")
		if c.sponsored {
			f.apply(pb.CallOf(&pb.SponsorRequest{Node: "n1", Incarnation: f.incarnation("n1"), Tokens: []uint64{f.explain().Token}, ListedAt: []uint64{0}}))
		}
		f.answer(2*probeEvery, 100)
		f.leaderState.NoteOutage(lease.Absence{Ended: f.now, Length: 40 * time.Second})
		f.elect()
		if f.answer(probeEvery, mute); c.answers {
			f.answer(3*probeEvery, 100)
		}
		if got := f.leaderState.Record(f.leaderState.ShardNamed("a")).Unmeasured != ""; got != c.waits {
			t.Errorf("%+v: it is %v that the shard is unmeasured", c, got)
		}
	}
}

func TestAMoveUnderAMaxLagLosesNothingThoughTheHolderIsUnfitSince(t *testing.T) {
	f := measured(t)
	f.move("n2")
	f.send("n1", &pb.BidRequest_Bid{Position: 105, CanvassedAt: f.explain().Token, Last: true})
	f.commit()
	f.stand(&pb.Candidacy{Shard: "a", MaxLag: f.maxLag, Unfit: true}, "n1")
	f.release("a")
	f.elect()
	f.waits("catch up with position 105", time.Minute, mute, 100, 100)
	f.goesTo("n2", time.Second, mute, 105, 100)
	f.store("n2", "n3")
	f.answer(2*probeEvery, mute, 120)
	f.proveDead("n2")
	f.goesTo("n3", tick, mute, mute, 115)
}

func TestTheStrictestBoundOutlastsTheNodeThatAskedForIt(t *testing.T) {
	for name, end := range map[string]func(*fleet){
		"dies":         func(f *fleet) { f.proveDead("n1") },
		"stops":        func(f *fleet) { f.stop(100) },
		"is withdrawn": func(f *fleet) { f.expire(); f.withdraw("n1") },
	} {
		t.Run(name, func(t *testing.T) {
			f := measured(t)
			f.stand(&pb.Candidacy{Shard: "a", MaxLag: new(uint64(1000))}, "n2", "n3")
			end(f)
			f.waits("max_lag (10)", 20*time.Second, mute, 50, 50)
		})
	}
}

func TestAHolderThatWasChosenWithinTheBoundCanHandOver(t *testing.T) {
	f := lenient(t)
	f.answer(2*probeEvery, 100)
	f.commit(&wire.Command{Kind: &wire.Command_Expire{Expire: &wire.Expire{Node: "n1", Tokens: []uint64{f.explain().Token}}}})
	f.withdraw("n1")
	f.goesTo("n2", tick, mute, 95, 94)
	f.move("n3")
	f.send("n2", &pb.BidRequest_Bid{Position: 96, CanvassedAt: f.explain().Token, Last: true})
	f.commit()
	f.release("a")
	f.goesTo("n3", time.Second, mute, 96, 96)
}
