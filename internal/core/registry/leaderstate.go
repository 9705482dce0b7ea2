package registry

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/embargo"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/orders"
	"tenure/internal/core/queue"
	"tenure/internal/core/sponsors"
	"tenure/internal/core/wire"
)

// A LeaderState decides for one leader, in one term. Its caller must keep the rules of a lease.LeaderState.
type LeaderState struct {
	*Table
	*lease.LeaderState
	*embargo.Guard
	*orders.Pending
	Failsafe *sponsors.LeaderState

	// How many proposals of each sort are not yet applied.
	reporting map[lease.Token]int // The last words of holders, by their leases.
	measuring int                 // Measurements.
	backlog   backlog
	evictions evictions

	tookOfficeAt mono.Instant
	doubted      doubted

	overdueFrom   int // Where EndOverdue goes on...
	endingOverdue int // ...and how many of its proposals are not yet applied.
}

// TakeOffice begins the LeaderState of a new term. That costs a step for each node, and none for a shard.
func (t *Table) TakeOffice(now mono.Instant) *LeaderState {
	o := &LeaderState{Table: t, reporting: map[lease.Token]int{}, backlog: newBacklog(), tookOfficeAt: now}
	o.Failsafe = t.NewLeaderState()
	o.LeaderState = t.BeginOffice(now, o.Failsafe, o.countProposal)
	o.Failsafe.Begin(o.LeaderState)
	o.Guard, o.Pending = t.NewGuard(o.Propose), t.NewPending()
	return o
}

func (o *LeaderState) countProposal(cmd *wire.Command, by int) {
	o.backlog.count(cmd.GetCall(), by)
	o.CountBars(cmd, by)
	o.CountOrders(cmd.GetCall(), by)
	switch {
	case cmd.GetEvict() != nil:
		o.evictions.proposed += by
	case cmd.GetEndUnconfirmed() != nil:
		o.endingOverdue += by
	case cmd.GetReported() != nil:
		o.countReports(cmd.GetReported(), by)
	}
}

// Grantable reports whether the acquire would be granted as things stand. If so it may be proposed
// without a ReadIndex, since the log will judge it again.
func (o *LeaderState) Grantable(now mono.Instant, r *pb.AcquireRequest) bool {
	s := o.Shard(o.ShardNamed(r.Shard))
	n, _ := o.Hear(now, r.Node, r.Incarnation)
	if n != nil {
		n.NoteAsking()
	}
	return n != nil && s.Token == 0 && o.refuseAcquire(n, s, r.Shard, lease.TermsOf(r)) == nil && o.Halted(r.Shard) == ""
}

// Acquire answers an acquire that is not Grantable: a renewal if the node holds the shard, and
// otherwise a refusal. It returns nil if the call must wait for a proposal.
func (o *LeaderState) Acquire(now mono.Instant, r *pb.AcquireRequest) *pb.Answer {
	return o.Reacquire(now, r, func(n *lease.Node, s *lease.Shard) *pb.Refusal {
		refusal := o.refuseAcquire(n, s, r.Shard, lease.TermsOf(r))
		if why := o.Halted(r.Shard); refusal == nil && why != "" && s.Token == 0 {
			return pb.Refuse(pb.Reason_RESERVED, "%s", why).After(time.Second)
		}
		return refusal
	})
}

// Narrow returns the accept as it should be proposed: with a blank, which wins nothing, for each shard
// that the node is not permitted to take and has not already won by this request.
func (o *LeaderState) Narrow(now mono.Instant, r *pb.AcceptRequest, permitted func([]lease.ShardID, lease.NodeID) []bool) *pb.AcceptRequest {
	o.Hear(now, r.Node, r.Incarnation) // If that proposes to clear the node, that goes ahead of the accept.
	narrowed := &pb.AcceptRequest{Node: r.Node, Incarnation: r.Incarnation, Ttl: r.Ttl, RequestId: r.RequestId, Shards: make([]string, len(r.Shards))}
	n := o.NodeNamed(r.Node)
	if n == nil {
		return narrowed
	}
	ids := o.ShardsNamed(r.Shards)
	vacant := slices.DeleteFunc(slices.Clone(ids), func(id lease.ShardID) bool { return o.Shard(id).Token != 0 })
	verdicts := permitted(vacant, n.ID)
	for i, id := range ids {
		if s := o.Shard(id); s.WonBy(n, r) || s.Token == 0 && queue.Shift(&verdicts) && o.Halted(s.Name) == "" {
			narrowed.Shards[i] = r.Shards[i]
		}
	}
	return narrowed
}

// lostHistoryAround reports whether a sign of lost history bears on a node or on its shards. A node whose certificate
// has only some prefixes must not keep operators from forgetting the nodes of others.
func (o *LeaderState) lostHistoryAround(node string) bool {
	n := o.NodeNamed(node)
	return o.LostHistoryOfNode(node) || n != nil && slices.ContainsFunc(slices.Concat(n.Held, n.Stands, n.KeptStands()), func(id lease.ShardID) bool {
		return o.LostHistoryOf(o.Shard(id).Name)
	})
}

// RefuseDeletion is for a retirement or the forgetting of a node. While a loss shows, no date says which history it is of.
func (o *LeaderState) RefuseDeletion(c *pb.Call) *pb.Refusal {
	forget, retire := c.GetForget(), c.GetRetire()
	lost := forget != nil && o.lostHistoryAround(forget.Node) ||
		retire != nil && !retire.Undo && !orders.Keeps(retire) && !retire.DryRun && slices.ContainsFunc(retire.Shards, o.LostHistoryOf)
	switch {
	case lost:
		return pb.Refuse(pb.Reason_RESERVED, "the cluster has lost history, and deletes nothing until an operator has accepted that; see `tenure cluster status`")
	case forget != nil:
		return o.RefuseUndated(forget.IfNoneSince)
	}
	return o.RefuseLateRetire(retire)
}
