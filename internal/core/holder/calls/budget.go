package calls

import (
	"time"

	"tenure/internal/core/mono"
)

const (
	// A quiet node may have this many copies on their way in each class, which covers a change of session.
	reserveCopies = 16
	// An answer earns this much of another, so a busy node has more.
	copiesPerAnswer = 0.25
	// What was earned or spent is forgotten over about this long. An empty budget thus gains two copies a second.
	budgetMemory = 8 * time.Second
)

// A retryBudget limits one class's copies after the first of each call, whether they are hedges or retries.
//
// A copy that turns out to have been needed is refunded, so a failover costs nothing however many calls it moves. A copy that was refused,
// lost or needless is not. Such copies can therefore be only a fraction of the calls that are answered, and a cluster that is slow to
// answer is sent less instead of more.
type retryBudget struct {
	balance float64 // Over the reserve.
	agedAt  mono.Instant
}

func (b *retryBudget) allows() bool { return reserveCopies+b.balance >= 1 }
func (b *retryBudget) spend()       { b.balance = max(b.balance-1, -reserveCopies) }

// answered takes the final answer to a call of which so many copies were sent.
func (b *retryBudget) answered(copies int) {
	b.balance += copiesPerAnswer
	if copies > 1 {
		b.balance++
	}
}

// age is called for each heartbeat that is answered, so the budget does not fill while the cluster is away.
func (b *retryBudget) age(now mono.Instant) {
	b.balance *= 1 - min(1, now.Sub(b.agedAt).Seconds()/budgetMemory.Seconds())
	b.agedAt = now
}

// needsBudget reports whether the next copy of an Op must be paid for. Vital calls are few, and a node that
// saved on them would lose its leases in an election. After OVERLOADED the hint sets the pace.
func (op *Op) needsBudget() bool {
	return op.Copies > 0 && !op.class.Vital() && !op.turnedAway
}
