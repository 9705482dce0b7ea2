// Package replication gives the lab's nodes replicas that advance, lag and fork, without a tick or a message.
//
// The processes of one machine map one [Table], and all of a shard's replicas are on one machine. The table has only events:
// each promotion, how long its holder may write, and each change in a node's condition. Any position follows from those and
// the time (positions.go).
//
// A process may be frozen or killed at any instruction, so the table has no lock. Events are appended to logs, and each
// takes effect by one atomic store.
package replication

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/verify/history"
	"tenure/verify/lab/plan"
)

// The file is sparse, so room that is not used costs nothing. A run that needs more panics.
const (
	maxReigns  = 1 << 26 // Every shard of the largest workload, over thirty times.
	maxChanges = 1 << 24 // Every node of it, 800 times.
)

// A Table is one process's view of a machine's replicas. It is safe for concurrent use.
type Table struct {
	plan *plan.Plan

	used    *struct{ reigns, changes atomic.Int32 }
	latest  []atomic.Int32 // Of each shard: its reign.
	kept    []atomic.Int64 // Of each node: see Keep. It is often written, and so lies apart from what is often read.
	changed []atomic.Int32 // Of each node: its latest change.
	changes []change
	reigns  []reign
	// inherited has, for each reign in turn, what each of the shard's replicas had when it began.
	inherited []Position
}

// A Reign is the number of one promotion, among those of a machine. Zero is the time before a shard's first.
type Reign = int32

type reign struct {
	token  uint64
	began  history.Time
	holder int32 // Its place among the shard's replicas.
	life   int32 // That of the holder's process.
	// until is when the holder stops writing, unless it is killed or frozen sooner.
	until    atomic.Int64
	released atomic.Bool
	first    uint32 // The offset of its first write.
}

// Kept stands for the time that a node last gave to [Table.Keep], as the end of a lease.
const Kept = history.Never

// A change is the condition of some nodes from some time on. Those with the same history share it, so it is always in the cache.
type change struct {
	at            history.Time
	previous      int32
	life, cuts    int32
	alive, frozen bool
	hasBeenUp     bool // Before this change.
}

func (c *change) runs() bool { return c.alive && !c.frozen }
func (c *change) up() bool   { return c.runs() && c.cuts == 0 }

// Open maps the table at path, and makes it if there is none. The mapping lasts as long as the process.
func Open(p *plan.Plan, path string) (*Table, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	t := &Table{plan: p}
	size := t.layOut(nil)
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	t.layOut(memory)
	soon := min(2*p.Shards, maxReigns)
	populate(t.reigns[:soon])
	populate(t.inherited[:soon*p.Replicas])
	return t, nil
}

// populate maps a table's pages now. In a failover all the processes would otherwise fault on each new page together.
func populate[T any](table []T) {
	start := unsafe.Pointer(unsafe.SliceData(table))
	into := int(uintptr(start)) % os.Getpagesize()
	pages := unsafe.Slice((*byte)(unsafe.Add(start, -into)), into+len(table)*int(unsafe.Sizeof(*new(T))))
	_ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE) // Before Linux 5.14 it fails, and the lab is only slower.
}

func (t *Table) layOut(memory []byte) (size int) {
	a := &plan.Arena{Memory: memory}
	if counts := plan.Cut[struct{ reigns, changes atomic.Int32 }](a, 1); counts != nil {
		t.used = &counts[0]
	}
	t.latest = plan.Cut[atomic.Int32](a, t.plan.Shards)
	t.kept = plan.Cut[atomic.Int64](a, t.plan.Nodes)
	t.changed = plan.Cut[atomic.Int32](a, t.plan.Nodes)
	t.changes = plan.Cut[change](a, maxChanges)
	t.reigns = plan.Cut[reign](a, maxReigns)
	t.inherited = plan.Cut[Position](a, maxReigns*t.plan.Replicas)
	return a.Used
}

// Change records what has befallen some nodes. Calls for one node must not overlap.
func (t *Table) Change(noted history.NodeChange) {
	after := map[int32]int32{}
	for _, node := range noted.Nodes {
		previous := t.changed[node].Load()
		if after[previous] == 0 {
			after[previous] = t.addChange(previous, noted)
		}
		t.changed[node].Store(after[previous])
	}
}

func (t *Table) addChange(previous int32, noted history.NodeChange) (next int32) {
	c := t.changes[previous]
	c.at = noted.At
	c.previous = previous
	c.hasBeenUp = c.life > 0
	switch noted.Now {
	case history.Started:
		c.life++
		c.alive, c.frozen = true, false
	case history.Stopping, history.Killed:
		c.alive = false
	case history.Paused, history.Resumed:
		c.frozen = noted.Now == history.Paused
	case history.Cut:
		c.cuts++
	case history.Mended:
		c.cuts--
	}
	next = t.used.changes.Add(1)
	t.changes[next] = c
	return next
}

// A Promotion is what was true when a replica became its shard's primary.
type Promotion struct {
	Reign Reign
	// Had is where its data stood.
	Had Position
	// Confirmed is the last write that the holder before it had confirmed. Its Reign is zero if that one confirmed none.
	Confirmed Position
}

// Promote has a node store its token, and write until the given time. It reports false if the token or a higher one has been stored already.
func (t *Table) Promote(node, shard int32, token uint64, now, until history.Time) (Promotion, bool) {
	for {
		last := t.latest[shard].Load()
		if t.reigns[last].token >= token {
			return Promotion{}, false
		}
		next := t.used.reigns.Add(1)
		r, had := &t.reigns[next], t.inheritance(next)
		r.token, r.began, r.holder, r.life = token, now, t.placeOf(node, shard), t.changes[t.changed[node].Load()].life
		r.until.Store(int64(until))
		for place := range had {
			had[place] = t.position(shard, last, int32(place), now)
		}
		r.first = had[r.holder].Offset + 1
		promotion := Promotion{Reign: next, Had: had[r.holder], Confirmed: t.confirmed(shard, last, now)}
		if t.latest[shard].CompareAndSwap(last, next) {
			return promotion, true
		}
	}
}

// Hold moves the time until which a reign's holder writes.
func (t *Table) Hold(r Reign, until history.Time) { t.reigns[r].until.Store(int64(until)) }

// Keep moves the time for which [Kept] stands.
func (t *Table) Keep(node int32, until history.Time) { t.kept[node].Store(int64(until)) }

// Release records that a holder has stopped by plan, and so has sent its standbys all that it wrote.
func (t *Table) Release(r Reign) { t.reigns[r].released.Store(true) }

func (t *Table) inheritance(r Reign) []Position {
	return t.inherited[int(r)*t.plan.Replicas:][:t.plan.Replicas]
}

func (t *Table) placeOf(node, shard int32) int32 {
	return int32(slices.Index(t.plan.NodesOf(shard), node))
}
