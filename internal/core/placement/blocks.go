package placement

import (
	"iter"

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

// byShard has something for some of the shards.
type byShard[T any] struct {
	blocks  [][]*T
	inBlock []int
	count   int
}

func (b *byShard[T]) at(id lease.ShardID) *T {
	if block := int(uint32(id) / blockSize); block < len(b.blocks) && b.blocks[block] != nil {
		return b.blocks[block][uint32(id)%blockSize]
	}
	return nil
}

// prefetch returns one if there is something for the shard. It is a load that nothing waits for.
func (b *byShard[T]) prefetch(id lease.ShardID) (found int) {
	if b.at(id) != nil {
		found = 1
	}
	return found
}

func (b *byShard[T]) add(id lease.ShardID, item *T) {
	block := int(id / blockSize)
	for len(b.blocks) <= block {
		b.blocks = append(b.blocks, nil)
		b.inBlock = append(b.inBlock, 0)
	}
	if b.blocks[block] == nil {
		b.blocks[block] = make([]*T, blockSize)
	}
	b.blocks[block][id%blockSize] = item
	b.inBlock[block]++
	b.count++
}

func (b *byShard[T]) remove(id lease.ShardID) {
	b.blocks[id/blockSize][id%blockSize] = nil
	b.inBlock[id/blockSize]--
	b.count--
}

// first returns up to so many of the shards. It looks into no block that is empty.
func (b *byShard[T]) first(most int) (ids []lease.ShardID) {
	for block, count := range b.inBlock {
		for i := 0; count > 0 && i < blockSize && len(ids) < most; i++ {
			if b.blocks[block][i] != nil {
				ids = append(ids, lease.ShardID(block*blockSize+i))
			}
		}
	}
	return ids
}
