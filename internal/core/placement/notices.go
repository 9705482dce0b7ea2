package placement

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
	"tenure/internal/core/succession"
)

const (
	// A notice names at most this many shards. Its accept is then a few milliseconds' work, and a node that
	// stands for a great many takes turns with the rest.
	maxNamed = 1024
	// When a live node has left this many notices of a shard unanswered, the canvass sees whether it can do without it.
	timesTold = 3

	// To go over a canvass costs as much as to look at so many lots of a roster. If repeats took most of each tick, the answers
	// that they ask for would wait unread, and be asked for again.
	lotsPerCanvass = 16

	nodesInBlock = 32
)

// A node is what the Chooser has to say to one, and expects of it.
type node struct {
	id       lease.NodeID
	invited  int32 // Its invitations, which count as load.
	standing nodeStanding
	queued   bool // For its turn.
	probing  bool // It is in the line of those that have probes.
	routed   bool // This leader knows the way to it...
	byName   bool // ...and that is no good for rosters.

	seenSilent  bool // At the last look that was taken for the count of risks.
	positioned  bool // Its last bid had a position.
	tells       bool // Of its promotions. Until it has made an offer, neither this nor the next is known.
	leadsAtOnce bool // It does not tell of its promotions, so a grant is all that can be known.

	gives   succession.Kind // That of its last bid that did not decline...
	givesAs uint64          // ...and the incarnation that made that.

	rosters []*roster
	offers  []*Offer // Those that are not closed.
	awaited int32    // Its bids that are asked or invited.
	bidding int32    // Its bids that are not out.

	// What it is to be told in its turn. The bid says what there is to ask about a shard, if anything still is.
	due     []lease.ShardID
	yield   []uint64
	probe   []string
	toProbe map[string]bool // The same shards, so that none is there twice.

	// The last notice that asked it something, the last that it answered, the last before its latest change of
	// session, and the last that is taken to have gone astray.
	asked, answered, reroutedAfter, strayed noticeID
	probed                                  noticeID // Its last in the probes' window.

	recheck, retell, wake walk
	drainAt               mono.Instant // When it may next be asked to drain.
	losses                losses
}

// A column has what is needed of a node for each shard of a failover. It is small, so that a whole fleet's stay in the cache.
type column struct {
	class     class
	missed    bool // Some shard sleeps for want of it.
	rosterDue bool // It has a turn coming.
	hadLots   bool // Since the log last gave it up.
	staleLots bool // Some of its lots may be of auctions that are over.
}

func (c *Chooser) column(id lease.NodeID) *column {
	for int(id) >= len(c.columns) {
		c.addNodes()
	}
	return &c.columns[id]
}

// A question is the asking of a bid that is awaited. It is due, or the window has its notice, or both.
type question struct {
	due          bool
	accepted     bool // The node has asked for the shard, and the log has yet to grant it.
	lost, retold uint8
	notice       *notice // The last one that asked it.
}

func (c *Chooser) node(id lease.NodeID) *node {
	for int(id) >= len(c.nodes)*nodesInBlock {
		c.addNodes()
	}
	return &c.nodes[uint32(id)/nodesInBlock][uint32(id)%nodesInBlock]
}

func (c *Chooser) addNodes() {
	block := make([]node, nodesInBlock)
	for i := range block {
		n := &block[i]
		n.id = lease.NodeID(len(c.nodes)*nodesInBlock + i)
		n.recheck = walk{node: n, visit: (*Chooser).recheck}
		n.retell = walk{node: n, visit: (*Chooser).retell}
		n.wake = walk{node: n, visit: (*Chooser).wake}
	}
	c.nodes = append(c.nodes, block)
	c.columns = append(c.columns, make([]column, nodesInBlock)...)
	c.lots = append(c.lots, make([]lotList, nodesInBlock)...)
}

// tell has the bid's question put to its node, in the node's next turn.
func (c *Chooser) tell(now mono.Instant, v *vacancy, b *bid) {
	if !b.due {
		b.due = true
		n := c.node(b.node)
		if n.due == nil {
			n.due = make([]lease.ShardID, 0, min(16+c.turns.len()/64, 128)) // The longer the line, the more will gather.
		}
		n.due = append(n.due, v.shard)
		c.awaitTurn(now, n)
	}
}

func (c *Chooser) awaitTurn(now mono.Instant, n *node) {
	if !n.queued {
		n.queued = true
		c.turns.push(n)
	}
}

