package placement

import (
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// The leader is idle while a suspected holder's ttl runs down, so it prepares that holder's auctions then. It reads nobody until the ttl
// is over, since a replica may receive confirmed writes until then. But it need not wait for the log to end the leases: the holder has stopped,
// and can be renewed only once the log has cleared it, which ends its auctions. So the candidates are read while the expiries commit.

type ahead struct {
	toPrepare queue[preparation]
	toOpen    queue[opening] // In about the order of their times. One that is held up opens with its expiry.
}

// A preparation goes through a suspected node's leases from the last to the first, as a walk does.
type preparation struct {
	node lease.NodeID
	left *int
}

// An opening has some auctions of one holder, and all of their candidates.
type opening struct {
	after    mono.Instant
	auctions []*auction
	asked    []lease.NodeID
}

// prepareAhead prepares auctions for a few of the leases that are running out.
func (c *Chooser) prepareAhead(now mono.Instant) {
	for budget := sliceSize; budget > 0 && c.ahead.toPrepare.len() > 0; budget-- {
		p := c.ahead.toPrepare.first()
		holder := c.office.Node(p.node)
		end := min(*p.left, len(holder.Held))
		*p.left = max(0, end-lease.Batch)
		shards := holder.Held[*p.left:end]
		c.prefetchAuctions(shards)
		o := opening{holder.RunsOutAt(), make([]*auction, 0, len(shards)), make([]lease.NodeID, 0, 2*len(shards))}
		for _, id := range shards {
			if a := c.prepare(now, id); a != nil {
				o.auctions, o.asked = append(o.auctions, a), append(o.asked, c.scratch.plan.asked...)
			}
		}
		if o.after != 0 && len(o.auctions) > 0 {
			c.ahead.toOpen.push(o)
		}
		if budget -= len(shards); *p.left == 0 {
			c.ahead.toPrepare.pop()
		}
	}
}

// prepare gives a shard an auction if it is held by a node that the log has given up, and its vacancy would be plain. Otherwise it returns nil.
func (c *Chooser) prepare(now mono.Instant, id lease.ShardID) (a *auction) {
	if s := c.office.Shard(id); s.Token != 0 && c.classOf(s.Holder) == givenUp && c.auctions.at(id) == nil {
		a = c.newAuction(now, id, 0)
	}
	if a != nil {
		a.held, a.awaited = true, a.awaited+1
	}
	return a
}

// openAhead opens some of the auctions whose holders have run out of time, and reports whether that was all.
func (c *Chooser) openAhead(now mono.Instant) (done bool) {
	for budget := sliceSize * skipsPerStep; c.ahead.toOpen.len() > 0 && now > c.ahead.toOpen.first().after; {
		if budget <= 0 {
			return false
		}
		o, opened := c.ahead.toOpen.pop(), 0
		for _, a := range o.auctions {
			if a.stage == prepared {
				a.stage = open
				opened++
			}
		}
		c.auctions.prepared -= opened
		for i := 0; i < len(o.asked) && opened > 0; i++ {
			c.awaitRoster(now, o.asked[i])
		}
		budget -= len(o.auctions)
	}
	return true
}

// lapsedAsPrepared reports whether all that has happened to a shard is that its holder's lease has run out.
func (c *Chooser) lapsedAsPrepared(now mono.Instant, a *auction, s *lease.Shard, touch lease.Touch) bool {
	return s.Vacant() && s.Ending == lease.Lost && s.Successor == 0 && len(s.Candidates) == int(a.candidates) && !touch.Recorded &&
		a.era == c.auctions.era && !c.office.Reporting(touch.Ended) && !c.failed(now, a.shard, touch.Ended)
}

// noteLapse takes an auction of which that is so.
func (c *Chooser) noteLapse(now mono.Instant, a *auction) {
	if a.probe {
		delete(c.offered, a.shard)
		delete(c.promotions.overdue, a.shard)
	}
	a.held, a.since = false, c.office.Revision()
	c.auctions.vacant++
	c.offers.news++
	if a.stage == prepared {
		c.openAuction(now, a)
	}
	if a.awaited--; a.awaited == 0 {
		c.decide(now, a)
	}
}
