package placement

import "tenure/internal/core/lease"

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

// vacancies are found by their shards. A block that has none is dropped.
type vacancies struct {
	blocks []*[blockSize]*vacancy
	counts []int // Of each block.
	count  int
}

func (vs *vacancies) at(id lease.ShardID) *vacancy {
	if block := int(id / blockSize); block < len(vs.blocks) && vs.blocks[block] != nil {
		return vs.blocks[block][id%blockSize]
	}
	return nil
}

func (vs *vacancies) add(v *vacancy) {
	block := int(v.shard / blockSize)
	for len(vs.blocks) <= block {
		vs.blocks = append(vs.blocks, nil)
		vs.counts = append(vs.counts, 0)
	}
	if vs.blocks[block] == nil {
		vs.blocks[block] = new([blockSize]*vacancy)
	}
	vs.blocks[block][v.shard%blockSize] = v
	vs.counts[block]++
	vs.count++
}

func (vs *vacancies) remove(id lease.ShardID) {
	block := id / blockSize
	vs.blocks[block][id%blockSize] = nil
	vs.counts[block]--
	vs.count--
	if vs.counts[block] == 0 {
		vs.blocks[block] = nil
	}
}
