package lease

import (
	"slices"
	"strings"
	"unsafe"

	"tenure/internal/core/index"
)

// Shards lie in blocks that the garbage collector does not look into (index.Unscanned). A Shard has two pointers, its Name and its
// Candidates. Only this file makes them point anywhere new, and it keeps what they point to alive.

type blocks struct {
	pairs   [][]pair // Not pointers to arrays: to check one of those for nil, Go reads the block's first byte, which is a cache miss.
	texts   []*strings.Builder
	spilled index.Column[[]Candidate] // Of the shards that have more than their own room holds.
}

// A pair of shards share a cache line for their names, which is then in the same page. To reach a page costs more than to read three lines of it.
// The line is never written over, since a name may be kept for ever. So it serves only the first shards with those ids.
type pair struct {
	shards [2]Shard
	used   uint8
	names  [63]byte
}

func newBlocks() (b blocks) {
	b.addBlock()
	return b
}

func (b *blocks) addBlock() {
	b.pairs = append(b.pairs, index.Unscanned[pair](index.ShardsInBlock/2))
	b.texts = append(b.texts, new(strings.Builder))
}

// Shard is good until the next command. The shard with id zero is vacant and has no candidates.
func (b *blocks) Shard(id ShardID) *Shard { return &b.pairOf(id).shards[id&1] }

func (b *blocks) pairOf(id ShardID) *pair {
	return &b.pairs[uint32(id)/index.ShardsInBlock][uint32(id)%index.ShardsInBlock/2]
}

// open gives an empty shard a copy of its name. Those that do not fit their pair lie end to end in the block's text, which is never written over either.
func (b *blocks) open(id ShardID, name string) {
	s, p, block := b.Shard(id), b.pairOf(id), id/index.ShardsInBlock
	s.Init()
	if room := p.names[p.used:]; len(name) <= len(room) {
		p.used += uint8(copy(room, name))
		s.Name = unsafe.String(unsafe.SliceData(room), len(name))
		return
	}
	if text := b.texts[block]; text.Cap()-text.Len() < len(name) {
		b.texts[block] = rewriteText(b.pairs[block], len(name))
	}
	s.Name, s.inText = appendName(b.texts[block], name), true
}

// rewriteText moves the names to a new text, and leaves behind those of removed shards. That has room for one more of the given size, and for half as much again.
func rewriteText(block []pair, room int) *strings.Builder {
	var moved []*Shard
	for i := range 2 * len(block) {
		if s := &block[i/2].shards[i%2]; s.inText {
			moved, room = append(moved, s), room+len(s.Name)
		}
	}
	text := new(strings.Builder)
	text.Grow(room + room/2)
	for _, s := range moved {
		s.Name = appendName(text, s.Name)
	}
	return text
}

func appendName(text *strings.Builder, name string) string {
	text.WriteString(name)
	return text.String()[text.Len()-len(name):]
}

// RoomForCandidate lets one more be put after the shard's Entries.
func (b *blocks) RoomForCandidate(id ShardID) {
	if s := b.Shard(id); len(s.Entries()) == cap(s.Candidates) {
		room := slices.Grow(s.Entries(), 1)
		s.Candidates = room[:len(s.Candidates)]
		*b.spilled.At(id) = room
	}
}

func (b *blocks) empty(id ShardID) {
	*b.Shard(id) = Shard{}
	if spilled := b.spilled.Find(id); spilled != nil {
		*spilled = nil
	}
}
