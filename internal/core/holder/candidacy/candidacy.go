// Package candidacy keeps which shards a node stands for. It answers canvasses with bids, and gathers
// the invitations that are worth accepting. Notices may be late or repeated.
package candidacy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
)

// A bid waits this long for positions that the application is still finding, so that they share a call.
const bidGather = 5 * time.Millisecond

// A Candidate is a node, as one that may be chosen to hold shards.
type Candidate struct {
	positions bool // Canvasses go to the application. Otherwise every position is zero.
	alarm     *mono.Alarm
	calls     *calls.Table

	// fit has the shards that the node stands for, and whether it may lead each. It changes when
	// the application says so, ahead of the cluster.
	fit       map[string]bool
	changes   []change // Those that the cluster has yet to answer, in order.
	lastStand uint64
	retired   bool // It has withdrawn for good.

	canvassed map[string]uint64 // The application is finding its position, for the canvass of this revision.
	// Bids gather here while a call with earlier ones is under way. A shard's latest bid counts.
	bids    gathering[bid]
	bidding *calls.Op
	bidAt   mono.Instant // Zero unless bids are waiting for other positions.
	// Invitations gather in the same way.
	invitations gathering[struct{}]
}

type bid struct {
	position, canvassedAt uint64
	decline               bool
}

// A change is a Stand, and the entries of fit that it has replaced or removed.
type change struct {
	request  *pb.StandRequest
	replaced map[string]bool
}

// New returns a Candidate for no shard.
func New(positions bool, alarm *mono.Alarm, table *calls.Table) *Candidate {
	return &Candidate{
		positions: positions, alarm: alarm, calls: table,
		fit: map[string]bool{}, canvassed: map[string]uint64{},
	}
}

// Change returns an Op for Stand.
func (c *Candidate) Change(candidacies []*pb.Candidacy, withdraw []string) *calls.Op {
	c.lastStand++
	return calls.NewOp(calls.ToStand, &pb.Call{Request: &pb.Call_Stand{Stand: &pb.StandRequest{
		Node: c.calls.Node(), Incarnation: uint64(c.calls.Incarnation()),
		Candidacies: candidacies, Withdrawn: withdraw, RequestId: c.lastStand,
	}}})
}

// Stand makes a Change here at once, and starts telling the cluster.
func (c *Candidate) Stand(now mono.Instant, op *calls.Op) {
	c.changes = append(c.changes, c.apply(op.Call.GetStand()))
	c.calls.Start(now, op)
}

func (c *Candidate) apply(r *pb.StandRequest) change {
	if len(c.fit) == 0 {
		c.fit = make(map[string]bool, len(r.Candidacies))
	}
	replaced := map[string]bool{}
	note := func(shard string) {
		if fit, stands := c.fit[shard]; stands {
			replaced[shard] = fit
		}
	}
	for _, candidacy := range r.Candidacies {
		note(candidacy.Shard)
	}
	for _, shard := range r.Withdrawn {
		note(shard)
	}
	for _, candidacy := range r.Candidacies {
		c.fit[candidacy.Shard] = !candidacy.Unfit
	}
	for _, shard := range r.Withdrawn {
		delete(c.fit, shard)
	}
	return change{r, replaced}
}

// Stood takes the oldest Stand, which has finished. One that the cluster has refused is undone here too, or the node
// would go on declining shards for a call that had no effect.
func (c *Candidate) Stood(op *calls.Op) {
	if op.Answer.GetRefusal() != nil && !op.Unaccounted && !c.retired {
		for _, made := range slices.Backward(c.changes) {
			for _, candidacy := range made.request.Candidacies {
				delete(c.fit, candidacy.Shard)
			}
			maps.Copy(c.fit, made.replaced)
		}
		for i := 1; i < len(c.changes); i++ {
			c.changes[i] = c.apply(c.changes[i].request)
		}
	}
	queue.Shift(&c.changes)
}

// WithdrawAll ends every candidacy.
func (c *Candidate) WithdrawAll(now mono.Instant) {
	c.retired = true
	if len(c.fit) > 0 || len(c.changes) > 0 { // A withdrawal that is under way may yet be refused.
		op := c.Change(nil, nil)
		op.Call.GetStand().WithdrawAll = true
		c.Stand(now, op)
		clear(c.fit)
	}
}

