package lease

import (
	"time"

	"tenure/internal/core/mono"
)

// A call that costs a step for each of its node's leases or candidacies is charged to that node, at some twenty times what it
// costs, and time pays the debt off. Package registry holds back the calls of a node that owes too much. None of this bears on safety.

const (
	LookCost = 250 * time.Nanosecond // To look at a lease.
	CopyCost = 4 * time.Microsecond  // To sort and send an orphan, or to store a candidacy again.
)

// Charge adds to the node's debt.
func (n *Node) Charge(now mono.Instant, cost time.Duration) { n.paidAt = max(n.paidAt, now).Add(cost) }

// Debt is how long the node will take to pay for its calls.
func (n *Node) Debt(now mono.Instant) time.Duration { return n.paidAt.Sub(now) }
