package lease

import (
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// Every server counts down the leases that cannot be renewed, but one that has restarted or been away has lost count, and
// would end them late if it came to lead. So the leader logs how long they have left: when a server returns, and also now and then,
// since there may be no leader by that time. The last reminder is stored, and a server that restarts counts on from there.
//
// That is the count by which the leader would itself expire them, and it needs no warning of its own. The leader has applied
// what made them unrenewable, so every later leader has that in its log, and renews none of them in its interim. Only a
// Clear could let them be renewed, and a reminder that follows one leaves them alone.

// worthStoring reports whether a reminder that no server is waiting for would take enough off the stored count to be worth a command.
func worthStoring(remaining, stored time.Duration) bool {
	return stored-remaining >= max(750*time.Millisecond, stored/10)
}

// Remind has the sweep look at each node that has such leases. If a server has returned, each gets a reminder.
func (o *LeaderState) Remind(returned bool) {
	for _, n := range o.Nodes() {
		if n.HasUnrenewable() {
			n.visit.remind = true
			n.visit.awaited = n.visit.awaited || returned
			o.reschedule(n)
		}
	}
}

// proposeReminder logs how long the node's unrenewable leases have left. No proposal ahead of it may make another lease unrenewable.
func (o *LeaderState) proposeReminder(now mono.Instant, n *Node) {
	if o.inFlux(n.Name, n.Incarnation) || len(o.revoking[n.Name]) > 0 {
		return
	}
	var remaining, stored time.Duration
	for _, id := range n.Held {
		if s := o.Shard(id); o.unrenewable(s) {
			remaining = max(remaining, o.Deadline(s).Sub(now))
			stored = max(stored, o.storedTimeLeft(s))
		}
	}
	if remaining > 0 && (n.visit.awaited || worthStoring(remaining, stored)) { // With none left, they are about to expire.
		o.Propose(&wire.Command{Kind: &wire.Command_Remind{Remind: &wire.Remind{Node: n.Name, RemainingNs: int64(remaining)}}})
	}
}

// ApplyRemind shortens this server's countdown of a node's unrenewable leases to the time that the leader has logged.
func (t *Table) ApplyRemind(now mono.Instant, m *wire.Remind) {
	n := t.NodeNamed(m.Node)
	if n == nil {
		return
	}
	t.EditNode(n).RemindedRemainingNs = m.RemainingNs
	for _, id := range n.Held {
		if s := t.Shard(id); t.unrenewable(s) {
			s.ownDeadline = min(s.ownDeadline, now.Add(time.Duration(m.RemainingNs)))
		}
	}
	t.survey(n)
}

// outdateReminder drops the node's stored reminder, because another of its leases is becoming unrenewable. The
// reminder says nothing of that lease, and a server that restarted and went by it would end the lease too early.
func (t *Table) outdateReminder(n *Node) {
	if n.RemindedRemainingNs != 0 {
		t.EditNode(n).RemindedRemainingNs = 0
	}
}
