package balance

import (
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// A node flaps if it comes back, is given shards, and has to come back again within this long.
const flapWithin = 10 * time.Minute

// comebacks has the last return of each node that has been refilled after one.
type comebacks map[lease.NodeID]comeback

type comeback struct {
	at mono.Instant
	// How long it must stay before it is given more: twice the longest time between two of its returns.
	probation time.Duration
}

// refill takes a node to which a move is beginning.
func (c comebacks) refill(n *lease.Node) {
	if _, known := c[n.ID]; !known && cameBackAt(n) != 0 {
		c[n.ID] = comeback{at: cameBackAt(n)}
	}
}

// flaps reports whether a node would probably take down whatever it was given. It notes any return since it was last asked.
func (c comebacks) flaps(now mono.Instant, n *lease.Node) bool {
	last, known := c[n.ID]
	gap := cameBackAt(n).Sub(last.at)
	if !known || gap > flapWithin {
		delete(c, n.ID)
		return false
	}
	last = comeback{cameBackAt(n), max(last.probation, 2*gap)}
	c[n.ID] = last
	return now.Sub(last.at) < last.probation
}
