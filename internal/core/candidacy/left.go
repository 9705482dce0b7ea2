package candidacy

import (
	"maps"
	"slices"

	"tenure/internal/core/lease"
)

// A drain must leave no shard unled. A drained candidate is its shard's last resort, but a holder that only acquired its shard is no
// candidate. So the table remembers that it has left the shard to others, and lets it acquire that one again. Like a candidacy, this
// keeps the shard in the table and ends with the incarnation. It also ends when the shard is granted: the node may be behind from then on.

// Leaves reports whether the holder's release would leave the shard. One that has had no candidate since the drain was not asked
// for, and its holder would only take it back from whoever else acquires it.
func (t *Table) Leaves(s *lease.Shard) bool {
	return t.Node(s.Holder).Drained && (len(s.Candidates) > 0 || s.Deserted) && s.Candidate(s.Holder) == nil
}

// desert takes the end of a candidacy. A drained holder may already have been asked to yield to that node.
func (t *Table) desert(id lease.ShardID, candidate lease.NodeID) {
	if s := t.Shard(id); s.Token != 0 && s.Holder != candidate && t.Node(s.Holder).Drained {
		t.EditShard(id).Deserted = true
	}
}

// MarkLeft notes that the node has left the shard.
func (t *Table) MarkLeft(id lease.ShardID, n *lease.Node) {
	if n.LeftShards == nil {
		n.LeftShards = map[lease.ShardID]bool{}
	}
	n.LeftShards[id] = true
	t.Shard(id).LeftBy = n.ID
}

// UnmarkLeft undoes that, whichever node it was.
func (t *Table) UnmarkLeft(id lease.ShardID) {
	if by := t.Shard(id).LeftBy; by != 0 {
		delete(t.Node(by).LeftShards, id)
		t.EditShard(id).LeftBy = 0
	}
}

func (t *Table) unmarkAllLeft(n *lease.Node) {
	for _, id := range slices.Sorted(maps.Keys(n.LeftShards)) {
		t.UnmarkLeft(id)
	}
}
