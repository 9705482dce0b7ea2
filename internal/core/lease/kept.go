package lease

import (
	pb "tenure/api/tenure/v1"
)

// When an incarnation is superseded, deregistered or withdraws from everything, its candidacies end, but the table keeps them, since the next will
// most likely stand for the same. That one can then name them by a digest, and neither step rewrites a page or a shard's record.
//
// A kept candidacy wins nothing. It lies past the length of its node's Stands and of its shard's Candidates, in their spare
// capacity, where no reader of those can meet it:
//
//	Stands      [ standing ... | kept ... ]    in the order of the stored pages
//	Candidates  [ standing ... | kept ... ]
//
// It does take room in the table, and is the first thing to be evicted.

// entries returns the shard's candidates, and then those that are kept.
func (s *Shard) entries() []Candidate { return s.Candidates[:len(s.Candidates)+int(s.kept)] }

// Kept returns the candidacies of nodes that have stopped or restarted, and may be about to stand again.
func (s *Shard) Kept() []Candidate { return s.entries()[len(s.Candidates):] }

// slots returns the node's Stands, and then the shards of its kept candidacies.
func (n *Node) slots() []ShardID { return n.Stands[:len(n.Stands)+n.keptStands] }

// KeptStands returns the shards of the node's kept candidacies.
func (n *Node) KeptStands() []ShardID { return n.slots()[len(n.Stands):] }

// entry returns the place among the shard's entries of the node's, or -1.
func (s *Shard) entry(n NodeID) int {
	for i, c := range s.entries() {
		if c.Node == n {
			return i
		}
	}
	return -1
}

// absent reports whether the table needs nothing of the shard, not even its name.
func (s *Shard) absent() bool { return s.unused() && s.kept == 0 }

// keepAll ends the candidacies of an incarnation that is over. What that one has not confirmed of its predecessor's goes, unless it
// never came to stand.
func (t *Table) keepAll(n *Node) {
	if t.rules < rulesOfKeeping {
		t.withdrawAll(n)
		return
	}
	t.noteCutShort(n)
	t.unmarkAllLeft(n)
	t.standAllDown(n)
}

func (t *Table) standAllDown(n *Node) {
	if len(n.Stands) > 0 {
		t.dropKept(n)
	}
	t.prefetch(n.Stands)
	for len(n.Stands) > 0 {
		t.standDown(n)
	}
	t.editNode(n).Unconfirmed = false
	t.noteKept(n)
}

// confirm has the node stand for its next few kept candidacies, if those are the ones that it means.
func (t *Table) confirm(n *Node, digest *pb.CandidacyDigest, within pb.Prefixes) *pb.Refusal {
	next := n.KeptStands()
	next = next[:min(len(next), int(digest.Count))]
	if len(n.Stands)+len(next) > t.limits.share || !t.matches(n, next, digest, within) {
		return pb.Refuse(pb.Reason_CONFLICT, "those are not the next candidacies that are kept for node %s; name them", n.Name)
	}
	for _, id := range next {
		t.standUp(n, t.use(id))
	}
	return nil
}

// matches reports whether the node's entries for the shards have the digest. That names no shard, so the certificate's prefixes
// have yet to be checked.
func (t *Table) matches(n *Node, shards []ShardID, digest *pb.CandidacyDigest, within pb.Prefixes) bool {
	if len(shards) != int(digest.Count) {
		return false
	}
	t.prefetch(shards)
	t.prefetchNames(shards)
	var sum uint64
	var c pb.Candidacy
	for _, id := range shards {
		t.describeCandidacy(n, id, &c)
		if !within.Cover(c.Shard) {
			return false
		}
		sum += c.Hash()
	}
	return sum == digest.Sum
}

func (t *Table) dropKept(n *Node) {
	t.prefetch(n.KeptStands())
	for n.keptStands > 0 {
		t.dropLast(n)
	}
	t.noteKept(n)
}

// noteKept takes a node whose count of kept candidacies, or of Stands, may have changed.
func (t *Table) noteKept(n *Node) {
	switch from := uint32(len(n.Stands)); {
	case n.keptStands == 0 && n.KeptFrom != nil:
		t.editNode(n).KeptFrom = nil
	case n.keptStands > 0 && (n.KeptFrom == nil || *n.KeptFrom != from):
		t.editNode(n).KeptFrom = &from
	}
}
