// Package placement chooses who should get a vacant shard, and asks holders to yield for a move or a
// drain.
//
// When a shard falls vacant, the leader canvasses its live candidates for their positions, and invites
// the best. The invitation carries no token: the node answers with an accept or an acquire, or the
// invitation passes on. Nothing here is logged and nothing here can make two holders, so a new leader
// simply starts again. Every instant is a reading of the lease.Clock.
package placement

import (
	"cmp"
	"fmt"
	"maps"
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
	// A notice may be lost, so it is repeated at this interval.
	repeatEvery = 400 * time.Millisecond
	// A live node is passed over when it has left this many unanswered.
	timesTold = 3
	// How often vacancies are looked at for timeouts. Bids and releases are acted on at once.
	scanEvery = 25 * time.Millisecond
	// So many are looked at each time, in turn: a few milliseconds' work, or 80,000 a second. Looking at a
	// whole fleet's would leave the leader no time for the answers that fill them.
	scanAtOnce = 2048
	// A tick begins this many canvasses, a few milliseconds' work...
	beginAtOnce = 2048
	// ...or a sixteenth as many while this many questions and invitations await an answer. That is a fifth
	// of a second of the leader's work; more would only queue, until they timed out.
	maxAwaited = 64 << 10
	// Notices are held for a millisecond for every so many that await an answer. When a whole fleet's
	// shards are vacant, a node is then told of dozens at a time, and accepts them in one call.
	awaitedPerMillisecond = 2 << 10
)

// A Chooser fills vacancies during one leader's term. A shard has a vacancy just if it has candidates and no
// holder, and a vacancy has at most one open invitation.
type Chooser struct {
	office *lease.Office
	// Whether a notice for the node has anywhere to go.
	reachable func(lease.NodeID) bool

	vacancies []*vacancy           // In the order of their turns.
	queue     []*vacancy           // Those whose canvass is about to begin.
	byShard   []*vacancy           // By ShardID, as far as there has been one.
	unled     int                  // How many there are.
	invited   map[lease.NodeID]int // Open invitations, which count as load.
	awaited   int                  // Bids that are asked or invited.
	moving    map[lease.ShardID]bool

	scannedAt, yieldedAt, toldAt mono.Instant
	notices                      map[lease.NodeID]*pb.Notice
	rerouted                     map[lease.NodeID]bool // Since notices were last taken.
}

// A vacancy is idle, until it has a candidate who could be given it; then queued; and then has bids.
type vacancy struct {
	shard    lease.ShardID // Zero once it is filled.
	releaser lease.NodeID
	queued   bool
	until    mono.Instant // It stays idle or queued at least this long.
	bids     []bid
}

// A bid is one candidate's part in one canvass.
type bid struct {
	node            lease.NodeID
	stage           stage
	position        uint64
	since, noticeAt mono.Instant
}

type stage uint8

const (
	out stage = iota
	asked
	offered
	invited
)

func (b *bid) awaited() bool { return b.stage == asked || b.stage == invited }

func New(now mono.Instant, office *lease.Office, reachable func(lease.NodeID) bool) *Chooser {
	c := &Chooser{
		office: office, reachable: reachable, rerouted: map[lease.NodeID]bool{},
		invited: map[lease.NodeID]int{}, moving: map[lease.ShardID]bool{}, notices: map[lease.NodeID]*pb.Notice{},
	}
	for id := range office.ShardIDs {
		c.review(now, id, true, 0)
	}
	return c
}

// Unled counts the shards that have a candidate and no holder.
func (c *Chooser) Unled() int { return c.unled }

// Changed takes note of applied commands.
func (c *Chooser) Changed(now mono.Instant, changes lease.Changes) {
	for _, id := range changes.Touched {
		releaser, vacated := changes.Vacated[id]
		c.review(now, id, vacated, releaser)
	}
}

