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
	rested   bool         // Some canvass has led to no invitation.
	obstacle obstacle     // Why its last canvass led to no invitation.
	begunAt  mono.Instant // The present canvass. A decline may be as old as that.

	room [3]bid // For the usual number of bids. With them a vacancy is three cache lines.

	lastBids *[]bid // Those of the last canvass that led to no invitation. They are kept only to be shown.
	// The queue that it is in, if it has no bids. A wait there that ends before until is an old one.
	in    *queue[wait]
	until mono.Instant
}

// A bid is one candidate's part in one canvass.
type bid struct {
	position   uint64
	node       lease.NodeID
	stage      stage
	positioned bool // It has given a position. A node that keeps none cannot be behind, so nobody is waited for on its account.
	missedOnce bool // The canvass has been repeated because it did not answer.
	question
}

type stage uint8

const (
	out stage = iota
	asked
	offered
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

// gather starts the wait for a vacancy's other candidates, once it has one.
func (c *Chooser) gather(now mono.Instant, v *vacancy) {
	switch {
	case v.in == &c.gathering:
	case !c.office.Embargoed() && c.hasOther(now, c.office.Shard(v.shard)):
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
	for batch := range slices.Chunk(bids, lease.Batch) {
		reached = append(reached, c.takeBids(now, n, batch)...)
	}
	c.office.Reached(n, reached)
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
		if c.takeProbeAnswer(ids[i], n.ID, answer) {
			reached = append(reached, answer)
		}
		b := v.bid(n.ID)
		if b == nil || !v.wants(b, answer) {
			continue
		}
		c.answered(now, b)
		v.ignored = false
		if answer.Decline {
			c.enter(now, v, b, out)
		} else {
			b.position = answer.Position
			b.positioned = answer.CanvassedAt != 0
			c.node(n.ID).positioned = b.positioned
			c.enter(now, v, b, offered)
			if bound := c.office.Bound(v.shard); bound.Set && b.position > bound.Position {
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
	return (b.stage == asked || answer.Decline) && (!outdated || timeless)
}

// Permits takes a node's request for a vacant shard, and reports whether it may have it: it was invited, or
// nobody could be. A candidate that lives and never answers must not keep the shard from everybody, itself included.
func (c *Chooser) Permits(now mono.Instant, shard lease.ShardID, node lease.NodeID) bool {
	v := c.vacancies.at(shard)
	s := c.office.Shard(shard)
	if c.office.Draining(c.office.Node(node)) && s.FallsBackOn(node) && !c.lastResort(now, s) {
		return false
	}
	if b := v.bid(node); b.mayAccept() {
		c.answered(now, b)
		b.accepted = true
		return true
	}
	if s.LeftBy == node && v != nil && v.spurned && !v.has(offered) && !v.has(invited) {
		return true // It is never canvassed, so it has to ask.
	}
	if c.office.Bound(shard).Position > 0 {
		return false // Only a bid shows that a node is near enough.
	}
	// A fit candidate that asks while none is live is just coming back, and must not win by being the first.
	returns := s.Candidate(node) != nil && !s.Candidate(node).Unfit && !c.office.Node(node).Unconfirmed
	return v != nil && v.ignored || !c.hasOther(now, s) && !returns
}

// PermitsEach is Permits for the shards of an accept.
func (c *Chooser) PermitsEach(now mono.Instant, shards []lease.ShardID, node lease.NodeID) []bool {
	verdicts := make([]bool, len(shards))
	c.vacanciesOf(shards)
	for i, id := range shards {
		verdicts[i] = !c.office.PinnedElsewhere(c.office.Shard(id), node) && c.Permits(now, id, node)
	}
	return verdicts
}

// Invites reports whether an invitation that the node was sent for the shard still stands.
func (c *Chooser) Invites(shard lease.ShardID, node lease.NodeID) bool {
	return c.vacancies.at(shard).bid(node).mayAccept()
}

// canvass asks the candidates who have not been asked, and invites the best once all have answered.
func (c *Chooser) canvass(now mono.Instant, v *vacancy) {
	s := c.office.Shard(v.shard)
	for i := range v.bids {
		if b := &v.bids[i]; b.running() && !c.eligible(now, s, s.Candidate(b.node)) {
			c.enter(now, v, b, out)
		}
	}
	if v.has(invited) {
		return
	}
	if len(v.bids) == 0 {
		v.begunAt = now
	}
	// An operator's choice needs no canvass: the holder has finished its work for that very node, or the operator has
	// revoked it. A lease that ends in any other way takes its move with it.
	if b := c.bidOf(now, v, s, s.Candidate(s.Heir()), invited); b != nil && b.running() {
		c.enter(now, v, b, invited)
		return
	}
	if len(v.bids) == 0 && c.tooSoonToAsk(now, s) {
		v.obstacle = returning
		v.waitIn(&c.resting, now.Add(retryAfter))
		return
	}
	for i := range s.Candidates {
		c.bidOf(now, v, s, &s.Candidates[i], asked)
	}
	switch {
	case v.has(asked):
	case len(v.bids) > 0:
		c.conclude(now, v, s)
	default:
		c.sleep(now, v)
	}
}

// bidOf returns a candidate's bid. One that has none, and is eligible, is given one at the first stage.
func (c *Chooser) bidOf(now mono.Instant, v *vacancy, s *lease.Shard, candidate *lease.Candidate, first stage) *bid {
	if candidate == nil {
		return nil
	}
	b := v.bid(candidate.Node)
	if b == nil && !c.office.Embargoed() && c.eligible(now, s, candidate) {
		v.bids = append(v.bids, bid{node: candidate.Node})
		b = &v.bids[len(v.bids)-1]
		c.enter(now, v, b, first)
	}
	return b
}

// conclude ends a canvass in which nobody is left to answer, with an invitation or with a wait for the next.
func (c *Chooser) conclude(now mono.Instant, v *vacancy, s *lease.Shard) {
	t := c.trouble(v.shard)
	offers := c.offersFor(now, v, s, t)
	t.giveATurn(now, offers)
	best := choose(offers, c.office.Bound(v.shard))
	mayBeBehind := best != nil && v.bid(best.node).positioned
	switch {
	case len(offers) == 0:
		v.obstacle = noOffers
		v.ignored = !v.has(out)
		v.spurned = true
	case best == nil:
		v.obstacle = lagging
		v.spurned = true
	case mayBeBehind && c.awaitsRecovery(v.begunAt, s, t, offers):
		v.obstacle = recovering
	case mayBeBehind && c.awaitsReturn(now, s, offers):
		v.obstacle = returning
	case mayBeBehind && c.mayHaveLostAnswer(now, v, best):
		c.askAgain(now, v) // At once, since the canvass has taken long.
		return
	case mayBeBehind && v.firstAsking() && c.mayHaveStumbled(now, v, s, t, best):
	case now < t.by(best.node).pausedUntil():
		v.obstacle = pausing
	default:
		v.obstacle = noObstacle
		c.enter(now, v, v.bid(best.node), invited)
		return
	}
	v.rested, v.lastBids = true, new(slices.Clone(v.bids))
	c.dismiss(v)
	v.waitIn(&c.resting, now.Add(retryAfter))
}

// mayHaveLostAnswer reports whether a live candidate that may be better than the best has failed to answer, for the first time in
// this canvass. A node has one bid or accept open at a time, so one that a relay has lost silences it for longer than it is waited for.
func (c *Chooser) mayHaveLostAnswer(now mono.Instant, v *vacancy, best *offer) bool {
	return slices.ContainsFunc(v.bids, func(b bid) bool {
		better := b.position > best.position || b.position == best.position && best.failures > 0
		return !b.missedOnce && (b.stage == unheard || b.stage == passedOver && better) && c.office.Live(now, c.office.Node(b.node))
	})
}

// askAgain repeats a canvass. Each candidate can be the cause of that only once, so the canvass ends.
func (c *Chooser) askAgain(now mono.Instant, v *vacancy) {
	v.begunAt = now
	for i := range v.bids {
		b := &v.bids[i]
		b.missedOnce = b.missedOnce || b.stage == unheard || b.stage == passedOver
		c.enter(now, v, b, asked)
	}
	c.canvass(now, v)
}

// firstAsking reports whether the candidates have been asked only once since the shard fell vacant.
func (v *vacancy) firstAsking() bool {
	return !v.rested && !slices.ContainsFunc(v.bids, func(b bid) bool { return b.missedOnce })
}

// mayHaveStumbled reports whether a standby that is not known to be ill has declined, as it does if one look at its position fails or is slow.
func (c *Chooser) mayHaveStumbled(now mono.Instant, v *vacancy, s *lease.Shard, t *trouble, best *offer) bool {
	return !best.tookLastWrites(s) && slices.ContainsFunc(v.bids, func(b bid) bool {
		return b.stage == out && !b.positioned && b.node != s.LastHolder && t.by(b.node).count == 0 && c.eligible(now, s, s.Candidate(b.node))
	})
}

// offersFor returns what the rule of choice needs to know of each bid that stands. That is good until the next call.
func (c *Chooser) offersFor(now mono.Instant, v *vacancy, s *lease.Shard, t *trouble) []offer {
	c.scratch.offers = c.scratch.offers[:0]
	for i := range v.bids {
		b := &v.bids[i]
		if b.stage != offered {
			continue
		}
		n, failed := c.office.Glance(now, b.node), t.by(b.node)
		o := offer{
			node: b.node, position: b.position, failures: failed.count, heldLast: b.node == s.LastHolder && s.Ending != lease.Lost,
			priority: s.Candidate(b.node).Priority, load: int(n.Held + c.node(b.node).invited),
			favour: c.favour(v.shard, b.node),
		}
		switch {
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

func (c *Chooser) eligible(now mono.Instant, s *lease.Shard, candidate *lease.Candidate) bool {
	if candidate == nil || candidate.Unfit || s.Retired || c.office.PinnedElsewhere(s, candidate.Node) {
		return false
	}
	n := c.office.Glance(now, candidate.Node)
	return n.Live && (!n.Drained || c.lastResort(now, s))
}

// lastResort reports whether a shard may go to a drained node that stands for it or has left it: it is vacant, and no other can take it or has been willing to.
// Its holder may have yielded to a node that then died, declined or was drained, and a drain must not leave it unled.
func (c *Chooser) lastResort(now mono.Instant, s *lease.Shard) bool {
	if s.Token != 0 {
		return false
	}
	if v := c.vacancies.at(c.office.ShardNamed(s.Name)); v != nil && v.spurned {
		return true
	}
	return c.takers(now, s) == 0
}

// takers counts the candidates that are live, fit and not drained.
func (c *Chooser) takers(now mono.Instant, s *lease.Shard) (count int) {
	for _, candidate := range s.Candidates {
		if n := c.office.Glance(now, candidate.Node); !candidate.Unfit && !n.Drained && n.Live && !c.office.PinnedElsewhere(s, candidate.Node) {
			count++
		}
	}
	return count
}

// hasOther reports whether any node but the holder could be given the shard.
func (c *Chooser) hasOther(now mono.Instant, s *lease.Shard) bool {
	for i := range s.Candidates {
		if s.Candidates[i].Node != s.Holder && c.eligible(now, s, &s.Candidates[i]) {
			return true
		}
	}
	return false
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
