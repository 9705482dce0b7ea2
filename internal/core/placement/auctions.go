package placement

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
)

// Nearly every vacancy is plain: all of its live candidates answer, and the furthest wins. Such a one is an *auction*, which keeps
// only the highest offer so far, and costs a tenth of a canvass. It has no rule of its own. Whether a vacancy is plain is for
// plans.go to say.
//
// The auctions of a suspected holder are prepared while its ttl runs down (ahead.go). Once a lease has ended, the candidates are asked by
// rosters, and answer with offers (rosters.go, offers.go).
//
// Whatever the rule was not shown ends an auction: a change to the shard or to the standing of a candidate that counts, a decline, or an offer that does
// not fit. The vacancy is then judged afresh, and canvassed by name if it is no longer plain.

// An auction is one cache line.
type auction struct {
	best    succession.Position // The highest offer. Until one has reached the known position, it is that.
	ceiling uint64
	since   uint64  // As in a vacancy.
	leader  *lot    // The one that has the highest offer, if one has...
	offer   offerID // ...and the call that made it.
	shard   lease.ShardID
	margin  margin // Over the next highest offer.
	era     uint16

	stage                auctionStage
	kind                 succession.Kind // Of the offers that count.
	awaited              uint8           // How many candidates have yet to offer.
	rank                 rank            // The leader's.
	candidates           uint8           // How many the shard had when it was planned.
	tries                uint8           // How often it has been begun again.
	choice               bool            // The log may need a Choice with the grant.
	probe, stale, quorum bool            // As in its plan.
}

// anyKind is the kind of an auction whose shard has had no position, until the first offer. No auction is of bare numbers.
const anyKind = succession.Bare

// maxTries lets a shard's candidates stand one by one, and then bounds the time before it is canvassed by name.
const maxTries = 2 * timesTold

type auctionStage uint8

const (
	over     auctionStage = iota
	prepared              // The shard is still held, so nobody may be read.
	open
	won // The leader's call is being held for its other shards, or has gone to the log.
)

// A rank orders candidates at the same position, before their loads do. One of rank zero only shows how far the winner must be.
type rank uint8

type auctions struct {
	byShard[auction]
	vacant int // Those that are beyond being prepared.
	// The shards whose grants are on their way through the log, and will call for nothing more.
	sold   shardSet
	unused []auction // They are allocated in blocks.
	ahead  queue[preparation]

	// An auction of an earlier era was judged under other terms. So many of the latest began with no more than an outage.
	era, outages uint16
	terms        terms
	outage       lease.Absence
}

// terms are what the rule sees that is of no one shard or node.
type terms struct {
	firstRevision uint64
	pausedAt      mono.Instant
}

// noteTerms begins a new era if the terms have changed, or there has been an outage.
func (c *Chooser) noteTerms(newPolicies bool) {
	all, terms, outage := &c.auctions, terms{c.leaderState.FirstRevision(), c.paused.changedAt}, c.leaderState.Outage()
	switch {
	case terms != all.terms, newPolicies:
		all.era, all.outages = all.era+1, 0
	case outage != all.outage:
		all.era, all.outages = all.era+1, all.outages+1
	}
	all.terms, all.outage = terms, outage
}

// outdated lets an auction with a quorum outlast an outage. A leader that is busy with a mass of them may stall for long enough to note one.
func (all *auctions) outdated(a *auction) bool {
	return a.era != all.era && !(a.quorum && all.era-a.era <= all.outages)
}

// noteStanding takes a node whose record has changed. An open auction with a quorum needs only the nodes that it has asked, so it goes on
// when another comes back. A zone that returns in the middle of its failover would otherwise have all that is left begin again.
func (c *Chooser) noteStanding(now mono.Instant, record *lease.Node) {
	n, standing := c.node(record.ID), standingOf(record.Node)
	if n.standing == standing {
		return
	}
	n.standing = standing
	c.classify(now, n)
	asked := c.column(n.id).hadLots
	c.column(n.id).hadLots = asked && !standing.givenUp
	for _, shards := range [...][]lease.ShardID{record.Held, record.Stands, record.KeptStands()} {
		for i := 0; i < len(shards) && c.auctions.count > 0; i++ {
			if a := c.auctions.at(shards[i]); a != nil && (asked || !a.quorum || a.stage == prepared) {
				c.reconsider(now, a)
			}
		}
	}
	if standing.givenUp && len(record.Held) > 0 && c.rosters.enabled {
		c.auctions.ahead.push(preparation{record.ID, new(len(record.Held))})
	}
}

// auctionOff takes a vacancy that is about to ask its candidates, and reports whether an auction has taken its place.
func (c *Chooser) auctionOff(now mono.Instant, v *vacancy) bool {
	if v.tries >= maxTries || len(v.decliners) > 0 {
		return false
	}
	a := c.newAuction(now, v.shard, v.ended)
	if a == nil {
		return false
	}
	a.since, a.tries = v.since, v.tries
	v.in = nil
	c.vacancies.remove(v.shard)
	c.openAuction(a)
	return true
}

