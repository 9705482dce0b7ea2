package candidacy

import (
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/succession"
)

// A shard's record has its quorum only from a holder. A candidacy may declare one too, for the choices that come before any holder
// has spoken. Other shards pay nothing for this.

// A declared quorum is in the form of pb.Quorum.AppendCanonical. The candidates of a shard share one string if they agree.
type declared string

// describe uses the room given, which may be nil.
func (d declared) describe(room *pb.Quorum) *pb.Quorum {
	if room == nil {
		room = new(pb.Quorum)
	}
	room.Copies = uint32(d[0])
	room.Members = slices.AppendSeq(room.Members[:0], strings.SplitSeq(string(d[1:len(d)-1]), " "))
	return room
}

// declare sets the quorum of a candidacy, or removes it if q is nil. It reports whether that has changed anything.
func (t *Table) declare(id lease.ShardID, n lease.NodeID, q *pb.Quorum) (changed bool) {
	was := t.quorums[pair{id, n}]
	if q == nil {
		delete(t.quorums, pair{id, n})
		return was != ""
	}
	next := declared(q.AppendCanonical(nil))
	for _, other := range t.Shard(id).Entries() {
		if same := t.quorums[pair{id, other.Node}]; same == next {
			next = same
			break
		}
	}
	t.quorums[pair{id, n}] = next
	return next != was
}

// DeclaredBy returns the quorum that a node declares for a shard, or the zero one.
func (t *Table) DeclaredBy(id lease.ShardID, n lease.NodeID) succession.Quorum {
	d := t.quorums[pair{id, n}]
	if d == "" {
		return succession.Quorum{}
	}
	q := d.describe(nil)
	return succession.Quorum{Members: q.Members, Copies: int(q.Copies)}
}

// Declared returns the different quorums that a shard's candidacies declare, if its next choice must keep to them. That is so unless the
// record has a quorum that a holder of this history has vouched for, or a holder may have led in this history that declares none.
func (t *Table) Declared(id lease.ShardID) (all []succession.Quorum) {
	if len(t.quorums) == 0 {
		return nil
	}
	s, record := t.Shard(id), t.Gist(id)
	ledHere := uint64(s.LastToken()) > t.FirstRevision()
	switch {
	case record.Quorum && record.ReadAt >= t.FirstRevision():
		return nil
	case !record.Quorum && ledHere && slices.ContainsFunc(s.Entries(), func(c lease.Candidate) bool { return !c.Declares }):
		return nil
	}
	for _, c := range s.Entries() {
		if q := t.DeclaredBy(id, c.Node); q.Set() && !slices.ContainsFunc(all, q.Equal) {
			all = append(all, q)
		}
	}
	return all
}
