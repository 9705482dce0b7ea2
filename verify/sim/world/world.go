// Package world runs real replicas and real holders, many of each, in one thread, with a simulated
// network, disks and clocks. It does nothing by itself but let time pass: a script, or the random
// search in package sim, decides what goes wrong.
//
// Everything is an event on one queue, ordered by true time, and every choice comes from one seeded
// source. So the same seed and the same calls give the same run.
//
//	machine.go   a clock, and a process that can be paused
//	network.go   envelopes between servers, and what may befall them
//	server.go    a server's life, and the faults that end it
//	host.go      carrying out a replica's effects, as package server does in earnest
//	disk.go      what survives a crash
//	snapshot.go  downloading and installing a state
//	session.go   calls to a server, plain or in a session
//	queues.go    the queues in which those may be refused for load
//	cpu.go       what work costs a server, if the world has Hardware
//	poller.go    such a server's threads for its sockets
//	loop.go      and for its replica
//	node.go      carrying out a holder's effects, as package client does in earnest
//	peers.go     the failsafe's asks and promises, between nodes
//	callers.go   callers that are not holders, and the spec that checks every answer
//	ledger.go    the promises about the log and the configurations, checked at every step
//	tenure.go    the promises about leases, likewise
//	choice.go    and those about which replica is chosen
//	rollback.go  when a disk that has forgotten is excused, and for what
//	record.go    what callers sent and got back, for package judge
//
// The checks see only what a replica or a holder does to the world, and never ask it for its opinion.
// The first broken promise stops time, and Err returns it.
package world

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/replica"
	"tenure/verify/history"
)

// A Time is a true instant, which no machine can read: how long the world has existed.
type Time = time.Duration

// A Range is a duration to be drawn afresh each time.
type Range struct{ Min, Max time.Duration }

func (r Range) plus(other Range) Range { return Range{r.Min + other.Min, r.Max + other.Max} }

// Physics says how the world behaves in good health. It may be changed at any moment.
type Physics struct {
	Latency Range // One way, between any two machines.
	// InOrder gains queues like a real link's, which was not measured. It is off because reordering is the harder test of safety. Turn it on
	// where waits are judged. See journal/proof/squeezes.md.
	InOrder     bool // No envelope overtakes another in its lane, as with TCP.
	ReplicasLag bool // No node's replica can be counted on to catch up.
	// The chances that an envelope is lost, that it comes twice, and that a copy is late by Straggle.
	Loss, Duplication, Straggling float64
	Straggle                      Range

	// How far behind with its sockets a server without Hardware says that it is, so that its sessions get less credit.
	Lag time.Duration

	Batching Range // How long events gather before a replica is flushed.
	Sync     Range // A write to the log.
	Save     Range // A write of the identity, which replaces a file.
	Store    Range // A write to the state, or any read.
	Download Range // A whole snapshot.

	// The state reaches the disk this often, and the log is then trimmed. It keeps at least
	// KeepEntries, and up to LimitEntries for a server that needs them. The disk has room for SpareEntries more, which a download may take.
	FlushEvery                              time.Duration
	KeepEntries, LimitEntries, SpareEntries uint64
}

// Calm is a world in which nothing is lost, and everything takes the same time every time.
var Calm = Physics{
	Latency: Range{time.Millisecond, time.Millisecond}, Sync: Range{time.Millisecond, time.Millisecond},
	Save: Range{time.Millisecond, time.Millisecond}, Download: Range{100 * time.Millisecond, 100 * time.Millisecond}, FlushEvery: time.Second,
	KeepEntries: 1000, LimitEntries: 1000,
}

