package peers

import (
	"cmp"
	"slices"

	"tenure/internal/core/lineage"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// Part notes that an envelope is from a replica with another history.
func (t *Table) Part(e *wire.Envelope) {
	p := t.Get(e.From)
	p.PartedBoot = e.Boot
	p.partedClock = e.Clock
	if stamp := lineage.Stamp(e.Stamp); stamp.IsOf(e.ClusterId) {
		p.partedRevision = stamp.Revision()
	}
	p.Heard = false
	t.GossipNow()
}

// LedSinceParting reports whether an envelope is from a leader that a majority has followed since then. One that wakes from
// a pause says that it leads too, but its work only goes on waiting.
func (p *Peer) LedSinceParting(e *wire.Envelope) bool {
	doneAsOf := e.Clock - e.Gossip.GetWaitNanos()
	return e.Gossip.GetLeaderTerm() != 0 && doneAsOf-p.partedClock > int64(timing.Stall)
}

// Shun is Hear for an envelope of which nothing may be used. Its sender counts as silent, but is answered, so that it learns why.
func (t *Table) Shun(e *wire.Envelope) {
	p := t.Get(e.From)
	p.address = cmp.Or(e.Gossip.GetRaftAddress(), p.address)
	p.owed = p.owed || t.known.Server(t.env.ID) != nil || e.Config < t.known.Number
	p.shunnedAt = t.env.Now
}

// Parted reports whether a server is running with another history.
func (t *Table) Parted(id uint64) bool {
	p := t.Get(id)
	return p.PartedBoot != 0 && !t.Live(id) && t.env.Since(p.shunnedAt) < strangerMemory
}

// PartedSince reports whether one of those had reached a revision.
func (t *Table) PartedSince(revision uint64) bool {
	return slices.ContainsFunc(t.others, func(p *Peer) bool { return t.Parted(p.ID) && p.partedRevision >= revision })
}

// PartedAddresses says where those are.
func (t *Table) PartedAddresses() (addresses []string) {
	for _, p := range t.others {
		if t.Parted(p.ID) {
			addresses = append(addresses, cmp.Or(p.address, t.Server(p.ID).GetRaftAddress()))
		}
	}
	return addresses
}
