package candidacy

import (
	"tenure/internal/core/lease"
)

// A node that is proven dead, or is superseded, stands for nothing, just like one that has stopped in good order. It is remembered
// which it was, so that the former counts as a standby that is down. No choice is decided by that.

// noteCutShort records that a node's incarnation is ending while it still stands for shards.
func (t *Table) noteCutShort(n *lease.Node) {
	if len(n.Stands) > 0 {
		t.EditNode(n).CutShort = true
	}
}
