// Package candidacy keeps which shards a node stands for. It answers canvasses with bids, and gathers
// the invitations that are worth accepting. Notices may be late or repeated.
//
// A canvass is the leader's request for the positions of some replicas. A reading is what the application finds out about one replica, and
// a bid gives that to the leader. An invitation says that the node has been chosen. To save a round trip, the leader may send a roster
// instead of a canvass. The node answers that with an offer, which is both its bids and an accept (rosters.go).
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

	declares   bool                     // The cluster takes the quorums that candidacies declare.
	undeclared map[string]*pb.Candidacy // Those that it has without their quorums.

	// restarts has the shards whose replicas have restarted under this incarnation.
	restarts map[string]restart
	unheard  map[string]bool // Those whose reports were refused, and that the cluster has asked about since.

	canvassed map[string]canvass // The application is finding its position.
	wanted    *[]string          // The shards whose positions it has yet to be asked for.
	// The questions that are to be answered again once their replicas have caught up, and when those are next read.
	chases  map[string]canvass
	chaseAt mono.Instant
	// A shard's latest bid counts, unless it has a last position here. Answers about shards that are led have a lane of
	// their own, since they may come by the thousand and no vacancy waits for them.
	bids, probed lane
	// Each shard's latest last word, the tokens of those that have yet to be sent, and whether the call that is under way may have one.
	lastWords map[string]lastWord
	toTell    map[string]uint64
	telling   bool
	// Invitations gather in the same way.
	invitations gathering[struct{}]

	acceptor Acceptor
	rosters  []*roster // Those that have readings to come, or to send.
	seen     []uint64  // The ids of the latest.
}

// Bids gather in a lane while a call with earlier ones is under way.
type lane struct {
	gathering[bid]
	call   *calls.Op
	sendAt mono.Instant // Zero unless bids are waiting for other positions.
}

type bid struct {
	reading                   Reading
	canvassedAt               uint64
	decline, last, catchingUp bool
}

type canvass struct {
	revision uint64
	vacant   bool
	held     bool // A holder gives its position whether or not it stands, since a max_lag is measured from that.
	hung     bool // The application has taken so long that the replica counts as down.
	spoiled  bool // The reading that is under way does not count.
	again    bool // Another must follow that one.

	goal   goal
	chased time.Duration // For how long the replica has been short of the goal. The node has told the leader so.

	roster *roster // The answer is for an offer, and not for a bid.
	place  int
}

// A Reading is what the application has found out about a replica.
type Reading struct {
	Position  uint64
	Unsure    uint64 // It may be so much further.
	Epoch     uint64
	HasEpoch  bool // Otherwise the Position is a bare number.
	Ordered   bool // That number never forks.
	None      bool // The replica keeps no position, and cannot lag.
	Failed    bool // It cannot lead.
	Down      bool // With Failed: it is known to have broken, and is not merely slow, restarting or stopped by its demotion.
	Following bool // It does not lead at present.

	OwnsQuorum bool // The node sets the database's quorum itself, so no other would be true.
}

// Unread reports whether this reading failed although the replica is not known to be broken. If it is a holder's last, that replica may
// have writes that no other has, and may be able to tell of them later.
func (r Reading) Unread() bool { return r.Failed && !r.Down }

// A change is a Stand, and the entries of fit that it has replaced or removed.
type change struct {
	request  *pb.StandRequest
	replaced map[string]bool
	whole    []*pb.Candidacy // See withholdQuorums.
}

// New returns a Candidate for no shard. It adds to wanted each shard whose position the application must find, and give to Answer.
func New(positions bool, alarm *mono.Alarm, table *calls.Table, wanted *[]string) *Candidate {
	return &Candidate{
		positions: positions, alarm: alarm, calls: table, wanted: wanted,
		fit: map[string]bool{}, restarts: map[string]restart{}, canvassed: map[string]canvass{}, toTell: map[string]uint64{},
		chases: map[string]canvass{}, unheard: map[string]bool{}, lastWords: map[string]lastWord{}, undeclared: map[string]*pb.Candidacy{},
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
	request := op.Call.GetStand()
	whole := c.withholdQuorums(request)
	c.changes = append(c.changes, change{request, c.apply(request), whole})
	c.calls.Start(now, op)
}

// spoil discards the reading of a shard that is under way, if there is one.
func (c *Candidate) spoil(shard string) {
	delete(c.chases, shard)
	if asked, finding := c.canvassed[shard]; finding {
		asked.leaveRoster()
		asked.spoiled, asked.again = true, false
		c.canvassed[shard] = asked
	}
}

// apply returns the entries of fit that it has replaced or removed.
func (c *Candidate) apply(r *pb.StandRequest) map[string]bool {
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
	return replaced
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
			c.changes[i].replaced = c.apply(c.changes[i].request)
		}
	}
	c.reported(op)
	c.noteUndeclared(op, c.changes[0].whole)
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

