package routing

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

type session struct {
	id     calls.SessionID
	stream *calls.Stream
	place  *place
	dialed mono.Instant
	// Its address has accepted the connection, and the handshake has until then to itself.
	aloneUntil mono.Instant
	view       *pb.View   // Nil until it is established.
	member     *pb.Server // Its server in the newest configuration, if it is there.

	crowded    bool // Its server has just said so.
	suspected  bool // See health.go.
	slow       bool // It has answered since it was suspected, but too late to be trusted again.
	roundTrips roundTrips
	trial      trial
	sounding   sounding     // See detour.go.
	retryAt    mono.Instant // While suspected, it is sent nothing before this.
	probeAt    mono.Instant
	reprobeAt  mono.Instant // In place of that, while suspected. It may be seconds away, and must not hold up a renewal.
}

func (s *session) dial() Dial {
	if s == nil {
		return Dial{}
	}
	return Dial{s.id, s.place.address}
}

func (s *session) serving() bool { return s.view.GetServing() }
func (s *session) healthy() bool { return s.serving() && s.member != nil && !s.suspected }
func (s *session) idle() bool    { return s.stream.Idle() }

// answering reports whether the session reaches a leader, however slowly. Another would cost a busy cluster a handshake,
// and be no quicker.
func (s *session) answering() bool { return s.healthy() || s.slow && s.member != nil }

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
	s.stream.Credited(d.Credit)
	s.crowded = d.Crowded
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
	for way := range routes {
		if r.carrier[way] == s {
			r.carrier[way] = nil
		}
	}
	r.out.Hangups = append(r.out.Hangups, s.id)
}

func (r *Router) count(matches func(*session) bool) (count int) {
	for _, s := range r.open {
		if matches(s) {
			count++
		}
	}
	return count
}
