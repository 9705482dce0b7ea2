package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// An offer is an accept that comes before any invitation. It is held until the other candidates of its shards have made theirs, and then
// goes to the log as an ordinary accept of those that it has won. So a failover takes one round trip to the nodes, and not two.
//
// An auction ends in a bounded time, so an offer does too. But one that has won something does not wait long for the rest. If it turns out to be the highest for one of those, its node is asked again.

// offerPatience is that wait. It begins only once no more offers are coming: to ask again costs a call, which is as much as fifty shards.
const offerPatience = 50 * time.Millisecond

// An Offer is a call that answers a roster.
type Offer struct {
	Request Request

	id      offerID
	node    *node
	roster  *roster
	places  []uint16
	awarded []uint16 // Of those, the ones that have gone to the log, by their indexes.
	era     uint16

	wonAt mono.Instant // When it was first seen to have won something.
}

// A Request is what all copies of an accept have in common.
type Request struct{ incarnation, id uint64 }

// RequestOf takes any accept.
func RequestOf(r *pb.AcceptRequest) Request { return Request{r.Incarnation, r.RequestId} }

// An offerID is a place in the offers' tables. It is used again once no auction refers to it.
type offerID int32

// A tally is all that another offer's reading needs of an Offer. A whole fleet's stay in the cache.
type tally struct {
	node  lease.NodeID
	load  int32 // Its node's, with what it has won.
	leads int16 // The open auctions in which it is the highest.

	won     bool // Something, at some time.
	ready   bool // It has been handed back, or is about to be.
	closed  bool // It can win no more.
	settled bool // It has had its answer from the log.
}

type offers struct {
	all     []*Offer // By id.
	tallies []tally  // Likewise.
	free    []offerID

	held       []*Offer     // Those that are not ready, oldest first, and some that are.
	news       int          // The readings that auctions have taken since they were last followed...
	flowingAt  mono.Instant // ...and when those were last enough to bring the held offers on.
	followedAt mono.Instant
	ready      []*Offer
	closed     queue[*Offer] // Those that are not settled...
	inLog      int           // ...and the weight of their accepts.
}

func (c *Chooser) tally(id offerID) *tally { return &c.offers.tallies[id] }

func (os *offers) add(o *Offer, t tally) {
	if len(os.free) == 0 {
		os.free = append(os.free, offerID(len(os.all)))
		os.all, os.tallies = append(os.all, nil), append(os.tallies, tally{})
	}
	o.id, os.free = os.free[len(os.free)-1], os.free[:len(os.free)-1]
	os.all[o.id], os.tallies[o.id] = o, t
	os.held = append(os.held, o)
}

func (os *offers) freeIfUnused(id offerID) {
	if t := os.tallies[id]; t.settled && t.leads == 0 {
		os.all[id], os.free = nil, append(os.free, id)
	}
}

func (os *offers) isClosed(o *Offer) bool { return os.all[o.id] != o || os.tallies[o.id].closed }

// TakeOffer takes an accept that has one, and holds it until TakeReady hands it back. It returns nil if it does not answer a roster that is open.
func (c *Chooser) TakeOffer(now mono.Instant, record *lease.Node, r *pb.AcceptRequest) *Offer {
	n := c.node(record.ID)
	readings, ok := r.Offer.AppendReadings(c.scratch.readings[:0])
	c.scratch.readings = readings
	i := slices.IndexFunc(n.rosters, func(each *roster) bool { return each.id == r.Offer.Roster && each.incarnation == r.Incarnation })
	if !ok || i < 0 || !n.rosters[i].tickOff(readings) {
		return nil
	}
	o := &Offer{
		node: n, roster: n.rosters[i], places: make([]uint16, len(readings)), Request: RequestOf(r), era: c.auctions.era,
	}
	n.answered = max(n.answered, o.roster.notice.id)
	c.window.answered(now, o.roster.notice.id)
	if o.roster.unanswered == 0 {
		n.dropRoster(o.roster)
	}
	load := int32(c.load(now, n))
	for _, earlier := range n.offers {
		load = max(load, c.tally(earlier.id).load)
	}
	c.offers.add(o, tally{node: n.id, load: load, leads: 1}) // That lead lasts through its readings, or it would seem done before the last.
	n.offers = append(n.offers, o)
	c.offers.news += len(readings)

	kind, lots, auctions := succession.Kind(r.Offer.Kind), o.roster.lots, c.scratch.auctions[:0]
	c.noteKind(record, kind)
	n.tells, n.leadsAtOnce = r.Offer.Following, !r.Offer.Following
	for i, reading := range readings {
		o.places[i], auctions = uint16(reading.Place), append(auctions, lots[reading.Place].auction)
	}
	c.scratch.auctions, c.scratch.sum = auctions, prefetchLeaders(auctions)
	for _, reading := range readings {
		position := succession.Position{Epoch: reading.Epoch, Offset: reading.Position}
		c.takeLot(now, o, &lots[reading.Place], succession.Reading{Position: position, Kind: kind})
	}
	c.stopLeading(o.id)
	return o
}

