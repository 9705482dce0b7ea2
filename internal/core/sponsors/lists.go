package sponsors

import (
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

// lists are those of one holder's leases, in about 32 bytes each and no pointer. They are never changed in place, and may be nil.
type lists struct {
	sponsors         []sponsorID // Each once.
	tokens, listedAt []uint64    // In order of token.
	ends             []uint32    // Where each lease's part of places ends.
	places           []uint32    // In sponsors.
}

// An entry is one lease's list. A lease that has had none has the revision zero.
type entry struct {
	token, listedAt uint64
	sponsors        []sponsorID
}

func (l *lists) placesAt(i int) []uint32 {
	if i == 0 {
		return l.places[:l.ends[0]]
	}
	return l.places[l.ends[i-1]:l.ends[i]]
}

func (l *lists) search(token uint64) (int, bool) {
	if l == nil {
		return 0, false
	}
	return slices.BinarySearch(l.tokens, token)
}

// placesFor returns the places of a lease's sponsors.
func (l *lists) placesFor(token lease.Token) []uint32 {
	if i, found := l.search(uint64(token)); found {
		return l.placesAt(i)
	}
	return nil
}

func (l *lists) entryAt(i int) entry {
	places := l.placesAt(i)
	e := entry{l.tokens[i], l.listedAt[i], make([]sponsorID, len(places))}
	for j, place := range places {
		e.sponsors[j] = l.sponsors[place]
	}
	return e
}

func (l *lists) find(token uint64) entry {
	if i, found := l.search(token); found {
		return l.entryAt(i)
	}
	return entry{token: token}
}

func (l *lists) all(yield func(entry) bool) {
	for i := 0; l != nil && i < len(l.tokens) && yield(l.entryAt(i)); i++ {
	}
}

func (l *lists) encode(describe func(sponsorID) *pb.Sponsor) *pb.SponsorLists {
	m := &pb.SponsorLists{Tokens: l.tokens, ListedAt: l.listedAt, Members: l.places, Sponsors: make([]*pb.Sponsor, len(l.sponsors)), Sizes: make([]uint32, len(l.tokens))}
	for i, id := range l.sponsors {
		m.Sponsors[i] = describe(id)
	}
	for i := range l.tokens {
		m.Sizes[i] = uint32(len(l.placesAt(i)))
	}
	return m
}

// A builder makes lists of entries, in the order given.
type builder struct {
	lists
	placeOf map[sponsorID]uint32
}

func (b *builder) add(e entry) {
	if b.placeOf == nil {
		b.placeOf = map[sponsorID]uint32{}
	}
	for _, id := range e.sponsors {
		place, known := b.placeOf[id]
		if !known {
			place = uint32(len(b.sponsors))
			b.placeOf[id], b.sponsors = place, append(b.sponsors, id)
		}
		b.places = append(b.places, place)
	}
	b.tokens, b.listedAt, b.ends = append(b.tokens, e.token), append(b.listedAt, e.listedAt), append(b.ends, uint32(len(b.places)))
}

// done leaves out the spare room.
func (b *builder) done() *lists {
	return &lists{slices.Clone(b.sponsors), slices.Clone(b.tokens), slices.Clone(b.listedAt), slices.Clone(b.ends), slices.Clone(b.places)}
}

// A directory numbers the sponsors that lists have. A sponsor is a name and a berth together, so no node can retract
// for another by giving that one's berth, and a disk that is copied to a node of another name is harmless.
type directory struct {
	ids     map[berth]sponsorID
	entries []listing
	free    []sponsorID
}

type berth struct {
	node   string
	number uint64
}

// A sponsorID differs between servers.
type sponsorID int32

type listing struct {
	*pb.Sponsor              // It has no address, and is never changed.
	uses        int32        // By so many holders.
	lastSeen    lease.NodeID // It spares a search by name.
}

func (d *directory) sponsor(id sponsorID) *pb.Sponsor { return d.entries[id].Sponsor }

// idOf numbers a sponsor if need be. The caller is about to use it.
func (d *directory) idOf(node string, number uint64) sponsorID {
	id, known := d.ids[berth{node, number}]
	if known {
		return id
	}
	if d.ids == nil {
		d.ids = map[berth]sponsorID{}
	}
	if len(d.free) == 0 {
		d.free, d.entries = append(d.free, sponsorID(len(d.entries))), append(d.entries, listing{})
	}
	id, d.free = d.free[len(d.free)-1], d.free[:len(d.free)-1]
	node = strings.Clone(node)
	d.ids[berth{node, number}], d.entries[id] = id, listing{Sponsor: &pb.Sponsor{Node: node, Berth: number}}
	return id
}

func (d *directory) use(l *lists, by int32) {
	if l == nil {
		return
	}
	for _, id := range l.sponsors {
		e := &d.entries[id]
		if e.uses += by; e.uses == 0 {
			delete(d.ids, berth{e.Node, e.Berth})
			*e, d.free = listing{}, append(d.free, id)
		}
	}
}
