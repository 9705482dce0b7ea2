package placement

import (
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// A request to yield has no answer but the release, which may take any time. So it is simply repeated for as
// long as there is a reason for it.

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
	for budget := sliceSize; budget > 0 && c.moves.len() > 0 && now >= c.moves.first().until; budget-- {
		id := c.moves.pop().shard
		delete(c.moving, id)
		c.noteMove(now, id)
	}
}

// Drain asks a drained node to yield what others can take, and counts the leases that nobody can.
func (c *Chooser) Drain(now mono.Instant, n *lease.Node) (stranded int) {
	if !n.Drained {
		return 0
	}
	c.askToDrain(now, n)
	for _, id := range n.Held {
		if !c.hasOther(now, c.office.Shard(id)) {
			stranded++
		}
	}
	return stranded
}

func (c *Chooser) askToDrain(now mono.Instant, record *lease.Node) {
	n := c.node(record.ID)
	n.drainAt = now.Add(repeatEvery)
	c.startWalk(&n.drain, len(record.Held))
}

func (c *Chooser) drain(now mono.Instant, n *node, id lease.ShardID) {
	if s := c.office.Shard(id); c.office.Node(n.id).Drained && c.hasOther(now, s) {
		c.askToYield(now, s)
	}
}

// askToYield gives up if the holder's turn is so slow in coming that requests are piling up.
func (c *Chooser) askToYield(now mono.Instant, s *lease.Shard) {
	if n := c.node(s.Holder); len(n.yield) < max(maxNamed, len(c.office.Node(n.id).Held)) {
		n.yield = append(n.yield, uint64(s.Token))
		c.awaitTurn(now, n)
	}
}
