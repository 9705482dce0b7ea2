package lease

import (
	"cmp"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// Rebalancing is what operators have asked of package balance. It is logged only so that it outlives a leader, and has no
// bearing on who may hold a shard. It may be nil, and is never changed in place.
func (t *Table) Rebalancing() *wire.Rebalancing { return t.rebalancing }

func (t *Table) rebalance(r *pb.RebalanceRequest) {
	was, rate := t.rebalancing, cmp.Or(r.Rate, pb.DefaultRebalanceRate)
	switch r.Mode {
	case pb.RebalanceRequest_ONCE, pb.RebalanceRequest_MODE_UNSPECIFIED:
		t.rebalancing = &wire.Rebalancing{AskedAt: t.Revision(), AutomaticRate: was.GetAutomaticRate(), OnceRate: rate}
	case pb.RebalanceRequest_AUTOMATIC:
		t.rebalancing = &wire.Rebalancing{AskedAt: t.Revision(), AutomaticRate: rate, OnceRate: was.GetOnceRate()}
	default:
		t.rebalancing = nil
	}
}

// rebalanced ends a single run, unless an operator has asked for something since its leader found it finished.
func (t *Table) rebalanced(m *wire.Rebalanced) {
	if was := t.rebalancing; was != nil && was.AskedAt == m.AskedAt {
		t.rebalancing = &wire.Rebalancing{AskedAt: was.AskedAt, AutomaticRate: was.AutomaticRate}
	}
}
