package lease

import (
	"testing"
	"time"

	"tenure/internal/core/wire"
)

func TestAnAcceptedLossDoesNotMakeARestoreNewAgain(t *testing.T) {
	restoredAt := time.Unix(1_800_000_000, 0)
	now := restoredAt.Add(time.Hour)
	table := NewTable(&wire.Head{BackupTakenAtUnix: 1, FirstRevision: uint64(restoredAt.UnixMicro())})
	table.GoBy(wire.RulesOf9)
	table.Apply(0, &wire.Command{Kind: &wire.Command_AcceptLoss{AcceptLoss: &wire.AcceptLoss{Revision: uint64(now.UnixMicro())}}})
	if ago := NewTable(table.Head(nil)).RestoredAgo(now).AsDuration(); ago != time.Hour || table.FirstRevision() != uint64(now.UnixMicro()) {
		t.Errorf("it was restored %v ago, and its history begins at %d", ago, table.FirstRevision())
	}
}
