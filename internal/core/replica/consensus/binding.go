package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/membership"
)

// A restarted server learns what terms it may have voted in from servers that meet every majority (see package
// lifecycle). They could not tell it of a term that only a frozen candidate has reached, and that candidate could
// later complete a majority with the forgotten vote. A majority that is gathered over time may never have existed. So:
//
//	votes count only once a majority is known to have held them at one moment.
//
// With three voters the candidate and one voter are that majority. With more, the candidate asks again whenever a vote
// comes that may complete one. Those that had voted before a round began, and vote in it without having restarted, all
// held the vote when it began. That costs a round trip, and no sync.
//
// A request or a vote that may count has its round in the field Vote, which the library ignores in those messages.
type binding struct {
	term  uint64 // Our latest as a candidate...
	round uint64
	votes map[uint64]*vote // ...and the servers that have voted for us in it.

	askedBy    Role // The last candidate to have sent us a round's request, and its term.
	askedRound uint64
}

// A vote was held by one replica from before the round first began until after the round last did.
type vote struct {
	message     *raftpb.Message
	boot        uint64
	first, last uint64
}

// Binding reports whether a vote may count, or a request is for one that may.
func Binding(m *raftpb.Message) bool { return m.GetVote() != 0 }

func grantsVote(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgVoteResp && !m.GetReject() }

// counts takes a message for Raft, and reports whether to pass it on now.
func (n *Node) counts(m *raftpb.Message) bool {
	switch {
	case m.GetType() == raftpb.MsgVote && Binding(m):
		n.binding.askedBy = Role{Leader: m.GetFrom(), Term: m.GetTerm()}
		n.binding.askedRound = m.GetVote()
	case grantsVote(m) && m.GetFrom() != n.env.ID:
		if status := n.Status(); status.RaftState == raft.StateCandidate && m.GetTerm() == status.GetTerm() {
			n.noteVote(m)
			n.countVotes(m.GetFrom())
		}
		return false
	}
	return true
}

// candidacy returns what we have gathered in a term.
func (n *Node) candidacy(term uint64) *binding {
	b := &n.binding
	if b.term != term {
		b.term = term
		b.round = 1
		b.votes = map[uint64]*vote{}
	}
	return b
}

func (n *Node) noteVote(m *raftpb.Message) {
	b, boot := n.candidacy(m.GetTerm()), n.peers.Get(m.GetFrom()).Boot
	if v := b.votes[m.GetFrom()]; v != nil && v.boot == boot {
		v.last = max(v.last, m.GetVote())
		return
	}
	b.round++
	b.votes[m.GetFrom()] = &vote{message: m, boot: boot, first: b.round, last: min(m.GetVote(), b.round-1)}
	if n.wouldBind(raft.None, b.term) && !n.decidesWith(m.GetFrom()) {
		n.RepeatBallots()
	}
}

// countVotes gives the library the votes of a majority that has held them together, if one with that voter has.
func (n *Node) countVotes(voter uint64) {
	votes := n.binding.votes
	heldTogether := func(id uint64) bool {
		v, round := votes[id], votes[voter].last
		return id == n.env.ID || v != nil && v.first <= round && round <= v.last
	}
	switch {
	case n.decidesWith(voter):
		_ = n.raft.Step(votes[voter].message)
	case membership.IsQuorum(n.peers.Applied(), heldTogether):
		for _, id := range slices.Sorted(maps.Keys(votes)) {
			if heldTogether(id) {
				_ = n.raft.Step(votes[id].message)
			}
		}
	}
}

// decidesWith reports whether one voter and we are a majority. We have held our own vote since before we asked for theirs.
func (n *Node) decidesWith(voter uint64) bool {
	return membership.IsQuorum(n.peers.Applied(), func(id uint64) bool { return id == n.env.ID || id == voter })
}

// wouldBind reports whether a server's vote for us would be one of a majority.
func (n *Node) wouldBind(voter, term uint64) bool {
	votes := n.candidacy(term).votes
	return membership.IsQuorum(n.peers.Applied(), func(id uint64) bool { return votes[id] != nil || id == n.env.ID || id == voter })
}

// markBinding takes a message that is about to be sent.
func (n *Node) markBinding(m *raftpb.Message) {
	switch {
	case m.GetType() == raftpb.MsgVote && m.GetTerm() == n.Status().GetTerm() && n.wouldBind(m.GetTo(), m.GetTerm()):
		m.Vote = new(n.binding.round)
	case grantsVote(m) && n.binding.askedBy == Role{Leader: m.GetTo(), Term: m.GetTerm()}:
		m.Vote = new(n.binding.askedRound)
	}
}
