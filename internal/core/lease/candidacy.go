package lease

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A node's Stands are stored in pages of this many, so that a change to one costs the same however many
// shards the node stands for.
const slateSize = 128

type slate struct {
	node NodeID
	page int32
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
	if refusal := t.roomForCandidacies(n, r.Candidacies); refusal != nil {
		return refusal
	}
	t.editNode(n).LastStand = max(n.LastStand, r.RequestId)
	for _, name := range r.Withdrawn {
		if id := t.shardIDs[name]; t.Shard(id).Candidate(n.ID) != nil {
			t.withdraw(n, id)
		}
	}
	for _, c := range r.Candidacies {
		id := t.addShard(c.Shard)
		if t.touch(id).unused() {
			t.editShard(id)
		}
		t.editSlate(n, t.enter(n, id, c))
	}
	return nil
}

// enter adds or replaces a candidacy, and returns its slot.
func (t *Table) enter(n *Node, id ShardID, c *pb.Candidacy) int32 {
	s := t.Shard(id)
	if s.Candidate(n.ID) == nil {
		s.Candidates, n.Stands = append(s.Candidates, Candidate{Node: n.ID, slot: int32(len(n.Stands))}), append(n.Stands, id)
		t.candidacies++
	}
	candidate := s.Candidate(n.ID)
	candidate.Priority, candidate.Unfit = c.Priority, c.Unfit
	return candidate.slot
}

// withdraw ends a candidacy, and gives its slot to the node's last.
func (t *Table) withdraw(n *Node, id ShardID) {
	s := t.touch(id)
	slot, last := s.Candidate(n.ID).slot, int32(len(n.Stands)-1)
	t.Shard(n.Stands[last]).Candidate(n.ID).slot = slot
	n.Stands[slot], n.Stands = n.Stands[last], n.Stands[:last]
	t.editSlate(n, slot)
	t.editSlate(n, last)

	s.Candidates = slices.DeleteFunc(s.Candidates, func(c Candidate) bool { return c.Node == n.ID })
	t.candidacies--
	if s.Successor == n.ID {
		t.editShard(id).Successor = 0
	}
}

func (t *Table) withdrawAll(n *Node) {
	for len(n.Stands) > 0 {
		t.withdraw(n, n.Stands[len(n.Stands)-1])
	}
}

func (t *Table) editSlate(n *Node, slot int32) {
	if s, last := (slate{n.ID, slot / slateSize}), len(t.dirtySlates)-1; last < 0 || t.dirtySlates[last] != s {
		t.dirtySlates = append(t.dirtySlates, s)
	}
}

func (t *Table) takeSlates() (records []*wire.Slate) {
	slices.SortFunc(t.dirtySlates, func(a, b slate) int { return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.page, b.page)) })
	for _, s := range slices.Compact(t.dirtySlates) {
		n := t.nodes[s.node]
		shards := n.Stands[min(int(s.page)*slateSize, len(n.Stands)):min(int(s.page+1)*slateSize, len(n.Stands))]
		record := &wire.Slate{Node: n.Name, Page: uint32(s.page), Candidacies: make([]*pb.Candidacy, len(shards))}
		for i, id := range shards {
			c := t.Shard(id).Candidate(n.ID)
			record.Candidacies[i] = &pb.Candidacy{Shard: t.Shard(id).Name, Priority: c.Priority, Unfit: c.Unfit}
		}
		records = append(records, record)
	}
	t.dirtySlates = t.dirtySlates[:0]
	return records
}

// SlateBytes is about how much the slates take to store. That can be slateSize times the size of the
// commands that changed them.
func (c Changes) SlateBytes() (bytes int) {
	for _, s := range c.Slates {
		for _, candidacy := range s.Candidacies {
			bytes += len(candidacy.Shard) + 8
		}
	}
	return bytes
}

// LoadSlate takes a node's pages in order. It reports false if one is missing, or if the record names a
// node or a shard that the table lacks.
func (t *Table) LoadSlate(record *wire.Slate) bool {
	n := t.NodeNamed(record.Node)
	if n == nil || len(n.Stands) != int(record.Page)*slateSize {
		return false
	}
	for _, c := range record.Candidacies {
		id := t.shardIDs[c.Shard]
		if id == 0 {
			return false
		}
		t.enter(n, id, c)
	}
	return true
}
