package registry

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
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

func TestAnAcceptedLossShutsEtcdsLocksAndAnEarlierRestoreDoesNot(t *testing.T) {
	o := barred(NewTable(&wire.Head{BackupTakenAtUnix: 1, FirstRevision: 7, Revision: 7}), 500)
	if o.Shut() {
		t.Error("a cluster that was restored before version 10 is shut")
	}
	cmd, _ := o.AcceptanceOfLoss(&pb.AcceptLossRequest{IfNoneSince: o.Revision()}, time.Unix(2e9, 0))
	o.Apply(0, cmd)
	if !NewTable(o.Head(nil)).Shut() {
		t.Error("the locks are not shut, or that is not stored")
	}
}
