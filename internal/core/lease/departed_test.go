package lease

import (
	"strconv"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func TestAShardThatIsNoLongerRememberedGetsNoEarlierDate(t *testing.T) {
	const last = 3*maxDeparted + 10
	var d departed
	for i := range uint64(last) {
		d.note(strconv.FormatUint(i, 10), i)
	}
	for i := range uint64(last) {
		if got := d.date(strconv.FormatUint(i, 10)); got < i || got > i && i >= last-maxDeparted {
			t.Fatalf("the shard that left at %d is dated %d", i, got)
		}
	}
	if kept := len(d.newer) + len(d.older); kept > 2*maxDeparted {
		t.Errorf("%d names are kept", kept)
	}
}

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
	table.beginHistory(1000)
	gets(11, pb.Reason_TOO_OLD)
	gets(1000, 0)
}
