package registry

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// A call is weighed by its size, but a few small ones cost a step for each of their node's leases or candidacies: a
// registration, a deregistration, a drain, a call for sponsors, a heartbeat with a complete list, and a stand that changes many pages. One of
// them is bounded by the node's share of the table (claims/limits.go). How many may come is bounded here, by the leader, before
// they reach the log, where every server would pay for them, and again at each restart.

// A node that owes more than this must wait. That is eight walks of the largest share, or 30,000 of Harrowgate's.
const maxDebt = 250 * time.Millisecond

// Afford reports whether a call may be served now, and charges its node if it is one for the log. A renewal without a
// complete list always may, and so may anything else whose cost is in its weight.
func (o *LeaderState) Afford(now mono.Instant, c *pb.Call) bool {
	n, cost := o.costOf(c)
	switch {
	case cost == 0:
		return true
	case n.Debt(now) > maxDebt:
		return false
	case c.Kind().Is(pb.Logged): // A heartbeat may have to wait, and be decided again. It pays when it is answered.
		n.Charge(now, cost)
	}
	return true
}

func (o *LeaderState) costOf(c *pb.Call) (*lease.Node, time.Duration) {
	switch r := c.Request.(type) {
	case *pb.Call_Register:
		return o.costOfWalk(r.Register.Node)
	case *pb.Call_Deregister:
		return o.costOfWalk(r.Deregister.Node)
	case *pb.Call_Sponsor:
		return o.costOfWalk(r.Sponsor.Node)
	case *pb.Call_Drain:
		return o.costOfWalk(r.Drain.Node)
	case *pb.Call_Heartbeat:
		if r.Heartbeat.Complete != nil {
			return o.costOfWalk(r.Heartbeat.Node)
		}
	case *pb.Call_Stand:
		if n := o.NodeNamed(r.Stand.Node); n != nil && r.Stand.WithdrawAll {
			return n, lease.LookCost * time.Duration(len(n.Stands))
		} else if n != nil {
			return n, lease.CopyCost*time.Duration(o.Rewritten(n, r.Stand)) + lease.LookCost*time.Duration(r.Stand.AsBefore.GetCount())
		}
	}
	return nil, 0
}

// costOfWalk counts the leases that the node may yet be granted by what is ahead in the log.
func (o *LeaderState) costOfWalk(node string) (*lease.Node, time.Duration) {
	n := o.NodeNamed(node)
	if n == nil {
		return nil, 0
	}
	leases := min(len(n.Held)+(o.backlog.accepting[node]+o.backlog.acquiring[node])*pb.MaxShards, o.Limits.Share)
	return n, lease.LookCost * time.Duration(leases)
}
