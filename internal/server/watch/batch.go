package watch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

// A batch is the changes of a run of revisions. It has its own copy of the names, side by side. The table's are all over the
// heap, so each comparison would miss the cache, and so would the garbage collector for each change that is kept.
type batch struct {
	first, last uint64 // Revisions.
	changes     []change
	names       []byte  // Of the shards, in the order of the changes.
	holders     []byte  // Each node's name, and then its address.
	terms       []terms // The first is for no lease.
	sorting     sync.Once
}

// A change is a grant, whose token is its revision, or with no terms the end of a lease.
type change struct {
	revision uint64
	name     uint32 // Where its shard's name begins in the batch's, after two bytes for the length.
	terms    uint32
}

// Terms are shared by the grants of one accept.
type terms struct {
	node, address, end uint32 // Places in the batch's holders.
	ttl                time.Duration
}

// A part is some of a batch's changes, by shard and then by revision, so that those of a prefix are together.
type part struct {
	*batch
	changes []change
}

func newBatch(added [][]lease.HolderChange) *batch {
	count, text := 0, 0
	for _, some := range added {
		count += len(some)
		for i := range some {
			text += 2 + len(some[i].Shard)
		}
	}
	b := &batch{changes: make([]change, 0, count), names: make([]byte, 0, text), terms: []terms{{}}}
	for _, some := range added {
		for i := range some {
			b.add(&some[i])
		}
	}
	b.first, b.last = b.changes[0].revision, b.changes[count-1].revision
	return b
}

func (b *batch) add(c *lease.HolderChange) {
	added := change{revision: c.Revision, name: uint32(len(b.names))}
	b.names = append(binary.LittleEndian.AppendUint16(b.names, uint16(len(c.Shard))), c.Shard...)
	if c.Token != 0 {
		last := b.terms[len(b.terms)-1]
		if node, address := b.holder(last); len(b.terms) == 1 || string(node) != c.Holder || string(address) != c.Address || last.ttl != c.TTL {
			b.holders = append(append(b.holders, c.Holder...), c.Address...)
			b.terms = append(b.terms, terms{last.end, last.end + uint32(len(c.Holder)), uint32(len(b.holders)), c.TTL})
		}
		added.terms = uint32(len(b.terms) - 1)
	}
	b.changes = append(b.changes, added)
}

func (b *batch) shard(c change) []byte {
	name := b.names[c.name+2:]
	return name[:binary.LittleEndian.Uint16(b.names[c.name:])]
}

func (b *batch) holder(t terms) (node, address []byte) {
	return b.holders[t.node:t.address], b.holders[t.address:t.end]
}

// bytes is about how much memory the batch takes.
func (b *batch) bytes() int {
	return 128 + 16*len(b.changes) + len(b.names) + cap(b.holders) + 24*cap(b.terms)
}

// under returns the changes to shards with the prefix. The first call sorts them, which a server with no watchers therefore never does.
func (b *batch) under(prefix string) []change {
	b.sorting.Do(func() {
		b.sort(b.changes, make([]change, len(b.changes)), 0)
		b.lineUpNames()
	})
	from := b.changes[sort.Search(len(b.changes), func(i int) bool { return string(b.shard(b.changes[i])) >= prefix }):]
	return from[:sort.Search(len(from), func(i int) bool {
		name := b.shard(from[i])
		return len(name) < len(prefix) || string(name[:len(prefix)]) != prefix
	})]
}

// lineUpNames puts the names in the changes' new order. Each page would otherwise miss the cache for each of its names, one after another.
func (b *batch) lineUpNames() {
	names := make([]byte, 0, len(b.names))
	for i, c := range b.changes {
		b.changes[i].name = uint32(len(names))
		names = append(names, b.names[c.name:][:2+len(b.shard(c))]...)
	}
	copy(b.names, names)
}

// Fewer changes than this are sorted sooner by comparing them than by counting their bytes.
const leastCounted = 24

// sort is a radix sort of changes whose names agree up to depth. It is stable, so those of one shard stay in the order of their revisions.
func (b *batch) sort(changes, spare []change, depth int) {
	if len(changes) < leastCounted {
		slices.SortStableFunc(changes, func(x, y change) int { return bytes.Compare(b.shard(x)[depth:], b.shard(y)[depth:]) })
		return
	}
	depth += b.sharedAfter(changes, depth)
	var next [257]uint32 // For each byte at that depth, and first for the names that have ended.
	for _, c := range changes {
		next[b.byteAt(c, depth)]++
	}
	var total uint32
	for i, count := range next {
		next[i] = total
		total += count
	}
	for _, c := range changes {
		at := &next[b.byteAt(c, depth)]
		spare[*at] = c
		*at++
	}
	copy(changes, spare)
	for i := 1; i < len(next); i++ {
		if alike := changes[next[i-1]:next[i]]; len(alike) > 1 {
			b.sort(alike, spare, depth+1)
		}
	}
}

// sharedAfter returns how many more bytes all the names have in common.
func (b *batch) sharedAfter(changes []change, depth int) int {
	shared := b.shard(changes[0])[depth:]
	for _, c := range changes {
		for name := b.shard(c)[depth:]; !bytes.HasPrefix(name, shared); {
			shared = shared[:len(shared)-1]
		}
		if len(shared) == 0 {
			break
		}
	}
	return len(shared)
}

func (b *batch) byteAt(c change, depth int) int {
	if name := b.shard(c); depth < len(name) {
		return 1 + int(name[depth])
	}
	return 0
}

// pageAfter returns the next changes after a revision, and counts the rest. Pages end at multiples of their size, so
// watchers share all but their first, wherever they began.
func (p part) pageAfter(revision uint64) (page part, rest int) {
	next := p.last
	for _, c := range p.changes {
		if c.revision > revision {
			next = min(next, c.revision)
		}
	}
	page.batch = p.batch
	end := next - next%pb.MaxPage + pb.MaxPage
	for _, c := range p.changes {
		if c.revision >= end {
			rest++
		} else if c.revision >= next {
			page.changes = append(page.changes, c)
		}
	}
	return page, rest
}

// since returns the changes after a revision, in their order.
func (p part) since(revision uint64) []*pb.WatchResponse_Change {
	unseen := slices.DeleteFunc(slices.Clone(p.changes), func(c change) bool { return c.revision <= revision })
	slices.SortFunc(unseen, func(a, b change) int { return cmp.Compare(a.revision, b.revision) })
	described := make([]*pb.WatchResponse_Change, len(unseen))
	for i, c := range unseen {
		t := p.terms[c.terms]
		node, address := p.holder(t)
		whole := lease.HolderChange{Shard: string(p.shard(c)), Token: c.token(), Holder: string(node), Address: string(address), TTL: t.ttl}
		described[i] = &pb.WatchResponse_Change{Revision: c.revision, Lease: whole.Lease()}
	}
	return described
}

func (c change) token() uint64 {
	if c.terms == 0 {
		return 0
	}
	return c.revision
}
