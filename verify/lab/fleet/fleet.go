// Package fleet runs the database nodes, their load, and the routers.
//
// Nodes live in worker processes, which are cut along the borders of the workload's groups. So whatever
// befalls a group befalls whole processes, by real signals. A [Fleet] starts the workers for one
// machine's share of the nodes, and tells them which load is in force and which nodes are up. Workers
// never hear from each other: each finds its own requests in the plan.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/network"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/process"
	"tenure/verify/lab/replication"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

const (
	// A worker may have this many nodes even if the fleet has a core to spare.
	nodesPerWorker = 250
	// A node has two sessions, and in trouble one with each server.
	filesPerNode = 8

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

// A share is one machine's nodes.
type share []workload.Range

func (c Config) share() share {
	if c.Parts == 0 {
		return nil
	}
	return c.Settings.Workload.Share(c.Part, c.Parts)
}

func (s share) Has(node int) bool {
	return slices.ContainsFunc(s, func(r workload.Range) bool { return r.Has(node) })
}

func (s share) Len() (n int) {
	for _, r := range s {
		n += r.Len()
	}
	return n
}

// none is a range that is within no other.
var none = workload.Range{First: -1, Last: -2}

func (c Config) shareOf(n int) workload.Range {
	if c.Parts == 0 {
		return workload.Range{First: 0, Last: -1}
	}
	return workload.Range{First: 0, Last: n - 1}.Part(c.Part, c.Parts)
}

// perWorker is the most nodes, or routers, in one process. A large fleet has about one process for each core: with ten that
// take turns on a core, a request costs twice as much.
func (c Config) perWorker(nodes int) int {
	cores := c.coreCount()
	return max(nodesPerWorker, min((nodes+cores-1)/cores, process.FileLimit()/filesPerNode))
}

func (c Config) coreCount() int { return cmp.Or(len(c.Cores), runtime.NumCPU()) }

func (c Config) planPath() string { return filepath.Join(c.Settings.Dir, "plan") }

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
	firewall *network.Firewall  // Nil if there is none.
	replicas *replication.Table // Nil if the nodes have no positions. It is changed under mu.

	switching sync.Mutex // Held through the steps of a kill or a start, and taken before mu.

	mu     sync.Mutex
	cores  []int // Its own, and those that it has borrowed.
	blocks []*block
	orders orders
	loads  []plan.Load // Every one that has been in force.
	// liftBlackout removes the rule that drops the packets of the blocks that are dark. It is nil if there are none.
	liftBlackout func() error
}

// A block is a range of nodes that share their fate. It has a worker if it is on this machine.
// Routers are in blocks that have no nodes, which no fault befalls.
type block struct {
	workload.Range
	routers workload.Range
	local   bool

	killed       bool
	pauses, cuts int
	lives        int
	worker       *worker
	dark         bool // It has lost power.
}

func (b *block) up() bool { return !b.killed && b.pauses == 0 && b.cuts == 0 }

func (b *block) within(ranges []workload.Range) bool {
	return slices.ContainsFunc(ranges, func(r workload.Range) bool { return r.Has(b.First) })
}

// New makes a fleet that has not started.
func New(rig *system.Rig, cfg Config, firewall *network.Firewall) *Fleet {
	f := &Fleet{rig: rig, cfg: cfg, firewall: firewall, cores: cfg.Cores}
	share := cfg.share()
	for _, whole := range rig.Plan.Divide(share...) {
		if !share.Has(whole.First) {
			f.blocks = append(f.blocks, &block{Range: whole, routers: none})
			continue
		}
		for _, nodes := range divide(whole, cfg.perWorker(share.Len())) {
			f.blocks = append(f.blocks, &block{Range: nodes, routers: none, local: true})
		}
	}
	ours := cfg.shareOf(rig.Plan.RouterCount())
	first := 0
	for _, group := range rig.Plan.Workload.Routers { // Apart, or a few that decode the whole map would share their threads with a thousand others.
		some := workload.Range{First: max(first, ours.First), Last: min(first+group.Count-1, ours.Last)}
		first += group.Count
		if some.Len() <= 0 {
			continue
		}
		for _, routers := range divide(some, cfg.perWorker(share.Len())) {
			f.blocks = append(f.blocks, &block{Range: none, routers: routers, local: true})
		}
	}
	return f
}

