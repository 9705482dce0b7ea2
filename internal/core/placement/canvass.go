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
	spurned bool
	// Its bids stand while it rests, since some are catching up. Once one has caught up, it is hurried.
	lingers, hurried bool

	tries    uint8    // As in an auction. After too many it is canvassed by name.
	obstacle obstacle // Why its last canvass led to no invitation.

	room [3]bid // For the usual number of bids.

	ended       lease.Token         // That of the last lease, if it ended in this term.
	awaited     lease.NodeID        // Whom the obstacle is about.
	verdict     *succession.Verdict // The rule's, if that is the obstacle.
	foreign     *foreign
	concludedAt mono.Instant // When it first had all its answers.
	decliners   map[lease.NodeID]declineRun
	lastBids    *[]bid // Those of the last canvass that led to no invitation. They are shown, and a forced successor is chosen from them.
	// The queue that it is in, if it has no bids. A wait there that ends before until is an old one.
	in    *queue[wait]
	until mono.Instant
}

// A bid is one candidate's part in one canvass.
type bid struct {
	reading    succession.Reading
	unsure     uint64
	node       lease.NodeID
	stage      stage
	bidden     bool // It has made an offer.
	refreshing bool // It has answered, and has been asked again while another is waited for.
	catchingUp bool // It is short of the final position, and will answer again when it has got there.
	missedOnce bool // It has been invited again because it did not answer.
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

// positioned reports whether it has given a position. A node that keeps none cannot be behind, so nobody is waited for on its account.
func (b *bid) positioned() bool { return b.reading.Kind != succession.None }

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
		c.prefetchAuctions(c.scratch.shards)
		c.prefetchCandidates(c.scratch.shards)
		for _, v := range c.vacanciesOf(c.scratch.shards) {
			if v != nil && v.in == q && now >= v.until {
				v.in = nil
				next(now, v)
			}
		}
	}
}

func (c *Chooser) halted(v *vacancy) bool {
	return c.leaderState.Halted(c.leaderState.Shard(v.shard).Name) != ""
}

// gather starts the wait for a vacancy's other candidates, once it has one.
func (c *Chooser) gather(now mono.Instant, v *vacancy) {
	switch {
	case v.in == &c.gathering:
	case !c.halted(v) && c.hasOther(now, c.leaderState.Shard(v.shard)):
		v.waitIn(&c.gathering, now.Add(gatherTime))
	case c.asleep(v):
		c.sleep(now, v)
	}
}

// sleep is for a vacancy that has nobody to ask. It costs nothing until the shard changes, or a candidate is heard from.
func (c *Chooser) sleep(now mono.Instant, v *vacancy) {
	s := c.leaderState.Shard(v.shard)
	v.tries = 0
	if (c.leaderState.PinnedTo(s) != 0 || len(c.leaderState.PolicyOf(s).GetNeverZones()) > 0) && v.in != &c.paused.vacancies {
		v.waitIn(&c.paused.vacancies, now)
	}
	for _, candidate := range s.Candidates {
		if !candidate.Unfit && !c.barred(s, candidate.Node) {
			c.column(candidate.Node).missed = true
		}
	}
}

// wake takes a shard of a node that some vacancy has missed, and that is back.
func (c *Chooser) wake(now mono.Instant, _ *node, id lease.ShardID) {
	if c.dormant.all.has(id) {
		c.noteReturn(now, id)
	} else if v := c.vacancies.at(id); v != nil && len(v.bids) == 0 && c.asleep(v) {
		c.gather(now, v)
	}
}

// Bid takes a node's answers to canvasses, and its refusals of invitations.
func (c *Chooser) Bid(now mono.Instant, n *lease.Node, bids []*pb.BidRequest_Bid) {
	c.probes.window.answered(now, c.node(n.ID).probed)
	for batch := range slices.Chunk(bids, lease.Batch) {
		c.takeBids(now, n, batch)
	}
}

// noteKind takes the kind of position that a node has just given.
func (c *Chooser) noteKind(n *lease.Node, kind succession.Kind) {
	own := c.node(n.ID)
	if own.givesAs != n.Incarnation && kind != succession.None && !n.Positioned {
		c.leaderState.NotePositioned(n)
	}
	own.gives, own.givesAs, own.positioned = kind, n.Incarnation, kind != succession.None
	if kind == succession.Bare && c.classOf(n.ID) != givenUp {
		c.column(n.ID).class = unsettled
	}
}

// takeBids logs what the bids say before it goes on with any canvass, so that no choice is made without that.
func (c *Chooser) takeBids(now mono.Instant, n *lease.Node, bids []*pb.BidRequest_Bid) {
	names := make([]string, len(bids))
	for i, answer := range bids {
		names[i] = answer.Shard
	}
	c.dissolveFor(now, names, bids)
	ids, found := c.vacanciesNamed(names)
	c.prefetchCandidates(c.lastToBid(found, n.ID))
	for i, v := range found {
		c.takeNews(now, ids[i], v, n, bids[i])
	}
	c.logFor(n.ID)
	for i, v := range found {
		if b := v.bid(n.ID); b != nil && v.wants(b, bids[i]) {
			c.takeAnswer(now, v, b, bids[i])
		}
	}
}

