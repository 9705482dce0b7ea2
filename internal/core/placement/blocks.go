package placement

import (
	"iter"
	"math/bits"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// What can grow to the size of the table is kept in blocks, so that growing never copies it.
const blockSize = 1024

// A queue is first in, first out.
type queue[T any] struct {
	blocks [][]T // None is empty.
	count  int
}

func (q *queue[T]) len() int { return q.count }
func (q *queue[T]) first() T { return q.blocks[0][0] }

func (q *queue[T]) push(item T) {
	if len(q.blocks) == 0 || len(q.blocks[len(q.blocks)-1]) >= blockSize {
		q.blocks = append(q.blocks, nil)
	}
	last := &q.blocks[len(q.blocks)-1]
	*last = append(*last, item)
	q.count++
}

func (q *queue[T]) pop() T {
	item := q.first()
	q.blocks[0] = q.blocks[0][1:]
	if len(q.blocks[0]) == 0 {
		q.blocks[0] = nil
		q.blocks = q.blocks[1:]
	}
	q.count--
	return item
}

// due takes from a queue up to so many waits that are over. The queue must be in order of time.
func due(q *queue[wait], now mono.Instant, most int) iter.Seq[lease.ShardID] {
	return func(yield func(lease.ShardID) bool) {
		for range most {
			if q.len() == 0 || now < q.first().until || !yield(q.pop().shard) {
				return
			}
		}
	}
}

// A shardSet is small enough to stay in the cache.
type shardSet []uint64

func (s shardSet) has(id lease.ShardID) bool {
	return int(id/64) < len(s) && s[uint32(id)/64]&(1<<(uint32(id)%64)) != 0
}

func (s *shardSet) add(id lease.ShardID) {
	if word := int(id / 64); word >= len(*s) {
		*s = append(*s, make([]uint64, word+1-len(*s))...)
	}
	(*s)[uint32(id)/64] |= 1 << (uint32(id) % 64)
}

func (s shardSet) remove(id lease.ShardID) {
	if int(id/64) < len(s) {
		s[uint32(id)/64] &^= 1 << (uint32(id) % 64)
	}
}

// first returns up to so many of the shards.
func (s shardSet) first(most int) (ids []lease.ShardID) {
	for i := 0; i < len(s) && len(ids) < most; i++ {
		for word := s[i]; word != 0 && len(ids) < most; word &= word - 1 {
			ids = append(ids, lease.ShardID(64*i+bits.TrailingZeros64(word)))
		}
	}
	return ids
}

// A countedSet is changed only by set.
type countedSet struct {
	shardSet
	count int
	word  int // The last that next has taken.
}

// next goes on round the set. It appends so many shards or a few more, or else all.
func (s *countedSet) next(ids []lease.ShardID, least int) []lease.ShardID {
	for len(ids) < min(least, s.count) {
		if s.word++; s.word == len(s.shardSet) {
			s.word = 0
		}
		for word := s.shardSet[s.word]; word != 0; word &= word - 1 {
			ids = append(ids, lease.ShardID(64*s.word+bits.TrailingZeros64(word)))
		}
	}
	return ids
}

func (s *countedSet) set(id lease.ShardID, in bool) {
	switch was := s.has(id); {
	case in && !was:
		s.add(id)
		s.count++
	case was && !in:
		s.remove(id)
		s.count--
	}
}

// A sparse map is mostly asked for shards that it lacks, and answers for those with no cache miss however large a storm has made it.
type sparse[T any] struct {
	present shardSet
	all     map[lease.ShardID]T
}

func (m *sparse[T]) find(id lease.ShardID) (item T, found bool) {
	if found = m.present.has(id); found {
		item = m.all[id]
	}
	return item, found
}

// at returns the zero value for a shard that it lacks.
func (m *sparse[T]) at(id lease.ShardID) T {
	item, _ := m.find(id)
	return item
}

func (m *sparse[T]) set(id lease.ShardID, item T) {
	if m.all == nil {
		m.all = map[lease.ShardID]T{}
	}
	m.present.add(id)
	m.all[id] = item
}

func (m *sparse[T]) remove(id lease.ShardID) {
	if m.present.has(id) {
		m.present.remove(id)
		if delete(m.all, id); len(m.all) == 0 {
			m.all = nil // A map never shrinks.
		}
	}
}

// byShard has something for some of the shards.
type byShard[T any] struct {
	present shardSet
	blocks  [][]*T
	count   int
	stale   bool // Some blocks still point to what has been forgotten.
}

func (b *byShard[T]) at(id lease.ShardID) *T {
	if !b.present.has(id) {
		return nil
	}
	return b.blocks[uint32(id)/blockSize][uint32(id)%blockSize]
}

func (b *byShard[T]) add(id lease.ShardID, item *T) {
	block := int(id / blockSize)
	for len(b.blocks) <= block {
		b.blocks = append(b.blocks, nil)
	}
	if b.blocks[block] == nil {
		b.blocks[block] = make([]*T, blockSize)
	}
	b.blocks[block][id%blockSize] = item
	b.present.add(id)
	b.count++
}

func (b *byShard[T]) remove(id lease.ShardID) {
	b.blocks[id/blockSize][id%blockSize] = nil
	b.present.remove(id)
	b.count--
}

// forget is remove without its cache miss. The item's memory is let go once there are no others.
func (b *byShard[T]) forget(id lease.ShardID) {
	b.present.remove(id)
	b.count--
	b.stale = true
}

func (b *byShard[T]) tidy() {
	if b.count == 0 && b.stale {
		b.blocks, b.stale = nil, false
	}
}

// first returns up to so many of the shards.
func (b *byShard[T]) first(most int) []lease.ShardID { return b.present.first(min(most, b.count)) }
