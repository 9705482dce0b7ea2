package balance

import (
	"container/heap"
	"slices"

	"tenure/internal/core/lease"
)

// A node's shards are looked at so many at a time, so one that holds 100,000 costs a search no more than one that holds 16.
// Four times as many would save under 1% of the moves, and take half as long again.
const sample = 16

// A spread is a scratch copy of who leads what, which level makes as even as it can be.
//
// That is the problem of the optimal semi-matching (Harvey, Ladner, Lovász and Tamir, 2003). A chain is a series of shards,
// each of which can go to the node that has the next. Shifting them all takes one lease from the first node, gives one to the
// last, and leaves those between as they were. The loads are the most even that exist just when no chain leads from any
// node to one that has two fewer. So level searches, breadth first, from whichever node is heaviest.
//
// It ends, because each shift lowers the sum of the squares of the loads. For the same reason it leaves an even spread alone.
type spread struct {
	blocks []*block
	count  int    // Of the shards.
	nodes  []node // By NodeID.

	unsettled *byLoad // Nil until level first runs.
	search    search
	shifts    int
}

// Shards are kept in blocks, since to allocate or copy 2 million at once would hold up the leader.
const blockSize = 4096

type block struct {
	shards  []shard
	options []lease.NodeID // Those of each shard in turn.
}

// A shard here is one that could be somewhere else.
type shard struct {
	id          lease.ShardID
	holder, at  lease.NodeID // Where it is in the table, and where in the spread.
	first, last int32        // Its options, which are the nodes that may have it.
}

type node struct {
	load    int
	movable []int32 // Those of its shards that level may take away.
	cursor  int     // The one of them that was last looked at.
	place   int     // In unsettled.
	// No chain that starts here, or passes through, can make the loads more even.
	settled bool

	reached bool // By the present search...
	via     link // ...along a chain with this last link.
	unseen  int  // How many of movable the search has yet to look at.
}

// A link is one of a node's movable shards.
type link struct {
	from lease.NodeID
	slot int
}

type search struct {
	reached  []lease.NodeID // The first is where it began.
	frontier []lease.NodeID
	next     int
}

// add enters a shard, which its holder's load counts already. One that may not stay where it is leaves at once.
func (s *spread) add(id lease.ShardID, holder lease.NodeID, options []lease.NodeID) {
	at := holder
	if !slices.Contains(options, holder) {
		at = s.lightest(options)
		s.nodes[holder].load--
		s.nodes[at].load++
	}
	if s.count%blockSize == 0 {
		s.blocks = append(s.blocks, &block{})
	}
	b := s.blocks[len(s.blocks)-1]
	b.shards = append(b.shards, shard{id, holder, at, int32(len(b.options)), int32(len(b.options) + len(options))})
	b.options = append(b.options, options...)
	s.nodes[at].movable = append(s.nodes[at].movable, int32(s.count))
	s.count++
}

func (s *spread) shard(i int32) *shard { return &s.blocks[i/blockSize].shards[i%blockSize] }

func (s *spread) optionsOf(i int32) []lease.NodeID {
	return s.blocks[i/blockSize].options[s.shard(i).first:s.shard(i).last]
}

func (s *spread) lightest(nodes []lease.NodeID) lease.NodeID {
	return slices.MinFunc(nodes, func(a, b lease.NodeID) int { return s.nodes[a].load - s.nodes[b].load })
}

func (s *spread) unsettle() {
	s.unsettled = &byLoad{nodes: s.nodes, ids: make([]lease.NodeID, len(s.nodes))}
	for id := range s.nodes {
		s.nodes[id].settled = false
		s.nodes[id].place = id
		s.unsettled.ids[id] = lease.NodeID(id)
	}
	heap.Init(s.unsettled)
}

