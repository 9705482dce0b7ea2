package replica

import (
	"math/rand/v2"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/lifecycle"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

type Options struct {
	// This server's name, zone and addresses. Its id comes from the Identity.
	Self *pb.Server
	// Nil means wire.Build.
	Build *pb.Build
	// How long followers wait for a silent leader, while the servers run smoothly. Zero means the default.
	ElectionTimeout time.Duration
	// Settle for a bare majority's word after a restart, and so lose data if one of its disks is old. The default is strict.
	//
	// It gains service within 0.5 s where a strict server waits for the absent voters. Turn it on only where no disk can be rolled back. See
	// journal/bugs/old-disk-votes.md.
	BareMajority bool
	// How long a leader stays in each phase of a reshape, so that a test can aim a fault at it.
	//
	// It gains faults that land in phases which otherwise last milliseconds; how many more was not measured. It is off because it only slows
	// a reshape. Turn it on in tests alone. It has no journal entry of its own; journal/proof/faults.md has the faults that are aimed with it.
	Linger time.Duration
	// A leader evicts dead nodes as if the table were full, so that a test need not fill it.
	//
	// It gains evictions in a small simulated fleet, which was not measured. It is off because a node that was only cut off would lose its
	// drain and have to register again. Turn it on in tests alone. See journal/bugs/dead-nodes-use-the-limits.md.
	Crowded bool
	// The shortest ttl that is granted, so that a test can have leases end sooner than pb.MinTTL. Zero means that.
	MinTTL time.Duration
	// How often servers compare a digest of their state, so that a short test can have them do it. Zero means the default.
	CompareEvery time.Duration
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
	// Nil until a first state has been installed; the log is then empty too.
	State *state.Memory
	consensus.Log
	// How long the disk took over a sync just now.
	SyncTime time.Duration
	// The server's run, and whether that began before this process did (package hosting).
	Run           uint64
	MarkerVouches bool
	// The id of the volume that it is on, which a snapshot of that does not share, or zero if there is none.
	Volume uint64
	// From the replica before in this same process.
	Trust lifecycle.Trust
}

// What a host and a replica pass to each other.
type (
	Request       = requests.Request
	Load          = requests.Load
	Effects       = effects.Effects
	Append        = effects.Append
	Query         = effects.Query
	Reply         = effects.Reply
	SnapshotOrder = effects.SnapshotOrder
	End           = effects.End
)
