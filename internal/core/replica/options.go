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
	// How long followers wait for a silent leader, while the servers run smoothly. Zero means the default.
	ElectionTimeout time.Duration
	// Settle for a bare majority's word after a restart, and so lose data if one of its disks is old. The default is strict.
	BareMajority bool
	// How long a leader stays in each phase of a reshape, so that a test can aim a fault at it.
	Linger time.Duration
	// A leader evicts dead nodes as if the table were full, so that a test need not fill it.
	Crowded bool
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
	// From a witness, or from the replica before in this same process.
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