// divide cuts a range into as few even pieces as keep within a length.
func divide(r workload.Range, most int) []workload.Range {
	pieces := make([]workload.Range, (r.Len()+most-1)/most)
	for i := range pieces {
		pieces[i] = r.Part(i, len(pieces))
	}
	return pieces
}

// Prepare starts the nodes, and returns when they hold their shards and have loaded the state, and the
// routers that start before the timed period have filled.
func (f *Fleet) Prepare(ctx context.Context) (err error) {
	share := f.cfg.share()
	for _, r := range share {
		for i, shards := range f.rig.Plan.ShardsOf(r) {
			f.rig.Note(history.Replicas{Node: int32(r.First + i), Shards: shards})
		}
	}
	if f.replicas, err = f.cfg.openReplicas(f.rig); err != nil {
		return err
	}
	if err := f.rig.Plan.Save(f.cfg.planPath()); err != nil {
		return err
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
	err = f.await(ctx, "nodes ready", func(p progress) (int, int) { return p.Ready, share.Len() })
	if err == nil && f.rig.Plan.Positions == workload.Quorum { // Only now does every member stand.
		f.order(func(o *orders) { o.Quorums = true })
		err = f.await(ctx, "quorums set", func(p progress) (int, int) { return p.Quorate, shards })
	}
	if err == nil && f.rig.Plan.Failsafe && f.cfg.Parts == 1 { // Other machines start at a set time.
		err = f.await(ctx, "leases covered", func(progress) (int, int) {
			covered, _ := f.rig.System.(system.Sponsored).Covered(ctx) // It is asked again.
			return covered, shards
		})
	}
	routers := f.cfg.shareOf(f.rig.Plan.RouterCount()).Len()
	if err != nil || routers == 0 {
		return err
	}
	f.order(func(o *orders) { o.Route = true })
	return f.await(ctx, "routers ready", func(p progress) (int, int) { return p.Routers, routers })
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

// Borrow lets the workers use spare cores besides their own, as those come and go, until ctx ends. The fleet is busiest just
// when a server has been lost.
func (f *Fleet) Borrow(ctx context.Context, spare func() []int) {
	f.rig.Note(history.Allowance{At: f.rig.Now(), Cores: len(f.cfg.Cores)})
	clock.Every(ctx, pollEvery, func() bool {
		cores := slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.cfg.Cores, spare()))))
		f.mu.Lock()
		defer f.mu.Unlock()
		if slices.Equal(cores, f.cores) {
			return true
		}
		for _, b := range f.blocks {
			if b.worker != nil && b.worker.Running() {
				b.worker.Confine(cores)
			}
		}
		f.rig.Note(history.Allowance{At: f.rig.Now(), Cores: len(cores)})
		f.cores = cores
		return true
	})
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
		if ranges == nil || b.within(ranges) {
			err = errors.Join(err, apply(b))
		}
	}
	return err
}

func (f *Fleet) note(b *block, now history.Condition) {
	if b.local && b.Len() > 0 {
		f.noteChange(history.NodeChange{At: f.rig.Now(), Nodes: numbers(b.Range), Now: now})
	}
}

func (f *Fleet) noteChange(c history.NodeChange) {
	if f.replicas != nil {
		f.replicas.Change(c)
	}
	f.rig.Note(c)
}

func numbers(r workload.Range) []int32 {
	nodes := make([]int32, r.Len())
	for i := range nodes {
		nodes[i] = int32(r.First + i)
	}
	return nodes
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
