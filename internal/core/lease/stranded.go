package lease

import "tenure/internal/core/wire"

// A node that is proven dead, or is superseded, stands for nothing, just like one that has stopped in good order. But its shards were
// meant to be led. So it is remembered which it was, and a shard that it leaves with nobody counts as unled, as it would beside a node
// that had only fallen silent. Nothing is decided by that.

// noteCutShort takes a node whose incarnation is ending.
func (t *Table) noteCutShort(n *Node) {
	if len(n.Stands) > 0 && t.rules >= wire.RulesOf9 {
		t.editNode(n).CutShort = true
	}
}

// StrandedBy returns a node that has died and left the shard with no holder and no candidate, or nil. It is the same one until the shard changes.
func (t *Table) StrandedBy(s *Shard) *Node {
	if s.Token != 0 || len(s.Candidates) > 0 {
		return nil
	}
	for _, c := range s.Kept() {
		if n := t.nodes[c.Node]; n.CutShort && !t.Retired(s.Name) {
			return n
		}
	}
	return nil
}
