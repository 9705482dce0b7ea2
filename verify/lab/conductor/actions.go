package conductor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/cluster"
	"tenure/verify/lab/workload"
)

// An action makes an event take hold. What it returns, even beside an error, waits for the event's
// `.done`, and reports false if the timed period ends first.
type action func(context.Context) (follow func() bool, err error)

// prepare resolves an event's lists, and returns what it will do.
func (c *Conductor) prepare(e *event, due history.Time) (action, error) {
	var err1, err2, err3 error
	var remove cast
	e.target, err1 = c.resolve(e, e.Target)
	e.from, err2 = c.resolve(e, e.From)
	remove, err3 = c.resolve(e, e.Remove)
	e.remove = remove.names()
	if e.Do == workload.Undo && !c.event(e.Undoes).resolved.Load() {
		return nil, fmt.Errorf("%s has not fired", e.Undoes)
	}
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	e.resolved.Store(true)
	return func(ctx context.Context) (func() bool, error) {
		switch e.Do {
		case workload.Reconfigure:
			return c.reconfigure(ctx, e)
		case workload.Kill:
			return c.kill(ctx, e)
		case workload.Start:
			return c.start(ctx, e, e.Disk)
		case workload.CopyDisk:
			return c.copyDisk(e), nil
		case workload.SetLoad:
			return c.setLoad(ctx, e, due), nil
		case workload.Undo:
			return c.undo(ctx, e, due)
		case workload.Drain:
			return c.drain(ctx, e)
		case workload.Rebalance:
			return c.rebalance(ctx, e)
		case workload.Transfer:
			return c.transfer(ctx, e)
		case workload.Upgrade:
			return c.upgrade(ctx, e)
		case workload.Elsewhere:
			return func() bool { return true }, nil
		}
		return c.fault(ctx, e)
	}, nil
}

// each acts on all of a cast at once, as a fault in a machine room would.
func (k *cast) each(server func(*cluster.Server) error, nodes func([]workload.Range) error) error {
	errs := make([]error, len(k.servers)+1)
	var all sync.WaitGroup
	for i, s := range k.servers {
		all.Go(func() { errs[i] = server(s) })
	}
	if len(k.nodes) > 0 && nodes != nil {
		errs[len(k.servers)] = nodes(k.nodes)
	}
	all.Wait()
	return errors.Join(errs...)
}

// A sequel gathers what is left to do after acting on each of a cast.
type sequel struct {
	mu    sync.Mutex
	steps []func() error
}

func (s *sequel) add(step func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.steps = append(s.steps, step)
}

func (s *sequel) then(step func()) { s.add(func() error { step(); return nil }) }

// run takes the steps, last first.
func (s *sequel) run() (err error) {
	for _, step := range slices.Backward(s.steps) {
		err = errors.Join(err, step())
	}
	return err
}

func (c *Conductor) kill(ctx context.Context, e *event) (func() bool, error) {
	var exits sequel
	await := func(wait func(), err error) error { exits.then(wait); return err }
	err := e.target.each(
		func(s *cluster.Server) error { return await(s.Kill(e.How)) },
		func(nodes []workload.Range) error { return await(c.Fleet.Kill(nodes, e.How)) })
	return func() bool { return exits.run() == nil && ctx.Err() == nil }, err
}

func (c *Conductor) start(ctx context.Context, e *event, disk string) (func() bool, error) {
	for _, s := range e.target.servers {
		s.Install(e.Build)
		if s.Running() && disk != workload.DiskKept {
			c.rig.Remark("%s: %s is running, and keeps its disk", e.Label(), s.Name)
		}
	}
	err := e.target.each(func(s *cluster.Server) error { return s.Start(disk) }, c.Fleet.Start)
	return c.catchUp(ctx, e), err
}

func (c *Conductor) copyDisk(e *event) func() bool {
	// The copy takes seconds, and events that are due with it do not wait for that.
	return func() bool {
		c.check(e, e.target.each((*cluster.Server).CopyDisk, nil))
		return true
	}
}

func (c *Conductor) setLoad(ctx context.Context, e *event, due history.Time) func() bool {
	c.changeLoad(due, func(loads []*workload.Event) []*workload.Event { return append(loads, e.Event) })
	return func() bool {
		at, ended := c.lasts(ctx, e, due)
		if ended {
			c.changeLoad(at, func(loads []*workload.Event) []*workload.Event {
				return slices.DeleteFunc(loads, func(o *workload.Event) bool { return o == e.Event })
			})
			c.step(e, history.Lifted)
		}
		return ended
	}
}

