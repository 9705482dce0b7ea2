package candidacy

import (
	"cmp"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A roster is a canvass of many shards that is answered by an offer. The offer has the positions, and also accepts whichever shards they
// win. It can carry only ordinary readings, all of one kind. Any other, such as one that failed or is unsure, goes in a bid.

const (
	// A reading waits this long for the rest of its roster.
	offerGather = 5 * bidGather
	// The leader sends a roster again if it has had no answer. The ids of this many rosters are remembered, to tell repeats.
	maxSeen = 8
)

// An Acceptor makes the calls that win shards.
type Acceptor interface {
	Sought(shard string) (sought, offered bool)
	Offer(now mono.Instant, shards []string, offer *pb.Offer)
}

type roster struct {
	id, revision uint64
	unread       int
	read         []placedReading
	sendAt       mono.Instant // Zero unless readings are waiting for others.
}

type placedReading struct {
	shard string
	place int
	Reading
}

// AcceptBy sets the Acceptor, which a Candidate needs before its first roster.
func (c *Candidate) AcceptBy(a Acceptor) { c.acceptor = a }

// Listed takes a notice's roster, if it has one.
func (c *Candidate) Listed(notice *pb.Notice, holds func(shard string) bool) {
	if notice.Roster == nil || slices.Contains(c.seen, notice.Roster.Id) {
		return
	}
	c.seen = append(c.seen[max(0, len(c.seen)+1-maxSeen):], notice.Roster.Id)
	count := strings.Count(notice.Roster.Shards, " ")
	r := &roster{id: notice.Roster.Id, revision: notice.Revision, read: make([]placedReading, 0, count)}
	c.rosters = append(c.rosters, r)
	c.expectReadings(count)
	for place, shard := range notice.Roster.Names() {
		_, receiving := slices.BinarySearch(notice.Roster.Receiving, uint32(place))
		question := canvass{revision: notice.Revision, vacant: !receiving, held: c.positions && holds(shard)}
		switch _, finding := c.canvassed[shard]; {
		case finding || question.held || !c.Fit(shard):
			c.canvass(shard, question)
		case !c.positions:
			r.read = append(r.read, placedReading{shard, place, Reading{None: true}})
		default:
			question.roster, question.place = r, place
			c.canvassed[shard] = question
			*c.wanted = append(*c.wanted, shard)
			r.unread++
		}
	}
}

// leaveRoster has a question answered by name.
func (q *canvass) leaveRoster() {
	if q.roster != nil {
		q.roster.unread--
		q.roster = nil
	}
}

// dropOffers forgets what has been read of some shards, and not sent.
func (c *Candidate) dropOffers(unwanted func(shard string) bool) {
	for _, r := range c.rosters {
		r.read = slices.DeleteFunc(r.read, func(each placedReading) bool { return unwanted(each.shard) })
	}
}

// SendOffers starts a call for each roster whose readings have waited long enough.
func (c *Candidate) SendOffers(now mono.Instant) {
	c.rosters = slices.DeleteFunc(c.rosters, func(r *roster) bool {
		if len(r.read) > 0 {
			r.sendAt = cmp.Or(r.sendAt, now.Add(offerGather))
			if r.unread == 0 || c.alarm.Due(now, r.sendAt) {
				c.offer(now, r)
			}
		}
		return r.unread == 0 && len(r.read) == 0
	})
}

// offer leaves for later the reading of a shard that an earlier call is still asking for.
func (c *Candidate) offer(now mono.Instant, r *roster) {
	offer := &pb.Offer{Roster: r.id}
	var shards []string
	r.sendAt = 0
	r.read = slices.DeleteFunc(r.read, func(each placedReading) bool {
		if sought, _ := c.acceptor.Sought(each.shard); sought {
			return false
		}
		if shards == nil && !each.Failed {
			offer.Kind, offer.Following = each.kind(), each.Following
			offer.Readings, shards = make([]byte, 0, 12*len(r.read)), make([]string, 0, len(r.read))
		}
		if each.Failed || each.Unsure != 0 || !c.Fit(each.shard) || each.kind() != offer.Kind || each.Following != offer.Following {
			c.bid(each.shard, canvass{revision: r.revision}, each.Reading)
			return true
		}
		offer.Add(pb.OfferedReading{Place: uint64(each.place), Epoch: each.Epoch, Position: each.Position})
		shards = append(shards, each.shard)
		return true
	})
	if len(shards) > 0 {
		c.acceptor.Offer(now, shards, offer)
	}
}

func (r Reading) kind() pb.Offer_Kind {
	switch {
	case r.None:
		return pb.Offer_KIND_NONE
	case r.HasEpoch:
		return pb.Offer_PAIRED
	case r.Ordered:
		return pb.Offer_ORDERED
	}
	return pb.Offer_BARE
}
