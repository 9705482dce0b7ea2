package lifecycle

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A bare majority that needs a new run cannot be told from one with an old disk, so it waits. An operator can say that the disk is
// not old, and a census then takes its answer for a seated run's. In case the operator is wrong, that run votes for no log that
// ends before one which is there to be had. So data is lost only if its other holders are away.
type risk struct {
	always bool // Under --restart=majority.
	once   bool // Until it has a seat.
	// When we last could have been elected, or had reason to think again.
	electableAt mono.Instant
}

func (r risk) accepted() bool { return r.always || r.once }

// AcceptRisk has a server that is waiting settle for a bare majority.
func (l *Life) AcceptRisk() {
	if awaited := l.Awaited(); len(awaited) > 0 {
		l.env.Note(slog.LevelWarn, "an operator has accepted the risk that this disk is old; no longer waiting", "servers", awaited)
		l.risk.once = true
		l.peers.GossipNow()
	}
}

// vouched returns the servers that have accepted the risk, in the runs with which they have answered a census.
func (l *Life) vouched(c membership.Census) map[uint64]bool {
	vouched := map[uint64]bool{}
	for id, answer := range c.Answers {
		g := l.peers.Get(id).Gossip
		vouched[id] = id == l.env.ID && l.risk.accepted() || g.GetAcceptsRisk() && g.Run == answer.GetRun()
	}
	return vouched
}

// Awaited returns the names of the servers without which this one cannot vote, unless the others elect a leader.
func (l *Life) Awaited() []string {
	switch {
	case !l.Applying() || l.risk.accepted():
		return nil
	case !l.Member():
		return l.voters(func(id uint64) bool { return !l.hasSpoken(id) })
	case !l.opening.adrift || l.seated() && !slices.ContainsFunc(l.peers.All(), l.deniesSeat):
		return nil
	}
	away := func(id uint64) bool { return !l.couldAnswer(id) && !l.excused(id) }
	if missing := append(l.voters(away), l.leavers(away)...); missing != nil {
		return missing
	}
	census := l.standing.census
	if expected := l.expectedCensus(); !l.hasAsked(expected) {
		census = expected
	}
	if census.MostMoved(l.raft.Outlook()) {
		return l.originals(census)
	}
	return l.voters(func(id uint64) bool {
		return census.Exceeds(id, l.raft.End()) || census.Answers[id].GetOld() || l.lacksAside(id)
	})
}

// originals names the disks that voters have moved from, perhaps this one's too.
func (l *Life) originals(c membership.Census) (names []string) {
	for _, s := range l.peers.Applied().Servers {
		if c.Answers[s.Id].GetMoved() {
			names = append(names, s.Name+"'s earlier volume")
		}
	}
	return names
}

// deniesSeat reports whether a server that may know better than we do gives this run no seat.
func (l *Life) deniesSeat(p *peers.Peer) bool {
	g := p.Gossip
	return l.peers.InTouch(p.ID) && g.HeardBoot == l.env.Boot && g.YourSeat != nil && !g.SeatsYou && !g.LogEnd.Before(l.raft.End())
}

// voters names the others that pass a test.
func (l *Life) voters(test func(id uint64) bool) (names []string) {
	known, logged := l.peers.Known(), l.raft.Outlook().Logged.Config()
	for _, s := range known.Servers {
		votes := s.Role == pb.Voter || logged.Number > known.Number && logged.Server(s.Id).GetRole() == pb.Voter
		if votes && s.Id != l.env.ID && test(s.Id) {
			names = append(names, s.Name)
		}
	}
	return names
}

// leavers names the voters that pass a test and have been removed, by an entry that we hold but cannot tell has committed.
// A census needs them until we have applied it.
func (l *Life) leavers(test func(id uint64) bool) (names []string) {
	known := l.peers.Known()
	if l.raft.Outlook().Logged.Config().Number < known.Number { // Then the census is for others to open.
		return nil
	}
	for _, s := range l.peers.Applied().Servers {
		if s.Role == pb.Voter && known.Server(s.Id) == nil && s.Id != l.env.ID && test(s.Id) {
			names = append(names, s.Name)
		}
	}
	return names
}

// noteAwaited logs a wait that is longer than an answer takes.
func (l *Life) noteAwaited() {
	names := l.Awaited()
	if l.env.Since(l.bootedAt) < 2*timing.RestartGrace || slices.Equal(names, l.told) {
		return
	}
	l.told = names
	if len(names) > 0 {
		l.env.Note(slog.LevelWarn, "nothing vouches for this disk since the restart, so it waits for a leader or for these servers; "+
			"if they will not return, see `tenure cluster accept-risk`", "servers", names)
	}
}

// MayVoteFor reports whether a candidate, perhaps ourselves, has all that we may have forgotten and could still get back.
func (l *Life) MayVoteFor(end *wire.EntryID) bool {
	if !l.risk.accepted() || l.seated() {
		return true
	}
	return !slices.ContainsFunc(l.peers.All(), func(p *peers.Peer) bool {
		g := p.Gossip
		committed := end.Before(g.GetApplied()) || end.GetIndex() < l.marks[p.ID].GetIndex()
		return committed || l.peers.WorthAwaiting(p.ID) && !l.peers.Removed(p) && !g.GetOutOfReach() && end.Before(g.GetLogEnd()) && !l.abandoned(p, end)
	})
}

// abandoned reports whether a census has shown that a server's log has nothing beyond an end that was ever committed.
// Its own word will do, in gossip or in a census since which its log has not grown. It may have been left out of ours.
func (l *Life) abandoned(p *peers.Peer, end *wire.EntryID) bool {
	shownBy := func(c membership.Census) bool { return c.GetAnswers()[p.ID] != nil && !c.Exceeds(p.ID, end) }
	said := &wire.Census{Answers: map[uint64]*wire.CensusAnswer{p.ID: {End: p.Gossip.LogEnd, Abandoned: p.Gossip.Abandoned}}}
	theirs := membership.Census{Census: p.Gossip.GetCensus()}
	byItsWord := shownBy(membership.Census{Census: said}) || shownBy(theirs) && !theirs.Answers[p.ID].End.Before(p.Gossip.LogEnd)
	return shownBy(l.standing.census) || byItsWord
}

// MayStand reports whether we may vote for ourselves.
func (l *Life) MayStand() bool {
	return l.raft.Counts(l.env.ID) && l.MayVoteFor(l.raft.End()) && !slices.ContainsFunc(l.peers.All(), l.outruns)
}

// Screen reports whether Raft may act on a message without going against something that we may have forgotten.
func (l *Life) Screen(m *raftpb.Message) (safe bool) {
	switch m.GetType() {
	case raftpb.MsgVote:
		return l.MayVoteFor(&wire.EntryID{Index: m.GetIndex(), Term: m.GetLogTerm()})
	case raftpb.MsgVoteResp:
		return m.GetReject() || l.MayStand()
	case raftpb.MsgTimeoutNow:
		return l.MayStand()
	}
	return true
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
	waiting := !l.risk.accepted() && !l.Member() // Perhaps for good, while others have accepted the risk.
	if !waiting && config.Server(l.env.ID).GetRole() == pb.Voter && membership.IsQuorum(config, able) {
		l.risk.electableAt = l.env.Now
	}
	return !l.Applying() || l.disks.Stuck() || l.env.Since(l.risk.electableAt) > timing.RestartGrace
}

// PeerRestarted gives us a while longer to find a majority, which that server may now complete.
func (l *Life) PeerRestarted() { l.risk.electableAt = l.env.Now }
