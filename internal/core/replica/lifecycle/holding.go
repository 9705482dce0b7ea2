package lifecycle

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// This is the other side of recovery.go. A recovering server votes for no log that ends before ours, until we tell it
// that we are out of reach. We may hold the only copy of a write that it has acknowledged and forgotten, so we say that
// only if we can neither be elected nor pass our log on.

// tellLog adds to gossip where our log ends, and what follows from that for the receiver.
func (l *Life) tellLog(p *peers.Peer, g *wire.Gossip) {
	g.Term = l.raft.Hard().GetTerm()
	g.LogEnd = l.raft.End()
	g.TakesTail = !l.led
	g.AwaitsTerm = l.awaitedTerm(p.ID)
	if p.Gossip.GetRecovering() {
		g.Abandoned = l.raft.Abandoned()
	}
	// A stuck log would promise a vote that it cannot store.
	theirs := p.Gossip.GetLogEnd()
	g.Refuses = l.disks.Stuck() || theirs != nil && !l.MayVoteFor(theirs)
	passedOn := l.passOnLog(p)
	g.OutOfReach = l.unelectable() && !passedOn
}

// passOnLog gives a recovering server what it would otherwise wait for us to be elected with, if it can.
func (l *Life) passOnLog(p *peers.Peer) (can bool) {
	g := p.Gossip
	can = (g.GetRecovering() || g.GetTakesTail()) && g.LogEnd != nil && l.peers.Live(p.ID) && l.raft.MayExtend(g.LogEnd)
	if can && g.Claim != wire.Gossip_FOLLOWER {
		l.raft.SendTail(p.ID, g.LogEnd)
	}
	return can
}

// unelectable reports whether our log has stopped, or we have lacked a majority for a while.
func (l *Life) unelectable() bool {
	config, end := l.peers.Applied(), l.raft.End()
	able := func(id uint64) bool {
		g := l.peers.Get(id).Gossip
		starting := l.peers.Live(id) && g.GetStage() == pb.Description_VERIFYING
		willing := !g.GetRefuses() && !end.Before(g.GetLogEnd())
		return id == l.env.ID || willing && (starting || l.peers.InTouch(id))
	}
	waiting := l.strict && !l.Member() // Perhaps for good, while others have accepted the risk.
	if !waiting && config.Server(l.env.ID).GetRole() == pb.Voter && membership.IsQuorum(config, able) {
		l.electableAt = l.env.Now
	}
	return !l.Applying() || l.disks.Stuck() || l.env.Since(l.electableAt) > timing.RestartGrace
}

// PeerRestarted gives us a while longer to find a majority, which that server may now complete.
func (l *Life) PeerRestarted() { l.electableAt = l.env.Now }
