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

	"tenure/internal/process/hugepages"
	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/network"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/process"
	"tenure/verify/lab/replication"
	"tenure/verify/lab/system"
)

const (
	// Many workers share the fleet's cores, and threads that spin for work would steal from the rest.
	workerThreads = 4
	// Memory is cheaper than the delay of a collection.
	workerGCPercent = 400
	// A node is out of every cache each time that it runs, and huge pages save a tenth of the cost.
	workerHugeHeap = 2 << 30
	// For each node or router. Under the race detector the whole would take a small worker longer than all the rest of its start.
	hugeHeapEach = 16 << 20

	// Preloading writes a shard's keys in runs of this many, with so many runs open for each nodesPerWorker, or more if they are short.
	// Nodes take turns, so that their messages are full.
	preloadRun, preloadBytes = 64, 256 << 10
	preloadRunsOpen          = 8
	// So many of a worker's nodes set their quorums at once.
	quorumCallsOpen = 8
)

// A crew is the nodes, or the routers, of one worker process.
type crew struct {
	*system.Rig
	assignment
	nodes    []*node
	replicas *replication.Table // Nil if the nodes have no positions.

	seek, preload, quorums, routing chan struct{} // Closed when the orders say so.
	scheduled                       chan struct{} // Closed when began is set.
	began                           history.Time
	timed                           atomic.Bool // The timed period has been set to begin.
	tidy                            atomic.Bool // The next round is to begin with a collection.
	leaving                         atomic.Bool
	preloading                      sync.Mutex // Held by the node whose turn it is to start runs.
	preloadTurns, quorumTurns       chan struct{}

	joined, ready, routersReady, loaded, quorate, open, givenUp atomic.Int64

	// These belong to the goroutine that issues the load.
	arrivals *plan.Arrivals
	upSince  history.Time // Nothing that fell due before it is this worker's to send.
	issuedTo history.Time // What of the present load fell due before it has been dealt with.
	among    standing
	stales   int
	asleep   []func(due history.Time) // What wakes each of the last so many nodes, which are still paused.
	waking   sync.WaitGroup

	mu      sync.Mutex
	formers []former
}

// Work is the whole life of a worker process.
func Work(open func(system.Settings) (system.System, error)) error {
	debug.SetGCPercent(workerGCPercent)
	terminated := make(chan os.Signal, 1)
	signal.Notify(terminated, syscall.SIGTERM)

	input := json.NewDecoder(os.Stdin)
	var a assignment
	if err := input.Decode(&a); err != nil {
		return fmt.Errorf("read the assignment: %w", err)
	}
	runtime.GOMAXPROCS(min(workerThreads, runtime.GOMAXPROCS(0)))
	hugepages.Use(min(workerHugeHeap, hugeHeapEach*(a.Nodes.Len()+a.Routers.Len())))
	c, err := newCrew(a, open)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	failed := make(chan error, len(c.nodes)+c.Routers.Len()+1)
	if len(c.nodes)+c.Routers.Len() >= largeWorker {
		go func() { failed <- workInRounds(&c.tidy) }()
	}
	for _, n := range c.nodes {
		go func() {
			if err := n.prepare(ctx); err != nil {
				failed <- fmt.Errorf("node %d: %w", n.number, err)
			}
		}()
	}
	for number := c.Routers.First; number <= c.Routers.Last; number++ {
		go func() {
			if err := c.route(ctx, number); err != nil {
				failed <- fmt.Errorf("router %d: %w", number, err)
			}
		}()
	}
	if c.Routers.Len() > 0 {
		go c.noteStalls(ctx)
	}
	go c.report(ctx)

	graceful, err := c.issue(readOrders(input), terminated, failed)
	c.leaving.Store(true)
	c.wake(waking{Nodes: len(c.asleep), At: c.Now()})
	c.waking.Wait()
	if graceful {
		clock.Every(ctx, time.Millisecond, func() bool { return c.open.Load() > 0 })
	} else {
		stop()
	}
	var closing sync.WaitGroup
	for _, n := range c.nodes {
		closing.Go(func() {
			if graceful {
				n.stopWriting()
			}
			n.driver.Close(ctx)
		})
	}
	closing.Wait()
	return errors.Join(err, c.Journal.Close())
}

func newCrew(a assignment, open func(system.Settings) (system.System, error)) (*crew, error) {
	sys, err1 := open(a.Settings)
	journal, err2 := history.Create(a.Journals, a.Origin)
	p, err3 := plan.Open(a.Settings.Workload, a.planPath())
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	c := &crew{
		Rig:        &system.Rig{System: sys, Plan: p, Clock: a.Clock, Journal: journal},
		assignment: a,
		seek:       make(chan struct{}), preload: make(chan struct{}), routing: make(chan struct{}), scheduled: make(chan struct{}),
		quorums: make(chan struct{}), quorumTurns: make(chan struct{}, quorumCallsOpen),
	}
	if c.replicas, err1 = a.openReplicas(c.Rig); err1 != nil {
		return nil, err1
	}
	shortness := min(max(1, preloadRun/max(1, int(c.Plan.Keys))), 8)
	c.preloadTurns = make(chan struct{}, 1+shortness*preloadRunsOpen*a.Nodes.Len()*density(c.Plan)/nodesPerWorker)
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

// density is how many usual nodes each of a fleet's stands for.
func density(p *plan.Plan) int { return max(1, p.Shards/p.Nodes/100) }

func (c *crew) comeUp() {
	c.upSince = c.Now()
	if c.issuedTo = c.upSince; c.arrivals != nil {
		c.arrivals.SkipTo(c.issuedTo)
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
			Open: int(c.open.Load()), GivenUp: int(c.givenUp.Load()), Routers: int(c.routersReady.Load()), Quorate: int(c.quorate.Load()),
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
	switch {
	case o.Halt == pause:
		c.pause()
	case o.Wake != nil:
		c.wake(*o.Wake)
	case o.Halt == powerOff:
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
	if o.Quorums && !c.Orders.Quorums {
		close(c.quorums)
	}
	if o.Route && !c.Orders.Route {
		close(c.routing)
		c.tidy.Store(true) // While routers fill. Or the garbage of loading would be collected early in the timed period, by all workers at once.
	}
	if o.Load != nil && c.Orders.Load == nil {
		c.began = o.End - c.Plan.Duration
		c.timed.Store(true)
		close(c.scheduled)
	}
	if o.Load != nil && c.Nodes.Len() > 0 && (c.arrivals == nil || c.arrivals.Load != *o.Load) {
		c.arrivals = c.Plan.Arrivals(*o.Load)
		c.issuedTo = c.upSince
	}
	if c.arrivals != nil {
		c.arrivals.SkipTo(c.issuedTo) // What was passed over in looking ahead may be ours now.
	}
	c.among = standingOf(c.Nodes, o.Up)
	c.Orders = o
}
