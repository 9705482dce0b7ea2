package hosting

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/wire"
)

func TestASnapshotKeepsAVoteThatStillCounts(t *testing.T) {
	voted := &raftpb.HardState{Term: new(uint64(5)), Vote: new(uint64(7)), Commit: new(uint64(10))}
	for _, c := range []struct{ snapshotTerm, term, vote uint64 }{{4, 5, 7}, {5, 5, 7}, {6, 6, 0}} {
		got := AfterSnapshot(voted, &wire.EntryID{Index: 20, Term: c.snapshotTerm})
		if got.GetTerm() != c.term || got.GetVote() != c.vote || got.GetCommit() != 20 {
			t.Errorf("after a snapshot of term %d: %v", c.snapshotTerm, got)
		}
	}
}