// awaitProbeTurn is awaitTurn for questions about shards that are led. Any turn takes those along.
func (c *Chooser) awaitProbeTurn(n *node) {
	if !n.probing {
		n.probing = true
		c.probeTurns.push(n)
	}
}

// nextTurn takes from the two lines by turns, so that a vacancy does not wait for a whole fleet's probes, nor they for a storm's end.
func (c *Chooser) nextTurn() (n *node) {
	if c.probeNext = !c.probeNext; c.turns.len() == 0 || c.probeNext && c.probeTurnDue() {
		n = c.probeTurns.pop()
		n.probing = false
	} else {
		n = c.turns.pop()
		n.queued = false
	}
	return n
}

func (c *Chooser) probeTurnDue() bool { return c.probeTurns.len() > 0 && c.mayProbe() }

// hasLine reports whether some node is waiting to be asked about a vacancy.
func (c *Chooser) hasLine() bool { return c.turns.len()+c.rosters.line.len() > 0 }

// backlog leaves out the accepts of offers. Those are paced already, and each roster that they held up would make other offers wait.
func (c *Chooser) backlog() registry.Backlog {
	log := c.leaderState.Backlog()
	log.Weight = max(0, log.Weight-c.offers.inLog)
	return log
}

func (c *Chooser) giveTurns(now mono.Instant, send func(lease.NodeID, *pb.Notice)) {
	for budget := 2 * sliceSize; budget > 0 && (c.turns.len() > 0 || c.probeTurnDue()) && c.pace.allows(now) && c.window.hasRoom(c.backlog()); {
		n := c.nextTurn()
		budget -= 1 + min(len(n.due), maxNamed) + min(len(n.probe), maxNamed)
		if message := c.takeTurn(now, n); message != nil {
			c.spendPace(now, message)
			send(n.id, message)
		}
		if len(n.due)+len(n.yield) > 0 {
			c.awaitTurn(now, n)
		} else if len(n.probe) > 0 {
			c.awaitProbeTurn(n)
		}
	}
}

// takeTurn returns the node's next notice, or nil if there is nothing to send or nowhere to send it. In the
// last case the notice counts as lost, and takes no room.
func (c *Chooser) takeTurn(now mono.Instant, n *node) *pb.Notice {
	if len(n.due)+len(n.yield)+len(n.probe) == 0 {
		return nil
	}
	message := &pb.Notice{Yield: takeSome(&n.yield)}
	sent := &notice{id: c.window.nextID(), node: n.id, since: now, shards: takeSome(&n.due)}
	var catchingUp []string // A standby that is told of a vacancy may stop receiving, and would then never reach a final position.
	for i, v := range c.vacanciesOf(sent.shards) {
		b := v.bid(n.id)
		if b == nil || !b.due {
			continue
		}
		b.due = false
		if !b.awaited() {
			continue
		}
		b.notice = sent
		sent.open++
		switch toCome := len(sent.shards) - i; b.stage {
		case asked:
			if c.leaderState.Gist(v.shard).Final {
				catchingUp, message.Goals = append(catchingUp, v.name), append(message.Goals, c.goalOf(now, v))
				continue
			}
			message.Canvass = append(slices.Grow(message.Canvass, toCome), v.name)
		case invited:
			message.Invite = append(slices.Grow(message.Invite, toCome), v.name)
		}
	}
	message.Vacant = uint32(len(message.Canvass))
	asks := len(message.Canvass)+len(catchingUp)+len(message.Invite) > 0
	c.AddCanvass(message, c.takeProbes(now, n))
	message.Canvass = slices.Insert(message.Canvass, int(message.Vacant), catchingUp...)
	if asks || len(message.Canvass) > 0 {
		message.Revision = c.leaderState.Revision()
	}
	reachable := c.reachable(n.id)
	if reachable && c.leaderState.Live(now, c.leaderState.Node(n.id)) {
		sent.weight = weigh(message)
	}
	if asks {
		n.asked = sent.id
		c.window.add(sent)
	}
	if !reachable || !asks && len(message.Yield)+len(message.Canvass) == 0 {
		return nil
	}
	return message
}

// AddCanvass adds shards to a notice's canvass, and keeps those that are vacant first. A shard with a final position is not among those,
// since a standby that stopped receiving would never reach it.
func (c *Chooser) AddCanvass(message *pb.Notice, shards []string) {
	for _, shard := range shards {
		message.Canvass = append(message.Canvass, shard)
		if c.vacancies.count == 0 {
			continue
		}
		if id := c.leaderState.ShardNamed(shard); c.vacancies.at(id) != nil && !c.leaderState.Gist(id).Final {
			message.Canvass[len(message.Canvass)-1], message.Canvass[message.Vacant] = message.Canvass[message.Vacant], shard
			message.Vacant++
		}
	}
}

