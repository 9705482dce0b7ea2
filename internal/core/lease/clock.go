package lease

import (
	"time"

	"tenure/internal/core/mono"
)

// A leader confirms its quorum several times in this long, and its followers hear from it as often.
const maxCredit = 250 * time.Millisecond

// A Clock counts the time during which a holder could have renewed. It stops soon after the last sign
// that the cluster is serving, because our outage is not the holder's fault. It starts at zero and
// never runs faster than the clock that drives it, so waiting on it is always safe.
type Clock struct {
	reading  mono.Instant
	servedAt mono.Instant
}

func StartClock(now mono.Instant) Clock { return Clock{servedAt: now} }

func (c *Clock) Read(now mono.Instant) mono.Instant {
	return c.reading.Add(min(now.Sub(c.servedAt), maxCredit))
}

// Served notes that the cluster is serving, and returns for how long the Clock had stopped.
func (c *Clock) Served(now mono.Instant) Absence {
	stopped := max(0, now.Sub(c.servedAt)-maxCredit)
	c.reading, c.servedAt = c.Read(now), now
	return Absence{c.reading, stopped}
}

// Behind takes for how long the oldest renewal at any server has gone unanswered. A server's own queue is no evidence against a node.
func (o *LeaderState) Behind(by time.Duration) { o.behind = by }

// heardThrough is the instant as of which a node is found silent, and its leases to have run out. It is never later than now, so
// it only puts those off. A node that the log has given up on was silent while we kept up, and its leases end on time.
func (o *LeaderState) heardThrough(now mono.Instant, n *Node) mono.Instant {
	if !n.Expected() {
		return now
	}
	return now.Add(-o.behind)
}

// onceHeard is when to see whether heardThrough has reached an instant. We may catch up at any moment, so that is not put off for long.
func (o *LeaderState) onceHeard(now mono.Instant, n *Node, at mono.Instant) mono.Instant {
	if !n.Expected() || at > now {
		return at
	}
	return min(at.Add(o.behind), now.Add(maxCredit))
}
