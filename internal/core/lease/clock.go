package lease

import (
	"time"

	"tenure/internal/core/mono"
)

// maxCredit is how long a Clock runs on after the last sign of service. A leader confirms its majority
// several times in this long, and its followers hear from it as often.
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

// Behind records how long the oldest renewal at any server has gone unanswered. A server's own queue is no evidence against a node.
func (o *LeaderState) Behind(by time.Duration) { o.behind = by }

// heardThrough is the instant up to which the servers have read their renewals. Silences and expiries are judged as of then, which
// can only put them off. A node that the log has given up on fell silent while the servers kept up, so its leases end on time.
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
