package leases

import "tenure/internal/core/mono"

// Promised extends a lease as if a renewal had been sent at the instant from. The caller vouches that every sponsor of the
// lease has promised since then; see package failsafe. A lease that has lapsed may have expired, so it stays lapsed.
func (b *Book) Promised(now mono.Instant, token Token, from mono.Instant) {
	if l := b.byToken[token]; l != nil && now < b.stopAt(b.deadlineOf(l)) {
		told := len(*b.events)
		if b.extend(now, l, deadline(from, b.terms.TTL)); len(*b.events) > told {
			(*b.events)[told].Promised = true
		}
	}
}
