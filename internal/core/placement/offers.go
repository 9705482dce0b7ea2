package placement

import (
	"cmp"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// An offer is an accept that comes before any invitation. It is held until the other candidates of its shards have made theirs, and then
// goes to the log as an ordinary accept of those that it has won. So a failover takes one round trip to the nodes, and not two.
//
// An offer that has won something does not wait long for the rest. If it turns out to be the highest for one of those, its node is asked again.

// offerPatience is that wait. It begins only once every node has had its turn.
const offerPatience = 50 * time.Millisecond

// An Offer is a call that answers a roster.
type Offer struct {
	node    *node
	roster  *roster
	places  []uint16
	request uint64

	leads, wins int32        // The open auctions in which it is the highest, and those that it has won and that are not over.
	wonAt       mono.Instant // Its first.
	until       mono.Instant // It is held no longer, since its node counts the ttl from sending it.
	ready       bool         // It has been handed back.
	closed      bool         // It can win no more.
}

type offers struct {
	held    []*Offer // Those that are not closed.
	ready   []*Offer // Those that are to be handed back.
	awarded queue[*Offer]
}

// HeldOffers yields those that are not closed, oldest first.
func (c *Chooser) HeldOffers(yield func(*Offer) bool) {
	for _, o := range c.offers.held {
		if !o.closed && !yield(o) {
			return
		}
	}
}

// Holds reports whether a copy of an accept is being held.
func (c *Chooser) Holds(n *lease.Node, r *pb.AcceptRequest) bool { return c.heldOffer(n, r) != nil }

func (c *Chooser) heldOffer(n *lease.Node, r *pb.AcceptRequest) *Offer {
	for _, o := range c.node(n.ID).offers {
		if o.request == r.RequestId && o.roster.incarnation == r.Incarnation {
			return o
		}
	}
	return nil
}

// TakeOffer takes an accept that has one, and holds it until TakeReady hands it back. It returns nil if it does not answer a roster that is open.
func (c *Chooser) TakeOffer(now mono.Instant, record *lease.Node, r *pb.AcceptRequest) *Offer {
	n := c.node(record.ID)
	readings, ok := r.Offer.AppendReadings(c.scratch.readings[:0])
	c.scratch.readings = readings
	i := slices.IndexFunc(n.rosters, func(each *roster) bool { return each.id == r.Offer.Roster && each.incarnation == r.Incarnation })
	if !ok || i < 0 || !n.rosters[i].tickOff(readings) {
		return nil
	}
	o := &Offer{node: n, roster: n.rosters[i], places: make([]uint16, len(readings)), request: r.RequestId, until: now.Add(min(r.Ttl.AsDuration()/4, 2*repeatEvery))}
	n.answered = max(n.answered, o.roster.notice.id)
	c.window.answered(now, o.roster.notice.id)
	if o.roster.unanswered == 0 {
		n.dropRoster(o.roster)
	}
	n.offers, c.offers.held = append(n.offers, o), append(c.offers.held, o)

	kind := succession.Kind(r.Offer.Kind)
	c.noteKind(record, kind)
	n.tells, n.leadsAtOnce = r.Offer.Following, !r.Offer.Following
	for i, reading := range readings {
		o.places[i] = uint16(reading.Place)
		c.scratch.sum += int(o.roster.lots[reading.Place].auction.stage) // This fetches them, many at a time.
	}
	o.leads++ // Or it would seem done before its last reading.
	for _, reading := range readings {
		position := succession.Position{Epoch: reading.Epoch, Offset: reading.Position}
		c.takeLot(now, o, o.roster.lots[reading.Place], succession.Reading{Position: position, Kind: kind})
	}
	c.stopLeading(o)
	return o
}

// tickOff marks the places of some readings as answered, unless one of them is, or is not in the roster.
func (r *roster) tickOff(readings []pb.OfferedReading) (ok bool) {
	for i, reading := range readings {
		if reading.Place >= uint64(len(r.lots)) || r.lots[reading.Place].answered {
			for _, earlier := range readings[:i] {
				r.lots[earlier.Place].answered = false
			}
			return false
		}
		r.lots[reading.Place].answered = true
	}
	r.unanswered -= len(readings)
	return true
}

// takeLot takes one reading of an offer.
func (c *Chooser) takeLot(now mono.Instant, o *Offer, l lot, reading succession.Reading) {
	a := l.auction
	if a.stage != open {
		return
	}
	again := a.leader != nil && a.leader.node == o.node
	if !a.admits(&reading) || again && reading.Below(a.best) {
		c.dissolve(now, a)
		return
	}
	a.noteMargin(reading.Position, again)
	if ahead := reading.Compare(a.best); again || ahead > 0 || ahead == 0 && c.outranks(now, o, l.rank, a) {
		c.release(a)
		a.best, a.leader, a.rank = reading.Position, o, l.rank
		o.leads++
	}
	if a.awaited--; a.awaited == 0 {
		c.decide(now, a)
	}
}

// admits reports whether a reading is of the sort that the rule was shown, and puts it in the auction's terms.
func (a *auction) admits(r *succession.Reading) bool {
	if r.Kind == succession.Bare && a.ordered {
		r.Kind = succession.Ordered
	}
	if a.anyKind && r.Kind != succession.Bare {
		a.kind, a.anyKind, a.choice = r.Kind, false, a.choice || r.Kind != succession.None
	}
	switch r.Kind {
	case succession.None:
		r.Position = succession.Position{}
	case succession.Ordered:
		r.Epoch = 0
	}
	return r.Kind == a.kind && r.Epoch <= a.ceiling
}

// outranks takes an offer that is level with the best.
func (c *Chooser) outranks(now mono.Instant, o *Offer, r rank, a *auction) bool {
	return a.leader == nil || r > a.rank || r == a.rank && c.load(now, o.node) < c.load(now, a.leader.node)
}

// decide takes an auction in which all have made their offers.
func (c *Chooser) decide(now mono.Instant, a *auction) {
	switch o := a.leader; {
	case o == nil, a.rank == 0, o.closed && a.tries >= timesTold:
		c.dissolve(now, a)
	case a.era != c.auctions.era:
		c.reconsider(now, a)
	case o.closed:
		a.awaited, a.tries = 1, a.tries+1
		c.lots[o.node.id].add(lot{auction: a, rank: a.rank}, c.office.Shard(a.shard).Name)
		c.awaitRoster(now, o.node.id)
	default:
		a.stage, o.wonAt = won, cmp.Or(o.wonAt, now)
		o.wins++
		o.node.invited++
		c.stopLeading(o)
	}
}

// release takes an auction from the offer that leads it or has won it, if any has.
func (c *Chooser) release(a *auction) {
	switch o := a.leader; {
	case o == nil:
	case a.stage == open:
		c.stopLeading(o)
	default:
		o.wins--
		o.node.invited--
	}
	a.leader = nil
}

func (c *Chooser) stopLeading(o *Offer) {
	if o.leads--; o.leads == 0 {
		c.handBack(o)
	}
}

func (c *Chooser) handBack(o *Offer) {
	if !o.ready {
		o.ready = true
		c.offers.ready = append(c.offers.ready, o)
	}
}

// TakeReady hands back a few of the offers that have waited long enough. Give each to Award as it goes to the log, or else to Drop.
func (c *Chooser) TakeReady(proceed func(*Offer)) {
	taken := 0
	for budget := 4 * sliceSize; budget > 0 && taken < len(c.offers.ready); taken++ {
		o := c.offers.ready[taken]
		budget -= len(o.places)
		proceed(o)
	}
	c.offers.ready = slices.Delete(c.offers.ready, 0, taken)
}

// followOffers ends the waits that are over, and takes back what the log has not granted.
func (c *Chooser) followOffers(now mono.Instant) {
	patience := offerPatience + 3*c.window.roundTrip
	c.offers.held = slices.DeleteFunc(c.offers.held, func(o *Offer) bool {
		switch {
		case o.closed:
		case o.ready && now.Sub(o.until) >= timing.Promise: // Its call has been refused on its way to the log.
			c.Drop(o)
		case now >= o.until, o.wins > 0 && now.Sub(max(o.wonAt, c.meter.behindAt)) >= patience:
			c.handBack(o)
		}
		return o.closed
	})
	for q := &c.offers.awarded; q.len() > 0 && (q.first().wins == 0 || !c.office.Accepting(c.office.Node(q.first().node.id))); {
		o := q.pop()
		for i := 0; i < len(o.places) && o.wins > 0; i++ {
			if a := o.roster.lots[o.places[i]].auction; a.leader == o && a.stage >= won {
				a.tries++
				c.reopen(now, a)
			}
		}
	}
}

// Drop takes an offer whose call has ended. What it has won is auctioned again.
func (c *Chooser) Drop(o *Offer) {
	if !o.closed {
		o.closed = true
		o.node.offers = slices.DeleteFunc(o.node.offers, func(each *Offer) bool { return each == o })
		c.offers.awarded.push(o)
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

// Award returns the accept that is to be logged for one that has an offer. It has a blank for each shard that the offer has not won.
func (c *Chooser) Award(now mono.Instant, r *pb.AcceptRequest) (narrowed *pb.AcceptRequest, choices []*wire.Choice) {
	narrowed = &pb.AcceptRequest{Node: r.Node, Incarnation: r.Incarnation, Ttl: r.Ttl, RequestId: r.RequestId}
	n := c.office.NodeNamed(r.Node)
	if n == nil || !c.Holds(n, r) {
		return narrowed, nil
	}
	o := c.heldOffer(n, r)
	c.Drop(o)
	narrowed.Shards = make([]string, len(o.places))
	if o.wins == 0 || !c.office.Live(now, n) || c.office.Draining(n) {
		return narrowed, nil
	}
	for _, place := range o.places {
		c.scratch.sum += int(o.roster.lots[place].auction.stage)
	}
	for i, place := range o.places {
		a, name := o.roster.lots[place].auction, o.roster.name(int(place))
		if a.stage != won || a.leader != o || a.era != c.auctions.era || c.office.Moving(name) || c.office.Halted(name) != "" {
			continue
		}
		if choice := c.choiceOfAuction(now, a); choice.GetKind() == wire.PositionKind_BARE {
			c.dissolve(now, a) // Its marks depend on the other offers.
			continue
		} else if choice != nil {
			choices = append(choices, choice)
		}
		a.stage, narrowed.Shards[i] = awarded, name
	}
	return narrowed, choices
}

func (c *Chooser) choiceOfAuction(now mono.Instant, a *auction) *wire.Choice {
	if !a.choice {
		return nil
	}
	s, v := c.office.Shard(a.shard), &c.scratch.vacancy
	*v = vacancy{name: s.Name, shard: a.shard}
	v.bids = append(v.room[:0], bid{node: a.leader.node.id, stage: invited, bidden: true, reading: succession.Reading{Position: a.best, Kind: a.kind}})
	return c.choiceFor(now, v, s, &v.bids[0])
}
