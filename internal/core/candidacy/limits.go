package candidacy

import (
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/claims"
	"tenure/internal/core/lease"
)

const noRoom = "there is no room: "

// CrowdedOut reports whether a call was refused for what other nodes have.
func CrowdedOut(r *pb.Refusal) bool { return strings.HasPrefix(r.GetMessage(), noRoom) }

func full(of string, limit int) *pb.Refusal {
	return pb.Refuse(pb.Reason_INVALID, noRoom+"the cluster would have more than its limit of %d %s", limit, of)
}

func overShare(n *lease.Node, of string, limit int) *pb.Refusal {
	return pb.Refuse(pb.Reason_INVALID, "node %s would have more than one node's limit of %d %s", n.Name, limit, of)
}

// RoomForNode refuses a new node if the table is full. It never refuses a node that the table has.
func (t *Table) RoomForNode(name string) *pb.Refusal {
	if t.NodeNamed(name) == nil && t.NodeCount() >= t.Limits.Nodes {
		return full("nodes", t.Limits.Nodes)
	}
	return nil
}

// RoomForLease refuses a lease beyond the node's share. It counts the leases of earlier incarnations too, or a node could have a share for each.
func (t *Table) RoomForLease(n *lease.Node, s *lease.Shard) *pb.Refusal {
	switch {
	case len(n.Held) >= t.Limits.Share:
		return overShare(n, "leases", t.Limits.Share)
	case s.Absent():
		return t.RoomForShards(1)
	}
	return nil
}

// RoomForShards refuses to add so many shards if the table would then have too many.
func (t *Table) RoomForShards(added int) *pb.Refusal {
	excess := t.ShardCount() + added - t.Limits.Shards
	// An absent shard stays until TakeChanges, which servers call at different points in the log. It must not count.
	for i := 0; excess > 0 && i < len(t.Touched()); i++ {
		if t.Shard(t.Touched()[i].Shard).Absent() {
			excess--
		}
	}
	if added > 0 && excess > 0 {
		return full("shards", t.Limits.Shards)
	}
	return nil
}

// RoomForCandidacies refuses candidacies beyond the limits of a shard, a node or the table. It never refuses those for which the node stands already.
func (t *Table) RoomForCandidacies(n *lease.Node, ids []lease.ShardID) *pb.Refusal {
	var added, kept, shards int
	for _, id := range ids {
		switch s := t.Shard(id); {
		case s.Candidate(n.ID) != nil:
			continue
		case s.Entry(n.ID) >= 0:
			kept++
		case len(s.Entries()) >= claims.MaxCandidates:
			return pb.Refuse(pb.Reason_INVALID, noRoom+"shard %s already has %d candidates", s.Name, claims.MaxCandidates)
		case s.Absent():
			shards++
		}
		added++
	}
	switch {
	case added == 0:
		return nil
	case len(n.Stands)+added > t.Limits.Share:
		return overShare(n, "candidacies", t.Limits.Share)
	case t.candidacies+added-kept > t.Limits.Candidacies:
		return full("candidacies", t.Limits.Candidacies)
	}
	return t.RoomForShards(shards)
}

// Hoards reports whether a call would add to the table for a node that has more of it than one call can name.
func (t *Table) Hoards(c *pb.Call) bool {
	name, _ := c.Actor()
	switch n := t.NodeNamed(name); {
	case n == nil:
		return false
	case c.GetAcquire() != nil:
		return len(n.Held) >= pb.MaxShards && t.Shard(t.ShardNamed(c.GetAcquire().Shard)).Unused()
	default:
		return len(n.Stands) >= pb.MaxShards && len(c.GetStand().GetCandidacies()) > 0
	}
}

// ShardsOf returns the names of the candidacies' shards.
func ShardsOf(candidacies []*pb.Candidacy) []string {
	names := make([]string, len(candidacies))
	for i, c := range candidacies {
		names[i] = c.Shard
	}
	return names
}
