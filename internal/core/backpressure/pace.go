package backpressure

import (
	"time"

	"tenure/internal/core/mono"
)

// A Pacer keeps some work to a rate. Each piece has a price, which is how long that rate takes to earn it, and the next is due
// when all before it have been paid for. It is a token bucket that may be overdrawn. The zero Pacer owes nothing.
type Pacer struct{ paidAt mono.Instant }

// Spend charges a price. Time that went unused before since is not saved up, so a caller allows a burst by giving an earlier instant.
func (p *Pacer) Spend(since mono.Instant, price time.Duration) {
	p.paidAt = max(p.paidAt, since).Add(price)
}

// Debt is how long the next piece must wait.
func (p *Pacer) Debt(now mono.Instant) time.Duration { return max(0, p.paidAt.Sub(now)) }