// Canvassed takes a notice's canvass. A replica that is unfit still gives its position, since it may be a member of a quorum.
func (c *Candidate) Canvassed(notice *pb.Notice, holds func(shard string) bool) {
	c.bids.expect(int(min(notice.Vacant, pb.MaxShards)) + len(notice.Goals))
	c.expectReadings(len(notice.Canvass))
	for i, shard := range notice.Canvass {
		question := canvass{revision: notice.Revision, vacant: i < int(notice.Vacant), held: c.positions && holds(shard)}
		if place := i - int(notice.Vacant); place >= 0 && place < len(notice.Goals) {
			question.goal = goal{notice.Goals[place].GetEpoch(), notice.Goals[place].GetPosition()}
		}
		c.canvass(shard, question)
	}
}

// expectReadings makes room for so many.
func (c *Candidate) expectReadings(count int) {
	if c.positions && len(c.canvassed) == 0 && count > 0 {
		c.canvassed = make(map[string]canvass, count)
		*c.wanted = slices.Grow(*c.wanted, count)
	}
}

// canvass takes a question that is to be answered with a bid.
func (c *Candidate) canvass(shard string, question canvass) {
	delete(c.chases, shard)
	fit, stands := c.fit[shard]
	switch asked, finding := c.canvassed[shard]; {
	case !stands && !question.held, !fit && !c.positions, c.restarting(shard):
		c.decline(c.laneOf(question), shard, question.revision)
	case c.laneOf(question).findOverdue(shard) != nil: // To read it again would only put the node further behind. The notice will be repeated if need be.
	case !c.positions:
		c.gather(c.laneOf(question), shard, bid{})
	case !finding:
		c.canvassed[shard] = question
		*c.wanted = append(*c.wanted, shard)
	default:
		if asked.hung {
			c.decline(c.laneOf(question), shard, question.revision)
		}
		asked.leaveRoster()
		// A replica that was read for a shard that was led may have gone on receiving, and a reading from before a handover is of no use to it.
		if asked.spoiled || asked.chased > 0 || question.vacant && !asked.vacant || question.goal != asked.goal && question.goal != (goal{}) {
			question.hung, question.spoiled, question.again = asked.hung, true, true
			asked = question
		}
		c.canvassed[shard] = asked
	}
}

// ForVacancy reports whether the reading of a shard that has just come to be wanted is for a vacancy.
func (c *Candidate) ForVacancy(shard string) bool { return c.canvassed[shard].vacant }

// Invited notes invitations, or declines them.
func (c *Candidate) Invited(shards []string, revision uint64) {
	c.invitations.expect(len(shards))
	for _, shard := range shards {
		switch {
		case !c.Fit(shard):
			c.decline(&c.bids, shard, revision)
		case revision >= c.restarts[shard].toldBy:
			delete(c.chases, shard)
			c.invitations.add(shard, struct{}{})
		}
	}
}

// Fit reports whether the node stands for the shard, and may lead it.
func (c *Candidate) Fit(shard string) bool { return c.fit[shard] && !c.restarting(shard) }

// HasInvitations reports whether any have gathered.
func (c *Candidate) HasInvitations() bool { return !c.invitations.empty() }

// TakeInvitations yields the shards that the node is invited to and is still fit for, and forgets each. One that is in an offer
// stays until that has been answered, since the offer may have been decided before the invitation was made.
func (c *Candidate) TakeInvitations(yield func(shard string) bool) {
	var later []string
	for shard := range c.invitations.take {
		if _, offered := c.acceptor.Sought(shard); offered {
			later = append(later, shard)
		} else if c.fit[shard] && !yield(shard) {
			break
		}
	}
	for _, shard := range later {
		c.invitations.add(shard, struct{}{})
	}
}

// Answer ends a reading.
func (c *Candidate) Answer(shard string, r Reading) {
	asked := c.canvassed[shard]
	delete(c.canvassed, shard)
	switch {
	case asked.again:
		asked.hung = false
		c.readAgain(shard, asked)
	case asked.spoiled:
	case asked.roster != nil:
		asked.roster.unread--
		asked.roster.read = append(asked.roster.read, placedReading{shard, asked.place, r})
	case asked.chased > 0:
		c.takeChased(shard, asked, r)
	default:
		c.bid(shard, asked, r)
	}
}

