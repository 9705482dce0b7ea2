package lease

import (
	"slices"
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A node is suspected when it has missed two heartbeats. If leaders follow each other more quickly than that, as in a rolling
// restart, none of them sees it happen. So each tells the next of the nodes that it has never heard from, and that are overdue.
// One that does not last for even one heartbeat has missed nobody, and tells of all that it has yet to hear, in a bit for each.
//
// None of this bears on safety. It only brings a suspicion forward, which may be logged at any time: the time that it
// leaves the node's leases is its proposer's own count, and that still begins when it takes office.

const (
	// maxSilences is more than a rack, and takes a kilobyte. Any others are told of once these have been suspected.
	maxSilences = 64
	// A bit for each node is 500 bytes for Harrowgate, and is not sent for more than four times that fleet.
	maxUnheard = 16_384
)

// An unheard node has given no sign of life in this term, for as long as Node.heard is what it was set to on taking office.
type unheard struct {
	id          NodeID
	heard       mono.Instant
	silentSince mono.Instant // The silence may have begun under an earlier leader.
	place       int          // Its place, by name, among the nodes that the table had when this leader took office.
}

// Inherit takes the last leader's Silences, on taking office. A node that could not reach that leader has time to reach us,
// unless a run of leaders has already given it that much.
func (o *LeaderState) Inherit(now mono.Instant, silences []*wire.Silence, crowd *wire.Unheard) {
	silentFor := map[uint64]time.Duration{}
	for _, s := range silences {
		silentFor[s.Incarnation] = time.Duration(s.Nanos)
	}
	o.nodesAtFirst = o.NodeCount()
	for place, n := range o.byName {
		if !n.Expected() || n.presence == present { // Our Interim has heard it, so no other process may take its name yet.
			continue
		}
		silence := max(0, silentFor[n.Incarnation], o.silenceIn(crowd, place))
		n.heard = now.Add(-max(min(silence, n.patience()-maxCredit), silence-maxCredit))
		o.glances[n.ID].until = 0
		o.reschedule(n)
		o.unheard = append(o.unheard, unheard{n.ID, n.heard, now.Add(-silence), place})
	}
}

// silenceIn is zero if nodes have been added or forgotten, so that the places are others'.
func (o *LeaderState) silenceIn(crowd *wire.Unheard, place int) time.Duration {
	if crowd.GetNodes() != uint64(o.nodesAtFirst) || place/8 >= len(crowd.Places) || crowd.Places[place/8]&(1<<(place%8)) == 0 {
		return 0
	}
	return time.Duration(crowd.Nanos)
}

// Silences returns what the next leader should know of the nodes that this one has never heard. It costs nothing once all are heard or suspected.
func (o *LeaderState) Silences(now mono.Instant) (silences []*wire.Silence, crowd *wire.Unheard) {
	o.unheard = slices.DeleteFunc(o.unheard, func(u unheard) bool { return o.Node(u.id).heard != u.heard || !o.Node(u.id).Expected() })
	var seldom []*wire.Silence // Of nodes whose heartbeats are far apart. They would otherwise be the crowd for all that time.
	crowdSince := mono.Never
	for _, u := range o.unheard {
		switch n, silence := o.Node(u.id), now.Sub(u.silentSince); {
		case silence > n.Interval():
			silences = withSilence(silences, n, silence)
		case silence > timing.NodeHeartbeat:
			seldom = withSilence(seldom, n, silence)
		default:
			crowdSince = min(crowdSince, u.silentSince)
		}
	}
	return append(silences, seldom[:min(len(seldom), maxSilences-len(silences))]...), o.crowd(now, crowdSince)
}

func withSilence(silences []*wire.Silence, n *Node, silence time.Duration) []*wire.Silence {
	if len(silences) == maxSilences {
		return silences
	}
	return append(silences, &wire.Silence{Incarnation: n.Incarnation, Nanos: int64(silence)})
}

// crowd has the nodes that have been silent since just that instant. Each is soon heard or overdue, and then it is the turn of the next.
func (o *LeaderState) crowd(now, since mono.Instant) *wire.Unheard {
	if since == mono.Never || o.nodesAtFirst > maxUnheard {
		return nil
	}
	crowd := &wire.Unheard{Nodes: uint64(o.nodesAtFirst), Places: make([]byte, (o.nodesAtFirst+7)/8), Nanos: int64(now.Sub(since))}
	for _, u := range o.unheard {
		if u.silentSince == since {
			crowd.Places[u.place/8] |= 1 << (u.place % 8)
		}
	}
	return crowd
}
