package lease

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// Changes is what commands have done to a Table since it was last asked.
type Changes struct {
	// The records to store, and the shards whose records to delete. An empty page is deleted too.
	Nodes   []*wire.Node
	Shards  []ShardRecord
	Pages   []Page
	Removed []string
	// The nodes whose records to delete, in order, and before any is stored.
	Forgotten []Forgetting
	// What is kept of those, in order. An empty record is deleted.
	Remains []*wire.Forgotten
	// In order.
	Bars        []BarChange
	Retirements []Retirement
	// Nil if unchanged.
	Pauses   *wire.Pauses
	Policies *wire.Policies
	// In order.
	Records []RecordChange
	// The shards of which a replica has restarted under a running node.
	Restarted []ShardID
	// Every change of holder, in order.
	Holders []HolderChange
	// The nodes that have registered again, and whose shards that has not touched.
	Unconfirmed []NodeID
	// The shards that have changed in any way.
	Touched []Touch
}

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
	terms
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
	room.Incarnation, room.RequestId, room.TtlNs = uint64(rest.incarnation), rest.request, int64(rest.ttl)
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

// TakeChanges returns what has changed since the last call, as values that the caller may keep.
func (t *Table) TakeChanges() Changes {
	c := t.changes
	var last *restOfRecord // Those of one accept come together.
	c.Nodes = t.takeNodes()
	for i, touch := range t.touched {
		if i%Batch == 0 {
			t.prefetchTouched(t.touched[i:min(i+Batch, len(t.touched))])
		}
		s := t.Shard(touch.Shard)
		switch {
		case s.absent():
			c.Removed = append(c.Removed, s.Name)
			t.history.Departed(s.Name, s.failover)
			t.departed.note(s.Name, s.movedAt)
			delete(t.successions, touch.Shard)
			t.replaceRecord(touch.Shard, nil)
			t.removeShard(touch.Shard)
		case s.dirty && s.plain():
			record := t.plainRecord(touch.Shard, last)
			c.Shards, last = append(slices.Grow(c.Shards, len(t.touched)-i), record), record.rest
		case s.dirty, s.unused():
			t.record(touch.Shard, &t.scratch)
			c.Shards = append(c.Shards, RecordOf(&t.scratch))
		}
		s.dirty = false
		s.touched = 0
	}
	c.Pages = append(c.Pages, t.takePages()...)
	c.Records = t.changes.Records
	c.Touched = slices.Clone(t.touched)
	t.changes = Changes{Holders: c.Holders[len(c.Holders):], Records: c.Records[len(c.Records):]} // The next update has the rest of each block.
	c.Holders, c.Records = slices.Clip(c.Holders), slices.Clip(c.Records)
	t.touched = t.touched[:0]
	return c
}

// record sets every field of r.
func (t *Table) record(id ShardID, r *wire.Shard) {
	s := t.Shard(id)
	*r = wire.Shard{}
	if !s.plain() {
		*r = wire.Shard{
			Successor: t.name(s.Successor), Revoked: s.revoked, Deserted: s.deserted, LeftBy: t.name(s.LeftBy), Known: t.knownRecord(id),
			OnlyKept: s.unused() && s.kept > 0, PinnedTo: t.pinnedName(id), Retired: s.Retired, HandedOver: s.handedOver && s.Successor != 0,
			Succession: t.successions[id], Late: s.late && !t.successions[id].GetLate() && t.rules >= wire.RulesOf10,
		}
	}
	common := t.plainRecord(id, nil)
	common.Expand(r)
}

// plain reports whether the shard's record has only the fields of a ShardRecord.
func (s *Shard) plain() bool {
	return s.Successor == 0 && !s.revoked && !s.deserted && s.LeftBy == 0 && !s.unused() && !s.pinned && !s.Retired && !s.format9
}

// plainRecord shares the rest of an earlier record, if that is the same.
func (t *Table) plainRecord(id ShardID, earlier *restOfRecord) ShardRecord {
	s := t.Shard(id)
	r := ShardRecord{Name: s.Name, token: uint64(s.LastToken()), movedAt: s.movedAt}
	if s.Token != 0 {
		n := t.nodes[s.Holder]
		rest := restOfRecord{holder: n.Name, address: t.address(id, n), incarnation: s.incarnation, terms: terms{s.ttl, s.request}}
		if r.rest = earlier; earlier == nil || *earlier != rest {
			r.rest = new(rest)
		}
	}
	return r
}

// announce notes a change of holder, to a node or to none.
func (t *Table) announce(s *Shard, to *Node) {
	c := appendInBlocks(&t.changes.Holders, t.lastID)
	c.Revision, c.Shard = t.Revision(), s.Name
	if to != nil {
		c.Token, c.TTL, c.Holder, c.Address = uint64(s.Token), s.ttl, to.Name, to.Address
	}
}

// appendInBlocks grows a list of changes, in a table of so many shards, by blocks that several updates share. So few are ever copied.
func appendInBlocks[T any](list *[]T, shards ShardID) *T {
	all := *list
	if len(all) == cap(all) {
		all = slices.Grow(all, len(all)+min(int(shards), 16*Batch))
	}
	*list = all[:len(all)+1]
	return &(*list)[len(all)]
}
