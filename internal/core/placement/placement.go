// Package placement chooses who should get a vacant shard, and asks holders to yield for a move or a
// drain.
//
// When a shard falls vacant, the leader canvasses its live candidates for their positions, and invites
// the best (canvass.go). The invitation carries no token: the node answers with an accept or an acquire, or
// the invitation passes on. A plain vacancy takes a shorter way, as an auction (auctions.go).
//
// Package succession has the rule that says which offers may win (choice.go). What it goes by is gathered while the shard is led
// (reports.go, probes.go, quorums.go), and an operator is told in advance where it would wait (risks.go, standbys.go). The choice is put off while
// a candidate that may be further has not answered (waiting.go) or is coming back (returning.go), and failures are paced (failures.go).
// Who may have a shard at all is asked again when the node accepts (eligible.go).
//
// A message costs far more than a shard's place in one, so it is nodes that queue, and not shards. In its turn
// a node is told all that has gathered for it (notices.go), and turns are given out as fast as earlier
// notices are answered (window.go). More vacancies therefore make longer notices, which are cheaper for each
// shard, and never a longer wait for an answer.
//
// Nothing here can make two holders, and only what keeps a laggard out is logged, so a new leader starts again. No call
// does work that grows with the table. Every instant is a reading of the lease.Clock.
package placement

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

const (
	// A notice may be lost, so what it asked is asked again if it has gone unanswered for this long.
	repeatEvery = 400 * time.Millisecond

	// One call looks at about this many shards for each kind of chore, which is under a millisecond's work.
	// The rest wait for the next.
	sliceSize = 2048
	// So many shards that need nothing can be skipped for the price of one that does.
	skipsPerStep = 32
	// A tick looks at this many nodes, so each of 4,000 is looked at every 40 ms.
	nodesPerTick = 512
)

// A Chooser fills vacancies during one leader's term. Once it has surveyed the table, a shard has a vacancy or an open
// auction, or is dormant, just if it has candidates and no holder.
type Chooser struct {
	leaderState *registry.LeaderState
	// Whether a notice for the node has anywhere to go.
	reachable func(lease.NodeID) bool
	unseen    lease.ShardID // The shards up to this one were there at the election, and have yet to be surveyed.
	history   uint64        // The table's first revision, when that survey began.
	thin      bool          // The table then kept thin records.

	vacancies byShard[vacancy]
	dormant   dormant
	auctions  auctions
	rosters   rosters
	offers    offers
	// A vacancy that has no bids, and does not sleep, is in one of these: its last canvass has come to nothing, or it is about to ask.
	resting, gathering queue[wait]
	paused             paused
	scratch            scratch

	nodes    [][]node     // By NodeID, in blocks.
	columns  []column     // Likewise, and as many.
	lots     []lotList    // Likewise: those that no roster has named.
	lastSeen int          // The node at which the last tick stopped.
	turns    queue[*node] // For questions by name, and requests to yield.
	window   window
	pace     pace
	reroutes queue[reroute]
	walks    queue[*walk]
	meter    meter

	probeTurns queue[*node]
	probeNext  bool // That line has the next turn.

	moving map[lease.ShardID]bool // The shards that are in moves.
	moves  queue[wait]

	handovers handovers

	respites   map[lease.ShardID]respite
	reports    sparse[report]
	soundings  sparse[sounding]
	troubles   troubles
	offered    map[lease.ShardID]succession.Position // By each holder that tells of its promotions, until it is known to lead.
	probes     probes
	wishes     map[lease.ShardID]*wish
	orders     queue[*order] // Those of the wishes, oldest first.
	inquiries  map[lease.ShardID]*inquiry
	risks      risks
	promotions promotions
	news       *wire.Reported // Empty between calls.
}

// A wait is a shard's place in a queue.
type wait struct {
	shard lease.ShardID
	until mono.Instant
}

// New returns a Chooser that will find the table's vacancies, moves and bounds over its first few calls.
func New(now mono.Instant, leaderState *registry.LeaderState, reachable func(lease.NodeID) bool) *Chooser {
	c := &Chooser{
		leaderState: leaderState, reachable: reachable, unseen: leaderState.LastShard(), history: leaderState.FirstRevision(), thin: leaderState.KeepsThinRecords(), meter: meter{keptUpAt: now},
		moving: map[lease.ShardID]bool{}, respites: map[lease.ShardID]respite{},
		troubles: troubles{of: map[lease.ShardID]*trouble{}, restless: map[lease.ShardID]bool{}},
		wishes:   map[lease.ShardID]*wish{}, inquiries: map[lease.ShardID]*inquiry{}, news: &wire.Reported{},
		offered:    map[lease.ShardID]succession.Position{},
		promotions: promotions{since: map[lease.ShardID]mono.Instant{}, overdue: map[lease.ShardID]bool{}},
	}
	leaderState.History().SkipUnexplained()
	for _, n := range leaderState.Nodes() {
		if n.Positioned {
			c.node(n.ID).positioned = true
		}
	}
	return c
}

