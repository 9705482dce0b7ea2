package placement

import (
	"slices"
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// Nodes that were cut off together come back seconds apart, and the first back may be the furthest behind. So a choice among
// candidates that have all just come back waits for those that have not. When a zone is lost, the candidates that are left have
// not been away, so nobody is waited for.

const (
	// The wait lasts for redialTime and five heartbeats after the last of the shard's candidates came back, and at most for returnGap.
	// After restarts it is always that, since a short ttl makes no process start sooner.
	// It goes on while a crowd of other nodes is coming back, since a whole fleet's handshakes take a server seconds.
	redialTime, returnGap = 2 * time.Second, 4500 * time.Millisecond
	// It ends this long after the candidates themselves came back, and sooner after a short absence, which scatters nodes less.
	maxReturnWait = 10 * time.Second
	// A leader takes office, and so seems to hear every node, within this long of the end of an outage.
	leaderStateSlack = 500 * time.Millisecond
	// A node that was already silent this long before an outage was not silenced by it.
	outageSlack = 3 * time.Second
)

// awaitsReturn reports whether a candidate that may be further than any of the offers is likely to be back in a moment.
func (c *Chooser) awaitsReturn(now mono.Instant, s *lease.Shard, offers []offer) bool {
	allBackBy, allWereAway, gap, company := mono.Instant(0), true, returnGap, 0
	for i := range offers {
		o := &offers[i]
		if c.wasThere(now, s, o.node) {
			return false
		}
		n := c.leaderState.Glance(now, o.node)
		allBackBy = max(allBackBy, n.Absence.Ended)
		if restartedWithHolder(now, s, n.Restart) {
			allBackBy = max(allBackBy, n.Restart.At)
			company = max(company, n.Restart.Company)
		} else {
			allWereAway = allWereAway && justOver(now, n.Absence)
			gap = min(gap, redialTime+5*n.Interval)
		}
	}
	outage := c.leaderState.Outage()
	if now.Sub(max(allBackBy, outage.Ended, c.leaderState.CrowdReturnedAt())) >= gap {
		return false
	}
	if allWereAway && len(s.Candidates) < company {
		return true
	}
	return allWereAway && c.leaderState.Restarting(now) || slices.ContainsFunc(s.Candidates, func(candidate lease.Candidate) bool {
		if candidate.Unfit || offeredBy(offers, candidate.Node) {
			return false
		}
		n := c.leaderState.Node(candidate.Node)
		switch heard := n.LastHeard(); {
		case allWereAway && (heard <= allBackBy || n.Unconfirmed):
			return true
		case justOver(now, n.Absence) && now.Sub(n.Absence.Ended) < recoveryTime:
			return true // It is back, and has yet to find its position.
		default:
			return justOver(now, outage) && outage.Ended.Add(-outageSlack) <= heard && heard <= outage.Ended.Add(leaderStateSlack)
		}
	})
}

// allReadmitted reports whether the offers are all from nodes that have only just been let back after a loss of history. Those come
// one by one. Their rivals' candidacies, and later holders, may have been in the lost history alone.
func (c *Chooser) allReadmitted(now mono.Instant, offers []offer) bool {
	return !slices.ContainsFunc(offers, func(o offer) bool { return !c.leaderState.Readmitted(now, o.node, maxReturnWait) })
}

// awaitsStrangers reports whether the shard has been led in a history that is lost, and nothing says which replicas it had. That is so if it
// is newer than the backup, or the backup names none.
func (c *Chooser) awaitsStrangers(now mono.Instant, v *vacancy, all *ballot, best *offer) bool {
	led := all.Restored || all.Fresh && all.HistoryLost && all.of(best.node).Epoch > 0
	return led && len(all.Marks) == 0 && !all.Quorum.Set() && all.Declared == nil && now.Sub(v.concludedAt) < maxReturnWait
}

// tooSoonToAsk reports whether the choice would be put off even if every eligible candidate made an offer. While a whole fleet comes
// back, canvasses in vain would be most of the leader's work.
func (c *Chooser) tooSoonToAsk(now mono.Instant, id lease.ShardID, s *lease.Shard) bool {
	offers := c.scratch.ballot.offers[:0]
	for i, candidate := range s.Candidates {
		if !c.hasSay(now, s, &s.Candidates[i]) {
			continue
		}
		if !c.node(candidate.Node).positioned || c.wasThere(now, s, candidate.Node) {
			return false
		}
		offers = append(offers, offer{node: candidate.Node})
	}
	c.scratch.ballot.offers = offers
	if len(offers) == 0 || !c.awaitsReturn(now, s, offers) {
		return false
	}
	record := c.leaderState.Record(id)
	return !record.Final && !c.mayElect(now, s, record)
}

// wasThere reports whether neither a candidate nor the cluster has just come back. Nobody is waited for beside such a one.
func (c *Chooser) wasThere(now mono.Instant, s *lease.Shard, id lease.NodeID) bool {
	n := c.leaderState.Glance(now, id)
	return !justOver(now, n.Absence) && !restartedWithHolder(now, s, n.Restart) && !justOver(now, c.leaderState.Outage())
}

func justOver(now mono.Instant, a lease.Absence) bool {
	return a.Length > 0 && now.Sub(a.Ended) < min(2*a.Length, maxReturnWait)
}

// restartedWithHolder is true however quick the restart was. A holder that stops in good order has to demote first, so a standby
// that was restarted at the same moment may well be back before the release.
func restartedWithHolder(now mono.Instant, s *lease.Shard, r lease.Restart) bool {
	stopped := s.Ending == lease.HandedOver && s.Candidate(s.LastHolder) == nil
	return r.Company > 0 && (stopped || s.VacatedAt() <= r.At) && now.Sub(r.At) < maxReturnWait
}

func offeredBy(offers []offer, n lease.NodeID) bool {
	return slices.ContainsFunc(offers, func(o offer) bool { return o.node == n })
}

// dropBids takes a node that has restarted and left its candidacies in place. Its replicas may have lost what the last process bid.
func (c *Chooser) dropBids(now mono.Instant, id lease.NodeID) {
	n := c.node(id)
	for _, shard := range c.leaderState.Node(id).Stands {
		if n.bidding == 0 {
			return
		}
		if v := c.vacancies.at(shard); v.bid(id) != nil {
			c.enter(now, v, v.bid(id), out)
			c.canvass(now, v)
		}
	}
}

// dropAllBids takes a shard of which a replica has restarted under a running node. An answer that is on its way may be from before that.
func (c *Chooser) dropAllBids(now mono.Instant, id lease.ShardID) {
	switch a := c.auctions.at(id); {
	case a == nil:
	case a.stage == prepared:
		c.reconsider(now, a)
	case c.inLog(a):
		a.since = c.leaderState.Revision()
		c.reconsider(now, a)
	default:
		c.endAuction(a)
		c.addVacancy(id, a.since).tries = a.tries + 1
	}
	if v := c.vacancies.at(id); v != nil {
		v.since, v.lastBids = c.leaderState.Revision(), nil
		c.dismiss(v)
		c.gather(now, v)
	}
}
