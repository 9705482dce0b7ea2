// Package candidacy keeps which nodes stand for each shard, and on what terms. A candidacy wins nothing by itself: package placement
// chooses among them.
package candidacy

import (
	"cmp"
	"fmt"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/records"
)

// A Table adds the candidacies to the parts below it. Between commands:
//
//   - a node is among a shard's Candidates just if the shard is in its Stands;
//   - a node has left a shard just if it is its LeftBy. The shard is then vacant, and the node is not among its Candidates.
type Table struct {
	records.Table
	maxLags     map[pair]uint64
	quorums     map[pair]declared
	candidacies int

	noted
}

// noted is the part of a Table that is not replicated, and differs between servers.
type noted struct {
	enlist      func(*lease.Shard)
	restarts    restarts
	unconfirmed []lease.NodeID
	dirtyPages  []page
	pageRoom    []*pb.Candidacy // Spares each page its allocations.
}

// New returns a Table with no candidacies. The Table calls enlist for each shard that comes into use.
func New(below records.Table, enlist func(*lease.Shard)) Table {
	return Table{Table: below, maxLags: map[pair]uint64{}, quorums: map[pair]declared{}, noted: noted{enlist: enlist, restarts: restarts{pending: map[lease.NodeID]bool{}}}}
}

// CandidacyCount returns how many candidacies the table has, including those that are only kept.
func (t *Table) CandidacyCount() int { return t.candidacies }

// UseShard returns a shard that is about to have a holder or a candidate. A shard that had neither has forgotten the
// date of its last move, so it takes the present revision as that date. Any move with an earlier date may be a copy.
func (t *Table) UseShard(name string) lease.ShardID { return t.use(t.AddShard(name)) }

func (t *Table) use(id lease.ShardID) lease.ShardID {
	if s := t.Shard(id); s.Unused() {
		t.EditShard(id).MovedAt = t.Revision()
		if s.Absent() { // Another server may have removed it meanwhile.
			t.DropRecord(id)
			s.SetLastToken(0)
		}
		t.enlist(s)
	}
	return id
}

// ByName orders candidates in the same way on every server.
func (t *Table) ByName(a, b lease.Candidate) int {
	return cmp.Compare(t.NameOf(a.Node), t.NameOf(b.Node))
}

// Stand applies a node's call to begin, change or withdraw candidacies.
func (t *Table) Stand(r *pb.StandRequest, within pb.Prefixes) *pb.Refusal {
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
		t.EndUnconfirmed(n)
		refusal = t.confirm(n, r.AsBefore, within)
	default:
		t.EndUnconfirmed(n)
		refusal = t.change(n, r)
	}
	if refusal != nil {
		return refusal
	}
	t.EditNode(n).CutShort = false
	t.EditNode(n).LastStand = max(n.LastStand, r.RequestId)
	t.NoteKept(n)
	if count := len(r.Candidacies) + int(r.AsBefore.GetCount()); count == 0 || count%pb.MaxShards != 0 { // Otherwise more may follow.
		delete(t.restarts.pending, n.ID)
	}
	return nil
}

// change applies a stand that names its shards, and does not just confirm kept candidacies by a digest.
func (t *Table) change(n *lease.Node, r *pb.StandRequest) *pb.Refusal {
	ids := t.ShardsNamed(ShardsOf(r.Candidacies))
	if refusal := t.RoomForCandidacies(n, ids); refusal != nil {
		return refusal
	}
	for _, name := range r.Withdrawn {
		if id := t.ShardNamed(name); t.Shard(id).Candidate(n.ID) != nil {
			t.withdraw(n, id)
		}
	}
	n.Stands = slices.Grow(n.Slots(), len(ids))[:len(n.Stands)]
	for i, c := range r.Candidacies {
		id := ids[i]
		if id == 0 {
			id = t.AddShard(c.Shard)
		}
		s := t.Touch(t.use(id))
		// Its replica may have been deleted and made again, unless it has held the lease throughout.
		rejoins := s.Entry(n.ID) < 0 && t.InQuorum(id, n) && (!s.HeldBy(n) || t.KeepsThinRecords())
		if slot, asKept := t.enter(n, id, c); !asKept {
			t.editPage(n, slot)
		}
		if rejoins {
			t.NoteReplicaRestart(id, n)
		}
		if s.Candidate(n.ID) == nil {
			t.swapSlots(n, s.Entries()[s.Entry(n.ID)].Slot, int32(len(n.Stands)))
			t.standUp(n, id)
		}
	}
	for _, id := range t.ShardsNamed(r.Restarted) {
		if t.Shard(id).Entry(n.ID) >= 0 || t.Shard(id).Holder == n.ID {
			t.NoteReplicaRestart(id, n)
		}
	}
	return nil
}

// enter sets the terms of the node's candidacy for a shard. It returns the candidacy's slot, and whether
// it was already kept on just those terms. A new candidacy begins as the last of the node's kept ones.
func (t *Table) enter(n *lease.Node, id lease.ShardID, c *pb.Candidacy) (slot int32, asKept bool) {
	s := t.Shard(id)
	place := s.Entry(n.ID)
	asKept = place >= len(s.Candidates)
	if place < 0 {
		place = len(s.Entries())
		t.RoomForCandidate(id)
		s.Candidates[:place+1][place] = lease.Candidate{Node: n.ID, Slot: int32(len(n.Slots()))}
		n.Stands = append(n.Slots(), id)[:len(n.Stands)]
		s.KeptCount++
		n.KeptCount++
		t.candidacies++
	}
	candidate := &s.Entries()[place]
	next := lease.Candidate{Node: n.ID, Priority: c.Priority, Unfit: c.Unfit, Condition: uint8(c.Condition), Bounded: c.MaxLag != nil, Declares: c.Quorum != nil, Slot: candidate.Slot}
	asKept = asKept && *candidate == next && (!next.Bounded || t.maxLags[pair{id, n.ID}] == *c.MaxLag)
	if candidate.Bounded {
		delete(t.maxLags, pair{id, n.ID})
	}
	if candidate.Declares || next.Declares {
		asKept = !t.declare(id, n.ID, c.Quorum) && asKept
	}
	*candidate = next
	if candidate.Bounded {
		t.maxLags[pair{id, n.ID}] = *c.MaxLag
	}
	return candidate.Slot, asKept
}

