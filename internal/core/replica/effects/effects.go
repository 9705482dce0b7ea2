// Package effects is what a replica asks of its host.
package effects

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/mono"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// An Env is all that the parts of a replica share.
type Env struct {
	ID    uint64 // This server's.
	Boot  uint64 // Drawn anew for each replica, so that nothing meant for an earlier one is taken for its own.
	Run   uint64 // It lasts for as long as the server can have forgotten nothing. Only package lifecycle changes it.
	Rand  *rand.Rand
	Build *pb.Build

	Now mono.Instant // Of the event in hand.
	Out Effects      // Since the last flush.
}

func (e *Env) Since(t mono.Instant) time.Duration { return e.Now.Sub(t) }

func (e *Env) Note(level slog.Level, message string, args ...any) {
	e.Out.Notes = append(e.Out.Notes, Note{level, message, args})
}

// Effects is what the host must do. Each list is in order, and so are successive Effects. Nothing in it
// is modified afterwards, by either side.
type Effects struct {
	// The server's run has ended, and this one has begun. Tell the sync marker before anything is sent.
	NewRun uint64

	Sends   []Send
	Replies []Reply

	// Write each to the log, then call Appended.
	Appends []Append
	// Write each with a state.Storer, then call Stored.
	Updates []*state.Update
	// Answer each with state.Query, in any order, then call Queried. Stored updates are all that it needs.
	Queries []Query
	// Answer each, in any order and off the loop, then call LookedUp.
	Lookups []Lookup
	// Do as for an Update's Digest, on the store as it is.
	Digest *wire.DigestOrder
	// Read some entries of the log from each of these indexes, then call Fetched.
	Fetches []uint64
	// Ask what is at each of these addresses, then call Sighted.
	Sights []string
	// Save it, replacing any that is still waiting to be saved.
	Identity *wire.Identity

	// Download a snapshot, unless that is under way; this is repeated for as long as one is wanted. When
	// it has arrived and Wants it, Close the replica, finish its writes, install the snapshot, and start a
	// new replica from the disk. If the log holds the snapshot's last entry it must be kept, because those
	// after it may have been acknowledged.
	Snapshot *SnapshotOrder
	// The replica is dead, and the server must never use its id again. Start a spare in its place.
	End *End
	// The replica is dead, since its build cannot serve this cluster. Stop the server, and leave its data as it is.
	Halt error

	Notes []Note
	// There is more to apply, and it waits only for the next Flush.
	More bool
}

// ShardsChanged is a measure of the work that went into the Updates.
func (e *Effects) ShardsChanged() (shards int) {
	for _, u := range e.Updates {
		shards += len(u.Touched)
	}
	return shards
}

type Send struct {
	Address  string
	Lane     wire.Lane
	Envelope *wire.Envelope
}

// A Reply is an answer or a notice for one of this server's sessions.
type Reply struct {
	Session uint64
	Answer  *pb.Answer
	Notice  *pb.Notice
	// Of an answer: its call's kind, and how long that was open.
	Kind   pb.Kind
	Waited time.Duration
	// Of a heartbeat's answer: how near its node said that it had come to lapsing.
	UsedPercent uint32
}

// Size is at least about the bytes that the reply takes on the wire, and much cheaper to find.
func (r Reply) Size() int {
	a, n := r.Answer, r.Notice
	if a.GetListMeta() != nil || a.GetListLeases() != nil || a.GetListNodes() != nil || a.GetBans() != nil || a.GetRetire() != nil || a.GetFindLeases() != nil || a.GetFailovers() != nil || a.GetRenew() != nil || a.GetSponsor() != nil || a.GetHeartbeat().GetOrphans() != nil || n != nil {
		return a.SizeVT() + n.SizeVT()
	}
	return 256 + len(a.GetRefusal().GetMessage()) + len(a.GetGetMeta().GetValue()) + 10*(len(a.GetHeartbeat().GetStale())+len(a.GetHeartbeat().GetWithheld())+len(a.GetAccept().GetTokens()))
}

// An Append is written atomically: a commit index stored apart from its entries can be two
// configurations old after a crash, and then a second leader can be elected.
type Append struct {
	Hard    *raftpb.HardState
	Entries []*raftpb.Entry
}

type Query struct {
	Ticket uint64
	Call   *pb.Call
	Via    uint64 // The server that relayed it, or zero.
	Unary  uint64 // The session of a unary call, or zero.
}

// A Lookup is a read of etcd's keyspace.
type Lookup struct {
	Ticket  uint64
	Request *pb.KeyspaceRequest
	In      *keyspace.Snapshot
	Term    uint64
}

func (l Lookup) Answer() *pb.Answer { return l.In.Answer(l.Term, l.In.Query(l.Request)) }

type SnapshotOrder struct {
	Sources  []*pb.Server // Best first.
	MinIndex uint64
}

type End struct {
	Reason string
	// Its disk has forgotten something, and should be set aside. Otherwise it is of no more use.
	Quarantined bool
}

// A Note is a line for the server's log.
type Note struct {
	Level   slog.Level
	Message string
	Args    []any
}
