package lifecycle

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A disk can forget its last writes, and the evidence against it is always a little older than they are. So
// a restarted server is never sure of its own disk, even when nobody contradicts it. Until it has caught up
// with a leader it behaves as if it had acknowledged whatever the others hold:
//
//   - it enters the latest term that any of them has reached, and casts no new vote in that one;
//   - it votes for no candidate whose log ends before one of theirs.
//
// Whatever it did help to decide, a majority decided with it. So if any of those is present, nothing is lost.
// A vote or an acknowledgement that has decided nothing yet is the concern of consensus.Binding and of cleared.
type recovery struct {
	caughtUp  bool
	goal      *wire.EntryID // Where a leader's log ended, after it was confirmed without our old promises.
	committed *wire.EntryID // The newest entry that another server has applied. No honest election lacks it.
	spentTerm uint64        // The last in which we may have voted before the restart.
}

// recoverFrom takes gossip that was sent after its sender heard of this start.
func (l *Life) recoverFrom(p *peers.Peer) {
	r, g := &l.recovery, p.Gossip
	if r.caughtUp || l.peers.Removed(p) {
		return
	}
	if !l.confirmed(p.ID) {
		r.spentTerm = max(r.spentTerm, g.Term)
	}
	if r.committed.Before(g.Applied) {
		r.committed = g.Applied
	}
	l.raft.EnterTerm(r.spentTerm)
	if g.Vouches && g.LeaderTerm >= l.raft.Status().GetTerm() && r.goal == nil {
		r.goal = g.LogEnd
	}
}

// CheckCaughtUp ends the recovery, once our log has all that we could have acknowledged before we started.
func (l *Life) CheckCaughtUp(inOffice bool) {
	r := &l.recovery
	if !r.caughtUp && (inOffice || r.goal != nil && !l.raft.End().Before(r.goal)) {
		r.caughtUp = true
		l.env.Note(slog.LevelInfo, "caught up", "last", l.raft.Last())
	}
}

// MayVoteFor reports whether a candidate, perhaps ourselves, has all that we may have acknowledged.
//
// An honest majority must serve, so a server with a longer log is waited for only while it is there, and
// can be elected or else pass its log on to us. A strict server also needs the word of enough others to meet every majority.
func (l *Life) MayVoteFor(end *wire.EntryID) bool {
	if l.recovery.caughtUp {
		return true
	}
	if end.Before(l.recovery.committed) {
		return false
	}
	for _, committed := range l.marks {
		if end.Index < committed.Index {
			return false
		}
	}
	for id := range l.confirmers {
		if l.Awaits(id, end) {
			return false
		}
	}
	return l.cleared(end, 0)
}

// cleared reports whether a strict server has the word of others that a log which ends so lacks nothing that its
// forgotten acknowledgements could commit. That of all the voters is enough. Otherwise one that is away may be a
// leader with our acknowledgement in hand, which can still make a majority of servers that lack the entry now. So
// servers that meet every majority must have stored the candidate's term, and can take nothing more from that leader.
//
// They learn the term from the first round of votes, which binds nobody, and for which it is given as zero.
func (l *Life) cleared(end *wire.EntryID, term uint64) bool {
	if !l.strict || l.recovery.caughtUp {
		return true
	}
	mayHoldMore := func(s *pb.Server) bool {
		return s.Role == pb.Voter && s.Id != l.env.ID && (!l.confirmed(s.Id) || l.holdsMore(s.Id, end))
	}
	fenced := func(id uint64) bool {
		g := l.peers.Get(id).Gossip
		there := l.confirmed(id) && l.peers.Live(id) && g.GetStage() == pb.Description_MEMBER
		return there && g.Own.GetTerm() >= term && !end.Before(g.LogEnd)
	}
	enough := func(c *pb.Configuration) bool {
		return !slices.ContainsFunc(c.Servers, mayHoldMore) || membership.MeetEveryMajority(c, fenced)
	}
	return enough(l.peers.Applied()) || enough(l.peers.Known())
}

// Awaits reports whether a server is there to give us what a log that ends so may lack.
func (l *Life) Awaits(id uint64, end *wire.EntryID) bool {
	g := l.peers.Get(id).Gossip
	return !l.recovery.caughtUp && l.confirmed(id) && l.peers.Live(id) && g != nil && !g.OutOfReach && l.holdsMore(id, end)
}

func (l *Life) holdsMore(id uint64, end *wire.EntryID) bool {
	g := l.peers.Get(id).Gossip
	return end.Before(l.confirmers[id].end) && (g == nil || end.Before(g.LogEnd))
}

// A confirmation is another server's word that it has nothing against our disk.
type confirmation struct {
	first mono.Instant
	// Where its log ended about then. What it has been sent since, we cannot have acknowledged before we started.
	end *wire.EntryID
}

func (l *Life) confirmed(id uint64) bool { return l.confirmers[id] != nil }

func (l *Life) confirm(p *peers.Peer) {
	if !l.confirmed(p.ID) {
		l.confirmers[p.ID] = &confirmation{first: l.env.Now}
	}
	// What we did acknowledge may still be on its way there.
	if c := l.confirmers[p.ID]; l.env.Since(c.first) < timing.RestartGrace && c.end.Before(p.Gossip.LogEnd) {
		c.end = p.Gossip.LogEnd
	}
}

// TakeTail takes entries from such a server.
func (l *Life) TakeTail(from uint64, encoded []byte) {
	if l.Member() && !l.recovery.caughtUp {
		l.raft.TakeTail(from, encoded)
	}
}

// MayStand reports whether we may vote for ourselves.
func (l *Life) MayStand() bool { return l.MayVoteFor(l.raft.End()) }

// Vote is the server that has our vote in this term. If that may have been cast and forgotten, nobody
// else can have it.
func (l *Life) Vote() uint64 {
	hard := l.raft.Status().HardState
	if hard.GetVote() == raft.None && hard.GetTerm() <= l.recovery.spentTerm {
		return l.env.ID
	}
	return hard.GetVote()
}

// Screen reports whether Raft may act on a message without going against something that we have forgotten.
// It may take out the part that would.
func (l *Life) Screen(m *raftpb.Message) (safe bool) {
	mayBind := func(end *wire.EntryID) bool { return !consensus.Binding(m) || l.cleared(end, m.GetTerm()) }
	switch m.GetType() {
	case raftpb.MsgVote:
		if m.GetTerm() <= l.recovery.spentTerm && l.Vote() != m.GetFrom() {
			return false
		}
		end := &wire.EntryID{Index: m.GetIndex(), Term: m.GetLogTerm()}
		return l.MayVoteFor(end) && mayBind(end)
	case raftpb.MsgVoteResp:
		return m.GetReject() || l.MayStand() && mayBind(l.raft.End())
	case raftpb.MsgTimeoutNow:
		return l.MayStand()
	case raftpb.MsgHeartbeat:
		if !l.recovery.caughtUp {
			m.Commit = nil // It goes by what we have acknowledged, and we may now hold other entries there.
		}
	}
	return true
}
