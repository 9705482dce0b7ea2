package registry

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/claims"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/records"
	"tenure/internal/core/wire"
)

const (
	// A copy of one of a node's last so many registrations is told what the first copy was.
	rememberedRegistrations = 16
	// A copy of an older registration is refused. A dated one is known by its date. Of the undated ones, this many ids are kept, which is 8 KiB.
	retiredRegistrations = 1024
)

// RefuseRegister is the rule that a registration which comes late supersedes nobody. Its sender may have given up or
// died, and been followed by the process that is live now. A sender that still lives is refused, and can ask again.
// A registration with no date may be of any age, so it can only create a name.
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
	case n.ToldOf(r) != nil:
		return nil
	case r.IfNoneSince == nil:
		return pb.Refuse(pb.Reason_TOO_OLD, "node %s has registered before; to supersede that process, ask again with if_none_since %d", r.Node, t.Revision())
	case n.Incarnation > *r.IfNoneSince:
		return pb.Refuse(pb.Reason_TOO_OLD, "node %s has registered since revision %d; ask again with a later one", r.Node, *r.IfNoneSince)
	default:
		return t.refuseSpentID(n, r)
	}
}

// refuseSpentID refuses a request whose id has begun an incarnation before.
func (t *Table) refuseSpentID(n *lease.Node, r *pb.RegisterRequest) *pb.Refusal {
	if slices.Contains(n.RetiredRequestIds, r.RequestId) {
		return pb.Refuse(pb.Reason_TOO_OLD, "request %d began an incarnation of node %s that has long ended; ask with a new id", r.RequestId, r.Node)
	}
	return t.forgotten.refuseRegister(r, true)
}

// remembering returns what the node's record keeps of its registrations, once the request has begun an incarnation.
func remembering(n *lease.Node, r *pb.RegisterRequest, incarnation uint64, dated bool) (recent []*wire.Node_Registration, retired []uint64) {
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

// register begins an incarnation. The leases of the node's previous incarnation are left to run out.
func (t *Table) register(now mono.Instant, r *pb.RegisterRequest, within pb.Prefixes) *pb.RegisterResponse {
	n := t.NodeNamed(r.Node)
	if n == nil {
		n = t.LoadNode(&wire.Node{Name: r.Node, DrainedAt: t.dateOfNewcomer()})
	}
	if told := n.ToldOf(r); told != nil {
		return told
	}
	if n.Incarnation != 0 {
		t.NoteRestart(now, n)
	}
	unconfirmed := t.LeaveUnconfirmed(n)
	dated := r.IfNoneSince != nil && *r.IfNoneSince < t.Revision() // A date in the future would stop no late copy.
	return t.renewRecord(now, n, r, within, unconfirmed, dated)
}

// renewRecord gives a node the record of its new incarnation.
func (t *Table) renewRecord(now mono.Instant, n *lease.Node, r *pb.RegisterRequest, within pb.Prefixes, unconfirmed, dated bool) *pb.RegisterResponse {
	recent, retired := remembering(n, r, t.Revision(), dated)
	t.CountSpellings(n.Name, n.Zone, -1)
	t.CountSpellings(n.Name, r.Zone, +1)
	t.BeginIncarnation(now, n, &wire.Node{
		Name: n.Name, Address: r.Address, Zone: r.Zone, Drained: n.Drained, DrainedAt: n.DrainedAt,
		HeartbeatIntervalNs: int64(r.HeartbeatInterval.AsDuration()),
		Registrations:       recent,
		RetiredRequestIds:   retired,
		Prefixes:            within,
		Unconfirmed:         unconfirmed,
		CutShort:            n.CutShort,
		Generation:          r.Generation,
		Berth:               r.Berth,
		NameLock:            r.NameLock,
		PeerAddress:         r.PeerAddress,
		GenerationSince:     records.GenerationSince(n, r),
	})
	t.NoteData(n)
	t.NoteKept(n)
	t.NoteBerth(n.Berth)
	n.Reach = claims.Reach{Within: within}

	_, kept := n.Candidacies()
	if r.RequestId != 0 {
		recent[len(recent)-1].Kept = uint32(kept)
	}
	return &pb.RegisterResponse{Incarnation: n.Incarnation, Kept: uint32(kept)}
}

// dateOfNewcomer returns the date that a new node's drain begins with. A node of the same name may
// have been forgotten, and a late drain that was meant for that node must not reach this one.
func (t *Table) dateOfNewcomer() uint64 {
	if t.forgotten.revision == 0 {
		return t.forgotten.revision
	}
	return t.Revision()
}
