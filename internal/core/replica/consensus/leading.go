package consensus

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// What follows is for a server that leads.

// Tick sends heartbeats when they are due.
func (n *Node) Tick() { n.raft.Tick() }

// Propose and ProposeStep must not be called during a transfer, when the library drops proposals. It copies the batch.
func (n *Node) Propose(batch []byte) { n.proposed(n.raft.Propose(batch)) }

func (n *Node) ProposeStep(step *wire.Step) {
	if !n.MayProposeStep() {
		panic(fmt.Sprintf("the leader of term %d proposes a step while applying is paused", n.role.Term))
	}
	n.proposed(n.raft.ProposeConfChange(state.ConfChange(step)))
}

// Announce has the followers told at once when an entry is committed, if it is then the last. Their watchers and readers would otherwise
// wait for a heartbeat. It costs a message each way, so it is not for an entry whose successor will soon tell them.
func (n *Node) Announce(index uint64) { n.announced = index }

func (n *Node) proposed(err error) {
	if err != nil {
		panic(fmt.Sprintf("the leader of term %d cannot propose: %v", n.role.Term, err))
	}
}

// MayProposeStep reports whether Raft would accept a configuration entry. It turns one into an empty entry,
// and says nothing, unless it has been told that the one before is applied.
func (n *Node) MayProposeStep() bool { return len(n.applyAcks) == 0 }

// ReadIndex asks a majority to confirm that we lead. No context is ever used twice.
func (n *Node) ReadIndex() {
	n.readIndexes++
	n.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.role.Term), n.readIndexes))
}

func (n *Node) Transfer(to uint64) { n.raft.TransferLeader(to) }
func (n *Node) CancelTransfer()    { n.raft.TransferLeader(n.env.ID) }

// StepDown stays in the same term. The library does so when it checks its quorum, and has heard from nobody
// since the check before.
func (n *Node) StepDown() {
	for range 2 {
		_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// Unreachable notes that entries for a server were dropped, so that Raft probes instead of sending more.
func (n *Node) Unreachable(id uint64) { n.raft.ReportUnreachable(id) }

// SendFrom sends on to each follower that is next due the entry at an index, until its window is full or the log must be read again. The
// library sends only when it hears from a follower, and then one message for a heartbeat's answer. An answer with no context confirms nothing.
func (n *Node) SendFrom(index uint64) {
	for _, s := range n.peers.Applied().Servers {
		p := n.Progress(s.Id)
		if s.Id == n.env.ID || p.Next != index || p.State != tracker.StateReplicate {
			continue
		}
		for before := uint64(0); p.Next > before; p = n.Progress(s.Id) {
			before = p.Next
			_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(s.Id), To: new(n.env.ID), Term: new(n.role.Term)})
		}
	}
}

// Progress is how far a server's log is known to match ours. Next is zero if Raft does not know the server.
func (n *Node) Progress(id uint64) tracker.Progress {
	found := tracker.Progress{State: tracker.StateReplicate}
	n.raft.WithProgress(func(of uint64, _ raft.ProgressType, progress tracker.Progress) {
		if of == id {
			found = progress
		}
	})
	return found
}
