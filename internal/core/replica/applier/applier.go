// Package applier applies committed entries to the state in memory, a little at a time, and follows that
// state on its way to the store.
package applier

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

const (
	// One flush applies about this much, a few milliseconds' work, so that a server that is catching up
	// still answers its heartbeats.
	maxApplyBytes = 128 << 10
	// An expiry is a few bytes and as much work as a grant, so each shard that changes counts as more.
	shardBytes = 128
	// Applying stops while this much waits for the store.
	maxUnstoredBytes = 32 << 20
)

// An Applier owns the state in memory. Other packages read it, and the leader's Office renews in it.
type Applier struct {
	*state.Memory
	env   *effects.Env
	clock lease.Clock

	entryBytes           int // Applied since the last update.
	appliedBytes         int // In this flush.
	updates              []pendingUpdate
	unstoredBytes        int
	stored               uint64
	storedAt             mono.Instant
	growth, storedGrowth int64

	queries   int
	queriedAt mono.Instant // When a read last ended, or began with none under way.
	// By ticket. They do not count among the queries, since a slow one is no sign of a stalled disk, and must depose nobody.
	scans map[uint64]bool
}

type pendingUpdate struct {
	since  mono.Instant
	index  uint64
	bytes  int
	growth int64 // In all, up to here.
}

func New(env *effects.Env, memory *state.Memory) *Applier {
	return &Applier{Memory: memory, env: env, clock: lease.StartClock(env.Now), stored: memory.Applied.Index, scans: map[uint64]bool{}}
}

// LeaseTime reads the clock by which leases run out.
func (a *Applier) LeaseTime() mono.Instant { return a.clock.Read(a.env.Now) }

// Served notes a sign that the cluster is serving, which keeps that clock going.
func (a *Applier) Served() { a.clock.Served(a.env.Now) }

// BeginFlush renews the allowance of work.
func (a *Applier) BeginFlush() { a.appliedBytes = 0 }

// Tired reports whether this flush has applied enough.
func (a *Applier) Tired() bool { return a.appliedBytes >= maxApplyBytes }

// HasRoom reports whether more may be applied now.
func (a *Applier) HasRoom() bool { return a.unstoredBytes < maxUnstoredBytes && !a.Tired() }

// ApplyEntry returns the answer to each command that is not a write. An error is wire.ErrVersion, and the last that may be applied.
func (a *Applier) ApplyEntry(e *raftpb.Entry, awaited bool) ([]*pb.Answer, error) {
	answers, err := a.Memory.Apply(a.LeaseTime(), e, awaited)
	if errors.Is(err, wire.ErrVersion) {
		return nil, err
	} else if err != nil {
		panic(fmt.Sprintf("apply entry %d: %v", e.GetIndex(), err))
	}
	a.entryBytes += consensus.SizeOf(e)
	return answers, wire.Outgrown(a.env.Build, "the cluster", a.Members.Config().Version)
}

// Store hands the host all that entries have done since it was last called.
func (a *Applier) Store() *state.Update {
	u := a.TakeUpdate()
	a.growth += u.Growth()
	pending := pendingUpdate{since: a.env.Now, index: u.Head.Applied.Index, growth: a.growth, bytes: a.entryBytes + u.PageBytes()}
	a.updates = append(a.updates, pending)
	a.unstoredBytes += pending.bytes
	a.appliedBytes += a.entryBytes + shardBytes*(len(u.Touched)+len(u.Erased))
	a.entryBytes = 0
	a.env.Out.Updates = append(a.env.Out.Updates, u)
	return u
}

// Stored notes that the oldest Update is in the store.
func (a *Applier) Stored() {
	u := a.updates[0]
	if u.index <= a.stored {
		panic(fmt.Sprintf("entry %d stored after %d", u.index, a.stored))
	}
	a.updates = a.updates[1:]
	a.stored = u.index
	a.storedGrowth = u.growth
	a.storedAt = a.env.Now
	a.unstoredBytes -= u.bytes
}

// StoredIndex is how far queries can see.
func (a *Applier) StoredIndex() uint64 { return a.stored }

// Growth is the most that the puts which this replica has applied can have added to the state. StoredGrowth is that of
// those in the store.
func (a *Applier) Growth() int64       { return a.growth }
func (a *Applier) StoredGrowth() int64 { return a.storedGrowth }

func (a *Applier) Query(ticket uint64, call *pb.Call) {
	query := effects.Query{Ticket: ticket, Call: call}
	if call.Kind().Is(pb.Scans) {
		a.scans[ticket] = true
		a.env.Out.Scans = append(a.env.Out.Scans, query)
		return
	}
	if a.queries == 0 {
		a.queriedAt = a.env.Now
	}
	a.queries++
	a.env.Out.Queries = append(a.env.Out.Queries, query)
}

func (a *Applier) Queried(ticket uint64) {
	if a.scans[ticket] {
		delete(a.scans, ticket)
		return
	}
	a.queries--
	a.queriedAt = a.env.Now
}

// Wait is how long the store has kept us waiting.
func (a *Applier) Wait() time.Duration {
	if len(a.updates) == 0 {
		return a.Stalled()
	}
	return max(a.Stalled(), a.env.Since(a.updates[0].since))
}

// Stalled is for how long the store has had work and finished none. One that is working off a burst is only busy.
func (a *Applier) Stalled() (wait time.Duration) {
	if len(a.updates) > 0 {
		wait = a.env.Since(max(a.updates[0].since, a.storedAt))
	}
	if a.queries > 0 {
		wait = max(wait, a.env.Since(a.queriedAt))
	}
	return wait
}
