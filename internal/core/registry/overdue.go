package registry

import (
	"slices"
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const (
	// confirmWithin is how long shards go on counting as unled for a node that does not mean to stand.
	confirmWithin = 30 * time.Second
	// A tick looks at so many nodes for those, so each of 20,000 is looked at within a few seconds.
	overdueInTick = 64
)

// EndOverdue proposes to end the candidacies of a node which has been Unconfirmed for too long.
func (o *LeaderState) EndOverdue(now mono.Instant) {
	all := o.Nodes()
	from := min(o.overdueFrom, len(all))
	some := all[from:min(from+overdueInTick, len(all))]
	o.overdueFrom = (from + len(some)) % max(1, len(all))
	overdue := func(n *lease.Node) bool { return n.Unconfirmed && now.Sub(n.Restart.At) >= confirmWithin }
	if o.endingOverdue > 0 || !slices.ContainsFunc(some, overdue) {
		return
	}
	m, stands := &wire.EndUnconfirmed{}, 0
	for _, n := range some {
		if overdue(n) && stands < maxEvictedStands {
			m.Nodes = append(m.Nodes, n.Name)
			stands += len(n.Stands)
		}
	}
	o.Propose(&wire.Command{Kind: &wire.Command_EndUnconfirmed{EndUnconfirmed: m}})
}
