// Package leader serves as leader, for one term.
//
// A call that changes the state goes in the log, and is answered when it is applied (proposals.go). Any other
// waits for a ReadIndex batch that begins after it arrived, unless its relay makes a majority with us, and is answered from the
// state (readindex.go). No clock is trusted to say that we still lead. Which way each call goes, and its answer, is in dispatcher.go.
//
// All of that waits until an entry of this term is applied, which takes as long as a majority needs to catch up.
// Leases cannot wait so long, so renewals are answered meanwhile (interim.go).
package leader

import (
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/comparison"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/election"
	"tenure/internal/core/replica/latency"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/wire"
)

// The log is slow while entries wait this long to be applied.
const slowCommit = 250 * time.Millisecond

// A Post is what a leader works with, and the little that it leaves to this server's next term.
type Post struct {
	Env      *effects.Env
	Peers    *peers.Table
	Raft     *consensus.Node
	State    *applier.Applier
	Disks    *latency.Gauge
	Election *election.Elector
	Requests *requests.Table
	Comparer *comparison.Comparer
	// The wall clock, which raises a restored cluster's revision, and dates failovers.
	Wall func() time.Time
	// How long to stay in each phase of a reshape.
	Linger time.Duration
	// Evict dead nodes as if the table were full.
	Crowded bool
	// How many more bytes this server's disk has for puts. Nil if it cannot tell.
	Room *int64
	// When this replica started, or last applied the beginning of a healing.
	RestsFrom mono.Instant
	Gateway   Gateway

	transfers map[uint64]uint64 // How often we have handed over to each server since it last led.
	ahead     uint64
	roundTrip time.Duration // Of the last ReadIndex batch.

	// What the latest leader in office has told of silent nodes, and its term.
	silences   []*wire.Silence
	unheard    *wire.Unheard
	silencesOf uint64
}

// Hear takes from gossip what the next leader should know.
func (p *Post) Hear(g *wire.Gossip) {
	if g.GetLeaderTerm() >= max(p.silencesOf, 1) {
		p.silences, p.unheard = g.Silences, g.Unheard
		p.silencesOf = g.LeaderTerm
	}
}

// Ahead is how many calls have been refused because their nodes were told of history that the cluster lacks.
func (p *Post) Ahead() uint64 { return p.ahead }

// Led notes that a server has come to lead, and so is worth handing over to again.
func (p *Post) Led(id uint64) { delete(p.transfers, id) }

// A Term is one term as leader. Nothing in it survives the term, which is why an expiry or a suspicion can
// reach the log only in the term that decided it.
type Term struct {
	*Post
	number uint64
	began  mono.Instant
	// Nil until an entry of this term is applied: before that, the state may lack what others committed.
	dispatcher *dispatcher
	interim    *interim // Nil from then on.

	readIndex readIndex
	proposals proposals
	followers followers
	reshape   reshaper
	healer    healer
	transfer  transferrer
}

func (p *Post) Begin(term uint64) *Term {
	if p.transfers == nil {
		p.transfers = map[uint64]uint64{}
	}
	t := &Term{Post: p, number: term, began: p.Env.Now, interim: newInterim(p.Env, p.Raft, p.State, p.Requests)}
	t.readIndex = readIndex{Post: p}
	t.proposals = proposals{Post: p, term: term}
	t.followers = followers{Post: p, keepingUp: map[uint64]mono.Instant{}, deafSince: map[uint64]mono.Instant{}, uselessAt: map[link]mono.Instant{}, heardFrom: map[link]mono.Instant{}, reseated: map[uint64]int{}}
	t.transfer = transferrer{Post: p, followers: &t.followers, proposals: &t.proposals}
	t.healer = healer{Post: p, heardAt: map[uint64]time.Duration{}, looks: map[string]*look{}, headway: map[uint64]headway{}}
	t.reshape = reshaper{Post: p, healer: &t.healer, followers: &t.followers, proposals: &t.proposals, transfer: &t.transfer}
	return t
}

func (t *Term) Number() uint64 { return t.number }

// InOffice is false for a nil Term.
func (t *Term) InOffice() bool { return t != nil && t.dispatcher != nil }

// ElectedWithout reports whether a server has been silent since before our election. It has probably died with the last leader, and
// nodes that now leave us for a follower must not choose it. The Term may be nil.
func (t *Term) ElectedWithout(p *peers.Peer) bool {
	return t != nil && p.HeardAt < t.began && t.Peers.Silence(p.ID) > t.Peers.Timeout(p.ID)
}

// Wait is all that a leader is judged by: how long its oldest work has waited for a majority, or its disk has finished
// nothing. What is committed and queues to be applied does not count, since a successor would have the same to do. The Term may be nil.
func (t *Term) Wait() time.Duration {
	switch {
	case t == nil:
		return 0
	case !t.InOffice():
		return t.Env.Since(t.interim.advancedAt)
	}
	return max(t.proposals.uncommittedFor(), t.readIndex.wait(), t.Disks.Stalled())
}

func (t *Term) takeOffice() {
	t.State.Served()
	t.dispatcher = newDispatcher(t)
	t.dispatcher.leaderState.Inherit(t.dispatcher.now(), t.silences, t.unheard)
	t.silences, t.unheard = nil, nil
	t.silencesOf = t.number
	t.dispatcher.inheritRoutes(t.interim.routes)
	t.interim.end()
	t.interim = nil
	t.readIndex.confirmedAt = t.Env.Now
	t.reshape.steppedAt = t.Env.Now
	t.Peers.GossipNow()
	t.Env.Note(slog.LevelInfo, "took office", "term", t.number)
	if err := t.dispatcher.leaderState.RaiseRevision(t.Wall()); err != nil {
		t.Env.Note(slog.LevelError, "this restored cluster will register no node until a server with a right clock leads", "error", err)
	}
	if t.State.Members.Outdated() && t.State.Members.Change() != nil {
		t.Env.Note(slog.LevelWarn, "this cluster's version is too old to serve in, and is raised once its reshape has ended or is cancelled")
	}
	t.reshape.reconsider = t.State.Members.Outdated()
	t.followers.beginAgain()
	t.Requests.Reroute()
}

