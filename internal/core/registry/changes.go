package registry

import (
	"tenure/internal/core/candidacy"
	"tenure/internal/core/embargo"
	"tenure/internal/core/index"
	"tenure/internal/core/lease"
	"tenure/internal/core/orders"
	"tenure/internal/core/records"
	"tenure/internal/core/wire"
)

// Changes is what commands have done to a Table since it was last asked.
type Changes struct {
	// The records to store, and the shards whose records to delete. An empty page is deleted too.
	Nodes   []*wire.Node
	Shards  []lease.ShardRecord
	Pages   []candidacy.Page
	Removed []string
	// The nodes whose records to delete, in order, and before any is stored.
	Forgotten []Forgetting
	// What is kept of those, in order. An empty record is deleted.
	Remains []*wire.Forgotten
	// In order.
	Bars        []embargo.BarChange
	Retirements []orders.Retirement
	// Nil if unchanged.
	Pauses   *wire.Pauses
	Policies *wire.Policies
	// In order.
	Records []records.RecordChange
	// In order. One with no lists is deleted.
	Sponsored []*wire.Sponsored
	// The shards of which a replica has restarted under a running node.
	Restarted []lease.ShardID
	// Every change of holder, in order.
	Holders []lease.HolderChange
	// The nodes that have registered again, and whose shards that has not touched.
	Unconfirmed []lease.NodeID
	// The shards that have changed in any way.
	Touched []lease.Touch
}

// TakeChanges returns what has changed since the last call, as values that the caller may keep.
func (t *Table) TakeChanges() Changes {
	c := t.changes
	t.changes = Changes{}
	t.NoteEdited()
	c.Nodes = t.TakeNodes()
	c.Touched = t.TakeTouched()
	for i, touch := range c.Touched {
		if i%lease.Batch == 0 && len(c.Touched) > lease.Cached {
			t.PrefetchTouched(c.Touched[i:min(i+lease.Batch, len(c.Touched))])
		}
		id, s := touch.Shard, t.Shard(touch.Shard)
		switch edited := s.Edited(); {
		case s.Absent():
			c.Removed = append(c.Removed, s.Name)
			t.remove(id)
		case edited && plain(s):
			t.PlainRecord(id, s, index.AppendInBlocks(&t.shardRecords, t.LastShard()))
		case edited, s.Unused():
			t.record(id, &t.scratch)
			*index.AppendInBlocks(&t.shardRecords, t.LastShard()) = lease.RecordOf(&t.scratch)
		}
		s.Untouch()
	}
	c.Shards = index.TakeFromBlock(&t.shardRecords)
	c.Holders, c.Bars = t.TakeHolders(), t.TakeBars()
	c.Sponsored = t.TakeSponsored()
	c.Records, c.Restarted = t.TakeRecords()
	c.Pages, c.Unconfirmed = append(c.Pages, t.TakePages()...), t.TakeUnconfirmed()
	c.Retirements, c.Pauses, c.Policies = t.TakeOrders()
	return c
}

// remove drops an absent shard from the table.
func (t *Table) remove(id lease.ShardID) {
	s := t.Shard(id)
	t.history.Departed(s.Name, s.Failover)
	t.NoteDeparture(s)
	t.DropRecord(id)
	t.RemoveShard(id)
}

// record sets every field of r.
func (t *Table) record(id lease.ShardID, r *wire.Shard) {
	s := t.Shard(id)
	*r = wire.Shard{}
	if !plain(s) {
		*r = wire.Shard{
			Successor: t.NameOf(s.Successor), Revoked: s.Revoked(), Deserted: s.Deserted, LeftBy: t.NameOf(s.LeftBy),
			OnlyKept: s.Unused() && s.KeptCount > 0, PinnedTo: t.PinnedName(id), Retired: s.Retired, HandedOver: s.HandedOver && s.Successor != 0,
			Late: s.RevokedLate(),
		}
		t.StoreFormat9(id, r)
	}
	var common lease.ShardRecord
	t.PlainRecord(id, s, &common)
	common.Expand(r)
}

// plain reports whether the shard's record has only the fields of a ShardRecord.
func plain(s *lease.Shard) bool {
	return s.Successor == 0 && !s.Revoked() && !s.Deserted && s.LeftBy == 0 && !s.Unused() && !s.Pinned && !s.Retired && !s.Format9
}

// PageBytes is how much the pages of candidacies take to store. That can be PageSize times the
// size of the commands that changed them.
func (c Changes) PageBytes() (bytes int) {
	for _, p := range c.Pages {
		bytes += len(p.Record)
	}
	return bytes
}
