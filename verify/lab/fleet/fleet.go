// Package fleet runs the database nodes and their load.
//
// Nodes live in worker processes, which are cut along the borders of the workload's groups. So whatever
// befalls a group befalls whole processes, by real signals. A [Fleet] starts the workers for one
// machine's share of the nodes, and tells them which load is in force and which nodes are up. Workers
// never hear from each other: each finds its own requests in the plan.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/network"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

const (
	// A node has two sessions, and may be trying a dozen addresses. 250 of them stay within the 4,096
	// open files that most systems allow, and keep a collection's pause short.
	nodesPerWorker = 250

	pollEvery = 50 * time.Millisecond
)

// Config is what every worker on a machine is told.
type Config struct {
	Settings system.Settings
	// Origin is that of this machine's first journal. The workers' are named after it.
	Origin history.Origin
	// Journals is the directory in which they are written.
	Journals string
	// Logs is the directory for what workers print.
	Logs  string
	Cores []int
	// Part of Parts is this machine's share of the nodes. With no Parts it has none.
	Part, Parts int
	// OwnAddresses makes each node connect from an address of its own on loopback.
	OwnAddresses bool
}

// Share returns this machine's nodes.
func (c Config) Share() workload.Range {
	if c.Parts == 0 {
		return workload.Range{First: 0, Last: -1}
	}
	n := c.Settings.Workload.Nodes
	return workload.Range{First: n * c.Part / c.Parts, Last: n*(c.Part+1)/c.Parts - 1}
}

// MeasureEvery is how often the tool notes its own use of the machine. With many machines it is seldom,
// or those notes would be most of a thinned record.
func (c Config) MeasureEvery() time.Duration {
	return time.Duration(min(max(c.Parts, 1), 10)) * time.Second
}

// A Fleet is one machine's share of the nodes. It follows the condition of the others too, since a
// request falls only to a node that is up.
type Fleet struct {
	rig      *system.Rig
	cfg      Config
	firewall *network.Firewall // Nil if there is none.

	mu      sync.Mutex
	blocks  []*block
	orders  orders
	loads   []plan.Load // Every one that has been in force.
	changes []history.NodeChange
}

// A block is a range of nodes that share their fate. It has a worker if it is on this machine.
type block struct {
	workload.Range
	local bool

	killed       bool
	pauses, cuts int
	lives        int
	worker       *worker
	// powerOn undoes a loss of power.
	powerOn func() error
}

func (b *block) up() bool { return !b.killed && b.pauses == 0 && b.cuts == 0 }

// New makes a fleet that has not started.
func New(rig *system.Rig, cfg Config, firewall *network.Firewall) *Fleet {
	f := &Fleet{rig: rig, cfg: cfg, firewall: firewall}
	share := cfg.Share()
	borders := []int{0, share.First, share.Last + 1, rig.Plan.Nodes}
	for g := range maps.Values(rig.Plan.Groups) {
		borders = append(borders, g.First, g.Last+1)
	}
	slices.Sort(borders)
	borders = slices.Compact(borders)
	for i, first := range borders[:len(borders)-1] {
		n, pieces := borders[i+1]-first, 1
		if share.Has(first) {
			pieces = (n + nodesPerWorker - 1) / nodesPerWorker
		}
		for p := range pieces {
			r := workload.Range{First: first + n*p/pieces, Last: first + n*(p+1)/pieces - 1}
			f.blocks = append(f.blocks, &block{Range: r, local: share.Has(first)})
		}
	}
	return f
}

// Prepare starts the nodes, and returns when they hold their shards and have loaded the state.
func (f *Fleet) Prepare(ctx context.Context) error {
	share := f.cfg.Share()
	for i, shards := range f.rig.Plan.ShardsOf(share) {
		f.rig.Note(history.Replicas{Node: int32(share.First + i), Shards: shards})
	}
	if err := f.each(nil, f.start); err != nil {
		return err
	}
	if err := f.await(ctx, "nodes joined", func(p progress) (int, int) { return p.Joined, share.Len() }); err != nil {
		return err
	}
	f.rig.Note(history.Mark{At: f.rig.Now(), Phase: history.Seeking})
	f.order(func(o *orders) { o.Seek = true })
	shards := 0
	for shard := range int32(f.rig.Plan.Shards) {
		if share.Has(int(f.rig.Plan.NodesOf(shard)[0])) {
			shards++
		}
	}
	if err := f.await(ctx, "shards held", func(p progress) (int, int) { return p.Held, shards }); err != nil {
		return err
	}
	f.order(func(o *orders) { o.Preload = true })
	if err := f.await(ctx, "keys loaded", func(p progress) (int, int) { return p.Loaded, shards * f.rig.Plan.Keys }); err != nil {
		return err
	}
	return f.await(ctx, "nodes ready", func(p progress) (int, int) { return p.Ready, share.Len() })
}

