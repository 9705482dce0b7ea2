package placement

import (
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// The leader is idle while a suspected holder's ttl runs down, so it prepares that holder's auctions then. It reads nobody until the log
// has ended the lease. Until then a replica may receive confirmed writes, and one that has been read may be told to follow that holder again.

// A preparation goes through a suspected node's leases from the last to the first, as a walk does.
type preparation struct {
	node lease.NodeID
	left *int
}

// prepareAhead prepares auctions for a few of the leases that are running out.
func (c *Chooser) prepareAhead(now mono.Instant) {
	for budget := sliceSize; budget > 0 && c.auctions.ahead.len() > 0; budget-- {
		p := c.auctions.ahead.first()
		held := c.leaderState.Node(p.node).Held
		end := min(*p.left, len(held))
		*p.left = max(0, end-lease.Batch)
		c.prefetchAuctions(held[*p.left:end])
		for _, id := range held[*p.left:end] {
			c.prepare(now, id)
		}
		if budget -= end - *p.left; *p.left == 0 {
			c.auctions.ahead.pop()
		}
	}
}

// prepare gives a shard an auction if it is held by a node that the log has given up, and its vacancy would be plain.
func (c *Chooser) prepare(now mono.Instant, id lease.ShardID) {
	if s := c.leaderState.Shard(id); s.Token != 0 && c.classOf(s.Holder) == givenUp && c.auctions.at(id) == nil {
		c.newAuction(now, id, 0)
	}
}

// prepareLate takes a shard whose lease has just ended, and that has no auction. A leader that is short of time has not prepared them all,
// and to make a vacancy of each would nearly double their cost.
func (c *Chooser) prepareLate(now mono.Instant, touch lease.Touch) {
	id, s := touch.Shard, c.leaderState.Shard(touch.Shard)
	if c.justLapsed(now, s, touch) && c.classOf(s.LastHolder) == givenUp && c.vacancies.at(id) == nil && !c.dormant.all.has(id) {
		c.newAuction(now, id, touch.Ended)
	}
}

// lapsedAsPrepared reports whether all that has happened to a shard is that its holder's lease has run out.
func (c *Chooser) lapsedAsPrepared(now mono.Instant, a *auction, s *lease.Shard, touch lease.Touch) bool {
	return !c.auctions.outdated(a) && len(s.Candidates) == int(a.candidates) && c.justLapsed(now, s, touch)
}

func (c *Chooser) justLapsed(now mono.Instant, s *lease.Shard, touch lease.Touch) bool {
	return s.Vacant() && s.Ending == lease.Lost && s.Successor == 0 && !touch.Recorded && !c.leaderState.Reporting(touch.Ended) &&
		!c.failed(now, touch.Shard, touch.Ended)
}

// noteLapse takes an auction of which that is so.
func (c *Chooser) noteLapse(a *auction) {
	if a.probe {
		delete(c.offered, a.shard)
		delete(c.promotions.overdue, a.shard)
	}
	a.since = c.leaderState.Revision()
	c.openAuction(a)
}
