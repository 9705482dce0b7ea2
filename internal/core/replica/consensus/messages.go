package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const (
	// Raft sends an empty append for every commit, and for every ReadIndex that ends while entries are in
	// flight. Heartbeats carry the commit index too, so those that closely follow another are dropped.
	needlessAppendGap = 10 * time.Millisecond
	// A repeated probe keeps its entries, which saves a round trip, only if they fit in a packet.
	maxRepeatedBytes = 1 << 10
)

// Decode returns nil for what no replica sends, some of which would panic the library.
func (n *Node) Decode(from uint64, sent *wire.Raft) *raftpb.Message {
	m := sent.Message()
	if m.GetFrom() != from || m.GetTo() != n.env.ID || !n.wellFormed(m) {
		return nil
	}
	return m
}

func (n *Node) wellFormed(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgApp:
		for i, e := range m.Entries {
			if e.GetIndex() != m.GetIndex()+1+uint64(i) {
				return false
			}
		}
	case raftpb.MsgHeartbeatResp:
		if len(m.Context) > 0 && pollIn(m) == 0 && !n.answersReadIndex(m) {
			return false
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow, raftpb.MsgVote, raftpb.MsgVoteResp:
	default:
		return false
	}
	return m.GetTerm() != 0
}

func (n *Node) answersReadIndex(m *raftpb.Message) bool {
	return len(m.Context) == 8 && (!n.Leads() || binary.LittleEndian.Uint64(m.Context) <= n.readIndexes)
}

// AcknowledgesUnsent reports whether a message tells this leader of entries that it does not have.
func (n *Node) AcknowledgesUnsent(m *raftpb.Message) bool {
	return acknowledges(m) && m.GetIndex() > n.log.last && n.Leads() && m.GetTerm() == n.role.Term
}

// Takes reports whether Raft can be given a message. If not it is treated as lost, which is always safe.
func (n *Node) Takes(m *raftpb.Message) bool {
	misdirected := n.votesForAnotherLog(m) || n.votesForAnotherReplica(m)
	return !n.AcknowledgesUnsent(m) && !misdirected && !n.acknowledgesOther(m) && (m.GetType() != raftpb.MsgApp || len(m.Entries) == 0 || !n.Backlogged())
}

// acknowledgesOther reports whether a follower has another entry than ours at the index that it acknowledges. The library answers
// any append from before its commit index with that index, and compares nothing. A leader that lacked those entries would take
// that for a match, commit its own on the strength of it, and then have the follower quarantined for not holding them.
func (n *nodeLog) acknowledgesOther(m *raftpb.Message) bool {
	if !acknowledges(m) || m.GetLogTerm() == 0 {
		return false
	}
	ours, err := n.log.Term(m.GetIndex())
	return err == nil && ours != m.GetLogTerm()
}

func acknowledges(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }

// Backlogged reports whether the tail is full, and will shrink by itself. One that is only waiting to
// commit must go on taking entries, or it could neither commit nor be replaced.
func (n *Node) Backlogged() bool {
	return n.log.tailBytes > maxTailBytes && (len(n.appends) > 0 || n.applied < n.log.hard.GetCommit())
}

func (n *Node) Step(m *raftpb.Message) {
	if pollIn(m) != 0 {
		n.countPoll(m)
		return
	}
	_ = n.raft.Step(m) // It fails only for a response from a server that is no longer a member.
}

// FromLeader reports whether a message that Raft has been given came from the leader that we follow.
func (n *Node) FromLeader(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp && m.GetType() != raftpb.MsgHeartbeat {
		return false
	}
	status := n.Status()
	return status.Lead == m.GetFrom() && status.GetTerm() == m.GetTerm()
}

func (n *Node) deliver(messages ...*raftpb.Message) {
	for _, m := range messages {
		switch m.GetTo() {
		case raft.None: // See hearNobody.
		case n.env.ID:
			n.Step(m)
		default:
			n.send(m)
		}
	}
}

func (n *Node) send(m *raftpb.Message) {
	lane := wire.Control
	switch t := m.GetType(); {
	case t == raftpb.MsgApp:
		if !n.thin(m) {
			return
		}
		lane = wire.Entries
	case acknowledges(m):
		m.LogTerm = new(n.log.idAt(m.GetIndex()).Term) // The library reads this only in a rejection.
	case grantsVote(m):
		m.Index, m.LogTerm = new(n.log.last), new(n.End().Term) // See votesForAnotherLog.
		m.Context = binary.LittleEndian.AppendUint64(nil, n.streams[m.GetTo()].asker)
	case t == raftpb.MsgVote && m.GetTerm() == n.role.Term:
		if !slices.Contains(n.ballots, m) {
			n.ballots = append(n.ballots, m)
		}
	}
	if !n.nameRun(m) {
		return
	}
	e := n.peers.Envelope(m.GetTo(), lane, SizeOf(m.Entries...))
	e.Raft = append(e.Raft, wire.RaftOf(m))
}

// A stream is what has lately been appended to one follower.
type stream struct {
	sentAt mono.Instant
	commit uint64       // That the last append told of.
	probed probe        // The last append with entries, if that was a probe.
	tail   probe        // The last that SendTail sent...
	tailAt mono.Instant // ...and when.
	asker  uint64       // The replica of that server that last asked for our vote.
}

// A probe is enough of an append to know a repeat of it.
type probe struct{ term, after uint64 }

// thin takes what is needless out of an append, and reports whether the rest is worth sending.
//
// Raft probes a follower again, with a full message, for every heartbeat answered. On a slow link those
// copies would be queued far faster than they left, and nothing would commit until the last had gone. If
// the first was lost, an empty one does as well to draw an answer.
func (n *Node) thin(m *raftpb.Message) bool {
	s := n.streams[m.GetTo()]
	switch sent := (probe{m.GetTerm(), m.GetIndex()}); {
	case len(m.Entries) > 0 && n.Progress(m.GetTo()).State != tracker.StateProbe:
		s.probed = probe{}
	case len(m.Entries) > 0 && sent != s.probed:
		s.probed = sent
	case len(m.Entries) == 0 && m.GetCommit() > s.commit && m.GetCommit() == n.announced && n.announced == n.log.last:
	case n.env.Since(s.sentAt) < needlessAppendGap:
		return false
	case SizeOf(m.Entries...) > maxRepeatedBytes:
		m.Entries = nil
	}
	s.sentAt, s.commit = n.env.Now, m.GetCommit()
	n.streams[m.GetTo()] = s
	return true
}

// Forget drops what is kept about a server that has gone.
func (n *Node) Forget(id uint64) { delete(n.streams, id) }
