// Package lastseen lets a new leader go on with a dead node's count, where it would otherwise have to start the ttl again.
//
// Renewals are not logged, but a majority confirms each, and it can be told whose they are:
//
//  1. A follower notes a renewal's incarnation before it does anything to confirm it. It either relays the call (Note), or answers a
//     heartbeat, with which the leader sends the names (Name, Stamp, Hear).
//  2. Once it has stored the next term it confirms nothing more for the last. It then tells the next leader when it last saw each name (Report).
//  3. Any two majorities meet. So no renewal was sent later than the latest of a majority's reports (Take).
//
// That holds for one leader in office, with one set of majorities. So nobody is taken to have been silent since before the log showed that
// to be the case (Applied), and nothing is handed down if a term was skipped, since somebody might have led it.
// Nor is a record believed across a time in which it might have been put back (KeepCompany).
//
// It is all in memory, and every doubt has the same answer: that anybody may have been seen just now. The ttl then starts again.
// Every instant is a reading of this server's lease.Clock, so an outage ages nobody. verify/models has searched this, in the small.
package lastseen

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

// Sightings bound when each incarnation last sent a renewal.
type Sightings struct {
	named  map[uint64]mono.Instant
	anyone mono.Instant
}

func sightingsFrom(anyone mono.Instant) Sightings {
	return Sightings{map[uint64]mono.Instant{}, anyone}
}

// Latest is an instant after which the incarnation has sent none.
func (s Sightings) Latest(incarnation uint64) mono.Instant {
	if at, found := s.named[incarnation]; found {
		return max(at, s.anyone)
	}
	return s.anyone
}

func (s Sightings) add(incarnation uint64, at mono.Instant) {
	s.named[incarnation] = max(s.Latest(incarnation), at)
}

// A Record is one server's part in all this.
type Record struct {
	env   *effects.Env
	peers *peers.Table
	raft  *consensus.Node
	state *applier.Applier

	seen       Sightings // Of the renewals that this server may have helped to confirm.
	heard      cursor
	companies  map[uint64]*company // By server.
	reportedIn uint64

	named  uint64   // How many names this replica has given in earlier flushes...
	naming []uint64 // ...and those of this one.

	lastTerm  uint64       // That of the last entry applied.
	unsettled bool         // That entry was a term's first, or changed the majorities. Its leader may not have applied it yet.
	settledAt mono.Instant // When one that followed such an entry was last applied.

	tally tally
}

// A cursor says that so many names of one replica are accounted for.
type cursor struct{ boot, names uint64 }

// A tally gathers the reports to the leader of a term.
type tally struct {
	Sightings
	term     uint64
	runs     map[uint64]uint64 // Of the servers that have reported.
	withOurs bool              // We have taken office, straight after the last leader.
	closed   bool
}

func New(env *effects.Env, others *peers.Table, node *consensus.Node, state *applier.Applier) *Record {
	return &Record{
		env: env, peers: others, raft: node, state: state,
		seen: sightingsFrom(state.LeaseTime()), lastTerm: state.Applied.Term, unsettled: true, companies: map[uint64]*company{},
	}
}

// Note takes a renewal that this server is about to relay, or to answer before it has taken office.
func (r *Record) Note(incarnation uint64) {
	if len(r.seen.named) > 2*r.state.Leases.NodeCount()+1024 { // Most have ended, or were made up.
		r.doubt()
	}
	r.seen.named[incarnation] = r.state.LeaseTime()
}

// doubt is for a server that may have helped to confirm renewals that it has not noted.
func (r *Record) doubt() { r.seen = sightingsFrom(r.state.LeaseTime()) }

// Led takes the end of a term of our own. A leader notes nothing, so its report would only outweigh what the others know.
func (r *Record) Led(term uint64) {
	r.doubt()
	r.reportedIn = term + 1
}

// Name takes the renewals for which this leader begins a round of heartbeats, in the same flush.
func (r *Record) Name(incarnations ...uint64) { r.naming = append(r.naming, incarnations...) }

// Stamp puts this flush's names on every envelope that could have a heartbeat. The answer to one confirms all the rounds before it,
// so each also says how many names there have been.
func (r *Record) Stamp() {
	for _, send := range r.env.Out.Sends {
		if send.Lane == wire.Control && len(send.Envelope.Raft) > 0 {
			send.Envelope.NamedBefore, send.Envelope.Named = r.named, r.naming
		}
	}
	r.named += uint64(len(r.naming))
	r.naming = nil
}

