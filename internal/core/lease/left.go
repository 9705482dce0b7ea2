package lease

import (
	"maps"
	"slices"
)

// A drain must leave no shard unled. A drained candidate is its shard's last resort, but a holder that only acquired its shard is no
// candidate. So the table remembers that it has left the shard to others, and lets it acquire that one again. Like a candidacy, this
// keeps the shard in the table and ends with the incarnation. It also ends when the shard is granted: the node may be behind from then on.

// leaves reports whether the holder's release would leave the shard. One that has had no candidate since the drain was not asked
// for, and its holder would only take it back from whoever else acquires it.
func (t *Table) leaves(s *Shard) bool {
	return t.nodes[s.Holder].Drained && (len(s.Candidates) > 0 || s.deserted) && s.Candidate(s.Holder) == nil && t.rules >= rulesOf7
}

// desert takes the end of a candidacy. A drained holder may already have been asked to yield to that node.
func (t *Table) desert(id ShardID, candidate NodeID) {
	if s := t.Shard(id); s.Token != 0 && s.Holder != candidate && t.nodes[s.Holder].Drained && t.rules >= rulesOf7 {
		t.editShard(id).deserted = true
	}
}

func (t *Table) markLeft(id ShardID, n *Node) {
	if n.left == nil {
		n.left = map[ShardID]bool{}
	}
	n.left[id] = true
	t.Shard(id).LeftBy = n.ID
}

func (t *Table) unmarkLeft(id ShardID) {
	if by := t.Shard(id).LeftBy; by != 0 {
		delete(t.nodes[by].left, id)
		t.editShard(id).LeftBy = 0
	}
}

func (t *Table) unmarkAllLeft(n *Node) {
	for _, id := range slices.Sorted(maps.Keys(n.left)) {
		t.unmarkLeft(id)
	}
}

// Left counts the shards that the node has left, and that have had no holder since. It stands for none of them.
func (n *Node) Left() int { return len(n.left) }

// FallsBackOn reports whether the shard may be granted to the node though that is drained.
func (s *Shard) FallsBackOn(n NodeID) bool { return s.LeftBy == n || s.Candidate(n) != nil }
