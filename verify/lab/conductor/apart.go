package conductor

import (
	"context"
	"slices"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/workload"
)

// A Role is a conductor's part in a run.
//
// Where each server has a machine of its own, every one of those machines plays the whole timeline, and
// carries out what falls to its own server. They tell each other nothing. They keep in step by the clock,
// and by watching the same servers; the judge checks afterwards that they did.
type Role int

const (
	// Alone plays a timeline that nobody else has to agree with.
	Alone Role = iota
	// The Operator's is the one machine that asks for changes, and its steps are the run's.
	Operator
	// An Observer waits to see each change happen. If it asked too, a late request could undo the next.
	Observer
	// Nodes plays a workload's NodeSide beside those two, and leaves the steps to them.
	Nodes
)

func (c *Conductor) apart() bool { return c.Role == Operator || c.Role == Observer }

func (c *Conductor) noteStep(s history.Step) {
	switch {
	case c.Role == Alone, c.Role == Operator:
		c.rig.Note(s)
	case c.Role == Observer && s.Stage == history.Fired:
		s.Stage = history.Echoed
		c.rig.Note(s)
	}
}

// leader is whom an event means by that word. Machines that are apart take the one of a moment ago: no two
// fire in the same instant, and the later must not take the successor of a leader that the earlier has killed.
func (c *Conductor) leader() string {
	if c.apart() {
		return c.Watcher.LeaderAt(c.rig.Now() - Notice)
	}
	name, _ := c.Watcher.Leader()
	return name
}

// isFor reports whether a configuration has the voters that a reconfigure wants.
func (c *Conductor) isFor(e *event, config history.Configuration) bool {
	return slices.Equal(slices.Sorted(slices.Values(config.Voters)), slices.Sorted(slices.Values(c.wanted(e))))
}

// watchForJoint reaches `.joint` when some server has applied the joint configuration. Only the leader's
// machine could know of it sooner.
func (c *Conductor) watchForJoint(ctx context.Context, e *event) {
	clock.Every(ctx, pollEvery, func() bool {
		config := c.Watcher.Newest()
		if len(config.Outgoing) == 0 || !c.isFor(e, config) {
			return !e.stages[workload.Done].reached()
		}
		e.stages[workload.Catchup].settle(c.rig.Now(), true)
		e.stages[workload.Joint].reach(c.rig.Now())
		return false
	})
}

// observe waits for the outcome that a reconfigure expects. Whether it had that outcome is the operator's
// to record.
func (c *Conductor) observe(ctx context.Context, e *event) (outcome history.Stage) {
	pending := func() bool {
		switch config := c.Watcher.Newest(); e.Expect {
		case workload.ExpectRefused:
			return false
		case workload.ExpectCancelled:
			return !e.undone.reached()
		default:
			return len(config.Outgoing) > 0 || !c.isFor(e, config)
		}
	}
	if !clock.Every(ctx, pollEvery, pending) {
		return ""
	}
	return history.Stage(e.Expect)
}