// takeNews takes what any bid says of its node and its replica. The vacancy is nil if the shard has none.
func (c *Chooser) takeNews(now mono.Instant, id lease.ShardID, v *vacancy, n *lease.Node, answer *pb.BidRequest_Bid) {
	if id == 0 {
		return
	}
	s := c.leaderState.Shard(id)
	if !answer.Decline {
		c.noteKind(n, kindOf(answer))
	}
	c.takeSounding(now, id, n.ID, answer)
	switch {
	case c.fromHolder(s, n.ID, answer):
		c.takeReport(now, id, answer)
		return
	case v != nil:
		c.takeLateReport(now, v, n.ID, answer)
	default:
		c.noteRecovery(id, n.ID, answer)
	}
	switch {
	case predates(answer, s.LastToken()):
	case answer.Decline:
		c.takeDecline(now, id, n.ID)
	default:
		c.takeReading(now, id, n, c.readingOf(id, answer), answer.CanvassedAt)
	}
}

func (c *Chooser) takeAnswer(now mono.Instant, v *vacancy, b *bid, answer *pb.BidRequest_Bid) {
	c.answered(now, b)
	v.ignored = false
	v.hurried = v.hurried || b.catchingUp && !answer.CatchingUp
	b.refreshing, b.catchingUp = false, answer.CatchingUp
	if answer.Decline {
		v.noteDecline(now, b.node)
		c.enter(now, v, b, declined)
	} else {
		delete(v.decliners, b.node)
		c.noteRecovery(v.shard, b.node, answer)
		c.node(b.node).leadsAtOnce = !answer.Following
		c.node(b.node).tells = answer.Following
		b.bidden = true
		b.reading, b.unsure = c.readingOf(v.shard, answer), answer.Unsure
		c.enter(now, v, b, offered)
	}
	if answer.Decline || !v.has(asked) || c.leaderState.Gist(v.shard).Final || b.node == c.leaderState.Shard(v.shard).ForcedSuccessor() {
		c.canvass(now, v)
	}
}

// wants reports whether an answer is of use, and is not to an earlier vacancy. The shard may have been led and written to
// since that one, and a node that declined it may now be the furthest.
func (v *vacancy) wants(b *bid, answer *pb.BidRequest_Bid) bool {
	outdated := answer.CanvassedAt < v.since
	// A node that has positions must date them, so this one has none, and would say the same now.
	timeless := answer.CanvassedAt == 0 && answer.Position == 0 && !answer.Decline
	open := b.stage == asked || b.stage == unheard || (b.refreshing || b.catchingUp) && !b.mayAccept()
	return b.stage != out && (open || answer.Decline) && (!outdated || timeless)
}

// canvass asks the candidates who have not been asked, and invites the best once all have answered.
func (c *Chooser) canvass(now mono.Instant, v *vacancy) {
	s := c.leaderState.Shard(v.shard)
	for i := range v.bids {
		switch b := &v.bids[i]; {
		case !c.counts(now, v.shard, s.Candidate(b.node)):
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
	if b := c.bidOf(now, v, c.forcedSuccessor(now, v, s), asked); b != nil {
		if b.stage != asked { // Its position becomes the known one, so it is invited only once it has given that.
			c.enter(now, v, b, invited)
		}
		return
	}
	if len(v.bids) == 0 && c.tooSoonToAsk(now, v.shard, s) {
		v.obstacle = returning
		v.waitIn(&c.resting, now.Add(retryAfter))
		return
	}
	if len(v.bids) == 0 && c.auctionOff(now, v) {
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
		c.concludeEarly(now, v, s)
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
	lingered := v.lingers && v.in == &c.resting
	v.lingers, v.concludedAt = false, cmp.Or(v.concludedAt, now)
	all := c.ballotOf(now, v, v.bids, nil)
	verdict := all.Choose()
	c.trouble(v.shard).giveATurn(now, all.offers)
	best := pick(all.offers, verdict)
	v.obstacle, v.awaited = c.obstacleTo(now, v, all, verdict, best)
	if best == nil || v.obstacle == noObstacle && c.leaderState.Glance(now, best.node).Drained {
		v.spurned = true
	}
	if v.obstacle == noObstacle {
		c.enter(now, v, v.bid(best.node), invited)
		return
	}
	if v.obstacle == logging { // The answers stand, and are judged again when the shard's record has changed.
		v.waitIn(&c.resting, now.Add(retryAfter))
		return
	}
	v.ignored = !slices.ContainsFunc(v.bids, func(b bid) bool {
		return b.stage != unheard && b.stage != passedOver || c.node(b.node).positioned
	})
	v.lastBids, v.verdict = new(slices.Clone(v.bids)), new(verdict)
	if c.askAgain(now, v, best) {
		c.canvass(now, v)
		return
	}
	if v.lingers = slices.ContainsFunc(v.bids, bid.closingIn); !v.lingers {
		c.dismiss(v)
	}
	if !v.lingers || !lingered {
		v.waitIn(&c.resting, now.Add(retryAfter))
	}
}

// askTheRest asks the candidates that are not eligible, once it is known that replicas of the shard can lag.
func (c *Chooser) askTheRest(now mono.Instant, v *vacancy, s *lease.Shard) {
	if len(v.bids) == 0 || !c.canLag(v.shard) && c.leaderState.Declared(v.shard) == nil {
		return
	}
	for i := range s.Candidates {
		if c.counts(now, v.shard, &s.Candidates[i]) {
			c.bidOf(now, v, s.Candidates[i].Node, asked)
		}
	}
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
