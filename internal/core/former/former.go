// Package former has what only stored logs and a cluster that has yet to be upgraded still need: the numbers of earlier rules, and the
// records of format 9. The parts that embed it ask it under which rules a command was logged.
package former

import (
	"maps"
	"slices"
	"strings"

	"tenure/internal/core/claims"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// A log of format 5 is still read, and other servers may have applied its entries already, and answered for them. So
// its commands must do just what they did then: one grant more would take a revision, and change every later token.
// Under those rules
//
//   - a drained candidate is refused while the shard has a fit one that is not drained;
//   - a move outlives its holder, and neither a move nor a drain is dated;
//   - a node has no share, and only its last registrations are remembered.

// Before the rules of format 7, a drained holder's release was not remembered (candidacy/left.go), and an acquire that was refused for its ttl spent its request id.
const RulesOf7 = 2

// Before the rules of format 8, a registration with no date superseded any incarnation.
const RulesOf8 = 3

// Before these rules, candidacies were not kept (candidacy/kept.go).
const RulesOfKeeping = 4

// Before these, every registration ended them at once (candidacy/unconfirmed.go).
const RulesOfUnconfirmed = 5

// Before these, a node's record did not say how many kept candidacies each registration was told of. Its copies are told of none.
const RulesOfOneAnswer = 6

// Before wire.RulesOf9
//
//   - a known position went with the node that gave it, and with a retirement;
//   - every move accepted the loss, and outlived a holder that released because it had failed;
//   - a paused shard was pinned even to a holder that had never led.

// A Table adds to a lease.Table what all servers must agree on in order to apply a command alike.
type Table struct {
	lease.Table
	Rules  uint32 // Under which the command that is being applied was logged.
	Limits claims.Limits

	known       map[lease.ShardID]lastKnown
	successions map[lease.ShardID]*wire.Succession
}

// New goes by the present rules.
func New(leases lease.Table) Table {
	return Table{leases, wire.Rules, claims.UsualLimits, map[lease.ShardID]lastKnown{}, map[lease.ShardID]*wire.Succession{}}
}

// GoBy gives the wire.Batch.Rules of the commands that are applied next.
func (t *Table) GoBy(rules uint32) { t.Rules = rules }

// OfFormat5 reports whether the command was logged under format 5.
func (t *Table) OfFormat5() bool { return t.Rules == 0 }

// Date is what a move or a drain is remembered by.
func (t *Table) Date() uint64 {
	if t.OfFormat5() {
		return 0
	}
	return t.Revision()
}

// HasUndrained reports whether the shard has a fit candidate that is not drained.
func (t *Table) HasUndrained(s *lease.Shard) bool {
	return slices.ContainsFunc(s.Candidates, func(c lease.Candidate) bool { return !c.Unfit && !t.Node(c.Node).Drained })
}

// Bequeath takes the known positions from a node that is being evicted. One that a candidate still needs passes to that.
func (t *Table) Bequeath(n *lease.Node) {
	for _, id := range slices.Sorted(maps.Keys(n.Knows)) {
		var k lastKnown
		if s := t.EditShard(id); len(s.Candidates) > 0 {
			k = t.known[id]
			// By name, since the candidates are in another order on a server that has restarted.
			k.node = slices.MinFunc(s.Candidates, func(a, b lease.Candidate) int { return strings.Compare(t.NameOf(a.Node), t.NameOf(b.Node)) }).Node
		}
		t.setKnown(id, k)
	}
}
