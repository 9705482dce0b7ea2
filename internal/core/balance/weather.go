package balance

import (
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
)

const (
	// A storm has more than one lease in this many, and more than leastStorm, changing hands in a second or about to expire. Of
	// 120,000 that is 600: half a rack, and thirty times the usual handovers. A large fleet is never without a failure.
	stormFraction = 200
	leastStorm    = 16
	// The leader has been granting as fast as it can for this long.
	stormSaturation = 100 * time.Millisecond
	// A storm is over, and a node is back, after this long. That is time for a new leader to notice who is silent, and for a node
	// that has restarted to stand for its shards.
	calmAfter = 3 * time.Second

	// Each of 4,000 nodes is looked at every 160 ms.
	nodesPerTick = 128
)

// weather tells whether this is a time to be moving shards, and to which nodes. Shards that stay unled, for want of a live
// candidate, do not make a storm: they would keep it up for ever.
type weather struct {
	office *lease.Office
	calmAt mono.Instant
	busy   bool

	// The vacancies that were not of our making and had been filled when the present second began.
	filledBefore uint64
	secondEnds   mono.Instant

	// A patrol goes round the nodes, and counts the leases of those that are not live.
	next     int
	doomed   int
	presence []presence // By NodeID.
}

// A presence is a time for which one incarnation has been live whenever the patrol passed.
type presence struct {
	incarnation uint64
	since       mono.Instant
}

// observe takes the Chooser's progress, and how many of the vacancies that it has filled were ours.
func (w *weather) observe(now mono.Instant, granting placement.Progress, ours uint64, busy bool) {
	w.busy = busy
	w.patrol(now)
	filled := max(granting.Filled-min(ours, granting.Filled), w.filledBefore)
	limit := max(leastStorm, w.office.Leases()/stormFraction)
	if max(int(filled-w.filledBefore), w.doomed) > limit || granting.Saturated > stormSaturation {
		w.calmAt = now.Add(calmAfter)
	}
	if now >= w.secondEnds {
		w.filledBefore = filled
		w.secondEnds = now.Add(time.Second)
	}
}

func (w *weather) stormy(now mono.Instant) bool { return now < w.calmAt }

func (w *weather) paused(now mono.Instant) bool { return w.stormy(now) || w.busy }

func (w *weather) patrol(now mono.Instant) {
	all := w.office.Nodes()
	if w.next >= len(all) {
		w.next = 0
		w.doomed = 0
	}
	for end := min(w.next+nodesPerTick, len(all)); w.next < end; w.next++ {
		n := all[w.next]
		w.presence = grown(w.presence, n.ID)
		switch p := &w.presence[n.ID]; {
		case !w.office.Live(now, n):
			w.doomed += len(n.Held)
			*p = presence{}
		case p.incarnation != n.Incarnation:
			*p = presence{n.Incarnation, now}
		}
	}
}

// back reports whether a node has been live for long enough to be given shards. One in a crash loop never has.
func (w *weather) back(now mono.Instant, n *lease.Node) bool {
	w.presence = grown(w.presence, n.ID)
	p := w.presence[n.ID]
	return p.incarnation == n.Incarnation && now.Sub(p.since) >= calmAfter
}

// grown returns a table by NodeID that has a place for the node.
func grown[T any](table []T, id lease.NodeID) []T {
	return append(table, make([]T, max(0, int(id)+1-len(table)))...)
}
