package lease

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/index"
	"tenure/internal/core/wire"
)

// A ShardRecord is a wire.Shard that costs the loop no object, and no look at the bytes of its names.
type ShardRecord struct {
	Name string

	token, movedAt uint64 // The token is the last one, if the shard is vacant.
	rest           *restOfRecord
}

// The restOfRecord is shared by the shards of one accept, and is nil for a plain vacancy.
type restOfRecord struct {
	holder, address string
	incarnation     Incarnation
	Terms
	whole *wire.Shard // In place of all else, if the record has any other field.
}

// RecordOf keeps no reference to s.
func RecordOf(s *wire.Shard) ShardRecord {
	return ShardRecord{Name: s.Name, rest: &restOfRecord{whole: proto.CloneOf(s)}}
}

// Expand returns the record, which is usually made in the room given. It leaves the room's other fields as they are.
func (r *ShardRecord) Expand(room *wire.Shard) *wire.Shard {
	rest := r.rest
	switch {
	case rest == nil:
		room.Token, room.LastToken, rest = 0, r.token, &restOfRecord{}
	case rest.whole != nil:
		return rest.whole
	default:
		room.Token, room.LastToken = r.token, 0
	}
	room.Name, room.MovedAt, room.Holder, room.Address = r.Name, r.movedAt, rest.holder, rest.address
	room.Incarnation, room.RequestId, room.TtlNs = uint64(rest.incarnation), rest.Request, int64(rest.TTL)
	return room
}

// A Touch is a shard that has changed. If it has lost a holder, Ended is the last token that it lost.
type Touch struct {
	Shard ShardID
	Ended Token
	// Its record has changed.
	Recorded bool
}

// A HolderChange is a grant, or with no Token the end of a lease. It is flat, and its strings are the table's
// own. As messages, a storm's changes would be most of the garbage collector's work.
type HolderChange struct {
	Revision, Token        uint64
	TTL                    time.Duration
	Shard, Holder, Address string
}

// Lease describes the shard as the change left it.
func (c HolderChange) Lease() *pb.Lease {
	return Describe(&wire.Shard{Name: c.Shard, Holder: c.Holder, Token: c.Token, TtlNs: int64(c.TTL), Address: c.Address})
}

// PlainRecord returns the record of a shard that has no claim to store. It shares the rest of an earlier one, if that is the same.
func (t *Table) PlainRecord(id ShardID, earlier ShardRecord) ShardRecord {
	s := t.Shard(id)
	r := ShardRecord{Name: s.Name, token: uint64(s.LastToken()), movedAt: s.MovedAt}
	if s.Token != 0 {
		n := t.nodes[s.Holder]
		rest := restOfRecord{holder: n.Name, address: t.address(id, n), incarnation: s.incarnation, Terms: Terms{s.ttl, s.request}}
		if r.rest = earlier.rest; r.rest == nil || *r.rest != rest {
			r.rest = new(rest)
		}
	}
	return r
}

// TakeTouched visits the shards that have changed since the last call, with whether their own records have, and returns them.
func (t *Table) TakeTouched(visit func(id ShardID, s *Shard, edited bool)) []Touch {
	for batch := range slices.Chunk(t.touched, Batch) {
		t.prefetchTouched(batch)
		for _, touch := range batch {
			s := t.Shard(touch.Shard)
			visit(touch.Shard, s, s.dirty)
			s.dirty, s.touched = false, 0
		}
	}
	taken := slices.Clone(t.touched)
	t.touched = t.touched[:0]
	return taken
}

// TakeHolders returns every change of holder since the last call, in order.
func (t *Table) TakeHolders() []HolderChange { return index.TakeFromBlock(&t.holders) }

// announce notes a change of holder, to a node or to none.
func (t *Table) announce(s *Shard, to *Node) {
	c := index.AppendInBlocks(&t.holders, t.lastID)
	c.Revision, c.Shard = t.Revision(), s.Name
	if to != nil {
		c.Token, c.TTL, c.Holder, c.Address = uint64(s.Token), s.ttl, to.Name, to.Address
	}
}
