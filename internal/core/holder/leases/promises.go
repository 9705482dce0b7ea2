package leases

import "tenure/internal/core/mono"

// Promised gives a lease the time that a renewal would have, had that left at the instant given. The caller vouches that every one of
// its sponsors has promised since then; see package failsafe. A lease that has lapsed may have expired, and stays lapsed.
func (b *Book) Promised(now mono.Instant, token Token, from mono.Instant) {
	if l := b.byToken[token]; l != nil && now < b.stopAt(b.deadlineOf(l)) {
		told := len(*b.events)
		if b.extend(now, l, deadline(from, b.terms.TTL)); len(*b.events) > told {
			(*b.events)[told].Promised = true
		}
	}
}
