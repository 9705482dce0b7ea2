package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// An election's timing is decided here and not in the library, whose timeouts are fixed and drawn from a
// source that no seed reaches. None of it bears on safety: Campaign and ForgetLeader may be called at any time.
//
// There is one timer, and it measures silence. Nothing times an election, because no clock can tell a slow
// one from a lost one. Instead gossip says who has voted for whom, and there are three rules:
//
//   - a candidate stands for as long as a majority may still vote for it, and repeats its request;
//   - the others defer to it meanwhile, as they would to a leader;
//   - nobody defers to a leader or a candidate that is outclassed.
type election struct {
	leader     uint64 // As of the last Ready.
	term       uint64
	lastLeader uint64 // The last that was not raft.None.

	timeouts adaptiveTimeout
	// The silence that is left before a voter's turn can come, or before a leader steps down.
	patience time.Duration
	// When we were last in touch with a majority; zero if a restart has come between.
	quorumAt mono.Instant
	// When we last could have been elected, or had reason to think again.
	electableAt  mono.Instant
	ballots      []*raftpb.Message // Our requests for votes or pre-votes, once they may be sent.
	campaignedAt mono.Instant
}

// A leader waits this much longer for a majority than its followers do for it. They are the better judges,
// and it need step down only if they hear it and it does not hear them.
const quorumGrace = 250 * time.Millisecond

func (r *Replica) timeout() time.Duration { return r.timeouts.at(r.now) }

// turn is the time between two voters' campaigns: enough for a pre-vote between nearby zones.
func (r *Replica) turn() time.Duration { return r.opts.ElectionTimeout / 10 }

// myTurn is how long to leave to the voters ahead of us, so that votes are rarely split.
func (r *Replica) myTurn() time.Duration {
	ahead := 0
	for _, s := range r.state.Members.Config().Servers {
		if s.Role == pb.Voter && s.Id != r.lastLeader && r.live(s.Id) && r.precedes(s.Id) {
			ahead++
		}
	}
	if r.outclassed(r.id, r.delay(), r.timeout()) {
		ahead += 2 * pb.MaxVoters
	}
	return time.Duration(ahead) * r.turn()
}

// precedes reports whether a voter's turn comes before ours. Those that a change removes go last.
func (r *Replica) precedes(id uint64) bool {
	config := r.state.Members.Config()
	if leaving := config.Server(r.id).GetLeaving(); leaving != config.Server(id).GetLeaving() {
		return leaving
	}
	return id < r.id
}

// tickElection counts only part of a long gap. We were not running, and what we would have heard may be
// waiting to be read. But it counts some, so a server that runs in slices gets there in a few of them.
func (r *Replica) tickElection(gap time.Duration) {
	r.patience -= min(gap, r.timeout()/4)
	r.watchQuorum()
	switch {
	case r.lead != nil:
		if r.patience < 0 {
			r.abdicate()
		}
	case r.standing(), r.synced.GetTerm() < r.term:
		r.patience = max(r.patience, 2*r.turn())
	case r.patience < r.timeout()/4:
		_ = r.raft.ForgetLeader() // Until then it refuses to vote, so this comes before anyone's turn.
		r.campaignIfDue()
	}
}

func (r *Replica) campaignIfDue() {
	if r.patience <= 0 && r.patience <= -r.myTurn() && r.mayVoteFor(r.log.end()) {
		r.campaign()
		r.patience = 2*r.turn() + r.upTo(2*r.turn())
	}
}

// campaign asks for pre-votes, which disturbs nobody. Those that have come are kept for a while, since
// servers that run in slices may never all answer the same request in time. A learner's does nothing.
func (r *Replica) campaign() {
	before := r.raft.BasicStatus().RaftState
	if before == raft.StatePreCandidate && r.now.Sub(r.campaignedAt) < 2*r.timeout() {
		r.deliver(r.ballots...)
		return
	}
	r.ballots, r.campaignedAt = nil, r.now
	_ = r.raft.Campaign()
	r.gossipNow = r.gossipNow || r.raft.BasicStatus().RaftState != before
}