// Hear takes the envelope of a heartbeat, before Raft answers that.
func (r *Record) Hear(e *wire.Envelope) {
	if r.heard.boot != e.Boot {
		r.heard = cursor{boot: e.Boot}
	}
	if e.NamedBefore > r.heard.names {
		r.doubt()
	}
	for _, incarnation := range e.Named {
		r.Note(incarnation)
	}
	r.heard.names = max(r.heard.names, e.NamedBefore+uint64(len(e.Named)))
}

// Applied takes each entry. A leader proposes nothing after its first entry, or after one that changes the majorities, until it has
// applied that. So by the time that the next is applied here, nobody confirms renewals in any other way than the log now says.
func (r *Record) Applied(majoritiesChanged bool) {
	term := r.state.Applied.Term
	if r.unsettled {
		r.settledAt = r.state.LeaseTime()
	}
	if term != r.lastTerm && term == r.raft.Role().Term && r.raft.Leads() {
		r.addOurs(term)
	}
	r.tally.closed = r.tally.closed || majoritiesChanged
	r.unsettled = majoritiesChanged || term != r.lastTerm
	r.lastTerm = term
}

// addOurs is for a leader that is taking office.
func (r *Record) addOurs(term uint64) {
	t := r.tallyOf(term)
	t.withOurs = term == r.lastTerm+1
	t.anyone = max(t.anyone, r.seen.anyone, r.settledAt)
	for incarnation, at := range r.seen.named {
		t.add(incarnation, at)
	}
	t.runs[r.env.ID] = r.env.Run
}

func (r *Record) tallyOf(term uint64) *tally {
	if r.tally.term != term {
		r.tally = tally{Sightings: sightingsFrom(-mono.Never), term: term, runs: map[uint64]uint64{}}
	}
	return &r.tally
}

// Report tells a new leader what we have seen, once. It waits until the term is on disk: after a crash we could
// otherwise confirm the last leader again.
func (r *Record) Report() {
	role := r.raft.Role()
	if role.Leader == raft.None || role.Leader == r.env.ID || role.Term <= r.reportedIn || role.Term > r.raft.Synced().GetTerm() {
		return
	}
	r.reportedIn = role.Term
	age := func(at mono.Instant) uint64 { return uint64(r.state.LeaseTime().Sub(at).Milliseconds()) } // Rounding down errs towards later.
	anyone := max(r.seen.anyone, r.companySince(role.Leader))
	report := &wire.LastSeen{Term: role.Term, Run: r.env.Run, AnyoneMs: age(anyone), Incarnations: slices.Sorted(maps.Keys(r.seen.named))}
	for _, incarnation := range report.Incarnations {
		report.AgesMs = append(report.AgesMs, age(r.seen.named[incarnation]))
	}
	r.peers.Envelope(role.Leader, wire.Entries, report.SizeVT()).LastSeen = report
}

// TakeReport counts ages back from the report's arrival, which errs towards later.
func (r *Record) TakeReport(from uint64, report *wire.LastSeen) {
	if report.Term != r.raft.Role().Term || len(report.AgesMs) != len(report.Incarnations) || r.tallyOf(report.Term).closed {
		return
	}
	ago := func(ms uint64) mono.Instant { return r.state.LeaseTime().Add(-time.Duration(ms) * time.Millisecond) }
	r.tally.anyone = max(r.tally.anyone, ago(report.AnyoneMs))
	r.tally.anyone = max(r.tally.anyone, r.companySince(from))
	for i, incarnation := range report.Incarnations {
		r.tally.add(incarnation, ago(report.AgesMs[i]))
	}
	r.tally.runs[from] = report.Run
}

// Take is for a leader in office. It succeeds at most once in a term, with a bound on all renewals that were answered before it took office.
func (r *Record) Take() (all Sightings, ok bool) {
	t := &r.tally
	reported := func(id uint64) bool {
		run, found := t.runs[id]
		return found && run == r.raft.Seat(id)
	}
	if t.closed || !t.withOurs || t.term != r.raft.Role().Term || r.raft.ByCensus() || !membership.IsQuorum(r.peers.Applied(), reported) {
		return Sightings{}, false
	}
	all = t.Sightings
	*t = tally{term: t.term, closed: true}
	return all, true
}
