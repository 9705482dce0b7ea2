package placement

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// comeBack has a node suspected, and then registered again.
func (f *fleet) comeBack(node string) {
	f.t.Helper()
	suspect := &wire.Suspect{Node: node, Incarnation: f.incarnation(node), RemainingNs: 1, AsOf: f.leaderState.Revision()}
	f.commit(&wire.Command{Kind: &wire.Command_Suspect{Suspect: suspect}})
	f.apply(pb.CallOf(&pb.RegisterRequest{Node: node, IfNoneSince: new(f.leaderState.Revision())}))
	if !f.leaderState.NodeNamed(node).Unconfirmed {
		f.t.Fatalf("%s is not unconfirmed", node)
	}
}

func (f *fleet) confirm(node, shard string) {
	f.t.Helper()
	f.apply(pb.CallOf(&pb.StandRequest{Node: node, Incarnation: f.incarnation(node), AsBefore: pb.DigestOf([]*pb.Candidacy{{Shard: shard}})}))
}

func TestANodeThatHasComeBackIsCanvassedOnlyOnceItHasConfirmed(t *testing.T) {
	f := newFleet(t)
	f.acquire("n1", "a")
	f.stand(&pb.Candidacy{Shard: "a"}, "n2")
	f.comeBack("n2")
	f.release("a")
	f.run(5 * time.Second)
	f.expect()
	if !f.permits("a", "n2") {
		t.Error("a process that does not stand may not acquire a shard that has no live candidate")
	}
	f.confirm("n2", "a")
	f.run(gatherTime + 2*tick)
	f.expect("n2 canvass a")
}

func TestABidDoesNotOutliveItsProcess(t *testing.T) {
	f := canvassed(t)
	f.bid("a", 9)
	f.comeBack("n1")
	f.confirm("n1", "a")
	for _, n := range f.leaderState.Nodes()[1:] {
		f.chooser.Bid(f.now, n, []*pb.BidRequest_Bid{{Shard: "a", Position: uint64(n.ID), CanvassedAt: f.leaderState.Revision()}})
	}
	if f.takeNotices(); f.chooser.Invites(f.leaderState.ShardNamed("a"), f.leaderState.NodeNamed("n1").ID) {
		t.Fatal("n1 is invited for a position that its replica may have lost")
	}
}
