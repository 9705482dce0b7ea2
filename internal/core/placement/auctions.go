package placement

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// Nearly every vacancy is plain: all of its live candidates answer, and the furthest wins. Such a one is an *auction*, which keeps
// only the highest offer so far, and costs a tenth of a canvass. It has no rule of its own. The rule is asked beforehand what it would do
// if every candidate offered just the known position. If it would grant the shard at once, it would also grant it to any higher offer.
//
// That needs no answer from anybody, so the auctions of a suspected holder are prepared while its ttl runs down. Nobody is read until
// the lease has ended. Candidates are then asked by rosters, and answer with offers (rosters.go, offers.go).
//
// Whatever the rule was not shown ends an auction: a change to the shard or to a candidate's standing, a decline, or an offer that does
// not fit. The vacancy is then judged afresh, and canvassed by name if it is no longer plain.

// An auction is one cache line.
type auction struct {
	best    succession.Position // The highest offer. Until one has reached the known position, it is that.
	ceiling uint64
	since   uint64 // As in a vacancy.
	leader  *Offer // The call that has the highest offer, if one has.
	shard   lease.ShardID
	era     uint32
	margin  margin // Over the next highest offer.

	stage      auctionStage
	kind       succession.Kind // Of the offers that count.
	awaited    uint8           // How many candidates have yet to offer.
	rank       rank            // The leader's.
	candidates uint8           // How many the shard had when the rule was asked.
	tries      uint8           // How often some candidate has been read for it in vain.

	anyKind bool // The shard has had no position, so the first offer sets the kind.
	ordered bool // A policy says so of bare numbers.
	choice  bool // The log may need a Choice with the grant.
	probe   bool // The next holder may have to be probed.
	ended   bool // The last lease ended in this term.
	asked   bool // A roster has named it.
}

type auctionStage uint8

const (
	over     auctionStage = iota
	prepared              // The shard is still held.
	open
	won     // The leader's call is being held, for its other shards.
	awarded // That call has gone to the log.
)

// A rank orders candidates at the same position, before their loads do. One of rank zero only shows how far the winner must be.
type rank uint8

type auctions struct {
	byShard[auction]
	vacant int       // Those that are beyond being prepared.
	unused []auction // They are allocated in blocks.
	ahead  queue[preparation]

	// An auction of an earlier era was judged under other terms.
	era   uint32
	terms terms
}

// terms are what the rule sees that is of no one shard or node.
type terms struct {
	firstRevision uint64
	outage        lease.Absence
	pausedAt      mono.Instant
}

// A preparation goes through a suspected node's leases from the last to the first, as a walk does.
type preparation struct {
	node lease.NodeID
	left *int
}

// A nodeStanding is what the log says of a node that bears on a choice.
type nodeStanding struct {
	incarnation                   uint64
	givenUp, drained, unconfirmed bool
}

func standingOf(n *wire.Node) nodeStanding {
	return nodeStanding{n.Incarnation, n.SuspectRemainingNs != 0 || n.Deregistered, n.Drained, n.Unconfirmed}
}

// noteTerms begins a new era if the terms have changed.
func (c *Chooser) noteTerms(newPolicies bool) {
	if now := (terms{c.office.FirstRevision(), c.office.Outage(), c.paused.changedAt}); now != c.auctions.terms || newPolicies {
		c.auctions.terms = now
		c.auctions.era++
	}
}

// noteStanding takes a node whose record has changed.
func (c *Chooser) noteStanding(now mono.Instant, record *lease.Node) {
	n, standing := c.node(record.ID), standingOf(record.Node)
	if n.standing == standing {
		return
	}
	n.standing = standing
	for _, shards := range [...][]lease.ShardID{record.Held, record.Stands, record.KeptStands()} {
		for i := 0; i < len(shards) && c.auctions.count > 0; i++ {
			if a := c.auctions.at(shards[i]); a != nil {
				c.reconsider(now, a)
			}
		}
	}
	if standing.givenUp && len(record.Held) > 0 && c.rosters.enabled {
		c.auctions.ahead.push(preparation{record.ID, new(len(record.Held))})
	}
}

// prepareAhead prepares auctions for a few of the leases that are running out.
func (c *Chooser) prepareAhead(now mono.Instant) {
	for budget := sliceSize; budget > 0 && c.auctions.ahead.len() > 0; budget-- {
		p := c.auctions.ahead.first()
		held := c.office.Node(p.node).Held
		end := min(*p.left, len(held))
		*p.left = max(0, end-lease.Batch)
		c.prefetchAuctions(held[*p.left:end])
		for _, id := range held[*p.left:end] {
			c.prepare(now, id)
		}
		if budget -= end - *p.left; *p.left == 0 {
			c.auctions.ahead.pop()
		}
	}
}

