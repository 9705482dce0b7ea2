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
	shards  []shard
	options []lease.NodeID // Those of each shard in turn.
	nodes   []node         // By NodeID.

	unsettled *byLoad // Nil if a shard has been freed since level last ran.
	search    search
}

// A shard here is one that could be somewhere else.
type shard struct {
	token       lease.Token
	id          lease.ShardID
	holder, at  lease.NodeID // Where it is in the table, and where in the spread.
	first, last int32        // Its options, which are the nodes that may have it.
	resting     bool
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

// add enters a shard, which its holder's load counts already. It stays there until it is freed.
func (s *spread) add(sh shard, options []lease.NodeID) {
	sh.at = sh.holder
	sh.first = int32(len(s.options))
	s.options = append(s.options, options...)
	sh.last = int32(len(s.options))
	s.shards = append(s.shards, sh)
}

func (s *spread) optionsOf(sh *shard) []lease.NodeID { return s.options[sh.first:sh.last] }

// outranked reports whether the shard's holder is not among its options.
func (s *spread) outranked(sh *shard) bool { return !slices.Contains(s.optionsOf(sh), sh.holder) }

// free lets level move a shard. One that may not stay where it is leaves at once.
func (s *spread) free(i int32) {
	s.unsettled = nil
	sh := &s.shards[i]
	if s.outranked(sh) {
		s.nodes[sh.at].load--
		sh.at = slices.MinFunc(s.optionsOf(sh), func(a, b lease.NodeID) int { return s.nodes[a].load - s.nodes[b].load })
		s.nodes[sh.at].load++
	}
	s.nodes[sh.at].movable = append(s.nodes[sh.at].movable, i)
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
		for _, option := range s.optionsOf(&s.shards[n.movable[n.cursor]]) {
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
		s.shards[moved].at = to
	}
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