// newAuction returns nil unless the shard's vacancy is plain. Otherwise it puts the shard in line for its candidates' rosters.
func (c *Chooser) newAuction(now mono.Instant, id lease.ShardID, ended lease.Token) *auction {
	s, plan := c.leaderState.Shard(id), &c.scratch.plan
	if !c.plan(now, id, ended, plan) {
		return nil
	}
	if len(c.auctions.unused) == 0 {
		c.auctions.unused = make([]auction, blockSize) // A smaller block would not begin at a cache line.
	}
	a := &c.auctions.unused[0]
	c.auctions.unused = c.auctions.unused[1:]
	*a = auction{
		best: plan.known.Position, ceiling: c.ceiling(s), shard: id, era: c.auctions.era, stage: prepared,
		kind: plan.known.Kind, awaited: uint8(len(plan.asked)), candidates: uint8(len(s.Candidates)), choice: plan.bounded, probe: plan.probe, stale: plan.stale, quorum: plan.quorum,
	}
	switch a.kind {
	case succession.None:
		if a.kind = anyKind; s.LastToken() == 0 {
			a.ceiling = 0 // Any epoch is of another shard, cluster or history.
		}
	case succession.Ordered:
		a.best.Epoch = 0
	}
	c.auctions.add(id, a)
	for i, n := range plan.asked {
		c.addLot(n, lot{auction: a, shard: id, rank: plan.ranks[i], final: plan.final}, s)
	}
	return a
}

// openAuction takes one that is prepared, and whose shard is vacant.
func (c *Chooser) openAuction(a *auction) {
	a.stage = open
	c.auctions.vacant++
	for _, candidate := range c.leaderState.Shard(a.shard).Candidates {
		if c.classOf(candidate.Node) != givenUp {
			c.awaitRoster(candidate.Node)
		}
	}
}

// followAuction takes a change to a shard that has one, and reports whether the shard needs no more review.
func (c *Chooser) followAuction(now mono.Instant, touch lease.Touch) (done bool) {
	s := c.leaderState.Shard(touch.Shard)
	if c.auctions.sold.has(touch.Shard) && s.Token != 0 && touch.Ended == 0 { // This is the usual end, and the auction is not even read.
		c.auctions.sold.remove(touch.Shard)
		c.auctions.forget(touch.Shard)
		c.auctions.vacant--
		c.noteAuctioned(touch.Shard)
		return s.Successor == 0
	}
	switch a := c.auctions.at(touch.Shard); {
	case a.stage == prepared && c.lapsedAsPrepared(now, a, s, touch):
		c.noteLapse(a)
		return true
	case a.stage == prepared:
		c.reconsider(now, a)
	case s.Token != 0:
		if c.node(s.Holder).tells {
			if a.stage == won && a.kind == succession.Paired && c.tally(a.offer).node == s.Holder {
				c.offered[a.shard] = a.best
			}
			c.awaitPromotion(now, a.shard)
		}
		quiet := a.stage == won && !a.probe
		c.endAuction(a)
		c.noteAuctioned(a.shard)
		delete(c.respites, a.shard)
		return quiet && touch.Ended == 0 && s.Successor == 0
	case touch.Ended == 0 && s.Vacant():
		c.reconsider(now, a)
		return true
	default:
		c.endAuction(a)
	}
	return false
}

// noteAuctioned takes a shard whose auction has ended in a grant.
func (c *Chooser) noteAuctioned(id lease.ShardID) {
	c.meter.filled++
	if c.probes.stale.has(id) {
		c.probes.toVisit = len(c.leaderState.Nodes())
	}
}

// reconsider takes an auction whose terms may have changed.
func (c *Chooser) reconsider(now mono.Instant, a *auction) {
	switch {
	case a.stage == prepared:
		c.endAuction(a)
		c.prepare(now, a.shard)
	case c.inLog(a): // It is settled once the log has had its say.
		a.probe = true
		c.auctions.sold.remove(a.shard)
	default:
		c.reopen(now, a, a.tries+1)
	}
}

func (c *Chooser) inLog(a *auction) bool { return a.stage == won && c.tally(a.offer).closed }

// dissolveFor takes bids by name. Neither an auction nor a dormant shard has a place for one, such as a decline or the last holder's last word.
func (c *Chooser) dissolveFor(now mono.Instant, names []string, bids []*pb.BidRequest_Bid) {
	if c.auctions.vacant+c.dormant.all.count == 0 {
		return
	}
	for i, id := range c.leaderState.ShardsNamed(names) {
		switch a := c.auctions.at(id); {
		case a == nil && !c.dormant.all.has(id), predates(bids[i], c.leaderState.Shard(id).LastToken()):
		case c.leaveDormancy(id):
			c.gather(now, c.addVacancy(id, c.leaderState.Revision()))
		case a.stage != prepared && !c.inLog(a):
			c.dissolve(now, a)
		}
	}
}

// dissolve has the shard of an auction canvassed by name.
func (c *Chooser) dissolve(now mono.Instant, a *auction) { c.reopen(now, a, maxTries) }

// reopen makes a vacancy of an auction whose shard was vacant. If it no longer is, the change that says so is about to be reviewed.
func (c *Chooser) reopen(now mono.Instant, a *auction, tries uint8) {
	c.endAuction(a)
	v := c.addVacancy(a.shard, a.since)
	if v.tries = tries; c.leaderState.Shard(a.shard).Vacant() {
		c.canvass(now, v)
	}
}

// endAuction is the only way in which one comes to be over.
func (c *Chooser) endAuction(a *auction) {
	c.release(a)
	if a.stage != prepared {
		c.auctions.vacant--
	}
	if a.stage != won {
		c.noteStaleLots(a.shard)
	}
	a.stage = over
	c.auctions.sold.remove(a.shard)
	c.auctions.remove(a.shard)
}
