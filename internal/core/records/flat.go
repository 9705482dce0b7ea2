package records

import (
	"slices"
	"strings"

	"tenure/internal/core/index"
	"tenure/internal/core/lease"
	"tenure/internal/core/succession"
)

// Nearly every record says no more than a kind, a known position, and a quorum of three or a bound. That is kept flat, in one cache line
// with no pointer, so that two million cost the garbage collector nothing. Any other record is kept whole, and is never changed in place.

// A stored record has the node to whose share of the table it counts, if any.
type stored struct {
	succession.Record
	payer string
}

// members is room for the names of a flat record's quorum.
type members [3]string

type flat struct {
	known                       succession.Position
	maxLag, quorumSetAt, readAt uint64
	members                     [len(members{})]nameID
	payer                       nameID
	size, copies                uint8
	kind                        succession.Kind
	final, bounded, restored    bool
	exact, orphaned             bool
}

func fitsFlat(r *succession.Record) bool {
	return len(r.Quorum.Members) <= len(members{}) && r.Quorum.Copies <= len(members{}) &&
		r.Leaving.IsZero() && r.Unmeasured == "" && r.Missed == 0 && len(r.Restarts) == 0 && len(r.Marks) == 0 && r.MarkedAt == 0
}

func (f *flat) expand(names *members) succession.Record {
	r := succession.Record{
		Kind: f.kind, Known: f.known, Final: f.final, Bounded: f.bounded, MaxLag: f.maxLag,
		QuorumSetAt: f.quorumSetAt, ReadAt: f.readAt, Restored: f.restored, Exact: f.exact, Orphaned: f.orphaned,
	}
	if r.Quorum.Copies = int(f.copies); f.size > 0 {
		r.Quorum.Members = names[:f.size]
	}
	return r
}

// A form says where a shard's record is, so that most commands need not look at it.
type form = uint8

const (
	noRecord form = iota
	flatSettled
	flatUnsettled // See succession.Record.Settled.
	whole
)

type columns struct {
	flats  index.Column[flat]
	wholes index.Column[*stored]
	roster roster
}

// read takes the shard's form, and room for the result.
func (rs *columns) read(id lease.ShardID, in form, room *members) succession.Record {
	switch in {
	case noRecord:
		return succession.Record{}
	case whole:
		return (*rs.wholes.At(id)).Record
	}
	f := rs.flats.At(id)
	rs.name(f, room)
	return f.expand(room)
}

func (rs *columns) name(f *flat, into *members) {
	for i, member := range f.members {
		into[i] = rs.roster.entries[member].name
	}
}

// payer reads the flat record, which has that much even of one that is whole.
func (rs *columns) payer(id lease.ShardID, in form) string {
	if in == noRecord {
		return ""
	}
	return rs.roster.entries[rs.flats.At(id).payer].name
}

// paidBy is how many lasting records count towards a node's share.
func (rs *columns) paidBy(node string) int {
	if id := rs.roster.find(node); id != 0 {
		return int(rs.roster.entries[id].paid)
	}
	return 0
}

// write takes the shard's form and its next record, or nil, and returns the next form. The names of the payer and the members may point into a message.
func (rs *columns) write(id lease.ShardID, was form, next *stored) form {
	if was == whole {
		*rs.wholes.At(id) = nil
	}
	in := noRecord
	switch {
	case next == nil:
		rs.writeFlat(id, &stored{})
	case fitsFlat(&next.Record):
		rs.writeFlat(id, next)
		if in = flatUnsettled; next.Settled() {
			in = flatSettled
		}
	default:
		own := stored{next.Record, strings.Clone(next.payer)}
		own.Quorum.Members = slices.Clone(own.Quorum.Members)
		for i, name := range own.Quorum.Members {
			own.Quorum.Members[i] = strings.Clone(name)
		}
		rs.writeFlat(id, &stored{payer: own.payer})
		*rs.wholes.At(id), in = &own, whole
	}
	return in
}

func (rs *columns) writeFlat(id lease.ShardID, r *stored) {
	f := rs.flats.At(id)
	var names members
	f.size, f.copies = uint8(copy(names[:], r.Quorum.Members)), uint8(r.Quorum.Copies)
	for i, name := range names {
		rs.roster.replace(&f.members[i], name)
	}
	rs.roster.entries[f.payer].paid--
	rs.roster.replace(&f.payer, r.payer)
	rs.roster.entries[f.payer].paid++
	f.kind, f.known, f.final, f.restored = r.Kind, r.Known, r.Final, r.Restored
	f.bounded, f.maxLag, f.exact, f.orphaned = r.Bounded, r.MaxLag, r.Exact, r.Orphaned
	f.quorumSetAt, f.readAt = r.QuorumSetAt, r.ReadAt
}

// A roster numbers the names that flat records use. A NodeID would not do: a member may never have registered, or have been forgotten.
type roster struct {
	ids     index.Names
	entries []rosterEntry
	free    []nameID
	changes uint32 // How often a name has been given a number, or has lost one.
}

// The nameID of the empty name is zero.
type nameID int32

type rosterEntry struct {
	name string
	uses int32
	paid int32 // How many of those are as a payer.
}

func newColumns() columns {
	return columns{roster: roster{ids: index.NewNames(), entries: make([]rosterEntry, 1)}}
}

// replace has one use of a number stand for another name.
func (r *roster) replace(id *nameID, name string) {
	old := &r.entries[*id]
	if old.name == name {
		return
	}
	if *id != 0 {
		if old.uses--; old.uses == 0 {
			r.ids.Remove(r.ids.Hash(old.name), lease.ShardID(*id))
			old.name = ""
			r.free = append(r.free, *id)
			r.changes++
		}
	}
	if *id = 0; name == "" {
		return
	}
	if *id = r.find(name); *id == 0 {
		*id = r.add(strings.Clone(name))
	}
	r.entries[*id].uses++
}

// find returns zero for a name that has no number.
func (r *roster) find(name string) nameID {
	return nameID(r.ids.Find(r.ids.Hash(name), func(id lease.ShardID) bool { return r.entries[id].name == name }))
}

// prefetch reads what replace will need, and returns a number that means nothing.
func (r *roster) prefetch(all []string) (sum int) {
	ids := r.ids.Likely(all, nil)
	for _, id := range ids {
		sum += int(r.entries[id].uses)
	}
	for _, id := range ids {
		if id != 0 {
			sum += int(r.entries[id].name[0])
		}
	}
	return sum
}

func (r *roster) add(name string) nameID {
	if len(r.free) == 0 {
		r.free = append(r.free, nameID(len(r.entries)))
		r.entries = append(r.entries, rosterEntry{})
	}
	id := r.free[len(r.free)-1]
	r.free = r.free[:len(r.free)-1]
	r.entries[id].name = name
	r.changes++
	r.ids.Add(r.ids.Hash(name), lease.ShardID(id))
	return id
}
