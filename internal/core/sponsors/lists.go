package sponsors

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

// lists has the sponsors of each of one holder's leases, in about 32 bytes a lease and with no pointer. It is never changed in place, and may be nil.
type lists struct {
	sponsors         []sponsorID // Every sponsor that any of the leases has, each once.
	tokens, listedAt []uint64    // In order of token.
	ends             []uint32    // Where each lease's part of places ends.
	places           []uint32    // Indexes into sponsors.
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

// A builder makes lists of entries, in the order given. It keeps its memory for the next.
type builder struct {
	lists
	placeOf []uint32 // The place of each sponsorID in sponsors, counted from one.
}

func (b *builder) add(e entry) {
	for _, id := range e.sponsors {
		for len(b.placeOf) <= int(id) {
			b.placeOf = append(b.placeOf, 0)
		}
		if b.placeOf[id] == 0 {
			b.sponsors = append(b.sponsors, id)
			b.placeOf[id] = uint32(len(b.sponsors))
		}
		b.places = append(b.places, b.placeOf[id]-1)
	}
	b.tokens, b.listedAt, b.ends = append(b.tokens, e.token), append(b.listedAt, e.listedAt), append(b.ends, uint32(len(b.places)))
}

func (b *builder) done() *lists {
	l := &lists{slices.Clone(b.sponsors), slices.Clone(b.tokens), slices.Clone(b.listedAt), slices.Clone(b.ends), slices.Clone(b.places)}
	for _, id := range b.sponsors {
		b.placeOf[id] = 0
	}
	b.lists = lists{b.sponsors[:0], b.tokens[:0], b.listedAt[:0], b.ends[:0], b.places[:0]}
	return l
}
