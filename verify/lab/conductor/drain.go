package conductor

import (
	"context"
	"errors"
	"sync"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/system"
)

// drainEvery is how often each node's drain is asked for again, to learn what it still holds.
const drainEvery = 500 * time.Millisecond

// drain drains all of the target at once. The clock of catchup_max_s runs until they are empty, so a
// drain that moves nothing cannot pass.
func (c *Conductor) drain(ctx context.Context, e *event) (func() bool, error) {
	_, leader := c.Watcher.Leader()
	if _, can := leader.(system.Drainer); !can {
		return func() bool { return false }, errors.New("this system cannot drain a node")
	}
	c.step(e, history.CatchingUp)
	var draining sync.WaitGroup
	for _, r := range e.target.nodes {
		for node := r.First; node <= r.Last; node++ {
			draining.Go(func() { clock.Every(ctx, drainEvery, func() bool { return !c.drained(ctx, int32(node)) }) })
		}
	}
	return func() bool {
		if draining.Wait(); ctx.Err() != nil {
			return false
		}
		c.step(e, history.CaughtUp)
		return true
	}, nil
}

func (c *Conductor) drained(ctx context.Context, node int32) bool {
	var left int
	err := c.atLeader(ctx, func(ctx context.Context, leader system.Contact) (err error) {
		left, err = leader.(system.Drainer).Drain(ctx, node)
		return err
	})
	return err == nil && left == 0
}
