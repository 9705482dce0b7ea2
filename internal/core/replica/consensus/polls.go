package consensus

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
)

// A poll is the half of a ReadIndex that asks a majority whether we still lead. The library does neither half before
// the term's first commit, because the other, the commit index, is not known until then.
//
// A poll is a heartbeat with a context of our own, which a follower returns at once if it has seen no later term. It needs the
// same majorities as a commit would. So it meets those of whoever is the first to commit after us.
type polls struct {
	begun    uint64
	answered map[uint64]uint64 // The latest by each server, which stands for all before it.
}

const pollMark = "poll" // With it, a context is longer than any of the library's.

// Poll begins one, and returns its number.
func (n *Node) Poll() uint64 {
	if n.polls.begun == 0 {
		n.polls.answered = map[uint64]uint64{}
	}
	n.polls.begun++
	n.polls.answered[n.env.ID] = n.polls.begun
	context := binary.BigEndian.AppendUint64([]byte(pollMark), n.polls.begun)
	for _, s := range n.peers.Applied().Servers {
		if s.Role == pb.Voter && s.Id != n.env.ID {
			n.send(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(n.env.ID), To: new(s.Id), Term: new(n.role.Term), Context: context})
		}
	}
	return n.polls.begun
}

// Polled reports whether a majority has confirmed that we led when a poll began.
func (n *Node) Polled(number uint64) bool {
	return membership.IsQuorum(n.peers.Applied(), func(id uint64) bool { return n.polls.answered[id] >= number })
}

// ConfirmedByRelay reports whether a relay's calls need no ReadIndex round. To relay a call to a term's leader is to say that one was still in that
// term after the call was sent, which is all that an answer to a heartbeat says. So if the relay's run has its seat, and makes a
// majority with ours, no later leader had been elected by then. Among three voters that is so of either follower.
func (n *Node) ConfirmedByRelay(relay, run uint64) bool {
	return run == n.Seat(relay) && n.Counts(n.env.ID) &&
		membership.IsQuorum(n.peers.Applied(), func(id uint64) bool { return id == relay || id == n.env.ID })
}

// pollIn returns the number of the poll that a message answers, or zero.
func pollIn(m *raftpb.Message) uint64 {
	number, marked := bytes.CutPrefix(m.Context, []byte(pollMark))
	if m.GetType() != raftpb.MsgHeartbeatResp || !marked || len(number) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(number)
}

func (n *Node) countPoll(m *raftpb.Message) {
	if number := pollIn(m); m.GetTerm() == n.role.Term && number <= n.polls.begun {
		n.polls.answered[m.GetFrom()] = max(n.polls.answered[m.GetFrom()], number)
	}
}
