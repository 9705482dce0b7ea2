package sponsors

import (
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

// A directory numbers the sponsors that lists or nodes have. A sponsor is a name and a berth together, so no node can retract
// for another by giving that one's berth, and a disk that is copied to a node of another name is harmless.
//
// It also has a copy of the little that is asked of each node. A look at the node itself is three misses of the cache, and
// millions of leases each need several such looks.
type directory struct {
	ids     map[berth]sponsorID
	entries []listing
	free    []sponsorID
	seats   []seat // Indexed by NodeID, up to the last node that has had a berth.
}

type berth struct {
	node   string
	number uint64
}

// A sponsorID differs between servers. Zero is none.
type sponsorID int32

type listing struct {
	// These are the sponsor as it is stored, and as holders are told of it, which includes the address of
	// a process on the berth. Neither is changed in place.
	stored, told *pb.Sponsor
	uses         int32        // How many holders list the sponsor, plus one if a process is on the berth.
	node         lease.NodeID // The node of the process that is on the berth, or zero.
}

// A seat is a node's present process.
type seat struct {
	incarnation uint64
	sponsor     sponsorID
	expected    bool // It has a berth, and the log has not given it up.
}

func (d *directory) stored(id sponsorID) *pb.Sponsor { return d.entries[id].stored }
func (d *directory) told(id sponsorID) *pb.Sponsor   { return d.entries[id].told }

func (d *directory) seatOf(n lease.NodeID) seat {
	if int(n) >= len(d.seats) {
		return seat{}
	}
	return d.seats[n]
}

// onBerth returns the node whose present process is a sponsor, or zero, and its seat.
func (d *directory) onBerth(id sponsorID) (lease.NodeID, seat) {
	n := d.entries[id].node
	return n, d.seatOf(n)
}

// idOf numbers a sponsor if need be. The caller is about to use it.
func (d *directory) idOf(node string, number uint64) sponsorID {
	id, known := d.ids[berth{node, number}]
	if known {
		return id
	}
	if d.ids == nil {
		d.ids, d.entries = map[berth]sponsorID{}, make([]listing, 1)
	}
	if len(d.free) == 0 {
		d.free, d.entries = append(d.free, sponsorID(len(d.entries))), append(d.entries, listing{})
	}
	id, d.free = d.free[len(d.free)-1], d.free[:len(d.free)-1]
	s := &pb.Sponsor{Node: strings.Clone(node), Berth: number}
	d.ids[berth{s.Node, number}], d.entries[id] = id, listing{stored: s, told: s}
	return id
}

func (d *directory) use(by int32, ids ...sponsorID) {
	for _, id := range ids {
		e := &d.entries[id]
		if e.uses += by; e.uses == 0 {
			delete(d.ids, berth{e.stored.Node, e.stored.Berth})
			*e, d.free = listing{}, append(d.free, id)
		}
	}
}

// NoteSeat updates the directory for a node that has been loaded, changed or forgotten.
func (t *Table) NoteSeat(n *lease.Node) {
	d := &t.directory
	old := d.seatOf(n.ID)
	if n.Berth == 0 && old.sponsor == 0 {
		return
	}
	for len(d.seats) <= int(n.ID) {
		d.seats = append(d.seats, seat{})
	}
	s := &d.seats[n.ID]
	if s.expected = n.Berth != 0 && n.Expected(); s.incarnation == n.Incarnation {
		return
	}
	if s.incarnation, s.sponsor = n.Incarnation, 0; old.sponsor != 0 {
		e := &d.entries[old.sponsor]
		e.node, e.told = 0, e.stored
		d.use(-1, old.sponsor)
	}
	if n.Berth != 0 {
		s.sponsor = d.idOf(n.Name, n.Berth)
		e := &d.entries[s.sponsor]
		e.node, e.told = n.ID, &pb.Sponsor{Node: e.stored.Node, Berth: n.Berth, Address: strings.Clone(n.PeerAddress)}
		d.use(+1, s.sponsor)
	}
}

// NoteEdited brings the directory up to date. It must be called before the changed nodes are taken.
func (t *Table) NoteEdited() {
	for i := 0; t.HadSponsors() && i < len(t.EditedNodes()); i++ {
		t.NoteSeat(t.Node(t.EditedNodes()[i]))
	}
}
