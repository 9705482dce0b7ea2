package lease

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const (
	// A copy of one of a node's last so many registrations is told what the first copy was.
	rememberedRegistrations = 16
	// An older one is refused. If it is dated, that takes no memory. Of the rest, this many ids are kept, which is 8 KiB.
	retiredRegistrations = 1024
)

// RefuseRegister is the rule that a registration which comes late supersedes nobody. Its sender may have given up or died, and
// been followed by the process that is live. A sender that still lives is told so, and can ask again.
// One with no date may be of any age, so it can only create a name.
func (t *Table) RefuseRegister(r *pb.RegisterRequest) *pb.Refusal {
	refusal := t.refuseLate(r)
	if refusal != nil {
		refusal.Revision = t.Revision()
	}
	return refusal
}

func (t *Table) refuseLate(r *pb.RegisterRequest) *pb.Refusal {
	switch n := t.NodeNamed(r.Node); {
	case n == nil:
		return t.forgotten.refuseRegister(r, false)
	case n.toldOf(r) != nil:
		return nil
	case r.IfNoneSince == nil && t.rules >= rulesOf8:
		return pb.Refuse(pb.Reason_TOO_OLD, "node %s has registered before; to supersede that process, ask again with if_none_since %d", r.Node, t.Revision())
	case r.IfNoneSince != nil && n.Incarnation > *r.IfNoneSince:
		return pb.Refuse(pb.Reason_TOO_OLD, "node %s has registered since revision %d; ask again with a later one", r.Node, *r.IfNoneSince)
	case slices.Contains(n.RetiredRequestIds, r.RequestId):
		return pb.Refuse(pb.Reason_TOO_OLD, "request %d began an incarnation of node %s that has long ended; ask with a new id", r.RequestId, r.Node)
	}
	return t.forgotten.refuseRegister(r, true)
}

// toldOf returns the answer that a copy of the request is remembered to have had, or nil.
func (n *Node) toldOf(r *pb.RegisterRequest) *pb.RegisterResponse {
	for _, earlier := range n.Registrations {
		if earlier.RequestId == r.RequestId {
			return &pb.RegisterResponse{Incarnation: earlier.Incarnation, Kept: earlier.Kept}
		}
	}
	return nil
}

// remembering returns what the node's record keeps of its registrations, once the request has begun an incarnation.
func (n *Node) remembering(r *pb.RegisterRequest, incarnation uint64, dated bool) (recent []*wire.Node_Registration, retired []uint64) {
	recent, retired = n.Registrations, n.RetiredRequestIds
	if r.RequestId != 0 {
		recent = append(recent, &wire.Node_Registration{RequestId: r.RequestId, Incarnation: incarnation, Dated: dated})
	}
	if len(recent) <= rememberedRegistrations {
		return recent, retired
	}
	if !recent[0].Dated {
		retired = append(retired, recent[0].RequestId)
	}
	return recent[1:], retired[max(0, len(retired)-retiredRegistrations):]
}

// register begins an incarnation. The leases of the one before run out.
func (t *Table) register(now mono.Instant, r *pb.RegisterRequest, within pb.Prefixes) *pb.RegisterResponse {
	n := t.NodeNamed(r.Node)
	if n == nil {
		n = t.LoadNode(&wire.Node{Name: r.Node, DrainedAt: t.dateOfNewcomer()})
	}
	if told := n.toldOf(r); told != nil {
		return told
	}
	if n.Incarnation != 0 {
		t.noteRestart(now, n)
	}
	for i := 0; i < len(n.Held) && r.Address != n.Address; i++ {
		t.addresses[n.Held[i]] = t.address(n.Held[i], n)
	}
	t.startCountdown(now, n, mono.AtLeast(pb.MaxTTL))
	unconfirmed := t.leaveUnconfirmed(n)

	dated := r.IfNoneSince != nil && (*r.IfNoneSince < t.Revision() || t.rules < rulesOf8) // A date in the future would stop no late copy.
	recent, retired := n.remembering(r, t.Revision(), dated)
	if t.former() {
		retired = nil
	}
	t.spelt.count(n.Name, n.Zone, -1)
	t.spelt.count(n.Name, r.Zone, +1)
	t.editNode(n).Node = &wire.Node{
		Name: n.Name, Incarnation: t.Revision(), Address: r.Address, Zone: r.Zone, Drained: n.Drained, DrainedAt: n.DrainedAt,
		HeartbeatIntervalNs: int64(r.HeartbeatInterval.AsDuration()),
		Registrations:       recent,
		RetiredRequestIds:   retired,
		Prefixes:            within,
		Unconfirmed:         unconfirmed,
		CutShort:            n.CutShort,
		Generation:          r.Generation,
		GenerationSince:     n.generationSince(r),
	}
	t.dataSince[n.ID] = n.dataSince()
	t.noteKept(n)
	n.tokenSum = 0
	n.usable = 0
	n.heard = now
	n.tenancy = tenancy{}
	n.reach = reach{within: within}
	t.survey(n)

	_, kept := n.Candidacies()
	if r.RequestId != 0 && t.rules >= rulesOfOneAnswer {
		recent[len(recent)-1].Kept = uint32(kept)
	}
	return &pb.RegisterResponse{Incarnation: n.Incarnation, Kept: uint32(kept)}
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
	if r.Incarnation == n.Incarnation && !n.Deregistered {
		t.endIncarnation(now, n)
	}
	released := slices.DeleteFunc(slices.Clone(n.Held), func(id ShardID) bool { return !t.Shard(id).releasedBy(r) })
	// Every server must number the changes alike, and Held is in another order on one that has restarted.
	slices.SortFunc(released, func(a, b ShardID) int { return cmp.Compare(t.Shard(a).Name, t.Shard(b).Name) })
	for _, id := range released {
		t.revision++ // A watcher may resume between any two changes.
		t.vacate(now, id, Lost)
	}
	return nil
}

// endIncarnation leaves the node's leases to run out.
func (t *Table) endIncarnation(now mono.Instant, n *Node) {
	t.startCountdown(now, n, mono.AtLeast(pb.MaxTTL))
	t.keepAll(n)
	t.noteMissed(now, n)
	t.editNode(n).Deregistered = true
	n.usable = 0
	t.survey(n)
}

// releasedBy is the rule that a proof speaks only for the incarnation that it names, however late it comes.
func (s *Shard) releasedBy(r *pb.DeregisterRequest) bool {
	return s.incarnation == Incarnation(r.Incarnation) && (r.GetReleaseAll() || s.Token == Token(r.GetReleaseToken()))
}
