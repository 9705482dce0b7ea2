// Package index numbers the nodes and shards of one server's table, and finds things by name or by number. It knows nothing of leases.
package index

import (
	"fmt"
	"slices"
)

// NodeID and ShardID are places in one server's table, and mean nothing outside it. They stand in for
// pointers so that the garbage collector has little to follow. Zero is none.
type (
	NodeID  int32
	ShardID int32
)

// Batch is how many shards to fetch at once, of a great many. All that they touch must fit the processor's own cache.
const Batch = 256

// Shards are kept in blocks. Growing one slice of 120,000 stopped the leader for 77 ms.
const ShardsInBlock = 256

// A column has a value for each ShardID. Its blocks are made as they are needed.
type Column[T any] [][]T

// At makes the value's block if need be.
func (c *Column[T]) At(id ShardID) *T {
	if value := c.Find(id); value != nil {
		return value
	}
	block := int(id / ShardsInBlock)
	for len(*c) <= block {
		*c = append(*c, nil)
	}
	(*c)[block] = make([]T, ShardsInBlock)
	return c.Find(id)
}

// Find returns nil if the value's block has yet to be made.
func (c Column[T]) Find(id ShardID) *T {
	if block := uint32(id) / ShardsInBlock; int(block) < len(c) && c[block] != nil {
		return &c[block][uint32(id)%ShardsInBlock]
	}
	return nil
}

// Count changes a count, and keeps none that is zero.
func Count[K comparable](counts map[K]int, key K, by int) {
	switch count := counts[key] + by; {
	case count < 0:
		panic(fmt.Sprintf("the count of %v is below zero", key))
	case count == 0:
		delete(counts, key)
	default:
		counts[key] = count
	}
}

// AppendInBlocks grows a list of changes, in a table of so many shards, by blocks that several updates share. So few are ever copied.
func AppendInBlocks[T any](list *[]T, shards ShardID) *T {
	all := *list
	if len(all) == cap(all) {
		all = slices.Grow(all, len(all)+min(int(shards)+1, 16*Batch))
	}
	*list = all[:len(all)+1]
	return &(*list)[len(all)]
}

// TakeFromBlock empties such a list, and leaves it the rest of its block.
func TakeFromBlock[T any](list *[]T) []T {
	taken := slices.Clip(*list)
	*list = (*list)[len(taken):]
	return taken
}
