package balance

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
	"tenure/internal/core/queue"
	"tenure/internal/core/registry"
	"tenure/internal/core/succession"
)

const (
	// Each move is a failover of one of a node's databases. So it takes part in only so many at once, and one more for
	// every so many leases that it holds or is to hold, or a dense node would be moving them long after the rest had finished.
	movesPerNode  = 4
	leasesPerMove = 16
	// One tick looks at so many planned moves for some that can begin.
	triesPerTick = 512
	// What is left of a plan after this long is dropped, and planned again, since nodes come and go.
	planLife = 5 * time.Minute

	// A notice may be lost, so it is repeated. A node that has no session hears one only with its next heartbeat.
	repeatEvery  = time.Second
	answerWithin = 5 * time.Second
	// A target that is behind is asked so many times, this far apart.
	timesAsked = 4
	askEvery   = 70 * time.Millisecond
	// A holder is taken to be unwilling after this long.
	yieldWithin = 30 * time.Second
	// No round waits longer than this for a holder. In a large fleet some holder is nearly always slow.
	overdueAfter = 5 * time.Second

	// A move that has failed is retried after this long, and twice as long after each further failure, up to 43 minutes.
	firstRest, longestRest = 10 * time.Second, 2560 * time.Second
	// A node that was behind for so many moves in a row is left out of plans, so that the others get its share. That lasts until a
	// retry succeeds, or none has been made for longer than any rest.
	shunAfter, shunFor = 8, 2 * longestRest
)

// A plan is the moves that have yet to begin, and the load at which they leave each node.
type plan struct {
	moves []planned
	loads []int // By NodeID.
	zone  string
	// How many in a row have been passed over for want of room, with none under way that could make some.
	stuck   int
	adopted mono.Instant
}

type planned struct {
	shard    lease.ShardID
	from, to lease.NodeID
	retry    bool
}

// A move finds out whether its target has caught up before it troubles the holder. Positions have no unit, and those of a busy
// shard are never equal. So all candidates are asked once, and the furthest of the others, who include the holder, sets a mark. The target
// has caught up if it reaches that within a few more questions. It then trails by no more than the time that those took.
type move struct {
	planned
	name  string
	token lease.Token
	phase phase
	since uint64         // The revision at which it began.
	until mono.Instant   // When the phase has failed.
	again mono.Instant   // When its notices are next to be sent.
	owing []lease.NodeID // Those who have yet to answer.

	mark, position succession.Position
	marked         bool
	asked          int
	why            string // Once it has failed.
}

type phase uint8

const (
	checking phase = iota
	yielding
	failed
)

// A mover carries out a plan.
type mover struct {
	leaderState *registry.LeaderState
	chooser     *placement.Chooser

	plan      plan
	underWay  []*move
	byShard   map[lease.ShardID]*move
	traffic   map[lease.NodeID]traffic
	pacer     backpressure.Pacer
	rests     map[lease.ShardID]rest
	laggards  map[lease.NodeID]laggard
	comebacks comebacks
	forgiven  mono.Instant // Earlier failures to lead count against no target.

	moved, abandoned, diverted uint64
}

// traffic counts a node's moves that are under way.
type traffic struct{ in, out int }

// A rest follows a failed move. The shard is left out of plans for as long as the same lease lasts, and may only be retried.
// Its failures are counted for longer, since a target may be given the shard and then fail to lead it.
type rest struct {
	token    lease.Token
	until    mono.Instant
	failures int
	why      string
}

// A laggard is a node that has not caught up for its last few moves.
type laggard struct {
	inARow int
	last   mono.Instant
}

func (mv *mover) shuns(now mono.Instant, n lease.NodeID) bool {
	l := mv.laggards[n]
	return l.inARow >= shunAfter && now.Sub(l.last) < shunFor
}

func newMover(leaderState *registry.LeaderState, chooser *placement.Chooser) mover {
	return mover{
		leaderState: leaderState, chooser: chooser,
		byShard: map[lease.ShardID]*move{}, traffic: map[lease.NodeID]traffic{}, rests: map[lease.ShardID]rest{},
		laggards: map[lease.NodeID]laggard{}, comebacks: comebacks{},
	}
}

// forgive ends every rest, for an operator who may have mended something.
func (mv *mover) forgive(now mono.Instant) {
	mv.forgiven = now
	mv.rests = map[lease.ShardID]rest{}
	clear(mv.laggards)
	clear(mv.comebacks)
}

func (mv *mover) adopt(now mono.Instant, p plan) {
	mv.plan = p
	mv.plan.adopted = now
}

// roundOver reports whether there is no move left to begin, or to wait for.
func (mv *mover) roundOver(now mono.Instant) bool {
	return len(mv.plan.moves) == 0 && !mv.awaitsAny(now)
}

func (mv *mover) awaitsAny(now mono.Instant) bool {
	return slices.ContainsFunc(mv.underWay, func(m *move) bool { return !m.overdue(now) })
}

