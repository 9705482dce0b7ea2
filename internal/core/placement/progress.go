package placement

import (
	"time"

	"tenure/internal/core/mono"
)

// Progress says how granting is going.
type Progress struct {
	Unled  int    // The shards that have a candidate and no holder, that keep changing hands, or whose promotion is overdue.
	Filled uint64 // The vacancies that have been given a holder, in this term.
	// For so long some node has always been waiting for its turn. The leader is then granting as fast as it can,
	// and has filled so many vacancies a second.
	Saturated time.Duration
	Rate      float64
}

type meter struct {
	filled uint64
	// When the queue of turns was last empty, and filled at that time.
	keptUpAt     mono.Instant
	filledBefore uint64
	behindAt     mono.Instant // When it was last not empty.
}

func (m *meter) keptUp(now mono.Instant) {
	m.keptUpAt = now
	m.filledBefore = m.filled
}

// Progress is for the cluster's status.
func (c *Chooser) Progress(now mono.Instant) Progress {
	p := Progress{Unled: c.vacancies.count + c.dormant.all.count + c.auctions.vacant + len(c.troubles.restless) + len(c.promotions.overdue), Filled: c.meter.filled}
	if c.hasLine() && now > c.meter.keptUpAt {
		p.Saturated = now.Sub(c.meter.keptUpAt)
		p.Rate = float64(c.meter.filled-c.meter.filledBefore) / p.Saturated.Seconds()
	}
	return p
}
