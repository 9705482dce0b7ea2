package replica

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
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
type recovery struct {
	caughtUp  bool
	goal      *wire.EntryID // Where a leader's log ended, after it was confirmed without our old promises.
	spentTerm uint64        // The last in which we may have voted before the restart.
}

// recoverFrom takes gossip that was sent after its sender heard of this start.
func (r *Replica) recoverFrom(p *peer, first bool) {
	g := p.gossip
	if r.caughtUp || r.removed(p) {
		return
	}
	if first {
		r.spentTerm = max(r.spentTerm, g.Term)
	}
	if r.spentTerm > r.raft.BasicStatus().GetTerm() {
		_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(r.id), Term: new(r.spentTerm)})
	}
	if g.Vouches && g.LeaderTerm >= r.raft.BasicStatus().GetTerm() && r.goal == nil {
		r.goal = g.LogEnd
	}
}

func (r *Replica) checkCaughtUp() {
	if !r.caughtUp && (r.lead.inOffice() || r.goal != nil && !r.log.end().Before(r.goal)) {
		r.caughtUp = true
		r.note(slog.LevelInfo, "caught up", "last", r.log.last)
	}
}

// CaughtUp reports whether this server's log has all that it could have acknowledged before it started.
func (r *Replica) CaughtUp() bool { return r.caughtUp }

// mayVoteFor reports whether a candidate, perhaps ourselves, has all that we may have acknowledged.
//
// An honest majority must serve, so a server with a longer log is waited for only while it is there and
// could be elected. A strict server also needs the word of enough others to meet every majority.
func (r *Replica) mayVoteFor(end *wire.EntryID) bool {
	if r.caughtUp {
		return true
	}
	for _, p := range r.peers {
		knownCommitted := p.testimony.GetIndex()
		awaited := p.confirms && r.live(p.id) && p.gossip != nil && !p.gossip.Unelectable
		if end.Index < knownCommitted || awaited && end.Before(p.gossip.LogEnd) {
			return false
		}
	}
	noLonger := func(id uint64) bool {
		p := r.peer(id)
		return id != r.id && p.confirms && p.gossip != nil && !end.Before(p.gossip.LogEnd)
	}
	return !r.opts.Strict || slices.ContainsFunc(r.configurations(), func(c *pb.Configuration) bool { return membership.MeetEveryMajority(c, noLonger) })
}

// vote is the server that has our vote in this term. If that may have been cast and forgotten, nobody
// else can have it.
func (r *Replica) vote() uint64 {
	hard := r.raft.BasicStatus().HardState
	if hard.GetVote() == raft.None && hard.GetTerm() <= r.spentTerm {
		return r.id
	}
	return hard.GetVote()
}

// mightBreakPromise reports whether acting on a message could go against something that we have forgotten.
func (r *Replica) mightBreakPromise(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgVote:
		if m.GetTerm() <= r.spentTerm && r.vote() != m.GetFrom() {
			return true
		}
		fallthrough
	case raftpb.MsgPreVote:
		return !r.mayVoteFor(&wire.EntryID{Index: m.GetIndex(), Term: m.GetLogTerm()})
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		return !m.GetReject() && !r.mayVoteFor(r.log.end())
	case raftpb.MsgTimeoutNow:
		return !r.mayVoteFor(r.log.end())
	}
	return false
}
