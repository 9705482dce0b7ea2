package routing

import (
	"errors"

	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// Renewals and bulk never share a session while the node can reach two servers. Small reads and writes travel with the heartbeats, which
// saves packets. Once they become bulk their session is laden: they keep it, and the renewals move to the node's other one.
// If a laden session is clogged, its calls move to a third, which only such a node opens. See journal/serving/own-way.md.

var errClogged = errors.New("large values pass too slowly")

// bulk is what the node knows of its large reads and writes.
type bulk struct {
	until mono.Instant // Their session is laden for a while after the last, or renewals would change sides with each value.
	stays mono.Instant // Having left a clogged session, they leave no other before this.
}

// weigh finds whether the carrier of reads and writes is laden. The size of a first answer shows only as it arrives.
func (r *Router) weigh(now mono.Instant) {
	carrier := r.carrier[calls.Data]
	trickles := carrier != nil && carrier.partsSince != 0 && now.Sub(carrier.partsSince) >= r.patience
	if r.calls.Bulky() || trickles && r.calls.Reading() { // A large notice follows the heartbeats, so moving those would only have it sent again.
		r.bulk.until = now.Add(probeEvery)
	}
	for _, s := range r.open {
		s.stream.Laden = s == carrier && now < r.bulk.until && s.usable() && !s.refusing
	}
}

func (s *session) laden() bool { return s != nil && s.stream.Laden }

// cloggedAt is when a laden session has been beaten for too long, and its calls should move. Being beaten is not enough, since its pings
// always wait behind its values. The narrow link may be the node's own, where no move helps. So after one move the calls stay for deadCall.
func (r *Router) cloggedAt(s *session) mono.Instant {
	if !s.laden() || s.idle() || !s.ways[calls.Data].beaten {
		return mono.Never
	}
	return max(r.bulk.stays, s.stream.OwedSince().Add(dialPatience))
}

// spare returns a sound session that carries nothing, or nil.
func (r *Router) spare() (best *session) {
	for _, s := range r.open {
		if s.sound && s != r.carrier[calls.Leases] && s != r.carrier[calls.Data] && (best == nil || r.rank(s, calls.Data) > r.rank(best, calls.Data)) {
			best = s
		}
	}
	return best
}

// steerBulk is steer for a laden session. It is hung up when its calls leave, or their values would cross the node's link twice.
func (r *Router) steerBulk(now mono.Instant) {
	s := r.carrier[calls.Data]
	if next := r.spare(); next != nil && now >= r.cloggedAt(s) {
		r.fail(now, s, errClogged)
		r.carrier[calls.Data] = next
		r.bulk.stays = now.Add(deadCall)
		next.stream.Laden = true
	}
}

// wantsThird reports whether bulk needs a session that the node lacks: it shares that of the renewals, or is clogged.
func (r *Router) wantsThird(now mono.Instant) bool {
	s := r.carrier[calls.Data]
	return s.laden() && (s == r.carrier[calls.Leases] || now >= r.cloggedAt(s)) && r.spare() == nil && !r.squeezed()
}
