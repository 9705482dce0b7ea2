package requests

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
)

// A large packet that is lost every time holds up its whole lane. A node cannot find that out, since its pings may pass in the other lanes.
// The servers' probes can, so a follower that has such a link to its leader sends its callers elsewhere.
// See journal/bugs/writes-stay-with-a-deposed-leader.md.

// wouldJam spares renewals. Nodes hedge those by themselves, and one that has no other server may yet keep its leases by this one.
func (t *Table) wouldJam(c *Call) bool {
	return t.relay.jammed == t.role.Leader && c.Kind.Class != pb.Renewals
}

// tickJam also ends the calls that are stuck already. If the fault is the leader's they stay, since it is about to be replaced.
func (t *Table) tickJam() {
	switch leader := t.role.Leader; {
	case leader == raft.None || !t.peers.LosesLarge(t.env.ID, leader) || t.peers.Choked(leader):
		t.relay.jammed = raft.None
	case t.relay.jammed != leader:
		t.relay.jammed = leader
		for _, ticket := range slices.Sorted(maps.Keys(t.relay.calls)) {
			if c := t.relay.calls[ticket]; c != nil && t.wouldJam(c) {
				t.route(c)
			}
		}
	}
}
