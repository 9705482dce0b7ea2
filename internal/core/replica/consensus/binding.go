package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/membership"
)

// A restarted server learns what terms it may have voted in from servers that meet every majority (see package
// lifecycle). They could not tell it of a term that only a frozen candidate has reached, and that candidate could
// later complete a majority with the forgotten vote. So a vote counts only if it is binding:
//
//	when it was sent, the voter and the servers that had already stored the term made a majority.
//
// With three voters that is true of every vote. With more, the first round of votes only shows who has stored the term.
// Once a majority has, the candidate asks again. That costs a round trip, and no sync.
//
// A binding request or vote names the candidate in the field Vote, which the library ignores in those messages.
type binding struct {
	term   uint64          // Our latest as a candidate...
	stored map[uint64]bool // ...and the servers that have voted for us in it.

	askedBy Role // The last candidate to have sent us a binding request, and its term.
}

// Binding reports whether a vote counts, or a request is for one that will.
func Binding(m *raftpb.Message) bool { return m.GetVote() != raft.None }

func grantsVote(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgVoteResp && !m.GetReject() }

// counts takes a message for Raft, and reports whether to pass it on.
func (n *Node) counts(m *raftpb.Message) bool {
	switch {
	case m.GetType() == raftpb.MsgVote && Binding(m):
		n.binding.askedBy = Role{Leader: m.GetFrom(), Term: m.GetTerm()}
	case grantsVote(m) && m.GetFrom() != n.env.ID:
		n.noteStored(m.GetFrom(), m.GetTerm())
		return Binding(m)
	}
	return true
}

// noteStored takes another server's vote, and begins the second round if that makes a majority.
func (n *Node) noteStored(voter, term uint64) {
	if status := n.Status(); status.RaftState != raft.StateCandidate || term != status.GetTerm() {
		return
	}
	if n.binding.term != term {
		n.binding.term = term
		n.binding.stored = map[uint64]bool{}
	}
	n.binding.stored[voter] = true
	if !n.wouldBind(raft.None, term) {
		return
	}
	for _, ballot := range n.ballots {
		if !Binding(ballot) {
			n.deliver(ballot)
		}
	}
}

// wouldBind reports whether a server's vote for us would be binding. We ask for none before we have stored the term.
func (n *Node) wouldBind(voter, term uint64) bool {
	return membership.IsQuorum(n.peers.Applied(), func(id uint64) bool {
		stored := n.binding.term == term && n.binding.stored[id]
		return stored || id == n.env.ID || id == voter
	})
}

// markBinding takes a message that is about to be sent.
func (n *Node) markBinding(m *raftpb.Message) {
	switch {
	case m.GetType() == raftpb.MsgVote && n.wouldBind(m.GetTo(), m.GetTerm()):
		m.Vote = new(n.env.ID)
	case grantsVote(m) && n.binding.askedBy == Role{Leader: m.GetTo(), Term: m.GetTerm()}:
		m.Vote = new(m.GetTo())
	}
}
