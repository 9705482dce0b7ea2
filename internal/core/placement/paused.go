package placement

import (
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// paused has the vacancies that wait for their last holders, and cost nothing meanwhile. All are looked at again whenever a pause begins or ends.
type paused struct {
	vacancies queue[wait]
	changedAt mono.Instant
	// What tells a change from a mere count of the time.
	count    int
	revision uint64
}

func (p *paused) note(now mono.Instant, record *wire.Pauses) {
	if record != nil && (len(record.Pauses) != p.count || record.Revision != p.revision) {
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
