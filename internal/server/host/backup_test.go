package host

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/storage/disk/disktest"
)

func TestABackupWaitsForTheIndexThatTheLeaderConfirmed(t *testing.T) {
	h := stillVoter(t, vfs.NewMem())
	confirm := func(context.Context) (uint64, *pb.Refusal) { return 11, nil }
	h.Status.Store(&replica.Status{CallTimeout: 50 * time.Millisecond})
	if _, err := h.currentView(t.Context(), confirm); pb.RefusalOf(err).GetReason() != pb.Reason_NOT_LEADER {
		t.Fatalf("a server that never gets there answers %v", err)
	}

	h.Status.Store(&replica.Status{CallTimeout: time.Minute})
	updates := grants(10)
	updates[9].Head.Applied.Index = 11
	stored := make(chan error, 1)
	time.AfterFunc(20*time.Millisecond, func() { stored <- h.writeState(state.NewStorer(), updates) })
	view, err := h.currentView(t.Context(), confirm)
	disktest.Must(t, err)
	defer view.Close()
	if head, err := state.Head(view); err != nil || head.Revision < 11 {
		t.Errorf("the view has %v, %v", head, err)
	}
	disktest.Must(t, <-stored)

	adrift := func(context.Context) (uint64, *pb.Refusal) { return 0, pb.Refuse(pb.Reason_NO_QUORUM, "no leader") }
	if _, err := h.currentView(t.Context(), adrift); pb.RefusalOf(err).GetReason() != pb.Reason_NO_QUORUM {
		t.Errorf("without a confirmation it answers %v", err)
	}
}
