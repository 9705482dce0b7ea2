package sidecar

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
	"tenure/verify/known"
)

func TestAPromotionThatARestoreHasLostIsWaitedOut(t *testing.T) {
	db := database{Hooks: Hooks{PromoteTime: 90 * time.Second, DemoteTime: time.Second, StopTime: time.Second}}
	restoredAt := time.Unix(1_800_000_000, 0)
	wait := func(head *wire.Head, since time.Duration) time.Duration {
		return db.lostIntentLasts(&pb.Lease{RestoredAgo: lease.NewTable(head).RestoredAgo(restoredAt.Add(since))})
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
	bug, now := known.Bug(t, "acceptance-has-gaps"), time.Unix(1_800_000_000, 0)
	db := database{Hooks: Hooks{PromoteTime: 90 * time.Second}}
	accepted := &wire.Head{LossAcceptedAt: uint64(now.UnixMicro()), FirstRevision: uint64(now.UnixMicro())}
	if left := db.lostIntentLasts(&pb.Lease{RestoredAgo: lease.NewTable(accepted).RestoredAgo(now)}); left < db.PromoteTime {
		bug.Errorf("just after a loss has been accepted it waits for %v", left)
	}
}
