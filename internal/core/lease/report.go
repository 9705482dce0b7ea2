package lease

import (
	"iter"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// This file is what the leader tells people about leases and nodes. Nothing is decided by it.

// A Loss is the end of a lease that its holder did not release.
type Loss struct {
	Shard, Node string
	Cause       pb.Failover_Cause
	Token       Token
	RenewedAt   mono.Instant
}

// noteLoss is only for a leader, since no other server knows when a lease was last renewed.
func (t *Table) noteLoss(n *Node, s *Shard) {
	if t.office == nil {
		return
	}
	t.changes.Losses = append(t.changes.Losses, Loss{
		Shard: s.Name, Node: n.Name, Cause: causeOfLoss(n, s), Token: s.Token, RenewedAt: t.deadline(s).Add(-mono.AtLeast(s.ttl)),
	})
}

func causeOfLoss(n *Node, s *Shard) pb.Failover_Cause {
	switch {
	case s.revoked:
		return pb.Failover_REVOKED
	case n.Deregistered:
		return pb.Failover_ENDED
	case s.incarnation != n.newest():
		return pb.Failover_RESTARTED
	}
	return pb.Failover_EXPIRED
}

// Describe turns a node into what callers see of it.
func (o *Office) Describe(now mono.Instant, n *Node) *pb.ListNodesResponse_Node {
	return &pb.ListNodesResponse_Node{
		Name: n.Name, Incarnation: n.Incarnation, Address: n.Address, Zone: n.Zone, Live: o.Live(now, n),
		Drained: n.Drained, Leases: uint32(len(n.Held)), Candidacies: uint32(len(n.Stands)),
	}
}

// Silence is how long this leader has not heard from the node.
func (n *Node) Silence(now mono.Instant) time.Duration { return now.Sub(n.heard) }

// TimeLeft is how long a lease will last unless it is renewed, and whether it can be.
func (o *Office) TimeLeft(now mono.Instant, s *Shard) (left time.Duration, renewable bool) {
	return max(0, o.deadline(s).Sub(now)), s.heldBy(o.Node(s.Holder))
}

// UnusableOf yields those of a node's leases that Unusable counts.
func (o *Office) UnusableOf(now mono.Instant, n *Node) iter.Seq[ShardID] {
	return func(yield func(ShardID) bool) {
		late := o.Late(now, n)
		if !late && n.revoked == 0 {
			return
		}
		for _, id := range n.Held {
			if (late || o.Shard(id).revoked) && !yield(id) {
				return
			}
		}
	}
}
