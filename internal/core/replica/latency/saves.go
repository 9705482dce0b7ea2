package latency

import (
	"time"

	"tenure/internal/core/mono"
)

// hungAfter is far beyond the two syncs of a save on any disk that can serve, and well within the time that an alert takes.
const hungAfter = 5 * time.Second

// saves follows the host's saves of the identity. They are all that a disk does while the fleet only renews.
type saves struct {
	underWay bool
	began    mono.Instant
	last     time.Duration // How long the one before took.
}

// Saving notes that the host has begun to save the identity.
func (g *Gauge) Saving() { g.saves.underWay, g.saves.began = true, g.env.Now }

// Saved notes that it has finished.
func (g *Gauge) Saved() { g.saves = saves{last: g.env.Since(g.saves.began)} }

// Hung reports whether a server's disk has stopped, even if nothing in the log waits for it. One that is steadily slow has not.
// This is only for telling operators. While nothing is written such a server serves as well as any, so no decision rests on it.
func (g *Gauge) Hung(id uint64) bool {
	if id != g.env.ID {
		return g.peers.Get(id).Gossip.GetHung()
	}
	return g.saves.underWay && g.env.Since(g.saves.began) > max(hungAfter, SlowerBy*g.saves.last)
}
