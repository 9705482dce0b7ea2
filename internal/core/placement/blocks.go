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

// vacancies are found by their shards.
type vacancies struct {
	blocks  [][]*vacancy
	inBlock []int
	count   int
}

func (vs *vacancies) at(id lease.ShardID) *vacancy {
	if block := int(uint32(id) / blockSize); block < len(vs.blocks) && vs.blocks[block] != nil {
		return vs.blocks[block][uint32(id)%blockSize]
	}
	return nil
}

func (vs *vacancies) add(v *vacancy) {
	block := int(v.shard / blockSize)
	for len(vs.blocks) <= block {
		vs.blocks = append(vs.blocks, nil)
		vs.inBlock = append(vs.inBlock, 0)
	}
	if vs.blocks[block] == nil {
		vs.blocks[block] = make([]*vacancy, blockSize)
	}
	vs.blocks[block][v.shard%blockSize] = v
	vs.inBlock[block]++
	vs.count++
}

func (vs *vacancies) remove(id lease.ShardID) {
	vs.blocks[id/blockSize][id%blockSize] = nil
	vs.inBlock[id/blockSize]--
	vs.count--
}

// first returns the shards of up to so many vacancies. It looks into no block that is empty.
func (vs *vacancies) first(most int) (ids []lease.ShardID) {
	for block, count := range vs.inBlock {
		for i := 0; count > 0 && i < blockSize && len(ids) < most; i++ {
			if v := vs.blocks[block][i]; v != nil {
				ids = append(ids, v.shard)
			}
		}
	}
	return ids
}
