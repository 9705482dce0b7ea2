package placement

import (
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A shard takes no writes while its holder is being promoted, and a promotion may hang for minutes. So a holder that tells of its
// promotions is asked about each, and the shard counts as unled for as long as one is overdue.

const (
	promotionOverdue = 10 * time.Second
	// A holder that does not tell is taken to lead after this long, which is the default for a promotion under `tenure hold`.
	untoldPromotion = time.Minute
)

type promotions struct {
	dueAt   map[lease.ShardID]mono.Instant
	rounds  queue[wait] // Each of those, once.
	overdue map[lease.ShardID]bool
}

// notePromotion takes a shard that has just been granted.
func (c *Chooser) notePromotion(now mono.Instant, id lease.ShardID) {
	s := c.office.Shard(id)
	tells := c.node(s.Holder).tells
	if logged := c.office.Succession(id); logged.GetFloor() > 0 || logged.GetSuspended() != nil && tells { // Either must outlast a death in the promotion.
		c.learn(id, &wire.Learned_Shard{Token: uint64(s.Token), Promoting: new(true), Untold: !tells})
	}
	if tells {
		c.awaitPromotion(now, id)
	}
}

// floorAwaitsPromotion reports whether an earlier holder's floor, or the present one's doubt, stays until that is known to lead.
func (c *Chooser) floorAwaitsPromotion(id lease.ShardID) bool {
	logged := c.office.Succession(id)
	return logged.GetFinal() && logged.FloorToken != uint64(c.office.Shard(id).Token)
}

func (c *Chooser) awaitPromotion(now mono.Instant, id lease.ShardID) {
	if _, listed := c.promotions.dueAt[id]; !listed {
		c.promotions.rounds.push(wait{id, now.Add(probeEvery)})
	}
	c.promotions.dueAt[id] = now.Add(promotionOverdue)
}

func (c *Chooser) followPromotions(now mono.Instant) {
	p := &c.promotions
	for id := range due(&p.rounds, now, probesPerTick) {
		state := inDoubt
		switch took := now.Sub(p.dueAt[id]) + promotionOverdue; {
		case c.office.Succession(id).GetUntold():
			if took >= untoldPromotion {
				state = led
			}
		case took >= promotionOverdue, c.floorAwaitsPromotion(id):
			state = c.askReign(now, id, 0)
		}
		if state == led {
			c.noteLed(id)
		}
		delete(p.overdue, id)
		if state == led || c.office.Shard(id).Token == 0 {
			delete(p.dueAt, id)
			continue
		}
		if state == promoting && now >= p.dueAt[id] && !c.troubles.restless[id] {
			p.overdue[id] = true
		}
		p.rounds.push(wait{id, now.Add(probeEvery)})
	}
}

func (c *Chooser) noteLed(id lease.ShardID) {
	if c.floorAwaitsPromotion(id) {
		c.learn(id, &wire.Learned_Shard{Token: uint64(c.office.Shard(id).Token), Promoting: new(false)})
	}
}
