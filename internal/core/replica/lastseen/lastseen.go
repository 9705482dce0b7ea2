// Package lastseen lets a new leader go on with a dead node's count, where it would otherwise have to start the ttl again.
//
// Renewals are not logged, but each is confirmed by a majority, and that majority can be told whose they are:
//
//  1. A leader names a call's incarnation (Name) before it asks for the confirmation. The names travel with Raft's
//     heartbeats (Stamp), and a server notes them (Hear) before it confirms anything.
//  2. A server that has stored a later term confirms nothing more for an earlier one. It then tells the new leader when it
//     last saw each name (Report).
//  3. Any two majorities meet. So no renewal was sent later than the latest of a majority's reports (Latest).
//
// It is all in memory, and whatever is in doubt is taken to have been seen just now: by a server that has started, missed some
// names, or changed its majorities. The worst that comes of that is a ttl that starts again.
//
// Every instant is a reading of this server's lease.Clock, so an outage ages nobody.
package lastseen

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

const (
	// Eight times Harrowgate's nodes, and a report of 250 KB. Beyond it the Record starts afresh.
	maxNames = 32 << 10
	// A node that was silent for longer has been suspected, and the log has its count.
	maxAge = time.Minute
)

// A Record bounds when each incarnation last sent a call that this server has helped to confirm. That was no later
// than its entry in seen, or than anyone, whichever is later.
type Record struct {
	env   *effects.Env
	peers *peers.Table
	raft  *consensus.Node
	state *applier.Applier

	seen   map[uint64]mono.Instant // By incarnation.
	anyone mono.Instant

	named  uint64            // How many names this replica has given in earlier flushes...
	naming []uint64          // ...and those of this one.
	heard  map[uint64]cursor // By server.

	reportedIn uint64            // The last term whose leader we have told.
	reporters  map[uint64]uint64 // The last term in which each server has told us.
}

// A cursor says that so many names of one replica are accounted for.
type cursor struct{ boot, names uint64 }

func New(env *effects.Env, others *peers.Table, node *consensus.Node, state *applier.Applier) *Record {
	return &Record{
		env: env, peers: others, raft: node, state: state,
		seen: map[uint64]mono.Instant{}, anyone: state.LeaseTime(), heard: map[uint64]cursor{}, reporters: map[uint64]uint64{},
	}
}

// Name takes a call for which this leader is about to seek confirmation.
func (r *Record) Name(call *pb.Call) {
	if _, incarnation := call.Actor(); incarnation != 0 {
		r.note(incarnation, r.state.LeaseTime())
		r.naming = append(r.naming, incarnation)
	}
}

// Stamp puts this flush's names on every envelope that could ask for a confirmation. The answer to one
// confirms all that were asked for before it, so each also says how many names there have been.
func (r *Record) Stamp() {
	for _, send := range r.env.Out.Sends {
		if send.Lane == wire.Control {
			send.Envelope.NamedBefore = r.named
			send.Envelope.Named = r.naming
		}
	}
	r.named += uint64(len(r.naming))
	r.naming = nil
}

// Hear takes an envelope, before Raft does.
func (r *Record) Hear(e *wire.Envelope) {
	if e.LastSeen != nil {
		r.takeReport(e.From, e.LastSeen)
	}
	if wire.Lane(e.Lane) != wire.Control {
		return
	}
	if missed := e.NamedBefore > 0 && r.heard[e.From] != (cursor{e.Boot, e.NamedBefore}); missed {
		r.startAfresh()
	}
	for _, incarnation := range e.Named {
		r.note(incarnation, r.state.LeaseTime())
	}
	r.heard[e.From] = cursor{e.Boot, e.NamedBefore + uint64(len(e.Named))}
}

// Reconfigured notes that a configuration has been applied. Its majorities meet those of the one before, but need not meet
// any older one's. Whatever those confirmed was sent before this one was committed.
func (r *Record) Reconfigured() {
	r.startAfresh()
	clear(r.heard)
	clear(r.reporters)
}

func (r *Record) note(incarnation uint64, at mono.Instant) {
	r.seen[incarnation] = max(r.bound(incarnation), at)
	if len(r.seen) > maxNames {
		r.startAfresh()
	}
}

func (r *Record) startAfresh() {
	r.anyone = r.state.LeaseTime()
	clear(r.seen)
}

func (r *Record) bound(incarnation uint64) mono.Instant { return max(r.seen[incarnation], r.anyone) }

// Report tells a new leader what we have seen, once. It waits until the term is on disk: after a crash we could
// otherwise confirm the last leader again.
func (r *Record) Report() {
	role := r.raft.Role()
	switch {
	case role.Leader == raft.None, role.Leader == r.env.ID:
		return
	case role.Term == r.reportedIn, role.Term > r.raft.Synced().GetTerm():
		return
	}
	r.reportedIn = role.Term
	now := r.state.LeaseTime()
	r.anyone = max(r.anyone, now.Add(-maxAge))
	maps.DeleteFunc(r.seen, func(_ uint64, at mono.Instant) bool { return at <= r.anyone })

	age := func(at mono.Instant) uint32 { return uint32(now.Sub(at).Milliseconds()) } // Rounding down errs towards later.
	report := &wire.LastSeen{Term: role.Term, AnyoneMs: age(r.anyone), Incarnations: slices.Sorted(maps.Keys(r.seen))}
	for _, incarnation := range report.Incarnations {
		report.AgesMs = append(report.AgesMs, age(r.seen[incarnation]))
	}
	r.peers.Envelope(role.Leader, wire.Entries, report.SizeVT()).LastSeen = report
}

// takeReport counts ages back from the report's arrival, which errs towards later. Once a majority has
// reported, another could only add its doubts.
func (r *Record) takeReport(from uint64, report *wire.LastSeen) {
	if r.complete() || len(report.AgesMs) != len(report.Incarnations) {
		return
	}
	now := r.state.LeaseTime()
	ago := func(ms uint32) mono.Instant { return now.Add(-time.Duration(ms) * time.Millisecond) }
	r.anyone = max(r.anyone, ago(report.AnyoneMs))
	for i, incarnation := range report.Incarnations {
		r.note(incarnation, ago(report.AgesMs[i]))
	}
	r.reporters[from] = report.Term
}

func (r *Record) complete() bool {
	term := r.raft.Role().Term
	return membership.IsQuorum(r.peers.Applied(), func(id uint64) bool { return id == r.env.ID || r.reporters[id] == term })
}

// Latest is for a leader in office. No renewal of the incarnation's that any leader has answered, or has had confirmed,
// was sent after it.
func (r *Record) Latest(incarnation uint64) mono.Instant {
	if !r.complete() {
		return r.state.LeaseTime()
	}
	return r.bound(incarnation)
}
