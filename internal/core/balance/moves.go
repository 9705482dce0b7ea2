package balance

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
)

const (
	// Each move is a failover of one of a node's databases. So it takes part in only so many at once, and one more for
	// every so many leases, or one that holds thousands would be shedding them long after the rest had finished.
	movesPerNode  = 4
	leasesPerMove = 16
	// One tick looks at so many planned moves for some that can begin.
	triesPerTick = 256

	// What is left of a plan after this long is dropped, and planned again, since nodes come and go.
	planLife = 5 * time.Minute

	// A node that has no session hears a question only with its next heartbeat.
	answerWithin = 5 * time.Second
	// A target that is behind is asked so many times, this far apart.
	timesAsked = 3
	askEvery   = 100 * time.Millisecond
	// A request to yield may be lost, so it is repeated, until the holder is taken to be unwilling.
	yieldEvery  = 400 * time.Millisecond
	yieldWithin = 30 * time.Second
	// No round waits longer than this for a holder. In a large fleet some holder is nearly always slow.
	overdueAfter = 5 * time.Second

	// A move that has failed is retried after this long, and twice as long after each further failure, up to 43 minutes.
	firstRest    = 10 * time.Second
	maxDoublings = 8
)

// A plan is the moves that have yet to begin, and the load at which they leave each node.
type plan struct {
	moves []planned
	loads []int // By NodeID.
	// How many in a row have been passed over for want of room, with none under way that could make some.
	stuck int
	until mono.Instant
}

type planned struct {
	token    lease.Token
	shard    lease.ShardID
	from, to lease.NodeID
	retry    bool
}

// A move finds out whether its target has caught up before it troubles the holder. Positions have no unit, and those of a busy
// shard are never equal. So the other candidates, the holder among them, are asked first, and the furthest sets a mark. The target
// is asked afterwards, and has caught up if it has passed the mark. It then trails by no more than the time between the questions.
type move struct {
	planned
	name  string
	phase phase
	since uint64         // The revision at which it began.
	until mono.Instant   // When the phase has failed.
	again mono.Instant   // When its question is to be put, if not zero.
	owing []lease.NodeID // Those who have yet to answer.

	mark   uint64
	marked bool
	asked  int
}

type phase uint8

const (
	marking phase = iota
	checking
	yielding
	failed
)

// A mover carries out a plan.
type mover struct {
	office  *lease.Office
	chooser *placement.Chooser
	weather *weather

	plan     plan
	underWay []*move
	byShard  map[lease.ShardID]*move
	traffic  []traffic // By NodeID.
	nextAt   mono.Instant
	rests    map[lease.ShardID]rest
	outbox   []letter

	moved, abandoned, diverted uint64
}

// traffic counts a node's moves that are under way.
type traffic struct{ in, out int }

// A rest follows a failed move. The shard is left out of plans for as long as the same lease lasts, and may only be retried.
type rest struct {
	token    lease.Token
	until    mono.Instant
	failures int
}

type letter struct {
	to     lease.NodeID
	notice *pb.Notice
}

func newMover(office *lease.Office, chooser *placement.Chooser, w *weather) mover {
	return mover{office: office, chooser: chooser, weather: w, byShard: map[lease.ShardID]*move{}, rests: map[lease.ShardID]rest{}}
}

func (mv *mover) resting(id lease.ShardID, token lease.Token) bool {
	return mv.rests[id].token == token
}

func (mv *mover) mayRetry(now mono.Instant, id lease.ShardID) bool { return now >= mv.rests[id].until }

// forgive ends every rest, for an operator who may have mended something.
func (mv *mover) forgive() { mv.rests = map[lease.ShardID]rest{} }

func (mv *mover) adopt(now mono.Instant, p plan) {
	mv.plan = p
	mv.plan.until = now.Add(planLife)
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
	if p.stuck >= len(p.moves) || now > p.until {
		p.moves = nil
	}
	mv.nextAt = max(mv.nextAt, now.Add(-burst))
	for range min(triesPerTick, len(p.moves)) {
		if now < mv.nextAt || len(mv.underWay) >= rate {
			return
		}
		next := p.moves[0]
		p.moves = p.moves[1:]
		switch {
		case !mv.stands(now, next):
		case !mv.hasRoom(next):
			mv.putOff(next, !mv.awaitsAny(now))
		case !mv.ready(now, next):
			mv.putOff(next, false)
		default:
			p.stuck = 0
			mv.nextAt = mv.nextAt.Add(time.Second / time.Duration(rate))
			mv.start(now, next)
		}
	}
}

func (mv *mover) putOff(p planned, stuck bool) {
	mv.plan.moves = append(mv.plan.moves, p)
	mv.plan.stuck++
	if !stuck {
		mv.plan.stuck = 0
	}
}

// stands reports whether a move still makes sense.
func (mv *mover) stands(now mono.Instant, p planned) bool {
	s := mv.office.Shard(p.shard)
	if s.Token != p.token || !movable(s) {
		return false
	}
	target := s.Candidate(p.to)
	return mv.eligible(now, target) && target.Priority >= s.Candidate(p.from).Priority
}

func (mv *mover) eligible(now mono.Instant, c *lease.Candidate) bool {
	return c != nil && !c.Unfit && available(now, mv.office, mv.office.Node(c.Node))
}

// hasRoom makes a chain go from its far end. If the last link fails the others are never made, and so need not be undone.
func (mv *mover) hasRoom(p planned) bool {
	s := mv.office.Shard(p.shard)
	load := len(mv.office.Node(p.to).Held) + mv.trafficOf(p.to).in
	switch {
	case s.Candidate(p.to).Priority > s.Candidate(p.from).Priority: // Two full nodes may each have the other's shard.
		return true
	case p.retry: // It has no chain to make up for it, so it must do no harm by itself.
		return load < len(mv.office.Node(p.from).Held)-mv.trafficOf(p.from).out
	}
	return load < mv.plan.loads[p.to]
}

