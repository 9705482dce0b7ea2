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

	canvassed map[string]canvass // The application is finding its position.
	// Bids gather here while a call with earlier ones is under way. A shard's latest bid counts, unless it has a last position here.
	bids    gathering[bid]
	bidding bool
	bidAt   mono.Instant // Zero unless bids are waiting for other positions.
	// The shards whose last positions are among the bids that have gathered, and whether the call that is under way may have one.
	toTell  map[string]bool
	telling bool
	// Invitations gather in the same way.
	invitations gathering[struct{}]
}

type bid struct {
	position, canvassedAt    uint64
	decline, following, last bool
}

type canvass struct {
	revision  uint64
	hung      bool // The application has taken so long that the replica counts as down.
	overtaken bool // By the last position, whose place its answer must not take.
	held      bool // A holder gives its position whether or not it stands, since a max_lag is measured from that.
}

// A Reading is what the application has found out about a replica.
type Reading struct {
	Position  uint64
	None      bool // The replica keeps no position, and cannot lag.
	Failed    bool // It cannot lead.
	Following bool // It does not lead at present.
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
		fit: map[string]bool{}, canvassed: map[string]canvass{}, toTell: map[string]bool{},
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

// Canvassed returns those of the shards whose position the application must now find, and give to Answer.
func (c *Candidate) Canvassed(shards []string, revision uint64, holds func(shard string) bool) (wanted []string) {
	c.bids.expect(len(shards))
	if c.positions && len(c.canvassed) == 0 && len(shards) > 0 {
		c.canvassed = make(map[string]canvass, len(shards))
		wanted = make([]string, 0, len(shards))
	}
	for _, shard := range shards {
		held := c.positions && holds(shard)
		switch asked, finding := c.canvassed[shard]; {
		case !c.fit[shard] && !held, asked.hung:
			c.decline(shard, revision)
		case !c.positions:
			c.Answer(shard, Reading{None: true})
		case !finding:
			c.canvassed[shard] = canvass{revision: revision, held: held}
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

// Fit reports whether the node stands for the shard, and may lead it.
func (c *Candidate) Fit(shard string) bool { return c.fit[shard] }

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

// Answer ends a canvass. A node that keeps no position says so by leaving out the date.
func (c *Candidate) Answer(shard string, r Reading) {
	asked, b := c.canvassed[shard], bid{following: r.Following}
	delete(c.canvassed, shard)
	switch {
	case asked.overtaken:
		return
	case r.Failed, !c.fit[shard] && !asked.held:
		b.canvassedAt, b.decline = asked.revision, true
	case !r.None:
		b.canvassedAt, b.position = asked.revision, r.Position
	}
	c.gather(shard, b)
}

// Hung has canvasses of the shard declined until the application answers.
func (c *Candidate) Hung(shard string) {
	asked := c.canvassed[shard]
	asked.hung = true
	c.canvassed[shard] = asked
}

// TellLast gives the position at which the holder of a token has stopped.
func (c *Candidate) TellLast(shard string, token uint64, r Reading) {
	if !r.None && !r.Failed {
		c.bids.add(shard, bid{position: r.Position, canvassedAt: token, last: true})
		c.toTell[shard] = true
		if _, finding := c.canvassed[shard]; finding {
			c.canvassed[shard] = canvass{overtaken: true}
		}
	}
}

func (c *Candidate) decline(shard string, revision uint64) {
	c.gather(shard, bid{canvassedAt: revision, decline: true})
}

// gather lets no bid take the place of a last position, or the release would go without it. A notice that is left unanswered is repeated.
func (c *Candidate) gather(shard string, b bid) {
	if !c.toTell[shard] {
		c.bids.add(shard, b)
	}
}

// SendBids starts one call with the bids that have gathered, unless one is under way.
func (c *Candidate) SendBids(now mono.Instant) {
	if c.bidding || c.bids.empty() || c.calls.Incarnation() == 0 {
		return
	}
	c.bidAt = cmp.Or(c.bidAt, now.Add(bidGather))
	if len(c.canvassed) > 0 && !c.retired && !c.alarm.Due(now, c.bidAt) {
		return
	}
	request := &pb.BidRequest{Node: c.calls.Node(), Incarnation: uint64(c.calls.Incarnation())}
	all := make([]pb.BidRequest_Bid, min(len(c.bids.items), pb.MaxShards))
	request.Bids = make([]*pb.BidRequest_Bid, 0, len(all))
	c.telling = len(c.toTell) > 0
	for shard, b := range c.bids.take {
		delete(c.toTell, shard)
		next := &all[len(request.Bids)]
		next.Shard, next.Position, next.CanvassedAt, next.Decline = shard, b.position, b.canvassedAt, b.decline
		next.Following, next.Last = b.following, b.last
		if request.Bids = append(request.Bids, next); len(request.Bids) == len(all) {
			break
		}
	}
	c.bidding = true
	c.bidAt = 0
	purpose := calls.ToBid
	if c.telling {
		purpose = calls.ToTellLast
	}
	c.calls.Start(now, calls.NewOp(purpose, &pb.Call{Request: &pb.Call_Bid{Bid: request}}))
}

// BidsFinished notes that the call of SendBids has finished.
func (c *Candidate) BidsFinished() { c.bidding, c.telling = false, false }

// Telling reports whether the cluster has yet to hear of a last position.
func (c *Candidate) Telling() bool { return len(c.toTell) > 0 || c.telling }
