// Package orders applies what operators ask for: moves, drains, pauses, retirements, policies and rebalancing. None of it ends a lease.
// It only bears on who is granted the next.
package orders

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/candidacy"
	"tenure/internal/core/failovers"
	"tenure/internal/core/index"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// A Table adds the orders to the parts below it.
type Table struct {
	candidacy.Table
	orders      *wire.Orders
	pauses      pauses
	retired     retirements
	policies    *wire.Policies // Never changed in place.
	rebalancing *wire.Rebalancing
	spelt       spellings

	remembered
}

// remembered differs between servers, so no command's outcome may depend on it.
type remembered struct {
	departed  departed
	begun     map[string]begun // The latest of each retired name, if this server has applied it.
	failovers *failovers.History
	toStore   toStore
}

type toStore struct {
	Retirements []Retirement
	Pauses      *wire.Pauses
	Policies    *wire.Policies
}

// New returns a Table with the orders in the stored head, which may be nil.
func New(below candidacy.Table, head *wire.Head, history *failovers.History) Table {
	return Table{
		Table:       below,
		orders:      head.GetOrders(),
		pauses:      pauses{pins: map[lease.ShardID]lease.NodeID{}},
		retired:     retirements{erased: map[string]bool{}, at: map[string]uint64{}, undoneAt: head.GetUnretiredAt()},
		rebalancing: head.GetRebalancing(),
		spelt:       spellings{},
		remembered:  remembered{departed: departed{floor: head.GetRevision()}, begun: map[string]begun{}, failovers: history},
	}
}

// StoreOrders fills in what New reads.
func (t *Table) StoreOrders(head *wire.Head) {
	head.Orders, head.Rebalancing, head.UnretiredAt = t.orders, t.rebalancing, t.retired.undoneAt
}

// TakeOrders returns the retirements since the last call, in order, and the pauses and the policies if those have changed.
func (t *Table) TakeOrders() ([]Retirement, *wire.Pauses, *wire.Policies) {
	taken := t.toStore
	t.toStore = toStore{}
	return taken.Retirements, taken.Pauses, taken.Policies
}

// Pending counts a leader's proposals that are not yet applied.
type Pending struct {
	table    *Table
	draining map[drainee]int // Drains, which hold up grants.
	moving   map[string]int  // Moves, likewise.
	keeping  map[string]int  // Retirements that keep a shard's metadata.
	arriving spellings       // Of registrations.
}

// NewPending returns the counts for a leader's new term.
func (t *Table) NewPending() *Pending {
	return &Pending{t, map[drainee]int{}, map[string]int{}, map[string]int{}, spellings{}}
}

// CountOrders is called with +1 for a proposal, and with -1 when the proposal is applied or withdrawn.
func (o *Pending) CountOrders(call *pb.Call, by int) {
	switch {
	case call.GetRegister() != nil:
		o.arriving.count(call.GetRegister().Node, call.GetRegister().Zone, by)
	case call.GetDrain() != nil && !call.GetDrain().Undo:
		index.Count(o.draining, drainee{call.GetDrain().Node, call.GetDrain().Zone}, by)
	case Keeps(call.GetRetire()):
		for _, name := range call.GetRetire().Shards {
			index.Count(o.keeping, name, by)
		}
	case call.GetMove() != nil:
		index.Count(o.moving, call.GetMove().Shard, by)
	case call.GetAcceptShardLoss() != nil:
		for _, shard := range call.GetAcceptShardLoss().Shards {
			index.Count(o.moving, shard, by)
		}
	}
}

// Draining reports whether the node is drained, or will be by the time that what is proposed now is applied.
func (o *Pending) Draining(n *lease.Node) bool {
	return n.Drained || o.draining[drainee{node: n.Name}] > 0 || o.draining[drainee{zone: n.Zone}] > 0
}

// Moving reports whether a move of the shard is ahead of what is proposed now. A grant behind it would undo it.
func (o *Pending) Moving(shard string) bool { return len(o.moving) > 0 && o.moving[shard] > 0 }
