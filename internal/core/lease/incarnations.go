package lease

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A copy of a Register that is older than this many others supersedes the live process. That stops
// a node, but cannot make two holders.
const rememberedRegistrations = 16

func registered(incarnation uint64) *pb.Answer {
	return &pb.Answer{Response: &pb.Answer_Register{Register: &pb.RegisterResponse{Incarnation: incarnation}}}
}

// register begins an incarnation. The leases of the one before run out.
func (t *Table) register(now mono.Instant, r *pb.RegisterRequest) *pb.Answer {
	if refusal := cmp.Or(t.restored.refuseRegister(), t.roomForNode(r.Node)); refusal != nil {
		return refusal.Answer()
	}
	n := t.NodeNamed(r.Node)
	switch earlier := n.registeredBy(r.RequestId); {
	case n == nil:
		n = t.LoadNode(&wire.Node{Name: r.Node, FirstIncarnation: t.Revision()})
	case earlier != 0:
		return registered(earlier)
	case r.IfUnknown:
		return pb.Refuse(pb.Reason_STALE_INCARNATION, "node %s is at incarnation %d", n.Name, n.Incarnation).Answer()
	}
	t.startCountdown(now, n, mono.AtLeast(pb.MaxTTL))
	t.withdrawAll(n)

	registrations := n.Registrations
	if r.RequestId != 0 {
		registrations = append(registrations, &wire.Node_Registration{RequestId: r.RequestId, Incarnation: t.Revision()})
	}
	t.editNode(n).Node = &wire.Node{
		Name: n.Name, Incarnation: t.Revision(), Address: r.Address, Zone: r.Zone, Drained: n.Drained,
		HeartbeatIntervalNs: int64(r.HeartbeatInterval.AsDuration()),
		FirstIncarnation:    n.FirstIncarnation,
		Registrations:       registrations[max(0, len(registrations)-rememberedRegistrations):],
	}
	n.tokenSum = 0
	n.heard = now
	t.survey(n)
	return registered(n.Incarnation)
}

// registeredBy returns the incarnation that an earlier copy of a request began, or zero. The node may be nil.
func (n *Node) registeredBy(request uint64) uint64 {
	for i := 0; n != nil && i < len(n.Registrations); i++ {
		if n.Registrations[i].RequestId == request {
			return n.Registrations[i].Incarnation
		}
	}
	return 0
}

// deregister ends an incarnation, and releases the leases that the caller vouches for.
//
// A proof of death races with the dead process's last calls, and with its successor's first. The
// incarnation is ended, so that an acquire that is still on its way wins nothing. And it need not be the
// newest, so that a quick restart does not cost the shards a ttl.
func (t *Table) deregister(now mono.Instant, r *pb.DeregisterRequest) *pb.Refusal {
	n := t.NodeNamed(r.Node)
	if n == nil || r.Incarnation > n.Incarnation {
		return pb.Refuse(pb.Reason_NOT_FOUND, "node %s has had no incarnation %d", r.Node, r.Incarnation)
	}
	if r.Incarnation == n.Incarnation {
		t.startCountdown(now, n, mono.AtLeast(pb.MaxTTL))
		t.withdrawAll(n)
		t.editNode(n).Deregistered = true
		n.lostAt = now
		t.survey(n)
	}
	released := slices.DeleteFunc(slices.Clone(n.Held), func(id ShardID) bool { return !t.Shard(id).releasedBy(r) })
	// Every server must number the changes alike, and Held is in another order on one that has restarted.
	slices.SortFunc(released, func(a, b ShardID) int { return cmp.Compare(t.Shard(a).Name, t.Shard(b).Name) })
	for _, id := range released {
		t.revision++ // A watcher may resume between any two changes.
		t.vacate(id, Releaser{})
	}
	return nil
}

// releasedBy is the rule that a proof speaks only for the incarnation that it names, however late it comes.
func (s *Shard) releasedBy(r *pb.DeregisterRequest) bool {
	return s.incarnation == Incarnation(r.Incarnation) && (r.GetReleaseAll() || s.Token == Token(r.GetReleaseToken()))
}
