package routing

import (
	"time"

	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// Each server that a node tries is given the electionAllowance, so a short lease affords two, and three of seven may be ill.
// So when a lease is about to lapse and a renewal is late, the node stops taking turns. It dials as if it had no session, and
// sends the renewal by each one that opens. That adds load, so it is not done while any server is short of CPU.

// rescueTime is enough to dial four servers, and hear from the last.
const rescueTime = 4*stagger*3/2 + 200*time.Millisecond

// Leases tell a Router how long it has.
type Leases interface {
	// NextLapse is when the next lease will lapse unless it is renewed. Beyond the horizon it may err on the early side.
	NextLapse(horizon mono.Instant) mono.Instant
}

func (r *Router) tendRescue(now mono.Instant) {
	r.rescuing = r.needsRescue(now)
	if !r.rescuing || r.calls.Held(now, calls.Renewing) {
		return
	}
	for _, s := range r.open {
		if _, owes := s.stream.OwesRenewal(); s.healthy() && !owes {
			r.calls.Renew(now, s.stream)
		}
	}
}

func (r *Router) needsRescue(now mono.Instant) bool {
	owedSince := mono.Never
	for _, s := range r.open {
		if since, owes := s.stream.OwesRenewal(); owes {
			owedSince = min(owedSince, since)
		}
	}
	usual := min(r.heartbeats.last, r.heartbeats.beforeLast)
	if owedSince == mono.Never || r.squeezed() || !r.alarm.Due(now, owedSince.Add(r.basePatience+2*usual)) {
		return false
	}
	ahead := min(rescueTime, (r.cfg.TTL-r.cfg.Margin)*2/5) // A lease that is renewed on time keeps two thirds.
	lapsesAt := r.leases.NextLapse(now.Add(ahead))
	return lapsesAt != mono.Never && r.alarm.Due(now, lapsesAt.Add(-ahead))
}