// watchQuorum notes when we were last in touch with a majority.
func (r *Replica) watchQuorum() {
	silence := membership.QuorumWait(r.state.Members.Config(), func(id uint64) time.Duration {
		switch p := r.peer(id); {
		case id == r.id:
			return 0
		case p.touchedAt != 0:
			return r.now.Sub(p.touchedAt)
		}
		return membership.Forever
	})
	at := r.now.Add(-silence)
	if silence == membership.Forever || at <= r.quorumAt {
		return
	}
	if r.quorumAt != 0 {
		r.timeouts.learn(r.now, at.Sub(r.quorumAt))
	}
	r.quorumAt = at
	if r.lead != nil {
		r.patience = r.timeout() + quorumGrace
	}
}

// abdicate steps down in the same term. The library does so when it checks its quorum, and has heard from
// nobody since the check before.
func (r *Replica) abdicate() {
	for range 2 {
		_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	r.followLeader()
}

// supports reports whether a server would vote for us in a new term.
func (r *Replica) supports(id uint64) bool {
	if id == r.id {
		return r.mayVoteFor(r.log.end())
	}
	return r.inTouch(id) && !r.peer(id).gossip.Refuses
}

// mayYetVote reports whether a supporter has voted for us in this term, or still can.
func (r *Replica) mayYetVote(id uint64) bool {
	g := r.peer(id).gossip
	free := g.GetTerm() < r.term || g.GetTerm() == r.term && (g.Vote == raft.None || g.Vote == r.id)
	return r.supports(id) && (id == r.id || free)
}

// standing reports whether we are a candidate that should wait for its votes. One that needs a stalled
// server's vote, because a quicker one's has gone to a rival, does better to start again.
func (r *Replica) standing() bool {
	if r.raft.BasicStatus().RaftState != raft.StateCandidate || !r.supports(r.id) {
		return false
	}
	config := r.state.Members.Config()
	wait := r.quorumDelay(config, r.mayYetVote)
	return wait != membership.Forever && (wait <= r.timeout() || wait/slowerBy <= r.quorumDelay(config, r.supports))
}

// claim says what others should defer to, and how long a write would wait if we led.
func (r *Replica) claim() (wire.Gossip_Claim, time.Duration) {
	leaderless := func(id uint64) bool { return r.supports(id) && r.peer(id).gossip.GetLeader() == raft.None }
	claim, backers := wire.Gossip_CLAIM_UNSPECIFIED, leaderless
	config := r.state.Members.Config()
	switch {
	case !r.member():
	case r.lead != nil:
		claim, backers = wire.Gossip_LEADER, r.inTouch
	case r.standing():
		claim, backers = wire.Gossip_CANDIDATE, r.mayYetVote
	case r.raft.BasicStatus().RaftState == raft.StatePreCandidate && r.supports(r.id) && membership.IsQuorum(config, leaderless):
		claim = wire.Gossip_PRE_CANDIDATE
	}
	if wait := r.quorumDelay(config, backers); wait != membership.Forever {
		return claim, max(r.provenDelay(), wait)
	}
	return claim, r.provenDelay()
}

// hearClaim acts on what a server's gossip says that it is.
func (r *Replica) hearClaim(p *peer) {
	if !r.member() || r.lead != nil {
		return
	}
	if p.gossip.Claim != wire.Gossip_LEADER && p.gossip.Term >= r.term && p.gossip.Claim != wire.Gossip_CANDIDATE {
		r.loseLeader(p.id)
	}
	if r.defersTo(p) {
		r.patience = max(r.patience, r.timeout())
	}
}

// defersTo reports whether to leave the election to another. Of several that have asked for pre-votes at
// once, all can tell which is the best.
func (r *Replica) defersTo(p *peer) bool {
	g := p.gossip
	if r.leader != raft.None || r.removed(p) || r.outclassed(p.id, time.Duration(g.GetCommitNanos()), r.timeout()) {
		return false
	}
	switch end := r.log.end(); g.GetClaim() {
	case wire.Gossip_CANDIDATE:
		return r.vote() == p.id || g.Term >= r.term && g.Own.GetTerm() < g.Term // Its ballots wait for its disk.
	case wire.Gossip_PRE_CANDIDATE:
		better := end.Before(g.LogEnd) || !g.LogEnd.Before(end) && r.precedes(p.id)
		return better && r.now.Sub(p.askedAt) < r.timeout()
	}
	return false
}

// deferring reports whether to drop our own pre-vote, though it may have begun first.
func (r *Replica) deferring() bool {
	return slices.ContainsFunc(r.known.Servers, func(s *pb.Server) bool { return s.Id != r.id && r.inTouch(s.Id) && r.defersTo(r.peer(s.Id)) })
}

// deserted reports whether to stop following a leader. An outclassed one hands over by itself, and gets a
// head start to do so. But it may not hear the servers that would do better, and its heartbeats would put
// off every election. A restarted server first catches up with it, or could vote for nobody else.
func (r *Replica) deserted(p *peer) bool {
	return p.gossip.GetClaim() == wire.Gossip_LEADER && r.outclassed(p.id, time.Duration(p.gossip.CommitNanos)*2/3, stallTime) &&
		r.mayVoteFor(r.log.end())
}

// unelectable reports whether restarted servers may give up waiting for us; see mayVoteFor. That risks
// data, so we say it only once it has held for a while.
func (r *Replica) unelectable() bool {
	able := func(id uint64) bool {
		g := r.peer(id).gossip
		starting := r.live(id) && g.GetStage() == pb.Description_PROVING
		return id == r.id || (starting || r.inTouch(id)) && !g.Refuses && !g.Stuck
	}
	config := r.state.Members.Config()
	if config.Server(r.id).GetRole() == pb.Voter && membership.IsQuorum(config, able) {
		r.electableAt = r.now
	}
	return !r.applying() || r.stuck() || r.now.Sub(r.electableAt) > membership.GraceTime
}

// watchElection puts off our campaign after a message that shows another's leadership or campaign.
func (r *Replica) watchElection(m *raftpb.Message) {
	status := r.raft.BasicStatus()
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if status.Lead == m.GetFrom() && status.GetTerm() == m.GetTerm() {
			r.patience = r.timeout() + min(r.now.Sub(r.tickedAt), TickEvery) // The next tick counts from the last.
			r.clock.Served(r.now)
		}
	case raftpb.MsgPreVote:
		if m.GetTerm() > r.term {
			r.loseLeader(m.GetFrom()) // It would not stand if it still led.
		}
		p := r.peer(m.GetFrom())
		p.askedAt = r.now
		if r.defersTo(p) {
			r.patience = max(r.patience, r.timeout())
		}
	}
}