func (mv *mover) ready(now mono.Instant, p planned) bool {
	return mv.hasTime(p.from) && mv.hasTime(p.to) && mv.weather.back(now, mv.office.Node(p.to))
}

func (mv *mover) hasTime(id lease.NodeID) bool {
	t := mv.trafficOf(id)
	return t.in+t.out < movesPerNode+len(mv.office.Node(id).Held)/leasesPerMove
}

func (mv *mover) trafficOf(id lease.NodeID) *traffic {
	mv.traffic = grown(mv.traffic, id)
	return &mv.traffic[id]
}

// start asks everybody whom the canvass will wait for, so a node that would hold that up stops the move while the shard is still led.
func (mv *mover) start(now mono.Instant, p planned) {
	s := mv.office.Shard(p.shard)
	m := &move{planned: p, name: s.Name, since: mv.office.Revision(), until: now.Add(answerWithin)}
	mv.underWay = append(mv.underWay, m)
	mv.byShard[p.shard] = m
	mv.trafficOf(p.from).out++
	mv.trafficOf(p.to).in++
	for i, c := range s.Candidates {
		if c.Node != p.to && mv.eligible(now, &s.Candidates[i]) {
			mv.askPosition(m, c.Node)
		}
	}
}

func (mv *mover) askPosition(m *move, n lease.NodeID) {
	m.owing = append(m.owing, n)
	mv.outbox = append(mv.outbox, letter{n, &pb.Notice{Canvass: []string{m.name}, Revision: mv.office.Revision()}})
}

func (mv *mover) bid(now mono.Instant, n lease.NodeID, bids []*pb.BidRequest_Bid) {
	if len(mv.underWay) == 0 {
		return
	}
	for _, answer := range bids {
		m := mv.byShard[mv.office.ShardNamed(answer.Shard)]
		if m == nil || !m.awaits(n, answer) {
			continue
		}
		m.owing = slices.DeleteFunc(m.owing, func(o lease.NodeID) bool { return o == n })
		if m.phase == marking {
			m.takeMark(now, answer)
		} else {
			m.check(now, answer)
		}
	}
}

func (m *move) awaits(n lease.NodeID, answer *pb.BidRequest_Bid) bool {
	outdated := answer.CanvassedAt != 0 && answer.CanvassedAt < m.since
	return slices.Contains(m.owing, n) && !outdated
}

// takeMark does without the position of a node that declines, as many a database does while it is the primary.
func (m *move) takeMark(now mono.Instant, answer *pb.BidRequest_Bid) {
	if !answer.Decline {
		m.mark = max(m.mark, answer.Position)
		m.marked = true
	}
	switch {
	case len(m.owing) > 0:
	case m.marked:
		m.enter(checking, now, answerWithin)
	default:
		m.phase = failed
	}
}

func (m *move) check(now mono.Instant, answer *pb.BidRequest_Bid) {
	m.asked++
	switch {
	case !answer.Decline && answer.Position >= m.mark:
		m.enter(yielding, now, yieldWithin)
	case !answer.Decline && m.asked < timesAsked:
		m.again = now.Add(askEvery)
	default:
		m.phase = failed
	}
}

func (m *move) enter(next phase, now mono.Instant, within time.Duration) {
	m.phase = next
	m.again = now
	m.until = now.Add(within)
}

// follow takes each move as far as it can go.
func (mv *mover) follow(now mono.Instant) {
	mv.endThose(func(m *move) bool { return mv.advance(now, m) })
}

func (mv *mover) advance(now mono.Instant, m *move) (ended bool) {
	switch s := mv.office.Shard(m.shard); {
	case m.phase == yielding && s.Token != m.token:
		return mv.awaitGrant(now, m, s)
	case m.phase == failed, now > m.until, !mv.stands(now, m.planned) && m.phase != yielding:
		mv.abandoned++
		mv.rest(now, m.shard, m.token)
		return true
	case m.again == 0, now < m.again:
	case m.phase == checking:
		m.again = 0
		mv.askPosition(m, m.to)
	case mv.stands(now, m.planned): // Otherwise it is asked no more. It may yield all the same, and should then have the shard back.
		m.again = now.Add(yieldEvery)
		mv.chooser.Favour(m.shard, m.to)
		mv.outbox = append(mv.outbox, letter{m.from, &pb.Notice{Yield: []uint64{uint64(m.token)}}})
	}
	return false
}

// awaitGrant follows a shard that its holder has given up.
func (mv *mover) awaitGrant(now mono.Instant, m *move, s *lease.Shard) (ended bool) {
	switch {
	case s.Holder == m.to:
		mv.moved++
		delete(mv.rests, m.shard)
	case s.Token == 0 && now <= m.until:
		return false
	default:
		mv.diverted++
		mv.rest(now, m.shard, s.Token)
	}
	return true
}

func (mv *mover) rest(now mono.Instant, id lease.ShardID, token lease.Token) {
	failures := mv.rests[id].failures
	mv.rests[id] = rest{token, now.Add(firstRest << min(failures, maxDoublings)), failures + 1}
}

func (mv *mover) endThose(ended func(*move) bool) {
	mv.underWay = slices.DeleteFunc(mv.underWay, func(m *move) bool {
		if !ended(m) {
			return false
		}
		delete(mv.byShard, m.shard)
		mv.chooser.Favour(m.shard, 0)
		mv.trafficOf(m.from).out--
		mv.trafficOf(m.to).in--
		return true
	})
}
