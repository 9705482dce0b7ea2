package placement

import (
	"maps"
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// A request to yield has no answer but the release, which may take any time. So it is simply repeated for as
// long as there is a reason for it. Those of drains are paced (handover.go).

// noteMove asks a shard's holder to yield if the shard has a successor, and sees that it will be asked again.
func (c *Chooser) noteMove(now mono.Instant, id lease.ShardID) {
	s := c.office.Shard(id)
	if s.Token == 0 || s.Successor == 0 {
		return
	}
	if c.eligible(now, s, s.Candidate(s.Successor)) {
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
func (c *Chooser) Drain(now mono.Instant, n *lease.Node) (stranded int) {
	if !n.Drained {
		for _, id := range n.Held {
			delete(c.respites, id)
		}
		return 0
	}
	c.askToDrain(now, n)
	for _, id := range n.Held {
		if !c.mayPassOn(now, id) {
			stranded++
		}
	}
	return stranded
}

// Unsettled counts the vacant shards of which a drained node is the last resort. It may be silent: it is the last resort again with its next heartbeat.
func (c *Chooser) Unsettled(n *lease.Node) (vacant int) {
	if !n.Drained {
		return 0
	}
	vacant = n.Left()
	for _, id := range n.Stands {
		if s := c.office.Shard(id); s.Vacant() && !s.Candidate(n.ID).Unfit {
			vacant++
		}
	}
	return vacant
}

func (c *Chooser) askToDrain(now mono.Instant, record *lease.Node) {
	n := c.node(record.ID)
	n.drainAt = now.Add(repeatEvery)
	if n.awaited > 0 { // It may have been invited just before it was drained.
		c.startWalk(&n.recheck, len(record.Stands))
	}
	c.beginPass(record)
}

// LetBack is Drain for a whole zone that has been let back. It costs a step for each respite, of which there are few.
func (c *Chooser) LetBack() {
	maps.DeleteFunc(c.respites, func(id lease.ShardID, _ respite) bool {
		s := c.office.Shard(id)
		return s.Token != 0 && !c.office.Node(s.Holder).Drained
	})
}

// Only a vacancy shows whether the other candidates will take a shard, and each costs a failover. So a drained node that got
// a shard because they would not is left with it for a time, which doubles between these, or until there is one more of them.
const minRespite, maxRespite = 10 * time.Second, time.Hour

type respite struct {
	length time.Duration
	until  mono.Instant
	takers int // When it began.
}

// noteFilled takes a vacancy whose shard has just been granted.
func (c *Chooser) noteFilled(now mono.Instant, v *vacancy) {
	s := c.office.Shard(v.shard)
	if !v.spurned || !c.office.Node(s.Holder).Drained {
		delete(c.respites, v.shard)
		return
	}
	length := min(max(2*c.respites[v.shard].length, minRespite), maxRespite)
	c.respites[v.shard] = respite{length, now.Add(length), c.takers(now, s)}
}

// mayPassOn reports whether a drained holder should yield a shard.
func (c *Chooser) mayPassOn(now mono.Instant, id lease.ShardID) bool {
	s := c.office.Shard(id)
	if r, found := c.respites[id]; found && now < r.until && c.takers(now, s) <= r.takers {
		return false
	}
	return c.hasOther(now, s)
}

// askToYield gives up if the holder's turn is so slow in coming that requests are piling up.
func (c *Chooser) askToYield(now mono.Instant, s *lease.Shard) {
	if n := c.node(s.Holder); len(n.yield) < max(maxNamed, len(c.office.Node(n.id).Held)) {
		n.yield = append(n.yield, uint64(s.Token))
		c.awaitTurn(now, n)
	}
}
