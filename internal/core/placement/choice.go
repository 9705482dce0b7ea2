package placement

import (
	"cmp"

	"tenure/internal/core/lease"
)

// This file is the rule of choice. It knows nothing of how the offers were gathered.

// An offer is a candidate that has said that it can lead a vacant shard.
type offer struct {
	node     lease.NodeID
	standing standing
	excluded bool // A pause keeps the shard for another.
	short    bool // It is below the floor.
	position uint64
	failures int  // Its recent ones, with this shard.
	heldLast bool // It has just given the shard up, or had it revoked.
	favour   int  // Above zero if the shard was yielded to this node, or by it for another's sake.
	priority int32
	load     int
}

// A standing is a reason to prefer a candidate or to pass it over. The lower is the better. Only having had its tries counts for more than its position.
type standing int8

const (
	named standing = iota - 1 // The shard was released for a move to it.
	sound
	ousted  // An operator has revoked its lease.
	drained // An operator has drained it.
	overdue // It has had its tries, but it is the one that has waited longest for another.
	spent   // It has had its tries.
)

// choose returns the best of the offers that the bound allows, or nil if there is none.
func choose(offers []offer, bound lease.Bound) (best *offer) {
	for i := range offers {
		bound.Position = max(bound.Position, offers[i].position)
	}
	for i := range offers {
		o := &offers[i]
		if !o.excluded && !o.short && bound.Allows(o.position) && (best == nil || o.beats(best)) {
			best = o
		}
	}
	return best
}

func (a *offer) beats(b *offer) bool {
	return cmp.Or(
		cmp.Compare(max(b.standing, drained), max(a.standing, drained)),
		cmp.Compare(a.position, b.position),
		cmp.Compare(b.standing, a.standing),
		cmp.Compare(b.setbacks(), a.setbacks()),
		cmp.Compare(a.priority, b.priority),
		cmp.Compare(b.load, a.load),
	) > 0
}

// setbacks orders equals so that each is tried before any is tried again.
func (o *offer) setbacks() int {
	if o.favour > 0 && o.failures == 0 {
		return -o.favour
	}
	if o.heldLast {
		return 2*o.failures + 1
	}
	return 2 * o.failures
}
