// Package hosting has the rules for what a host does around its replica. There are two hosts, the server's and
// the simulator's, and a rule that each wrote for itself would be tested in one and relied on in the other.
package hosting

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/wire"
)

// A Retention says how much of the front of a log may be cut. Its sizes are in whatever the log is measured in.
type Retention struct {
	// Flushed is the applied index that the state would have after a power cut, which may be well short of the
	// one that it has now. It would need every later entry again, so nothing outweighs this.
	Flushed uint64
	// Needed is the last entry that no other server is waiting for.
	Needed uint64
	// At least the newest Keep stays, so that a short absence costs no snapshot. No more than the newest Limit
	// stays for the sake of another server; a Patience says how much that is.
	Keep, Limit int64
}

// Keeps reports whether an entry must stay, given its size and that of all the entries after it. If it must, so
// must they.
func (r Retention) Keeps(index uint64, size, after int64) bool {
	return index > r.Flushed || after < r.Keep || index > r.Needed && size+after <= r.Limit
}

// AfterSnapshot is the HardState of a log that starts again after a snapshot's last entry. The term and vote
// stay, or the server could vote twice, unless the snapshot proves that a later term has begun.
func AfterSnapshot(hard *raftpb.HardState, last *wire.EntryID) *raftpb.HardState {
	if hard.GetTerm() < last.Term {
		return &raftpb.HardState{Term: new(last.Term), Commit: new(last.Index)}
	}
	return &raftpb.HardState{Term: hard.Term, Vote: hard.Vote, Commit: new(last.Index)}
}

// A stopping server stays at least the first for its sessions to move, and at most the second.
const MinStopTime, MaxStopTime = 300 * time.Millisecond, 2 * time.Second

// MayStop reports whether to close a replica that was asked to stop so long ago.
func MayStop(waited time.Duration, idle bool) bool {
	return waited >= MaxStopTime || waited >= MinStopTime && idle
}
