package client_test

import (
	"context"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/verify/known"
)

// Whenever it ends it has a hint, so a caller that wants the refusal in 2 s has it by a context of 2 s.
func TestAJoinWithNoMajorityIsRefusedInTime(t *testing.T) {
	bug := known.Bug(t, "join-waits")
	c := newCluster(t)
	c.stop(c.founders[:2]...)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := client.Join(ctx, client.Config{Name: "n", Cluster: c.way(), Margin: client.NoMargin})
	if pb.RefusalOf(err).GetRetryAfter() == nil {
		t.Fatalf("it ends with no hint: %v", err)
	}
	if ctx.Err() != nil {
		bug.Errorf("it has waited for all of its context: %v", err)
	}
}
