package lease

import "tenure/internal/core/mono"

// A new leader assumes that every lease was renewed just as it took office. If the servers can show that a node had fallen silent before
// that (package lastseen), the node's count goes on as if there had been no election. It is only ever shortened by way of a suspicion,
// so every node first has a heartbeat's time to reach the new leader.

// Resume takes, for each incarnation, an instant after which it sent no renewal that was answered before this Office began.
func (o *Office) Resume(latest func(incarnation uint64) mono.Instant) {
	for i := range o.unheard {
		u := &o.unheard[i]
		n := o.nodes[u.id]
		if !n.assumed {
			continue
		}
		n.renewedBy = latest(n.Incarnation)
		if n.heard == u.heard {
			n.heard = min(n.heard, max(n.renewedBy, n.kept.Add(-n.Interval())))
			u.heard = n.heard
		}
		o.glances[n.ID].until = 0
		o.reschedule(n)
	}
}

// resumeCount takes a node that is about to be suspected.
func (n *Node) resumeCount() {
	if n.assumed {
		n.kept = min(n.kept, n.renewedBy)
	}
}
