package conductor

import (
	"context"
	"errors"

	"tenure/verify/lab/clock"
	"tenure/verify/lab/system"
)

// transfer asks whoever leads to hand over, until the target does.
func (c *Conductor) transfer(ctx context.Context, e *event) (func() bool, error) {
	_, leader := c.Watcher.Leader()
	if _, can := leader.(system.Transferrer); !can {
		return func() bool { return false }, errors.New("this system cannot transfer leadership")
	}
	names := e.target.names()
	if len(names) != 1 {
		return func() bool { return false }, errors.New("a transfer goes to one server")
	}
	return func() bool {
		return clock.Every(ctx, 5*pollEvery, func() bool {
			if name, _ := c.Watcher.Leader(); name == names[0] {
				return false
			}
			_ = c.atLeader(ctx, func(ctx context.Context, leader system.Contact) error { // Who leads next shows whether it worked.
				return leader.(system.Transferrer).Transfer(ctx, names[0])
			})
			return true
		})
	}, nil
}
