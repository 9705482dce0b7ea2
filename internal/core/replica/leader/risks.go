package leader

import (
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
	"tenure/internal/core/state"
)

// Each shard of these searches takes a look at its nodes, so a page has fewer.
const riskyInPage = searchedInPage / 8

// A search looks for the shards of which there is something to say.
type search struct {
	why  func(mono.Instant, lease.ShardID) string
	only []lease.ShardID // In order. Nil means all.
}

func (d *describer) searchFor(c *pb.Call) (search, *pb.Refusal) {
	req := c.GetFindLeases()
	switch {
	case req.AtRisk:
		return search{why: d.chooser.Explainer().WhyAtRisk}, nil
	case req.Degraded:
		return search{why: d.chooser.WhyDegraded}, nil
	}
	nodes, refusal := d.nodesToStop(c, req.Stop)
	stop, shards := placement.Stop{Nodes: make(map[lease.NodeID]bool, len(nodes)), Keep: int(req.Stop.Keep)}, 0
	for _, n := range nodes {
		stop.Nodes[n.ID] = true
		shards += len(n.Stands) + len(n.Held)
	}
	found := search{why: func(now mono.Instant, id lease.ShardID) string {
		return d.chooser.Explainer().WhyNotStop(now, id, stop)
	}}
	if shards <= riskyInPage { // So the usual question, about one node, is one call in any fleet.
		found.only = make([]lease.ShardID, 0, shards)
		for _, n := range nodes {
			found.only = append(append(found.only, n.Stands...), n.Held...)
		}
		slices.Sort(found.only)
	}
	return found, refusal
}

func (d *describer) nodesToStop(c *pb.Call, stop *pb.Stop) (nodes []*lease.Node, _ *pb.Refusal) {
	for _, name := range stop.Nodes {
		n := d.leaderState.NodeNamed(name)
		if n == nil || !shows(c, n) {
			return nil, d.leaderState.NoSuchNode(name, c.Within())
		}
		nodes = append(nodes, n)
	}
	if stop.Zone != "" {
		nodes = slices.DeleteFunc(d.leaderState.NodesIn(stop.Zone), func(n *lease.Node) bool { return !shows(c, n) })
	}
	if len(nodes) == 0 {
		return nil, pb.Refuse(pb.Reason_NOT_FOUND, "no node has registered in zone %q; `tenure node list` shows their zones", stop.Zone)
	}
	return nodes, nil
}

// next returns the shard to look at after one, or zero.
func (s search) next(after, last lease.ShardID) lease.ShardID {
	if s.only == nil && after < last {
		return after + 1
	}
	if i, _ := slices.BinarySearch(s.only, after+1); i < len(s.only) && after < last {
		return s.only[i]
	}
	return 0
}

// riskyAfter is like unledAfter, for a search.
func (d *describer) riskyAfter(id lease.ShardID, req *pb.FindLeasesRequest, s search) (found []*pb.Lease, last lease.ShardID) {
	for looked := 0; looked <= riskyInPage && len(found) < state.PageSize(req.Limit); looked++ {
		if id = s.next(id, d.leaderState.LastShard()); id == 0 {
			break
		}
		name := d.leaderState.Shard(id).Name
		if !strings.HasPrefix(name, req.Prefix) {
			continue
		}
		if why := s.why(d.now(), id); why != "" {
			l := d.leaderState.Lease(name)
			if req.Degraded {
				l.WhyDegraded = why
			} else {
				l.WhyAtRisk = why
			}
			found = append(found, l)
		}
	}
	return found, id
}
