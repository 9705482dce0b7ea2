package holder

import (
	"errors"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A session is judged by its silence: how long it has owed answers and delivered nothing at all. A
// busy server keeps delivering something, so overload is not doubled by sending everything twice.
const (
	// The active session is doubted after a silence drawn from this range, plus two round trips. A
	// heartbeat waits for no disk, and gets half: the calls are then at a follower before an election ends.
	minPatience, maxPatience = 100 * time.Millisecond, 150 * time.Millisecond
	// A session that has just taken over may be holding our calls through an election, of up to
	// 300 ms, and perhaps a second one. Doubting it makes the whole fleet dial, so it gets this long
	// on top. That leaves more than half of the promised 2 s for a third server.
	electionPatience = 550 * time.Millisecond
	// While the fleet is spread, most of it is with followers, which fall silent for every election. Were
	// they all doubted, the copies and the dials would fill links that are known to be narrow.
	relayPatience = 250 * time.Millisecond
	// A leader that another session says has been replaced gets only this: if it lives, it is relaying.
	deposedPatience = 20 * time.Millisecond
	// No one answer counts for more than this in the round trip, so an outage is soon forgotten.
	maxRoundTrip = 400 * time.Millisecond
	// A server answers within 2 s. After that TCP is backing off, and a new connection is quicker.
	// If answers have been slow, it is more likely swamped, and gets up to 12 x 400 ms on top.
	deadSilence, deadRoundTrips = 2500 * time.Millisecond, 12
	// A server that talks but leaves a call unanswered for this long is broken too.
	deadCall = 10 * time.Second

	// An idle session is tried this often on average: 800 reads a second from 4,000 nodes.
	probeEvery = 5 * time.Second
	// One in doubt is tried as often as its hints allow, or this.
	probeDoubted = 200 * time.Millisecond
)

var errSilent = errors.New("it does not answer")

// A SessionID names one stream to one server, from its Dial on. It is never used again.
type SessionID uint64

// A sessionSet has a bit for each open session.
type sessionSet uint32

const maxSessions = 32

type session struct {
	id     SessionID
	bit    sessionSet
	place  *place
	dialed mono.Instant
	// Its address has accepted the connection, and the handshake has until then to itself.
	aloneUntil mono.Instant
	view       *pb.View   // Nil until it is established.
	member     *pb.Server // Its server in the newest configuration, if it is there.

	// The copies sent on it, from the oldest unanswered one, which has the id retired+1.
	copies  queue[sentCopy]
	retired uint64
	owed    [classes]int

	quietSince  mono.Instant // Its last delivery, or when it came to owe one.
	beatSent    mono.Instant // Of the first heartbeat since then, if beatUnheard.
	beatUnheard bool
	doubted     bool         // It fell silent or could not reach a leader, and has not served since.
	restAt      mono.Instant // While in doubt, it is sent nothing before this.
	probeAt     mono.Instant
	pace
}

type sentCopy struct {
	op   *Op // Nil once answered.
	sent mono.Instant
}

func (s *session) serving() bool { return s.view.GetServing() }
func (s *session) healthy() bool { return s.serving() && s.member != nil && !s.doubted }
func (s *session) idle() bool    { return s.copies.len() == 0 }

// stranded reports whether the session's server says that most of the voters are silent.
func (s *session) stranded() bool {
	margin := 0
	for _, server := range s.view.GetConfiguration().GetServers() {
		if server.Role == pb.Voter && slices.Contains(s.view.Silent, server.Id) {
			margin--
		} else if server.Role == pb.Voter {
			margin++
		}
	}
	return margin < 0
}

// expect notes that a copy of op is being sent, and returns its id.
func (s *session) expect(now mono.Instant, op *Op) uint64 {
	if s.idle() {
		s.quietSince = now
	}
	if !s.beatUnheard && op.Call.GetHeartbeat() != nil {
		s.beatSent, s.beatUnheard = now, true
	}
	op.on |= s.bit
	s.owed[classOf(op.Call)]++
	s.copies.push(sentCopy{op, now})
	return s.retired + uint64(s.copies.len())
}

// match returns the copy that has the id, if it is still unanswered.
func (s *session) match(id uint64) (c sentCopy, ok bool) {
	i := id - s.retired - 1
	if i >= uint64(s.copies.len()) || s.copies.all()[i].op == nil {
		return c, false
	}
	c, s.copies.all()[i].op = s.copies.all()[i], nil
	c.op.on &^= s.bit
	s.owed[classOf(c.op.Call)]--
	for !s.idle() && s.copies.first().op == nil {
		s.copies.pop()
		s.retired++
	}
	return c, true
}

type sessions struct {
	open   []*session
	active *session
	proven bool // The active session has served since it took over from one that failed.

	leader, term uint64     // From the view with the highest term.
	spread       bool       // Some session's view says so.
	lot          uint64     // Drawn at random, to tell this node's choice of home from others'.
	home         *pb.Server // Where the calls should go, if it is well; see home.go.
	basePatience time.Duration
	roundTrip    time.Duration
}

func (n *Node) session(id SessionID) *session {
	for _, s := range n.open {
		if s.id == id {
			return s
		}
	}
	return nil
}

// Delivered reports a message from a session.
func (n *Node) Delivered(now mono.Instant, id SessionID, d *pb.Delivery) {
	s := n.session(id)
	if s == nil {
		return
	}
	// A server that has no leader still has views to tell of. Only signs of a leader end a silence.
	led := len(d.Answers)+len(d.Notices) > 0 || d.View.GetTerm() > s.view.GetTerm()
	if d.View != nil && !n.viewed(now, s, d.View) || s.view == nil {
		return
	}
	if led {
		s.quietSince, s.beatUnheard = now, false
	}
	if d.View != nil && s.stranded() {
		n.doubt(s)
	}
	for _, answer := range d.Answers {
		if c, ok := s.match(answer.Id); ok {
			n.seenRevision = max(n.seenRevision, answer.Revision)
			n.judge(now, s, c, answer.GetRefusal())
			n.answered(now, c.op, c.sent, answer)
		}
		if n.stage == ended {
			return
		}
	}
	for _, notice := range d.Notices {
		n.notice(now, notice)
	}
}

// judge learns from an answer whether the session reaches a leader.
func (n *Node) judge(now mono.Instant, s *session, c sentCopy, refusal *pb.Refusal) {
	switch refusal.GetReason() {
	case pb.Reason_OUTCOME_UNKNOWN:
	case pb.Reason_NOT_LEADER, pb.Reason_NO_QUORUM:
		n.doubt(s)
		s.restAt = now.Add(hint(refusal))
	default:
		n.roundTrip += (min(now.Sub(c.sent), maxRoundTrip) - n.roundTrip) / 8
		s.doubted, s.place.failures = false, 0
		if refusal == nil { // A follower can refuse without asking the leader.
			n.timeAnswer(now, s, c)
		}
		if s != n.active && n.active != nil && !n.proven && s.healthy() {
			n.doubt(n.active) // Whichever answers first wins.
			n.activate(s)
		}
		n.proven = n.proven || s == n.active
	}
}

// Broke reports that a session has ended, or could not be opened.
func (n *Node) Broke(now mono.Instant, id SessionID, why error) {
	if s := n.session(id); s != nil {
		n.fail(now, s, why)
	}
}

func (n *Node) fail(now mono.Instant, s *session, why error) {
	n.backOff(now, s.place, why)
	n.hangUp(s)
}

func (n *Node) hangUp(s *session) {
	for _, c := range s.copies.all() {
		if c.op != nil {
			c.op.on &^= s.bit
			c.op.Unaccounted = c.op.Unaccounted || !c.op.done
			n.enqueue(c.op)
		}
	}
	s.copies = queue[sentCopy]{}
	n.open = slices.DeleteFunc(n.open, func(o *session) bool { return o == s })
	if n.active == s {
		n.active = nil
	}
	n.out.Hangups = append(n.out.Hangups, s.id)
}

func (n *Node) doubt(s *session) {
	if s.serving() && !s.doubted {
		s.doubted = true
		n.hedge(s)
	}
}

// hedge has everything that s owes sent on the active session too.
func (n *Node) hedge(s *session) {
	for _, c := range s.copies.all() {
		if c.op != nil {
			n.enqueue(c.op)
		}
	}
}

// verdictAt is when the session is next doubted or given up, unless it delivers something.
func (n *Node) verdictAt(s *session) (doubtAt, deadAt mono.Instant) {
	switch {
	case s.view == nil:
		return mono.Never, s.dialed.Add(openTimeout)
	case s.idle():
		return mono.Never, mono.Never
	}
	deadAt = min(s.quietSince.Add(deadSilence+deadRoundTrips*n.roundTrip), s.copies.first().sent.Add(deadCall))
	patience := n.basePatience + 2*n.roundTrip
	switch {
	case s.doubted || !s.serving():
		return mono.Never, deadAt
	case s.view.Server == s.view.Leader && s.view.Term < n.term:
		patience = deposedPatience + 2*n.roundTrip
	case s != n.active || !n.proven:
		patience += electionPatience
	case n.spread && s.view.Server != n.leader:
		patience += relayPatience
	case s.beatUnheard:
		return min(s.quietSince.Add(patience), s.beatSent.Add(patience-n.basePatience/2)), deadAt
	}
	return s.quietSince.Add(patience), deadAt
}

func (n *Node) watchSilence() {
	for _, s := range n.open {
		doubtAt, deadAt := n.verdictAt(s)
		n.wakeAt(min(doubtAt, deadAt))
	}
}

func (n *Node) tendSessions(now mono.Instant) {
	for _, s := range slices.Backward(n.open) {
		if doubtAt, deadAt := n.verdictAt(s); now >= deadAt {
			n.fail(now, s, errSilent)
		} else if now >= doubtAt {
			n.challenge(now, s)
		}
	}
	if best := n.best(); best != n.active {
		n.activate(best)
		if best != nil && n.ready[vital].len() == 0 && n.incarnation != 0 {
			n.beat(now, now, nil) // For it to prove itself with, and to draw the leader's notices to it.
		}
	}
	n.prune()
	for _, s := range n.open {
		if s != n.active && s.view != nil && s.idle() && n.due(now, s.nextTrial()) {
			n.probe(now, s)
		}
	}
}

// challenge doubts a silent session. The active one races its successor for a heartbeat, which
// waits for no disk: if it was only slow, it wins, and nothing heavier has been sent twice.
func (n *Node) challenge(now mono.Instant, s *session) {
	if s == n.active && n.incarnation != 0 {
		n.beat(now, now, nil)
		n.pack(&parcel{}, s, n.copyFor(now, s, n.lastBeat))
	}
	n.doubt(s)
}

// best returns the session that should carry the calls, or nil if none can.
func (n *Node) best() (best *session) {
	for _, s := range n.open {
		if s.serving() && (best == nil || n.outranks(s, best)) {
			best = s
		}
	}
	return best
}

func (n *Node) outranks(s, other *session) bool {
	switch {
	case s.healthy() != other.healthy():
		return s.healthy()
	case s.healthy() && n.spread && s.sluggish != other.sluggish:
		return other.sluggish
	case s.healthy() && n.appeal(s.member) != n.appeal(other.member):
		return n.appeal(s.member) > n.appeal(other.member)
	}
	return s == n.active
}

// activate moves to s what any other session owes. Even one that seems healthy may be to a leader
// that has just died: s can have news of the election before the silence has been noticed.
func (n *Node) activate(s *session) {
	n.proven = n.proven && n.active != nil && n.active.healthy()
	n.active = s
	for _, other := range n.open {
		n.hedge(other)
	}
}

// probe finds out whether an idle session would serve, by a read that goes all the way to the
// leader. A heartbeat would do as well, but would draw the leader's notices to this session.
func (n *Node) probe(now mono.Instant, s *session) {
	op := &Op{purpose: toProbe, Call: &pb.Call{Request: &pb.Call_GetLease{GetLease: &pb.GetLeaseRequest{Shard: n.cfg.Name}}}}
	n.pack(&parcel{}, s, n.copyFor(now, s, op))
	s.probeAt, s.restAt = n.nextProbe(now), now.Add(probeDoubted)
}

func (s *session) nextTrial() mono.Instant {
	if s.doubted {
		return s.restAt
	}
	return s.probeAt
}

func (n *Node) nextProbe(now mono.Instant) mono.Instant {
	return now.Add(n.between(probeEvery/2, probeEvery*3/2))
}

func (n *Node) count(matches func(*session) bool) (count int) {
	for _, s := range n.open {
		if matches(s) {
			count++
		}
	}
	return count
}
