package lease

import (
	"cmp"
	"fmt"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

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

// ByName orders candidates in the same way on every server.
func (t *Table) ByName(a, b Candidate) int { return cmp.Compare(t.name(a.Node), t.name(b.Node)) }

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
	if refusal := t.roomForCandidacies(n, r.Candidacies); refusal != nil {
		return refusal
	}
	t.editNode(n).LastStand = max(n.LastStand, r.RequestId)
	if len(r.Candidacies) < pb.MaxShards { // Otherwise more may follow.
		delete(t.returns.restarting, n.ID)
	}
	for _, name := range r.Withdrawn {
		if id := t.ShardNamed(name); t.Shard(id).Candidate(n.ID) != nil {
			t.withdraw(n, id)
		}
	}
	for _, c := range r.Candidacies {
		id := t.useShard(c.Shard)
		if t.touch(id).LeftBy == n.ID {
			t.unmarkLeft(id)
		}
		t.editPage(n, t.enter(n, id, c))
	}
	return nil
}

// enter adds or replaces a candidacy, and returns its slot.
func (t *Table) enter(n *Node, id ShardID, c *pb.Candidacy) int32 {
	s := t.Shard(id)
	if s.Candidate(n.ID) == nil {
		s.Candidates = append(s.Candidates, Candidate{Node: n.ID, slot: int32(len(n.Stands))})
		n.Stands = append(n.Stands, id)
		t.candidacies++
		t.noteCompany(s)
	}
	candidate := s.Candidate(n.ID)
	candidate.Priority = c.Priority
	candidate.Unfit = c.Unfit
	candidate.bounded = c.MaxLag != nil
	delete(t.bounds.maxLags, candidacy{id, n.ID})
	if candidate.bounded {
		t.bounds.maxLags[candidacy{id, n.ID}] = *c.MaxLag
	}
	return candidate.slot
}

// withdraw ends a candidacy, and gives its slot to the node's last.
func (t *Table) withdraw(n *Node, id ShardID) {
	s := t.touch(id)
	slot := s.Candidate(n.ID).slot
	if n.Stands[slot] != id {
		panic(fmt.Sprintf("shard %s is not in slot %d of the candidacies of node %s", s.Name, slot, n.Name))
	}
	last := int32(len(n.Stands) - 1)
	t.Shard(n.Stands[last]).Candidate(n.ID).slot = slot
	n.Stands[slot] = n.Stands[last]
	n.Stands = n.Stands[:last]
	t.editPage(n, slot)
	t.editPage(n, last)

	s.Candidates = slices.DeleteFunc(s.Candidates, func(c Candidate) bool { return c.Node == n.ID })
	t.candidacies--
	delete(t.bounds.maxLags, candidacy{id, n.ID})
	s.Continuous = s.Continuous && s.LastHolder != n.ID
	t.desert(id, n.ID)
	if s.Successor == n.ID {
		t.editShard(id).Successor = 0
	}
}

func (t *Table) withdrawAll(n *Node) {
	t.unmarkAllLeft(n)
	t.prefetch(n.Stands)
	for len(n.Stands) > 0 {
		t.withdraw(n, n.Stands[len(n.Stands)-1])
	}
}

func (t *Table) editPage(n *Node, slot int32) {
	p := page{n.ID, slot / pageSize}
	if last := len(t.dirtyPages) - 1; last < 0 || t.dirtyPages[last] != p {
		t.dirtyPages = append(t.dirtyPages, p)
	}
}

func (t *Table) takePages() (records []*wire.CandidacyPage) {
	slices.SortFunc(t.dirtyPages, func(a, b page) int { return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.number, b.number)) })
	for _, p := range slices.Compact(t.dirtyPages) {
		n := t.nodes[p.node]
		first := min(int(p.number)*pageSize, len(n.Stands))
		shards := n.Stands[first:min(first+pageSize, len(n.Stands))]
		record := &wire.CandidacyPage{Node: n.Name, Page: uint32(p.number), Candidacies: make([]*pb.Candidacy, len(shards))}
		for i, id := range shards {
			c := t.Shard(id).Candidate(n.ID)
			record.Candidacies[i] = &pb.Candidacy{Shard: t.Shard(id).Name, Priority: c.Priority, Unfit: c.Unfit}
			if c.bounded {
				record.Candidacies[i].MaxLag = new(t.bounds.maxLags[candidacy{id, n.ID}])
			}
		}
		records = append(records, record)
	}
	t.dirtyPages = t.dirtyPages[:0]
	return records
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
func (t *Table) LoadPage(record *wire.CandidacyPage) bool {
	n := t.NodeNamed(record.Node)
	if n == nil || len(n.Stands) != int(record.Page)*pageSize {
		return false
	}
	for _, c := range record.Candidacies {
		id := t.ShardNamed(c.Shard)
		if id == 0 {
			return false
		}
		t.enter(n, id, c)
	}
	return true
}
