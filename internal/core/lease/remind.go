package lease

import (
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// Every server counts down the leases that cannot be renewed, but one that has restarted or been away has lost count, and
// would end them late if it came to lead. So when a server returns, the leader logs how long they have left.
//
// That is the count by which the leader would itself expire them, and it needs no warning of its own. The leader has applied
// what made them unrenewable, so every later leader has that in its log, and renews none of them in its interim. Only a
// Clear could let them be renewed, and a reminder that follows one leaves them alone.

// Remind has the sweep propose a reminder for each node that has such leases.
func (o *Office) Remind() {
	for _, n := range o.Nodes() {
		if len(n.Held) > n.usable || n.suspected() && n.usable > 0 {
			n.visit.remind = true
			o.reschedule(n)
		}
	}
}

// proposeReminder speaks for every lease that is unrenewable when it is applied. So no proposal ahead of it may add to those.
func (o *Office) proposeReminder(now mono.Instant, n *Node) {
	if o.inFlux(n.Name, n.Incarnation) || len(o.revoking[n.Name]) > 0 {
		return
	}
	var remaining time.Duration
	for _, id := range n.Held {
		if s := o.Shard(id); o.unrenewable(s) {
			remaining = max(remaining, o.deadline(s).Sub(now))
		}
	}
	if remaining > 0 { // Otherwise they are about to expire.
		o.Propose(&wire.Command{Kind: &wire.Command_Remind{Remind: &wire.Remind{Node: n.Name, RemainingNs: int64(remaining)}}})
	}
}

// remind applies the command. It changes nothing that is stored.
func (t *Table) remind(now mono.Instant, m *wire.Remind) {
	n := t.NodeNamed(m.Node)
	if n == nil {
		return
	}
	for _, id := range n.Held {
		if s := t.Shard(id); t.unrenewable(s) {
			s.ownDeadline = min(s.ownDeadline, now.Add(time.Duration(m.RemainingNs)))
		}
	}
	t.survey(n)
}