// level looks at about so many shards, and reports whether the spread is even.
func (s *spread) level(budget int) (done bool) {
	if s.unsettled == nil {
		s.unsettle()
	}
	for budget > 0 {
		switch {
		case s.search.next < len(s.search.frontier):
			s.search.next++
			budget -= 1 + s.expand(s.search.frontier[s.search.next-1])
		case len(s.search.reached) > 0:
			budget -= len(s.search.reached)
			s.settle()
		case s.unsettled.Len() == 0:
			return true
		case s.nodes[s.unsettled.ids[0]].settled:
			budget -= 4
			heap.Pop(s.unsettled)
		default:
			s.reach(s.unsettled.ids[0], link{})
		}
	}
	return false
}

func (s *spread) reach(id lease.NodeID, via link) {
	n := &s.nodes[id]
	n.reached = true
	n.via = via
	n.unseen = len(n.movable)
	s.search.reached = append(s.search.reached, id)
	s.search.frontier = append(s.search.frontier, id)
}

// expand lengthens the chains that end at a node by a sample of its shards, and shifts the best if that would help.
func (s *spread) expand(id lease.NodeID) (looked int) {
	n := &s.nodes[id]
	lightest := id
	for ; looked < sample && n.unseen > 0; looked++ {
		n.unseen--
		n.cursor = (n.cursor + 1) % len(n.movable)
		for _, option := range s.optionsOf(n.movable[n.cursor]) {
			if o := &s.nodes[option]; !o.reached && !o.settled {
				s.reach(option, link{id, n.cursor})
				if o.load < s.nodes[lightest].load {
					lightest = option
				}
			}
		}
	}
	switch {
	case s.nodes[lightest].load <= s.nodes[s.search.reached[0]].load-2:
		s.shift(lightest)
	case n.unseen > 0:
		s.search.frontier = append(s.search.frontier, id)
	}
	return looked
}

// shift moves each shard of the chain that ends at a node one place along.
func (s *spread) shift(end lease.NodeID) {
	start := s.search.reached[0]
	for to := end; to != start; to = s.nodes[to].via.from {
		via := s.nodes[to].via
		from := &s.nodes[via.from]
		moved := from.movable[via.slot]
		from.movable[via.slot] = from.movable[len(from.movable)-1]
		from.movable = from.movable[:len(from.movable)-1]
		s.nodes[to].movable = append(s.nodes[to].movable, moved)
		s.shard(moved).at = to
	}
	s.shifts++
	s.weigh(start, -1)
	s.weigh(end, +1)
	s.endSearch()
}

func (s *spread) weigh(id lease.NodeID, by int) {
	s.nodes[id].load += by
	heap.Fix(s.unsettled, s.nodes[id].place)
}

// settle ends a search that has failed. The nodes that it reached are all within one of the heaviest, and their
// shards can go to no others, so no later search need enter them. Failures thus cost one look at each shard in all.
func (s *spread) settle() {
	for _, id := range s.search.reached {
		s.nodes[id].settled = true
	}
	s.endSearch()
}

func (s *spread) endSearch() {
	for _, id := range s.search.reached {
		s.nodes[id].reached = false
	}
	s.search = search{reached: s.search.reached[:0], frontier: s.search.frontier[:0]}
}

// byLoad is a heap with the heaviest node on top.
type byLoad struct {
	nodes []node
	ids   []lease.NodeID
}

func (h *byLoad) Len() int           { return len(h.ids) }
func (h *byLoad) Less(i, j int) bool { return h.nodes[h.ids[i]].load > h.nodes[h.ids[j]].load }
func (h *byLoad) Push(any)           { panic("a node is unsettled while the spread is being levelled") }

func (h *byLoad) Pop() any {
	h.ids = h.ids[:len(h.ids)-1]
	return nil
}

func (h *byLoad) Swap(i, j int) {
	h.ids[i], h.ids[j] = h.ids[j], h.ids[i]
	h.nodes[h.ids[i]].place = i
	h.nodes[h.ids[j]].place = j
}
