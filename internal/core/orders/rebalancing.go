package orders

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// Rebalancing is what operators have asked of package balance. It is logged only so that it outlives a leader, and has no
// bearing on who may hold a shard. It may be nil, and is never changed in place.
func (t *Table) Rebalancing() *wire.Rebalancing { return t.rebalancing }

// PolicyFor returns the policy that a request asks for, which is nil for a stop.
func (t *Table) PolicyFor(r *pb.RebalanceRequest) (*pb.Rebalancing_Policy, *pb.Refusal) {
	standing := t.rebalancing.GetAutomatic()
	policy := &pb.Rebalancing_Policy{Rate: r.Rate, PreferZone: cmp.Or(r.PreferZone, standing.GetPreferZone())}
	switch {
	case r.PreferZone != "" && !slices.ContainsFunc(t.Nodes(), func(n *lease.Node) bool { return n.Zone == r.PreferZone }):
		return nil, t.noSuchZone(r.PreferZone)
	case r.Mode == pb.RebalanceRequest_STOP:
		return nil, nil
	case r.Mode == pb.RebalanceRequest_AUTOMATIC:
		policy.PreferZone = r.PreferZone
	case r.Mode == pb.RebalanceRequest_ONCE && standing != nil && policy.PreferZone != standing.PreferZone:
		return nil, pb.Refuse(pb.Reason_INVALID, "automatic rebalancing is on, does not prefer zone %s, and would undo this run; stop it, or give it that zone", r.PreferZone)
	}
	return policy, nil
}

// Rebalance records an operator's wish to start or stop rebalancing.
func (t *Table) Rebalance(r *pb.RebalanceRequest) *pb.Refusal {
	policy, refusal := t.PolicyFor(r)
	if refusal != nil {
		return refusal
	}
	was := cmp.Or(t.rebalancing, &wire.Rebalancing{})
	next := &wire.Rebalancing{AskedAt: was.AskedAt, Automatic: policy}
	if r.Mode == pb.RebalanceRequest_ONCE {
		next.Automatic, next.Once = was.Automatic, policy
	}
	if overtaken(r.IfNoneSince, was.AskedAt) || policy != nil && overtaken(r.IfNoneSince, t.orders.GetMovedAt()) {
		return tooLate("rebalancing", proto.Equal(next, was))
	}
	next.AskedAt = t.Revision()
	t.rebalancing = next
	return nil
}

// Rebalanced ends a single run of rebalancing, unless an operator has asked for something else since it began.
func (t *Table) Rebalanced(m *wire.Rebalanced) {
	if was := t.rebalancing; was != nil && was.AskedAt == m.AskedAt {
		t.rebalancing = &wire.Rebalancing{AskedAt: was.AskedAt, Automatic: was.Automatic}
	}
}
