package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A server that cannot be elected can still pass on the end of its log, to one whose own is a prefix of it.
// That is as if an append from the leader that wrote those entries had been delayed. Nothing is overwritten
// and nothing is acknowledged, so no leader's count of who holds what becomes untrue.

// A few seconds of a busy leader's entries. A disk that had forgotten more would be contradicted by high-water marks.
const maxTailEntries = 4096

// MayExtend reports whether we could give a server whose log ends there the rest of ours.
func (n *nodeLog) MayExtend(end *wire.EntryID) bool {
	return n.log.holds(end) && n.log.last-end.GetIndex() <= maxTailEntries && n.FetchWait() <= timing.Stall
}

// SendTail sends the next entries, if there are any and they are in memory. If not, they will be next time.
func (n *Node) SendTail(to uint64, end *wire.EntryID) {
	if end.Index == n.log.last {
		return
	}
	entries, err := n.log.Entries(end.Index+1, n.log.last+1, maxMessageBytes)
	if err != nil || n.repeatsTail(to, end, SizeOf(entries...)) {
		return
	}
	n.peers.Envelope(to, wire.Entries, SizeOf(entries...)).Tail = wire.RaftOf(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(n.env.ID), To: &to, Term: new(entries[len(entries)-1].GetTerm()),
		Index: &end.Index, LogTerm: &end.Term, Entries: entries,
	})
}

// repeatsTail reports whether the same entries went lately, and are more than a packet. A copy with each round of gossip
// would be queued on a thin link faster than it left, ahead of the next leader's appends.
func (n *Node) repeatsTail(to uint64, end *wire.EntryID, bytes int) bool {
	s, sent := n.streams[to], probe{end.Term, end.Index}
	if bytes > maxRepeatedBytes && sent == s.tail && n.env.Since(s.tailAt) < timing.Stall {
		return true
	}
	s.tail, s.tailAt = sent, n.env.Now
	n.streams[to] = s
	return false
}

// TakeTail adds entries to the very end of our log, while there is no leader to say what belongs there.
func (n *Node) TakeTail(from uint64, sent *wire.Raft) {
	m, status := n.Decode(from, sent), n.Status()
	if m.GetType() != raftpb.MsgApp || status.Lead != raft.None || n.raft.HasReady() {
		return
	}
	if end := n.End(); m.GetIndex() != end.Index || m.GetLogTerm() != end.Term {
		return
	}
	n.Step(&raftpb.Message{
		Type: m.Type, To: m.To, Term: new(max(m.GetTerm(), status.GetTerm())), Index: m.Index, LogTerm: m.LogTerm, Entries: m.Entries,
		Commit: new(n.log.provenBy(m.Entries)), // Without it we could be elected by a configuration that these entries have ended.
	})
}
