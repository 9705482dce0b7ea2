package placement

import (
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

const (
	// A shard's first candidate waits this long for the others, or it would win by starting first.
	gatherTime = 150 * time.Millisecond
	// A canvass that nobody has won is begun again after this long, and the gathering.
	retryAfter = 250 * time.Millisecond
)

// A vacancy sleeps until it has a candidate who could be given it, then gathers the others, and then has
// bids. At most one of those is invited. If none is, it rests and begins again.
type vacancy struct {
	name  string
	bids  []bid
	since uint64 // A revision by which the last holder had gone.
	shard lease.ShardID
	// Its last canvass came to nothing because every candidate ignored it, and none has answered since.
	ignored bool
	// Some canvass of it has come to nothing, or a candidate has had its tries, so its drained candidates are asked too.
	spurned  bool
	obstacle obstacle // Why its last canvass led to no invitation.

	room [3]bid // For the usual number of bids.

	lastHolder string // The table forgets that at the grant.

	ended     lease.Token  // That of the last lease, if it ended in this term.
	awaited   lease.NodeID // Whom the obstacle is about.
	decliners map[lease.NodeID]declineRun
	lastBids  *[]bid // Those of the last canvass that led to no invitation. They are kept only to be shown.
	// The queue that it is in, if it has no bids. A wait there that ends before until is an old one.
	in    *queue[wait]
	until mono.Instant
}

// A bid is one candidate's part in one canvass.
type bid struct {
	position   uint64
	parted     uint64 // If it is doubted, up to where it is known to have the shard's history.
	node       lease.NodeID
	stage      stage
	bidden     bool // It has made an offer. An heir is invited without one.
	doubted    bool // Its position may be in a history that was given up...
	sure       bool // ...but is seen not to be...
	disputed   bool // ...or it cannot be chosen...
	abandoned  bool // ...and one that is behind it can.
	refreshing bool // It has answered, and has been asked again while another is waited for.
	positioned bool // It has given a position. A node that keeps none cannot be behind, so nobody is waited for on its account.
	missedOnce bool // It has been invited again because it did not answer.

	hasEveryWrite bool // It has reached the position at which the last holder stopped.
	reachedFloor  bool // The shard was given up by plan, and it has all that the holder is known to have had.
	question
}

type stage uint8

const (
	out stage = iota // It has no say at present.
	asked
	offered
	declined
	invited
	unheard    // It was asked and did not answer.
	passedOver // It was invited and did not answer. If it does after all, it is still the best.
)

func (b *bid) mayAccept() bool { return b != nil && (b.stage == invited || b.stage == passedOver) }

func (b *bid) awaited() bool { return b.stage == asked || b.stage == invited }
func (b *bid) running() bool { return b.awaited() || b.stage == offered }

func (v *vacancy) bid(n lease.NodeID) *bid {
	for i := 0; v != nil && i < len(v.bids); i++ {
		if v.bids[i].node == n {
			return &v.bids[i]
		}
	}
	return nil
}

func (v *vacancy) has(s stage) bool {
	for i := range v.bids {
		if v.bids[i].stage == s {
			return true
		}
	}
	return false
}

func (v *vacancy) waitIn(q *queue[wait], until mono.Instant) {
	v.in = q
	v.until = until
	q.push(wait{v.shard, until})
}

// endWaits goes on with some of the vacancies whose wait in a queue is over.
func (c *Chooser) endWaits(now mono.Instant, q *queue[wait], next func(mono.Instant, *vacancy)) {
	for budget := sliceSize; budget > 0 && q.len() > 0 && now >= q.first().until; budget -= lease.Batch {
		c.scratch.shards = slices.AppendSeq(c.scratch.shards[:0], due(q, now, lease.Batch))
		c.prefetchCandidates(c.scratch.shards)
		for _, v := range c.vacanciesOf(c.scratch.shards) {
			if v != nil && v.in == q && now >= v.until {
				v.in = nil
				next(now, v)
			}
		}
	}
}

func (c *Chooser) halted(v *vacancy) bool { return c.office.Halted(c.office.Shard(v.shard).Name) != "" }

// gather starts the wait for a vacancy's other candidates, once it has one.
func (c *Chooser) gather(now mono.Instant, v *vacancy) {
	switch {
	case v.in == &c.gathering:
	case !c.halted(v) && c.hasOther(now, c.office.Shard(v.shard)):
		v.waitIn(&c.gathering, now.Add(gatherTime))
	case c.asleep(v):
		c.sleep(now, v)
	}
}

// sleep is for a vacancy that has nobody to ask. It costs nothing until the shard changes, or a candidate is heard from.
func (c *Chooser) sleep(now mono.Instant, v *vacancy) {
	s := c.office.Shard(v.shard)
	if c.office.PinnedTo(s) != 0 && v.in != &c.paused.vacancies {
		v.waitIn(&c.paused.vacancies, now)
	}
	for _, candidate := range s.Candidates {
		if !candidate.Unfit && !c.office.PinnedElsewhere(s, candidate.Node) {
			c.node(candidate.Node).missed = true
		}
	}
}

// wake takes a shard of a node that some vacancy has missed, and that is back.
func (c *Chooser) wake(now mono.Instant, _ *node, id lease.ShardID) {
	if v := c.vacancies.at(id); v != nil && len(v.bids) == 0 && c.asleep(v) {
		c.gather(now, v)
	}
}

// Bid takes a node's answers to canvasses, and its refusals of invitations.
func (c *Chooser) Bid(now mono.Instant, n *lease.Node, bids []*pb.BidRequest_Bid) {
	var reached []*pb.BidRequest_Bid
	was := c.node(n.ID).positionedAs
	for batch := range slices.Chunk(bids, lease.Batch) {
		reached = append(reached, c.takeBids(now, n, batch)...)
	}
	c.office.Reached(n, reached)
	if own := c.node(n.ID); own.positionedAs == n.Incarnation && own.positionedAs != was && !n.Positioned {
		c.learned.Positioned = append(c.learned.Positioned, n.Name)
	}
	c.logLearned()
}

// takeBids returns those that may raise a known position.
func (c *Chooser) takeBids(now mono.Instant, n *lease.Node, bids []*pb.BidRequest_Bid) (reached []*pb.BidRequest_Bid) {
	names := make([]string, len(bids))
	for i, answer := range bids {
		names[i] = answer.Shard
	}
	ids, found := c.vacanciesNamed(names)
	c.prefetchCandidates(c.lastToBid(found, n.ID))
	for i, v := range found {
		answer := bids[i]
		c.takeSounding(now, ids[i], n.ID, answer)
		isLast := c.takeReport(now, ids[i], v, n.ID, answer)
		if v == nil {
			c.node(n.ID).takePoll(answer)
			c.noteRecovery(ids[i], n.ID, answer)
			c.takeEvidence(now, ids[i], n.ID, answer)
		}
		if c.takeProbeAnswer(now, ids[i], n.ID, answer) || isLast {
			reached = append(reached, answer)
		}
		b := v.bid(n.ID)
		if b == nil || !v.wants(b, answer) {
			continue
		}
		c.answered(now, b)
		v.ignored = false
		b.refreshing = false
		if answer.Decline {
			v.noteDecline(now, n.ID)
			c.enter(now, v, b, declined)
		} else {
			delete(v.decliners, n.ID)
			c.noteRecovery(v.shard, n.ID, answer)
			c.node(n.ID).leadsAtOnce = !answer.Following
			c.node(n.ID).tells = answer.Following
			b.bidden = true
			b.position = answer.Position
			b.positioned = answer.CanvassedAt != 0
			c.node(n.ID).positioned = b.positioned
			if b.positioned {
				c.node(n.ID).positionedAs = n.Incarnation
			}
			c.enter(now, v, b, offered)
			if bound := c.office.Bound(v.shard); bound.Set && b.position > bound.Position && !c.sidelined(v, n.ID) {
				reached = append(reached, answer)
			}
		}
		if answer.Decline || !v.has(asked) {
			c.canvass(now, v)
		}
	}
	return reached
}

// wants reports whether an answer is of use, and is not to an earlier vacancy. The shard may have been led and written to
// since that one, and a node that declined it may now be the furthest.
func (v *vacancy) wants(b *bid, answer *pb.BidRequest_Bid) bool {
	outdated := answer.CanvassedAt < v.since
	// A node that has positions must date them, so this one has none, and would say the same now. Clients of e249da6 bid so.
	timeless := answer.CanvassedAt == 0 && answer.Position == 0 && !answer.Decline
	open := b.stage == asked || b.stage == unheard || b.refreshing && !b.mayAccept()
	return b.stage != out && (open || answer.Decline) && (!outdated || timeless)
}

// canvass asks the candidates who have not been asked, and invites the best once all have answered.
func (c *Chooser) canvass(now mono.Instant, v *vacancy) {
	s := c.office.Shard(v.shard)
	for i := range v.bids {
		switch b := &v.bids[i]; {
		case !c.hasSay(now, s, s.Candidate(b.node)):
			c.enter(now, v, b, out)
		case !b.mayAccept(), c.stillBest(now, v, s, b):
		case b.bidden:
			c.enter(now, v, b, offered)
		default:
			c.enter(now, v, b, out)
		}
	}
	if v.has(invited) {
		return
	}
	if b := c.bidOf(now, v, c.heir(now, v, s), invited); b != nil {
		c.enter(now, v, b, invited)
		return
	}
	if len(v.bids) == 0 && c.tooSoonToAsk(now, v, s) {
		v.obstacle = returning
		v.waitIn(&c.resting, now.Add(retryAfter))
		return
	}
	for i := range s.Candidates {
		if c.Eligible(now, s, &s.Candidates[i]) {
			c.bidOf(now, v, s.Candidates[i].Node, asked)
		}
	}
	c.askTheRest(now, v, s)
	switch {
	case v.has(asked):
	case len(v.bids) > 0:
		c.conclude(now, v, s)
	default:
		c.sleep(now, v)
	}
}

// bidOf returns a node's bid, or nil for no node and for a shard that is halted. One that has had no say so far begins at the first stage.
func (c *Chooser) bidOf(now mono.Instant, v *vacancy, node lease.NodeID, first stage) *bid {
	if node == 0 || c.halted(v) {
		return nil
	}
	b := v.bid(node)
	if b == nil {
		v.bids = append(v.bids, bid{node: node})
		b = &v.bids[len(v.bids)-1]
	}
	if b.stage == out {
		*b = bid{node: node, question: b.question}
		c.enter(now, v, b, first)
	}
	return b
}

// conclude takes a canvass in which nobody is left to answer. It ends with an invitation, with more questions, or with a wait for the next.
func (c *Chooser) conclude(now mono.Instant, v *vacancy, s *lease.Shard) {
	t := c.trouble(v.shard)
	c.judgeDoubts(now, v)
	offers := c.offersFor(now, v, s, t)
	t.giveATurn(now, offers)
	best := choose(offers, c.office.Bound(v.shard))
	v.obstacle, v.awaited = c.obstacleTo(now, v, offers, best)
	if best == nil || v.obstacle == noObstacle && c.office.Glance(now, best.node).Drained {
		v.spurned = true
	}
	if v.obstacle == noObstacle {
		c.enter(now, v, v.bid(best.node), invited)
		return
	}
	v.ignored = !slices.ContainsFunc(v.bids, func(b bid) bool {
		return b.stage != unheard && b.stage != passedOver || c.node(b.node).positioned
	})
	if c.askAgain(now, v, best) {
		c.canvass(now, v)
		return
	}
	v.lastBids = new(slices.Clone(v.bids))
	c.dismiss(v)
	v.waitIn(&c.resting, now.Add(retryAfter))
}

// askTheRest asks the candidates that are not eligible, once it is known that replicas of the shard can lag.
func (c *Chooser) askTheRest(now mono.Instant, v *vacancy, s *lease.Shard) {
	if len(v.bids) == 0 || !c.canLag(s) {
		return
	}
	for i := range s.Candidates {
		if c.hasSay(now, s, &s.Candidates[i]) {
			c.bidOf(now, v, s.Candidates[i].Node, asked)
		}
	}
}

// offersFor returns what the rule of choice needs to know of each bid that stands. That is good until the next call.
func (c *Chooser) offersFor(now mono.Instant, v *vacancy, s *lease.Shard, t *trouble) []offer {
	c.scratch.offers = c.scratch.offers[:0]
	floor := c.requiredPosition(now, v)
	for i := range v.bids {
		b := &v.bids[i]
		if b.stage != offered || b.disputed {
			continue
		}
		n, failed := c.office.Glance(now, b.node), t.by(b.node)
		o := offer{
			node: b.node, position: b.position, failures: failed.count, heldLast: b.node == s.LastHolder && s.Ending != lease.Lost,
			priority: s.Candidate(b.node).Priority, load: int(n.Held + c.node(b.node).invited),
			favour: c.favour(v.shard, b.node), excluded: c.office.PinnedElsewhere(s, b.node), short: b.positioned && b.position < floor,
		}
		switch {
		case b.node == s.Successor && !n.Drained:
			o.standing = named
		case failed.spent():
			o.standing = spent
		case n.Drained:
			o.standing = drained
		case o.heldLast && s.Ending == lease.Ousted:
			o.standing = ousted
		}
		c.scratch.offers = append(c.scratch.offers, o)
	}
	return c.scratch.offers
}

// recheck stops a canvass from waiting for a node that has fallen silent, or has been drained.
func (c *Chooser) recheck(now mono.Instant, n *node, id lease.ShardID) {
	if v := c.vacancies.at(id); v.bid(n.id) != nil {
		c.canvass(now, v)
	}
}

// enter is the only way in which a bid changes its stage.
func (c *Chooser) enter(now mono.Instant, v *vacancy, b *bid, next stage) {
	if b.stage == next {
		return
	}
	n := c.node(b.node)
	n.count(b, -1)
	b.stage = next
	b.question = question{due: b.due}
	n.count(b, +1)
	if b.awaited() {
		c.tell(now, v, b)
	}
}

func (n *node) count(b *bid, by int32) {
	if b.awaited() {
		n.awaited += by
	}
	if b.awaited() && b.notice != nil {
		b.notice.open += by
	}
	if b.stage != out {
		n.bidding += by
	}
	if b.stage == invited {
		n.invited += by
	}
	if n.awaited < 0 {
		panic(fmt.Sprintf("a bid of node %d leaves stage %d, and %d are awaited", b.node, b.stage, n.awaited))
	}
}

// dismiss ends a vacancy's canvass.
func (c *Chooser) dismiss(v *vacancy) {
	for i := range v.bids {
		if b := &v.bids[i]; b.awaited() {
			c.node(b.node).count(b, -1)
		}
	}
	v.bids = v.room[:0]
}
