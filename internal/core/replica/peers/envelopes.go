package peers

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

const maxEnvelopeBytes = 2 << 20 // Beyond this, another is begun.

// Envelope returns one for a server that has room for about so many bytes more.
func (t *Table) Envelope(to uint64, lane wire.Lane, bytes int) *wire.Envelope {
	p := t.Get(to)
	p.filled[lane] += bytes
	if p.envelopes[lane] != nil && p.filled[lane] <= maxEnvelopeBytes {
		return p.envelopes[lane]
	}
	e := &wire.Envelope{ClusterId: t.known.ClusterId, From: t.env.ID, To: to, Config: t.known.Number, Boot: t.env.Boot}
	e.Lane = uint32(lane)
	e.Clock = int64(t.env.Now)
	p.envelopes[lane] = e
	p.filled[lane] = bytes
	t.outgoing = append(t.outgoing, p)
	if address := cmp.Or(t.Server(to).GetRaftAddress(), p.address); address != "" {
		t.env.Out.Sends = append(t.env.Out.Sends, effects.Send{Address: address, Lane: lane, Envelope: e})
	}
	return e
}

// Seal ends the envelopes of this flush.
func (t *Table) Seal() {
	// Bulk leaves last, so that nothing waits while it is measured and queued.
	slices.SortStableFunc(t.env.Out.Sends, func(a, b effects.Send) int { return cmp.Compare(max(a.Lane, wire.Relay), max(b.Lane, wire.Relay)) })
	for _, p := range t.outgoing {
		p.envelopes = [wire.Lanes]*wire.Envelope{}
	}
	t.outgoing = t.outgoing[:0]
}

// GossipNow makes the next flush gossip, because there is news that should not wait.
func (t *Table) GossipNow() { t.gossipDue = true }

// Tick reports whether a period of gossip has passed.
func (t *Table) Tick(retired bool) (due bool) {
	every := timing.Gossip
	if retired {
		every = retiredGossipEvery
	}
	due = t.env.Since(t.gossipAt) >= every
	if due {
		t.GossipNow()
	}
	return due
}

// Gossip sends each server what the replica has to tell it, if that is due, and reports whether it was.
func (t *Table) Gossip(member bool, tell func(*Peer, *wire.Gossip)) bool {
	if !t.gossipDue || t.known == nil {
		return false
	}
	t.gossipDue = false
	t.gossipAt = t.env.Now
	for _, s := range t.involved(member) {
		t.Get(s.Id).owed = true
	}
	hears, misses := t.hears(), t.missed(t.env.ID)
	for _, p := range t.others {
		if !p.owed {
			continue
		}
		p.owed = false
		g := t.gossipFor(p)
		g.Hears, g.Misses = hears, misses
		g.Probes = member && t.Live(p.ID)
		tell(p, g)
		t.Envelope(p.ID, wire.Control, 0).Gossip = g
		if g.Probes {
			t.probe(p)
		}
	}
	return true
}

// involved returns the servers to gossip with.
func (t *Table) involved(member bool) []*pb.Server {
	switch {
	case t.applied != nil && t.applied.Config().Number == t.known.Number:
		return t.applied.Involved()
	case member: // It counts by the configuration that it has applied, and may need any voter of that.
		return slices.Concat(t.known.Servers, t.applied.Involved())
	}
	return t.known.Servers
}

func (t *Table) gossipFor(p *Peer) *wire.Gossip {
	g := &wire.Gossip{
		RaftAddress: t.Server(t.env.ID).GetRaftAddress(),
		Removed:     t.Removed(p),
		HeardBoot:   p.Boot,
		YourApplied: p.Gossip.GetApplied(),
		PartedBoot:  p.PartedBoot,
		CommitHint:  t.hint,
		Build:       t.env.Build,
		Checkup:     t.checkup,

		LatenessNanos: int64(t.lateness),
	}
	// One that has fallen silent may have lost power before it saved its invitation, and be a spare again.
	if p.Knows < t.known.Number || !t.Live(p.ID) {
		g.Configuration = t.known
	}
	return g
}
