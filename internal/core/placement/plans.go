package placement

import (
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A vacancy is plain if the rule would grant it at once, were every candidate to offer just the known position. The rule would then also
// grant it to whoever offers the most. So that can be found out before anybody has been asked.

// A plan is how a plain vacancy is to be auctioned.
type plan struct {
	known   succession.Reading // With the kind of the shard's positions.
	asked   []lease.NodeID
	ranks   []rank // Of each of those.
	final   bool   // The known position is.
	quorum  bool   // The shard has one.
	bounded bool   // The shard has a max_lag.
	probe   bool   // Its grant must be reviewed, since the next holder may have to be probed.
	stale   bool   // Its quorum may need a fresh reading, which can wait.
}

// plan reports whether a shard's vacancy is plain, or would be if its lease ran out. The token is that of the vacancy.
func (c *Chooser) plan(now mono.Instant, id lease.ShardID, ended lease.Token, p *plan) bool {
	s := c.leaderState.Shard(id)
	switch {
	case !c.rosters.enabled, s.Retired, s.Successor != 0, s.LeftBy != 0, c.leaderState.Paused(s), c.leaderState.Halted(s.Name) != "":
		return false
	case c.trouble(id) != nil, c.misfit(id) != nil, c.handovers.targets[id].target != 0, c.leaderState.Reporting(s.LastToken()), c.leaderState.Declared(id) != nil:
		return false
	}
	plain, sure := c.planAtAGlance(now, id, s, p)
	if !sure {
		plain = c.planByTheRule(now, id, ended, p)
	}
	if plain {
		p.probe, p.stale = p.bounded || c.hasNotes(id), !c.leaderState.Uneventful(id)
	}
	return plain
}

// auctionsFinals reports whether a shard with a final position may be auctioned. Its standbys usually lack the last few writes for a moment,
// and only a canvass by name waits for those (goals.go). But when a zone stops all at once, they have caught up long before their turns come.
func (c *Chooser) auctionsFinals(s *lease.Shard) bool {
	return s.Token == 0 && c.vacancies.count+c.auctions.vacant > 4*leastOpen
}

// hasNotes reports whether anything is kept about a shard that the end of its lease or its next grant bears on.
func (c *Chooser) hasNotes(id lease.ShardID) bool {
	_, offered := c.offered[id]
	_, hasRespite := c.respites[id]
	return offered || hasRespite || c.promotions.overdue[id] || c.inquiries[id] != nil || c.reports.at(id).token != 0 || c.soundings.at(id).token != 0
}

// planByTheRule puts the supposed offers to the rule, and to all that can put a choice off.
func (c *Chooser) planByTheRule(now mono.Instant, id lease.ShardID, ended lease.Token, p *plan) bool {
	s, record, v := c.leaderState.Shard(id), c.leaderState.Record(id), &c.scratch.vacancy
	*v = vacancy{name: s.Name, shard: id, ended: ended}
	supposed := succession.Reading{Position: record.Known, Kind: record.Kind}
	switch {
	case record.Kind == succession.Bare, len(record.Marks) > 0, record.Unmeasured != "", record.Restored && !record.Quorum.Set():
		return false
	case record.Final && !c.auctionsFinals(s):
		return false
	case record.Kind == succession.None && (!record.Known.IsZero() || record.Quorum.Set()):
		return false
	case s.Token == 0 && !record.Final && c.planned(now, v) && now.Sub(s.VacatedAt()) < timing.ReplicaWait: // It may be worth waiting for one that is behind.
		return false
	case s.Continuous && !record.Quorum.Set() && c.hasSay(now, s, s.Candidate(s.LastHolder)): // That one's offer may say where the writes ended.
		return false
	case record.Kind == succession.None: // Offers with positions are waited for in more cases than others.
		supposed.Kind = succession.Paired
	}
	if !c.supposeOffers(now, v, s, supposed) {
		return false
	}
	all := c.ballotOf(now, v, v.bids, nil)
	verdict := all.Choose()
	best := pick(all.offers, verdict)
	if why, _ := c.obstacleTo(now, v, all, verdict, best); why != noObstacle || !c.willing(now, s, best) {
		return false
	}
	*p = plan{known: succession.Reading{Position: record.Known, Kind: record.Kind}, asked: p.asked[:0], ranks: p.ranks[:0], final: record.Final, quorum: record.Quorum.Set(), bounded: all.Lag != nil}
	for i := range all.offers {
		o, r := &all.offers[i], rank(0)
		if verdict.Wins(i) && c.willing(now, s, o) {
			r = o.rankAmong(all.offers)
		}
		p.asked, p.ranks = append(p.asked, o.node), append(p.ranks, r)
	}
	return true
}

// supposeOffers gives a vacancy the same offer from each candidate that would be asked. It reports false if one of those
// cannot answer a roster, or if one that is silent could come back without the log's knowing. A vacant shard with a quorum
// can do without that one, since the rule then shows that the others have every confirmed write.
func (c *Chooser) supposeOffers(now mono.Instant, v *vacancy, s *lease.Shard, reading succession.Reading) bool {
	v.bids = c.scratch.bids[:0]
	needsAll := s.Token != 0 || !c.leaderState.Gist(v.shard).Quorum
	for i, candidate := range s.Candidates {
		switch n := c.node(candidate.Node); {
		case n.standing.givenUp:
		case needsAll && !c.leaderState.Glance(now, n.id).Live:
			return false
		case !c.counts(now, v.shard, &s.Candidates[i]):
		case candidate.Unfit, !c.takesRosters(now, n), n.gives == succession.Bare:
			return false
		default:
			v.bids = append(v.bids, bid{node: n.id, stage: offered, bidden: true, reading: reading})
		}
	}
	c.scratch.bids = v.bids
	return len(v.bids) > 0
}

// willing reports whether an offer is of a candidate that needs no more than to be the furthest.
func (c *Chooser) willing(now mono.Instant, s *lease.Shard, o *offer) bool {
	return o.standing == sound && c.Eligible(now, s, s.Candidate(o.node))
}

// rankAmong takes offers that are all at one position.
func (o *offer) rankAmong(all []offer) rank {
	r := rank(1)
	for _, other := range all {
		if other.load = o.load; o.beats(&other) {
			r++
		}
	}
	return r
}

// planAtAGlance makes the same plan as planByTheRule, for a sixth of the cost, where nothing has happened lately to any live candidate,
// or a quorum makes that of no account. It is also sure of a shard that has too few candidates left, and of no other.
func (c *Chooser) planAtAGlance(now mono.Instant, id lease.ShardID, s *lease.Shard, p *plan) (plain, sure bool) {
	*p = plan{asked: p.asked[:0], ranks: p.ranks[:0]}
	worst := calm
	for _, candidate := range s.Candidates {
		class := c.classOf(candidate.Node)
		switch {
		case class == givenUp:
			continue
		case candidate.Unfit, candidate.Node == s.LastHolder && s.Ending != lease.Lost:
			class = unsettled
		case candidate.Node == s.LastHolder:
			class = min(class, justBack)
		}
		r := rank(1)
		for _, other := range s.Candidates {
			if other.Priority < candidate.Priority && c.classOf(other.Node) != givenUp {
				r++
			}
		}
		p.asked, p.ranks, worst = append(p.asked, candidate.Node), append(p.ranks, r), min(worst, class)
	}
	outline, ok := c.leaderState.Outline(id, p.asked)
	switch {
	case len(p.asked) == 0, ok && !outline.Elects, outline.Final && !c.auctionsFinals(s):
		return false, true
	case !ok, worst == unsettled, c.leaderState.PolicyOf(s) != nil:
		return false, false
	case (s.Ending > lease.Lost || len(s.Kept()) > 0) && !(outline.Final && s.Ending == lease.HandedOver):
		return false, false
	case !outline.Quorum && (worst == justBack || justOver(now, c.leaderState.Outage())):
		return false, false
	}
	p.known, p.final, p.quorum = outline.Known, outline.Final, outline.Quorum
	plain = p.known.Kind != succession.None || p.known.IsZero() && !outline.Quorum
	return plain, plain
}

// A nodeStanding is what the log says of a node that bears on a choice.
type nodeStanding struct {
	incarnation                   uint64
	givenUp, drained, unconfirmed bool
}

func standingOf(n *wire.Node) nodeStanding {
	return nodeStanding{n.Incarnation, n.SuspectRemainingNs != 0 || n.Deregistered, n.Drained, n.Unconfirmed}
}

// A class is one byte that says enough of most nodes. It follows the log at once, and the clock when the node is next watched.
type class uint8

const (
	unsettled class = iota
	justBack        // It is live and takes rosters, but has been away or restarted lately.
	calm            // It has been neither. Nobody is waited for beside it.
	givenUp
)

func (c *Chooser) classOf(id lease.NodeID) class { return c.column(id).class }

// classify also wakes the shards that have been waiting for the node.
func (c *Chooser) classify(now mono.Instant, n *node) {
	g, column := c.leaderState.Glance(now, n.id), c.column(n.id)
	restarted := g.Restart.Company > 0 && now.Sub(g.Restart.At) < maxReturnWait
	switch {
	case n.standing.givenUp:
		column.class = givenUp
	case !g.Live, g.Drained, c.leaderState.Readmitted(now, n.id, maxReturnWait), !c.takesRosters(now, n), n.gives == succession.Bare:
		column.class = unsettled
	case justOver(now, g.Absence), restarted:
		column.class = justBack
	default:
		column.class = calm
	}
	if column.missed && g.Live && !c.leaderState.Embargoed() && !n.wake.queued {
		column.missed = false
		c.startWalk(&n.wake, len(c.leaderState.Node(n.id).Stands))
	}
}
