package conductor

import (
	"context"
	"errors"
	"slices"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/cluster"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

const (
	// The leader promises an answer within 2 s. A call is also given up as soon as it has a successor.
	operatorPatience = 3 * time.Second
	askAgainAfter    = 200 * time.Millisecond
)

// reshape is the part of an event that only a reconfigure has.
type reshape struct {
	remove []string
	// These are guarded by Conductor.mu.
	inFlight bool
	phases   *phases // Set once the change has a name.
}

// phases are what the leaders' logs have shown of one change.
type phases struct{ entered, left *moment }

func (c *Conductor) phasesOf(change system.Change) *phases {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phases[change] == nil {
		c.phases[change] = &phases{newMoment(), newMoment()}
	}
	return c.phases[change]
}

// heed turns what a server gives away into the phases for which events wait.
func (c *Conductor) heed(server string, sign system.Sign) {
	now := c.rig.Now()
	switch {
	case c.apart() && !sign.Fetching: // The other machines cannot see it.
	case sign.Entered != 0:
		c.phasesOf(sign.Entered).entered.reach(now)
	case sign.Left != 0:
		c.phasesOf(sign.Left).left.reach(now)
	case sign.Fetching:
		for _, e := range c.events {
			if e.resolved.Load() && (slices.Contains(e.Add, server) || e.Do == workload.Start && slices.Contains(e.target.words, server)) {
				e.stages[workload.Catchup].reach(now)
			}
		}
	}
}

// tooLate reports whether e was aimed straight at a phase that is already over.
func (c *Conductor) tooLate(e *event) bool {
	if e.After == "" || e.Delay > 0 {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.event(e.After).phases
	return p != nil && (e.Stage == workload.Catchup && p.entered.reached() || e.Stage == workload.Joint && p.left.reached())
}

// Phases are those of a reshape that the lab can tell apart, in order.
var Phases = []string{"catching up", "joint", "leaving"}

// phase returns that of the change in flight, if there is one.
func (c *Conductor) phase() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.events {
		switch {
		case !e.inFlight || e.phases == nil || c.apart():
		case e.phases.left.reached():
			return Phases[2]
		case e.phases.entered.reached():
			return Phases[1]
		default:
			return Phases[0]
		}
	}
	return ""
}

// member reports whether a server is a voter, or is meant to become one by a change in flight.
func (c *Conductor) member(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.voters, name) ||
		slices.ContainsFunc(c.events, func(e *event) bool { return e.inFlight && slices.Contains(e.Add, name) })
}

func (c *Conductor) reconfigure(ctx context.Context, e *event) (func() bool, error) {
	if e.Expect == workload.ExpectDone {
		c.step(e, history.CatchingUp)
	}
	var added cast
	for _, name := range e.Add {
		if !c.member(name) {
			added.addServer(c.Cluster.Server(name))
		}
	}
	err := added.each(func(s *cluster.Server) error {
		exited, _ := s.Kill(workload.Crash) // It may be left over from an earlier change.
		exited()
		s.Install(e.Build)
		return s.Start(workload.DiskEmpty)
	}, nil)

	// Changes reach the cluster in the order in which they fired, however long their servers take to start.
	c.mu.Lock()
	turn, asked := c.asked, newMoment()
	c.asked, e.inFlight = asked, true
	c.mu.Unlock()
	return func() bool {
		clock.Every(ctx, time.Millisecond, func() bool {
			return slices.ContainsFunc(added.servers, func(s *cluster.Server) bool { return s.Sound() && !c.Watcher.Answered(s.Name) })
		})
		if c.apart() {
			go c.watchForJoint(ctx, e)
		}
		voters, outcome := c.change(ctx, e, turn, asked)
		if outcome != "" {
			c.conclude(ctx, e, outcome, voters)
		}
		return outcome != ""
	}, err
}

// change sees a reconfigure through, once its turn has come. It has no outcome if the timed period ends first.
func (c *Conductor) change(ctx context.Context, e *event, turn, asked *moment) (voters []string, outcome history.Stage) {
	if c.Role == Observer {
		outcome = c.observe(ctx, e)
		return c.wanted(e), outcome
	}
	turn.await(ctx)
	voters, change, outcome := c.ask(ctx, e, asked)
	if outcome == "" {
		outcome = c.follow(ctx, e, change)
	}
	return voters, outcome
}

