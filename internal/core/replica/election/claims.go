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

// mayYetVote reports whether a server has voted for us in this term, or is a supporter that still can.
func (t *Timer) mayYetVote(id uint64) bool {
	switch g, term := t.peers.Get(id).Gossip, t.raft.Role().Term; {
	case id == t.env.ID, g.GetTerm() < term, g.GetTerm() == term && g.Vote == raft.None:
		return t.supports(id)
	default:
		// Its answer may have been lost, and if its log has grown since, it will not give that again.
		return g.Term == term && g.Vote == t.env.ID && !g.Refuses && t.peers.LatelyInTouch(id)
	}
}

// standing reports whether we are a candidate that should wait for its votes. One that needs a stalled
// server's vote, because a quicker one has voted for a rival or could be elected itself, does better to give up.
func (t *Timer) standing() bool {
	if t.raft.Status().RaftState != raft.StateCandidate || !t.life.MayStand() {
		return false
	}
	wait := t.disks.QuorumDelay(t.peers.Applied(), t.mayYetVote)
	return wait != membership.Forever && !t.needless(wait)
}

// needless reports whether a wait for votes is too long, because another election could do with much quicker ones.
func (t *Timer) needless(wait time.Duration) bool {
	steady := func(id uint64) bool {
		g := t.peers.Get(id).Gossip
		electable := t.peers.InTouch(id) && !g.GetRecovering() && !g.GetOutOfReach()
		return (t.supports(id) || electable) && !t.peers.Flapping(id)
	}
	return wait > t.peers.Timeout() && wait/latency.SlowerBy > t.disks.QuorumDelay(t.peers.Applied(), steady)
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

// unelectable reports whether our log has stopped, or we have lacked a majority for a while. Restarted servers
// must not then wait for us to be elected; see Life.MayVoteFor.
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
	g.Restless = t.restless(t.peers.Get(g.Leader))
	g.LogEnd = t.raft.End()
	if theirs := p.Gossip.GetLogEnd(); theirs != nil {
		g.Refuses = theirs.Before(g.LogEnd) || !t.life.MayVoteFor(theirs) || t.betterWithout(p.ID)
	}
	claim, commit := t.claim()
	g.Claim = claim
	g.CommitNanos = int64(commit)
	passedOn := t.passOnLog(p)
	g.OutOfReach = t.unelectable() && !passedOn
}

// passOnLog gives a recovering server what it would otherwise wait for us to be elected with, if it can.
func (t *Timer) passOnLog(p *peers.Peer) (can bool) {
	g := p.Gossip
	can = g.GetRecovering() && t.peers.Live(p.ID) && t.raft.MayExtend(g.LogEnd)
	if can && g.Leader == raft.None {
		t.raft.SendTail(p.ID, g.LogEnd)
	}
	return can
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
	if role.Leader != raft.None || t.peers.Removed(p) || t.betterWithout(p.ID) ||
		t.disks.Outclassed(p.ID, time.Duration(g.GetCommitNanos()), t.peers.Timeout()) {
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
	case raftpb.MsgPreVote:
		// A stuck log would promise a vote that it cannot store, and help to raise the term for nothing.
		return t.disks.Stuck() || t.betterWithout(m.GetFrom()) || t.pledgedAgainst(m.GetFrom())
	case raftpb.MsgPreVoteResp:
		return !m.GetReject() && t.deferring()
	}
	return false
}

// betterWithout reports whether a server keeps restarting, and so would die in office, while the others can elect
// one of themselves.
func (t *Timer) betterWithout(id uint64) bool {
	steady := func(other uint64) bool {
		g := t.peers.Get(other).Gossip
		return t.peers.InTouch(other) && !t.peers.Unreliable(other) && !g.GetRecovering() && !g.GetStuck() && !g.GetOutOfReach()
	}
	return t.peers.Unreliable(id) && t.life.MayStand() && membership.IsQuorum(t.peers.Known(), steady)
}

// pledgedAgainst reports whether our vote is with another candidate, which still stands. Two rivals that cannot
// hear each other would otherwise take it from each other for ever.
func (t *Timer) pledgedAgainst(id uint64) bool {
	chosen := t.peers.Get(t.life.Vote())
	return chosen.ID != id && chosen.Gossip.GetClaim() == wire.Gossip_CANDIDATE && t.peers.InTouch(chosen.ID) && t.defersTo(chosen)
}

// deferring reports whether to drop our own pre-vote, though it may have begun first.
func (t *Timer) deferring() bool {
	return slices.ContainsFunc(t.peers.Known().Servers, func(s *pb.Server) bool {
		return s.Id != t.env.ID && t.peers.InTouch(s.Id) && t.defersTo(t.peers.Get(s.Id))
	})
}

// deserted reports whether to stop following a leader. An outclassed one hands over by itself, but it may not
// hear the servers that would do better, and its heartbeats would put off every election. Followers leave it
// together or not at all: one that left alone might only cost it its majority.
func (t *Timer) deserted(leader *peers.Peer) bool {
	leaving := func(id uint64) bool {
		g := t.peers.Get(id).Gossip
		return id == t.env.ID || id != leader.ID && t.peers.InTouch(id) && (g.Restless || g.Leader != leader.ID)
	}
	return t.restless(leader) && membership.IsQuorum(t.peers.Known(), leaving)
}

// restless gives the leader a head start to hand over. A restarted server first catches up with it, or could
// vote for nobody else.
func (t *Timer) restless(leader *peers.Peer) bool {
	return leader.Gossip.GetClaim() == wire.Gossip_LEADER &&
		t.disks.Outclassed(leader.ID, time.Duration(leader.Gossip.CommitNanos)*2/3, timing.Stall) && !t.life.Awaits(leader.ID, t.raft.End())
}