// Changed takes note of applied commands.
func (c *Chooser) Changed(now mono.Instant, changes registry.Changes) {
	c.explainGrants(now)
	c.risks.note(&changes)
	c.paused.note(now, changes)
	c.noteTerms(changes.Policies != nil)
	for _, page := range changes.Pages { // Its node may have left a shard, and the end of that auction would not find it.
		if n := c.leaderState.NodeNamed(page.Node); n != nil {
			c.column(n.ID).staleLots = true
		}
	}
	for _, record := range changes.Nodes {
		if n := c.leaderState.NodeNamed(record.Name); n != nil {
			c.noteStanding(now, n)
		}
	}
	for _, id := range changes.Unconfirmed {
		c.dropBids(now, id)
		c.noteRestart(id)
	}
	for _, id := range changes.Restarted {
		c.dropAllBids(now, id)
	}
	for batch := range slices.Chunk(changes.Touched, lease.Batch) {
		c.prefetchTouched(batch)
		for _, touch := range batch {
			if !c.auctions.present.has(touch.Shard) && touch.Ended != 0 {
				c.prepareLate(now, touch)
			}
			if !c.auctions.present.has(touch.Shard) || !c.followAuction(now, touch) {
				c.review(now, touch.Shard, touch.Ended != 0, touch.Ended)
			}
		}
	}
}

// review catches up with a change to a shard. One that has just lost its holder has its candidates
// already, and need not gather them. The token that has ended is zero if that was before this term.
func (c *Chooser) review(now mono.Instant, id lease.ShardID, vacated bool, ended lease.Token) {
	s := c.leaderState.Shard(id)
	if c.leaveDormancy(id) && (!vacant(s) || vacated) {
		c.addVacancy(id, 0) // It is filled below.
	}
	if vacated {
		delete(c.promotions.overdue, id)
	}
	if vacated && vacant(s) {
		c.noteEnding(now, id, ended)
	}
	c.noteReign(now, id)
	c.noteProbesSoon(now, id)
	if vacated && ended == 0 {
		c.notePromotion(now, id, false)
	}
	if v := c.vacancies.at(id); v != nil && (!vacant(s) || vacated) {
		c.noteOffer(id, v.bid(s.Holder))
		c.dismiss(v)
		c.vacancies.remove(id)
		if s.Token != 0 {
			c.meter.filled++
			c.noteFilled(now, v)
			c.notePromotion(now, id, true)
		}
	}
	if s.Token == 0 && len(s.Candidates) == 0 {
		delete(c.respites, id) // Its id may be given to another shard.
		delete(c.inquiries, id)
	}
	if !vacant(s) {
		c.forgetEarlierLeases(id, s.Token)
		c.noteMove(now, id)
		return
	}
	v := c.vacancies.at(id)
	if v == nil && c.makeDormant(now, id, s) {
		return
	}
	if v == nil {
		v = c.addVacancy(id, c.leaderState.Revision())
		v.ended = ended
		c.noteRelease(now, v)
	}
	v.ignored = false // It may have a new candidate.
	if vacated || len(v.bids) > 0 {
		c.canvass(now, v)
	} else {
		c.gather(now, v)
	}
}

func (c *Chooser) addVacancy(id lease.ShardID, since uint64) *vacancy {
	v := &vacancy{name: c.leaderState.Shard(id).Name, shard: id, since: since}
	v.bids = v.room[:0]
	v.spurned = slices.ContainsFunc(c.trouble(id).all(), failures.spent)
	c.vacancies.add(id, v)
	return v
}

func (c *Chooser) forgetEarlierLeases(id lease.ShardID, token lease.Token) {
	if c.reports.at(id).token != token {
		c.reports.remove(id)
	}
	if found := c.soundings.at(id); found.token != token || found.target != c.leaderState.Shard(id).Successor {
		c.soundings.remove(id)
	}
}

func vacant(s *lease.Shard) bool { return s.Vacant() }