// Canvassed returns those of the shards whose position the application must now find, and give to Bid.
func (c *Candidate) Canvassed(shards []string, revision uint64) (wanted []string) {
	c.bids.expect(len(shards))
	if c.positions && len(c.canvassed) == 0 && len(shards) > 0 {
		c.canvassed = make(map[string]uint64, len(shards))
		wanted = make([]string, 0, len(shards))
	}
	for _, shard := range shards {
		switch _, finding := c.canvassed[shard]; {
		case !c.fit[shard]:
			c.decline(shard, revision)
		case !c.positions:
			c.Offer(shard)
		case !finding:
			c.canvassed[shard] = revision
			wanted = append(wanted, shard)
		}
	}
	return wanted
}

// Invited notes invitations, or declines them.
func (c *Candidate) Invited(shards []string, revision uint64) {
	c.invitations.expect(len(shards))
	for _, shard := range shards {
		if c.fit[shard] {
			c.invitations.add(shard, struct{}{})
		} else {
			c.decline(shard, revision)
		}
	}
}

// HasInvitations reports whether any have gathered.
func (c *Candidate) HasInvitations() bool { return !c.invitations.empty() }

// TakeInvitations yields the shards that the node is invited to and is still fit for, and forgets each.
func (c *Candidate) TakeInvitations(yield func(shard string) bool) {
	for shard := range c.invitations.take {
		if c.fit[shard] && !yield(shard) {
			return
		}
	}
}

// Bid gives the node's position in a shard, or declines if !ok.
func (c *Candidate) Bid(shard string, position uint64, ok bool) {
	c.bids.add(shard, bid{position, c.canvassed[shard], !ok || !c.fit[shard]})
	delete(c.canvassed, shard)
}

// Offer is Bid for a node that keeps no position. It says so by leaving out the date.
func (c *Candidate) Offer(shard string) {
	if c.fit[shard] {
		c.bids.add(shard, bid{})
	} else {
		c.decline(shard, c.canvassed[shard])
	}
	delete(c.canvassed, shard)
}

func (c *Candidate) decline(shard string, revision uint64) {
	c.bids.add(shard, bid{canvassedAt: revision, decline: true})
}

// SendBids starts one call with the bids that have gathered, unless one is under way.
func (c *Candidate) SendBids(now mono.Instant) {
	if c.bidding != nil || c.bids.empty() || c.calls.Incarnation() == 0 {
		return
	}
	c.bidAt = cmp.Or(c.bidAt, now.Add(bidGather))
	if len(c.canvassed) > 0 && !c.alarm.Due(now, c.bidAt) {
		return
	}
	request := &pb.BidRequest{Node: c.calls.Node(), Incarnation: uint64(c.calls.Incarnation())}
	all := make([]pb.BidRequest_Bid, min(len(c.bids.items), pb.MaxShards))
	request.Bids = make([]*pb.BidRequest_Bid, 0, len(all))
	for shard, b := range c.bids.take {
		next := &all[len(request.Bids)]
		next.Shard, next.Position, next.CanvassedAt, next.Decline = shard, b.position, b.canvassedAt, b.decline
		if request.Bids = append(request.Bids, next); len(request.Bids) == len(all) {
			break
		}
	}
	c.bidding = calls.NewOp(calls.ToBid, &pb.Call{Request: &pb.Call_Bid{Bid: request}})
	c.bidAt = 0
	c.calls.Start(now, c.bidding)
}

// BidsFinished notes that the call of SendBids has finished.
func (c *Candidate) BidsFinished() { c.bidding = nil }

// Bidding returns the call of SendBids that is under way, if any.
func (c *Candidate) Bidding() *calls.Op { return c.bidding }

// HasBidFor reports whether the bid for any of the shards is in that call, or waits behind it.
func (c *Candidate) HasBidFor(shards []string) bool {
	return c.bids.hasAny(shards) || anyIn(c.bidding.Call.GetBid().Bids, (*pb.BidRequest_Bid).GetShard, shards)
}

// HasAccepted is HasBidFor, for invitations and the accept that is under way.
func (c *Candidate) HasAccepted(shards []string, accept *calls.Op) bool {
	return c.invitations.hasAny(shards) || anyIn(accept.Call.GetAccept().Shards, func(shard string) string { return shard }, shards)
}
