package placement

import (
	"math"
	"slices"

	"tenure/internal/core/lease"
)

// A policy's zones never make the rule choose a replica that it would not have chosen. A preferred zone only orders the winners,
// and a replica in a forbidden zone is still compared with the others, as one is that a pause keeps out.

// barred reports whether a pause or a policy keeps the shard from the node.
func (c *Chooser) barred(s *lease.Shard, n lease.NodeID) bool {
	return c.leaderState.PinnedElsewhere(s, n) || c.forbidden(s, n)
}

// forbidden spares the target of a move. It also spares the holder, or a handover that failed would leave the shard unled.
func (c *Chooser) forbidden(s *lease.Shard, n lease.NodeID) bool {
	never := c.leaderState.PolicyOf(s).GetNeverZones()
	if len(never) == 0 || n == s.Successor || n == s.Holder || s.Token == 0 && n == s.LastHolder && n == c.leaderState.LastHolder(s) {
		return false
	}
	return s.Candidate(n) != nil && slices.Contains(never, c.leaderState.Node(n).Zone)
}

// Rank is the rule that priority comes before the preferred zone, and both before the load. The caller says whether
// it prefers the candidate's zone, which counts unless the shard's policy prefers one.
func (c *Chooser) Rank(s *lease.Shard, candidate *lease.Candidate, preferred bool) int64 {
	if policy := c.leaderState.PolicyOf(s); policy.GetPreferZone() != "" || len(policy.GetNeverZones()) > 0 {
		zone := c.leaderState.Node(candidate.Node).Zone
		if slices.Contains(policy.NeverZones, zone) {
			return 2*math.MinInt32 - 1
		}
		preferred = policy.PreferZone == "" && preferred || policy.PreferZone != "" && policy.PreferZone == zone
	}
	if preferred {
		return 2*int64(candidate.Priority) + 1
	}
	return 2 * int64(candidate.Priority)
}
