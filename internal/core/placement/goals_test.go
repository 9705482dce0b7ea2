package placement

import (
	"slices"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

// handedOver is a fleet in which n1 has given "a" up at position 9, and is still willing. The others are at 5, and are catching up.
func handedOver(t *testing.T, forcedSuccessor string) *fleet {
	f := held(t)
	if forcedSuccessor != "" {
		f.chooser.HandOver(f.now, f.leaderState.ShardNamed("a"), f.leaderState.NodeNamed(forcedSuccessor).ID)
		f.expect("n1 yield 1")
	}
	f.send("n1", &pb.BidRequest_Bid{Position: 9, CanvassedAt: f.explain().Token, Last: true})
	f.commit()
	f.releaseAs(pb.ReleaseRequest_PLANNED)
	f.expect("n1 canvass a", "n2 canvass a", "n3 canvass a")
	if n := f.notices[1]; n.Vacant != 0 || len(n.Goals) != 1 || n.Goals[0].Position != 9 {
		t.Fatalf("the canvass is %v", n)
	}
	f.send("n1", &pb.BidRequest_Bid{Position: 9})
	f.send("n2", &pb.BidRequest_Bid{Position: 5, CatchingUp: true})
	f.send("n3", &pb.BidRequest_Bid{Position: 5, CatchingUp: true})
	f.expect()
	return f
}

func TestTheFirstStandbyToCatchUpIsInvitedAtOnce(t *testing.T) {
	f := handedOver(t, "")
	f.send("n3", &pb.BidRequest_Bid{Position: 8, CatchingUp: true})
	f.expect()
	f.send("n3", &pb.BidRequest_Bid{Position: 9})
	f.expect("n3 invite a")
}

func TestRebalancingWaitsForATargetThatIsCatchingUp(t *testing.T) {
	f := handedOver(t, "n2")
	f.send("n3", &pb.BidRequest_Bid{Position: 9})
	f.expect()
	f.send("n2", &pb.BidRequest_Bid{Position: 9})
	f.expect("n2 invite a")
}

func TestStandbysThatNeverCatchUpAreWaitedForOnce(t *testing.T) {
	f := handedOver(t, "n2")
	f.run(retryAfter)
	f.expect("n1 canvass a", "n2 canvass a", "n3 canvass a")
	f.send("n1", &pb.BidRequest_Bid{Position: 9})
	f.send("n2", &pb.BidRequest_Bid{Position: 5, CatchingUp: true})
	f.send("n3", &pb.BidRequest_Bid{Position: 5, CatchingUp: true})
	f.expect("n1 invite a")
}

func TestAVacancyDoesNotWaitBehindOtherNodesProbes(t *testing.T) {
	f := newFleet(t)
	for _, node := range []string{"n1", "n2"} {
		f.acquire(node, "of-"+node)
	}
	f.acquire("n3", "a")
	f.stand(&pb.Candidacy{Shard: "a"}, "n3")
	for _, node := range []string{"n1", "n2"} {
		f.chooser.askHolder(f.leaderState.Shard(f.leaderState.ShardNamed("of-" + node)))
	}
	f.release("a")
	var order []string
	f.chooser.TakeNotices(f.now, func(id lease.NodeID, _ *pb.Notice) { order = append(order, f.leaderState.Node(id).Name) })
	if len(order) != 3 || slices.Index(order, "n3") > 1 {
		t.Errorf("the turns went to %v", order)
	}
}
