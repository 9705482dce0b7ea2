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

// Has reports whether the node stands for the shard, or is kept for it.
func (s *Shard) Has(n NodeID) bool { return s.entry(n) >= 0 }

// ByName orders candidates in the same way on every server.
func (t *Table) ByName(a, b Candidate) int { return cmp.Compare(t.name(a.Node), t.name(b.Node)) }

func (t *Table) stand(r *pb.StandRequest, within pb.Prefixes) *pb.Refusal {
	n, refusal := t.Current(r.Node, r.Incarnation)
	switch {
	case refusal != nil:
		return refusal
	case r.RequestId != 0 && r.RequestId == n.LastStand:
		return nil
	case r.RequestId != 0 && r.RequestId < n.LastStand:
		return pb.Refuse(pb.Reason_TOO_OLD, "request %d has been overtaken by request %d", r.RequestId, n.LastStand)
	case r.WithdrawAll:
		t.standAllDown(n)
	case t.confirmAll(n, r.AsBefore, within):
	case r.AsBefore != nil:
		t.endUnconfirmed(n)
		refusal = t.confirm(n, r.AsBefore, within)
	default:
		t.endUnconfirmed(n)
		refusal = t.change(n, r)
	}
	if refusal != nil {
		return refusal
	}
	t.editNode(n).CutShort = false
	t.editNode(n).LastStand = max(n.LastStand, r.RequestId)
	t.noteKept(n)
	if count := len(r.Candidacies) + int(r.AsBefore.GetCount()); count == 0 || count%pb.MaxShards != 0 { // Otherwise more may follow.
		delete(t.returns.restarting, n.ID)
	}
	return nil
}

// change takes candidacies that are given by name.
func (t *Table) change(n *Node, r *pb.StandRequest) *pb.Refusal {
	ids := t.ShardsNamed(shardsOf(r.Candidacies))
	if refusal := t.roomForCandidacies(n, ids); refusal != nil {
		return refusal
	}
	for _, name := range r.Withdrawn {
		if id := t.ShardNamed(name); t.Shard(id).Candidate(n.ID) != nil {
			t.withdraw(n, id)
		}
	}
	n.Stands = slices.Grow(n.slots(), len(ids))[:len(n.Stands)]
	for i, c := range r.Candidacies {
		id := ids[i]
		if id == 0 {
			id = t.addShard(c.Shard)
		}
		s := t.touch(t.use(id))
		rejoins := s.entry(n.ID) < 0 && s.form != noRecord && t.Record(id).Quorum.Has(n.Name) // Its replica may have been deleted and made again.
		if slot, asKept := t.enter(n, id, c); !asKept {
			t.editPage(n, slot)
		}
		if rejoins {
			t.noteReplicaRestart(id, n)
		}
		if s.Candidate(n.ID) == nil {
			t.swapSlots(n, s.entries()[s.entry(n.ID)].slot, int32(len(n.Stands)))
			t.standUp(n, id)
		}
	}
	for _, id := range t.ShardsNamed(r.Restarted) {
		if t.Shard(id).entry(n.ID) >= 0 || t.Shard(id).Holder == n.ID {
			t.noteReplicaRestart(id, n)
		}
	}
	return nil
}

// enter gives the node's candidacy its terms, and returns its slot and whether it was kept on just those. One that is new begins as the last that is kept.
func (t *Table) enter(n *Node, id ShardID, c *pb.Candidacy) (slot int32, asKept bool) {
	s := t.Shard(id)
	place := s.entry(n.ID)
	asKept = place >= len(s.Candidates)
	if place < 0 {
		place = len(s.entries())
		s.Candidates = append(s.entries(), Candidate{Node: n.ID, slot: int32(len(n.slots()))})[:len(s.Candidates)]
		n.Stands = append(n.slots(), id)[:len(n.Stands)]
		s.kept++
		n.keptStands++
		t.candidacies++
	}
	candidate := &s.entries()[place]
	next := Candidate{Node: n.ID, Priority: c.Priority, Unfit: c.Unfit, Condition: uint8(c.Condition), bounded: c.MaxLag != nil, slot: candidate.slot}
	asKept = asKept && *candidate == next && (!next.bounded || t.maxLags[candidacy{id, n.ID}] == *c.MaxLag)
	if candidate.bounded {
		delete(t.maxLags, candidacy{id, n.ID})
	}
	*candidate = next
	if candidate.bounded {
		t.maxLags[candidacy{id, n.ID}] = *c.MaxLag
	}
	return candidate.slot, asKept
}

// describeCandidacy undoes enter.
func (t *Table) describeCandidacy(n *Node, id ShardID, into *pb.Candidacy) {
	s := t.Shard(id)
	c := s.entries()[s.entry(n.ID)]
	into.Shard, into.Priority, into.Unfit, into.MaxLag = s.Name, c.Priority, c.Unfit, nil
	into.Condition = pb.Replica_Condition(c.Condition)
	if c.bounded {
		into.MaxLag = new(t.maxLags[candidacy{id, n.ID}])
	}
}

// standUp is the only way in which a command begins a candidacy, and standDown the only way in which it ends one. They take
// the node's first that is kept, and its last that is not.
func (t *Table) standUp(n *Node, id ShardID) {
	s := t.Shard(id)
	t.noteCandidate(id, t.admit(n, s))
	if s.LeftBy == n.ID {
		t.unmarkLeft(id)
	}
}

// admit moves a candidacy from those that are kept.
func (t *Table) admit(n *Node, s *Shard) Candidate {
	entries, from, to := s.entries(), s.entry(n.ID), len(s.Candidates)
	if int(entries[from].slot) != len(n.Stands) {
		panic(fmt.Sprintf("shard %s is in slot %d of node %s, whose first kept candidacy is in %d", s.Name, entries[from].slot, n.Name, len(n.Stands)))
	}
	entries[from], entries[to] = entries[to], entries[from]
	s.Candidates = entries[:to+1]
	n.Stands = n.Stands[:len(n.Stands)+1]
	n.reach.extend(s)
	s.kept--
	n.keptStands--
	t.noteCompany(s)
	return entries[to]
}

