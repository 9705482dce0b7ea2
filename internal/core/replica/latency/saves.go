package latency

import (
	"slices"
	"time"

	"tenure/internal/core/mono"
)

// hungAfter is far beyond the two syncs of a save on any disk that can serve, and well within the time that an alert takes.
const hungAfter = 5 * time.Second

// A Save is one of the two things that a disk does while the fleet only renews.
type Save int

const (
	Identity Save = iota
	IdleLog       // It is synced only to see whether it can be.
)

// saves follows those of one kind.
type saves struct {
	underWay bool
	began    mono.Instant
	last     time.Duration // How long the one before took.
}

// Saving notes that the host has begun one.
func (g *Gauge) Saving(what Save) { g.saves[what].underWay, g.saves[what].began = true, g.env.Now }

// Saved notes that it has finished.
func (g *Gauge) Saved(what Save) { g.saves[what] = saves{last: g.env.Since(g.saves[what].began)} }

// Hung reports whether a server's disk has stopped, even if nothing in the log waits for it. One that is steadily slow has not.
// This is only for telling operators. While nothing is written such a server serves as well as any, so no decision rests on it.
func (g *Gauge) Hung(id uint64) bool {
	if id != g.env.ID {
		return g.peers.Get(id).Gossip.GetHung()
	}
	return slices.ContainsFunc(g.saves[:], func(s saves) bool { return s.underWay && g.env.Since(s.began) > max(hungAfter, SlowerBy*s.last) })
}
