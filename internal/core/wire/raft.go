package wire

import "go.etcd.io/raft/v3/raftpb"

// RaftOf shares the data of a message's entries, so the loop neither copies nor encodes those for each follower.
func RaftOf(m *raftpb.Message) *Raft {
	r := &Raft{
		Type: int32(m.GetType()), To: m.GetTo(), From: m.GetFrom(), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
		Commit: m.GetCommit(), Vote: m.GetVote(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context,
	}
	entries := make([]RaftEntry, len(m.Entries))
	r.Entries = make([]*RaftEntry, len(entries))
	for i, e := range m.Entries {
		entries[i] = RaftEntry{Term: e.GetTerm(), Index: e.GetIndex(), Type: int32(e.GetType()), Data: e.GetData()}
		r.Entries[i] = &entries[i]
	}
	return r
}

// Message shares all that it can with r.
func (r *Raft) Message() *raftpb.Message {
	m := &raftpb.Message{
		Type: (*raftpb.MessageType)(&r.Type), To: &r.To, From: &r.From, Term: &r.Term, LogTerm: &r.LogTerm, Index: &r.Index,
		Commit: &r.Commit, Vote: &r.Vote, Reject: &r.Reject, RejectHint: &r.RejectHint, Context: r.Context,
	}
	for _, e := range r.Entries {
		m.Entries = append(m.Entries, &raftpb.Entry{Term: &e.Term, Index: &e.Index, Type: (*raftpb.EntryType)(&e.Type), Data: e.Data})
	}
	return m
}
