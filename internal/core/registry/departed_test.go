package registry

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func TestATableVouchesForNothingFromBeforeItWasLoaded(t *testing.T) {
	table := NewTable(&wire.Head{Revision: 10})
	for date, want := range map[uint64]pb.Reason{9: pb.Reason_TOO_OLD, 10: 0} {
		if got := table.RefuseLateRetire(&pb.RetireRequest{Shards: []string{"a"}, IfNoneSince: &date}); got.GetReason() != want {
			t.Errorf("a retirement of revision %d: %v", date, got)
		}
	}
}

func TestARetirementFromBeforeARestoreIsTooOld(t *testing.T) {
	table := NewTable(&wire.Head{Revision: 10, Embargo: true, BackupTakenAtUnix: 1})
	gets := func(date uint64, want pb.Reason) {
		t.Helper()
		if got := table.RefuseLateRetire(&pb.RetireRequest{Shards: []string{"a"}, IfNoneSince: &date}); got.GetReason() != want {
			t.Errorf("a retirement of revision %d, at %d: %v", date, table.Revision(), got)
		}
	}
	gets(11, pb.Reason_TOO_OLD)
	table.BeginHistory(1000)
	gets(11, pb.Reason_TOO_OLD)
	gets(1000, 0)
}
