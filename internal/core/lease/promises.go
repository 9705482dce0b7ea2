package lease

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A lease that has sponsors may outlast its deadline, on their promises (journal/leases/failsafe.md). They promise until the leader has one of
// them retract, which it can do only for a lease that the log has made unrenewable. So such a lease expires only when it is
// unrenewable, its deadline has passed, and a retracted promise has run out. Promises never bring an expiry forward.

// Promises is the leader's account of what sponsors may have promised. Package sponsors keeps it.
type Promises interface {
	// Unrenewable is called when the present command makes one of the node's leases unrenewable. Earlier retractions then count no longer.
	Unrenewable(n *Node)
	// Sponsored reports whether the lease has sponsors.
	Sponsored(n *Node, s *Shard) bool
	// RunOutAt is when one sponsor of an unrenewable lease has no promise left. It is Never until a sponsor has retracted.
	RunOutAt(n *Node, s *Shard) mono.Instant
	// AllRunOutBy is no earlier than RunOutAt for any unrenewable lease of the node.
	AllRunOutBy(n *Node) mono.Instant
}

// PromisedUntil is how long promises may keep a lease, which is zero if it has no sponsors.
func (o *LeaderState) PromisedUntil(n *Node, s *Shard) mono.Instant {
	switch {
	case !o.promises.Sponsored(n, s):
		return 0
	case !o.unrenewable(s):
		return mono.Never
	}
	return o.promises.RunOutAt(n, s)
}

// Renewable reports whether the log would let the shard's lease be renewed.
func (t *Table) Renewable(s *Shard) bool { return !t.unrenewable(s) }

// Incarnation returns the process to which the shard's lease was granted.
func (s *Shard) Incarnation() uint64 { return uint64(s.incarnation) }

// ShardOf returns the shard that a live token is of, or else the one with id zero.
func (t *Table) ShardOf(token Token) *Shard { return t.Shard(t.tokens.Shard(uint64(token))) }

// ShardsOf returns the id of the shard of each token, or zero for a token that is not live.
func (t *Table) ShardsOf(tokens []uint64) []ShardID { return t.tokens.Shards(tokens, nil) }

// PrefetchLeases fetches what says when the node's leases end.
func (t *Table) PrefetchLeases(n *Node) { t.prefetchGrants(n.Held) }

// RestartTTL waits a whole ttl more for a revoked lease whose holder is said to be stopped. Its sponsors may have promised a moment ago.
func (t *Table) RestartTTL(now mono.Instant, s *Shard) {
	n := t.nodes[s.Holder]
	s.extend(now)
	t.outdateReminder(n)
	n.visit.doomed, n.visit.lookedAt = doomed{}, 0
	t.survey(n)
}

// The rest of this file decides only when to look and what to log, and does not bear on safety.

// awaitPromises is called for a node whose leases are past their deadlines, and are kept only by sponsors' promises. It has those
// leases made unrenewable, so that sponsors can retract. It also puts off the next look, since the wait may be for an operator.
func (o *LeaderState) awaitPromises(now mono.Instant, n *Node) {
	next := now.Add(pb.MinTTL)
	var renewable []uint64
	for _, id := range n.Held {
		s := o.Shard(id)
		next = min(next, max(now, o.Deadline(s), o.PromisedUntil(n, s)))
		if now > o.Deadline(s) && !o.unrenewable(s) && o.ending[s.Token] == 0 && o.promises.Sponsored(n, s) {
			renewable = append(renewable, uint64(s.Token))
		}
	}
	switch {
	case renewable == nil:
		n.visit.lookedAt = max(now, next.Add(-n.rest()))
	case n.silent(now):
		n.visit.outlasted = true
	case !o.inFlux(n.Name, n.Incarnation): // The node is heard, and has ceased to renew just these.
		slices.Sort(renewable)
		o.revokeLate(n, renewable)
	}
}

// LookAgain has the sweep look at a node's leases soon, because one of its sponsors has retracted.
func (o *LeaderState) LookAgain(n *Node) {
	n.visit.lookedAt = 0
	o.reschedule(n)
}
