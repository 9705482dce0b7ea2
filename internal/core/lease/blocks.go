package lease

import (
	"cmp"
	"slices"
	"strings"

	"tenure/internal/core/index"
)

// Shards lie in blocks that the garbage collector does not look into (index.Unscanned). A Shard has two pointers, its Name and its
// Candidates. Only this file makes them point anywhere new, and it keeps what they point to alive.

type blocks struct {
	shards  [][]Shard // Not pointers to arrays: to check one of those for nil, Go reads the block's first byte, which is a cache miss.
	texts   []*strings.Builder
	spilled index.Column[[]Candidate] // Of the shards that have more than their own room holds.
}

func newBlocks() (b blocks) {
	b.addBlock()
	return b
}

func (b *blocks) addBlock() {
	b.shards = append(b.shards, index.Unscanned[Shard](index.ShardsInBlock))
	b.texts = append(b.texts, new(strings.Builder))
}

// Shard is good until the next command. The shard with id zero is vacant and has no candidates.
func (b *blocks) Shard(id ShardID) *Shard {
	return &b.shards[uint32(id)/index.ShardsInBlock][uint32(id)%index.ShardsInBlock]
}

// open gives an empty shard a copy of its name. A block's names lie end to end in one text, which is never written over.
func (b *blocks) open(id ShardID, name string) {
	block := id / index.ShardsInBlock
	if text := b.texts[block]; text.Cap()-text.Len() < len(name) {
		b.texts[block] = rewriteNames(b.shards[block], len(name))
	}
	s := b.Shard(id)
	s.Name = appendName(b.texts[block], name)
	s.Init()
}

// rewriteNames moves the names to a new text, and leaves behind those of removed shards. That has room for a name of
// the given size in each empty shard, and for an eighth more.
func rewriteNames(block []Shard, size int) *strings.Builder {
	room := 0
	for i := range block {
		room += cmp.Or(len(block[i].Name), size)
	}
	text := new(strings.Builder)
	text.Grow(room + room/8)
	for i := range block {
		if s := &block[i]; s.Name != "" {
			s.Name = appendName(text, s.Name)
		}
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
