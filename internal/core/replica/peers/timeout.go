package peers

import (
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

const (
	// A silence shorter than this was a hiccup. The timeout stretches over one at once, up to a point.
	maxHiccup = time.Second
	// A stretch is kept for at least this long, and then halves.
	minStretchLife = 5 * time.Second
)

// An adaptiveTimeout is how long another server may be silent. A short one ends an outage sooner, but on a
// busy machine it deposes leaders that were only late. So it learns from each silence that ends.
//
// A long silence may be an outage, in which it was right to elect, or the way that these machines run. Only
// repetition tells, so each adds a sixth. That has no limit: if silences are bounded the timeout comes
// to exceed them, and mistaken elections cease.
type adaptiveTimeout struct {
	base      time.Duration
	stretched time.Duration // As of learntAt.
	learntAt  mono.Instant
	grownAt   mono.Instant
	life      time.Duration
}

func (t *adaptiveTimeout) at(now mono.Instant) time.Duration {
	return max(t.base, t.stretched>>(now.Sub(t.learntAt)/max(t.life, minStretchLife)))
}

// learn takes a silence that has just ended.
func (t *adaptiveTimeout) learn(now mono.Instant, silence time.Duration) {
	current := t.at(now)
	enough := silence * 3 / 2
	if enough <= max(t.base, current/2) {
		return // It gives no reason to keep the present stretch.
	}
	most := current * 7 / 6
	if now.Add(-silence) < t.grownAt {
		most = current // It has been counted, as the silence of some other server.
	}
	if silence < maxHiccup {
		most = max(most, timing.MaxStretchAtOnce*t.base)
	}
	t.stretched = max(current, min(enough, most))
	if t.stretched > current {
		t.grownAt = now
	}
	t.learntAt = now
	t.life = 4 * silence
}