// repeatBallots asks again for the votes that may yet come, in case a request or its answer was lost.
func (r *Replica) repeatBallots() {
	if r.member() && r.standing() {
		r.deliver(r.ballots...)
	}
}

// Disconnected notes that a server closed its connection. If it was the leader it is probably dead, and
// there is no need to wait. If it is not, the pre-vote fails and its next heartbeat restores it.
func (r *Replica) Disconnected(now mono.Instant, id uint64) {
	r.now = now
	r.peer(id).hungUp = true
	r.loseLeader(id)
}

// loseLeader ends the wait for a server that has ceased to lead, if it is the one that we follow.
func (r *Replica) loseLeader(id uint64) {
	if r.member() && r.lead == nil && id == r.leader {
		_ = r.raft.ForgetLeader()
		r.patience = min(r.patience, TickEvery) // For the others to hear of it too.
	}
}

// followLeader acts on a change of leader or term.
func (r *Replica) followLeader() {
	status := r.raft.BasicStatus()
	leader, term := status.Lead, status.GetTerm()
	if leader == r.leader && term == r.term {
		return
	}
	if leader == raft.None && (term != r.term || r.lead != nil) {
		r.patience = r.timeout() // For word of the candidate, if there is one.
	}
	if term != r.term {
		r.ballots = nil
	}
	r.leader, r.term, r.gossipNow = leader, term, true
	if r.lead != nil {
		r.stepDown()
	}
	if leader == r.id {
		r.lead, r.ledTerm = newLeadership(term), term
		r.patience = r.timeout() + quorumGrace
		clear(r.served)
	}
	if leader != raft.None {
		r.lastLeader, r.peer(leader).handovers = leader, 0
		r.countLeader()
		r.reroute()
	}
}
