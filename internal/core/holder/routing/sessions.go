package routing

import (
	"errors"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// A session is judged by its silence: how long it has owed answers and delivered nothing at all. A
// busy server keeps delivering something, so overload is not doubled by sending everything twice.
const (
	// The active session is suspected after a silence drawn from this range, plus two round trips. A
	// heartbeat waits for no disk, and gets half: the calls are then at a follower before an election ends.
	minTimeout, maxTimeout = 100 * time.Millisecond, 150 * time.Millisecond
	// A session that has just taken over may be holding our calls through an election, of up to
	// 300 ms, and perhaps a second one. Suspecting it makes the whole fleet dial, so it gets this long
	// on top. That leaves more than half of the promised 2 s for a third server.
	electionAllowance = 550 * time.Millisecond
	// While the fleet is spread, most of it is with followers, which fall silent for every election. Were
	// they all suspected, the copies and the dials would fill links that are known to be narrow.
	relayAllowance = 250 * time.Millisecond
	// A leader that another session says has been replaced gets only this: if it lives, it is relaying.
	deposedTimeout = 20 * time.Millisecond
	// No one answer counts for more than this in the round trip, so an outage is soon forgotten.
	maxRoundTrip = 400 * time.Millisecond
	// A server answers within 2 s. After that TCP is backing off, and a new connection is quicker.
	// If answers have been slow, it is more likely saturated, and gets up to 12 x 400 ms on top.
	deadSilence    = 2500 * time.Millisecond
	deadRoundTrips = 12
	// A server that talks but leaves a call unanswered for this long is broken too.
	deadCall = 10 * time.Second

	// An idle session is tried this often on average: 800 reads a second from 4,000 nodes.
	probeEvery = 5 * time.Second
	// A suspected one is tried as often as its hints allow, or this.
	probeSuspected = 200 * time.Millisecond
)

var errSilent = errors.New("it does not answer")

type session struct {
	id     calls.SessionID
	stream *calls.Stream
	place  *place
	dialed mono.Instant
	// Its address has accepted the connection, and the handshake has until then to itself.
	aloneUntil mono.Instant
	view       *pb.View   // Nil until it is established.
	member     *pb.Server // Its server in the newest configuration, if it is there.

	suspected bool         // It fell silent or could not reach a leader, and has not served since.
	retryAt   mono.Instant // While suspected, it is sent nothing before this.
	probeAt   mono.Instant
	latency
}

func (s *session) serving() bool { return s.view.GetServing() }
func (s *session) healthy() bool { return s.serving() && s.member != nil && !s.suspected }
func (s *session) idle() bool    { return s.stream.Idle() }

// lostQuorum reports whether the session's server says that most of the voters are silent.
func (s *session) lostQuorum() bool {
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

func (r *Router) session(id calls.SessionID) *session {
	for _, s := range r.open {
		if s.id == id {
			return s
		}
	}
	return nil
}

// Delivered takes a message from a session, and reports whether its answers and notices are to be used.
// Give each answer to Match.
func (r *Router) Delivered(now mono.Instant, id calls.SessionID, d *pb.Delivery) bool {
	s := r.session(id)
	if s == nil {
		return false
	}
	// A server that has no leader still has views to tell of. Only signs of a leader end a silence.
	led := len(d.Answers)+len(d.Notices) > 0 || d.View.GetTerm() > s.view.GetTerm()
	if d.View != nil {
		kept := r.viewed(now, s, d.View)
		if !kept {
			return false
		}
	}
	if s.view == nil {
		return false
	}
	if led {
		s.stream.Heard(now)
	}
	if d.View != nil && s.lostQuorum() {
		r.suspect(s)
	}
	return true
}

// Match returns the copy that an answer from an open session is to, if it was still owed.
func (r *Router) Match(now mono.Instant, id calls.SessionID, answer *pb.Answer) (calls.Copy, bool) {
	s := r.session(id)
	c, ok := r.calls.Match(s.stream, answer.Id)
	if ok {
		r.judge(now, s, c, answer.GetRefusal())
	}
	return c, ok
}

// judge learns from an answer whether the session reaches a leader.
func (r *Router) judge(now mono.Instant, s *session, c calls.Copy, refusal *pb.Refusal) {
	switch refusal.GetReason() {
	case pb.Reason_OUTCOME_UNKNOWN:
	case pb.Reason_NOT_LEADER, pb.Reason_NO_QUORUM:
		r.suspect(s)
		s.retryAt = now.Add(calls.Hint(refusal))
	default:
		r.roundTrip += (min(now.Sub(c.Sent), maxRoundTrip) - r.roundTrip) / 8
		s.suspected = false
		s.place.failures = 0
		if refusal == nil { // A follower can refuse without asking the leader.
			r.timeAnswer(now, s, c)
		}
		if s != r.active && r.active != nil && !r.verified && s.healthy() {
			r.suspect(r.active) // Whichever answers first wins.
			r.activate(s)
		}
		r.verified = r.verified || s == r.active
	}
}

// Broke reports that a session has ended, or could not be opened.
func (r *Router) Broke(now mono.Instant, id calls.SessionID, why error) {
	if s := r.session(id); s != nil {
		r.fail(now, s, why)
	}
}

func (r *Router) fail(now mono.Instant, s *session, why error) {
	r.backOff(now, s.place, why)
	r.hangUp(s)
}

func (r *Router) hangUp(s *session) {
	r.calls.CloseStream(s.stream)
	r.open = slices.DeleteFunc(r.open, func(o *session) bool { return o == s })
	if r.active == s {
		r.active = nil
	}
	r.out.Hangups = append(r.out.Hangups, s.id)
}

func (r *Router) suspect(s *session) {
	if s.serving() && !s.suspected {
		s.suspected = true
		r.calls.Hedge(s.stream)
	}
}

// verdictAt is when the session is next suspected or given up, unless it delivers something.
func (r *Router) verdictAt(s *session) (suspectAt, deadAt mono.Instant) {
	switch {
	case s.view == nil:
		return mono.Never, s.dialed.Add(openTimeout)
	case s.idle():
		return mono.Never, mono.Never
	}
	quietSince := s.stream.QuietSince()
	beatSent, beatUnheard := s.stream.UnheardBeat()
	deadAt = min(quietSince.Add(deadSilence+deadRoundTrips*r.roundTrip), s.stream.OwedSince().Add(deadCall))
	timeout := r.baseTimeout + 2*r.roundTrip
	switch {
	case s.suspected || !s.serving():
		return mono.Never, deadAt
	case s.view.Server == s.view.Leader && s.view.Term < r.term:
		timeout = deposedTimeout + 2*r.roundTrip
	case s != r.active || !r.verified:
		timeout += electionAllowance
	case r.spread && s.view.Server != r.leader:
		timeout += relayAllowance
	case beatUnheard:
		return min(quietSince.Add(timeout), beatSent.Add(timeout-r.baseTimeout/2)), deadAt
	}
	return quietSince.Add(timeout), deadAt
}

func (r *Router) watchSilence() {
	for _, s := range r.open {
		suspectAt, deadAt := r.verdictAt(s)
		r.alarm.Set(min(suspectAt, deadAt))
	}
}

func (r *Router) tendSessions(now mono.Instant) {
	for _, s := range slices.Backward(r.open) {
		if suspectAt, deadAt := r.verdictAt(s); now >= deadAt {
			r.fail(now, s, errSilent)
		} else if now >= suspectAt {
			r.challenge(now, s)
		}
	}
	if best := r.best(); best != r.active {
		r.activate(best)
		if best != nil && !r.calls.Waiting(calls.Vital) {
			r.heart.Beat(now) // To verify it with, and to draw the leader's notices to it.
		}
	}
	r.prune()
	for _, s := range r.open {
		if s != r.active && s.view != nil && s.idle() && r.alarm.Due(now, s.nextTrial()) {
			r.probe(now, s)
		}
	}
}

// challenge suspects a silent session. The active one races its successor for a heartbeat, which
// waits for no disk: if it was only slow, it wins, and nothing heavier has been sent twice.
func (r *Router) challenge(now mono.Instant, s *session) {
	if s == r.active {
		beat := r.heart.Beat(now)
		if beat != nil {
			r.calls.SendAlone(now, s.stream, beat)
		}
	}
	r.suspect(s)
}

// best returns the session that should carry the calls, or nil if none can.
func (r *Router) best() (best *session) {
	for _, s := range r.open {
		if s.serving() && (best == nil || r.outranks(s, best)) {
			best = s
		}
	}
	return best
}

func (r *Router) outranks(s, other *session) bool {
	switch {
	case s.healthy() != other.healthy():
		return s.healthy()
	case s.healthy() && r.spread && s.sluggish != other.sluggish:
		return other.sluggish
	case s.healthy() && r.appeal(s.member) != r.appeal(other.member):
		return r.appeal(s.member) > r.appeal(other.member)
	}
	return s == r.active
}

// activate moves to s what any other session owes. Even one that seems healthy may be to a leader
// that has just died: s can have news of the election before the silence has been noticed.
func (r *Router) activate(s *session) {
	r.verified = r.verified && r.active != nil && r.active.healthy()
	r.active = s
	for _, other := range r.open {
		r.calls.Hedge(other.stream)
	}
}

// probe finds out whether an idle session would serve, by a read that goes all the way to the
// leader. A heartbeat would do as well, but would draw the leader's notices to this session.
func (r *Router) probe(now mono.Instant, s *session) {
	op := calls.NewOp(calls.ToProbe, &pb.Call{Request: &pb.Call_GetLease{GetLease: &pb.GetLeaseRequest{Shard: r.calls.Node()}}})
	r.calls.SendAlone(now, s.stream, op)
	s.probeAt = r.nextProbe(now)
	s.retryAt = now.Add(probeSuspected)
}

func (s *session) nextTrial() mono.Instant {
	if s.suspected {
		return s.retryAt
	}
	return s.probeAt
}

func (r *Router) nextProbe(now mono.Instant) mono.Instant {
	return now.Add(r.between(probeEvery/2, probeEvery*3/2))
}

func (r *Router) count(matches func(*session) bool) (count int) {
	for _, s := range r.open {
		if matches(s) {
			count++
		}
	}
	return count
}