type World struct {
	Physics
	// Hardware, if set before the first server starts, is that of every server.
	Hardware *Hardware
	// Replica has the options of every replica started from now on, apart from Self and Rand.
	Replica replica.Options
	// NoSyncMarkers makes every start like one after a reboot, even the first.
	//
	// It gains the restarts that a sync marker would spare, which was not measured. It is off because real servers have sync markers. Turn it on to
	// try the rules for reboots. See journal/bugs/old-disk-votes.md.
	NoSyncMarkers bool
	Rand          *rand.Rand

	// Trace, if set, is told all that happens. With Verbose that includes every envelope.
	Trace   io.Writer
	Verbose bool
	// Followed names a node whose every message is in the trace too.
	Followed string

	// Intercept, if set, decides the fate of each envelope as it is sent.
	Intercept func(*Message) Fate
	// OnPhase, if set, hears of each new Phase and which server brought it about, and hears the phase
	// again whenever a server wins an election. It is called in mid-step, so it should act through After.
	OnPhase func(Phase, *Server)
	// OnGrant, if set, hears of each grant at the first server to apply it, before any answer has left.
	OnGrant  func(*pb.Lease, *Server)
	tampered bool // A test has changed a server's state behind its back.
	// OnHalt, if set, hears of each server that has stopped because its build is too old.
	OnHalt func(*Server)

	// OnFlush, if set, sees what each node is about to do. Its calls are then not recorded for Judge.
	OnFlush func(*Node, *holder.Effects)

	// Overloads counts the refusals for load that sessions have met, by their message.
	Overloads map[string]int

	Servers []*Server
	Nodes   []*Node // Every process, ended or not.
	Ledger
	tenures
	answers
	follower

	now      Time
	events   []event // A binary heap.
	sequence uint64
	err      error
	excuses  map[act]bool
	forked   bool
	excused  bool          // One of them explains err.
	frozen   time.Duration // The longest that any machine is frozen between slices.
	machines int
	sessions uint64
	held     []*Message
	purges   int
	hurries  []func() // One for each read of a log that has straggled.
}

type event struct {
	at       Time
	sequence uint64
	do       func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// New returns a calm world with nothing in it.
func New(seed uint64) *World {
	w := &World{Physics: Calm, Rand: rand.New(rand.NewPCG(seed, 0)), Overloads: map[string]int{}, excuses: map[act]bool{}}
	w.Replica.MinTTL = MinTTL
	w.Replica.Wall = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	w.Ledger = newLedger(w)
	w.tenures = tenures{live: map[string]uint64{}, granted: map[uint64]grant{}, actors: map[string][]*Node{}}
	w.answers = answers{lookups: map[int]string{}, effects: map[history.Value]int{}}
	return w
}

// MinTTL is shorter than a real server grants, so that more leases end in the midst of a fault.
const MinTTL = 500 * time.Millisecond

func (w *World) Now() Time { return w.now }

// Err returns the first broken promise, or nil.
func (w *World) Err() error { return w.err }

// A Violation is a broken promise.
type Violation struct {
	At      Time
	Promise string // A short name, the same for every breach of it.
	Detail  string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("at %.6f s, %s: %s", v.At.Seconds(), v.Promise, v.Detail)
}

// Violate reports a broken promise, and stops time.
func (w *World) Violate(promise, format string, args ...any) {
	if w.err == nil && (!w.forked || promise == "panic") {
		w.Logf("", "BROKEN: %s", promise)
		w.err = &Violation{w.now, promise, fmt.Sprintf(format, args...)}
	}
}

// Logf adds a line to the trace.
func (w *World) Logf(who, format string, args ...any) {
	if w.Trace != nil && w.err == nil {
		fmt.Fprintf(w.Trace, "%10.6f %-4s %s\n", w.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

// Draw picks a duration.
func (w *World) Draw(r Range) time.Duration {
	if r.Max <= r.Min {
		return r.Min
	}
	return r.Min + time.Duration(w.Rand.Int64N(int64(r.Max-r.Min)))
}

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// newRand gives a process a source of its own, so that how much it draws does not disturb the others.
func (w *World) newRand() *rand.Rand { return rand.New(rand.NewPCG(w.Rand.Uint64(), 0)) }

// After arranges for something to happen.
func (w *World) After(d time.Duration, do func()) {
	w.sequence++
	e, i := event{w.now + d, w.sequence, do}, len(w.events)
	w.events = append(w.events, e)
	for ; i > 0 && e.before(&w.events[(i-1)/2]); i = (i - 1) / 2 {
		w.events[i] = w.events[(i-1)/2]
	}
	w.events[i] = e
}

// pop is written out because container/heap would allocate for every event.
func (w *World) pop() event {
	n := len(w.events) - 1
	first, last, i := w.events[0], w.events[n], 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && w.events[child+1].before(&w.events[child]) {
			child++
		}
		if last.before(&w.events[child]) {
			break
		}
		w.events[i] = w.events[child]
	}
	w.events[i], w.events = last, w.events[:n]
	return first
}

// Run lets time pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil takes one step at a time until done, and reports whether that came within the limit with no
// promise broken. A panic in the code under test is a broken promise.
func (w *World) RunUntil(limit time.Duration, done func() bool) (ok bool) {
	defer func() {
		if p := recover(); p != nil {
			w.Violate("panic", "%v\n%s", p, debug.Stack())
		}
	}()
	for end := w.now + limit; w.err == nil && !done(); {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		e := w.pop()
		w.now = e.at
		e.do()
	}
	return w.err == nil
}
