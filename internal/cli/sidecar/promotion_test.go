package sidecar

import (
	"context"
	"io"
	"testing"
	"time"
)

// patience is used up only by a test that fails.
const patience = 30 * time.Second

// The keeper is frozen between starting the promoter and telling it to begin. The watchdog renews until the promoter has gone.
func TestAPromoterThatIsAbortedDoesNotWaitToBeToldToBegin(t *testing.T) {
	input, keeper := io.Pipe()
	defer keeper.Close()
	report, reporting := io.Pipe()
	ctx, abort := context.WithCancel(t.Context())
	go Promote(ctx, input, reporting)
	p := followPromotion(0, "", report, 0)
	abort()
	if !p.over.await(patience) {
		t.Fatal("the promotion is never over")
	}
	if p.succeeded() || p.outOfSight() {
		t.Errorf("the hook never began, and the outcome is %+v", p.outcome)
	}
}