// End returns every call that is still open, for whoever leads next. Some may be nil.
func (t *Term) End() []*requests.Call {
	t.Env.Note(slog.LevelInfo, "left office", "term", t.number)
	if !t.InOffice() {
		t.interim.end()
		return t.Requests.TakeParked()
	}
	open := slices.Concat(t.readIndex.next.calls, t.dispatcher.blocked, t.dispatcher.contending(), t.dispatcher.heldOffers(), t.Requests.TakeParked(), []*requests.Call{t.reshape.call},
		t.readIndex.begun(), t.proposals.calls(t.dispatcher.leaderState), slices.Collect(t.dispatcher.window.Waiting))
	t.dispatcher.leaderState.Leave()
	return open
}

// Serve starts on a call.
func (t *Term) Serve(c *requests.Call) {
	if t.InOffice() {
		t.dispatcher.serve(c)
	} else {
		t.interim.serve(c)
	}
}

// ServeRenewals starts on a vector, unless this is the interim.
func (t *Term) ServeRenewals(v requests.Vector) bool {
	if t.InOffice() {
		t.readIndex.addVector(v)
	}
	return t.InOffice()
}

func (t *Term) Tick() {
	t.followers.track()
	t.transfer.tick()
	if !t.InOffice() {
		t.interim.watch(t.followers.received())
		return
	}
	if !t.State.Members.Outdated() {
		t.dispatcher.tick(t.proposals.wait() > slowCommit || t.Disks.UsualCommit() > slowCommit)
	}
	t.readIndex.refuseStalled()
	t.healer.tick()
	t.Comparer.Lead(t.began, t.proposals.lastIndex())
	t.readIndex.ticked = true
	t.reshape.reconsider = true
}

// WithdrawRefused drops what a step, a transfer or an election has kept out of the log until its call was refused. The
// refusal said that the call had no effect.
func (t *Term) WithdrawRefused() {
	t.reshape.withdrawRefused()
	t.proposals.withdrawRefused(t.dispatcher.leaderState)
}

// Flush decides what can be decided, and gives Raft all that has gathered since the last flush.
func (t *Term) Flush() {
	if !t.InOffice() {
		t.interim.flush()
		return
	}
	t.readIndex.takeCaughtUp(t.dispatcher.decide)
	t.dispatcher.retryBlocked()
	t.dispatcher.releaseOffers()
	t.dispatcher.admit()
	t.readIndex.takeConfirmedByRelay(t.dispatcher)
	// Nothing follows a configuration entry until it is applied, so that each entry commits under the
	// configuration in force at its place in the log.
	if !t.transfer.underWay() && !t.Election.Yielding() && !t.reshape.proposed && !t.reshape.seat() {
		if !t.State.Members.Outdated() {
			t.dispatcher.flushProposals()
		}
		t.reshape.advance()
	}
	t.transfer.advance()
	t.readIndex.begin()
	t.dispatcher.sendNotices()
}

// Confirmed takes the index of the oldest ReadIndex batch, which a majority has just confirmed.
func (t *Term) Confirmed(index uint64) {
	t.State.Served()
	t.readIndex.confirm(index, t.dispatcher)
}

// Applying returns the batch in an entry that is about to be applied, and the calls behind it, if we proposed it. The Term may be nil.
func (t *Term) Applying(e *raftpb.Entry) (*wire.Batch, []*requests.Call) {
	if !t.InOffice() {
		return nil, nil
	}
	return t.proposals.take(e)
}

// Applied answers those calls, and returns the writes among them, which the store will answer.
func (t *Term) Applied(e *raftpb.Entry, batch *wire.Batch, calls []*requests.Call, answers []*pb.Answer) (writes []*requests.Call) {
	if !t.InOffice() {
		if e.GetTerm() == t.number {
			t.takeOffice()
		}
		return nil
	}
	if t.reshape.proposed && t.proposals.none() {
		t.dispatcher.block(t.reshape.stepped())
		t.Requests.Reroute() // Calls are parked while the cluster is outdated.
	}
	return t.dispatcher.applied(batch.GetCommands(), calls, answers)
}

// Changed takes what the entries of one update have done to the leases.
func (t *Term) Changed(changes registry.Changes) {
	t.dispatcher.chooser.Changed(t.State.LeaseTime(), changes)
}

// Tell adds to gossip what only a leader knows.
func (t *Term) Tell(p *peers.Peer, g *wire.Gossip) {
	g.WaitNanos = int64(t.Wait())
	g.UsualCommitNanos = int64(t.Requests.UnqueuedCommit())
	progress := t.Raft.Progress(p.ID)
	if t.InOffice() {
		g.LeaderTerm = t.number
		g.Silences, g.Unheard = t.dispatcher.leaderState.Silences(t.dispatcher.now())
	}
	if !t.Raft.Counts(p.ID) { // The progress is another run's.
		return
	}
	if t.InOffice() {
		g.Matched = t.Raft.IDAt(progress.Match)
		g.KeepsUp = t.CountsOn(p.ID)
	}
	// Even before taking office, which may itself be waiting for this server.
	if progress.Next != 0 && progress.Next <= t.Raft.Base() {
		g.Trimmed = t.Raft.Base()
	}
}
