package lease

import pb "tenure/api/tenure/v1"

// Every server keeps the whole table in memory, so a call that would take it past one of these is refused.
// They decide what a command does, so servers that differed on them would come to differ on the table.
const (
	maxNodes       = 1 << 17       // Ten times a fleet of 12,000.
	maxShards      = 1 << 22       // Three times that fleet's 1.2 million; about 2 GB with the longest names.
	maxCandidacies = 4 * maxShards // At 20 bytes each, 340 MB.
	maxCandidates  = 64            // For one shard, which bounds its canvass. No database keeps so many replicas.
	// One node's leases, and likewise its candidacies. That is more than all of Harrowgate's shards, and with both a
	// node has a sixteenth of the table. A certificate speaks for one name, so this is also what one can cost.
	maxShare = maxShards / 32
)

type limits struct{ nodes, shards, candidacies, candidates, share int }

func full(of string, limit int) *pb.Refusal {
	return pb.Refuse(pb.Reason_INVALID, "the cluster would have more than its limit of %d %s", limit, of)
}

func overShare(n *Node, of string, limit int) *pb.Refusal {
	return pb.Refuse(pb.Reason_INVALID, "node %s would have more than one node's limit of %d %s", n.Name, limit, of)
}

// crowded reports whether the table is three quarters of the way to one of its limits.
func (x *roster) crowded() bool {
	near := func(count, limit int) bool { return 4*count > 3*limit }
	return near(len(x.Nodes()), x.limits.nodes) || near(x.names.count, x.limits.shards) || near(x.candidacies, x.limits.candidacies)
}

func (x *roster) roomForNode(name string) *pb.Refusal {
	if x.NodeNamed(name) == nil && len(x.Nodes()) >= x.limits.nodes {
		return full("nodes", x.limits.nodes)
	}
	return nil
}

// roomForLease counts those of the node's earlier incarnations too, or it could have a share for each.
func (x *roster) roomForLease(n *Node, s *Shard) *pb.Refusal {
	switch {
	case len(n.Held) >= x.limits.share:
		return overShare(n, "leases", x.limits.share)
	case s.unused():
		return x.roomForShards(1)
	}
	return nil
}

func (x *roster) roomForShards(added int) *pb.Refusal {
	excess := x.names.count + added - x.limits.shards
	// An unused shard stays until TakeChanges, which servers call at different points in the log. It must not count.
	for i := 0; excess > 0 && i < len(x.touched); i++ {
		if x.Shard(x.touched[i]).unused() {
			excess--
		}
	}
	if added > 0 && excess > 0 {
		return full("shards", x.limits.shards)
	}
	return nil
}

// roomForCandidacies always has room for those that the node has already.
func (x *roster) roomForCandidacies(n *Node, ids []ShardID) *pb.Refusal {
	var added, shards int
	for _, id := range ids {
		switch s := x.Shard(id); {
		case s.Candidate(n.ID) != nil:
			continue
		case len(s.Candidates) >= x.limits.candidates:
			return pb.Refuse(pb.Reason_INVALID, "shard %s has no dead candidate, and is at its limit of %d candidates", s.Name, x.limits.candidates)
		case s.unused():
			shards++
		}
		added++
	}
	switch {
	case added == 0:
		return nil
	case len(n.Stands)+added > x.limits.share:
		return overShare(n, "candidacies", x.limits.share)
	case x.candidacies+added > x.limits.candidacies:
		return full("candidacies", x.limits.candidacies)
	}
	return x.roomForShards(shards)
}
