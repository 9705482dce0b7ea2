package spec

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
)

// releaseMany is a release of each lease, at a revision of its own.
func (s *Spec) releaseMany(p process, r *pb.ReleaseManyRequest) outcome {
	st := s.latest()
	if !st.current(p) {
		return refusedAs(pb.Reason_STALE_INCARNATION)
	}
	var stale []uint64
	st.revision -= uint64(len(r.Shards))
	for one := range r.Each {
		st.revision++
		if !s.release(p, one).effect {
			stale = append(stale, one.Token)
		}
	}
	return outcome{len(stale) < len(r.Tokens), func(a *pb.Answer) bool {
		return a.GetReleaseMany() != nil && slices.Equal(a.GetReleaseMany().Stale, stale)
	}}
}

// keepsAny reports whether the node still holds a lease that it has asked to release. The log has the request as the leader
// narrowed it, so only this shows that the leader left out nothing that it should not have.
func (s *state) keepsAny(p process, r *pb.ReleaseManyRequest) bool {
	for one := range r.Each {
		if s.holds(p, one.Shard, one.Token) {
			return true
		}
	}
	return false
}

func (s *state) nodesIn(zone string) (names []string) {
	for name, n := range s.nodes {
		if n.zone == zone {
			names = append(names, name)
		}
	}
	return names
}

func (s *Spec) drainZone(r *pb.DrainRequest) outcome {
	st := s.latest()
	names := st.nodesIn(r.Zone)
	late := slices.ContainsFunc(names, func(name string) bool { return r.IfNoneSince != nil && st.nodes[name].drainedAt > *r.IfNoneSince })
	switch {
	case len(names) == 0:
		return refusedAs(pb.Reason_NOT_FOUND)
	case late && slices.ContainsFunc(names, func(name string) bool { return st.nodes[name].drained == r.Undo }):
		return refusedAs(pb.Reason_TOO_OLD)
	case !late:
		for _, name := range names {
			n := st.nodes[name]
			n.drained, n.drainedAt = !r.Undo, st.revision
			st.nodes[name] = n
		}
	}
	from := len(s.steps) - 1
	return outcome{!late, func(a *pb.Answer) bool {
		return slices.ContainsFunc(s.steps[from:], func(st step) bool { // Its counts may be from later in the same entry.
			var nodes, leases uint32
			for _, name := range st.nodesIn(r.Zone) {
				nodes++
				leases += st.heldBy(name)
			}
			return a.GetDrain() != nil && a.GetDrain().Nodes == nodes && a.GetDrain().Leases == leases
		})
	}}
}

// rebalancing is what operators have asked for. What the leader does about it shows only as releases and grants.
type rebalancing struct {
	askedAt         uint64
	automatic, once policy
}

type policy struct {
	on   bool
	rate uint32
	zone string
}

func policyOf(p *pb.Rebalancing_Policy) policy {
	return policy{p != nil, p.GetRate(), p.GetPreferZone()}
}

func (r rebalancing) isShown(status *pb.Rebalancing) bool {
	return policyOf(status.GetAutomatic()) == r.automatic && policyOf(status.GetOnce()) == r.once
}

func (s *state) lacksZone(r *pb.RebalanceRequest) bool {
	return r.PreferZone != "" && len(s.nodesIn(r.PreferZone)) == 0
}

func (s *state) answersDryRun(r *pb.RebalanceRequest, a *pb.Answer) bool {
	if s.lacksZone(r) {
		return a.GetRefusal().GetReason() == pb.Reason_NOT_FOUND
	}
	return a.GetRebalance() != nil
}

func (s *Spec) rebalance(r *pb.RebalanceRequest) outcome {
	st := s.latest()
	was := st.rebalancing
	next := rebalancing{askedAt: was.askedAt}
	switch r.Mode {
	case pb.RebalanceRequest_AUTOMATIC:
		next.automatic = policy{true, r.Rate, r.PreferZone}
	case pb.RebalanceRequest_ONCE:
		next.automatic, next.once = was.automatic, policy{true, r.Rate, cmp.Or(r.PreferZone, was.automatic.zone)}
	}
	late := since(r.IfNoneSince, was.askedAt) || r.Mode != pb.RebalanceRequest_STOP && since(r.IfNoneSince, s.orders.movedAt)
	switch {
	case st.lacksZone(r):
		return refusedAs(pb.Reason_NOT_FOUND)
	case next.automatic.on && next.once.on && next.automatic.zone != next.once.zone:
		return refusedAs(pb.Reason_INVALID)
	case late && next != was:
		return refusedAs(pb.Reason_TOO_OLD)
	case !late:
		next.askedAt = st.revision
		st.rebalancing = next
	}
	return outcome{!late, succeeded}
}

func (s *state) endSingleRun(askedAt uint64) {
	if s.rebalancing.askedAt == askedAt {
		s.rebalancing.once = policy{}
	}
}
