package placement

import (
	"cmp"

	"tenure/internal/core/lease"
)

// An heir is the node to which rebalancing would like a shard to go. Unlike an operator's successor it gets no shard without a
// canvass: nobody has chosen to risk the last holder's last writes for the sake of an even load.

// Favour names a shard's heir, or with zero says that it has none.
func (c *Chooser) Favour(shard lease.ShardID, heir lease.NodeID) {
	if c.heirs == nil {
		c.heirs = map[lease.ShardID]lease.NodeID{}
	}
	c.heirs[shard] = heir
	if heir == 0 {
		delete(c.heirs, shard)
	}
}

// compareForHeir ranks bids: the furthest ahead, then the heir, and then the node that gave the shard up for it.
func compareForHeir(heir, releaser lease.NodeID, a, b *bid) int {
	rank := func(n lease.NodeID) int {
		switch n {
		case heir:
			return 2
		case releaser:
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(rank(a.node), rank(b.node)))
}
