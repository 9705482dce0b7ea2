// Package conductor plays a workload's timeline. It waits for each event's trigger, resolves its
// targets, has the cluster and the fleet carry it out, and follows it until it is done.
//
// Events with the same trigger share a goroutine, and fire in the order of the file. Firing lasts until
// the event has taken hold; whatever it then waits for has a goroutine of its own.
package conductor

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/cluster"
	"tenure/verify/lab/fleet"
	"tenure/verify/lab/network"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/system"
	"tenure/verify/lab/watch"
	"tenure/verify/lab/workload"
)

const (
	// Notice is how long before the timed period the workers are told of it.
	Notice = 250 * time.Millisecond

	pollEvery = 20 * time.Millisecond
)

// Config is what the timeline acts on.
type Config struct {
	Role    Role
	Fleet   *fleet.Fleet
	Watcher *watch.Watcher
	// Cluster is nil if the servers are elsewhere. The timeline must then be a workload's NodeSide.
	Cluster *cluster.Cluster
	// Firewall is nil if there is none. A cut is then only recorded, and is someone else's to make.
	Firewall *network.Firewall
	// FloodCores are where floods run, if not anywhere.
	FloodCores []int
	// Publish updates the outside source from which nodes learn the voters.
	Publish func(voters []system.Server) error
}

// A Conductor plays one timeline, once.
type Conductor struct {
	rig *system.Rig
	Config
	events  []*event
	began   history.Time
	playing sync.WaitGroup

	mu     sync.Mutex
	loads  []*workload.Event // The set_loads in force, oldest first.
	voters []string          // As of the last change that is done.
	phases map[system.Change]*phases
	// These are reached when the latest reconfigure has had its first answer, and when the outside
	// source has the voters of the latest that is done.
	asked, published *moment
}

// An event is a workload's event as it is played.
type event struct {
	*workload.Event
	stages map[workload.Stage]*moment
	// undone is reached when its effect is to end, and lifted when a fault has.
	undone, lifted *moment
	// resolved is set when target, from and remove are.
	resolved     atomic.Bool
	target, from cast
	reshape
}

// A moment is something that happens at most once.
type moment struct {
	once     sync.Once
	happened chan struct{}
	at       history.Time
	// missed means that it was a phase, and was over before the lab knew of it.
	missed bool
}

func newMoment() *moment { return &moment{happened: make(chan struct{})} }

func (m *moment) reach(at history.Time) { m.settle(at, false) }

func (m *moment) settle(at history.Time, missed bool) {
	m.once.Do(func() {
		m.at, m.missed = at, missed
		close(m.happened)
	})
}

func (m *moment) reached() bool {
	select {
	case <-m.happened:
		return true
	default:
		return false
	}
}

