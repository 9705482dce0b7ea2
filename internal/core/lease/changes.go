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
	Pages   []*wire.CandidacyPage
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

	holder, address                      string
	token, incarnation, request, movedAt uint64
	ttl                                  int64
	whole                                *wire.Shard // In place of those, if it has any other field.
}

// RecordOf uses s as its room, and keeps no reference to it.
func RecordOf(s *wire.Shard) ShardRecord {
	r := ShardRecord{s.Name, s.Holder, s.Address, s.Token, s.Incarnation | s.LastToken, s.RequestId, s.MovedAt, s.TtlNs, nil}
	if new(ShardRecord).Expand(s).SizeVT() > 0 {
		r.whole = proto.CloneOf(r.Expand(s))
	}
	return r
}

// Expand returns the record, which is usually made in the room given.
func (r *ShardRecord) Expand(room *wire.Shard) *wire.Shard {
	if r.whole != nil {
		return r.whole
	}
	room.Name, room.Holder, room.Address = r.Name, r.holder, r.address
	room.Token, room.Incarnation, room.RequestId, room.MovedAt, room.TtlNs = r.token, r.incarnation, r.request, r.movedAt, r.ttl
	if room.LastToken = 0; r.token == 0 {
		room.Incarnation, room.LastToken = 0, r.incarnation
	}
	return room
}

// A Touch is a shard that has changed. If it has lost a holder, Ended is the last token that it lost.
type Touch struct {
	Shard ShardID
	Ended Token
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
	c.Shards = make([]ShardRecord, 0, len(t.touched))
	var holder NodeID // Those of one accept come together.
	var holderName string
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
			if s.Holder != holder {
				holder, holderName = s.Holder, t.name(s.Holder)
			}
			c.Shards = c.Shards[:len(c.Shards)+1]
			c.Shards[len(c.Shards)-1].set(s, holderName)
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
	t.changes = Changes{Holders: c.Holders[len(c.Holders):]} // The next update has the rest of the block.
	c.Holders = slices.Clip(c.Holders)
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
	var common ShardRecord
	common.set(s, t.name(s.Holder))
	common.Expand(r)
}

// plain reports whether the shard's record has only the fields of a ShardRecord.
func (s *Shard) plain() bool {
	return s.Successor == 0 && !s.revoked && !s.deserted && s.LeftBy == 0 && !s.unused() && !s.pinned && !s.Retired && !s.format9
}

func (r *ShardRecord) set(s *Shard, holder string) {
	r.Name, r.holder, r.address = s.Name, holder, s.address
	r.token, r.incarnation, r.request, r.movedAt, r.ttl = uint64(s.Token), uint64(s.incarnation), s.request, s.movedAt, int64(s.ttl)
}

// announce notes a change of holder. It grows the list by blocks that several updates share, so that few changes are ever copied.
func (t *Table) announce(s *Shard) {
	all := t.changes.Holders
	if len(all) == cap(all) {
		all = slices.Grow(all, len(all)+min(int(t.lastID), 16*Batch))
	}
	t.changes.Holders = all[:len(all)+1]
	c := &t.changes.Holders[len(all)]
	c.Revision, c.Shard = t.Revision(), s.Name
	if s.Token != 0 {
		c.Token, c.TTL, c.Holder, c.Address = uint64(s.Token), s.ttl, t.name(s.Holder), s.address
	}
}
