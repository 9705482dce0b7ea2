package lease

import (
	"maps"
	"slices"
)

// A log of format 5 is still read, and other servers may have applied its entries already, and answered for them. So
// its commands must do just what they did then: one grant more would take a revision, and change every later token.
// Under those rules
//
//   - a drained candidate is refused while the shard has a fit one that is not drained;
//   - a move outlives its holder, and neither a move nor a drain is dated;
//   - a node has no share, and only its last registrations are remembered.

// Before the rules of format 7, a drained holder's release was not remembered (left.go), and an acquire that was refused for its ttl spent its request id.
const rulesOf7 = 2

// Before the rules of format 8, a registration with no date superseded any incarnation.
const rulesOf8 = 3

// Before these rules, candidacies were not kept (kept.go).
const rulesOfKeeping = 4

// Before these, every registration ended them at once (unconfirmed.go).
const rulesOfUnconfirmed = 5

// Before these, a node's record did not say how many kept candidacies each registration was told of. Its copies are told of none.
const rulesOfOneAnswer = 6

// Before wire.RulesOf9
//
//   - a known position went with the node that gave it, and with a retirement;
//   - every move accepted the loss, and outlived a holder that released because it had failed;
//   - a paused shard was pinned even to a holder that had never led.

// GoBy gives the wire.Batch.Rules of the commands that are applied next.
func (t *Table) GoBy(rules uint32) { t.rules = rules }

// former reports whether the command was logged under format 5.
func (t *Table) former() bool { return t.rules == 0 }

// date is what a move or a drain is remembered by.
func (t *Table) date() uint64 {
	if t.former() {
		return 0
	}
	return t.Revision()
}

// Heir is the node that may have a vacant shard at any position, or zero. An operator has named it while the shard was vacant, or has
// revoked the lease, and so has accepted the loss. A move with no date may have outlived its holder.
func (s *Shard) Heir() NodeID {
	if s.movedAt == 0 || s.handedOver {
		return 0
	}
	return s.Successor
}

func (t *Table) hasUndrained(s *Shard) bool {
	return slices.ContainsFunc(s.Candidates, func(c Candidate) bool { return !c.Unfit && !t.Node(c.Node).Drained })
}

// bequeath takes the known positions from a node that is being evicted. One that a candidate still needs passes to that.
func (t *Table) bequeath(n *Node) {
	for _, id := range slices.Sorted(maps.Keys(n.knows)) {
		var k lastKnown
		if s := t.editShard(id); len(s.Candidates) > 0 {
			k = t.known[id]
			// By name, since the candidates are in another order on a server that has restarted.
			k.node = slices.MinFunc(s.Candidates, t.ByName).Node
		}
		t.setKnown(id, k)
	}
}
