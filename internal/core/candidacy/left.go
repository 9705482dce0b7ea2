package candidacy

import (
	"maps"
	"slices"

	"tenure/internal/core/lease"
)

// A drain must leave no shard unled. A drained candidate is its shard's last resort, but a holder that only acquired its shard is no
// candidate. So the table remembers that it has left the shard to others, and lets it acquire that one again. Like a candidacy, this
// keeps the shard in the table and ends with the incarnation. It also ends when the shard is granted: the node may be behind from then on.

// Leaves reports whether a release by the holder would leave the shard to others in that sense. It would not if the shard has had no
// candidate since the drain. Nobody has asked for such a shard, and its holder would only take it back from whoever else acquires it.
func (t *Table) Leaves(s *lease.Shard) bool {
	return t.Node(s.Holder).Drained && (len(s.Candidates) > 0 || s.Deserted) && s.Candidate(s.Holder) == nil
}

// noteDesertion is called when a candidacy ends. If the shard's holder is drained, it may already have been asked to yield
// to that candidate. The shard remembers this, so that the holder may take it back although no candidate is left.
func (t *Table) noteDesertion(id lease.ShardID, candidate lease.NodeID) {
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

// UnmarkLeft undoes MarkLeft, whichever node had left the shard.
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
