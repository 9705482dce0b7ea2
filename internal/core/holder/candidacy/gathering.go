package candidacy

import (
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
)

// A gathering has what waits to be sent about some shards. Of several items for one shard, the latest counts. It is a list and
// not a map, since a failover adds each shard once and takes them all at once.
type gathering[T any] struct {
	// overdue has those for which the last call had no room, in order of name. They go before the rest, or else the first
	// names could fill every call.
	overdue []gathered[T]
	items   []gathered[T]
	tidied  int // How many there were when repeats were last dropped.
}

type gathered[T any] struct {
	shard string
	order int
	item  T
}

func (g *gathering[T]) empty() bool { return g.len() == 0 }

func (g *gathering[T]) len() int { return len(g.overdue) + len(g.items) }

// findOverdue returns the shard's item, if a call has had no room for it.
func (g *gathering[T]) findOverdue(shard string) *T {
	if i, found := slices.BinarySearchFunc(g.overdue, shard, func(each gathered[T], shard string) int { return strings.Compare(each.shard, shard) }); found {
		return &g.overdue[i].item
	}
	return nil
}

// expect makes room for so many more.
func (g *gathering[T]) expect(more int) { g.items = slices.Grow(g.items, more) }

func (g *gathering[T]) add(shard string, item T) {
	if earlier := g.findOverdue(shard); earlier != nil {
		*earlier = item
		return
	}
	if len(g.items) > 2*g.tidied+pb.MaxShards { // Notices are repeated for as long as they go unanswered.
		g.tidy()
	}
	g.items = append(g.items, gathered[T]{shard, len(g.items), item})
}

// drop forgets the items of some shards.
func (g *gathering[T]) drop(unwanted func(shard string) bool) {
	g.tidy() // Or a later item could be given an earlier place in the order.
	for _, list := range []*[]gathered[T]{&g.overdue, &g.items} {
		*list = slices.DeleteFunc(*list, func(each gathered[T]) bool { return unwanted(each.shard) })
	}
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

// take yields the overdue items and then the rest, each in order of name. It forgets each that it has yielded.
func (g *gathering[T]) take(yield func(shard string, item T) bool) {
	for more := true; more && !g.empty(); {
		if len(g.overdue) == 0 {
			g.tidy()
			*g = gathering[T]{overdue: g.items}
		}
		next := g.overdue[0]
		g.overdue = g.overdue[1:]
		more = yield(next.shard, next.item)
	}
	if g.empty() {
		*g = gathering[T]{}
	}
}
