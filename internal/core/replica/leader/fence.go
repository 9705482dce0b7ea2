package leader

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

// vettedInTick is how many shards a fence may look through in one tick, at under 0.1 µs each. A node that comes after that is
// looked at in a later heartbeat, so a fleet that changes its certificates all at once does not hold up the loop.
const vettedInTick = 4096

// A fence keeps the calls that name no shard within their certificates' prefixes. Package certs does so for all other calls.
//
// A node can have shards outside its certificate's prefixes only if it has also used a wider certificate. So a heartbeat is
// looked into only if its certificate is narrower than the one that the node registered with, and then once in a term.
type fence struct {
	table   *lease.Table
	vetted  map[lease.NodeID]vetting
	visited int // Shards, in this tick.
}

type vetting struct {
	incarnation uint64
	within      pb.Prefixes
	strays      bool
}

func newFence(table *lease.Table) fence {
	return fence{table: table, vetted: map[lease.NodeID]vetting{}}
}

func (f *fence) tick() { f.visited = 0 }

// refuseHeartbeat keeps a node from renewing, or hearing of, shards that its certificate is no longer for. It cannot give
// them up either, so it is told to start a new incarnation.
func (f *fence) refuseHeartbeat(c *pb.Call) *pb.Refusal {
	within := c.Within()
	if within.All() || c.GetHeartbeat() == nil {
		return nil
	}
	n, stale := f.table.Current(c.Actor())
	if stale != nil || within.Include(n.Prefixes) || !f.strays(n, within) {
		return nil
	}
	return pb.Refuse(pb.Reason_STALE_INCARNATION, "the certificate of node %s is now for %v, and the node holds or stands for others; it must register again", n.Name, within)
}

func (f *fence) strays(n *lease.Node, within pb.Prefixes) bool {
	if v := f.vetted[n.ID]; v.incarnation == n.Incarnation && slices.Equal(v.within, within) {
		return v.strays
	}
	if f.visited >= vettedInTick {
		return false
	}
	f.visited += len(n.Held) + len(n.Stands)
	strays := f.anyOutside(n.Held, within) || !n.Unconfirmed && f.anyOutside(n.Stands, within)
	f.vetted[n.ID] = vetting{n.Incarnation, within, strays}
	return strays
}

// refuseDeregister keeps a certificate from releasing leases that a wider one was granted. The call has paid for the walk.
func (f *fence) refuseDeregister(c *pb.Call) *pb.Refusal {
	if c.Within().All() || c.GetDeregister().GetRelease() == nil {
		return nil
	}
	if n := f.table.NodeNamed(c.GetDeregister().Node); n != nil && f.anyOutside(n.Held, c.Within()) {
		return pb.Refuse(pb.Reason_FORBIDDEN, "the certificate of node %s is for %v, and the node holds others; its leases will run out", n.Name, c.Within())
	}
	return nil
}

func (f *fence) anyOutside(shards []lease.ShardID, within pb.Prefixes) bool {
	return slices.ContainsFunc(shards, func(id lease.ShardID) bool { return !within.Cover(f.table.Shard(id).Name) })
}

// shows reports whether a list of nodes may have this one in it.
func shows(c *pb.Call, n *lease.Node) bool {
	return c.Within().Include(n.Prefixes) || c.Certificate.Name == n.Name && c.Certificate.Role == "node"
}

// withoutTotals takes out of a status what it tells of other teams' shards.
func withoutTotals(s *pb.StatusResponse, within pb.Prefixes) *pb.StatusResponse {
	pauses := slices.DeleteFunc(s.Pauses, func(p *pb.Pause) bool {
		return !within.Cover(p.Prefix) && !slices.ContainsFunc(within, pb.Prefixes{p.Prefix}.Cover)
	})
	return &pb.StatusResponse{
		ClusterId: s.ClusterId, Config: s.Config, Leader: s.Leader, Servers: s.Servers, Change: s.Change, Progress: s.Progress,
		Term: s.Term, Revision: s.Revision, Tolerates: s.Tolerates, TotalsWithheld: true, Pauses: pauses, Version: s.Version, Healing: s.Healing,
		LeaderId: s.LeaderId, DisksFull: s.DisksFull, Warnings: s.Warnings, OtherHistories: s.OtherHistories,
	}
}
