package leases

import (
	"time"

	"tenure/internal/core/mono"
)

// A node whose answers come too late cannot lead, and yet its heartbeats may be arriving and keeping its leases. Only the
// leader can tell that from an outage, so the node says that it is late, and the leader decides. None of this bears on safety.

// A node counts as late until it has gone this long without a lapse, so one that lapses again and again stays late. This is a third of the
// time after which the leader revokes a late node's leases, since the end of an outage must not cause that.
const lateFor = time.Second

// lateness follows an imaginary lease that every answered heartbeat renews, so that a node with no lease knows that it is late too.
type lateness struct {
	lapsesAt  mono.Instant
	askedAt   mono.Instant // When the last heartbeat was made.
	awaiting  bool         // The last heartbeat has not been answered.
	lateUntil mono.Instant
}

// Late is called for each heartbeat that is made, and returns what it should say.
func (b *Book) Late(now mono.Instant) bool {
	l := &b.lateness
	if !l.awaiting && now >= l.lapsesAt { // The node has not been asking, which is no fault of its answers.
		l.lapsesAt = b.stopAt(deadline(now, b.terms.TTL))
	}
	l.askedAt = now
	l.awaiting = true
	l.noteLapse(now)
	return now < l.lateUntil
}

func (l *lateness) answered(now, sent, lapsesAt mono.Instant) {
	l.noteLapse(now)
	l.lapsesAt = max(l.lapsesAt, lapsesAt)
	l.awaiting = l.awaiting && sent < l.askedAt
}

func (l *lateness) noteLapse(now mono.Instant) {
	if l.awaiting && now >= l.lapsesAt {
		l.lateUntil = now.Add(lateFor)
	}
}