// prepare gives a shard an auction if it is held by a node that the log has given up, and its vacancy would be plain.
func (c *Chooser) prepare(now mono.Instant, id lease.ShardID) {
	if s := c.office.Shard(id); s.Token != 0 && c.node(s.Holder).standing.givenUp && c.auctions.at(id) == nil {
		c.newAuction(now, id, 0)
	}
}

// auctionOff takes a vacancy that is about to ask its candidates, and reports whether an auction has taken its place.
func (c *Chooser) auctionOff(now mono.Instant, v *vacancy) bool {
	if v.tries >= timesTold || len(v.decliners) > 0 {
		return false
	}
	a := c.newAuction(now, v.shard, v.ended)
	if a == nil {
		return false
	}
	a.since, a.tries, a.ended = v.since, v.tries, v.ended != 0
	v.in = nil
	c.vacancies.remove(v.shard)
	c.openAuction(now, a)
	return true
}

// newAuction returns nil unless the shard's vacancy is plain. Otherwise it puts the shard in line for its candidates' rosters.
func (c *Chooser) newAuction(now mono.Instant, id lease.ShardID, ended lease.Token) *auction {
	s, record, v := c.office.Shard(id), c.office.Record(id), &c.scratch.vacancy
	*v = vacancy{name: s.Name, shard: id, ended: ended}
	plan := auction{
		best: record.Known, ceiling: c.ceiling(s), shard: id, era: c.auctions.era, stage: prepared,
		kind: record.Kind, candidates: uint8(len(s.Candidates)), ordered: c.office.PolicyOf(s).GetOrdered(),
	}
	switch record.Kind {
	case succession.None: // Offers with positions are waited for in more cases than others.
		plan.kind, plan.anyKind = succession.Paired, true
	case succession.Ordered:
		plan.best.Epoch = 0
	}
	if !c.uneventful(now, v, s, record) || !c.supposeOffers(now, v, s, succession.Reading{Position: plan.best, Kind: plan.kind}) {
		return nil
	}
	all := c.ballotOf(now, v, v.bids, nil)
	verdict := all.Choose()
	best := pick(all.offers, verdict)
	if why, _ := c.obstacleTo(now, v, all, verdict, best); why != noObstacle || !c.willing(now, s, best) {
		return nil
	}
	plan.awaited = uint8(len(all.offers))
	plan.choice = plan.anyKind || all.Lag != nil
	plan.probe = all.Lag != nil || c.inquiries[id] != nil || record.Quorum.Set() && c.anyRestarted(s, record)

	if len(c.auctions.unused) == 0 {
		c.auctions.unused = make([]auction, lease.Batch)
	}
	a := &c.auctions.unused[0]
	*a, c.auctions.unused = plan, c.auctions.unused[1:]
	c.auctions.add(id, a)
	for i := range all.offers {
		o, r := &all.offers[i], rank(0)
		if verdict.Wins(i) && c.willing(now, s, o) {
			r = o.rankAmong(all.offers)
		}
		c.node(o.node).lots.add(lot{auction: a, rank: r}, s.Name)
	}
	return a
}

// uneventful reports whether nothing about a shard makes its choice depend on more than who is furthest.
func (c *Chooser) uneventful(now mono.Instant, v *vacancy, s *lease.Shard, record *succession.Record) bool {
	switch {
	case !c.rosters.enabled, !c.office.HasEpochs(), s.Retired, s.Successor != 0, s.LeftBy != 0, c.office.Paused(s), c.office.Halted(s.Name) != "":
		return false
	case record.Kind == succession.Bare, len(record.Marks) > 0, record.Unmeasured != "":
		return false
	case record.Kind == succession.None && (!record.Known.IsZero() || record.Quorum.Set()):
		return false
	case c.trouble(v.shard) != nil, c.misfit(v.shard) != nil, c.handovers.heirs[v.shard].heir != 0:
		return false
	case s.Token != 0:
		return true
	case c.planned(now, v) && now.Sub(s.VacatedAt()) < timing.ReplicaWait: // It may be worth waiting for one that is behind.
		return false
	}
	return !s.Continuous || !c.hasSay(now, s, s.Candidate(s.LastHolder)) // Otherwise that one's offer may say where the writes ended.
}

