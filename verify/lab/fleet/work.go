package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/network"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
)

const (
	// Many workers share the fleet's cores, and threads that spin for work would steal from the rest.
	workerThreads = 4
	// Memory is cheaper than the delay of a collection.
	workerGCPercent = 400

	// Preloading writes a shard's keys in runs of this many, with so many runs open in a full worker, or more if they are short.
	// Nodes take turns, so that their messages are full.
	preloadRun, preloadBytes = 64, 256 << 10
	preloadRunsOpen          = 8
)

// A crew is the nodes of one worker process.
type crew struct {
	*system.Rig
	assignment
	nodes []*node

	seek, preload chan struct{} // Closed when the orders say so.
	timed         atomic.Bool   // The timed period has been set to begin.
	leaving       atomic.Bool
	preloading    sync.Mutex // Held by the node whose turn it is to start runs.
	preloadTurns  chan struct{}

	joined, ready, loaded, open, givenUp atomic.Int64

	// These belong to the goroutine that issues the load.
	arrivals *plan.Arrivals
	upSince  history.Time // Nothing that fell due before it is this worker's to send.
	stales   int

	mu      sync.Mutex
	formers []former
}

// Work is the whole life of a worker process.
func Work(open func(system.Settings) (system.System, error)) error {
	debug.SetGCPercent(workerGCPercent)
	runtime.GOMAXPROCS(min(workerThreads, runtime.GOMAXPROCS(0)))
	terminated := make(chan os.Signal, 1)
	signal.Notify(terminated, syscall.SIGTERM)

	input := json.NewDecoder(os.Stdin)
	var a assignment
	if err := input.Decode(&a); err != nil {
		return fmt.Errorf("read the assignment: %w", err)
	}
	c, err := newCrew(a, open)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	failed := make(chan error, len(c.nodes))
	for _, n := range c.nodes {
		go func() {
			if err := n.prepare(ctx); err != nil {
				failed <- fmt.Errorf("node %d: %w", n.number, err)
			}
		}()
	}
	go c.report(ctx)

	graceful, err := c.issue(readOrders(input), terminated, failed)
	c.leaving.Store(true)
	if graceful {
		clock.Every(ctx, time.Millisecond, func() bool { return c.open.Load() > 0 })
	} else {
		stop()
	}
	var closing sync.WaitGroup
	for _, n := range c.nodes {
		closing.Go(func() { n.driver.Close(ctx) })
	}
	closing.Wait()
	return errors.Join(err, c.Journal.Close())
}

func newCrew(a assignment, open func(system.Settings) (system.System, error)) (*crew, error) {
	sys, err1 := open(a.Settings)
	journal, err2 := history.Create(a.Journals, a.Origin)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	c := &crew{
		Rig:        &system.Rig{System: sys, Plan: plan.New(a.Settings.Workload), Clock: a.Clock, Journal: journal},
		assignment: a,
		seek:       make(chan struct{}), preload: make(chan struct{}),
	}
	shortness := min(max(1, preloadRun/max(1, int(c.Plan.Keys))), 8)
	c.preloadTurns = make(chan struct{}, 1+shortness*preloadRunsOpen*a.Nodes.Len()/nodesPerWorker)
	c.Orders = orders{}
	c.follow(a.Orders)
	for i, shards := range c.Plan.ShardsOf(a.Nodes) {
		n, err := c.connect(int32(a.Nodes.First+i), shards)
		if err != nil {
			return nil, err
		}
		c.nodes = append(c.nodes, n)
	}
	c.comeUp()
	return c, nil
}

func (c *crew) comeUp() {
	if c.upSince = c.Now(); c.arrivals != nil {
		c.arrivals.SkipTo(c.upSince)
	}
}

func readOrders(input *json.Decoder) <-chan orders {
	all := make(chan orders)
	go func() {
		defer close(all)
		for {
			var o orders
			if input.Decode(&o) != nil {
				return
			}
			all <- o
		}
	}()
	return all
}

func (c *crew) report(ctx context.Context) {
	output := json.NewEncoder(os.Stdout)
	clock.Every(ctx, 2*pollEvery, func() bool {
		p := progress{
			Joined: int(c.joined.Load()), Ready: int(c.ready.Load()), Loaded: int(c.loaded.Load()),
			Open: int(c.open.Load()), GivenUp: int(c.givenUp.Load()),
		}
		for _, n := range c.nodes {
			p.Held += int(n.holding.Load())
		}
		return output.Encode(p) == nil
	})
}

// issue sends requests as they fall due, until the worker is dismissed or, gracefully, terminated.
func (c *crew) issue(all <-chan orders, terminated <-chan os.Signal, failed <-chan error) (graceful bool, err error) {
	timer := time.NewTimer(0)
	for {
		select {
		case <-timer.C:
		case <-terminated:
			return true, nil
		case err := <-failed:
			return false, err
		case o, ok := <-all:
			if !ok {
				return false, nil
			}
			if err := c.obey(o); err != nil {
				return false, err
			}
		}
		if next := c.issueDue(); next < c.Orders.End {
			timer.Reset(next - c.Now())
		}
	}
}

func (c *crew) obey(o orders) error {
	switch o.Halt {
	case pause:
		c.pause()
	case powerOff:
		if err := network.Deafen(); err != nil {
			return err
		}
		process.StopSelf()
	default:
		c.follow(o)
	}
	return nil
}

func (c *crew) follow(o orders) {
	if o.Seek && !c.Orders.Seek {
		close(c.seek)
	}
	if o.Preload && !c.Orders.Preload {
		close(c.preload)
	}
	if o.Load != nil && (c.arrivals == nil || c.arrivals.Load != *o.Load) {
		c.arrivals = c.Plan.Arrivals(*o.Load)
		c.arrivals.SkipTo(c.upSince)
		c.timed.Store(true)
	}
	c.Orders = o
}

// pause stops the process. When it resumes, each node does what the worst database would: it writes
// with every token that it had, without a look at the clock.
func (c *crew) pause() {
	had := make([][]system.Lease, len(c.nodes))
	for i, n := range c.nodes {
		had[i] = n.leases()
	}
	process.StopSelf()
	now := c.Now()
	for i, n := range c.nodes {
		for _, l := range had[i] {
			n.send(history.Op{Kind: history.Write, Shard: l.Shard, Token: l.Token, Due: now})
		}
	}
	c.comeUp()
}