// Tick looks for what no event announces: notices that are lost, and nodes that have fallen silent or come back.
func (c *Chooser) Tick(now mono.Instant) {
	if first := c.leaderState.FirstRevision(); first != c.history { // Every quorum needs a fresh reading.
		c.history, c.unseen = first, c.leaderState.LastShard()
	}
	if thin := c.leaderState.KeepsThinRecords(); thin != c.thin { // An upgrade changes no shard, and yet holders must be read.
		c.thin, c.unseen = thin, c.leaderState.LastShard()
	}
	c.noteTerms(false)
	c.window.expire(now, c.leaderState.Backlog())
	c.expireProbes(now)
	c.followOffers(now)
	c.auctions.tidy()
	c.remeasure(now) // The chores below give turns at nearly every tick, which would leave it no idle time.
	c.repeat(now)
	c.rouseDozing(now)
	c.repeatMoves(now)
	c.followHandovers(now)
	c.repeatProbes(now)
	c.reviewTroubles(now)
	c.watchNodes(now)
	c.dropOrders(now)
	c.followPromotions(now)
	if c.auctions.count < sliceSize { // The count would be out of date at once, and a failover needs the time.
		c.countRisks(now)
	}
}

// TakeNotices hands over the notices for which the window has room.
func (c *Chooser) TakeNotices(now mono.Instant, send func(lease.NodeID, *pb.Notice)) {
	c.survey(now)
	c.resume(now)
	c.endWaits(now, &c.resting, c.endRest)
	c.endWaits(now, &c.gathering, c.canvass)
	c.followReroutes(now)
	c.continueWalks(now)
	c.rouseDue(now)
	c.prepareAhead(now)
	c.shed(now)
	c.admitEarly()
	c.giveRosters(now, send)
	c.giveTurns(now, send)
	if !c.hasLine() {
		c.meter.keptUp(now)
	} else {
		c.meter.behindAt = now
	}
}

// survey reviews the next few of the shards that were there before this leader.
func (c *Chooser) survey(now mono.Instant) {
	for budget := sliceSize * skipsPerStep; budget > 0 && c.unseen > 0; budget-- {
		id := c.unseen
		c.unseen--
		switch s, v := c.leaderState.Shard(id), c.vacancies.at(id); {
		case v != nil, c.dormant.all.has(id), vacant(s) && c.auctions.at(id) != nil:
		case s.Token != 0 && s.Successor == 0 && c.leaderState.Uneventful(id):
		case vacant(s), s.Successor != 0, c.leaderState.MaxLag(id) != nil, c.leaderState.Gist(id).Kind == succession.Bare:
			c.review(now, id, true, 0)
			budget -= skipsPerStep
		default:
			c.probes.stale.add(id)
			c.probes.toVisit = len(c.leaderState.Nodes())
		}
	}
}

func (c *Chooser) watchNodes(now mono.Instant) {
	all := c.leaderState.Nodes()
	for range min(nodesPerTick, len(all)) {
		c.lastSeen = (c.lastSeen + 1) % len(all)
		record := all[c.lastSeen]
		n := c.node(record.ID)
		if n.awaited > 0 && !c.leaderState.Live(now, record) {
			c.startWalk(&n.recheck, len(record.Stands))
		}
		c.classify(now, n)
		c.noteLife(n, c.leaderState.Glance(now, n.id).Live)
		c.watchLots(now, n, record)
		if record.Drained && now >= n.drainAt {
			c.askToDrain(now, record)
		}
	}
}

// A walk does something for each of a node's candidacies, a slice at a time. It goes from the last
// to the first, because when one is removed the last takes its place.
type walk struct {
	node   *node
	visit  func(*Chooser, mono.Instant, *node, lease.ShardID)
	left   int
	queued bool
}

// startWalk begins a walk over so many shards, unless it is under way.
func (c *Chooser) startWalk(w *walk, shards int) {
	if !w.queued {
		w.queued = true
		w.left = shards
		c.walks.push(w)
	}
}

func (c *Chooser) continueWalks(now mono.Instant) {
	for budget := sliceSize; budget > 0 && c.walks.len() > 0; budget-- {
		w := c.walks.pop()
		shards := c.leaderState.Node(w.node.id).Stands
		w.left = min(w.left, len(shards))
		c.vacanciesOf(shards[max(0, w.left-budget):w.left])
		for ; w.left > 0 && budget > 0; budget-- {
			w.left--
			w.visit(c, now, w.node, shards[w.left])
		}
		w.queued = w.left > 0
		if w.queued {
			c.walks.push(w)
		}
	}
}