// tickOff marks the places of some readings as answered, unless one of them is, or is not in the roster.
func (r *roster) tickOff(readings []pb.OfferedReading) (ok bool) {
	for i, reading := range readings {
		if reading.Place >= uint64(len(r.lots)) || r.lots[reading.Place].state != unanswered {
			for _, earlier := range readings[:i] {
				r.lots[earlier.Place].state = unanswered
			}
			return false
		}
		r.lots[reading.Place].state = answered
	}
	r.unanswered -= len(readings)
	return true
}

// takeLot takes one reading of an offer.
func (c *Chooser) takeLot(now mono.Instant, o *Offer, l *lot, reading succession.Reading) {
	a, own := l.auction, c.tally(o.id)
	if a.stage == prepared {
		panic(fmt.Sprintf("a roster has asked for shard %d, whose holder may still be writing", a.shard))
	}
	if a.stage != open {
		return
	}
	again := a.leader != nil && c.tally(a.offer).node == own.node
	beyondFinal := l.final && reading.Epoch == a.best.Epoch && reading.Offset > a.best.Offset
	if !a.admits(&reading) || again && reading.Below(a.best) || beyondFinal || a.choice && c.leaderState.ShardOf(lease.Token(reading.Epoch)).Token != 0 {
		c.dissolve(now, a)
		return
	}
	a.noteMargin(reading.Position, again)
	if ahead := reading.Compare(a.best); again || ahead > 0 || ahead == 0 && c.outranks(own, l.rank, a) {
		c.release(a)
		a.best, a.leader, a.offer, a.rank = reading.Position, l, o.id, l.rank
		own.leads++
	}
	if a.awaited--; a.awaited == 0 {
		c.decide(now, a)
	}
}

// admits reports whether a reading is of the sort that the auction was planned for, and puts it in those terms.
func (a *auction) admits(r *succession.Reading) bool {
	if a.kind == anyKind {
		a.kind, a.choice = r.Kind, a.choice || r.Kind != succession.None
	}
	switch r.Kind {
	case succession.None:
		r.Position = succession.Position{}
	case succession.Bare:
		return false
	case succession.Ordered:
		r.Epoch = 0
	}
	return r.Kind == a.kind && r.Epoch <= a.ceiling && (r.Epoch > 0 || a.best.Epoch == 0)
}

// outranks takes an offer that is level with the best.
func (c *Chooser) outranks(own *tally, r rank, a *auction) bool {
	return a.leader == nil || r > a.rank || r == a.rank && own.load < c.tally(a.offer).load
}

// decide takes an auction in which all have made their offers.
func (c *Chooser) decide(now mono.Instant, a *auction) {
	if a.leader == nil || a.rank == 0 {
		c.dissolve(now, a)
		return
	}
	switch t := c.tally(a.offer); {
	case c.auctions.outdated(a), t.closed && a.tries >= maxTries:
		c.reconsider(now, a)
	case t.closed:
		a.awaited, a.tries = 1, a.tries+1
		c.addLot(t.node, lot{auction: a, shard: a.shard, rank: a.rank, final: a.leader.final}, c.leaderState.Shard(a.shard))
		c.awaitRoster(t.node)
	default:
		if a.stage, a.leader.state = won, winning; a.choice || a.probe {
			a.leader.state = winningNoted
		}
		if a.stale || a.kind == succession.Paired && !a.quorum { // The record must hear of the new reign.
			c.probes.stale.add(a.shard)
		}
		t.load, t.won = t.load+1, true
		c.stopLeading(a.offer)
	}
}

// release takes an auction from the offer that leads it or has won it, if any has.
func (c *Chooser) release(a *auction) {
	switch {
	case a.leader == nil:
	case a.stage == open:
		c.stopLeading(a.offer)
	default:
		a.leader.state = answered
	}
	a.leader = nil
}

func (c *Chooser) stopLeading(id offerID) {
	t := c.tally(id)
	if t.leads--; t.leads == 0 {
		c.handBack(id)
		c.offers.freeIfUnused(id)
	}
}

func (c *Chooser) handBack(id offerID) {
	if t := c.tally(id); !t.ready {
		t.ready = true
		c.offers.ready = append(c.offers.ready, c.offers.all[id])
	}
}

// TakeReady hands back a few of the offers that have waited long enough. Give each to Award as it goes to the log, or else to Drop.
// It keeps no more grants in the log than a sweep does expiries. The rest can still win more, and hold up no write.
func (c *Chooser) TakeReady(now mono.Instant, proceed func(*Offer)) {
	for q := &c.offers.closed; q.len() > 0 && !c.isProposed(q.first()); {
		c.settle(now, q.pop())
	}
	taken := 0
	for budget := 4 * sliceSize; budget > 0 && taken < len(c.offers.ready) && c.offers.inLog < lease.MaxExpiring/4; taken++ {
		o := c.offers.ready[taken]
		budget -= len(o.places)
		proceed(o)
	}
	c.offers.ready = slices.Delete(c.offers.ready, 0, taken)
}