// review catches up with a change to a shard. One that has just lost its holder has its candidates
// already, and need not gather them.
func (c *Chooser) review(now mono.Instant, id lease.ShardID, vacated bool, releaser lease.NodeID) {
	s := c.office.Shard(id)
	vacant := s.Token == 0 && len(s.Candidates) > 0
	if v := c.vacancy(id); v != nil && (!vacant || vacated) {
		c.close(v)
	}
	if vacant && c.vacancy(id) == nil {
		c.open(id, releaser)
	}
	switch v := c.vacancy(id); {
	case v == nil:
	case !vacated:
		c.advance(now, v)
	case c.awaited < beginAtOnce:
		c.canvass(now, v)
	default:
		c.enqueue(v, now)
	}
	if s.Token != 0 && s.Successor != 0 {
		c.moving[id] = true
		c.askToYield(now, s)
	} else {
		delete(c.moving, id)
	}
}

func (c *Chooser) open(id lease.ShardID, releaser lease.NodeID) {
	missing := max(0, int(id)+1-len(c.byShard))
	c.byShard = append(c.byShard, make([]*vacancy, missing)...)
	v := &vacancy{shard: id, releaser: releaser}
	c.byShard[id] = v
	c.vacancies = append(c.vacancies, v)
	c.unled++
}

// close leaves the vacancy in its queues, which drop it when its turn comes.
func (c *Chooser) close(v *vacancy) {
	c.reset(v)
	c.byShard[v.shard] = nil
	v.shard = 0
	c.unled--
}

// Bid takes a node's answers to canvasses, and its refusals of invitations.
func (c *Chooser) Bid(now mono.Instant, n *lease.Node, bids []*pb.BidRequest_Bid) {
	for _, answer := range bids {
		v := c.vacancy(c.office.ShardNamed(answer.Shard))
		switch b := v.bid(n.ID); {
		case b == nil:
			continue
		case answer.Decline:
			c.enter(now, b, out)
		case b.stage == asked:
			b.position = answer.Position
			c.enter(now, b, offered)
		}
		c.advance(now, v)
	}
}

// Rerouted has a node told again what awaits its answer, since notices have had no way to it, or one that it
// has left. That is done once for any number of changes, as a node can make one with every heartbeat.
func (c *Chooser) Rerouted(node lease.NodeID) { c.rerouted[node] = true }

// retell looks through no more of a node's shards than a scan would. Any others wait for their turns.
func (c *Chooser) retell(now mono.Instant, n *lease.Node) {
	for i := 0; i < min(len(n.Stands), scanAtOnce) && c.awaited > 0; i++ {
		if b := c.vacancy(n.Stands[i]).bid(n.ID); b != nil && b.awaited() {
			b.noticeAt = now
			c.remind(now, b, c.office.Shard(n.Stands[i]))
		}
	}
}

// Permits reports whether the node may take a vacant shard: it was invited, or nobody could be.
func (c *Chooser) Permits(now mono.Instant, shard lease.ShardID, node lease.NodeID) bool {
	if b := c.vacancy(shard).bid(node); b != nil && b.stage == invited {
		return true
	}
	return !c.hasOther(now, c.office.Shard(shard))
}

// Tick begins canvasses, repeats notices, and passes over nodes that have not answered.
func (c *Chooser) Tick(now mono.Instant) {
	if now.Sub(c.scannedAt) >= scanEvery {
		c.scannedAt = now
		c.scan(now)
	}
	c.begin(now)
	if now.Sub(c.yieldedAt) >= repeatEvery {
		c.yieldedAt = now
		for _, id := range slices.Sorted(maps.Keys(c.moving)) {
			c.askToYield(now, c.office.Shard(id))
		}
		for _, n := range c.office.Nodes() {
			c.Drain(now, n)
		}
	}
}

// scan advances the vacancies whose turn it is, and forgets those among them that are filled.
func (c *Chooser) scan(now mono.Instant) {
	for left, budget := len(c.vacancies), scanAtOnce; left > 0 && budget > 0; left-- {
		v := c.vacancies[0]
		c.vacancies = c.vacancies[1:]
		if v.shard != 0 {
			c.advance(now, v)
			c.vacancies = append(c.vacancies, v)
			budget--
		}
	}
}

