// Package replica is one server's whole logic, with no clock, goroutine, socket or file: events go in,
// and Flush says what must happen. A server runs one, and the simulator runs many in one thread.
//
// A Replica only routes each event to the parts that it concerns (events.go), and orders a flush. Each part is a
// package that owns its state, and knows only those above it in this list:
//
//	effects     what the host must do
//	peers       the other servers: what each last said, who is alive, and the envelopes for them
//	consensus   the Raft library, and the log in memory
//	applier     the state in memory, and its way to the store
//	comparison  whether that state is the same as the other servers'
//	latency     how slow each server's disk is
//	lifecycle   may this disk take part, and in which run?
//	election    whom to back, and when to campaign
//	requests    open calls: admit, forward, and answer exactly once
//	leader      one term as leader: ReadIndex batches, proposals, reshapes and transfers
//
// The replica never waits for a disk. It asks for writes and reads, and hears later that they are done.
package replica

import (
	"cmp"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/comparison"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/election"
	"tenure/internal/core/replica/latency"
	"tenure/internal/core/replica/leader"
	"tenure/internal/core/replica/lifecycle"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

type Replica struct {
	env      *effects.Env
	self     *pb.Server
	tickedAt mono.Instant

	peers    *peers.Table
	life     *lifecycle.Life
	disks    *latency.Gauge
	requests *requests.Table
	post     *leader.Post

	// Nil until a state is installed, and at a server that has started retired.
	raft     *consensus.Node
	state    *applier.Applier
	election *election.Elector
	comparer *comparison.Comparer

	lead    *leader.Term // Nil unless Raft calls this server leader.
	leaders leaderCount
	// Something that bears on the election has happened since it was last decided.
	reconsider bool
}

func New(now mono.Instant, opts Options, disk Disk) *Replica {
	env := &effects.Env{ID: disk.Identity.Id, Boot: opts.Rand.Uint64() | 1, Run: disk.Run, Rand: opts.Rand, Now: now, Build: cmp.Or(opts.Build, wire.Build())}
	r := &Replica{env: env, self: opts.Self, tickedAt: now}
	timeout := cmp.Or(opts.ElectionTimeout, timing.ElectionTimeout)
	var members *membership.State
	if disk.State != nil {
		members = &disk.State.Members
	}
	r.peers = peers.New(env, disk.Identity.Configuration, members, timeout)
	if disk.State != nil && !disk.Identity.Retired {
		r.raft = consensus.Start(env, r.peers, disk.Log, disk.State.Applied, opts.LogCache)
		r.state = applier.New(env, disk.State)
	}
	r.disks = latency.New(env, r.peers, r.raft, r.state, disk.SyncTime)
	r.life = lifecycle.New(env, r.peers, r.raft, r.state, r.disks, disk.Identity, lifecycle.Options{Self: opts.Self, BareMajority: opts.BareMajority, MarkerVouches: disk.MarkerVouches, Trust: disk.Trust, Volume: disk.Volume})
	r.requests = requests.New(env, r.peers, r.life, r.disks, r.state, opts.Self.Name, cmp.Or(opts.Bounds, backpressure.DefaultBounds))
	r.requests.MinTTL = cmp.Or(opts.MinTTL, pb.MinTTL)
	if r.raft != nil {
		r.election = election.New(env, r.peers, r.raft, r.life, r.disks)
		r.comparer = comparison.New(env, r.peers, r.state, opts.CompareEvery, disk.Identity.Copied)
	}
	r.post = &leader.Post{
		Env: env, Peers: r.peers, Raft: r.raft, State: r.state, Disks: r.disks, Election: r.election, Requests: r.requests, Comparer: r.comparer,
		Wall: func() time.Time { return opts.Wall.Add(env.Since(now)) }, Linger: opts.Linger, Crowded: opts.Crowded, RestsFrom: now,
	}
	return r
}

// Tick lets time pass. The host calls it every timing.Tick, and drops ticks rather than bunching them.
func (r *Replica) Tick(now mono.Instant) {
	r.env.Now = now
	gap := now.Sub(r.tickedAt)
	r.tickedAt = now
	if r.life.Ended() {
		return
	}
	r.peers.Woke(gap)
	if r.life.Applying() {
		r.tickRaft(gap)
	}
	r.requests.Tick()
	if r.lead.InOffice() {
		r.lead.WithdrawRefused()
	}
	gossipDue := r.peers.Tick(r.life.Stage() == pb.Description_RETIRED)
	if gossipDue && r.life.Member() {
		r.election.Tick()
	}
	r.life.Tick()
	if r.life.Member() && !r.life.Ended() {
		r.compare()
	}
}

// compare ends a server whose state has been shown to be wrong, before it gives another answer from it.
func (r *Replica) compare() {
	if verdict := r.comparer.Tick(); verdict != "" {
		r.life.Condemn(verdict)
		r.standDown()
	}
	r.life.SetCopied(r.comparer.Copied())
}

func (r *Replica) tickRaft(gap time.Duration) {
	r.disks.Tick(gap, r.lead.Wait())
	r.reconsider = true
	r.life.Verify()
	if r.stillLeads() {
		r.raft.Tick()
		r.lead.Tick()
	}
}

// Flush does the work that the events since the last Flush call for, and returns its effects. Whatever
// arrives between two flushes shares one ReadIndex batch and one log entry.
func (r *Replica) Flush(now mono.Instant) Effects {
	r.env.Now = now
	r.checkVersion()
	if r.life.Applying() {
		r.flushRaft()
		r.requests.FlushReads()
	} else {
		r.life.KeepRun()
	}
	if r.raft != nil {
		r.raft.TakeFetches()
	}
	if !r.life.Ended() && r.peers.Gossip(r.life.Applying(), r.tell) {
		r.life.Join()
	}
	r.peers.Seal()
	if r.state != nil {
		r.stampEnvelopes()
	}
	out := r.env.Out
	r.env.Out = Effects{}
	return out
}

func (r *Replica) stampEnvelopes() {
	for _, send := range r.env.Out.Sends {
		send.Envelope.Stamp = r.state.Stamp()
		if r.lead != nil {
			send.Envelope.Applied = r.state.Applied.Index
		}
	}
}

func (r *Replica) flushRaft() {
	r.state.BeginFlush()
	for again := true; again; again = r.raft.HasReady() {
		r.flushLeader()
		r.resumeApplying()
		if r.raft.HasReady() {
			r.takeReady()
			if r.env.Out.Halt != nil {
				return
			}
			r.flushLeader() // To act on what Raft has just reported, without waiting for another event.
		}
		if r.life.Member() {
			r.raft.UseCommitHint(r.peers.Hint())
		}
		if r.lead.InOffice() && !r.election.Failed(r.env.ID) { // The election has yet to hear of it, and a census would cross our SEAT.
			r.life.SetAdrift(false)
		}
		r.life.KeepRun()
		r.elect()
	}
	r.env.Out.More = r.state.Tired()
}

// elect comes last, when the log in memory is the one that Raft has.
func (r *Replica) elect() {
	if r.reconsider && r.life.Member() && !r.raft.HasReady() {
		r.reconsider = false
		r.election.Decide(r.lead.Wait(), r.lead.InOffice())
	}
}

func (r *Replica) flushLeader() {
	if r.stillLeads() {
		r.lead.Flush()
	}
}

// stillLeads looks again, since Raft must not be asked for anything in a term that has ended.
func (r *Replica) stillLeads() bool {
	if r.lead != nil {
		r.observeRole()
	}
	return r.lead != nil
}

func (r *Replica) takeReady() {
	r.observeRole()
	committed, confirmed := r.raft.Ready()
	if len(committed) > 0 {
		for len(committed) > 0 && r.env.Out.Halt == nil {
			committed = committed[r.apply(committed[:r.comparer.Cut(committed)]):]
		}
		r.checkVersion()
		r.resumeApplying()
	}
	for i := 0; i < len(confirmed) && r.lead != nil; i++ {
		r.lead.Confirmed(confirmed[i])
	}
}

// observeRole tells every part of a change of leader or term.
func (r *Replica) observeRole() {
	was := r.raft.Observe()
	role := r.raft.Role()
	if role == was {
		return
	}
	r.reconsider = true
	r.peers.GossipNow()
	var unserved []*requests.Call
	if r.lead != nil {
		unserved = r.lead.End()
		r.lead = nil
	}
	r.requests.Follow(role, unserved)
	if r.raft.Leads() {
		r.lead = r.post.Begin(role.Term)
		r.requests.Lead(r.lead)
	}
	if role.Leader != raft.None {
		r.post.Led(role.Leader)
		r.leaders.note(role)
		r.requests.Reroute()
	}
}

func (r *Replica) apply(entries []*raftpb.Entry) (applied int) {
	var writes []*requests.Call
	for ; applied < len(entries) && !r.state.FillsCache(); applied++ {
		e := entries[applied]
		before := r.state.Members
		batch, calls := r.lead.Applying(e)
		answers, err := r.state.ApplyEntry(e, batch)
		if err != nil {
			r.halt(err)
			return applied
		}
		if r.state.Members != before {
			r.reconfigure(before)
		}
		if r.lead != nil {
			writes = append(writes, r.lead.Applied(e, batch, calls, answers)...)
		}
	}
	update := r.state.Store()
	r.comparer.Mark(update)
	r.peers.Changed(len(update.Touched))
	r.requests.Storing(writes)
	if r.lead.InOffice() {
		r.lead.Changed(update.Changes)
	}
	return applied
}

func (r *Replica) resumeApplying() {
	if r.state.HasRoom() {
		r.raft.AcknowledgeApplied()
	}
}

// reconfigure puts in force what an entry has done to the membership.
func (r *Replica) reconfigure(before membership.State) {
	r.peers.GossipNow()
	r.raft.Reconfigure(before)
	r.post.Reconfigured(before)
	r.life.Reconfigured()
	config := r.state.Members.Config()
	if config == before.Config() {
		return
	}
	r.life.Learn(config)
	r.env.Note(slog.LevelInfo, "applied a configuration", "config", config.Number, "joint", config.Joint, "servers", len(config.Servers))
}

// checkVersion halts a server that has heard of a version which it does not know. One that has retired only points callers elsewhere.
func (r *Replica) checkVersion() {
	if known := r.peers.Known(); known != nil && !r.life.Ended() && r.life.Stage() != pb.Description_RETIRED {
		if err := wire.Outgrown(r.env.Build, "the cluster", known.VersionInForce()); err != nil {
			r.halt(err)
		}
	}
}

func (r *Replica) halt(err error) {
	r.env.Out.Halt = err
	r.life.Close()
	r.standDown()
}

// tell has each part add what it has to say to another server.
func (r *Replica) tell(p *peers.Peer, g *wire.Gossip) {
	r.life.Tell(p, g)
	r.disks.Tell(g)
	r.requests.Tell(g)
	g.Room = r.post.Room
	r.post.Gateway.Tell(r.env.Now, g)
	if r.election != nil {
		r.election.Tell(p, g)
		r.comparer.Tell(g, r.lead.InOffice())
	}
	if r.lead != nil {
		r.lead.Tell(p, g)
	}
}
