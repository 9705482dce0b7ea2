package replica

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/membership"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// TickEvery is how often the host calls Tick.
const TickEvery = 5 * time.Millisecond

// DefaultElectionTimeout is argued in journal/elections.md.
const DefaultElectionTimeout = 100 * time.Millisecond

type Options struct {
	// This server's name, zone and addresses. Its id comes from the Identity.
	Self *pb.Server
	// How long followers wait for a silent leader, while the servers run smoothly. Zero means the default.
	ElectionTimeout time.Duration
	// Never settle for a bare majority's word after a restart.
	Strict bool
	// Keep the fleet spread over the voters, rather than only once the leader's link is full.
	Spread bool
	// How long a leader stays in each phase of a reshape, so that a test can aim a fault at it.
	Linger time.Duration
	// How many bytes of applied entries stay in memory for followers. Zero means the default.
	LogCache int
	// When calls are refused for load. Nil means the default.
	Bounds *backpressure.Bounds
	Rand   *rand.Rand
	// The wall clock at New. It is used only to raise a restored cluster's revision.
	Wall time.Time
}

// Disk is what a replica starts from.
type Disk struct {
	Identity *wire.Identity
	// Nil until a first state has been installed; the rest is then empty too.
	State *state.Memory

	Hard *raftpb.HardState
	// The last entry cut from the log, and after it the first entry of each term.
	Base  *wire.EntryID
	Terms []*wire.EntryID
	// Every entry after State.Applied.
	Entries []*raftpb.Entry

	// A member has just exchanged its state for a snapshot. Its disk was never out of its process's
	// hands, so it need not be confirmed again, which a leader that waits for it could not do.
	Trusted bool
	// And it had caught up; see Replica.CaughtUp.
	CaughtUp bool

	// How long the disk took over a sync just now.
	SyncTime time.Duration
}

// A Request is a call and where it came from.
type Request struct {
	Session uint64 // Any number that the host likes; it comes back in the Reply.
	Call    *pb.Call
	// A plain call is redirected, where a session's would be relayed.
	Plain bool
	// For a reshape: who asks, and what answered at each address.
	By        string
	Sightings []membership.Sighting
}

// Effects is what the host must do. Each list is in order, and so are successive Effects. Nothing in it
// is modified afterwards, by either side.
type Effects struct {
	Sends   []Send
	Replies []Reply

	// Write each to the log, then call Appended.
	Appends []Append
	// Write each with a state.Storer, then call Stored.
	Updates []*state.Update
	// Answer each with state.Query, in any order, then call Queried. Stored updates are all that it needs.
	Queries []Query
	// Read some entries of the log from each of these indexes, then call Fetched.
	Fetches []uint64
	// Save it, replacing any that is still waiting to be saved.
	Identity *wire.Identity

	// Download a snapshot, unless that is under way; this is repeated for as long as one is wanted. When
	// it has arrived and Wants it, Close the replica, finish its writes, install the snapshot, and start a
	// new replica from the disk. If the log holds the snapshot's last entry it must be kept, because those
	// after it may have been acknowledged.
	Snapshot *SnapshotOrder
	// The replica is dead, and the server must never use its id again. Start a spare in its place.
	End *End

	Notes []Note
	// There is more to apply, and it waits only for the next Flush.
	More bool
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
}

// Size is at least about the bytes that the reply takes on the wire, and much cheaper to find.
func (r Reply) Size() int {
	a, n := r.Answer, r.Notice
	if a.GetListMeta() != nil || a.GetListLeases() != nil || a.GetListNodes() != nil || a.GetRenew() != nil || n != nil {
		return proto.Size(a) + proto.Size(n)
	}
	return 256 + len(a.GetGetMeta().GetValue()) + 10*(len(a.GetHeartbeat().GetStale())+len(a.GetAccept().GetTokens()))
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
}

type SnapshotOrder struct {
	Sources  []*pb.Server // Best first.
	MinIndex uint64
}

type End struct {
	Reason string
	// Its disk has forgotten something, and should be set aside. Otherwise it is of no more use.
	Condemned bool
}

// A Note is a line for the server's log.
type Note struct {
	Level   slog.Level
	Message string
	Args    []any
}
