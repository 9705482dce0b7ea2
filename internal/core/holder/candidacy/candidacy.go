// Package candidacy keeps which shards a node stands for. It answers canvasses with bids, and gathers
// the invitations that are worth accepting. Notices may be late or repeated.
package candidacy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// A bid waits this long for positions that the application is still finding, so that they share a call.
const bidGather = 5 * time.Millisecond

// A Candidate is a node, as one that may be chosen to hold shards.
type Candidate struct {
	positions bool // Canvasses go to the application. Otherwise every position is zero.
	alarm     *mono.Alarm
	calls     *calls.Table

	// stands has the node's candidacies, by shard. It changes when the application says so, ahead of the cluster.
	stands    map[string]*pb.Candidacy
	lastStand uint64

	canvassed map[string]uint64 // The application is finding its position, for the canvass of this revision.
	// Bids gather here while a call with earlier ones is under way. A shard's latest bid counts.
	bids    map[string]*pb.BidRequest_Bid
	bidding bool
	bidAt   mono.Instant // Zero unless bids are waiting for other positions.
	// Invitations gather in the same way.
	invitations map[string]bool
}

// New returns a Candidate for no shard.
func New(positions bool, alarm *mono.Alarm, table *calls.Table) *Candidate {
	return &Candidate{
		positions: positions, alarm: alarm, calls: table,
		stands: map[string]*pb.Candidacy{}, canvassed: map[string]uint64{},
		bids: map[string]*pb.BidRequest_Bid{}, invitations: map[string]bool{},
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
	for _, candidacy := range op.Call.GetStand().Candidacies {
		c.stands[candidacy.Shard] = candidacy
	}
	for _, shard := range op.Call.GetStand().Withdrawn {
		delete(c.stands, shard)
	}
	c.calls.Start(now, op)
}

// StandAgain tells a new incarnation's cluster of all the candidacies.
func (c *Candidate) StandAgain(now mono.Instant) {
	all := slices.SortedFunc(maps.Values(c.stands), func(a, b *pb.Candidacy) int { return cmp.Compare(a.Shard, b.Shard) })
	for some := range slices.Chunk(all, pb.MaxShards) {
		c.Stand(now, c.Change(some, nil))
	}
}

// Stood takes a Change that has finished. It returns a refusal for want of room, since nobody waits to hear of a StandAgain.
func (c *Candidate) Stood(op *calls.Op) (troubles []error) {
	if op.Answer.GetRefusal().GetReason() != pb.Reason_INVALID {
		return nil
	}
	return []error{fmt.Errorf("a change of candidacies was refused: %w", op.Err)}
}

func (c *Candidate) fit(shard string) bool { return c.stands[shard] != nil && !c.stands[shard].Unfit }

// WithdrawAll ends every candidacy.
func (c *Candidate) WithdrawAll(now mono.Instant) {
	for shards := range slices.Chunk(slices.Sorted(maps.Keys(c.stands)), pb.MaxShards) {
		c.Stand(now, c.Change(nil, shards))
	}
}

// Canvassed returns those of the shards whose position the application must now find, and give to Bid.
func (c *Candidate) Canvassed(shards []string, revision uint64) (wanted []string) {
	for _, shard := range shards {
		switch _, finding := c.canvassed[shard]; {
		case !c.fit(shard):
			c.decline(shard)
		case !c.positions:
			c.Bid(shard, 0, true)
		case !finding:
			c.canvassed[shard] = revision
			wanted = append(wanted, shard)
		}
	}
	return wanted
}

// Invited notes invitations, or declines them.
func (c *Candidate) Invited(shards []string) {
	for _, shard := range shards {
		if c.fit(shard) {
			c.invitations[shard] = true
		} else {
			c.decline(shard)
		}
	}
}

// HasInvitations reports whether any have gathered.
func (c *Candidate) HasInvitations() bool { return len(c.invitations) > 0 }

// TakeInvitations yields the shards that the node is invited to and is still fit for, and forgets each.
func (c *Candidate) TakeInvitations(yield func(shard string) bool) {
	for _, shard := range slices.Sorted(maps.Keys(c.invitations)) {
		delete(c.invitations, shard)
		if c.fit(shard) && !yield(shard) {
			return
		}
	}
}

// Bid gives the node's position in a shard, or declines if !ok.
func (c *Candidate) Bid(shard string, position uint64, ok bool) {
	c.bids[shard] = &pb.BidRequest_Bid{Shard: shard, Position: position, Decline: !ok || !c.fit(shard), CanvassedAt: c.canvassed[shard]}
	delete(c.canvassed, shard)
}

func (c *Candidate) decline(shard string) {
	c.bids[shard] = &pb.BidRequest_Bid{Shard: shard, Decline: true}
}

// SendBids starts one call with the bids that have gathered, unless one is under way. Its answer only paces the next, so
// the last that a canvass calls for asks for none. In a storm those would be a third of the leader's messages.
func (c *Candidate) SendBids(now mono.Instant) {
	if c.bidding || len(c.bids) == 0 || c.calls.Incarnation() == 0 {
		return
	}
	c.bidAt = cmp.Or(c.bidAt, now.Add(bidGather))
	if len(c.canvassed) > 0 && !c.alarm.Due(now, c.bidAt) {
		return
	}
	request := &pb.BidRequest{Node: c.calls.Node(), Incarnation: uint64(c.calls.Incarnation())}
	for _, shard := range slices.Sorted(maps.Keys(c.bids))[:min(len(c.bids), pb.MaxShards)] {
		request.Bids = append(request.Bids, c.bids[shard])
		delete(c.bids, shard)
	}
	c.bidding = len(c.canvassed)+len(c.bids) > 0
	c.bidAt = 0
	c.calls.Start(now, calls.NewOp(calls.ToBid, &pb.Call{OneWay: !c.bidding, Request: &pb.Call_Bid{Bid: request}}))
}

// BidsFinished notes that the call of SendBids has finished.
func (c *Candidate) BidsFinished() { c.bidding = false }