func (c *Chooser) isProposed(o *Offer) bool {
	return c.leaderState.AcceptInLog(c.leaderState.NameOf(o.node.id), o.Request.incarnation, o.Request.id)
}

// followOffers ends the waits that are over.
func (c *Chooser) followOffers(now mono.Instant) {
	if now.Sub(c.offers.followedAt) < offerPatience/2 {
		return
	}
	if 2*c.offers.news > len(c.offers.held) { // A trickle of other failovers is no reason to wait.
		c.offers.flowingAt = now
	}
	c.offers.followedAt, c.offers.news = now, 0
	patience := offerPatience + 3*c.window.roundTrip
	c.offers.held = slices.DeleteFunc(c.offers.held, func(o *Offer) bool {
		t := c.tally(o.id)
		if c.offers.isClosed(o) || t.ready {
			return true
		}
		if t.won {
			o.wonAt = cmp.Or(o.wonAt, now)
		}
		if t.won && now.Sub(max(o.wonAt, c.meter.behindAt, c.offers.flowingAt)) >= patience {
			c.handBack(o.id)
		}
		return false
	})
}

// flooded reports whether a mass of offers is coming in. One that is late is then most likely in somebody's queue.
func (c *Chooser) flooded(now mono.Instant) bool {
	return len(c.offers.held) >= busyBacklog && now.Sub(c.offers.flowingAt) < offerPatience
}

// settle auctions again what an offer has won, and the log has not granted.
func (c *Chooser) settle(now mono.Instant, o *Offer) {
	c.offers.inLog -= o.weight()
	for _, place := range o.places {
		if l := &o.roster.lots[place]; l.state >= winning && c.auctions.at(l.shard) == l.auction {
			c.reopen(now, l.auction, l.auction.tries+1)
		}
	}
	c.tally(o.id).settled = true
	c.offers.freeIfUnused(o.id)
}

// Drop takes an offer whose call has ended. What it has won is auctioned again.
func (c *Chooser) Drop(o *Offer) {
	if !c.offers.isClosed(o) {
		c.tally(o.id).closed = true
		o.node.offers = slices.DeleteFunc(o.node.offers, func(each *Offer) bool { return each == o })
		c.offers.closed.push(o)
	}
}

// Names returns the shards that an offer is for.
func (o *Offer) Names() []string {
	names := make([]string, len(o.places))
	for i, place := range o.places {
		names[i] = o.roster.name(int(place))
	}
	return names
}

// Spread takes the tokens of the shards that Award has returned, and returns one for each shard of the offer.
func (o *Offer) Spread(tokens []uint64) []uint64 {
	all := make([]uint64, len(o.places))
	for i, token := range tokens {
		all[o.awarded[i]] = token
	}
	return all
}

// weight is what its accept adds to the log's backlog.
func (o *Offer) weight() int { return min(len(o.awarded), 1) + len(o.awarded)/4 }

// Award closes an offer, and returns the shards and the choices of the accept that is to be logged for it next.
func (c *Chooser) Award(now mono.Instant, o *Offer) (shards []string, choices []*wire.Choice) {
	if c.offers.isClosed(o) {
		return nil, nil
	}
	c.Drop(o)
	n := c.leaderState.Node(o.node.id)
	if !c.tally(o.id).won || !c.leaderState.Live(now, n) || c.leaderState.Draining(n) {
		return nil, nil
	}
	count := 0
	for _, place := range o.places {
		count += int(o.roster.lots[place].state / winning)
	}
	shards, o.awarded = make([]string, 0, count), make([]uint16, 0, count)
	n.Foreseen = make([]lease.ShardID, 0, count)
	c.prefetchNoted(o)
	for i, place := range o.places {
		l := &o.roster.lots[place]
		if l.state < winning {
			continue
		}
		name := o.roster.name(int(place))
		if c.leaderState.Moving(name) || c.leaderState.Halted(name) != "" || o.era != c.auctions.era && c.auctions.outdated(l.auction) {
			continue
		}
		if l.state == winning && !o.node.tells {
			c.auctions.sold.add(l.shard)
		} else if choice := c.choiceOfAuction(now, l.auction); choice.GetKind() == wire.PositionKind_BARE {
			c.dissolve(now, l.auction) // Its marks depend on the other offers.
			continue
		} else if choice != nil {
			choices = append(choices, choice)
		}
		shards, o.awarded = append(shards, name), append(o.awarded, uint16(i))
		n.Foreseen = append(n.Foreseen, l.shard)
	}
	c.offers.inLog += o.weight()
	return shards, choices
}

func (c *Chooser) choiceOfAuction(now mono.Instant, a *auction) *wire.Choice {
	if !a.choice {
		return nil
	}
	s, v := c.leaderState.Shard(a.shard), &c.scratch.vacancy
	*v = vacancy{name: s.Name, shard: a.shard}
	v.bids = append(v.room[:0], bid{node: c.tally(a.offer).node, stage: invited, bidden: true, reading: succession.Reading{Position: a.best, Kind: a.kind}})
	return c.choiceFor(now, v, s, &v.bids[0])
}
