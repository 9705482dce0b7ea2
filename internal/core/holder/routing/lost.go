package routing

import (
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// No ping travels with the grants, so none shows that a relay has lost a bid or an accept. The leader does, by asking again.

// Late reports whether a call about leases has been sent, and its answer is late by the carrier's measure. The Op may be nil.
func (r *Router) Late(now mono.Instant, op *calls.Op) bool {
	s := r.carrier[calls.Leases]
	if op == nil || op.Copies == 0 || s == nil || r.squeezed() {
		return false
	}
	return now.Sub(op.FirstSent) > r.limit(max(s.ways[calls.Leases].work.average, s.delay(now, calls.Leases)))
}

// SendAround sends such a call by each other session that is doing well.
func (r *Router) SendAround(now mono.Instant, op *calls.Op) {
	for _, s := range r.open {
		if s.sound && !s.ways[calls.Leases].beaten {
			r.calls.SendAgain(now, s.stream, op)
		}
	}
}
