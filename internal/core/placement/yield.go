package placement

import (
	"maps"
	"slices"
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// A request to yield has no answer but the release, which may take any time. So it is simply repeated for as
// long as there is a reason for it. Those of drains are paced (handover.go).

// noteMove asks a shard's holder to yield if the shard has a successor, and sees that it will be asked again.
func (c *Chooser) noteMove(now mono.Instant, id lease.ShardID) {
	s := c.leaderState.Shard(id)
	if s.Token == 0 || s.Successor == 0 {
		return
	}
	if c.Eligible(now, s, s.Candidate(s.Successor)) && (s.ForcedSuccessor() != 0 || c.soundOut(now, id)) {
		c.askToYield(now, s)
	}
	if !c.moving[id] {
		c.moving[id] = true
		c.moves.push(wait{id, now.Add(repeatEvery)})
	}
}

func (c *Chooser) repeatMoves(now mono.Instant) {
	for id := range due(&c.moves, now, sliceSize) {
		delete(c.moving, id)
		c.noteMove(now, id)
	}
}

// Drain asks a drained node to yield what others can take, and counts the leases that nobody can. For a node that has been let back it ends
// the respites, so that its next drain offers every shard. A repeated drain does not: callers repeat it to learn the counts.
// It stops counting once it has found more than shedTogether leases that others can take.
func (c *Chooser) Drain(now mono.Instant, n *lease.Node) (stranded int) {
	if !n.Drained {
		c.shedder(n.ID).yielded = nil
		for _, id := range n.Held {
			delete(c.respites, id)
			c.soundings.remove(id)
		}
		return 0
	}
	c.askToDrain(now, n)
	c.leaderState.PrefetchChoices(n.Held[:min(len(n.Held), shedTogether)])
	for i := 0; i < len(n.Held) && i-stranded <= shedTogether; i++ {
		id := n.Held[i]
		if _, unwanted := c.unwanted(now, id, c.leaderState.Shard(id).Token); unwanted || !c.mayPassOn(now, id) {
			stranded++
		}
	}
	return stranded
}

// A drain that has more than so many leases to go is far from done, and is not worth the count of Unsettled.
// Callers ask twice a second, and a zone's would take up most of the leader's time.
const NearlyDrained = 16

// Unsettled counts the shards for which a drained node may yet be needed: it has yielded them or stands for them, and no other is known
// to lead them. It also counts those of them that are being promoted. The node may be silent: it is the last resort again with its next heartbeat.
func (c *Chooser) Unsettled(now mono.Instant, n *lease.Node) (unled, promotions int) {
	if !n.Drained {
		return 0, 0
	}
	count := func(id lease.ShardID) (settled bool) {
		s := c.leaderState.Shard(id)
		if s.Holder == n.ID || s.Retired || s.LeftBy == n.ID || c.leaderState.PinnedElsewhere(s, n.ID) {
			return false
		}
		state, restless := c.askReign(now, id, n.DrainedAt), c.troubles.restless[id]
		if state == led && (!restless || c.reports.at(id).reign == led) {
			return true
		}
		unled++
		if state == promoting && !restless {
			promotions++
		}
		return false
	}
	yielded := c.shedder(n.ID).yielded
	for batch := range slices.Chunk(n.Stands, lease.Batch) {
		c.leaderState.Prefetch(batch)
		c.leaderState.PrefetchNames(batch)
		c.scratch.nodes = c.leaderState.PrefetchCandidates(batch, c.scratch.nodes[:0])
		for _, id := range batch {
			if s := c.leaderState.Shard(id); !yielded[s.Name] && (!s.Candidate(n.ID).Unfit || s.LastHolder == n.ID) {
				count(id)
			}
		}
	}
	for _, id := range n.KeptStands() { // A new leader does not know what was yielded.
		if s := c.leaderState.Shard(id); !yielded[s.Name] && s.Vacant() && s.LastHolder == n.ID {
			count(id)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(yielded)) {
		if c.leaderState.Retired(name) || count(c.leaderState.ShardNamed(name)) {
			delete(yielded, name)
		}
	}
	return unled + n.Left(), promotions
}

// AskedFor reports whether the holder has been asked to yield a shard for a drain or for rebalancing. A release that gives no reason is then a planned one.
func (c *Chooser) AskedFor(now mono.Instant, shard string) bool {
	id := c.leaderState.ShardNamed(shard)
	s := c.leaderState.Shard(id)
	return s.Token != 0 && c.askedFor(now, id, s.Holder, s.Token)
}

func (c *Chooser) askedFor(now mono.Instant, id lease.ShardID, holder lease.NodeID, token lease.Token) bool {
	if token != 0 && c.handovers.targets[id].token == token {
		return true
	}
	unwanted, _ := c.unwanted(now, id, token)
	return c.leaderState.Node(holder).Drained && !unwanted && !c.inRespite(now, id) && c.takers(now, c.leaderState.Shard(id)) > 0
}

func (c *Chooser) askToDrain(now mono.Instant, record *lease.Node) {
	n := c.node(record.ID)
	n.drainAt = now.Add(repeatEvery)
	if n.invited > 0 { // It may have been invited just before it was drained.
		c.startWalk(&n.recheck, len(record.Stands))
	}
	c.beginPass(record)
}

// LetBack is Drain for a whole zone that has been let back. It costs a step for each respite, of which there are few.
func (c *Chooser) LetBack() {
	for id, s := range c.handovers.shedders {
		if !c.leaderState.Node(id).Drained {
			s.yielded = nil
		}
	}
	for id := range c.soundings.all {
		if c.letBack(id) {
			c.soundings.remove(id)
		}
	}
	maps.DeleteFunc(c.respites, func(id lease.ShardID, _ respite) bool { return c.letBack(id) })
}

func (c *Chooser) letBack(id lease.ShardID) bool {
	s := c.leaderState.Shard(id)
	return s.Token != 0 && !c.leaderState.Node(s.Holder).Drained
}

// Only a vacancy shows for certain whether the other candidates will take a shard, and each costs a failover. So a drained node that got
// a shard because they would not is left with it for a time, which doubles between these, or until there is one more of them.
const minRespite, maxRespite = 10 * time.Second, time.Hour

type respite struct {
	length time.Duration
	until  mono.Instant
	takers int // When it began.
}

// noteFilled takes a vacancy whose shard has just been granted.
func (c *Chooser) noteFilled(now mono.Instant, v *vacancy) {
	s := c.leaderState.Shard(v.shard)
	if v.ignored {
		c.node(s.Holder).leadsAtOnce = true // It would not answer.
	}
	if !v.spurned || !c.leaderState.Node(s.Holder).Drained {
		delete(c.respites, v.shard)
		return
	}
	length := min(max(2*c.respites[v.shard].length, minRespite), maxRespite)
	c.respites[v.shard] = respite{length, now.Add(length), c.takers(now, s)}
}

func (c *Chooser) inRespite(now mono.Instant, id lease.ShardID) bool {
	r, found := c.respites[id]
	return found && now < r.until && c.takers(now, c.leaderState.Shard(id)) <= r.takers
}

// mayPassOn reports whether a drained holder should yield a shard.
func (c *Chooser) mayPassOn(now mono.Instant, id lease.ShardID) bool {
	return !c.inRespite(now, id) && c.hasOther(now, c.leaderState.Shard(id))
}

// askToYield gives up if the holder's turn is so slow in coming that requests are piling up.
func (c *Chooser) askToYield(now mono.Instant, s *lease.Shard) {
	if n := c.node(s.Holder); len(n.yield) < max(maxNamed, len(c.leaderState.Node(n.id).Held)) {
		n.yield = append(n.yield, uint64(s.Token))
		c.awaitTurn(now, n)
	}
}
