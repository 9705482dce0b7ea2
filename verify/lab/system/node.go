package system

import (
	"context"
	"net/netip"

	"tenure/verify/history"
	"tenure/verify/lab/plan"
)

// A Lease is a shard, and a token that was granted for it.
type Lease struct {
	Shard int32
	Token uint64
}

// A Request is one of the workload's requests.
type Request struct {
	history.Op
	// Done is for the driver to call when it has filled in the answer, or has given up. It does not block.
	Done func()
}

// A Node is one life of one database node. Its methods are called concurrently.
//
// It keeps its leases as the system's own client would. It sends heartbeats and renewals when the plan
// says that they are due, takes the vacant shards that its host wants, and writes each of those
// requests, and its releases, to the host's journal.
type Node interface {
	// Join makes the node known, and starts its heartbeats. A node that only reads need not join.
	Join(context.Context) error
	// Stand adds shards that the node may hold. How it gets a vacant one is the system's choice.
	Stand(ctx context.Context, shards []int32) error
	// Release gives up a lease, in a request that fell due at the given time, and waits for the answer.
	Release(ctx context.Context, l Lease, due history.Time)

	// Send starts requests, and does not wait for the network. Each is a Write, Read or Lookup, or a Renew or Release with a
	// dead token, and the lab records it. A token is passed on as given, since fencing is the system's job. A request
	// is tried until it has a final answer or a ttl has passed, or only once if it is marked Shed.
	Send(...*Request)
	// Preload writes the first values of n keys, in whatever way is fastest. It is not recorded.
	Preload(ctx context.Context, l Lease, first, n int32) error

	// Close releases the node's leases and ends it. Once ctx has ended it only ends it.
	Close(context.Context)
}

// A Freezer is a Node that can be kept still while its process runs, so that the nodes of one process can resume in turn.
type Freezer interface {
	// Freeze returns once the node decides nothing more, until thaw is called.
	Freeze() (thaw func())
}

// A Replicated is a Node of a system that chooses among replicas. If the plan has positions, it asks its host for a Position, and never what it Wants.
type Replicated interface {
	// SetQuorums says that a majority of each shard's replicas has every confirmed write.
	SetQuorums(context.Context, []Lease) error
	// Follows says that the node's replicas follow the holders of these leases.
	Follows(context.Context, []Lease) error
}

// A Host is the lab's side of a node. None of its methods blocks.
type Host interface {
	// Number is the node's place in the fleet, or Reader.
	Number() int32
	// Address is the one from which the node must connect. If it is not valid, any will do.
	Address() netip.Addr
	// Plan gives the phases of renewals, and the size of each value.
	Plan() *plan.Plan
	Now() history.Time
	Journal() *history.Journal

	// Wants reports whether the node would take a shard that has fallen vacant. It says no once to
	// one that it has just handed over, so that another replica gets it.
	Wants(shard int32) bool
	// Position returns where the node's replica stands. It reports false if the shard is vacant, or the node has just handed it over, and it would not take it.
	Position(shard int32, vacant bool) (epoch, offset uint64, ok bool)
	// Holds tells of a grant or a renewal, which lets the node act until the given time.
	Holds(l Lease, until history.Time)
	// Shares tells that the node may act on a lease until the time that Keeps last gave, and from now on gives.
	Shares(Lease)
	Keeps(until history.Time)
	// Releases tells that the release of a lease is about to leave, and so that its final position has been read.
	Releases(Lease)
	// Lost tells that the system has called the token dead.
	Lost(Lease)
	// Yield tells that the system wants the lease released.
	Yield(Lease)
}

// Reader is the number of a node that is no part of the fleet, and makes the final reads.
const Reader = -1
