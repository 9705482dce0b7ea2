package store

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A change gives a key a value, or deletes it. The lengths are little-endian, and a delete has deleteMark for its value's.
//
//	key's length (4) | value's length (4) | key | value
type change []byte

const (
	changeHeader = 8
	deleteMark   = 1<<32 - 1
)

func (c change) keyEnd() int   { return changeHeader + int(binary.LittleEndian.Uint32(c)) }
func (c change) key() []byte   { return c[changeHeader:c.keyEnd()] }
func (c change) value() []byte { return c[c.keyEnd():] }
func (c change) deletes() bool { return binary.LittleEndian.Uint32(c[4:]) == deleteMark }

// firstChange returns the one that b begins with.
func firstChange(b []byte) change {
	c := change(b)
	if c.deletes() {
		return c[:c.keyEnd()]
	}
	return c[:c.keyEnd()+int(binary.LittleEndian.Uint32(c[4:]))]
}

func (c change) addTo(batch *pebble.Batch) error {
	if c.deletes() {
		return batch.Delete(c.key(), nil)
	}
	return batch.Set(c.key(), c.value(), nil)
}

// Changes lie end to end in chunks, which are used again. One that is larger than a chunk has its own.
const (
	chunkBits  = 18
	chunkBytes = 1 << chunkBits
)

var spareChunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// A place is the number of a chunk, and in its low chunkBits an offset.
type place uint64

// A slot of the index has the top bits of a key's hash, and below them one more than the place of its last change. Zero is empty.
type slot uint64

const placeBits = 36 // For 64 GiB.

func (s slot) place() place         { return place(s&(1<<placeBits-1)) - 1 }
func (s slot) sameHash(t slot) bool { return (s^t)>>placeBits == 0 }

var hashSeed = maphash.MakeSeed()

func hashOf(key []byte) slot { return slot(maphash.Bytes(hashSeed, key)) >> placeBits << placeBits }

// changes is a list of changes, with an index of the last to each key. It has no pointer for each, so a million cost the garbage
// collector nothing. The zero value is empty.
type changes struct {
	chunks [][]byte

	slots     []slot // A hash table with linear probing. It is at most half full, and its size is a power of two.
	keys      int
	lastBytes int   // Of the last change to each.
	indexed   place // The changes from here on are not in the index.
	fetched   slot  // Never read. Without it the compiler would drop the loops that only fetch.
}

func (cs *changes) at(p place) change { return firstChange(cs.chunks[p>>chunkBits][p%chunkBytes:]) }

// extend makes room for a change of so many bytes.
func (cs *changes) extend(size int) change {
	if n := len(cs.chunks); n == 0 || len(cs.chunks[n-1])+size > chunkBytes {
		if size > chunkBytes {
			cs.chunks = append(cs.chunks, make([]byte, 0, size))
		} else {
			cs.chunks = append(cs.chunks, spareChunks.Get().(*[chunkBytes]byte)[:0])
		}
	}
	last := &cs.chunks[len(cs.chunks)-1]
	*last = (*last)[:len(*last)+size]
	return (*last)[len(*last)-size:]
}

// begin adds a change, whose value the caller fills in.
func (cs *changes) begin(key []byte, valueBytes int) change {
	c := cs.extend(changeHeader + len(key) + valueBytes)
	binary.LittleEndian.PutUint32(c, uint32(len(key)))
	binary.LittleEndian.PutUint32(c[4:], uint32(valueBytes))
	copy(c[changeHeader:], key)
	return c
}

func (cs *changes) set(key, value []byte) { copy(cs.begin(key, len(value)).value(), value) }
func (cs *changes) delete(key []byte) {
	binary.LittleEndian.PutUint32(cs.begin(key, 0)[4:], deleteMark)
}

// each visits the changes from a place on, in order, and returns the place at which to go on when there are more.
func (cs *changes) each(from place, visit func(place, change)) place {
	for chunk, offset := int(from>>chunkBits), int(from%chunkBytes); chunk < len(cs.chunks); chunk, offset = chunk+1, 0 {
		for offset < len(cs.chunks[chunk]) {
			c := firstChange(cs.chunks[chunk][offset:])
			visit(place(chunk<<chunkBits+offset), c)
			offset += len(c)
		}
		from = place(chunk<<chunkBits + min(offset, chunkBytes))
	}
	return from
}

// fetchedTogether is about how many misses of the cache a processor can wait for at once.
const fetchedTogether = 32

// index brings the index up to date. Each change costs two misses of the cache, so they are taken in groups, whose misses overlap.
func (cs *changes) index() {
	var group [fetchedTogether]slot
	n := 0
	cs.indexed = cs.each(cs.indexed, func(p place, c change) {
		group[n] = hashOf(c.key()) | slot(p+1)
		n++
		if n == len(group) {
			cs.enter(group[:])
			n = 0
		}
	})
	cs.enter(group[:n])
}

func (cs *changes) enter(group []slot) {
	cs.reserve(cs.keys + len(group))
	for _, s := range group {
		cs.fetched += cs.slots[cs.home(s)]
	}
	for _, s := range group {
		if old := cs.slots[cs.home(s)]; old != 0 && old.sameHash(s) {
			cs.fetched += slot(cs.chunks[old.place()>>chunkBits][old.place()%chunkBytes])
		}
	}
	for _, s := range group {
		c := cs.at(s.place())
		i := cs.search(s, c.key())
		if cs.slots[i] == 0 {
			cs.keys++
		} else {
			cs.lastBytes -= len(cs.at(cs.slots[i].place()))
		}
		cs.lastBytes += len(c)
		cs.slots[i] = s
	}
}

// reserve makes room in the index for so many keys.
func (cs *changes) reserve(keys int) {
	size := max(len(cs.slots), 16)
	for size < 2*keys {
		size *= 2
	}
	if size == len(cs.slots) {
		return
	}
	old := cs.slots
	cs.slots = make([]slot, size)
	for _, s := range old {
		if s != 0 {
			i := cs.home(s)
			for cs.slots[i] != 0 {
				i = cs.next(i)
			}
			cs.slots[i] = s
		}
	}
}

// home is where the search for a hash begins, and next where it goes on.
func (cs *changes) home(s slot) int { return int(s>>placeBits) & (len(cs.slots) - 1) }
func (cs *changes) next(i int) int  { return (i + 1) & (len(cs.slots) - 1) }

// search returns the key's slot, or the empty one that would be.
func (cs *changes) search(hash slot, key []byte) int {
	for i := cs.home(hash); ; i = cs.next(i) {
		if s := cs.slots[i]; s == 0 || s.sameHash(hash) && bytes.Equal(cs.at(s.place()).key(), key) {
			return i
		}
	}
}

// last returns the key's last change in the index, or nil.
func (cs *changes) last(key []byte) change {
	if cs.keys == 0 {
		return nil
	}
	if s := cs.slots[cs.search(hashOf(key), key)]; s != 0 {
		return cs.at(s.place())
	}
	return nil
}

// dropOverwritten leaves only the last change to each key. No change that has been returned may be used again.
func (cs *changes) dropOverwritten() {
	var kept changes
	cs.index()
	for _, s := range cs.slots {
		if s != 0 {
			c := cs.at(s.place())
			copy(kept.extend(len(c)), c)
		}
	}
	kept.index()
	cs.clear()
	*cs = kept
}

// clear empties the list. No change that it has returned may be used again.
func (cs *changes) clear() {
	for _, chunk := range cs.chunks {
		if cap(chunk) == chunkBytes {
			spareChunks.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
		}
	}
	clear(cs.chunks)
	*cs = changes{chunks: cs.chunks[:0]}
}