// bid answers a canvass of one shard, by its name. A node that keeps no position says so by leaving out canvassed_at.
func (c *Candidate) bid(shard string, asked canvass, r Reading) {
	switch fit, stands := c.fit[shard]; {
	case r.Failed, !asked.held && (!stands || r.None && !fit):
		c.gather(c.laneOf(asked), shard, bid{reading: Reading{Following: r.Following}, canvassedAt: asked.revision, decline: true})
	case r.None:
		c.gather(c.laneOf(asked), shard, bid{reading: Reading{Following: r.Following}})
	default:
		c.gather(c.laneOf(asked), shard, bid{reading: r, canvassedAt: asked.revision, catchingUp: c.chase(shard, asked, r)})
	}
}

func (c *Candidate) laneOf(question canvass) *lane {
	if !question.vacant && question.goal == (goal{}) {
		return &c.probed
	}
	return &c.bids
}

// Hung ends a reading that the application has given up, and asks for another. Canvasses of the shard are declined until one is answered.
func (c *Candidate) Hung(shard string) {
	asked := c.canvassed[shard]
	asked.leaveRoster()
	if !asked.again {
		// The vacancy may be over, and a replica must not be told again and again to stop receiving.
		asked = canvass{}
	}
	asked.hung = true
	c.readAgain(shard, asked)
}

// readAgain starts the next reading. One that answers no canvass only shows whether the replica still hangs.
func (c *Candidate) readAgain(shard string, asked canvass) {
	asked.spoiled, asked.again = !asked.again, false
	c.canvassed[shard] = asked
	*c.wanted = append(*c.wanted, shard)
}

func (c *Candidate) decline(into *lane, shard string, revision uint64) {
	if c.restarts[shard].refused {
		c.unheard[shard] = true
	}
	c.gather(into, shard, bid{canvassedAt: revision, decline: true})
}

// gather lets no bid take the place of a last position, or the release would go without it. A notice that is left unanswered is repeated.
func (c *Candidate) gather(into *lane, shard string, b bid) {
	if _, unsent := c.toTell[shard]; !unsent {
		into.add(shard, b)
	}
}

// SendBids starts one call with the bids that have gathered in each lane, unless one is under way.
func (c *Candidate) SendBids(now mono.Instant) {
	c.send(now, &c.bids)
	c.send(now, &c.probed)
}

func (c *Candidate) send(now mono.Instant, l *lane) {
	if l.call != nil || l.empty() || c.calls.Incarnation() == 0 {
		return
	}
	l.sendAt = cmp.Or(l.sendAt, now.Add(bidGather))
	if len(c.canvassed) > 0 && !c.retired && !c.alarm.Due(now, l.sendAt) {
		return
	}
	request := &pb.BidRequest{Node: c.calls.Node(), Incarnation: uint64(c.calls.Incarnation())}
	all := make([]pb.BidRequest_Bid, min(l.len(), pb.MaxShards))
	request.Bids = make([]*pb.BidRequest_Bid, 0, len(all))
	purpose := calls.ToBid
	if l == &c.bids && len(c.toTell) > 0 {
		purpose, c.telling = calls.ToTellLast, true
	}
	for shard, b := range l.take {
		if b.last && c.lastWords[shard].waiting == nil {
			delete(c.toTell, shard)
		}
		next := &all[len(request.Bids)]
		next.Shard, next.CanvassedAt, next.Decline, next.Last = shard, b.canvassedAt, b.decline, b.last
		next.Unread, next.OwnsQuorum, next.CatchingUp = b.last && b.decline, b.reading.OwnsQuorum, b.catchingUp
		next.Position, next.Ordered, next.Following = b.reading.Position, b.reading.Ordered, b.reading.Following
		next.Unsure = b.reading.Unsure
		if b.reading.HasEpoch {
			next.Epoch = new(b.reading.Epoch)
		}
		if request.Bids = append(request.Bids, next); len(request.Bids) == len(all) {
			break
		}
	}
	l.call, l.sendAt = calls.NewOp(purpose, &pb.Call{Request: &pb.Call_Bid{Bid: request}}), 0
	c.calls.Start(now, l.call)
}

// BidsFinished takes a call of SendBids that has finished.
func (c *Candidate) BidsFinished(op *calls.Op) {
	if op == c.probed.call {
		c.probed.call = nil
	} else {
		c.bids.call, c.telling = nil, false
	}
}
