// Package applier applies committed entries to the state in memory, a little at a time, and follows that
// state on its way to the store.
package applier

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

const (
	// One flush applies about this much, a few milliseconds' work, so that a server that is catching up
	// still answers its heartbeats.
	maxApplyBytes = 128 << 10
	// An expiry is a few bytes and as much work as a grant, so each shard that changes counts as more. Too high a price leaves applying
	// so little of a busy loop that calls time out in the log, and their copies then take the rest.
	shardBytes = 32
	// So many shards that have changed are still in the processor's cache.
	cachedShards = 512
	// Applying stops while this much waits for the store.
	maxUnstoredBytes = 32 << 20

	// A burst may keep work queued for this long. With the patience of the followers, that leaves a quarter of the promise for an election.
	burst = 2 * timing.Stall
	// A modest volume reads the largest value in half of this. Callers choose how many reads are queued, so those earn the store more time.
	perQuery = 16 * time.Millisecond
)

// An Applier owns the state in memory. Other packages read it, and the leader's LeaderState renews in it.
type Applier struct {
	*state.Memory
	env   *effects.Env
	clock lease.Clock

	entryBytes    int // Applied since the last update.
	appliedBytes  int // In this flush.
	updates       []pendingUpdate
	unstoredBytes int
	stored        uint64
	storedAt      mono.Instant

	queries   []pendingQuery // The oldest first.
	queriedAt mono.Instant   // When a read last ended, or began with none under way.
}

type pendingQuery struct {
	ticket uint64
	due    mono.Instant
}

type pendingUpdate struct {
	since mono.Instant
	index uint64
	bytes int
}

func New(env *effects.Env, memory *state.Memory) *Applier {
	return &Applier{Memory: memory, env: env, clock: lease.StartClock(env.Now), stored: memory.Applied.Index}
}

// LeaseTime reads the clock by which leases run out.
func (a *Applier) LeaseTime() mono.Instant { return a.clock.Read(a.env.Now) }

// Served notes a sign that the cluster is serving, which keeps that clock going.
func (a *Applier) Served() { a.Leases.NoteOutage(a.clock.Served(a.env.Now)) }

// BeginFlush renews the allowance of work.
func (a *Applier) BeginFlush() { a.appliedBytes = 0 }

// Tired reports whether this flush has applied enough.
func (a *Applier) Tired() bool { return a.appliedBytes >= maxApplyBytes }

// FillsCache reports whether it is time to Store. The shards that have changed are read again then, and should still be in the processor's cache.
func (a *Applier) FillsCache() bool { return len(a.Leases.Touched()) >= cachedShards }

// HasRoom reports whether more may be applied now.
func (a *Applier) HasRoom() bool { return a.unstoredBytes < maxUnstoredBytes && !a.Tired() }

// ApplyEntry returns the answer to each command that is not a write. It takes the entry's batch if this server has
// proposed that in its present term, and so awaits the answers to its writes. An error is wire.ErrVersion, and nothing has been applied.
func (a *Applier) ApplyEntry(e *raftpb.Entry, proposed *wire.Batch) (answers []*pb.Answer, err error) {
	if proposed != nil {
		answers, err = a.ApplyBatch(a.LeaseTime(), e, proposed, true)
	} else {
		answers, err = a.Apply(a.LeaseTime(), e, false)
	}
	if errors.Is(err, wire.ErrVersion) {
		return nil, err
	} else if err != nil {
		panic(fmt.Sprintf("apply entry %d: %v", e.GetIndex(), err))
	}
	a.entryBytes += consensus.SizeOf(e)
	return answers, nil
}

// Store hands the host all that entries have done since it was last called.
func (a *Applier) Store() *state.Update {
	u := a.TakeUpdate()
	pending := pendingUpdate{since: a.env.Now, index: u.Head.Applied.Index, bytes: a.entryBytes + u.PageBytes()}
	a.updates = append(a.updates, pending)
	a.unstoredBytes += pending.bytes
	a.appliedBytes += a.entryBytes + shardBytes*len(u.Touched)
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
	a.storedAt = a.env.Now
	a.unstoredBytes -= u.bytes
	a.Keyspace.Stored(a.LeaseTime(), u.index)
}

// StoredIndex is how far queries can see.
func (a *Applier) StoredIndex() uint64 { return a.stored }

func (a *Applier) Query(q effects.Query) {
	if len(a.queries) == 0 {
		a.queriedAt = a.env.Now
	}
	a.queries = append(a.queries, pendingQuery{q.Ticket, a.env.Now.Add(perQuery * time.Duration(len(a.queries)))})
	a.env.Out.Queries = append(a.env.Out.Queries, q)
}

// Queried takes the end of a read, which is nearly always one of the oldest.
func (a *Applier) Queried(ticket uint64) {
	i := slices.IndexFunc(a.queries, func(q pendingQuery) bool { return q.ticket == ticket })
	copy(a.queries[1:], a.queries[:i])
	a.queries = a.queries[1:]
	a.queriedAt = a.env.Now
}

// Wait is how long the store has kept us waiting.
func (a *Applier) Wait() time.Duration {
	if len(a.updates) == 0 {
		return a.Stalled()
	}
	return max(a.Stalled(), a.env.Since(a.updates[0].since))
}

// Stalled is for how long the store has had work and finished none, or has kept its oldest for longer than a burst explains. One that
// finishes something all the time may still be falling behind for good, or hang in one read while others are served from memory.
func (a *Applier) Stalled() (wait time.Duration) {
	if len(a.updates) > 0 {
		since := a.updates[0].since
		wait = max(a.env.Since(max(since, a.storedAt)), a.env.Since(since)-burst)
	}
	if len(a.queries) > 0 {
		wait = max(wait, a.env.Since(a.queriedAt), a.env.Since(a.queries[0].due)-burst)
	}
	return wait
}
