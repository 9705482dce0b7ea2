package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

// The library counts by servers' ids, and must count only the runs that have their seats (membership/seats.go). So each message names
// the voter's run: a request the run that its sender counts, and a response the run that gives it. A message that names another is
// dropped. The name is in the field Vote, which the library ignores in all that servers send each other.

// Seat returns the run that counts for a server.
func (n *Node) Seat(id uint64) uint64 {
	if n.ByCensus() && n.vouched[id] {
		return n.census.VouchedSeat(n.Outlook(), id)
	}
	if n.ByCensus() {
		return n.census.Seat(n.Outlook(), id)
	}
	return n.Outlook().Seat(id)
}

// Counts reports whether that is the run in which the server was last heard.
func (n *Node) Counts(id uint64) bool {
	run, heard := n.peers.Run(id)
	return heard && run == n.Seat(id)
}

// ByCensus reports whether the seats are those of a census, and have yet to be applied from the log.
func (n *Node) ByCensus() bool { return !n.census.Over(n.peers.Members()) }

// Ended reports whether a run has answered the last census that closed here.
func (n *Node) Ended(id, run uint64) bool {
	return n.census.GetAnswers()[id] != nil && n.census.Asked[id] == run
}

// CountBy takes a census that has closed, and takes it again as further answers come.
func (n *Node) CountBy(census membership.Census, vouched map[uint64]bool) {
	if n.census.Census == nil {
		n.EnterTerm(census.LatestTerm())
	}
	n.census = census
	n.vouched = vouched
}

// Resign gives up whatever was won in a run that is ending: a leader's office, a candidate's votes, and a census.
func (n *Node) Resign() {
	n.census = membership.Census{}
	switch status := n.Status(); status.RaftState {
	case raft.StateLeader:
		n.StepDown()
	case raft.StateCandidate:
		n.hearNobody(status.GetTerm(), 0)
	default:
		n.ForgetLeader()
	}
}

// nameRun reports false if there is no run to send the message to.
func (n *Node) nameRun(m *raftpb.Message) bool {
	run := n.env.Run
	if !raft.IsResponseMsg(m.GetType()) {
		run = n.Seat(m.GetTo())
	}
	if m.Vote = nil; run != membership.FirstRun {
		m.Vote = new(run)
	}
	return run != membership.NoRun && run != membership.Vacant
}

// OfTheRightRun reports whether a request is meant for our run, or a response is from one that counts to one that does.
// A request may come from any run, since its sender may know of seats that we do not.
func (n *Node) OfTheRightRun(m *raftpb.Message) bool {
	if raft.IsResponseMsg(m.GetType()) {
		return m.GetVote() == n.Seat(m.GetFrom()) && n.Counts(n.env.ID)
	}
	return m.GetVote() == n.env.Run
}

// votesForAnotherLog reports whether a vote cannot have been meant for our log. A voter knows its candidate only by id, and another
// run of ours may have asked it in this same term.
func (n *Node) votesForAnotherLog(m *raftpb.Message) bool {
	return grantsVote(m) && n.End().Before(&wire.EntryID{Index: m.GetIndex(), Term: m.GetLogTerm()})
}

// AskedBy notes which replica has sent a message. A vote names the one that last asked for it, in the field Context, which the library ignores there.
func (n *Node) AskedBy(boot uint64, m *raftpb.Message) {
	if m.GetType() == raftpb.MsgVote {
		s := n.streams[m.GetFrom()]
		s.asker = boot
		n.streams[m.GetFrom()] = s
	}
}

// votesForAnotherReplica keeps a delayed vote from electing a copy of the server that it has elected already, in the same term. A commit
// hint can give that copy its seat, and tells it nothing of the terms that have passed.
func (n *Node) votesForAnotherReplica(m *raftpb.Message) bool {
	return grantsVote(m) && (len(m.Context) != 8 || binary.LittleEndian.Uint64(m.Context) != n.env.Boot)
}

func grantsVote(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgVoteResp && !m.GetReject() }

// forgetProgress has a leader start afresh with each run that has just been seated, which may hold less than the one before.
// The library can do that only by way of a smaller configuration. That commits nothing, since nothing follows a SEAT until it is applied.
//
// A leader that a census elected has dealt with no other runs. While the configuration is joint there is no smaller one, and only a new term will do.
func (n *Node) forgetProgress(before membership.State) {
	now := n.peers.Members()
	if !n.Leads() || !n.census.Over(before) || now.Seated == before.Seated {
		return
	}
	if now.Config().Joint {
		if now.Seated.GetTerm() == n.role.Term { // Or we have counted neither run since we were elected.
			n.StepDown()
		}
		return
	}
	for _, s := range now.Config().Servers {
		if before.Seat(s.Id) != now.Seat(s.Id) {
			n.change(membership.Readmit(s))
			n.Forget(s.Id)
		}
	}
}
