package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/membership"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// A server counts votes by the configuration that it has applied, and campaigns only once it has applied all that it knows to
// be committed. That is safe only while it cannot be two configurations behind its own log, which one invariant sees to:
//
//	in every log, nothing but empty entries follows a configuration entry that the commit index does not cover.
//
// A leader proposes nothing after such an entry until it has applied it. So a later entry is itself the proof that the
// earlier is committed, and entries that come without a leader's commit index (a tail, or the disk) are read for that proof.

type step struct {
	*wire.Step
	at *wire.EntryID
}

// provenBy returns the last configuration entry that the given entries would prove committed, were they put in the log, or zero.
func (l *memoryLog) provenBy(entries []*raftpb.Entry) (proven uint64) {
	if len(entries) == 0 {
		return 0
	}
	last := l.lastStepThrough(entries[0].GetIndex() - 1)
	for _, e := range entries {
		if len(e.Data) > 0 {
			proven = last
		}
		if isStep(e) {
			last = e.GetIndex()
		}
	}
	return proven
}

func isStep(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChangeV2 }

// lastStepThrough returns the last configuration entry up to an index, or zero if that was applied before we started.
func (l *memoryLog) lastStepThrough(index uint64) uint64 {
	for _, step := range slices.Backward(l.steps) {
		if step.at.Index <= index {
			return step.at.Index
		}
	}
	return 0
}

// noteSteps takes entries that are entering the log, by whatever way, once the commit index that came with them is in l.hard.
func (l *memoryLog) noteSteps(entries []*raftpb.Entry) {
	if proven := l.provenBy(entries); proven > l.hard.GetCommit() {
		panic(fmt.Sprintf("entries follow the configuration entry %d, and the commit index is %d", proven, l.hard.GetCommit()))
	}
	l.steps = slices.DeleteFunc(l.steps, func(s step) bool { return s.at.Index >= entries[0].GetIndex() || s.at.Index <= l.base.Index })
	for _, e := range entries {
		if !isStep(e) {
			continue
		}
		decoded, err := state.StepIn(e)
		if err != nil {
			panic(fmt.Sprintf("read the log: %v", err))
		}
		l.steps = append(l.steps, step{decoded, &wire.EntryID{Index: e.GetIndex(), Term: e.GetTerm()}})
	}
}

// Reconfiguring reports whether a configuration entry is known to be committed, and has not yet been applied.
func (n *nodeLog) Reconfiguring() bool {
	return n.log.lastStepThrough(n.log.hard.GetCommit()) > n.applied
}

// Outlook is the membership as it is applied, and as it would be after the whole log.
func (n *Node) Outlook() membership.Outlook {
	applied := n.peers.Members()
	unapplied := len(n.log.steps)
	for unapplied > 0 && n.log.steps[unapplied-1].at.Index > applied.Entry.GetIndex() {
		unapplied--
	}
	if unapplied == len(n.log.steps) {
		return membership.Outlook{Applied: applied, Logged: applied}
	}
	last := n.log.steps[len(n.log.steps)-1].at
	if n.outlook.Applied != applied || n.outlook.Logged.Entry != last {
		n.outlook = membership.Outlook{Applied: applied, Logged: applied}
		for _, s := range n.log.steps[unapplied:] {
			n.outlook.Logged = n.outlook.Logged.After(s.Step, s.at)
		}
	}
	return n.outlook
}
