package lease

import (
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
	node            NodeID
	holder, address string
	incarnation     Incarnation
	Terms
	whole *wire.Shard // In place of all else, if the record has any other field.
}

// RecordOf returns the ShardRecord for a stored shard, and keeps no reference to s.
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
	Ended Token
	Shard ShardID
	// The shard's record in package records has changed.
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

// PlainRecord fills in the record of a shard that has no claim to store. That shares its rest with the last one, if it can.
func (t *Table) PlainRecord(id ShardID, s *Shard, r *ShardRecord) {
	r.Name, r.token, r.movedAt = s.Name, uint64(s.LastToken()), s.MovedAt
	if s.Token == 0 {
		return
	}
	// An incarnation has one address.
	if last := t.lastRest; last == nil || last.node != s.Holder || last.incarnation != s.incarnation || last.Terms != s.Terms() {
		n := t.nodes[s.Holder]
		t.lastRest = &restOfRecord{node: n.ID, holder: n.Name, address: t.address(id, n), incarnation: s.incarnation, Terms: s.Terms()}
	}
	r.rest = t.lastRest
}

// TakeTouched returns the shards that have changed since the last call. Each must be given to Untouch before any is changed again.
func (t *Table) TakeTouched() []Touch { return index.TakeFromBlock(&t.touched) }

// Edited reports whether the shard's own record has changed since Untouch.
func (s *Shard) Edited() bool { return s.dirty }

func (s *Shard) Untouch() { s.dirty, s.touched = false, 0 }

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
