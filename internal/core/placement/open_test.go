package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
	"tenure/verify/known"
)

func TestAMaxLagBoundsWhatAHolderWroteWhileCutOff(t *testing.T) {
	bug := known.Bug(t, "max-lag-is-no-bound")
	f := measured(t)
	f.silent = []string{"n1"}
	f.run(5 * time.Second) // It goes from 100 to 600 meanwhile.
	f.expire()
	if holder := f.answer(20*time.Second, mute, 100, 99); holder != "" {
		bug.Errorf("%s leads 500 behind, under a max_lag of 10", holder)
	}
}

func TestAnEpochOfAnotherClusterNeverWins(t *testing.T) {
	bug := known.Bug(t, "positions-can-mislead")
	f := paired(t).failOver()
	f.answer(2*probeEvery, mute, 50, 50)
	f.restart("n1")
	f.store("n1") // The other cluster has issued the same number.
	f.proveDead("n2")
	if f.answer(20*time.Second, 1000, mute, 50) == "n1" {
		bug.Errorf("data of another cluster leads")
	}
}

// The quorum has gained n4 in the lost history. That and n1 have confirmed a write, and n1 has lost its disk.
func TestALostChangeOfQuorumLosesNoWrite(t *testing.T) {
	bug := known.Bug(t, "restore-forgets-later-safeguards")
	for _, declared := range []*pb.Quorum{nil, {Members: []string{"n1", "n2", "n3", "n4"}, Copies: 2}} {
		f := synchronous(t)
		f.proveDead("n1")
		f.acceptLostHistory()
		f.restart("n1")
		f.stand(&pb.Candidacy{Shard: "a", Quorum: declared}, "n1", "n2", "n3")
		switch holder := f.answer(time.Minute, 0, 20, 20); {
		case holder == "":
		case declared == nil:
			bug.Errorf("%s leads without a confirmed write", holder)
		default:
			t.Errorf("%s leads, though n4 is declared", holder)
		}
	}
}

func TestAReplicaThatFailsAfterStoringItsTokenGivesWay(t *testing.T) {
	bug := known.Bug(t, "failing-replica-keeps-the-shard")
	f := paired(t)
	f.stand(&pb.Candidacy{Shard: "a", Priority: 1}, "n2")
	f.proveDead("n1")
	switch f.failPromotionsOfN2(false) {
	case "":
		t.Error("nobody was tried")
	case "n2":
		bug.Errorf("n3 is never tried: %v", f.explain())
	}
}

// The standbys have all that was confirmed, but cannot show that their restarts lost nothing.
func TestAQuorumFailsOverJustAfterItsStandbysHaveRestarted(t *testing.T) {
	bug := known.Bug(t, "quorum-waits-after-restarts")
	f := synchronous(t)
	f.restart("n2")
	f.restart("n3")
	f.proveDead("n1")
	if f.answer(time.Minute, mute, 20, 20) == "" {
		bug.Errorf("it is unled: %s", f.explain().WhyUnled)
	}
}

// n1 has been sound since its failover, but only an operator can say so.
func TestBareNumbersFailBackWithoutAnOperator(t *testing.T) {
	bug := known.Bug(t, "doubt-stops-a-failover")
	f := failedOver(t)
	f.restart("n1")
	f.withdraw("n3")
	f.answer(2*probeEvery, 2000, 2000)
	f.stop(2000)
	if f.answer(time.Minute, 2000) == "" {
		bug.Errorf("it is unled: %s", f.explain().WhyUnled)
	}
}

func TestAMoveEndsThoughTheOldHolderGivesNoPosition(t *testing.T) {
	bug := known.Bug(t, "stopped-database-delays-a-move")
	f := paired(t)
	f.move("n2")
	f.answer(time.Second, 9, 9, 9)
	f.send("n1", &pb.BidRequest_Bid{Last: true, Decline: true, Unread: true, CanvassedAt: f.explain().Token})
	f.commit()
	f.releaseAs(pb.ReleaseRequest_PLANNED)
	if f.answer(time.Minute, declines, 9, 9) == "" {
		bug.Errorf("it is unled: %s", f.explain().WhyUnled)
	}
}