func (c *Chooser) enqueue(v *vacancy, until mono.Instant) {
	if v.queued {
		panic(fmt.Sprintf("the vacancy of shard %s is queued twice", c.office.Shard(v.shard).Name))
	}
	v.queued = true
	v.until = until
	c.queue = append(c.queue, v)
}

// begin canvasses for the vacancies at the head of the queue.
func (c *Chooser) begin(now mono.Instant) {
	budget := beginAtOnce
	if c.awaited > maxAwaited {
		budget /= 16 // Not none, or nodes that never answer could hold up the rest.
	}
	for ; budget > 0 && len(c.queue) > 0 && now >= c.queue[0].until; budget-- {
		v := c.queue[0]
		c.queue = c.queue[1:]
		v.queued = false
		if v.shard != 0 {
			c.canvass(now, v)
		}
	}
}

// answerTimeout is how long a live node may leave a canvass or an invitation unanswered before it is passed
// over. It grows with the time between a vacancy's turns, so that the node is always told as often.
func (c *Chooser) answerTimeout() time.Duration {
	return timesTold * (repeatEvery + time.Duration(c.unled/scanAtOnce)*scanEvery)
}

// Drain asks a drained node to yield what others can take, and counts the leases that nobody can.
func (c *Chooser) Drain(now mono.Instant, n *lease.Node) (stranded int) {
	if !n.Drained {
		return 0
	}
	for _, id := range n.Held {
		if s := c.office.Shard(id); c.hasOther(now, s) {
			c.notice(n.ID).Yield = append(c.notice(n.ID).Yield, uint64(s.Token))
		} else {
			stranded++
		}
	}
	return stranded
}

// TakeNotices hands over the notices that are due, in the order of their nodes.
func (c *Chooser) TakeNotices(now mono.Instant, send func(lease.NodeID, *pb.Notice)) {
	if now.Sub(c.toldAt) < time.Duration(c.awaited/awaitedPerMillisecond)*time.Millisecond {
		return
	}
	for n := range c.rerouted {
		c.retell(now, c.office.Node(n))
	}
	clear(c.rerouted)
	if len(c.notices) == 0 {
		return
	}
	c.toldAt = now
	for _, n := range slices.Sorted(maps.Keys(c.notices)) {
		send(n, c.notices[n])
	}
	c.notices = map[lease.NodeID]*pb.Notice{}
}

func (c *Chooser) askToYield(now mono.Instant, s *lease.Shard) {
	if c.eligible(now, s, s.Candidate(s.Successor)) {
		c.notice(s.Holder).Yield = append(c.notice(s.Holder).Yield, uint64(s.Token))
	}
}

