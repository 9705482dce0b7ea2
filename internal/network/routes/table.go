package routes

import (
	"hash/maphash"
	"iter"
	"strings"
)

// A Table maps shards to routes. It takes 32 to 40 bytes for each shard, besides its name, and has no pointer for each that
// the garbage collector would follow. A Go map takes over 120. The zero Table is empty.
//
// Nothing is taken out of a table, since a vacant shard is nearly always held again. See Tidied.
type Table struct {
	blocks  []block
	entries int
	held    int
	// slots is a hash table with linear probing, at most half full. Each has an entry's index plus one, or zero.
	slots []uint32

	holders []holder
	numbers map[holder]uint32
}

// Entries are kept in blocks, so that a table that grows copies none of them.
const blockEntries = 1 << 10

type block struct {
	entries []entry
	names   []byte
}

type entry struct {
	token      uint64 // Zero for a vacant shard.
	holder     uint32
	hash       uint32
	start, end uint32 // Of its name, in the block's.
}

var seed = maphash.MakeSeed()

func hashOf(shard string) uint32 { return uint32(maphash.String(seed, shard)) }

// find returns the shard's entry, or else the free slot for it.
func (t *Table) find(shard string, hash uint32) (found *entry, free *uint32) {
	for i := hash; ; i++ {
		slot := &t.slots[i&uint32(len(t.slots)-1)]
		if *slot == 0 {
			return nil, slot
		}
		b := &t.blocks[(*slot-1)/blockEntries]
		if e := &b.entries[(*slot-1)%blockEntries]; e.hash == hash && string(b.names[e.start:e.end]) == shard {
			return e, nil
		}
	}
}

// Get returns the zero Route for a shard that is not held.
func (t *Table) Get(shard string) Route {
	if t.held == 0 {
		return Route{}
	}
	e, _ := t.find(shard, hashOf(shard))
	return t.route(e)
}

func (t *Table) route(e *entry) Route {
	if e == nil || e.token == 0 {
		return Route{}
	}
	h := t.holders[e.holder]
	return Route{h.node, h.address, e.token}
}

// Set keeps none of the strings that it is given.
func (t *Table) Set(shard string, route Route) {
	if 2*t.entries >= len(t.slots) {
		t.grow()
	}
	hash := hashOf(shard)
	e, free := t.find(shard, hash)
	if e == nil && route.Token == 0 {
		return
	} else if e == nil {
		e = t.add(shard, hash)
		*free = uint32(t.entries)
	}
	if e.token != 0 {
		t.held--
	}
	e.token = route.Token
	if e.token != 0 {
		t.held++
		e.holder = t.number(holder{route.Node, route.Address})
	}
}

func (t *Table) add(shard string, hash uint32) *entry {
	if t.entries == 0 {
		t.blocks = []block{{}}
	} else if t.entries%blockEntries == 0 {
		likely := len(t.blocks[len(t.blocks)-1].names)
		t.blocks = append(t.blocks, block{make([]entry, 0, blockEntries), make([]byte, 0, likely+likely/16)})
	}
	t.entries++
	b := &t.blocks[len(t.blocks)-1]
	b.entries = append(b.entries, entry{hash: hash, start: uint32(len(b.names)), end: uint32(len(b.names) + len(shard))})
	b.names = append(b.names, shard...)
	return &b.entries[len(b.entries)-1]
}

func (t *Table) grow() {
	t.slots = make([]uint32, max(8, 2*len(t.slots)))
	mask, number := uint32(len(t.slots)-1), uint32(0)
	for _, b := range t.blocks {
		for _, e := range b.entries {
			i := e.hash
			for t.slots[i&mask] != 0 {
				i++
			}
			number++
			t.slots[i&mask] = number
		}
	}
}

func (t *Table) number(h holder) uint32 {
	number, known := t.numbers[h]
	if known {
		return number
	}
	if t.numbers == nil {
		t.numbers = map[holder]uint32{}
	}
	h = holder{strings.Clone(h.node), strings.Clone(h.address)}
	t.numbers[h] = uint32(len(t.holders))
	t.holders = append(t.holders, h)
	return t.numbers[h]
}

// Len is the number of shards that are held.
func (t *Table) Len() int { return t.held }

// All yields the shards that are held.
func (t *Table) All() iter.Seq2[string, Route] {
	return func(yield func(string, Route) bool) {
		for _, b := range t.blocks {
			for _, e := range b.entries {
				if e.token != 0 && !yield(string(b.names[e.start:e.end]), t.route(&e)) {
					return
				}
			}
		}
	}
}

// Tidied returns the table itself, or a copy without its vacant shards and former holders once those are most of it.
// It only reads the table.
func (t *Table) Tidied() *Table {
	if t.entries+len(t.holders) <= 3*t.held+blockEntries {
		return t
	}
	tidy := &Table{}
	for shard, route := range t.All() {
		tidy.Set(shard, route)
	}
	return tidy
}
