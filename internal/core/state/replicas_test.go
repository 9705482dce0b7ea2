package state

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func TestABackupNamesTheReplicasThatARestoredShardWaitsFor(t *testing.T) {
	s := newServer(t)
	s.do(pb.CallOf(&pb.RegisterRequest{Node: "n2"}))
	s.do(pb.CallOf(&pb.StandRequest{Node: "n2", Incarnation: s.Leases.NodeNamed("n2").Incarnation, Candidacies: []*pb.Candidacy{{Shard: "a"}}}))
	s.order(&wire.Command{Kind: &wire.Command_Learned{Learned: &wire.Learned{Positioned: []string{"n1"}}}})
	s.restart()
	s.restore()
	if r := s.Leases.Record(s.Leases.ShardNamed("a")); !r.Restored || !r.Names("n1") || !r.Names("n2") {
		t.Errorf("the record is %+v", r)
	}
}

func TestADeclaredQuorumIsStoredAndFoundByItsDigest(t *testing.T) {
	s := newServer(t)
	candidacies := []*pb.Candidacy{{Shard: "a", Quorum: &pb.Quorum{Members: []string{"n2", "n1"}, Copies: 2}}, {Shard: "b"}}
	s.do(
		pb.CallOf(&pb.StandRequest{Node: "n1", Incarnation: s.incarnation, Candidacies: candidacies}),
		pb.CallOf(&pb.StandRequest{Node: "n1", Incarnation: s.incarnation, WithdrawAll: true}),
	)
	s.restart()
	s.do(pb.CallOf(&pb.StandRequest{Node: "n1", Incarnation: s.incarnation, AsBefore: pb.DigestOf(candidacies)}))
	n := s.Leases.NodeNamed("n1")
	if q := s.Leases.DeclaredBy(s.Leases.ShardNamed("a"), n.ID); len(n.Stands) != 2 || q.Copies != 2 || !q.Has("n2") {
		t.Errorf("the node stands for %v, and declares %v", n.Stands, q)
	}
	if candidacies[0].Hash() == (&pb.Candidacy{Shard: "a"}).Hash() {
		t.Error("the digest leaves the quorum out")
	}
}