// await returns false if ctx ends first.
func (m *moment) await(ctx context.Context) bool {
	select {
	case <-m.happened:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// New returns a conductor for the plan's timeline. Make it before any server is watched.
func New(rig *system.Rig, cfg Config) *Conductor {
	c := &Conductor{rig: rig, Config: cfg, phases: map[system.Change]*phases{}, asked: newMoment(), published: newMoment()}
	c.asked.reach(0)
	c.published.reach(0)
	c.voters = rig.Plan.ServerNames()[:rig.Plan.Servers]
	for _, e := range rig.Plan.Timeline {
		stages := map[workload.Stage]*moment{}
		for _, s := range []workload.Stage{workload.Fired, workload.Catchup, workload.Joint, workload.Done} {
			stages[s] = newMoment()
		}
		c.events = append(c.events, &event{Event: e, stages: stages, undone: newMoment(), lifted: newMoment()})
	}
	cfg.Watcher.OnSign = c.heed
	return c
}

// Play is the timed period, from the given time on. When it returns, every fault but a kill has been
// lifted.
func (c *Conductor) Play(ctx context.Context, began history.Time) {
	if !c.rig.Sleep(ctx, began-Notice) {
		return
	}
	c.began = began
	end := began + c.rig.Plan.Duration
	c.rig.Note(history.Mark{At: began, Phase: history.Began})
	c.changeLoad(began, func(loads []*workload.Event) []*workload.Event { return loads })

	type trigger struct {
		after string
		stage workload.Stage
		delay time.Duration
	}
	together := map[trigger][]*event{}
	for _, e := range c.events {
		t := trigger{e.After, e.Stage, e.Delay}
		together[t] = append(together[t], e)
	}
	timed, stop := context.WithCancel(ctx)
	for _, events := range together {
		c.playing.Go(func() { c.cue(timed, events) })
	}
	if c.rig.Sleep(ctx, end) {
		c.rig.Note(history.Mark{At: end, Phase: history.Ended})
	}
	stop()
	c.playing.Wait()
}

func (c *Conductor) event(id string) *event { return c.events[c.rig.Plan.Event(id).Index] }

// cue fires events that share a trigger.
func (c *Conductor) cue(ctx context.Context, events []*event) {
	first, from, missed := events[0], c.began, false
	if first.After != "" {
		m := c.event(first.After).stages[first.Stage]
		if !m.await(ctx) {
			return
		}
		from, missed = m.at, m.missed
	}
	due := from + first.Delay
	if missed {
		due = c.rig.Now()
	}
	for _, e := range events {
		if c.rig.Sleep(ctx, due) {
			c.fire(ctx, e, due, missed || c.tooLate(e))
		}
	}
}

func (c *Conductor) fire(ctx context.Context, e *event, due history.Time, missed bool) {
	act, err := c.prepare(e, due)
	if err != nil {
		c.rig.Spoil("%s (line %d) cannot fire: %v", e.Label(), e.Line, err)
		return
	}
	now := c.rig.Now()
	c.noteStep(history.Step{At: now, Event: e.Index, Stage: history.Fired, Target: e.target.words, From: e.from.words, Add: e.Add, Remove: e.remove, During: c.phase()})
	c.rig.Say("%s", e.describe())
	if missed {
		c.step(e, history.Missed)
	}
	follow, err := act(ctx)
	c.check(e, err)
	e.stages[workload.Fired].reach(now)
	c.playing.Go(func() {
		if follow() {
			c.finish(e)
		}
	})
}

// finish reaches `.done`. A phase that has not been seen by now has been missed.
func (c *Conductor) finish(e *event) {
	if e.Do != workload.Reconfigure {
		c.step(e, history.Done)
	}
	now := c.rig.Now()
	e.stages[workload.Catchup].settle(now, true)
	e.stages[workload.Joint].settle(now, true)
	e.stages[workload.Done].reach(now)
}

func (c *Conductor) step(e *event, stage history.Stage) {
	c.noteStep(history.Step{At: c.rig.Now(), Event: e.Index, Stage: stage})
	// What others may wait for is worth a line, and so is a surprise.
	awaited := e.ID != "" && stage != history.CatchingUp && stage != history.CaughtUp
	if awaited || stage == history.Missed {
		c.rig.Say("%s: %s", e.Label(), stage)
	}
}

func (c *Conductor) check(e *event, err error) {
	if err != nil {
		c.rig.Spoil("%s (line %d): %v", e.Label(), e.Line, err)
	}
}

func (e *event) describe() string {
	words := slices.Concat([]string{string(e.Do), e.How, e.Undoes}, e.target.words)
	for _, name := range e.Add {
		words = append(words, "+"+name)
	}
	for _, name := range e.remove {
		words = append(words, "-"+name)
	}
	if e.ID != "" {
		words = slices.Insert(words, 0, e.ID+":")
	}
	return strings.Join(slices.DeleteFunc(words, func(w string) bool { return w == "" }), " ")
}

// changeLoad edits the set_loads in force. The time is the one that the timeline gives, not one read
// from the clock, so that every machine draws the same requests.
func (c *Conductor) changeLoad(at history.Time, edit func([]*workload.Event) []*workload.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loads = edit(c.loads)
	load := plan.LoadUnder(c.rig.Plan.Workload, c.loads)
	load.From = at
	c.Fleet.SetLoad(load)
	shard, key := c.rig.Plan.Arrivals(load).Busiest()
	c.Watcher.Probe(shard, key, c.began+c.rig.Plan.Duration)
}
