package state

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

func TestTheWordThatTheOldNodesAreStoppedSpeaksForOneEmbargo(t *testing.T) {
	s := newServer(t)
	s.answers(&pb.RegisterRequest{Node: "sponsor", Berth: 1, PeerAddress: "there"}, 0)
	acceptLoss := func() {
		m := &wire.AcceptLoss{Revision: s.Leases.Revision() + 1000, IfNoneSince: s.Leases.Revision(), Embargo: true}
		s.restart()
		s.commit(raftpb.EntryNormal, &wire.Batch{Rules: wire.Rules, Commands: []*wire.Command{{Kind: &wire.Command_AcceptLoss{AcceptLoss: m}}}})
	}
	liftsAt := func(now time.Duration) (lifts bool) {
		s.Leases.NewGuard(func(*wire.Command) { lifts = true }).LiftEmbargo(mono.Instant(now))
		return lifts
	}
	acceptLoss()
	late := s.dated(&pb.OldNodesStoppedRequest{})
	acceptLoss()
	s.answers(late, pb.Reason_TOO_OLD)
	s.answers(&pb.OldNodesStoppedRequest{IfNoneSince: new(uint64(1 << 60))}, pb.Reason_INVALID)
	if liftsAt(time.Hour) {
		t.Fatal("the embargo ends without the word")
	}
	s.Leases.Apply(mono.Instant(time.Hour), &wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(s.dated(&pb.OldNodesStoppedRequest{}))}})
	if liftsAt(time.Hour+pb.MaxTTL) || !liftsAt(time.Hour+2*pb.MaxTTL) {
		t.Error("the embargo does not end a whole minute after the word")
	}
}
