package sidecar

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
)

func TestAPromotionThatARestoreHasLostIsWaitedOut(t *testing.T) {
	db := replica{Hooks: Hooks{PromoteTime: 90 * time.Second, DemoteTime: time.Second, StopTime: time.Second}}
	restoredAt := time.Unix(1_800_000_000, 0)
	wait := func(head *wire.Head, since time.Duration) time.Duration {
		return db.lostIntentLasts(&pb.Lease{RestoredAgo: registry.NewTable(head).RestoredAgo(restoredAt.Add(since))})
	}
	restored := &wire.Head{BackupTakenAtUnix: restoredAt.Unix() - 3600, FirstRevision: uint64(restoredAt.UnixMicro())}
	if left := wait(restored, time.Minute); left < 30*time.Second+db.undoTime() {
		t.Errorf("when the embargo ends it waits for %v", left)
	}
	if later, never := wait(restored, 2*time.Minute), wait(&wire.Head{}, 0); later != 0 || never != 0 {
		t.Errorf("it waits for %v long after a restore, and for %v with none", later, never)
	}
}

func TestAPromotionOfALostHistoryIsWaitedOut(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	db := replica{Hooks: Hooks{PromoteTime: 90 * time.Second}}
	table := registry.NewTable(&wire.Head{})
	acceptance, _ := table.AcceptanceOfLoss(&pb.AcceptLossRequest{}, now)
	table.Apply(0, acceptance)
	if left := db.lostIntentLasts(&pb.Lease{RestoredAgo: registry.NewTable(table.Head(nil)).RestoredAgo(now)}); left < db.PromoteTime {
		t.Errorf("just after a loss has been accepted it waits for %v", left)
	}
}
