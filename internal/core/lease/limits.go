package lease

import (
	"strings"

	pb "tenure/api/tenure/v1"
)

// Every server keeps the whole table in memory, so a call that would take it past one of these is refused,
// unless dead nodes can be evicted (evict.go).
// They decide what a command does, so servers that differed on them would come to differ on the table.
const (
	maxNodes       = 1 << 17       // Ten times a fleet of 12,000.
	maxShards      = 1 << 22       // Three times that fleet's 1.2 million; about 2 GB with the longest names.
	maxCandidacies = 4 * maxShards // At 20 bytes each, 340 MB.
	maxCandidates  = pb.MaxCandidates
	// One node's leases, and likewise its candidacies: more than all of Harrowgate's shards. It bounds the command that
	// ends an incarnation, and what one certificate can take of the table.
	maxShare = maxShards / 32
)

type limits struct{ nodes, shards, candidacies, share int }

const noRoom = "there is no room: "

// crowdedOut reports whether a call was refused for what other nodes have.
func crowdedOut(r *pb.Refusal) bool { return strings.HasPrefix(r.GetMessage(), noRoom) }

func full(of string, limit int) *pb.Refusal {
	return pb.Refuse(pb.Reason_INVALID, noRoom+"the cluster would have more than its limit of %d %s", limit, of)
}

func overShare(n *Node, of string, limit int) *pb.Refusal {
	return pb.Refuse(pb.Reason_INVALID, "node %s would have more than one node's limit of %d %s", n.Name, limit, of)
}

func (t *Table) roomForNode(name string) *pb.Refusal {
	if t.NodeNamed(name) == nil && t.NodeCount() >= t.limits.nodes {
		return full("nodes", t.limits.nodes)
	}
	return nil
}

// roomForLease counts those of the node's earlier incarnations too, or it could have a share for each.
func (t *Table) roomForLease(n *Node, s *Shard) *pb.Refusal {
	switch {
	case len(n.Held) >= t.limits.share && !t.former():
		return overShare(n, "leases", t.limits.share)
	case s.absent():
		return t.roomForShards(1)
	}
	return nil
}

func (t *Table) roomForShards(added int) *pb.Refusal {
	excess := t.names.count + added - t.limits.shards
	// An absent shard stays until TakeChanges, which servers call at different points in the log. It must not count.
	for i := 0; excess > 0 && i < len(t.touched); i++ {
		if t.Shard(t.touched[i].Shard).absent() {
			excess--
		}
	}
	if added > 0 && excess > 0 {
		return full("shards", t.limits.shards)
	}
	return nil
}

// roomForCandidacies always has room for those that the node has already.
func (t *Table) roomForCandidacies(n *Node, ids []ShardID) *pb.Refusal {
	var added, kept, shards int
	for _, id := range ids {
		switch s := t.Shard(id); {
		case s.Candidate(n.ID) != nil:
			continue
		case s.entry(n.ID) >= 0:
			kept++
		case len(s.entries()) >= maxCandidates:
			return pb.Refuse(pb.Reason_INVALID, noRoom+"shard %s already has %d candidates", s.Name, maxCandidates)
		case s.absent():
			shards++
		}
		added++
	}
	switch {
	case added == 0:
		return nil
	case len(n.Stands)+added > t.limits.share && !t.former():
		return overShare(n, "candidacies", t.limits.share)
	case t.candidacies+added-kept > t.limits.candidacies:
		return full("candidacies", t.limits.candidacies)
	}
	return t.roomForShards(shards)
}

// Hoards reports whether a call would add to the table for a node that has more of it than one call can name.
func (t *Table) Hoards(c *pb.Call) bool {
	name, _ := c.Actor()
	switch n := t.NodeNamed(name); {
	case n == nil:
		return false
	case c.GetAcquire() != nil:
		return len(n.Held) >= pb.MaxShards && t.Shard(t.ShardNamed(c.GetAcquire().Shard)).unused()
	default:
		return len(n.Stands) >= pb.MaxShards && len(c.GetStand().GetCandidacies()) > 0
	}
}

func shardsOf(candidacies []*pb.Candidacy) []string {
	names := make([]string, len(candidacies))
	for i, c := range candidacies {
		names[i] = c.Shard
	}
	return names
}
