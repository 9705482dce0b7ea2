package placement

import (
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// A shard takes no writes while its holder is being promoted, and a promotion may hang for minutes. So a holder that tells of its
// promotions is asked about each, and the shard counts as unled for as long as one is overdue.

const promotionOverdue = 10 * time.Second

type promotions struct {
	dueAt   map[lease.ShardID]mono.Instant
	rounds  queue[wait] // Each of those, once.
	overdue map[lease.ShardID]bool
}

// notePromotion takes a shard that has just been granted.
func (c *Chooser) notePromotion(now mono.Instant, id lease.ShardID) {
	if !c.node(c.office.Shard(id).Holder).tells {
		return
	}
	if _, listed := c.promotions.dueAt[id]; !listed {
		c.promotions.rounds.push(wait{id, now.Add(probeEvery)})
	}
	c.promotions.dueAt[id] = now.Add(promotionOverdue)
}

func (c *Chooser) followPromotions(now mono.Instant) {
	p := &c.promotions
	for id := range due(&p.rounds, now, probesPerTick) {
		state := inDoubt
		if now >= p.dueAt[id] {
			state = c.askReign(now, id, 0)
		}
		delete(p.overdue, id)
		if state == led || c.office.Shard(id).Token == 0 {
			delete(p.dueAt, id)
			continue
		}
		if state == promoting && !c.troubles.restless[id] {
			p.overdue[id] = true
		}
		p.rounds.push(wait{id, now.Add(probeEvery)})
	}
}
