package leader

import (
	"fmt"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/state"
)

// A page of unled shards looks at this many, which takes 1 ms, or 5 while some holders cannot lead. So 2 million take 16 pages.
const searchedInPage = 128 << 10

// findLeases goes by the shards' ids, since only the store has them in order of name. Ids mean nothing to another leader, so a cursor has the term.
func (d *describer) findLeases(c *pb.Call) *pb.Answer {
	req, term := c.GetFindLeases(), d.Raft.Role().Term
	var after lease.ShardID
	if req.After != "" {
		var of uint64
		if _, err := fmt.Sscanf(req.After, "%d/%d", &of, &after); err != nil || after < 0 {
			return pb.Refuse(pb.Reason_INVALID, "the cursor is not the next of an earlier page").Answer()
		} else if of != term {
			return pb.Refuse(pb.Reason_CONFLICT, "the cursor is from another leader; start again").Answer()
		}
	}
	page := &pb.FindLeasesResponse{}
	switch n := d.leaderState.NodeNamed(req.Node); {
	case req.Unled:
		page.Leases, after = d.unledAfter(after, req)
	case req.AtRisk, req.Degraded, req.Stop != nil:
		search, refusal := d.searchFor(c)
		if refusal != nil {
			return refusal.Answer()
		}
		page.Leases, after = d.riskyAfter(after, req, search)
	case n == nil || !shows(c, n):
		return d.leaderState.NoSuchNode(req.Node, c.Within()).Answer()
	default:
		page.Leases, after = d.heldAfter(after, n, req)
	}
	if after != 0 {
		page.Next = fmt.Sprintf("%d/%d", term, after)
	}
	return &pb.Answer{Response: &pb.Answer_FindLeases{FindLeases: page}}
}

// unledAfter finds the shards that are unled. It also returns the last shard that it has looked at, or zero if no more are left.
func (d *describer) unledAfter(id lease.ShardID, req *pb.FindLeasesRequest) (found []*pb.Lease, last lease.ShardID) {
	now, size := d.now(), state.PageSize(req.Limit)
	heldAreLed := d.chooser.Explainer().HeldAreLed(now)
	for looked := 0; id < d.leaderState.LastShard(); looked++ {
		if looked == searchedInPage || len(found) == size {
			return found, id
		}
		id++
		l := d.describeStuck(now, id, req.Prefix)
		if l == nil && (!heldAreLed || d.leaderState.Shard(id).Token == 0) {
			l = d.chooser.Explainer().Unled(now, id, req.Prefix)
		}
		if l != nil {
			found = append(found, l)
		}
	}
	return found, 0
}

// describeStuck returns nil unless the shard has the prefix, and waits for a sponsor's retraction or an operator's word.
func (d *describer) describeStuck(now mono.Instant, id lease.ShardID, prefix string) *pb.Lease {
	why := d.leaderState.Failsafe.WhyStuck(now, id)
	if why == "" || !strings.HasPrefix(d.leaderState.Shard(id).Name, prefix) {
		return nil
	}
	l := d.leaderState.Lease(d.leaderState.Shard(id).Name)
	l.WhyUnled = why
	return l
}

// heldAfter is like unledAfter, for a node's leases.
func (d *describer) heldAfter(after lease.ShardID, n *lease.Node, req *pb.FindLeasesRequest) (found []*pb.Lease, last lease.ShardID) {
	ids := slices.DeleteFunc(slices.Clone(n.Held), func(id lease.ShardID) bool { return id <= after })
	slices.Sort(ids)
	if size := state.PageSize(req.Limit); len(ids) > size {
		ids = ids[:size]
		last = ids[size-1]
	}
	for _, id := range ids {
		if name := d.leaderState.Shard(id).Name; strings.HasPrefix(name, req.Prefix) {
			found = append(found, d.leaderState.Lease(name))
		}
	}
	return found, last
}

func (d *describer) getLease(req *pb.GetLeaseRequest) *pb.Answer {
	l := d.chooser.Explainer().Explain(d.now(), req)
	if req.Explain {
		l.RestoredAgo = d.leaderState.RestoredAgo(d.Wall())
		d.leaderState.Failsafe.Explain(d.now(), l)
	}
	return &pb.Answer{Response: &pb.Answer_Lease{Lease: l}}
}
