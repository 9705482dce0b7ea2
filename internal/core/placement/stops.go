package placement

import (
	"fmt"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// A Stop is some nodes that an operator means to switch off together.
type Stop struct {
	Nodes map[lease.NodeID]bool
	Keep  int // How many sound replicas each shard must be left with.
}

// WhyNotStop says what the stop would do to a shard, or nothing if that is safe. It goes by what is known, and asks nobody.
func (c Explainer) WhyNotStop(now mono.Instant, id lease.ShardID, stop Stop) string {
	s, record := c.leaderState.Shard(id), c.leaderState.Record(id)
	losesHolder := s.Token != 0 && stop.Nodes[s.Holder] && c.leaderState.Glance(now, s.Holder).Live
	concerned, awaited := losesHolder, lease.NodeID(0)
	unled := s.Token == 0 || s.Revoked() || !c.leaderState.Glance(now, s.Holder).Live // A pause or a lease only delays the choice.
	for i, each := range s.Candidates {
		if stop.Nodes[each.Node] && c.conditionOf(now, id, each) != pb.Replica_DOWN { // To stop what is down makes nothing worse.
			concerned = concerned || c.conditionOf(now, id, each) != pb.Replica_NEEDS_REBUILD
			if unled && c.counts(now, id, &s.Candidates[i]) {
				awaited = each.Node
			}
		}
	}
	handingOver := s.Token == 0 && s.Ending == lease.HandedOver && now.Sub(s.VacatedAt()) < timing.ReplicaWait
	switch {
	case s.Retired && losesHolder && !s.Revoked():
		return fmt.Sprintf("%s leads it, and it is retired, so it would have no successor", c.leaderState.Node(s.Holder).Name)
	case s.Retired:
		return ""
	case awaited != 0 && !handingOver:
		return fmt.Sprintf("it is unled, and may need the replica on %s", c.leaderState.Node(awaited).Name)
	case !concerned:
		return ""
	}
	// A drained node is about to be stopped too, so two drains cannot each count on the other's node.
	left := c.muster(now, id, record, func(n lease.NodeID) bool {
		return stop.Nodes[n] || n != s.Holder && c.leaderState.Glance(now, n).Drained
	})
	var why string
	switch keep := max(stop.Keep, 1); {
	case left.members < record.Quorum.Copies:
		why = fmt.Sprintf("a write needs %d members of its quorum, and it would have %d", record.Quorum.Copies, left.members)
	case left.sound < keep:
		why = fmt.Sprintf("it must keep %d of its replicas, and would have %d", keep, left.sound)
	case losesHolder && (left.forcedSuccessors == 0 || c.leaderState.Paused(s)):
		why = fmt.Sprintf("%s leads it, and it is paused or no other replica could take over", c.leaderState.Node(s.Holder).Name)
	case losesHolder && (c.leaderState.Declared(id) != nil || !record.Quorum.Set() && (record.Unmeasured != "" || record.Restored)):
		why = fmt.Sprintf("%s leads it and has yet to give its position, so a failover might wait for it; drain that first", c.leaderState.Node(s.Holder).Name)
	case losesHolder && record.Quorum.Set() && left.voters < record.Quorum.Needs():
		why = fmt.Sprintf("%s leads it, and too few members would be left for a failover; drain that first", c.leaderState.Node(s.Holder).Name)
	default:
		return ""
	}
	others := c.describeAiling(now, id)
	for _, each := range s.Candidates {
		if each.Node != s.Holder && !stop.Nodes[each.Node] && c.leaderState.Glance(now, each.Node).Drained {
			others = append(others, c.leaderState.Node(each.Node).Name+" is drained")
		}
	}
	if len(others) > 0 {
		why += " (" + strings.Join(others, ", ") + ")"
	}
	return why
}
