package candidacy

import (
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
)

// A gathering has what waits to be sent about some shards. Of several items for one shard, the latest counts. It is a list and
// not a map, since a failover adds each shard once and takes them all at once.
type gathering[T any] struct {
	items  []gathered[T]
	tidied int // How many there were when repeats were last dropped.
}

type gathered[T any] struct {
	shard string
	order int
	item  T
}

func (g *gathering[T]) empty() bool { return len(g.items) == 0 }

// expect makes room for so many more.
func (g *gathering[T]) expect(more int) { g.items = slices.Grow(g.items, more) }

func (g *gathering[T]) add(shard string, item T) {
	if len(g.items) > 2*g.tidied+pb.MaxShards { // Notices are repeated for as long as they go unanswered.
		g.tidy()
	}
	g.items = append(g.items, gathered[T]{shard, len(g.items), item})
}

// drop forgets the items of some shards.
func (g *gathering[T]) drop(unwanted func(shard string) bool) {
	g.tidy() // Or a later item could be given an earlier place in the order.
	g.items = slices.DeleteFunc(g.items, func(each gathered[T]) bool { return unwanted(each.shard) })
}

// tidy leaves the latest for each shard, in order of name.
func (g *gathering[T]) tidy() {
	slices.SortFunc(g.items, func(a, b gathered[T]) int {
		if byName := strings.Compare(a.shard, b.shard); byName != 0 {
			return byName
		}
		return b.order - a.order
	})
	g.items = slices.CompactFunc(g.items, func(a, b gathered[T]) bool { return a.shard == b.shard })
	for i := range g.items {
		g.items[i].order = -1
	}
	g.tidied = len(g.items)
}

// take yields the items in order of name, and forgets each that it has yielded.
func (g *gathering[T]) take(yield func(shard string, item T) bool) {
	g.tidy()
	for len(g.items) > 0 {
		next := g.items[0]
		g.items = g.items[1:]
		if !yield(next.shard, next.item) {
			break
		}
	}
	if g.empty() {
		*g = gathering[T]{}
	}
}