// ask asks for the change until it is in flight, or has an outcome without that.
func (c *Conductor) ask(ctx context.Context, e *event, asked *moment) (voters []string, change system.Change, outcome history.Stage) {
	defer asked.reach(0)
	var told string
	clock.Every(ctx, pollEvery, func() bool {
		voters = c.wanted(e)
		err := c.atLeader(ctx, func(ctx context.Context, leader system.Contact) (err error) {
			change, err = c.begin(ctx, leader, e, voters)
			return err
		})
		refused, _ := errors.AsType[*system.Refused](err)
		switch {
		case err == nil && change == 0:
			outcome = history.Done
		case refused != nil && e.Expect == workload.ExpectRefused:
			c.rig.Say("%s: %s", e.Label(), refused.Reason)
			outcome = history.Declined
		case refused != nil:
			// The cause may pass: a repair in flight, a newcomer that is down. An operator would ask again.
			if asked.reach(0); refused.Reason != told {
				told = refused.Reason
				c.rig.Remark("%s was refused, and asked again: %s", e.Label(), told)
			}
			c.rig.Sleep(ctx, c.rig.Now()+askAgainAfter)
		}
		return err != nil && outcome == ""
	})
	return voters, change, outcome
}

func (c *Conductor) wanted(e *event) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	voters := slices.DeleteFunc(slices.Clone(c.voters), func(name string) bool { return slices.Contains(e.remove, name) })
	for _, name := range e.Add {
		if !slices.Contains(voters, name) {
			voters = append(voters, name)
		}
	}
	return voters
}

func (c *Conductor) places(names []string) (servers []system.Server) {
	for _, name := range names {
		servers = append(servers, c.Cluster.Server(name).Server)
	}
	return servers
}

// follow waits for the outcome of a change, and cancels it if the event is undone meanwhile.
func (c *Conductor) follow(ctx context.Context, e *event, change system.Change) (outcome history.Stage) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p := c.phasesOf(change)
	c.mu.Lock()
	e.phases = p
	c.mu.Unlock()
	go func() {
		if p.entered.await(ctx) {
			e.stages[workload.Catchup].settle(p.entered.at, true)
			e.stages[workload.Joint].reach(p.entered.at)
		}
	}()
	go c.cancelIfUndone(ctx, e, change)
	clock.Every(ctx, pollEvery, func() bool {
		_ = c.atLeader(ctx, func(ctx context.Context, leader system.Contact) (err error) {
			outcome, err = leader.Outcome(ctx, change)
			return err
		})
		return outcome == ""
	})
	return outcome
}

func (c *Conductor) cancelIfUndone(ctx context.Context, e *event, change system.Change) {
	if !e.undone.await(ctx) {
		return
	}
	clock.Every(ctx, pollEvery, func() bool {
		err := c.atLeader(ctx, func(ctx context.Context, leader system.Contact) error { return leader.Cancel(ctx, change) })
		refused, _ := errors.AsType[*system.Refused](err)
		if refused != nil {
			c.rig.Remark("%s could not be cancelled: %s", e.Label(), refused.Reason)
		}
		return err != nil && refused == nil
	})
}

// atLeader makes one call to the latest known leader.
func (c *Conductor) atLeader(ctx context.Context, call func(context.Context, system.Contact) error) error {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	name, leader := c.Watcher.Leader()
	go clock.Every(ctx, pollEvery, func() bool {
		if latest, _ := c.Watcher.Leader(); latest != name {
			cancel()
		}
		return true
	})
	return call(ctx, leader)
}

func (c *Conductor) conclude(ctx context.Context, e *event, outcome history.Stage, voters []string) {
	c.mu.Lock()
	if e.inFlight = false; outcome == history.Done {
		c.voters = voters
	}
	c.mu.Unlock()
	if c.step(e, outcome); outcome != history.Done {
		return
	}
	if e.Expect == workload.ExpectDone {
		c.step(e, history.CaughtUp)
	}
	// At the end of the timed period the source is brought up to date at once, for the final reads.
	due := c.rig.Now() + c.rig.Plan.DiscoveryLag
	c.mu.Lock()
	turn, published := c.published, newMoment()
	c.published = published
	c.mu.Unlock()
	c.playing.Go(func() {
		defer published.reach(0)
		c.rig.Sleep(ctx, due)
		turn.await(context.Background())
		c.check(e, c.Publish(c.places(voters)))
	})
}
