package peers

import (
	"slices"
	"time"

	"tenure/internal/core/membership"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A path whose MTU is set wrongly loses large packets, and passes all else. Gossip is small, so it does not show that. Nor does a leader's
// work, since a write that never reaches it is none of its work. So members send each other a full packet now and then, on a lane of
// its own, where nothing waits behind one that is lost.

const (
	probeEvery = 500 * time.Millisecond
	// A probe is missed once gossip has kept coming for this long without one.
	probeMissedAfter = 2 * probeEvery
)

// padding fills a jumbo frame.
var padding = make([]byte, 9000)

func (t *Table) probe(p *Peer) {
	if t.env.Since(p.probedAt) >= probeEvery {
		p.probedAt = t.env.Now
		t.Envelope(p.ID, wire.Probe, len(padding)).Padding = padding
	}
}

// Probed takes an envelope of that lane. It says nothing else of its sender, and nothing new if later gossip came long before it.
func (t *Table) Probed(e *wire.Envelope) {
	if p := t.peers[e.From]; p != nil {
		p.unprobed = min(p.unprobed, max(0, time.Duration(p.gossipClock-e.Clock)))
	}
}

// awaitProbe is for each gossip. Only time in which both servers ran and the link was up counts, so a pause or a cut is not taken for this.
func (t *Table) awaitProbe(p *Peer, g *wire.Gossip) {
	p.unprobed += min(t.ran-p.gossipedAt, timing.Gossip)
	p.gossipedAt = t.ran
	if !g.Probes {
		p.unprobed = 0
	}
}

// missed returns the servers whose probes do not reach a server, by its own word.
func (t *Table) missed(id uint64) (ids []uint64) {
	if id != t.env.ID {
		return t.Get(id).Gossip.GetMisses()
	}
	for _, p := range t.others {
		if p.unprobed > probeMissedAfter && t.Live(p.ID) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// LosesLarge reports whether large packets are lost between two servers, in either direction.
func (t *Table) LosesLarge(a, b uint64) bool {
	return slices.Contains(t.missed(a), b) || slices.Contains(t.missed(b), a)
}

// Choked reports whether links that lose large packets keep a server from a majority.
func (t *Table) Choked(id uint64) bool {
	some := len(t.missed(t.env.ID)) > 0 || slices.ContainsFunc(t.others, func(p *Peer) bool { return len(p.Gossip.GetMisses()) > 0 && t.Live(p.ID) })
	return some && !membership.IsQuorum(t.Applied(), func(other uint64) bool { return t.Linked(id, other) && !t.LosesLarge(id, other) })
}
