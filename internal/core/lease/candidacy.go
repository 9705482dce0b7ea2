package lease

import (
	"cmp"
	"fmt"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A roster has the nodes, the shards, and who stands for which, within the limits of limits.go. It grants and ends no lease.
// A node is among a shard's Candidates just if the shard is in its Stands.
type roster struct {
	nodeIndex
	shardIndex

	candidacies int
	limits      limits
	dirtyPages  []page
}

func newRoster() roster {
	return roster{
		nodeIndex:  nodeIndex{nodes: make([]*Node, 1), nodeIDs: map[string]NodeID{}},
		shardIndex: newShardIndex(),
		limits:     limits{maxNodes, maxShards, maxCandidacies, maxCandidates, maxShare},
	}
}

// A node's Stands are stored in pages of this many, so that a change to one costs the same however many
// shards the node stands for.
const pageSize = 128

type page struct {
	node   NodeID
	number int32
}

// Candidate returns the node's candidacy for the shard, or nil.
func (s *Shard) Candidate(n NodeID) *Candidate {
	for i := range s.Candidates {
		if s.Candidates[i].Node == n {
			return &s.Candidates[i]
		}
	}
	return nil
}

func (t *Table) stand(r *pb.StandRequest) *pb.Refusal {
	n, refusal := t.Current(r.Node, r.Incarnation)
	switch {
	case refusal != nil:
		return refusal
	case r.RequestId != 0 && r.RequestId == n.LastStand:
		return nil
	case r.RequestId != 0 && r.RequestId < n.LastStand:
		return pb.Refuse(pb.Reason_TOO_OLD, "request %d has been overtaken by request %d", r.RequestId, n.LastStand)
	}
	ids := t.shardsOf(r.Candidacies)
	t.displaceDead(n, ids)
	if refusal := t.roomForCandidacies(n, ids); refusal != nil {
		return refusal
	}
	t.editNode(n).LastStand = max(n.LastStand, r.RequestId)
	for _, name := range r.Withdrawn {
		if id := t.ShardNamed(name); t.Shard(id).Candidate(n.ID) != nil {
			t.withdraw(n, id)
		}
	}
	for _, c := range r.Candidacies {
		id := t.addShard(c.Shard)
		if t.touch(id).unused() {
			t.editShard(id)
		}
		t.editPage(n, t.enter(n, id, c))
	}
	return nil
}

func (x *roster) shardsOf(candidacies []*pb.Candidacy) []ShardID {
	names := make([]string, len(candidacies))
	for i, c := range candidacies {
		names[i] = c.Shard
	}
	return x.ShardsNamed(names)
}

// enter adds or replaces a candidacy, and returns its slot.
func (x *roster) enter(n *Node, id ShardID, c *pb.Candidacy) int32 {
	s := x.Shard(id)
	if s.Candidate(n.ID) == nil {
		s.Candidates = append(s.Candidates, Candidate{Node: n.ID, slot: int32(len(n.Stands))})
		n.Stands = append(n.Stands, id)
		x.candidacies++
	}
	candidate := s.Candidate(n.ID)
	candidate.Priority = c.Priority
	candidate.Unfit = c.Unfit
	return candidate.slot
}

// withdraw ends a candidacy, and gives its slot to the node's last.
func (x *roster) withdraw(n *Node, id ShardID) {
	s := x.touch(id)
	slot := s.Candidate(n.ID).slot
	if n.Stands[slot] != id {
		panic(fmt.Sprintf("shard %s is not in slot %d of the candidacies of node %s", s.Name, slot, n.Name))
	}
	last := int32(len(n.Stands) - 1)
	x.Shard(n.Stands[last]).Candidate(n.ID).slot = slot
	n.Stands[slot] = n.Stands[last]
	n.Stands = n.Stands[:last]
	x.editPage(n, slot)
	x.editPage(n, last)

	s.Candidates = slices.DeleteFunc(s.Candidates, func(c Candidate) bool { return c.Node == n.ID })
	x.candidacies--
	if s.Successor == n.ID {
		x.editShard(id).Successor = 0
	}
}

func (x *roster) withdrawAll(n *Node) {
	x.prefetch(n.Stands)
	for len(n.Stands) > 0 {
		x.withdraw(n, n.Stands[len(n.Stands)-1])
	}
}

func (x *roster) withdrawAllFrom(id ShardID) {
	for s := x.Shard(id); len(s.Candidates) > 0; {
		x.withdraw(x.Node(s.Candidates[0].Node), id)
	}
}

func (x *roster) editPage(n *Node, slot int32) {
	p := page{n.ID, slot / pageSize}
	if last := len(x.dirtyPages) - 1; last < 0 || x.dirtyPages[last] != p {
		x.dirtyPages = append(x.dirtyPages, p)
	}
}

// takePages returns the empty ones first. A node that was forgotten has those, and a namesake may have filled them since.
func (x *roster) takePages() []*wire.CandidacyPage {
	var emptied, records []*wire.CandidacyPage
	slices.SortFunc(x.dirtyPages, func(a, b page) int { return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.number, b.number)) })
	for _, p := range slices.Compact(x.dirtyPages) {
		n := x.nodes[p.node]
		first := min(int(p.number)*pageSize, len(n.Stands))
		shards := n.Stands[first:min(first+pageSize, len(n.Stands))]
		record := &wire.CandidacyPage{Node: n.Name, Page: uint32(p.number), Candidacies: make([]*pb.Candidacy, len(shards))}
		for i, id := range shards {
			c := x.Shard(id).Candidate(n.ID)
			record.Candidacies[i] = &pb.Candidacy{Shard: x.Shard(id).Name, Priority: c.Priority, Unfit: c.Unfit}
		}
		if len(shards) == 0 {
			emptied = append(emptied, record)
		} else {
			records = append(records, record)
		}
	}
	x.dirtyPages = x.dirtyPages[:0]
	return append(emptied, records...)
}

// PageBytes is about how much the pages of candidacies take to store. That can be pageSize times the
// size of the commands that changed them.
func (c Changes) PageBytes() (bytes int) {
	for _, s := range c.Pages {
		for _, candidacy := range s.Candidacies {
			bytes += len(candidacy.Shard) + 8
		}
	}
	return bytes
}

// LoadPage takes a node's pages in order. It reports false if one is missing, or if the record names a
// node or a shard that the table lacks.
func (x *roster) LoadPage(record *wire.CandidacyPage) bool {
	n := x.NodeNamed(record.Node)
	if n == nil || len(n.Stands) != int(record.Page)*pageSize {
		return false
	}
	for _, c := range record.Candidacies {
		id := x.ShardNamed(c.Shard)
		if id == 0 {
			return false
		}
		x.enter(n, id, c)
	}
	return true
}
