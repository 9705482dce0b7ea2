package election

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/latency"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// supports reports whether a server would vote for us in a new term.
func (t *Timer) supports(id uint64) bool {
	if id == t.env.ID {
		return t.life.MayStand()
	}
	return t.peers.InTouch(id) && !t.peers.Get(id).Gossip.Refuses
}

// mayYetVote reports whether a supporter has voted for us in this term, or still can.
func (t *Timer) mayYetVote(id uint64) bool {
	g, term := t.peers.Get(id).Gossip, t.raft.Role().Term
	free := g.GetTerm() < term || g.GetTerm() == term && (g.Vote == raft.None || g.Vote == t.env.ID)
	return t.supports(id) && (id == t.env.ID || free)
}

// standing reports whether we are a candidate that should wait for its votes. One that needs a stalled
// server's vote, because a quicker one's has gone to a rival, does better to start again.
func (t *Timer) standing() bool {
	if t.raft.Status().RaftState != raft.StateCandidate || !t.life.MayStand() {
		return false
	}
	config := t.peers.Applied()
	wait := t.disks.QuorumDelay(config, t.mayYetVote)
	return wait != membership.Forever && (wait <= t.peers.Timeout() || wait/latency.SlowerBy <= t.disks.QuorumDelay(config, t.supports))
}

// claim says what others should defer to, and how long a write would wait if we led.
func (t *Timer) claim() (claim wire.Gossip_Claim, commit time.Duration) {
	config := t.peers.Applied()
	backers := func(id uint64) bool { return t.supports(id) && t.peers.Get(id).Gossip.GetLeader() == raft.None }
	switch {
	case !t.life.Member():
	case t.raft.Leads():
		claim = wire.Gossip_LEADER
		backers = t.peers.InTouch
	case t.standing():
		claim = wire.Gossip_CANDIDATE
		backers = t.mayYetVote
	case t.raft.Status().RaftState == raft.StatePreCandidate && t.life.MayStand() && membership.IsQuorum(config, backers):
		claim = wire.Gossip_PRE_CANDIDATE
	}
	if wait := t.disks.QuorumDelay(config, backers); wait != membership.Forever {
		return claim, max(t.disks.Proven(), wait)
	}
	return claim, t.disks.Proven()
}

// unelectable reports whether restarted servers may give up waiting for us; see Life.MayVoteFor. That risks
// data, so we say it only once it has held for a while.
func (t *Timer) unelectable() bool {
	able := func(id uint64) bool {
		g := t.peers.Get(id).Gossip
		starting := t.peers.Live(id) && g.GetStage() == pb.Description_VERIFYING
		return id == t.env.ID || (starting || t.peers.InTouch(id)) && !g.Refuses && !g.Stuck
	}
	config := t.peers.Applied()
	if config.Server(t.env.ID).GetRole() == pb.Voter && membership.IsQuorum(config, able) {
		t.electableAt = t.env.Now
	}
	return !t.life.Applying() || t.disks.Stuck() || t.env.Since(t.electableAt) > timing.RestartGrace
}

// Tell adds to gossip where this server stands.
func (t *Timer) Tell(p *peers.Peer, g *wire.Gossip) {
	g.Term = t.raft.Hard().GetTerm()
	g.Vote = t.life.Vote()
	g.Leader = t.raft.Role().Leader
	g.LogEnd = t.raft.End()
	if theirs := p.Gossip.GetLogEnd(); theirs != nil {
		g.Refuses = theirs.Before(g.LogEnd) || !t.life.MayVoteFor(theirs)
	}
	claim, commit := t.claim()
	g.Claim = claim
	g.CommitNanos = int64(commit)
	g.Unelectable = t.unelectable()
}

// HearClaim acts on what a server's gossip says that it is. We must be a member.
func (t *Timer) HearClaim(p *peers.Peer) {
	if t.raft.Leads() {
		return
	}
	g := p.Gossip
	if g.Term >= t.raft.Role().Term && g.Claim != wire.Gossip_LEADER && g.Claim != wire.Gossip_CANDIDATE {
		t.Lose(p.ID)
	}
	t.mayDeferTo(p)
}

func (t *Timer) mayDeferTo(p *peers.Peer) {
	if t.defersTo(p) {
		t.patience = max(t.patience, t.peers.Timeout())
	}
}

// defersTo reports whether to leave the election to another. Of several that have asked for pre-votes at
// once, all can tell which is the best.
func (t *Timer) defersTo(p *peers.Peer) bool {
	g, role := p.Gossip, t.raft.Role()
	if role.Leader != raft.None || t.peers.Removed(p) || t.disks.Outclassed(p.ID, time.Duration(g.GetCommitNanos()), t.peers.Timeout()) {
		return false
	}
	switch end := t.raft.End(); g.GetClaim() {
	case wire.Gossip_CANDIDATE:
		syncing := g.Term >= role.Term && g.Own.GetTerm() < g.Term // Its ballots wait for its disk.
		return syncing || t.life.Vote() == p.ID
	case wire.Gossip_PRE_CANDIDATE:
		better := end.Before(g.LogEnd) || !g.LogEnd.Before(end) && t.precedes(p.ID)
		return better && t.env.Since(t.askedAt[p.ID]) < t.peers.Timeout()
	}
	return false
}

// Ignores reports whether to treat a message as lost, which is always safe.
func (t *Timer) Ignores(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		return t.deserted(t.peers.Get(m.GetFrom()))
	case raftpb.MsgPreVoteResp:
		return !m.GetReject() && t.deferring()
	}
	return false
}

// deferring reports whether to drop our own pre-vote, though it may have begun first.
func (t *Timer) deferring() bool {
	return slices.ContainsFunc(t.peers.Known().Servers, func(s *pb.Server) bool {
		return s.Id != t.env.ID && t.peers.InTouch(s.Id) && t.defersTo(t.peers.Get(s.Id))
	})
}

// deserted reports whether to stop following a leader. An outclassed one hands over by itself, and gets a
// head start to do so. But it may not hear the servers that would do better, and its heartbeats would put
// off every election. A restarted server first catches up with it, or could vote for nobody else.
func (t *Timer) deserted(p *peers.Peer) bool {
	return p.Gossip.GetClaim() == wire.Gossip_LEADER &&
		t.disks.Outclassed(p.ID, time.Duration(p.Gossip.CommitNanos)*2/3, timing.Stall) && t.life.MayStand()
}
