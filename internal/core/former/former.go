// Package former has what only stored logs, and a cluster that has yet to be upgraded, still need. Nothing here is today's rule.
//
// Other servers may have applied an old entry already, and answered for it. So its commands must do just what they did then: one grant
// more would take a revision, and change every later token. The table in rules.go says what each set of rules did differently, and
// format9.go keeps the records of that format.
//
// An old behaviour that needs another package's private state is in that package's former.go. Today's code reaches those files
// through a few seams, which verify/lint lists.
package former

import (
	"maps"
	"slices"
	"strings"

	"tenure/internal/core/claims"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// A Table adds to a lease.Table what all servers must agree on in order to apply a command alike.
type Table struct {
	lease.Table
	Limits claims.Limits

	rules       uint32 // The command that is being applied was logged under these. Between commands they are the cluster's.
	known       map[lease.ShardID]lastKnown
	successions map[lease.ShardID]*wire.Succession
}

// New goes by the present rules.
func New(leases lease.Table) Table {
	return Table{leases, claims.UsualLimits, wire.Rules, map[lease.ShardID]lastKnown{}, map[lease.ShardID]*wire.Succession{}}
}

// GoBy gives the wire.Batch.Rules of the commands that are applied next.
func (t *Table) GoBy(rules uint32) { t.rules = rules }

// UnderFormerRules is the question that a seam asks.
func (t *Table) UnderFormerRules() bool { return IsFormer(t.rules) }

// Had reports whether the rules that the table goes by had a difference. Only a former.go may ask.
func (t *Table) Had(d Difference) bool { return d.HeldUnder(t.rules) }

// KeepsThinRecords is the question that a seam to the rules of version 10 asks. Under those a record does not keep which reign was
// the last, how many probes a holder has missed, that a final position was for planned work, or whom to wait for after an accepted loss.
// It also goes with its shard's last candidacy, and never falls to a holder's last position. A holder that stands again
// passes for one that has restarted, and a grant does not outdate a move that accepts a loss.
func (t *Table) KeepsThinRecords() bool { return t.Had(ThinRecords) }

// HasUndrained reports whether the shard has a fit candidate that is not drained.
func (t *Table) HasUndrained(s *lease.Shard) bool {
	return slices.ContainsFunc(s.Candidates, func(c lease.Candidate) bool { return !c.Unfit && !t.Node(c.Node).Drained })
}

// Bequeath removes the known positions of a node that is being evicted. If the shard still has a candidate, the position passes to that candidate.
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