// answered notes that a bid's question has had its answer.
func (c *Chooser) answered(now mono.Instant, b *bid) {
	if b.notice != nil {
		n := c.node(b.node)
		n.answered = max(n.answered, b.notice.id)
		c.window.answered(now, b.notice.id)
	}
}

// takeSome takes from the front of a list as much as a notice may name.
func takeSome[T any](list *[]T) []T {
	count := min(len(*list), maxNamed)
	some := (*list)[:count:count]
	*list = (*list)[count:]
	if len(*list) == 0 {
		*list = nil
	}
	return some
}

// repeat asks again what overdue notices asked, and passes over a node that has ignored too many.
func (c *Chooser) repeat(now mono.Instant) {
	for budget := 4 * sliceSize; budget > 0; {
		sent, ok := c.window.takeOverdue(now)
		if !ok {
			return
		}
		switch budget--; {
		case sent.open == 0:
		case sent.roster != nil && c.flooded(now), c.awaitsOurLog(sent):
			c.window.extend(now, sent)
		case sent.roster != nil:
			budget -= len(sent.roster.lots)
			c.repeatRoster(now, sent)
		default:
			budget -= lotsPerCanvass * len(sent.shards)
			c.repeatNotice(now, sent)
		}
	}
}

// awaitsOurLog reports whether the node of a notice has answered, or will when its last accept is through. An acquire of another shard
// holds up no answer, and a node may always have one in the log.
func (c *Chooser) awaitsOurLog(sent *notice) bool {
	n := c.leaderState.Node(sent.node)
	takenUp := func(id lease.ShardID) bool {
		b := c.vacancies.at(id).bid(sent.node)
		return b != nil && b.accepted
	}
	return c.leaderState.Accepting(n) || c.leaderState.Acquiring(n) && slices.ContainsFunc(sent.shards, takenUp)
}

func (c *Chooser) repeatNotice(now mono.Instant, sent *notice) {
	for _, v := range c.vacanciesOf(sent.shards) {
		b := v.bid(sent.node)
		if b == nil || !b.awaited() || b.due || b.notice != sent {
			continue
		}
		b.lost++
		switch {
		case b.lost < timesTold:
			c.tell(now, v, b)
		case b.stage == invited:
			c.enter(now, v, b, passedOver)
		default:
			c.enter(now, v, b, unheard)
		}
		c.canvass(now, v)
	}
}

// A reroute is a node's change of session. The notices up to some one may have gone where it no longer listens.
type reroute struct {
	node *node
	upTo noticeID
}

// Rerouted has a node told again what it has not answered, since notices may have had no way to it, or one that it
// has left. But nodes also change sessions because we are slow, and then their answers are in our own queues. So
// nothing is taken for lost until those have been worked through.
func (c *Chooser) Rerouted(id lease.NodeID) {
	if n := c.node(id); n.asked > max(n.answered, n.reroutedAfter) {
		n.reroutedAfter = n.asked
		c.reroutes.push(reroute{n, n.asked})
	}
}

func (c *Chooser) followReroutes(now mono.Instant) {
	for c.reroutes.len() > 0 && !c.window.holdsUp(c.reroutes.first().upTo) {
		r := c.reroutes.pop()
		r.node.strayed = r.upTo
		if r.node.answered < r.upTo {
			c.retellRosters(now, r.node)
			if r.node.awaited > 0 {
				c.startWalk(&r.node.retell, len(c.leaderState.Node(r.node.id).Stands))
			}
		}
	}
}

// retell starts the wait for an answer again, so a node that keeps changing sessions gets it only so often.
func (c *Chooser) retell(now mono.Instant, n *node, id lease.ShardID) {
	v := c.vacancies.at(id)
	b := v.bid(n.id)
	if b == nil || b.due {
		return
	}
	if b.unansweredSince(n.strayed) && b.retold < timesTold {
		b.retold++
		c.tell(now, v, b)
	}
}

// unansweredSince reports whether the bid's question was last put in that notice or an earlier one, to no effect.
func (b *bid) unansweredSince(id noticeID) bool {
	return b.awaited() && !b.accepted && (b.notice == nil || b.notice.id <= id)
}
