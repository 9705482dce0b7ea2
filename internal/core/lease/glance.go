package lease

import (
	"time"

	"tenure/internal/core/mono"
)

// A Glance is all that the choice of a holder needs to know of a node, in one place. The same facts are spread over six cache lines in a Node,
// and a storm asks for them millions of times.
type Glance struct {
	Live     bool // The node is LeaderState.Live, and is not Unconfirmed.
	Drained  bool
	Held     int32
	Name     string
	Absence  Absence
	Restart  Restart
	Interval time.Duration

	until mono.Instant // Time alone will not change it before then. A command that edits the node, or a sign of life, sets this to zero.
}

// Glance returns a node's Glance, which is good until the next command or call.
func (o *LeaderState) Glance(now mono.Instant, id NodeID) *Glance {
	g := &o.glances[id]
	if now >= g.until {
		o.glanceAgain(now, o.nodes[id], g)
	}
	return g
}

func (o *LeaderState) glanceAgain(now mono.Instant, n *Node, g *Glance) {
	*g = Glance{Live: o.Live(now, n) && !n.Unconfirmed, Drained: n.Drained, Held: int32(len(n.Held)), Absence: n.Absence, Restart: n.Restart, Interval: n.Interval()}
	g.Name = n.Name
	switch _, saysLate := o.lateness.nodes[n.ID]; {
	case !n.Expected():
		g.until = mono.Never
	case !saysLate:
		g.until = n.silentAfter()
	}
}
