package candidacy

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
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

// KeepAll ends the candidacies of an incarnation that is over, and keeps them for the next. Candidacies that were kept
// from its predecessor, and that it never confirmed, are dropped. They stay if this incarnation never stood for anything.
func (t *Table) KeepAll(n *lease.Node) {
	if t.UnderFormerRules() {
		t.FormerCandidacies().keepAll(n)
		return
	}
	t.noteCutShort(n)
	t.unmarkAllLeft(n)
	t.standAllDown(n)
}

func (t *Table) standAllDown(n *lease.Node) {
	if len(n.Stands) > 0 {
		t.DropKept(n)
	}
	t.Prefetch(n.Stands)
	for len(n.Stands) > 0 {
		t.standDown(n)
	}
	t.EditNode(n).Unconfirmed = false
	t.NoteKept(n)
}

// confirm has the node stand for its next few kept candidacies, if those match the digest that it has sent.
func (t *Table) confirm(n *lease.Node, digest *pb.CandidacyDigest, within pb.Prefixes) *pb.Refusal {
	next := n.KeptStands()
	next = next[:min(len(next), int(digest.Count))]
	if len(n.Stands)+len(next) > t.Limits.Share || !t.matches(n, next, digest, within) {
		return pb.Refuse(pb.Reason_CONFLICT, "those are not the next candidacies that are kept for node %s; name them", n.Name)
	}
	for _, id := range next {
		t.standUp(n, t.use(id))
	}
	return nil
}

// matches reports whether the node's entries for the shards have the digest. That names no shard, so the certificate's prefixes
// have yet to be checked.
func (t *Table) matches(n *lease.Node, shards []lease.ShardID, digest *pb.CandidacyDigest, within pb.Prefixes) bool {
	if len(shards) != int(digest.Count) {
		return false
	}
	t.Prefetch(shards)
	t.PrefetchNames(shards)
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

// DropKept removes all of the node's kept candidacies.
func (t *Table) DropKept(n *lease.Node) {
	t.Prefetch(n.KeptStands())
	for n.KeptCount > 0 {
		t.dropLast(n)
	}
	t.NoteKept(n)
}

// NoteKept stores where the node's kept candidacies begin. It must be called whenever the count of its standing or its kept ones may have changed.
func (t *Table) NoteKept(n *lease.Node) {
	switch from := uint32(len(n.Stands)); {
	case n.KeptCount == 0 && n.KeptFrom != nil:
		t.EditNode(n).KeptFrom = nil
	case n.KeptCount > 0 && (n.KeptFrom == nil || *n.KeptFrom != from):
		t.EditNode(n).KeptFrom = &from
	}
}