// n2 and n3 reach each other, and could confirm writes between them.
func TestAPrimaryThatNoStandbyReachesGivesWay(t *testing.T) {
	bug := known.Bug(t, "pg-cut-off-holder")
	f := synchronous(t)
	f.reports("n2", pb.Replica_BEHIND)
	f.reports("n3", pb.Replica_BEHIND)
	f.told = nil
	if f.answer(time.Minute, 20, 20, 20); f.explain().Holder == "n1" && !slices.Contains(f.told, "n1 yield 1") {
		bug.Errorf("n1 stays: %s", f.explain().WhyAtRisk)
	}
}

func TestTheAdviceForADrainedReplicaWorksAfterARestore(t *testing.T) {
	bug := known.Bug(t, "restored-drain-cannot-be-rebuilt")
	f := newFleet(t)
	f.leaderState = registry.NewTable(&wire.Head{Revision: 100, FirstRevision: 100}).TakeOffice(f.now)
	f.elect()
	for _, node := range []string{"n1", "n2", "n3"} {
		f.restart(node)
	}
	f.drain("n1")
	f.waits("tenure node rebuilt n1", 20*time.Second, 1000, 950, 940)
	f.apply(pb.CallOf(&pb.RebuiltRequest{Node: "n1", IfNoneSince: new(f.leaderState.Revision())}))
	if f.answer(time.Minute, 1000, 950, 940) == "" {
		bug.Errorf("it is still unled: %s", f.explain().WhyUnled)
	}
}

// The shards with no other candidate are the last that n1 was granted.
func TestALargeDrainCountsAllOfItsStrandedShards(t *testing.T) {
	const stranded = 10
	bug, f := known.Bug(t, "drain-counts-are-inexact"), newFleet(t)
	for i := range 2*shedTogether + stranded {
		f.acquire("n1", fmt.Sprint(i))
		if f.stand(&pb.Candidacy{Shard: fmt.Sprint(i)}, "n1"); i < 2*shedTogether {
			f.stand(&pb.Candidacy{Shard: fmt.Sprint(i)}, "n2")
		}
	}
	f.drain("n1")
	if counted := f.chooser.Drain(f.now, f.leaderState.NodeNamed("n1")); counted != stranded {
		bug.Errorf("%d of %d are counted", counted, stranded)
	}
}

// Twenty nodes with the longest names stand for as many shards as one call may accept.
func TestTheChoicesOfOneAcceptFitInAMessage(t *testing.T) {
	const largestMessage = 16 << 20
	bug, f := known.Bug(t, "entry-is-too-large-to-send"), newFleet(t)
	var all []*pb.Candidacy
	var ids []lease.ShardID
	for i := range pb.MaxShards {
		f.acquire("n1", fmt.Sprint(i))
		all, ids = append(all, &pb.Candidacy{Shard: fmt.Sprint(i)}), append(ids, f.leaderState.ShardNamed(fmt.Sprint(i)))
	}
	var crowd []*lease.Node
	for i := range 20 {
		name := fmt.Sprintf("%0255d", i)
		f.apply(pb.CallOf(&pb.RegisterRequest{Node: name}))
		f.apply(pb.CallOf(&pb.StandRequest{Node: name, Incarnation: f.incarnation(name), Candidacies: all}))
		crowd = append(crowd, f.leaderState.NodeNamed(name))
	}
	f.proveDead("n1")
	f.run(gatherTime)
	for i, n := range crowd {
		var bids []*pb.BidRequest_Bid
		for _, c := range all {
			bids = append(bids, &pb.BidRequest_Bid{Shard: c.Shard, Position: uint64(100 - i), CanvassedAt: f.leaderState.Revision()})
		}
		f.chooser.Bid(f.now, n, bids)
	}
	permitted, choices := f.chooser.Permits(f.now, ids, crowd[0].ID)
	if !permitted[0] {
		t.Fatal("the furthest is not invited")
	}
	if size := proto.Size(&wire.Command{Choices: choices}); size > largestMessage {
		bug.Errorf("they take %d bytes", size)
	}
}
