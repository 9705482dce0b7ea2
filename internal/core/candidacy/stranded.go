package candidacy

import (
	"tenure/internal/core/lease"
)

// A node that is proven dead, or is superseded, stands for nothing, just like one that has stopped in good order. But its shards were
// meant to be led. So it is remembered which it was, and a shard that it leaves with nobody counts as unled, as it would beside a node
// that had only fallen silent. Nothing is decided by that.

// noteCutShort records that a node's incarnation is ending while it still stands for shards.
func (t *Table) noteCutShort(n *lease.Node) {
	if len(n.Stands) > 0 {
		t.EditNode(n).CutShort = true
	}
}