// describeCandidacy fills in the terms that enter was given.
func (t *Table) describeCandidacy(n *lease.Node, id lease.ShardID, into *pb.Candidacy) {
	s := t.Shard(id)
	c := s.Entries()[s.Entry(n.ID)]
	into.Shard, into.Priority, into.Unfit, into.MaxLag = s.Name, c.Priority, c.Unfit, nil
	into.Condition = pb.Replica_Condition(c.Condition)
	if c.Bounded {
		into.MaxLag = new(t.maxLags[pair{id, n.ID}])
	}
	if c.Declares {
		into.Quorum = t.quorums[pair{id, n.ID}].describe(into.Quorum)
	} else {
		into.Quorum = nil
	}
}

// standUp is the only way in which a command begins a candidacy, and standDown the only way in which it
// ends one. standUp acts on the node's first kept candidacy, and standDown on its last standing one.
func (t *Table) standUp(n *lease.Node, id lease.ShardID) {
	s := t.Shard(id)
	t.noteCandidate(id, t.admit(n, s))
	if s.LeftBy == n.ID {
		t.UnmarkLeft(id)
	}
}

// admit turns a kept candidacy into a standing one.
func (t *Table) admit(n *lease.Node, s *lease.Shard) lease.Candidate {
	entries, from, to := s.Entries(), s.Entry(n.ID), len(s.Candidates)
	if int(entries[from].Slot) != len(n.Stands) {
		panic(fmt.Sprintf("shard %s is in slot %d of node %s, whose first kept candidacy is in %d", s.Name, entries[from].Slot, n.Name, len(n.Stands)))
	}
	entries[from], entries[to] = entries[to], entries[from]
	s.Candidates = entries[:to+1]
	n.Stands = n.Stands[:len(n.Stands)+1]
	n.Reach.Extend(s.Name)
	s.KeptCount--
	n.KeptCount--
	t.noteCompany(s)
	return entries[to]
}

func (t *Table) standDown(n *lease.Node) {
	id := n.Stands[len(n.Stands)-1]
	s := t.Shard(id)
	place := s.Entry(n.ID)
	c := s.Candidates[place]
	s.Candidates = slices.Delete(s.Candidates, place, place+1)
	n.Stands = n.Stands[:len(n.Stands)-1]
	s.KeptCount++
	n.KeptCount++
	s.Entries()[len(s.Candidates)] = c

	t.noteCandidate(id, c)
	t.noteDesertion(id, n.ID)
	t.endPrivileges(id, n)
}

// endPrivileges forgets two things that were true only of the process that stood: that it took the
// shard's last writes, and that a move is meant for it.
func (t *Table) endPrivileges(id lease.ShardID, n *lease.Node) {
	s := t.Shard(id)
	if s.LastHolder == n.ID {
		s.Continuous = false
	}
	if s.Successor == n.ID {
		t.EditShard(id).Successor = 0
	}
}

// noteCandidate tells the leader of a candidate that has come or gone. If the shard has a holder, that
// matters only if it can change the shard's max_lag, or if the shard has marks or a lasting record.
func (t *Table) noteCandidate(id lease.ShardID, c lease.Candidate) {
	if s := t.Shard(id); s.Token == 0 || c.Bounded || s.Lasting || t.Marked(id) {
		t.Touch(id)
	}
}

// withdraw ends a candidacy without keeping it, and gives its slot to the node's last.
func (t *Table) withdraw(n *lease.Node, id lease.ShardID) {
	last := int32(len(n.Stands) - 1)
	t.swapSlots(n, t.Shard(id).Candidate(n.ID).Slot, last)
	t.standDown(n)
	t.swapSlots(n, last, int32(len(n.Slots())-1))
	t.dropLast(n)
}

// dropLast removes the last of the node's kept candidacies.
func (t *Table) dropLast(n *lease.Node) {
	slot := len(n.Slots()) - 1
	id := n.Slots()[slot]
	s := t.Touch(id)
	entries := s.Entries()
	if len(entries) == 1 {
		t.Outlast(id, n)
	}
	entries[s.Entry(n.ID)] = entries[len(entries)-1]
	s.KeptCount--
	n.KeptCount--
	t.candidacies--
	delete(t.maxLags, pair{id, n.ID})
	delete(t.quorums, pair{id, n.ID})
	t.editPage(n, int32(slot))
	t.Remember(id, n)
}

func (t *Table) swapSlots(n *lease.Node, a, b int32) {
	if a == b {
		return
	}
	slots := n.Slots()
	slots[a], slots[b] = slots[b], slots[a]
	for _, slot := range [...]int32{a, b} {
		s := t.Shard(slots[slot])
		s.Entries()[s.Entry(n.ID)].Slot = slot
		t.editPage(n, slot)
	}
}
