package lifecycle

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/wire"
)

func (l *Life) raiseMark(id uint64, held *wire.HighWater) {
	seated := held.GetSeated() > l.marks[id].GetSeated()
	l.marks[id] = membership.Merge(l.marks[id], held)
	if seated { // This server may be the next to move, and its disk is then the only one left that can show the other to be old.
		l.save()
	}
}

// NoteSynced takes what a Raft message proves about its sender's disk. These are sent only after a sync.
func (l *Life) NoteSynced(m *raftpb.Message) {
	switch t := m.GetType(); {
	case t == raftpb.MsgVote, t == raftpb.MsgVoteResp && !m.GetReject():
		l.raiseMark(m.GetFrom(), &wire.HighWater{Term: m.GetTerm(), Voted: true})
	case t == raftpb.MsgAppResp && m.GetTerm() > l.marks[m.GetFrom()].GetTerm():
		l.raiseMark(m.GetFrom(), &wire.HighWater{Term: m.GetTerm()})
	}
}

// forgotten says what another server's gossip shows our disk to have lost, or returns "".
func (l *lifeStage) forgotten(g *wire.Gossip) string {
	holds := &wire.HighWater{}
	var term uint64
	if l.raft != nil {
		// A term that we have only just heard of must not hide one that the disk has lost.
		synced := l.raft.Synced()
		holds = &wire.HighWater{Term: synced.GetTerm(), Voted: synced.GetVote() != raft.None, Index: l.raft.Last()}
		term = l.raft.Status().GetTerm()
	}
	// Only a later leader could have cut what this one has seen acknowledged.
	if m := g.Matched; g.HeardBoot == l.env.Boot && g.LeaderTerm >= term && l.lacks(m) {
		return fmt.Sprintf("it had acknowledged entry %d of term %d, which its log now lacks", m.Index, m.Term)
	}
	return membership.Forgotten(holds, g.Yours)
}

// lacks takes an entry whose term is zero if the sender no longer knows it.
func (l *lifeStage) lacks(id *wire.EntryID) bool {
	if l.raft == nil {
		return id.GetIndex() > 0
	}
	return id.GetIndex() > l.raft.Last() || id.GetTerm() != 0 && id.Index > l.raft.Base() && !l.raft.Holds(id)
}

// Examine looks for the same in a Raft message, because a machine resumed from a memory image never restarts,
// and the message may come before any gossip.
func (l *lifeStage) Examine(m *raftpb.Message, inOffice bool) {
	switch last := l.raft.Last(); {
	case m.GetType() == raftpb.MsgHeartbeat && m.GetCommit() > last && m.GetTerm() >= l.raft.Status().GetTerm():
		l.quarantine(m.GetFrom(), fmt.Sprintf("it had acknowledged entry %d, and its log now ends at %d", m.GetCommit(), last))
	// Before it is in office a leader may lack entries that a later one has committed, and a follower that
	// has heard of them in a hint answers with its commit index.
	case l.raft.AcknowledgesUnsent(m) && inOffice:
		l.quarantine(m.GetFrom(), fmt.Sprintf("it had sent entry %d, and its log now ends at %d", m.GetIndex(), last))
	}
}

// AtOwnAddress finds out an image of a server that is still running. The stage never goes back, so that answer was not ours.
func (l *lifeStage) AtOwnAddress(found *pb.Description) {
	if l.stage == pb.Description_VERIFYING && found.GetStage() == pb.Description_MEMBER && found.Server.GetId() == l.env.ID {
		l.quarantine(l.env.ID, "this is a copy of its disk, since it is serving under the same id")
	}
}

// Evidence is in the reason for which a server gives up data that is not damaged, but has been shown to be old.
const Evidence = "has evidence that"

func (l *lifeStage) quarantine(accuser uint64, reason string) {
	l.Condemn(fmt.Sprintf("server %s %s %s", l.peers.Name(accuser), Evidence, reason))
}

// Condemn ends the replica, and has its data set aside.
func (l *lifeStage) Condemn(reason string) { l.end(&effects.End{Quarantined: true, Reason: reason}) }
