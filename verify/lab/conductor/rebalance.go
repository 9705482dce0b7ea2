package conductor

import (
	"context"
	"errors"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/system"
)

// rebalance asks for one run, and waits for the system to say that it is over. The judge sees whether it should have been.
func (c *Conductor) rebalance(ctx context.Context, e *event) (func() bool, error) {
	_, leader := c.Watcher.Leader()
	if _, can := leader.(system.Rebalancer); !can {
		return func() bool { return false }, errors.New("this system cannot rebalance")
	}
	c.step(e, history.CatchingUp)
	return func() bool {
		asked := c.askUntil(ctx, func(ctx context.Context, r system.Rebalancer) (bool, error) {
			return true, r.Rebalance(ctx, e.MovesPerS)
		})
		if !asked || !c.askUntil(ctx, func(ctx context.Context, r system.Rebalancer) (bool, error) { return r.Rebalanced(ctx) }) {
			return false
		}
		c.step(e, history.CaughtUp)
		return true
	}, nil
}

func (c *Conductor) askUntil(ctx context.Context, ask func(context.Context, system.Rebalancer) (done bool, err error)) bool {
	return clock.Every(ctx, 5*pollEvery, func() bool {
		var done bool
		err := c.atLeader(ctx, func(ctx context.Context, leader system.Contact) (err error) {
			done, err = ask(ctx, leader.(system.Rebalancer))
			return err
		})
		return err != nil || !done
	})
}