// supposeOffers gives a vacancy the same offer from each candidate that would be asked. It reports false if one of those
// cannot answer a roster, or if one that is silent could come back without the log's knowing.
func (c *Chooser) supposeOffers(now mono.Instant, v *vacancy, s *lease.Shard, reading succession.Reading) bool {
	v.bids = c.scratch.bids[:0]
	for i, candidate := range s.Candidates {
		switch n := c.node(candidate.Node); {
		case n.standing.givenUp:
		case !c.office.Glance(now, n.id).Live:
			return false
		case !c.counts(now, v.shard, &s.Candidates[i]):
		case candidate.Unfit, !c.takesRosters(now, n), n.gives == succession.Bare && !c.office.PolicyOf(s).GetOrdered():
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

func (c *Chooser) anyRestarted(s *lease.Shard, record *succession.Record) bool {
	return slices.ContainsFunc(s.Candidates, func(each lease.Candidate) bool { return c.office.RestartedSinceRead(record, c.office.Node(each.Node)) })
}

// openAuction takes one whose shard is vacant.
func (c *Chooser) openAuction(now mono.Instant, a *auction) {
	a.stage = open
	c.auctions.vacant++
	for _, candidate := range c.office.Shard(a.shard).Candidates {
		if n := c.node(candidate.Node); len(n.lots.all) > 0 {
			c.awaitRoster(now, n)
		}
	}
}

// followAuction takes a change to a shard that has one, and reports whether the shard needs no more review.
func (c *Chooser) followAuction(now mono.Instant, a *auction, touch lease.Touch) (done bool) {
	s := c.office.Shard(a.shard)
	switch {
	case a.stage == prepared && c.lapsedAsPrepared(now, a, s, touch):
		delete(c.offered, a.shard)
		delete(c.promotions.overdue, a.shard)
		a.since, a.ended = c.office.Revision(), true
		c.openAuction(now, a)
		return true
	case a.stage == prepared:
		c.endAuction(a)
		c.prepare(now, a.shard)
	case s.Token != 0:
		return c.noteSold(now, a, s) && touch.Ended == 0
	case touch.Ended == 0 && s.Vacant():
		c.reconsider(now, a)
		return true
	default:
		c.endAuction(a)
	}
	return false
}

// lapsedAsPrepared reports whether all that has happened to a shard is that its holder's lease has run out.
func (c *Chooser) lapsedAsPrepared(now mono.Instant, a *auction, s *lease.Shard, touch lease.Touch) bool {
	return s.Vacant() && s.Ending == lease.Lost && s.Successor == 0 && len(s.Candidates) == int(a.candidates) && !touch.Recorded &&
		a.era == c.auctions.era && !c.office.Reporting(touch.Ended) && c.trouble(a.shard) == nil && !c.failed(now, a.shard, touch.Ended)
}

// noteSold takes an auction whose shard has been granted, and reports whether there is nothing to ask of its holder.
func (c *Chooser) noteSold(now mono.Instant, a *auction, s *lease.Shard) (quiet bool) {
	asAwarded := a.stage == awarded && a.leader.node.id == s.Holder
	if n := c.node(s.Holder); n.tells {
		if asAwarded && a.kind == succession.Paired {
			c.offered[a.shard] = a.best
		}
		c.awaitPromotion(now, a.shard)
	}
	c.endAuction(a)
	c.meter.filled++
	delete(c.respites, a.shard)
	c.forgetEarlierLeases(a.shard, s.Token)
	return asAwarded && !a.probe && s.Successor == 0
}

// reconsider takes an auction whose terms may have changed.
func (c *Chooser) reconsider(now mono.Instant, a *auction) {
	switch a.stage {
	case prepared:
		c.endAuction(a)
		c.prepare(now, a.shard)
	case awarded: // It is settled once the log has had its say.
		a.probe = true
	default:
		if a.asked {
			a.tries++
		}
		c.reopen(now, a)
	}
}

// dissolveFor takes bids by name. An auction has no place for one that answers it, or that is the last holder's last word.
func (c *Chooser) dissolveFor(now mono.Instant, names []string, bids []*pb.BidRequest_Bid) {
	if c.auctions.vacant == 0 {
		return
	}
	for i, id := range c.office.ShardsNamed(names) {
		a := c.auctions.at(id)
		if a != nil && (a.stage == open || a.stage == won) && (bids[i].Last || !predates(bids[i], lease.Token(a.since))) {
			c.dissolve(now, a)
		}
	}
}

// dissolve has the shard of an auction canvassed by name.
func (c *Chooser) dissolve(now mono.Instant, a *auction) {
	a.tries = timesTold
	c.reopen(now, a)
}

// reopen makes a vacancy of an auction whose shard was vacant. If it no longer is, the change that says so is about to be reviewed.
func (c *Chooser) reopen(now mono.Instant, a *auction) {
	c.endAuction(a)
	v := c.addVacancy(a.shard, a.since)
	if v.tries = a.tries; a.ended {
		v.ended = c.office.Shard(a.shard).LastToken()
	}
	if c.office.Shard(a.shard).Vacant() {
		c.canvass(now, v)
	}
}

// endAuction is the only way in which one comes to be over.
func (c *Chooser) endAuction(a *auction) {
	c.release(a)
	if a.stage != prepared {
		c.auctions.vacant--
	}
	a.stage = over
	c.auctions.remove(a.shard)
}
