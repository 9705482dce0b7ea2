package records

import (
	"slices"

	"tenure/internal/core/lease"
	"tenure/internal/core/succession"
)

// A new leader looks at every record, and a lost zone at a third of them. To read one fetches its members' names, which costs ten times
// as much as the record. These answer for nearly all without that.

// A Gist is the part of a record that names no node.
type Gist struct {
	Kind                   succession.Kind
	Known                  succession.Position
	Final, Quorum, Bounded bool
	MaxLag, ReadAt         uint64
}

// Gist is Record, for a caller that needs no more.
func (t *Table) Gist(id lease.ShardID) Gist {
	switch s := t.Shard(id); {
	case !simple(s):
		r := t.Record(id)
		return Gist{r.Kind, r.Known, r.Final, r.Quorum.Set(), r.Bounded, r.MaxLag, r.ReadAt}
	case s.Form == noRecord:
		return Gist{}
	}
	f := t.records.flats.At(id)
	return Gist{f.kind, f.known, f.final, f.copies > 0, f.bounded, f.maxLag, f.readAt}
}

// Uneventful reports whether a shard's record is sure to have no bound, mark or restart, no member whose node has restarted since it was read,
// and no reign to hear of.
func (t *Table) Uneventful(id lease.ShardID) bool {
	f, since := t.ordinary(id), t.FirstRevision()
	for _, c := range t.Shard(id).Candidates {
		since = max(since, t.dataSince[c.Node])
	}
	if f == nil || f.copies > 0 && f.readAt < since {
		return false
	}
	record := f.expand(new(members))
	return !record.AwaitsReading(uint64(t.Shard(id).LastToken()))
}

// An Outline is all that the rule needs of most records.
type Outline struct {
	Known  succession.Reading // With the kind of the shard's positions.
	Final  bool
	Quorum bool // The shard has one...
	Elects bool // ...and the voters are enough for that. It is true if there is none, or the position is final.
}

// Outline reports false if the rule needs more of a shard's record, when just those nodes answer.
func (t *Table) Outline(id lease.ShardID, voters []lease.NodeID) (_ Outline, ok bool) {
	f := t.ordinary(id)
	if f == nil {
		return Outline{}, false
	}
	votes, unrestarted := 0, 0
	for _, n := range voters {
		if member := t.asMember(n); member != 0 && (f.members[0] == member || f.members[1] == member || f.members[2] == member) {
			votes++
			if f.readAt >= max(t.dataSince[n], t.FirstRevision()) {
				unrestarted++
			}
		}
	}
	elects := f.copies == 0 || f.final || succession.Elects(int(f.size), int(f.copies), votes, unrestarted)
	return Outline{succession.Reading{Position: f.known, Kind: f.kind}, f.final, f.copies > 0, elects}, true
}

// ordinary returns a record that is flat, and has no bound, no bare numbers and no gap that only a quorum would close, or else nil.
func (t *Table) ordinary(id lease.ShardID) *flat {
	switch s := t.Shard(id); {
	case !simple(s) || slices.ContainsFunc(s.Entries(), func(c lease.Candidate) bool { return c.Bounded }):
		return nil
	case s.Form == noRecord:
		return &noFlat
	}
	if f := t.records.flats.At(id); f.kind != succession.Bare && !f.bounded && (!f.restored || f.copies > 0) {
		return f
	}
	return nil
}

var noFlat flat

// A memberID is the number by which flat records know a node. It stands for as long as the node's data, and no name's number has changed.
type memberID struct {
	dataSince uint64
	id        nameID
	changes   uint32
}

// asMember returns zero if the node is in no flat record.
func (t *Table) asMember(n lease.NodeID) nameID {
	if int(n) >= len(t.memberIDs) {
		t.memberIDs = append(t.memberIDs, make([]memberID, len(t.dataSince)-len(t.memberIDs))...)
	}
	m, r := &t.memberIDs[n], &t.records.roster
	if m.dataSince != t.dataSince[n] || m.changes != r.changes {
		*m = memberID{t.dataSince[n], r.find(t.NameOf(n)), r.changes}
	}
	return m.id
}
