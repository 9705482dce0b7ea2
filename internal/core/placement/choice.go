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
	position uint64
	failures int  // Its recent ones, with this shard.
	heldLast bool // It has just given the shard up, or had it revoked.
	favour   int  // Above zero if the shard was yielded to this node, or by it for another's sake.
	priority int32
	load     int
}

// A standing is a reason to pass over a candidate whatever its position. The lower is the better.
type standing uint8

const (
	sound   standing = iota
	ousted           // An operator has revoked its lease.
	drained          // An operator has drained it.
	overdue          // It has had its tries, but it is the one that has waited longest for another.
	spent            // It has had its tries.
)

// choose returns the best of the offers that the bound allows, or nil if there is none.
func choose(offers []offer, bound lease.Bound) (best *offer) {
	known := bound.Position
	for i := range offers {
		known = max(known, offers[i].position)
	}
	for i := range offers {
		o := &offers[i]
		tooFarBehind := bound.Set && known-o.position > bound.MaxLag
		if !tooFarBehind && (best == nil || o.beats(best)) {
			best = o
		}
	}
	return best
}

func (a *offer) beats(b *offer) bool {
	return cmp.Or(
		cmp.Compare(b.standing, a.standing),
		cmp.Compare(a.position, b.position),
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
