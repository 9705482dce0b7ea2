// Package replica is one server's whole logic, with no clock, goroutine, socket or file: events go in,
// and Flush says what must happen. A server runs one, and the simulator runs many in one thread.
//
// It joins the Raft library to the rules in lease, placement and membership. To follow a renewal, read
// calls.go and then leader.go. The rest, one story to a file:
//
//	consensus.go   feeding Raft, and what it wants stored, sent and applied
//	log.go         the part of the log that is in memory
//	election.go    when to campaign, and when to leave that to another
//	timeout.go     how long a server may be silent
//	delay.go       how slow each server's disk is
//	transfer.go    handing leadership over
//	recovery.go    what a restarted server may have forgotten
//	relay.go       carrying a session's calls to the leader
//	spread.go      when nodes should come through the followers
//	gossip.go      what servers tell each other beside Raft
//	stage.go       from spare to member, and on to retired or condemned
//	reshape.go     the leader's part in a change of servers
//	status.go      what operators and metrics see
//
// The replica never waits for a disk. It asks for writes and reads, and hears later that they are done.
package replica

import (
	"cmp"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

type Replica struct {
	opts     Options
	id       uint64
	boot     uint64
	now      mono.Instant
	bootedAt mono.Instant
	tickedAt mono.Instant
	out      Effects

	stage         pb.Description_Stage
	known         *pb.Configuration // The newest heard of, which may be ahead of the one applied.
	stopping      bool
	stoppingSince mono.Instant
	ended         bool

	// Nil until a state is installed.
	raft  *raft.RawNode
	log   *memoryLog
	state *state.Memory

	clock  lease.Clock
	counts Counts
	disks
	election
	recovery
	calls
	relay
	gossip
	lead *leadership // Nil unless Raft calls this server leader.
}

func New(now mono.Instant, opts Options, disk Disk) *Replica {
	opts.ElectionTimeout = cmp.Or(opts.ElectionTimeout, DefaultElectionTimeout)
	r := &Replica{
		opts: opts, id: disk.Identity.Id, boot: opts.Rand.Uint64() | 1, now: now, bootedAt: now, tickedAt: now,
		known: disk.Identity.Configuration, state: disk.State, clock: lease.StartClock(now),
		election: election{timeouts: adaptiveTimeout{base: opts.ElectionTimeout}, electableAt: now},
		recovery: recovery{caughtUp: disk.CaughtUp},
		calls:    calls{queries: map[uint64]*call{}},
		relay:    relay{relayed: map[uint64]*call{}, served: map[ticketSource]uint64{}},
		gossip:   gossip{peers: map[uint64]*peer{}},
	}
	for _, t := range disk.Identity.Testimony {
		r.peer(t.Server).testimony = t
	}
	switch {
	case disk.Identity.Retired:
		r.stage = pb.Description_RETIRED
	case disk.State != nil:
		r.stage = pb.Description_PROVING
		r.learn(r.state.Members.Config())
		if r.startRaft(disk); disk.Trusted {
			r.takePart()
		}
	case r.known != nil:
		r.stage = pb.Description_JOINING
	default:
		r.stage = pb.Description_SPARE
	}
	return r
}

// Tick lets time pass. The host calls it every TickEvery, and drops ticks rather than bunching them.
func (r *Replica) Tick(now mono.Instant) {
	gap := now.Sub(r.tickedAt)
	r.now, r.tickedAt = now, now
	if r.ended {
		return
	}
	r.watchDisk(gap)
	if r.stage == pb.Description_PROVING {
		r.tickProving()
	} else if r.member() {
		r.tickElection(gap)
	}
	if r.lead != nil {
		r.tickLeader()
	}
	r.tickCalls()
	r.tickGossip()
}

// Flush does the work that the events since the last Flush call for, and returns its effects. Whatever
// arrives between two flushes shares one quorum round and one log entry.
func (r *Replica) Flush(now mono.Instant) Effects {
	r.now, r.appliedBytes = now, 0
	for again := r.applying(); again; again = r.applying() && r.raft.HasReady() {
		if r.lead != nil {
			r.flushLeader()
		}
		r.acknowledgeApplied()
		if r.raft.HasReady() {
			r.handleReady(r.raft.Ready())
			r.flushAgain()
		}
		r.useCommitHint()
		r.checkCaughtUp()
	}
	if r.log != nil {
		if r.out.Fetches = r.log.takeWanted(); len(r.out.Fetches) == len(r.log.fetching) {
			r.fetchedAt = now
		}
	}
	r.flushGossip()
	r.flushEnvelopes()
	r.out.More = r.applying() && r.appliedBytes >= maxApplyBytes
	out := r.out
	r.out = Effects{}
	return out
}

// flushAgain lets the leader act on what Raft has just reported, without waiting for another event.
func (r *Replica) flushAgain() {
	if r.lead != nil && !r.ended {
		r.flushLeader()
	}
}

// Stop begins a graceful stop: sessions are sent elsewhere, and a leader hands over.
func (r *Replica) Stop() { r.stopping, r.stoppingSince, r.gossipNow = true, r.now, true }

// Idle reports whether stopping now would cost nobody anything.
func (r *Replica) Idle() bool { return r.lead == nil && r.open == [pb.Classes]int{} }

// Close refuses every open call, and returns the last effects.
func (r *Replica) Close(now mono.Instant) Effects {
	r.now, r.ended = now, true
	r.refuseAll()
	return r.Flush(now)
}

func (r *Replica) member() bool { return r.stage == pb.Description_MEMBER && !r.ended }

// applying includes a server that is proving. It hears no Raft message, but applies what its own log
// shows to be committed: its state may name servers that have since been switched off for good.
func (r *Replica) applying() bool { return r.member() || r.stage == pb.Description_PROVING && !r.ended }

// leaseTime reads the clock by which leases run out.
func (r *Replica) leaseTime() mono.Instant { return r.clock.Read(r.now) }

// upTo draws a duration from zero to d.
func (r *Replica) upTo(d time.Duration) time.Duration {
	return time.Duration(r.opts.Rand.Int64N(int64(d) + 1))
}

func (r *Replica) note(level slog.Level, message string, args ...any) {
	r.out.Notes = append(r.out.Notes, Note{level, message, args})
}

// Receive takes an envelope from another server.
func (r *Replica) Receive(now mono.Instant, e *wire.Envelope) {
	r.now = now
	if r.stage == pb.Description_SPARE && e.To == r.id {
		r.acceptInvitation(e.Gossip.GetConfiguration())
	}
	if r.ended || r.known == nil || e.ClusterId != r.known.ClusterId || e.To != r.id || e.From == r.id || e.From == raft.None {
		return
	}
	p := r.hear(e)
	// A removed server may have any term, and must not be able to raise ours.
	if !r.removed(p) {
		for _, m := range e.Raft {
			r.step(p, m)
		}
	}
	for _, c := range e.Calls {
		r.takeRelayed(p, c)
	}
	for _, reply := range e.Replies {
		r.takeReply(reply)
	}
}
