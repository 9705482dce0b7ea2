package records

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/former"
	"tenure/internal/core/lease"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// This file turns the types of package succession into their stored and logged forms, and back.

func (r *stored) encode(shard string, room *RecordRoom) *wire.History {
	h := &room.history
	*h = wire.History{
		Shard: shard, Kind: wire.PositionKind(r.Kind), KnownEpoch: r.Known.Epoch, KnownOffset: r.Known.Offset, Final: r.Final,
		LeavingEpoch: r.Leaving.Epoch, LeavingOffset: r.Leaving.Offset, Unmeasured: r.Unmeasured,
		QuorumSetAt: r.QuorumSetAt, ReadAt: r.ReadAt, MarkedAt: r.MarkedAt, Restored: r.Restored, Payer: r.payer,
		Exact: r.Exact, Missed: uint32(r.Missed), Orphaned: r.Orphaned,
	}
	if r.Quorum.Set() {
		room.quorum.Members, room.quorum.Copies = r.Quorum.Members, uint32(r.Quorum.Copies)
		h.Quorum = &room.quorum
	}
	if r.Bounded {
		h.MaxLag = &r.MaxLag
	}
	for _, e := range r.Restarts {
		h.Restarts = append(h.Restarts, &wire.History_Restart{Node: e.Node, Revision: e.Revision})
	}
	for _, m := range r.Marks {
		mark := &wire.History_Mark{Node: m.Node}
		if m.ProvenTo != succession.Whole {
			mark.ProvenTo = &m.ProvenTo
		}
		h.Marks = append(h.Marks, mark)
	}
	return h
}

func decodeRecord(h *wire.History) stored {
	r := stored{payer: h.Payer, Record: succession.Record{
		Kind: succession.Kind(h.Kind), Known: succession.Position{Epoch: h.KnownEpoch, Offset: h.KnownOffset}, Final: h.Final,
		Leaving: succession.Position{Epoch: h.LeavingEpoch, Offset: h.LeavingOffset}, Unmeasured: h.Unmeasured,
		Bounded: h.MaxLag != nil, MaxLag: h.GetMaxLag(),
		Quorum: quorumIn(h.Quorum), QuorumSetAt: h.QuorumSetAt, ReadAt: h.ReadAt, MarkedAt: h.MarkedAt, Restored: h.Restored,
		Exact: h.Exact, Missed: int(h.Missed), Orphaned: h.Orphaned,
	}}
	for _, e := range h.Restarts {
		r.Restarts = append(r.Restarts, succession.Restart{Node: e.Node, Revision: e.Revision})
	}
	for _, m := range h.Marks {
		mark := succession.Mark{Node: m.Node, ProvenTo: succession.Whole}
		if m.ProvenTo != nil {
			mark.ProvenTo = *m.ProvenTo
		}
		r.Marks = append(r.Marks, mark)
	}
	return r
}

// QuorumOf takes nil for no quorum. It passes each name through own.
func QuorumOf(q *pb.Quorum, own func(string) string) succession.Quorum {
	if q == nil {
		return succession.Quorum{}
	}
	members := make([]string, len(q.Members))
	for i, name := range q.Members {
		members[i] = own(name)
	}
	slices.Sort(members)
	return succession.Quorum{Members: members, Copies: int(q.Copies)}
}

// quorumIn is QuorumOf for a caller that keeps none of the names.
func quorumIn(q *pb.Quorum) succession.Quorum {
	if !slices.IsSorted(q.GetMembers()) {
		return QuorumOf(q, func(name string) string { return name })
	}
	return succession.Quorum{Members: q.GetMembers(), Copies: int(q.GetCopies())}
}

// DescribeQuorum returns nil for no quorum.
func DescribeQuorum(q succession.Quorum) *pb.Quorum {
	if !q.Set() {
		return nil
	}
	return &pb.Quorum{Members: q.Members, Copies: uint32(q.Copies)}
}

func readingOf(kind wire.PositionKind, epoch, offset uint64) succession.Reading {
	return succession.Reading{Kind: succession.Kind(kind), Position: succession.Position{Epoch: epoch, Offset: offset}}
}

// EncodeChoice returns the form in which a Choice goes with its grant.
func EncodeChoice(shard string, c succession.Choice) *wire.Choice {
	return &wire.Choice{
		Shard: shard, Kind: wire.PositionKind(c.Kind), Epoch: c.Epoch, Offset: c.Offset,
		Parted: c.Parted, Covered: c.Covered, First: c.First, MaxLag: c.MaxLag, Declared: c.Declared,
	}
}

// DecodeChoice returns the zero Choice for nil.
func DecodeChoice(c *wire.Choice) succession.Choice {
	if c == nil {
		return succession.Choice{}
	}
	return succession.Choice{Reading: readingOf(c.Kind, c.Epoch, c.Offset), Parted: c.Parted, Covered: c.Covered, First: c.First, MaxLag: c.MaxLag, Declared: c.Declared}
}

// Outliving returns what a backup keeps of a shard's history, or nil. It takes the shard's stored records, of which the second may be empty,
// and the names of its replicas.
func Outliving(s *wire.Shard, h *wire.History, holderIsPositioned bool, replicas []string) *wire.History {
	var r *stored
	switch {
	case h.Shard != "":
		r = new(decodeRecord(h))
	case s.Known != nil || s.Succession != nil:
		r = &stored{Record: former.Migrate(s.Known, s.Succession, lease.Token(s.Token), max(s.MovedAt, s.Token))}
	case holderIsPositioned:
		r = &stored{}
	default:
		return nil
	}
	if s.Holder != "" {
		replicas = append(replicas, s.Holder)
	}
	r.Restore(replicas)
	r.payer = ""
	return r.encode(s.Name, new(RecordRoom))
}
