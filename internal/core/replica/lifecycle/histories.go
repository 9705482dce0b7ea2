package lifecycle

import (
	"log/slog"

	"go.etcd.io/raft/v3"

	"tenure/internal/core/lineage"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

// Servers that go back in time together use the lost indexes and terms again, and a server that was away still has the lost history.
// Raft would splice the two. So every envelope has a stamp of its sender's state, and whichever server is further on compares them.
//
// Servers that have parted take nothing from each other. No server can tell which history is wanted, so each keeps its data, and
// the side that has a majority serves. An operator who accepts the loss begins an epoch (membership/epoch.go), which settles it.

// Heeds reports whether anything in an envelope may be used.
func (l *lifeStage) Heeds(e *wire.Envelope) bool {
	p := l.peers.Get(e.From)
	if p.PartedBoot != e.Boot && (l.relation(e) == lineage.Parted || e.Gossip.GetPartedBoot() == l.env.Boot) {
		l.peers.Part(e)
		l.env.Note(slog.LevelError, "a server has committed another history than this one, so neither takes anything from the other; see `tenure cluster status`",
			"server", l.peers.Name(p.ID))
	}
	switch {
	case p.PartedBoot == e.Boot && e.Boot != 0:
		l.giveWay(p, e)
	case e.Config < l.peers.Known().Epoch: // What it remembers of other servers may be from the lost history, until it hears of the epoch.
	default:
		return true
	}
	l.peers.Shun(e)
	return false
}

func (l *lifeStage) relation(e *wire.Envelope) lineage.Relation {
	if l.state == nil {
		return lineage.Unopposed
	}
	return l.state.Lineage.Compare(e.Stamp, l.state.Leases.Revision())
}

// giveWay sets our data aside if the other history has a leader and a later configuration. Then our history's loss has been accepted,
// or else we may be part of an old majority that serves beside the cluster.
func (l *lifeStage) giveWay(p *peers.Peer, e *wire.Envelope) {
	stamp := lineage.Stamp(e.Stamp)
	if !p.LedSinceParting(e) || l.state == nil || !stamp.IsOf(e.ClusterId) {
		return
	}
	if e.Config > l.peers.Applied().Number && !l.state.Leases.LossAccepted(stamp.Revision()) {
		l.quarantine(e.From, "this server has committed another history than the cluster's")
	}
}

// Doubts reports whether an envelope is from a server that is further on, and may have another history. We can do without its news for as
// long as we have a leader. A fork begins with an election or a SEAT, so the doubt ends once it has seen our state since the last of those.
func (l *lifeStage) Doubts(p *peers.Peer, e *wire.Envelope) bool {
	leader := l.raft.Role().Leader
	if leader == raft.None || leader == e.From || !l.peers.Live(leader) || l.relation(e) != lineage.Ahead {
		return false
	}
	seen := p.Gossip.GetYourApplied()
	return p.Gossip.GetHeardBoot() != l.env.Boot || seen.GetTerm() < l.state.Applied.Term || seen.Before(l.state.Members.Seated)
}

// Compared reports whether the sender or we have compared the two replicas' histories, so that its entries and its term may be taken.
func (l *lifeStage) Compared(p *peers.Peer, e *wire.Envelope) bool {
	return p.Gossip.GetHeardBoot() == l.env.Boot || l.relation(e) != lineage.Ahead
}

// PartedFrom names the running members that have another history.
func (l *lifeStage) PartedFrom() (names []string) {
	for _, s := range l.peers.Known().GetServers() {
		if l.peers.Parted(s.Id) {
			names = append(names, s.Name)
		}
	}
	return names
}

// outruns reports whether our log would win votes, though it lacks an entry that another server has applied. It may end in
// entries of a lost history, which had reached a later term.
func (l *lifeStage) outruns(p *peers.Peer) bool {
	applied := p.Gossip.GetApplied()
	return applied != nil && l.peers.Live(p.ID) && l.lacks(applied) && !l.raft.End().Before(applied)
}