func (t *Table) standDown(n *Node) {
	id := n.Stands[len(n.Stands)-1]
	s := t.Shard(id)
	place := s.entry(n.ID)
	c := s.Candidates[place]
	s.Candidates = slices.Delete(s.Candidates, place, place+1)
	n.Stands = n.Stands[:len(n.Stands)-1]
	s.kept++
	n.keptStands++
	s.entries()[len(s.Candidates)] = c

	t.noteCandidate(id, c)
	t.desert(id, n.ID)
	t.endPrivileges(id, n)
}

// endPrivileges ends what was true only of the process that stood: that it took the last writes, or that a holder has finished its work for it.
func (t *Table) endPrivileges(id ShardID, n *Node) {
	s := t.Shard(id)
	if s.LastHolder == n.ID {
		s.Continuous = false
	}
	if s.Successor == n.ID {
		t.editShard(id).Successor = 0
	}
}

// noteCandidate takes one that has come or gone. That is no news of a shard that has a holder, unless it changes the shard's bound, or the shard has a record.
func (t *Table) noteCandidate(id ShardID, c Candidate) {
	if s := t.Shard(id); s.Token == 0 || c.bounded || s.known || !s.simple() && t.Record(id).Marked() {
		t.touch(id)
	}
}

// withdraw ends a candidacy without keeping it, and gives its slot to the node's last.
func (t *Table) withdraw(n *Node, id ShardID) {
	last := int32(len(n.Stands) - 1)
	t.swapSlots(n, t.Shard(id).Candidate(n.ID).slot, last)
	t.standDown(n)
	t.swapSlots(n, last, int32(len(n.slots())-1))
	t.dropLast(n)
}

func (t *Table) withdrawAll(n *Node) {
	t.unmarkAllLeft(n)
	t.prefetch(n.Stands)
	for len(n.Stands) > 0 {
		t.standDown(n)
	}
	t.dropKept(n)
}

// dropLast removes the last of the node's kept candidacies.
func (t *Table) dropLast(n *Node) {
	slot := len(n.slots()) - 1
	id := n.slots()[slot]
	s := t.touch(id)
	entries := s.entries()
	entries[s.entry(n.ID)] = entries[len(entries)-1]
	s.kept--
	n.keptStands--
	t.candidacies--
	delete(t.maxLags, candidacy{id, n.ID})
	t.editPage(n, int32(slot))
	t.remember(id, n)
}

func (t *Table) swapSlots(n *Node, a, b int32) {
	if a == b {
		return
	}
	slots := n.slots()
	slots[a], slots[b] = slots[b], slots[a]
	for _, slot := range [...]int32{a, b} {
		s := t.Shard(slots[slot])
		s.entries()[s.entry(n.ID)].slot = slot
		t.editPage(n, slot)
	}
}

func (t *Table) editPage(n *Node, slot int32) {
	p := page{n.ID, slot / pageSize}
	if last := len(t.dirtyPages) - 1; last < 0 || t.dirtyPages[last] != p {
		t.dirtyPages = append(t.dirtyPages, p)
	}
}

// A Page is a wire.CandidacyPage to store, or with no record, to delete. It is encoded at once, while its shards are in the processor's cache.
type Page struct {
	Node   string
	Number uint32
	Record []byte
}

func (t *Table) takePages() (pages []Page) {
	slices.SortFunc(t.dirtyPages, func(a, b page) int { return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.number, b.number)) })
	for _, p := range slices.Compact(t.dirtyPages) {
		n := t.nodes[p.node]
		first := min(int(p.number)*pageSize, len(n.slots()))
		pages = append(pages, Page{n.Name, uint32(p.number), t.encodePage(n, p.number, n.slots()[first:min(first+pageSize, len(n.slots()))])})
	}
	t.dirtyPages = t.dirtyPages[:0]
	return pages
}

func (t *Table) encodePage(n *Node, number int32, shards []ShardID) []byte {
	if len(shards) == 0 {
		return nil
	}
	for len(t.pageRoom) < len(shards) {
		t.pageRoom = append(t.pageRoom, new(pb.Candidacy))
	}
	for i, id := range shards {
		t.describeCandidacy(n, id, t.pageRoom[i])
	}
	return wire.Encode(&wire.CandidacyPage{Node: n.Name, Page: uint32(number), Candidacies: t.pageRoom[:len(shards)]})
}

// PageBytes is how much the pages of candidacies take to store. That can be pageSize times the
// size of the commands that changed them.
func (c Changes) PageBytes() (bytes int) {
	for _, p := range c.Pages {
		bytes += len(p.Record)
	}
	return bytes
}

// LoadPage takes a node's pages in order. It reports false if one is missing, or if the record names a
// node or a shard that the table lacks.
func (t *Table) LoadPage(record *wire.CandidacyPage) bool {
	n := t.NodeNamed(record.Node)
	if n == nil || len(n.slots()) != int(record.Page)*pageSize {
		return false
	}
	names := make([]string, 0, pageSize)
	for _, c := range record.Candidacies {
		names = append(names, c.Shard)
	}
	for i, id := range t.ShardsNamed(names) {
		if id == 0 {
			return false
		}
		slot, _ := t.enter(n, id, record.Candidacies[i])
		if int(slot) == len(n.Stands) && (n.KeptFrom == nil || uint32(slot) < *n.KeptFrom) {
			t.admit(n, t.Shard(id))
		}
	}
	return true
}