// lasts waits for the end of an effect that began at the given time: for its for_s, or an undo.
func (c *Conductor) lasts(ctx context.Context, e *event, began history.Time) (at history.Time, ended bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if e.For > 0 {
		go func() {
			if c.rig.Sleep(ctx, began+e.For) {
				e.undone.reach(began + e.For)
			}
		}()
	}
	if !e.undone.await(ctx) {
		return 0, false
	}
	return e.undone.at, true
}

func (c *Conductor) undo(ctx context.Context, e *event, due history.Time) (func() bool, error) {
	undone := c.event(e.Undoes)
	undone.stages[workload.Fired].await(ctx)
	if undone.Do == workload.Kill {
		e.target = undone.target
		return c.start(ctx, e, workload.DiskKept)
	}
	undone.undone.reach(due)
	if undone.Do != workload.Reconfigure && undone.Do != workload.SetLoad {
		undone.lifted.await(ctx) // An event that is due with this one must find the fault gone.
	}
	return func() bool { return undone.stages[workload.Done].await(ctx) }, nil
}

// fault imposes a pause, cut, lose_packets, slow_net, slow_sync, throttle or stall_disk.
func (c *Conductor) fault(ctx context.Context, e *event) (func() bool, error) {
	var lift sequel
	var err error
	switch e.Do {
	case workload.Pause:
		err = e.target.each(
			func(s *cluster.Server) error { lift.then(s.Pause()); return nil },
			func(nodes []workload.Range) error { lift.then(c.Fleet.Pause(nodes)); return nil })
	case workload.Cut, workload.LosePackets:
		err = c.cut(e, &lift)
	case workload.SlowNet:
		err = e.target.each(func(s *cluster.Server) error { lift.then(s.Slow(e.MbitS, e.NetDelay)); return nil }, nil)
	case workload.SlowSync:
		err = e.target.each(func(s *cluster.Server) error { lift.then(s.SlowSyncs(e.SyncDelay)); return nil }, nil)
	case workload.Throttle:
		err = e.target.each(func(s *cluster.Server) error { lift.then(s.Throttle(e.Run, e.Period)); return nil }, nil)
	case workload.StallDisk:
		err = e.target.each(func(s *cluster.Server) error {
			free, err := s.Stall()
			lift.add(free)
			return err
		}, nil)
	}
	imposed := c.rig.Now()
	return func() bool {
		_, ended := c.lasts(ctx, e, imposed)
		c.check(e, lift.run())
		c.step(e, history.Lifted)
		e.lifted.reach(c.rig.Now())
		return ended && c.catchUp(ctx, e)()
	}, err
}

func (c *Conductor) cut(e *event, lift *sequel) error {
	_ = e.target.each(
		func(s *cluster.Server) error { lift.then(s.Cut()); return nil },
		func(nodes []workload.Range) error { lift.then(c.Fleet.Cut(nodes)); return nil })
	if c.Firewall == nil {
		return nil
	}
	mend, err := c.dropPackets(e)
	if err == nil {
		lift.add(mend)
	}
	return err
}

func (c *Conductor) dropPackets(e *event) (mend func() error, err error) {
	if e.Do == workload.LosePackets {
		return c.Firewall.DropSome(e.target.spans(), e.from.spans(), e.Percent, e.OverBytes)
	}
	return c.Firewall.Drop(e.target.spans(), e.from.spans(), e.OneWay)
}

// catchUp starts the clock of catchup_max_s, if the event's target has members. What it returns waits
// until each is a caught-up voter, or a member no more.
func (c *Conductor) catchUp(ctx context.Context, e *event) func() bool {
	since := c.rig.Now()
	behind := func(name string) bool { return c.member(name) && !c.Watcher.CaughtUp(name, since) }
	waiting := e.target.names()
	if !slices.ContainsFunc(waiting, behind) {
		return func() bool { return true }
	}
	c.step(e, history.CatchingUp)
	return func() bool {
		caughtUp := clock.Every(ctx, pollEvery, func() bool {
			waiting = slices.DeleteFunc(waiting, func(name string) bool { return !behind(name) })
			return len(waiting) > 0
		})
		if caughtUp {
			c.step(e, history.CaughtUp)
		}
		return caughtUp
	}
}

// Revive starts the dead voters if too few are left to answer the final reads.
func (c *Conductor) Revive() {
	var dead cast
	for _, name := range c.voters {
		if s := c.Cluster.Server(name); !s.Running() {
			dead.addServer(s)
		}
	}
	if 2*len(dead.servers) < len(c.voters) {
		return
	}
	c.rig.Remark("the timeline left no majority running, so %v were started for the final reads", dead.words)
	if err := dead.each(func(s *cluster.Server) error { return s.Start(workload.DiskKept) }, nil); err != nil {
		c.rig.Spoil("%v", err)
	}
}
