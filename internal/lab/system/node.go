package system

import (
	"context"
	"net/netip"

	"tenure/internal/history"
)

// A Lease is a shard, and a token that was granted for it.
type Lease struct {
	Shard int32
	Token uint64
}

// An Answer is how a request ended. The zero Answer is an unknown outcome.
type Answer struct {
	Outcome history.Outcome
	// Doubt marks a refusal that came after another copy of the request went unanswered.
	Doubt bool
	// Attempt is when, by Host.Now, the answered copy of an acquire or renewal was sent. Zero means
	// when the call began.
	Attempt history.Time

	Token    uint64 // Of Acquire and Lookup.
	Holder   int32  // Of Lookup.
	Value    []byte // Of Read and Probe.
	Revision uint64 // Of Write, Read and Probe.
}

// A Node is one life of one database node. Its methods are called concurrently. Each follows
// redirects and tries again until it has a final answer or its context ends, but for those that are
// told to try once. A lease is passed on as given, however stale: fencing is the system's job.
type Node interface {
	// Join makes the node known. A node that only reads never joins.
	Join(context.Context) error
	// Stand adds shards that the node may hold. From then on the driver tells the host when to acquire
	// one of them: in this way the system chooses who gets a vacant shard.
	Stand(ctx context.Context, shards []int32) error

	Acquire(ctx context.Context, shard int32) Answer
	// Renew sends one message, and returns an answer for each lease.
	Renew(context.Context, []Lease) []Answer
	// Heartbeat sends one message, on which some renewals may ride. It returns an answer for the
	// heartbeat and then one for each of them.
	Heartbeat(ctx context.Context, riding []Lease) (Answer, []Answer)
	Release(context.Context, Lease) Answer

	Write(ctx context.Context, l Lease, key int32, value []byte, once bool) Answer
	Read(ctx context.Context, shard, key int32, once bool) Answer
	Lookup(ctx context.Context, shard int32, once bool) Answer
	// Preload writes values to the keys from first on, in whatever way is fastest.
	Preload(ctx context.Context, l Lease, first int32, values [][]byte) error

	Close()
}

// A Host is the lab's side of a node. None of its methods blocks.
type Host interface {
	// Number is the node's place in the fleet.
	Number() int32
	// Address is the one from which the node must connect. If it is not valid, any will do.
	Address() netip.Addr
	Now() history.Time
	// Wants reports whether the node would take the shard now. It does not want one that it has just
	// handed over, so that another replica gets it.
	Wants(shard int32) bool
	// Offer has the node call Acquire for a shard that is vacant, if it wants it.
	Offer(shard int32)
}
