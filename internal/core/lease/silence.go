package lease

import (
	"slices"
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A node is suspected when it has missed two heartbeats. If leaders follow each other more quickly than that, as in a rolling
// restart, none of them sees it happen. So each tells the next of the nodes that it has never heard from, and that are overdue.
//
// None of this bears on safety. It only brings a suspicion forward, which may be logged at any time: the time that it
// leaves the node's leases is its proposer's own count, and that still begins when it takes office.

// maxSilences is more than a rack, and keeps gossip to one packet. Any others are told of once these have been suspected.
const maxSilences = 64

// An unheard node has given no sign of life in this term, for as long as Node.heard is since.
type unheard struct {
	id    NodeID
	since mono.Instant
}

// Inherit takes the last leader's Silences, on taking office. A node that could not reach that leader has time to reach us.
func (o *Office) Inherit(now mono.Instant, silences []*wire.Silence) {
	silentFor := map[uint64]time.Duration{}
	for _, s := range silences {
		silentFor[s.Incarnation] = max(0, time.Duration(s.Nanos))
	}
	for _, n := range o.Nodes() {
		if !n.expected() {
			continue
		}
		n.heard = now.Add(-min(silentFor[n.Incarnation], n.patience()-maxCredit))
		o.reschedule(n)
		o.unheard = append(o.unheard, unheard{n.ID, n.heard})
	}
}

// Silences has nothing to say, and costs nothing, once a leader has lasted for two heartbeats.
func (o *Office) Silences(now mono.Instant) (silences []*wire.Silence) {
	o.unheard = slices.DeleteFunc(o.unheard, func(u unheard) bool { return o.Node(u.id).heard != u.since || !o.Node(u.id).expected() })
	for _, u := range o.unheard {
		if n := o.Node(u.id); now.Sub(n.heard) > n.interval() && len(silences) < maxSilences {
			silences = append(silences, &wire.Silence{Incarnation: n.Incarnation, Nanos: int64(now.Sub(n.heard))})
		}
	}
	return silences
}
