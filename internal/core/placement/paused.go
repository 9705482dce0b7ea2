package placement

import (
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
	"tenure/internal/core/timing"
)

// paused has the vacancies that a pause or a policy keeps from a candidate, and that cost nothing meanwhile. All are looked at again whenever one of those changes.
type paused struct {
	vacancies queue[wait]
	changedAt mono.Instant
	// What tells a change from a mere count of the time.
	count    int
	revision uint64
}

func (p *paused) note(now mono.Instant, changes registry.Changes) {
	if changes.Policies != nil {
		p.changedAt = now
	}
	if record := changes.Pauses; record != nil && (len(record.Pauses) != p.count || record.Revision != p.revision) {
		p.changedAt = now
		p.count = len(record.Pauses)
		p.revision = record.Revision
	}
}

// resume goes on with some of the vacancies that have waited since before the last change.
func (c *Chooser) resume(now mono.Instant) {
	c.endWaits(c.paused.changedAt, &c.paused.vacancies, func(_ mono.Instant, v *vacancy) { c.gather(now, v) })
}

// asleep reports whether only an event will have the vacancy looked at.
func (c *Chooser) asleep(v *vacancy) bool { return v.in == nil || v.in == &c.paused.vacancies }

// expectsHolder reports whether a paused shard is unled, and its last holder may be about to take it back: that has only just gone,
// or is live and has only just restarted.
func (c *Chooser) expectsHolder(now mono.Instant, id lease.ShardID) bool {
	s, v := c.leaderState.Shard(id), c.vacancies.at(id)
	if c.leaderState.PinnedTo(s) == 0 || s.Retired || c.leaderState.InUse(s) || v != nil && v.obstacle == ruledOut {
		return false
	}
	n := c.leaderState.Node(c.leaderState.PinnedTo(s))
	if !c.leaderState.Live(now, n) {
		return now.Sub(n.LastHeard()) < maxReturnWait
	}
	return s.Token != 0 || now.Sub(max(s.VacatedAt(), n.Restart.At)) < timing.HolderWait
}
