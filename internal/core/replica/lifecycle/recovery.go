package lifecycle

import (
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/mono"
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
// Whatever it did help to decide, a majority decided with it. A strict server, which is the default, votes for nobody until it has
// heard from enough others to be sure of that: a leader that a majority has confirmed since, or all the voters (census.go). One
// that is not strict goes by whoever is there, and so loses data if its disk is old and the other holders are away.
// A vote that has decided nothing yet is the concern of consensus.Binding.
//
// The longest log may be a sick leader's, which can pass it to nobody. That leader then steps down, and says what it had
// committed. The rest of its term was acknowledged to no caller, and is not waited for.
type recovery struct {
	// The disk is caught up only by its witness's word, which the others have yet to bear out.
	unchecked bool
	// The run that we go by once they have contradicted that, or have heard another while we ran, which is to be superseded.
	alias      uint64
	superseded bool
	replaced   []uint64 // Other disks' runs that we had heard of before we took part.

	caughtUp  bool
	goal      *wire.EntryID // Where a leader's log ended, after it was confirmed without our old promises.
	bar       *bar          // Nil until a leader or a census has set one.
	committed *wire.EntryID // The newest entry that another server has applied. No honest election lacks it.
	spentTerm uint64        // The last in which we may have voted before the restart.
	// By term, the entry after which its leader says that it committed nothing.
	abandoned map[uint64]*wire.EntryID
}

// needed returns as much of a log as can have been committed, given its end. A later leader may have committed more of
// it. But it did so with an entry of its own term, on a majority of disks, and that sets a higher bar than this log could.
func (r *recovery) needed(end *wire.EntryID) *wire.EntryID {
	if after := r.abandoned[end.GetTerm()]; after != nil && after.Before(end) {
		return r.needed(after)
	}
	return end
}

func (r *recovery) abandon(a *wire.Abandoned) (news bool) {
	if r.abandoned[a.Term] != nil || a.After == nil {
		return false
	}
	if r.abandoned == nil {
		r.abandoned = map[uint64]*wire.EntryID{}
	}
	r.abandoned[a.Term] = a.After
	return true
}

// A bar is the end of a log that has all that we may have acknowledged, and that could ever be committed.
type bar struct {
	end    *wire.EntryID
	holder uint64
}

// lower takes another bar. Each is enough by itself, and a lower one lets more candidates through.
func (r *recovery) lower(b bar) {
	if r.bar == nil || b.end.Before(r.bar.end) {
		r.bar = &b
	}
}

// spend enters a term in which we may have voted.
func (l *Life) spend(term uint64) {
	l.recovery.spentTerm = max(l.recovery.spentTerm, term)
	l.raft.EnterTerm(l.recovery.spentTerm)
}

// recoverFrom takes gossip that was sent after its sender heard of this start.
func (l *Life) recoverFrom(p *peers.Peer) {
	r, g := &l.recovery, p.Gossip
	if r.caughtUp || l.peers.Removed(p) {
		return
	}
	if !l.confirmed(p.ID) {
		l.spend(g.Term)
	}
	if r.committed.Before(g.Applied) {
		r.committed = g.Applied
	}
	for _, a := range g.Abandoned {
		if r.abandon(a) {
			l.peers.GossipNow()
			l.closeCensus()
		}
	}
	// If our own term is later than that leader's, no vote of ours in it can count: a majority has not been there.
	if g.Vouches && r.goal == nil && l.widelyKnown(p.ID) {
		r.goal = g.LogEnd
		l.spend(g.LeaderTerm)
	}
	if r.goal != nil {
		r.lower(bar{r.needed(r.goal), p.ID})
	}
}

// CheckCaughtUp ends the recovery, once our log has all that we could have acknowledged before we started.
func (l *Life) CheckCaughtUp(inOffice bool) {
	r := &l.recovery
	l.led = l.led || l.raft.Role().Leader != raft.None
	if !r.caughtUp && (inOffice || r.goal != nil && !l.raft.End().Before(r.goal)) {
		r.caughtUp = true
		r.goal = l.raft.End()
		l.env.Note(slog.LevelInfo, "caught up", "last", l.raft.Last())
	}
}

// Sure reports whether the disk itself has caught up, so that a witness may vouch for it from now on.
func (l *Life) Sure() bool {
	return l.recovery.caughtUp && (l.raft == nil || !l.raft.SyncedEnd().Before(l.recovery.goal))
}

// MayVoteFor reports whether a candidate, perhaps ourselves, has all that we may have acknowledged.
//
// A server that is not strict waits for one with a longer log only while it is there, and can be elected or else pass its log on to us.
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
	if l.strict {
		return l.recovery.bar != nil && !end.Before(l.recovery.bar.end)
	}
	for id := range l.confirmers {
		if l.awaits(id, end) {
			return false
		}
	}
	return true
}

// awaits reports whether a server is there to give us what a log that ends so may lack.
func (l *Life) awaits(id uint64, end *wire.EntryID) bool {
	g := l.peers.Get(id).Gossip
	return l.peers.Live(id) && g != nil && !g.OutOfReach && l.holdsMore(id, end)
}

func (l *Life) holdsMore(id uint64, end *wire.EntryID) bool {
	g := l.peers.Get(id).Gossip
	return end.Before(l.recovery.needed(l.confirmers[id].end)) && (g == nil || end.Before(l.recovery.needed(g.LogEnd)))
}

// awaitedTerm is the term of the entry for want of which we cannot stand, as far as a server may be the cause, or zero.
func (l *Life) awaitedTerm(id uint64) uint64 {
	switch r, end := &l.recovery, l.raft.End(); {
	case r.caughtUp:
	case l.strict && r.bar != nil && end.Before(r.bar.end):
		return r.bar.end.GetTerm()
	case !l.strict && l.confirmed(id) && l.awaits(id, end):
		return l.confirmers[id].end.GetTerm()
	}
	return 0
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

// TakeTail takes entries from a server with a longer log. One that was witnessed takes them too until it has had a leader, so
// that it is not left behind beside a server that cannot be elected.
func (l *Life) TakeTail(from uint64, encoded []byte) {
	if l.Member() && (!l.recovery.caughtUp || !l.led) {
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
	switch m.GetType() {
	case raftpb.MsgVote:
		if m.GetTerm() <= l.recovery.spentTerm && l.Vote() != m.GetFrom() {
			return false
		}
		return l.MayVoteFor(&wire.EntryID{Index: m.GetIndex(), Term: m.GetLogTerm()})
	case raftpb.MsgVoteResp:
		return m.GetReject() || l.MayStand()
	case raftpb.MsgTimeoutNow:
		return l.MayStand()
	case raftpb.MsgHeartbeat:
		if !l.recovery.caughtUp {
			m.Commit = nil // It goes by what we have acknowledged, and we may now hold other entries there.
		}
	}
	return true
}
