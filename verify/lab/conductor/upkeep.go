package conductor

import (
	"context"
	"errors"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/system"
)

// upgrade asks for the next version until it is granted. The clock of catchup_max_s runs until then, so a run whose builds
// do not differ cannot pass.
func (c *Conductor) upgrade(ctx context.Context, e *event) (func() bool, error) {
	_, leader := c.Watcher.Leader()
	if _, can := leader.(system.Upgrader); !can {
		return func() bool { return false }, errors.New("this system cannot upgrade")
	}
	c.step(e, history.CatchingUp)
	ask := func(ctx context.Context, leader system.Contact) error { return leader.(system.Upgrader).Upgrade(ctx) }
	return func() bool {
		upgraded := clock.Every(ctx, askAgainAfter, func() bool { return c.atLeader(ctx, ask) != nil })
		if upgraded {
			c.step(e, history.CaughtUp)
		}
		return upgraded
	}, nil
}

// begin asks for a reconfigure's change, or else names its spare and looks whether the system has begun the change itself.
func (c *Conductor) begin(ctx context.Context, leader system.Contact, e *event, voters []string) (system.Change, error) {
	switch healer, heals := leader.(system.Healer); {
	case e.DeadAfter == 0:
		return leader.Reshape(ctx, c.places(voters))
	case heals:
		return healer.Heal(ctx, c.places(e.Add)[0], e.DeadAfter)
	}
	return 0, &system.Refused{Reason: "this system replaces no voter unasked"}
}
