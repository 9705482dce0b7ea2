package lifecycle

import (
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

// A census closes only at a server with the longest log, and that one may be unable to lead. So it passes the rest of its log on.

// tellLog adds to gossip where our log ends, and what follows from that for the receiver.
func (l *Life) tellLog(p *peers.Peer, g *wire.Gossip) {
	g.Term = l.raft.Hard().GetTerm()
	g.LogEnd = l.raft.End()
	g.TakesTail = l.takesTail()
	// A stuck log would promise a vote that it cannot store.
	theirs := p.Gossip.GetLogEnd()
	g.Refuses = l.disks.Stuck() || theirs != nil && !l.MayVoteFor(theirs)
	passedOn := l.passOnLog(p)
	g.OutOfReach = l.unelectable() && !passedOn
}

// passOnLog gives a server what it would otherwise wait for us to be elected with, if it can.
func (l *Life) passOnLog(p *peers.Peer) (can bool) {
	g := p.Gossip
	can = g.GetTakesTail() && g.LogEnd != nil && l.peers.Live(p.ID) && l.raft.MayExtend(g.LogEnd)
	if can && g.Claim != wire.Gossip_FOLLOWER {
		l.raft.SendTail(p.ID, g.LogEnd)
	}
	return can
}

// takesTail includes a seated server that has had no leader yet, or wants a census, so that it is not left behind beside one that cannot be elected.
// It leaves out a disk that is known to be old, which would look sound at its next start.
func (l *Life) takesTail() bool {
	return (!l.led || !l.seated() || l.opening.wanted) && (!l.standing.old || l.risk.accepted())
}

// TakeTail takes entries from a server with a longer log.
func (l *Life) TakeTail(from uint64, sent *wire.Raft) {
	if l.Member() && l.takesTail() {
		l.raft.TakeTail(from, sent)
	}
}
