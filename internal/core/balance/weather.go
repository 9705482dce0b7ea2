package balance

import (
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
	"tenure/internal/core/registry"
)

const (
	// A storm has more than one lease in this many, and more than leastStorm, changing hands in a second or about to expire. Of
	// 120,000 that is 600: half a rack, and thirty times the usual handovers. A large fleet is never without a failure.
	stormFraction = 200
	leastStorm    = 16
	// A storm is over, and a node is back, after this long. That is time for a new leader to notice who is silent, and for a node
	// that has restarted to stand for its shards.
	calmAfter = 3 * time.Second

	// Each of 20,000 nodes is looked at every 400 ms.
	nodesPerTick = 256
)

// weather tells whether this is a time to be moving shards. Shards that stay unled, for want of a live
// candidate, do not make a storm: they would keep it up for ever.
type weather struct {
	leaderState *registry.LeaderState
	chooser     *placement.Chooser
	calmAt      mono.Instant
	busy        bool

	// The vacancies that were not of our making and had been filled when the present second began.
	filledBefore uint64
	secondEnds   mono.Instant

	// A patrol goes round the nodes, and counts the leases of those that are not live.
	next, doomed int
}

func newWeather(now mono.Instant, leaderState *registry.LeaderState, chooser *placement.Chooser) weather {
	return weather{leaderState: leaderState, chooser: chooser, calmAt: now.Add(calmAfter)}
}

// observe takes how many vacancies we have made.
func (w *weather) observe(now mono.Instant, ours uint64, busy bool) {
	w.busy = busy || !w.chooser.MayHandOver(now)
	w.patrol(now)
	filled := max(w.chooser.Progress(now).Filled, ours+w.filledBefore) - ours
	if max(int(filled-w.filledBefore), w.doomed) > max(leastStorm, w.leaderState.Leases()/stormFraction) {
		w.calmAt = now.Add(calmAfter)
	}
	if now >= w.secondEnds {
		w.filledBefore = filled
		w.secondEnds = now.Add(time.Second)
	}
}

func (w *weather) patrol(now mono.Instant) {
	all := w.leaderState.Nodes()
	if w.next >= len(all) {
		w.next, w.doomed = 0, 0
	}
	for end := min(w.next+nodesPerTick, len(all)); w.next < end; w.next++ {
		if n := all[w.next]; len(n.Held) > 0 && !w.leaderState.Live(now, n) {
			w.doomed += len(n.Held)
		}
	}
}

func (w *weather) stormy(now mono.Instant) bool { return now < w.calmAt }

func (w *weather) fair(now mono.Instant) bool { return !w.stormy(now) && !w.busy }

// describe says why nothing is being done, if that is so.
func (w *weather) describe(now mono.Instant) string {
	switch {
	case w.stormy(now):
		return "standing still, since the leader is new or many shards are changing hands"
	case w.busy:
		return "standing still, since the leader is busy"
	}
	return ""
}

// cameBackAt is when the node last restarted, or ended a silence.
func cameBackAt(n *lease.Node) mono.Instant { return max(n.Absence.Ended, n.Restart.At) }