// await returns when a count has reached its goal, and fails if it stands still for too long.
func (f *Fleet) await(ctx context.Context, what string, count func(progress) (n, goal int)) (err error) {
	const sayEvery = 5 * time.Second
	patience := 30*time.Second + 2*f.rig.Plan.LeaseTTL // An earlier fleet's leases may have to run out.
	began := time.Now()
	moved, said, most := began, began, 0
	clock.Every(ctx, pollEvery, func() bool {
		p, lost := f.progress()
		n, goal := count(p)
		if n > most {
			moved, most = time.Now(), n
		}
		if n >= goal || time.Since(said) > sayEvery {
			said = time.Now()
			f.rig.Say("%d of %d %s in %.1f s", n, goal, what, time.Since(began).Seconds())
		}
		if err = lost; time.Since(moved) > patience {
			err = fmt.Errorf("only %d of %d %s, and no more for %v", n, goal, what, patience)
		}
		return n < goal && err == nil
	})
	return errors.Join(err, context.Cause(ctx))
}

// progress adds up what the running workers last reported, and names any that has died unasked.
func (f *Fleet) progress() (sum progress, lost error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, b := range f.blocks {
		if w := b.worker; w != nil && !b.killed {
			sum.add(*w.progress.Load())
			if !w.Running() {
				lost = w.failure()
			}
		}
	}
	return sum, lost
}

// Summary says in a few words how the nodes are doing.
func (f *Fleet) Summary() string {
	p, _ := f.progress()
	return fmt.Sprintf("%d shards held, %d requests open, %d given up", p.Held, p.Open, p.GivenUp)
}

// SetLoad puts a load in force. The first begins the timed period.
func (f *Fleet) SetLoad(l plan.Load) {
	f.order(func(o *orders) {
		if o.Load == nil {
			o.End = l.From + f.rig.Plan.Duration
		}
		o.Load, f.loads = &l, append(f.loads, l)
	})
}

func (f *Fleet) order(change func(*orders)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(&f.orders)
	f.broadcast()
}

func (f *Fleet) broadcast() {
	f.orders.Up = nil
	for _, b := range f.blocks {
		if b.up() {
			f.orders.Up = append(f.orders.Up, b.Range)
		}
	}
	for _, b := range f.blocks {
		// A paused worker does not read, and is brought up to date when it resumes.
		if b.worker != nil && !b.killed && b.pauses == 0 {
			b.worker.tell(f.orders)
		}
	}
}

// each applies f to the blocks within the ranges, or to all if there are none, and then tells the
// workers who is up.
func (f *Fleet) each(ranges []workload.Range, apply func(*block) error) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.broadcast()
	for _, b := range f.blocks {
		if ranges == nil || slices.ContainsFunc(ranges, func(r workload.Range) bool { return r.Has(b.First) }) {
			err = errors.Join(err, apply(b))
		}
	}
	return err
}

func (f *Fleet) note(b *block, now history.Condition) {
	if !b.local {
		return
	}
	nodes := make([]int32, b.Len())
	for i := range nodes {
		nodes[i] = int32(b.First + i)
	}
	change := history.NodeChange{At: f.rig.Now(), Nodes: nodes, Now: now}
	f.changes = append(f.changes, change)
	f.rig.Note(change)
}

// Changes returns what has befallen this machine's nodes so far.
func (f *Fleet) Changes() []history.NodeChange {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.changes)
}

// Close ends every worker, and leaves their leases to run out.
func (f *Fleet) Close() {
	f.mu.Lock()
	var workers []*worker
	for _, b := range f.blocks {
		if w := b.worker; w != nil {
			workers = append(workers, w)
			w.dismiss(b.killed || b.pauses > 0)
		}
	}
	f.mu.Unlock()
	for _, w := range workers {
		<-w.over
	}
}

// measure notes what a worker uses, for as long as it runs.
func (f *Fleet) measure(name string, p *process.Process) {
	clock.Every(context.Background(), f.cfg.MeasureEvery(), func() bool {
		u, err := p.Usage()
		if err == nil {
			f.rig.Note(history.Usage{At: f.rig.Now(), Process: name, Tool: true, CPU: u.CPU, Memory: u.Memory})
		}
		return p.Running()
	})
}
