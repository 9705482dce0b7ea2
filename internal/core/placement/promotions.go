package placement

import (
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// A shard takes no writes while its holder is being promoted, and a promotion may hang for minutes. So a holder that tells of its
// promotions is asked about each, and the shard counts as unled for as long as one is overdue. Where positions are bare numbers, the
// log is also told when the holder leads, since that makes its history the shard's.

const (
	promotionOverdue = 10 * time.Second
	// A holder that does not tell is taken to lead after this long, which is the default for a promotion under `tenure hold`.
	untoldPromotion = time.Minute
)

type promotions struct {
	since   map[lease.ShardID]mono.Instant
	rounds  queue[wait] // Each of those, once.
	overdue map[lease.ShardID]bool
}

// notePromotion takes a shard that has just been granted, or that was led before this leader.
func (c *Chooser) notePromotion(now mono.Instant, id lease.ShardID, granted bool) {
	if s := c.leaderState.Shard(id); granted && c.node(s.Holder).tells || c.awaitsReign(id) {
		c.awaitPromotion(now, id)
	}
}

func (c *Chooser) awaitsReign(id lease.ShardID) bool {
	s := c.leaderState.Shard(id)
	return s.Token != 0 && c.leaderState.Gist(id).Kind == succession.Bare && c.leaderState.Record(id).AwaitsReign(c.leaderState.Node(s.Holder).Name) && !c.leaderState.PolicyOf(s).GetOrdered()
}

func (c *Chooser) awaitPromotion(now mono.Instant, id lease.ShardID) {
	if _, listed := c.promotions.since[id]; !listed {
		c.promotions.rounds.push(wait{id, now.Add(probeEvery)})
	}
	c.promotions.since[id] = now
}

func (c *Chooser) followPromotions(now mono.Instant) {
	p := &c.promotions
	for id := range due(&p.rounds, now, probesPerTick) {
		s, state, took, logs := c.leaderState.Shard(id), inDoubt, now.Sub(p.since[id]), c.awaitsReign(id)
		tells := c.node(s.Holder).tells
		if took >= promotionOverdue || logs && tells {
			state = c.askReign(now, id, 0)
		}
		delete(p.overdue, id)
		switch {
		case state == promoting && took >= promotionOverdue && !c.troubles.restless[id]:
			p.overdue[id] = true
		case state == led && logs && (tells || took >= untoldPromotion):
			c.log(id, s.Token, wire.Reported_Shard_LED, succession.Reading{})
			c.logFor(s.Holder)
			fallthrough
		case state == led && !logs, s.Token == 0:
			delete(p.since, id)
			delete(c.offered, id)
			continue
		}
		p.rounds.push(wait{id, now.Add(probeEvery)})
	}
}
