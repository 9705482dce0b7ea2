// Package registry is the replicated state of nodes and shards as a whole. It brings each command to the parts that it bears on,
// and gathers what they have changed for the store. Each part embeds the one before it, and knows nothing of those after:
//
//	lease      who holds each shard, and until when. The proof that two nodes never hold one needs no other part.
//	former     what earlier rules did differently, for replaying old logs
//	embargo    why nothing is granted after a restore, or while history is lost
//	records    what the choice of a holder goes by
//	candidacy  who stands for each shard
//	orders     operators' moves, drains, pauses, retirements and policies
//	sponsors   on whose promises each lease may last through an outage
//
// A LeaderState is the leader's half, likewise built on that of package lease.
package registry

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/candidacy"
	"tenure/internal/core/claims"
	"tenure/internal/core/embargo"
	"tenure/internal/core/failovers"
	"tenure/internal/core/former"
	"tenure/internal/core/lease"
	"tenure/internal/core/orders"
	"tenure/internal/core/records"
	"tenure/internal/core/sponsors"
	"tenure/internal/core/wire"
)

// A Table is the replicated state of nodes and shards.
type Table struct {
	sponsors.Table
	forgotten forgotten

	local
}

// local is the part of a Table that is not replicated, and differs between servers.
type local struct {
	history      history
	changes      Changes             // The changes that no lower part keeps for itself.
	shardRecords []lease.ShardRecord // The rest of a block.
	scratch      wire.Shard          // Spares each record an allocation.
}

// NewTable starts a table at the Clock's zero. LoadNode, LoadShard, LoadPage and LoadRecord, in that order, and LoadForgotten fill it.
func NewTable(head *wire.Head) *Table {
	t := &Table{forgotten: forgotten{revision: head.GetForgotten(), requests: map[uint64]bool{}}}
	t.history.History = failovers.New()
	leases := lease.New(head.GetRevision(), observerByRules{observer{t}})
	candidacies := candidacy.New(records.New(embargo.New(former.New(leases), head)), formerRules{t}.enlist)
	t.Table = sponsors.New(orders.New(candidacies, head, t.History()))
	return t
}

// enlist prepares a shard that is about to have a holder or a candidate, and has had neither.
func (t *Table) enlist(s *lease.Shard) {
	s.Retired = t.Retired(s.Name)
	if s.Failover == 0 {
		s.Failover = t.history.RefOf(s.Name)
	}
}

// LoadNode adds a node.
func (t *Table) LoadNode(record *wire.Node) *lease.Node {
	n := t.AddNode(record)
	n.Reach = claims.Reach{Within: record.Prefixes}
	t.NoteData(n)
	t.NoteSeat(n)
	t.CountSpellings(n.Name, n.Zone, +1)
	return n
}

// LoadShard reports false if the record names a node that the table lacks, or a lease that it has already. Like LoadPage, it keeps none of the record's strings.
func (t *Table) LoadShard(record *wire.Shard) bool {
	id := t.AddShard(record.Name)
	s := t.Shard(id)
	if n := t.NodeNamed(record.Successor); n != nil {
		s.Successor = n.ID
	}
	s.MovedAt, s.HandedOver, s.Retired, s.Deserted = record.MovedAt, record.HandedOver, record.Retired, record.Deserted
	if record.PinnedTo != "" {
		if t.NodeNamed(record.PinnedTo) == nil {
			return false
		}
		t.Pin(id, t.NodeNamed(record.PinnedTo))
	}
	if record.LeftBy != "" {
		n := t.NodeNamed(record.LeftBy)
		if n == nil || record.Token != 0 {
			return false
		}
		t.MarkLeft(id, n)
	}
	if !t.LoadFormat9(id, record) || !t.LoadLease(id, record) {
		return false
	}
	if s.Token != 0 {
		t.Node(s.Holder).Reach.Extend(s.Name)
	}
	return true
}

// Head returns what NewTable would need, were the table stored as of an entry.
func (t *Table) Head(applied *wire.EntryID) *wire.Head {
	head := &wire.Head{Applied: applied, Revision: t.Revision(), Forgotten: t.forgotten.revision}
	t.StoreEmbargo(head)
	t.StoreOrders(head)
	return head
}

// Lease describes a shard to a caller.
func (t *Table) Lease(shard string) *pb.Lease {
	record := &wire.Shard{}
	t.record(t.ShardNamed(shard), record)
	record.Name = shard
	record.Retired = t.Retired(shard)
	return lease.Describe(record)
}

// StrandedBy returns a node that has died or stopped, and left the shard with no holder and no candidate, or nil. It is the same one until the shard changes.
func (t *Table) StrandedBy(s *lease.Shard) *lease.Node {
	if s.Token != 0 || len(s.Candidates) > 0 {
		return nil
	}
	for _, c := range s.Kept() {
		if n := t.Node(c.Node); Strands(n) && !t.Retired(s.Name) {
			return n
		}
	}
	return nil
}

// Strands reports whether a node's kept candidacies were meant to be led. They were not if it runs, and has stood again without them.
func Strands(n *lease.Node) bool { return n.KeptCount > 0 && (n.CutShort || len(n.Stands) == 0) }
