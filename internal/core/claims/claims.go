// Package claims has the fields that candidacies, records and operators' orders keep of each shard and node. A lease.Shard and a
// lease.Node carry them, so that they are no cache miss away, but no lease begins or ends by them. All but a Reach are replicated.
package claims

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/index"
)

// OfShard is a shard's part. It is changed only by the packages that its fields name.
type OfShard struct {
	Candidates []Candidate // See package candidacy, as for LeftBy, kept and deserted.
	MovedAt    uint64      // See package orders, as for Successor, HandedOver, pinned and Retired.
	Successor  index.NodeID
	LeftBy     index.NodeID
	KeptCount  uint8 // How many of its candidacies are kept.
	Form       uint8 // Where package records has its record.
	Deserted   bool  // A candidate has withdrawn while the holder was drained.
	Lasting    bool  // It has a record that keeps it in the table.
	Pinned     bool  // To its last holder.
	HandedOver bool  // The move to its Successor accepts no loss. It means nothing without one.
	Format9    bool  // It has a record of that format. See package former.
	Retired    bool

	room [3]Candidate // For the usual number of Candidates, which are then no cache miss away, and no object for the collector.
}

// Init prepares the claims of a new shard, which must never be copied afterwards.
func (s *OfShard) Init() { s.Candidates = s.room[:0] }

// Any reports whether something other than a lease or a kept candidacy keeps the shard in the table.
func (s *OfShard) Any() bool { return len(s.Candidates) > 0 || s.LeftBy != 0 || s.Lasting || s.Pinned }

// A Candidate is a node that stands for a shard.
type Candidate struct {
	Node      index.NodeID
	Priority  int32
	Unfit     bool
	Condition uint8 // A pb.Replica_Condition, by the node's word.

	Bounded  bool  // It asks for a max_lag.
	Declares bool  // It declares a quorum.
	Slot     int32 // The shard's place in the node's Stands.
}

// Candidate returns the node's candidacy for the shard, or nil.
func (s *OfShard) Candidate(n index.NodeID) *Candidate {
	for i := range s.Candidates {
		if s.Candidates[i].Node == n {
			return &s.Candidates[i]
		}
	}
	return nil
}

// Has reports whether the node stands for the shard, or is kept for it.
func (s *OfShard) Has(n index.NodeID) bool { return s.Entry(n) >= 0 }

// Entries returns the shard's candidates, and then those that are kept.
func (s *OfShard) Entries() []Candidate { return s.Candidates[:len(s.Candidates)+int(s.KeptCount)] }

// Kept returns the candidacies of nodes that have stopped or restarted, and may be about to stand again.
func (s *OfShard) Kept() []Candidate { return s.Entries()[len(s.Candidates):] }

// Entry returns the place among the shard's entries of the node's, or -1.
func (s *OfShard) Entry(n index.NodeID) int {
	for i, c := range s.Entries() {
		if c.Node == n {
			return i
		}
	}
	return -1
}

// FallsBackOn reports whether the shard may be granted to the node though that is drained.
func (s *OfShard) FallsBackOn(n index.NodeID) bool { return s.LeftBy == n || s.Candidate(n) != nil }

// ForcedSuccessor is the node that may have a vacant shard at any position, or zero. An operator has named it while the shard was vacant, or has
// revoked the lease, and so has accepted the loss. A move with no date may have outlived its holder.
func (s *OfShard) ForcedSuccessor() index.NodeID {
	if s.MovedAt == 0 || s.HandedOver {
		return 0
	}
	return s.Successor
}

// OfNode is a node's part.
type OfNode struct {
	Stands    []index.ShardID
	KeptCount int // How many of its candidacies are kept.

	LeftShards   map[index.ShardID]bool
	Knows        map[index.ShardID]bool // The shards whose known position of format 9 counts towards its share.
	PinnedShards map[index.ShardID]bool // The shards that a pause has pinned to it.
}

// Slots returns the node's Stands, and then the shards of its kept candidacies.
func (n *OfNode) Slots() []index.ShardID { return n.Stands[:len(n.Stands)+n.KeptCount] }

// KeptStands returns the shards of the node's kept candidacies.
func (n *OfNode) KeptStands() []index.ShardID { return n.Slots()[len(n.Stands):] }

// Left counts the shards that the node has left, and that have had no holder since. It stands for none of them.
func (n *OfNode) Left() int { return len(n.LeftShards) }

// ClaimCount counts what keeps shards in the table for a node, apart from its leases.
func (n *OfNode) ClaimCount() int { return len(n.Slots()) + len(n.LeftShards) + len(n.PinnedShards) }

// A reach is what is known of where a node's shards lie, so that a renewal need not go through them. It is not replicated.
type Reach struct {
	Within pb.Prefixes   // They cover all that the present incarnation holds or stands for.
	Stray  index.ShardID // The last that was found outside a certificate's prefixes.
}

// Extend takes a shard that the node has come to hold, or to stand for.
func (r *Reach) Extend(shard string) {
	if !r.Within.Cover(shard) {
		r.Within = nil
	}
}
