package placement

import (
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// When a whole fleet is lost, every shard falls vacant, and its candidates come back one by one. Nothing could come of a canvass
// until the last that is needed is back. Such a shard is *dormant*: it is one bit, and it is looked at when a candidate returns.
// It is then auctioned, or else given a vacancy.

type dormant struct {
	all countedSet
	// Those that have a live candidate, and that time alone may therefore rouse. A round looks at each in turn.
	dozing countedSet
	due    countedSet // Those of them that a candidate's return may have roused. They are taken in order, as they lie in memory.
	// By shard: how many of its candidates have yet to come back. It spares a crowd all but the last look at each.
	missing []uint8
	// The nodes whose rosters are being put off.
	early queue[*node]
}

// makeDormant takes a vacant shard that has neither a vacancy nor an auction, and reports whether it can do without.
// A vacancy that is made later must know all that one made now would, so nothing may have happened but that a lease ran out.
func (c *Chooser) makeDormant(now mono.Instant, id lease.ShardID, s *lease.Shard) bool {
	if s.Ending > lease.Lost || s.Successor != 0 || s.LeftBy != 0 || c.trouble(id) != nil {
		return false
	}
	live, allJustBack := c.scratch.nodes[:0], true
	for _, candidate := range s.Candidates {
		switch class := c.classOf(candidate.Node); {
		case class == givenUp, class == unsettled && !c.leaderState.Glance(now, candidate.Node).Live:
			c.column(candidate.Node).missed = true
		default:
			live, allJustBack = append(live, candidate.Node), allJustBack && class == justBack
		}
	}
	if c.scratch.nodes = live; len(live) > 0 && !(allJustBack && c.awaitsCrowd(now, id, s, live)) {
		return false
	}
	c.dormant.all.set(id, true)
	c.dormant.dozing.set(id, len(live) > 0)
	if d := &c.dormant; int(id) >= len(d.missing) {
		d.missing = append(d.missing, make([]uint8, int(c.leaderState.LastShard())+1-len(d.missing))...)
	}
	c.dormant.missing[id] = uint8(len(s.Candidates) - len(live))
	return true
}

// crowdReturning reports whether many nodes are coming back.
func (c *Chooser) crowdReturning(now mono.Instant) bool {
	return c.leaderState.CrowdReturnedAt() != 0 && now.Sub(c.leaderState.CrowdReturnedAt()) < redialTime
}

// noteReturn takes a dormant shard of which a candidate is back. In a crowd, one that could do without the rest is left to the round.
func (c *Chooser) noteReturn(now mono.Instant, id lease.ShardID) {
	d := &c.dormant
	if d.missing[id] > 1 && c.crowdReturning(now) {
		d.missing[id]--
	} else {
		d.due.set(id, true)
	}
	d.dozing.set(id, true)
}

// awaitsCrowd reports whether many nodes are coming back, and a shard cannot be granted until more of its own have.
func (c *Chooser) awaitsCrowd(now mono.Instant, id lease.ShardID, s *lease.Shard, live []lease.NodeID) bool {
	if !c.crowdReturning(now) {
		return false
	}
	if outline, ok := c.leaderState.Outline(id, live); ok && outline.Quorum && !outline.Final {
		return !outline.Elects
	}
	return c.tooSoonToAsk(now, id, s)
}

// leaveDormancy reports whether the shard was dormant. The caller must see to it from now on.
func (c *Chooser) leaveDormancy(id lease.ShardID) (was bool) {
	if was = c.dormant.all.has(id); was {
		c.dormant.all.set(id, false)
		c.dormant.dozing.set(id, false)
		c.dormant.due.set(id, false)
	}
	return was
}

// rouse takes a dormant shard whose prospects may have changed, and reports whether they have.
func (c *Chooser) rouse(now mono.Instant, id lease.ShardID) (roused bool) {
	s := c.leaderState.Shard(id)
	if !s.Vacant() || c.makeDormant(now, id, s) { // In the first case, the change that says so is about to be reviewed.
		return false
	}
	c.leaveDormancy(id)
	if c.allPresent(s) {
		if a := c.newAuction(now, id, 0); a != nil {
			a.since = c.leaderState.Revision()
			c.openAuction(a)
			return true
		}
	}
	c.gather(now, c.addVacancy(id, c.leaderState.Revision()))
	return true
}

// allPresent reports whether a shard has no candidate left to gather.
func (c *Chooser) allPresent(s *lease.Shard) bool {
	for _, candidate := range s.Candidates {
		if class := c.classOf(candidate.Node); class != calm && class != justBack {
			return false
		}
	}
	return len(s.Kept()) == 0
}

// rouseDue takes some of the shards that are due.
func (c *Chooser) rouseDue(now mono.Instant) {
	for budget := sliceSize; budget > 0 && c.dormant.due.count > 0; budget -= lease.Batch {
		batch := c.dormant.due.next(c.scratch.shards[:0], lease.Batch)
		c.prefetchAuctions(batch)
		for _, id := range batch {
			c.dormant.due.set(id, false)
			c.rouse(now, id)
		}
		c.scratch.shards = batch
	}
}

// rouseDozing goes on with the round. It is quick only for as long as it finds shards to rouse.
func (c *Chooser) rouseDozing(now mono.Instant) {
	d := &c.dormant
	for budget := min(sliceSize, d.dozing.count); budget > 0 && c.walks.len()+d.due.count == 0; budget-- {
		batch := d.dozing.next(c.scratch.shards[:0], 1)
		for _, id := range batch {
			if budget--; !c.rouse(now, id) {
				budget -= skipsPerStep
			}
		}
		c.scratch.shards = batch
	}
}

// tooEarly reports whether fewer shards are being auctioned than wait for a crowd. The crowd's rosters would be short,
// and the leader would spend on their calls the time that it needs to take in the rest of the crowd.
func (c *Chooser) tooEarly() bool { return c.dormant.dozing.count > sliceSize+c.auctions.vacant }

// admitEarly gives those nodes their turns once it is no longer too early.
func (c *Chooser) admitEarly() {
	for q := &c.dormant.early; q.len() > 0 && !c.tooEarly(); {
		c.rosters.line.push(q.pop())
	}
}
