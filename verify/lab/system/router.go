package system

import (
	"context"
	"net/netip"

	"tenure/verify/lab/plan"
)

// A Follower is a System that routers can watch. Its tokens must rise across all shards together.
type Follower interface {
	// Follow is the life of one router, on a connection of its own. It tells the view what it learns, one call at a time,
	// and returns only when ctx ends or it can never learn more.
	Follow(context.Context, View) error
}

// A View is the lab's side of a router. None of its methods blocks.
type View interface {
	Number() int32
	// Address is the one from which the router must connect. If it is not valid, any will do.
	Address() netip.Addr
	Plan() *plan.Plan

	// Anew tells that a listing begins. A shard that it leaves out is vacant.
	Anew()
	// Keeps reports whether the view wants to be told of a shard.
	Keeps(shard int32) bool
	// Sees tells of a shard's holder, or with a zero token that it has none.
	Sees(l Lease, holder int32)
	// Knows tells that what has been seen is the whole map, with every grant up to that token and none after it.
	Knows(through uint64)
}