// overdue reports whether the holder was asked to yield so long ago that others should go ahead.
func (m *move) overdue(now mono.Instant) bool {
	return m.phase == yielding && m.until.Sub(now) < yieldWithin-overdueAfter
}

// stop drops the plan, and the moves whose holders know nothing of them yet.
func (mv *mover) stop() {
	mv.plan = plan{}
	mv.endThose(func(m *move) bool { return m.phase != yielding })
}

// begin starts as many planned moves as the rate allows. One that must wait goes to the back.
func (mv *mover) begin(now mono.Instant, rate int) {
	const burst = 50 * time.Millisecond // So much of the rate may be saved up, since ticks are not even.
	p := &mv.plan
	if p.stuck >= len(p.moves) || now.Sub(p.adopted) > planLife {
		p.moves = nil
	}
	idle := !mv.awaitsAny(now)
	for tries := min(triesPerTick, len(p.moves)); tries > 0 && mv.pacer.Debt(now) == 0 && len(mv.underWay) < rate; tries-- {
		next := queue.Shift(&p.moves)
		s, cameBack := mv.leaderState.Shard(next.shard), cameBackAt(mv.leaderState.Node(next.to))
		switch {
		case !mv.stands(now, next), mv.byShard[next.shard] != nil:
		case cameBack > p.adopted: // It may be in a crash loop.
			mv.abandoned++
			mv.rest(now, next.shard, s.Token, "the target had only just come back")
		case mv.chooser.HasFailed(next.shard, next.to, mv.forgiven): // It may fail at each promotion.
			mv.abandoned++
			mv.rest(now, next.shard, s.Token, "the target had just failed to lead it")
		case !mv.hasRoom(next):
			p.putOff(next, idle)
		case !mv.hasTime(next.from), !mv.hasTime(next.to), now.Sub(cameBack) < calmAfter:
			p.putOff(next, false)
		default:
			p.stuck, idle = 0, false
			mv.pacer.Spend(now.Add(-burst), time.Second/time.Duration(rate))
			mv.start(now, next)
		}
	}
}

func (p *plan) putOff(next planned, stuck bool) {
	p.moves = append(p.moves, next)
	p.stuck++
	if !stuck {
		p.stuck = 0
	}
}

// stands reports whether a move still makes sense.
func (mv *mover) stands(now mono.Instant, p planned) bool {
	s := mv.leaderState.Shard(p.shard)
	return s.Holder == p.from && movable(mv.leaderState, s) && mv.chooser.Eligible(now, s, s.Candidate(p.to)) && mv.promotion(p) >= 0
}

// promotion is how far the target outranks the holder.
func (mv *mover) promotion(p planned) int64 {
	rankOf := func(n lease.NodeID) int64 {
		s := mv.leaderState.Shard(p.shard)
		return mv.chooser.Rank(s, s.Candidate(n), preferred(mv.leaderState.Node(n), mv.plan.zone))
	}
	return rankOf(p.to) - rankOf(p.from)
}

// hasRoom makes a chain go from its far end. If the last link fails the others are never made, and so need not be undone.
func (mv *mover) hasRoom(p planned) bool {
	load := len(mv.leaderState.Node(p.to).Held) + mv.traffic[p.to].in
	switch {
	case mv.promotion(p) > 0: // Two full nodes may each have the other's shard.
		return true
	case p.retry: // It has no chain to make up for it, so it must do good by itself.
		return load+2 <= len(mv.leaderState.Node(p.from).Held)-mv.traffic[p.from].out
	}
	return load < mv.plan.loads[p.to]
}

func (mv *mover) hasTime(id lease.NodeID) bool {
	t := mv.traffic[id]
	return t.in+t.out < movesPerNode+max(len(mv.leaderState.Node(id).Held), mv.plan.loads[id])/leasesPerMove
}

func (mv *mover) count(p planned, by int) {
	from, to := mv.traffic[p.from], mv.traffic[p.to]
	from.out += by
	to.in += by
	mv.traffic[p.from], mv.traffic[p.to] = from, to
}

// start asks everybody whom the canvass will wait for, so a node that would hold that up stops the move while the shard is still led.
func (mv *mover) start(now mono.Instant, p planned) {
	s := mv.leaderState.Shard(p.shard)
	m := &move{planned: p, name: s.Name, token: s.Token, since: mv.leaderState.Revision(), until: now.Add(answerWithin)}
	for i, c := range s.Candidates {
		if mv.chooser.Eligible(now, s, &s.Candidates[i]) {
			m.owing = append(m.owing, c.Node)
		}
	}
	mv.underWay = append(mv.underWay, m)
	mv.byShard[p.shard] = m
	mv.count(p, +1)
	mv.comebacks.refill(mv.leaderState.Node(p.to))
	mv.notify(now, m)
}

