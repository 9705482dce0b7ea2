package placement

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A max_lag is measured from the last known position, and a holder that has died cannot give that. So while such a shard is
// led its holder is probed: it is canvassed as if the shard were vacant, and its answer is logged.

const (
	probeEvery = time.Second
	// That is 25,000 a second. With more such shards than that, each is probed less often.
	probesPerTick = 128
	// A holder that has given positions, and then declines or ignores so many probes, may have got anywhere.
	maxMissed = 15
)

// probes has the shards that are led and have a max_lag, and no other.
type probes struct {
	unanswered map[lease.ShardID]bool // It has each of those. A holder cannot fill the log with answers that nobody asked for.
	missed     map[lease.ShardID]int  // How many probes in a row the holder has declined or ignored.
	rounds     queue[wait]            // Each of them, once.
}

// noteBound takes a shard that has changed, and probes it if it has just come to need that, or has a new holder.
func (c *Chooser) noteBound(now mono.Instant, id lease.ShardID, granted bool) {
	if s := c.office.Shard(id); s.Token == 0 || !c.office.Bounded(s) {
		return
	}
	_, listed := c.probes.unanswered[id]
	if !listed {
		c.probes.rounds.push(wait{id, now.Add(probeEvery)})
	}
	if !listed || granted {
		delete(c.probes.missed, id)
		c.probe(now, id)
	}
}

func (c *Chooser) repeatProbes(now mono.Instant) {
	for id := range due(&c.probes.rounds, now, probesPerTick) {
		if s := c.office.Shard(id); s.Token == 0 || !c.office.Bounded(s) {
			delete(c.probes.unanswered, id)
			delete(c.probes.missed, id)
			continue
		}
		if s := c.office.Shard(id); c.probes.unanswered[id] && c.office.InUse(s) && c.office.Live(now, c.office.Node(s.Holder)) {
			c.countMiss(now, id, c.reports[id].reign != led)
		}
		c.probes.rounds.push(wait{id, now.Add(probeEvery)})
		c.probe(now, id)
	}
}

func (c *Chooser) probe(now mono.Instant, id lease.ShardID) {
	c.probes.unanswered[id] = true
	c.askHolder(now, c.office.Shard(id))
}

// askHolder gives up if the holder's turn is so slow in coming that questions are piling up.
func (c *Chooser) askHolder(now mono.Instant, s *lease.Shard) {
	if n := c.node(s.Holder); len(n.probe) < len(c.office.Node(n.id).Held) {
		n.probe = append(n.probe, s.Name)
		c.awaitTurn(now, n)
	}
}

// takeProbeAnswer reports whether a bid is the first answer to a probe of its node's present lease.
func (c *Chooser) takeProbeAnswer(now mono.Instant, id lease.ShardID, n lease.NodeID, answer *pb.BidRequest_Bid) bool {
	s := c.office.Shard(id)
	if !c.probes.unanswered[id] || !c.fromHolder(s, n, answer) {
		return false
	}
	c.probes.unanswered[id] = false
	if answer.Decline {
		c.countMiss(now, id, answer.Following)
		return false
	}
	delete(c.probes.missed, id)
	if c.office.Succession(id).GetUnmeasured() != "" {
		c.learn(id, &wire.Learned_Shard{Token: uint64(s.Token), Unmeasured: new(false)})
	}
	return !answer.Following || c.office.AsksForBound(id) // Otherwise the position would end the bound, and the promotion may yet fail.
}

// countMiss takes a probe that has brought no position.
func (c *Chooser) countMiss(now mono.Instant, id lease.ShardID, following bool) {
	s := c.office.Shard(id)
	if r := c.reports[id]; following || r.position == 0 || r.stopped {
		return
	}
	c.probes.missed[id]++
	running := now.Sub(c.office.Node(s.Holder).LastHeard()) <= 2*probeEvery // A dead node passes for live for two heartbeats, which may be many probes.
	if c.probes.missed[id] >= maxMissed && running && c.office.Succession(id).GetUnmeasured() == "" {
		c.learn(id, &wire.Learned_Shard{Token: uint64(s.Token), Unmeasured: new(true)})
	}
}

// unmeasured reports whether a vacant shard's known position is too old to measure from, and its last holder has yet to give a newer.
func (c *Chooser) unmeasured(v *vacancy) bool {
	name := c.office.Succession(v.shard).GetUnmeasured()
	if _, given := c.lastPosition(v); name == "" || given || !c.office.Bound(v.shard).Set {
		return false
	}
	n := c.office.NodeNamed(name)
	return n == nil || v.bid(n.ID) == nil || !v.bid(n.ID).bidden
}
