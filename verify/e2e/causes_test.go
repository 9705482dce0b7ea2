package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

func TestTheCauseOfAContextIsNotTakenForTheClustersAnswer(t *testing.T) {
	c := newCluster(t).founded()
	node, lease := c.holder("n", time.Minute)
	leases := c.operator().Leases
	for _, m := range c.servers {
		m.kill()
	}
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(client.ErrStaleToken) // As another lease's context ends.
	second := func(_ any, err error) error { return err }
	for i, err := range []error{
		node.Check(ctx, "n", lease.Token()), second(node.Get(ctx, "n", "key")), second(lease.Put(ctx, "key", nil)), second(node.Acquire(ctx, "other")),
		second(leases.Check(ctx, &pb.CheckRequest{Shard: "n", Token: lease.Token()})), lease.Release(ctx),
	} {
		if !errors.Is(err, context.Canceled) || errors.Is(err, client.ErrStaleToken) {
			t.Errorf("call %d: %v", i, err)
		}
	}
}