func (mv *mover) notify(now mono.Instant, m *move) {
	m.again = now.Add(repeatEvery)
	if m.phase == yielding {
		mv.chooser.HandOver(now, m.shard, m.to)
	}
	for _, n := range m.owing {
		mv.chooser.AskPosition(now, n, m.name)
	}
}

func (mv *mover) bid(now mono.Instant, n lease.NodeID, bids []*pb.BidRequest_Bid) {
	if len(mv.underWay) == 0 {
		return
	}
	for _, answer := range bids {
		m := mv.byShard[mv.leaderState.ShardNamed(answer.Shard)]
		if m != nil && m.awaits(n, answer) {
			position, mayWin := mv.chooser.Standing(m.shard, n, answer)
			m.take(now, n, position, mayWin, answer.CanvassedAt == 0)
			mv.noteCheck(now, m)
		}
	}
}

// noteCheck takes a move that may just have found out whether its target has caught up. A holder that gives no position is not the target's fault.
func (mv *mover) noteCheck(now mono.Instant, m *move) {
	switch {
	case m.phase == yielding:
		delete(mv.laggards, m.to)
	case m.phase == failed && (m.marked || m.asked == 0):
		mv.laggards[m.to] = laggard{mv.laggards[m.to].inARow + 1, now}
	}
}

func (m *move) awaits(n lease.NodeID, answer *pb.BidRequest_Bid) bool {
	outdated := answer.CanvassedAt != 0 && answer.CanvassedAt < m.since
	return m.phase == checking && slices.Contains(m.owing, n) && !outdated
}

// take does without the position of a third node that could not be chosen. It cannot do without the holder's, since standbys may all lag alike.
func (m *move) take(now mono.Instant, n lease.NodeID, position succession.Position, mayWin, keepsNone bool) {
	m.owing = slices.DeleteFunc(m.owing, func(o lease.NodeID) bool { return o == n })
	switch {
	case n == m.to && !mayWin:
		m.phase, m.why = failed, "the target declined, or its position could not be compared"
	case n == m.to:
		m.position = position
		m.marked = m.marked || keepsNone // A replica that keeps no position cannot lag.
		m.asked++
	case mayWin:
		if m.mark.Below(position) {
			m.mark = position
		}
		m.marked = m.marked || n == m.from
	}
	switch {
	case m.phase == failed, len(m.owing) > 0:
	case m.marked && !m.position.Below(m.mark):
		m.phase, m.again, m.until = yielding, now, now.Add(yieldWithin)
	case m.marked && m.asked < timesAsked:
		m.owing, m.again = append(m.owing, m.to), now.Add(askEvery)
	case m.marked:
		m.phase, m.why = failed, "the target was behind"
	default:
		m.phase, m.why = failed, "the holder gave no position"
	}
}

// follow takes each move as far as it can go.
func (mv *mover) follow(now mono.Instant) {
	mv.endThose(func(m *move) bool { return mv.advance(now, m) })
}

func (mv *mover) advance(now mono.Instant, m *move) (ended bool) {
	switch s := mv.leaderState.Shard(m.shard); {
	case m.phase == yielding && s.Token != m.token:
		return mv.awaitGrant(now, m, s)
	case m.phase == failed, now > m.until, s.Token != m.token, m.phase == checking && !mv.stands(now, m.planned):
		mv.abandoned++
		mv.rest(now, m.shard, m.token, mv.whyAbandoned(now, m))
		return true
	case now >= m.again && mv.stands(now, m.planned): // Otherwise it is asked no more, though it may yield all the same.
		mv.notify(now, m)
	}
	return false
}

func (mv *mover) whyAbandoned(now mono.Instant, m *move) string {
	switch {
	case m.phase == failed:
		return m.why
	case now <= m.until:
		return "the shard or its candidates changed meanwhile"
	case len(m.owing) > 0:
		return mv.leaderState.Node(m.owing[0]).Name + " did not answer"
	}
	return "the holder did not yield"
}

// awaitGrant follows a shard that its holder has given up.
func (mv *mover) awaitGrant(now mono.Instant, m *move, s *lease.Shard) (ended bool) {
	switch {
	case s.Holder == m.to:
		mv.moved++
	case s.Token == 0 && now <= m.until:
		return false
	default:
		mv.diverted++
		mv.rest(now, m.shard, s.Token, "the holder yielded, but the target lacked its last writes or did not take it")
	}
	return true
}

func (mv *mover) rest(now mono.Instant, id lease.ShardID, token lease.Token, why string) {
	failures := mv.rests[id].failures
	mv.rests[id] = rest{token, now.Add(backpressure.Backoff(firstRest, longestRest, failures)), failures + 1, why}
}

func (mv *mover) endThose(ended func(*move) bool) {
	mv.underWay = slices.DeleteFunc(mv.underWay, func(m *move) bool {
		if !ended(m) {
			return false
		}
		delete(mv.byShard, m.shard)
		mv.chooser.DropTarget(m.shard)
		mv.count(m.planned, -1)
		return true
	})
}
