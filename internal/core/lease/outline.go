package lease

import "tenure/internal/core/succession"

// A new leader looks at every record, and a lost zone at a third of them. To read one fetches its members' names, which costs ten times
// as much as the record. These two answer for nearly all without that.

// Uneventful reports whether a shard's record is sure to have no bound, mark or restart, and no member whose node has restarted since it was read.
func (o *Office) Uneventful(id ShardID) bool {
	f, since := o.ordinary(id), o.FirstRevision()
	for _, c := range o.Shard(id).Candidates {
		since = max(since, o.dataSince[c.Node])
	}
	return f != nil && (f.copies == 0 || f.readAt >= since)
}

// Outline returns the kind and the known position of a shard's record. It reports false unless the rule needs no more
// of the record than that, when just those nodes answer.
func (o *Office) Outline(id ShardID, voters []NodeID) (_ succession.Reading, ok bool) {
	f := o.ordinary(id)
	if f == nil {
		return succession.Reading{}, false
	}
	votes, unrestarted := 0, 0
	for _, n := range voters {
		if member := o.asMember(n); member != 0 && (f.members[0] == member || f.members[1] == member || f.members[2] == member) {
			votes++
			if f.readAt >= max(o.dataSince[n], o.FirstRevision()) {
				unrestarted++
			}
		}
	}
	return succession.Reading{Position: f.known, Kind: f.kind}, f.copies == 0 || succession.Elects(int(f.size), int(f.copies), votes, unrestarted)
}

// ordinary returns a record that is flat, and has neither a bound nor bare numbers, or else nil.
func (o *Office) ordinary(id ShardID) *flat {
	switch s := o.Shard(id); {
	case !s.simple() || o.askedLag(id) != nil:
		return nil
	case s.form == noRecord:
		return &noFlat
	}
	if f := o.records.flats.at(id); f.kind != succession.Bare && !f.bounded {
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
func (o *Office) asMember(n NodeID) nameID {
	if int(n) >= len(o.memberIDs) {
		o.memberIDs = append(o.memberIDs, make([]memberID, len(o.nodes)-len(o.memberIDs))...)
	}
	m, r := &o.memberIDs[n], &o.records.roster
	if m.dataSince != o.dataSince[n] || m.changes != r.changes {
		*m = memberID{o.dataSince[n], r.find(o.name(n)), r.changes}
	}
	return m.id
}