func (c *Chooser) eligible(now mono.Instant, s *lease.Shard, candidate *lease.Candidate) bool {
	if candidate == nil || candidate.Unfit {
		return false
	}
	n := c.office.Node(candidate.Node)
	return (!n.Drained || c.office.LastResort(n, s)) && c.office.Live(now, n)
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

// advance takes a vacancy as far as it can go.
func (c *Chooser) advance(now mono.Instant, v *vacancy) {
	switch {
	case len(v.bids) > 0:
		c.canvass(now, v)
	case !v.queued && now >= v.until && c.hasOther(now, c.office.Shard(v.shard)):
		c.enqueue(v, now.Add(gatherTime))
	}
}

// canvass asks the candidates who have not been asked, and invites the best once all have answered.
func (c *Chooser) canvass(now mono.Instant, v *vacancy) {
	s := c.office.Shard(v.shard)
	if c.office.Embargoed() {
		return
	}
	for i := range s.Candidates {
		if candidate := &s.Candidates[i]; v.bid(candidate.Node) == nil && c.eligible(now, s, candidate) {
			v.bids = append(v.bids, bid{node: candidate.Node})
			c.enter(now, &v.bids[len(v.bids)-1], asked)
		}
	}
	for i := range v.bids {
		b := &v.bids[i]
		unanswered := b.stage != offered && now.Sub(b.since) > c.answerTimeout()
		if unanswered || !c.eligible(now, s, s.Candidate(b.node)) {
			c.enter(now, b, out)
		}
	}
	if b := c.choose(v, s); b != nil {
		if b.stage != invited {
			c.enter(now, b, invited)
		}
		c.remind(now, b, s)
		return
	}
	for i := range v.bids {
		if v.bids[i].stage == asked {
			c.remind(now, &v.bids[i], s)
		}
	}
	if len(v.bids) > 0 && !slices.ContainsFunc(v.bids, func(b bid) bool { return b.stage != out }) {
		c.reset(v)
		v.until = now.Add(retryAfter)
	}
}

// choose returns the bid to invite, or nil while a better one may yet come.
func (c *Chooser) choose(v *vacancy, s *lease.Shard) *bid {
	var best *bid
	complete := true
	for i := range v.bids {
		switch b := &v.bids[i]; {
		case b.stage == invited:
			return b
		case b.stage == asked:
			complete = false
		case b.stage == offered && (best == nil || c.compare(v, s, b, best) > 0):
			best = b
		}
	}
	// An operator's choice needs no canvass: the holder has finished its work for that very node.
	if b := v.bid(s.Successor); b != nil && b.stage != out {
		return b
	}
	if !complete {
		return nil
	}
	return best
}

// compare ranks bids: anyone before the node that has just given the shard up, then the furthest
// ahead, then by priority, then the least loaded.
func (c *Chooser) compare(v *vacancy, s *lease.Shard, a, b *bid) int {
	load := func(n lease.NodeID) int { return len(c.office.Node(n).Held) + c.invited[n] }
	switch v.releaser {
	case a.node:
		return -1
	case b.node:
		return +1
	}
	return cmp.Or(
		cmp.Compare(a.position, b.position),
		cmp.Compare(s.Candidate(a.node).Priority, s.Candidate(b.node).Priority),
		cmp.Compare(load(b.node), load(a.node)),
	)
}

func (c *Chooser) remind(now mono.Instant, b *bid, s *lease.Shard) {
	if now < b.noticeAt || !c.reachable(b.node) {
		return
	}
	b.noticeAt = now.Add(repeatEvery)
	if n := c.notice(b.node); b.stage == invited {
		n.Invite = append(n.Invite, s.Name)
	} else {
		n.Canvass = append(n.Canvass, s.Name)
	}
}

func (c *Chooser) enter(now mono.Instant, b *bid, next stage) {
	c.count(b, -1)
	b.stage = next
	b.since = now
	b.noticeAt = now
	c.count(b, +1)
}

func (c *Chooser) count(b *bid, by int) {
	if b.awaited() {
		c.awaited += by
	}
	if b.stage == invited {
		c.invited[b.node] += by
	}
	if c.awaited < 0 {
		panic(fmt.Sprintf("a bid of node %d leaves stage %d, and %d are awaited", b.node, b.stage, c.awaited))
	}
}

func (c *Chooser) reset(v *vacancy) {
	for i := range v.bids {
		c.enter(0, &v.bids[i], out)
	}
	v.bids = nil
}

func (c *Chooser) notice(n lease.NodeID) *pb.Notice {
	if c.notices[n] == nil {
		c.notices[n] = &pb.Notice{}
	}
	return c.notices[n]
}

func (c *Chooser) vacancy(id lease.ShardID) *vacancy {
	if int(id) >= len(c.byShard) {
		return nil
	}
	return c.byShard[id]
}

func (v *vacancy) bid(n lease.NodeID) *bid {
	for i := 0; v != nil && i < len(v.bids); i++ {
		if v.bids[i].node == n {
			return &v.bids[i]
		}
	}
	return nil
}
