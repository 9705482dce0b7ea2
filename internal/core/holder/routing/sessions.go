package routing

import (
	"cmp"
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
	measured   bool       // Its place has a distance from it.

	ways       [calls.Lanes]way
	partsSince mono.Instant // When a large message began to arrive, until it is whole.
	reroutedAt mono.Instant // When its server last told of a new term.
	// sound means that the session reaches a leader, however slowly, as far as we know. A slow one is kept, since another would cost a busy
	// cluster a handshake.
	sound     bool
	refusing  bool         // Its server has said that it has no leader.
	crowded   bool         // Its server has just said that it is short of connections.
	retryAt   mono.Instant // After a refusal, it is sent no ping before this.
	probeAt   mono.Instant
	knockedAt mono.Instant
	keptUntil mono.Instant // It is not pruned before this, since calls have lately moved to it.
}

func (s *session) dial() Dial {
	if s == nil {
		return Dial{}
	}
	return Dial{s.id, s.place.address}
}

func (s *session) usable() bool  { return s.view.GetServing() && s.member != nil }
func (s *session) idle() bool    { return s.stream.Idle() }
func (s *session) isSound() bool { return s.sound }

// lostQuorum reports whether the session's server says that most of the voters are silent.
func (s *session) lostQuorum() bool {
	heard, silent := s.voters()
	return silent > heard
}

// lastTwo reports whether it says that just two are left, and are a majority.
func (s *session) lastTwo() bool {
	heard, silent := s.voters()
	return heard == 2 && silent < heard
}

func (s *session) voters() (heard, silent int) {
	for _, server := range s.view.GetConfiguration().GetServers() {
		if server.Role == pb.Voter && slices.Contains(s.view.Silent, server.Id) {
			silent++
		} else if server.Role == pb.Voter {
			heard++
		}
	}
	return heard, silent
}

func (r *Router) session(id calls.SessionID) *session {
	for _, s := range r.open {
		if s.id == id {
			return s
		}
	}
	return nil
}

// Receiving takes a part of a large message.
func (r *Router) Receiving(now mono.Instant, id calls.SessionID) {
	if s := r.session(id); s != nil {
		s.stream.Heard(now)
		s.partsSince = cmp.Or(s.partsSince, now)
	}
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
	s.partsSince = 0
	s.crowded = d.Crowded
	if led {
		s.stream.Heard(now)
	}
	return true
}

// Match returns the copy that an answer from an open session is to, if it was still owed.
func (r *Router) Match(now mono.Instant, id calls.SessionID, answer *pb.Answer) (calls.Copy, bool) {
	s := r.session(id)
	c, ok := r.calls.Match(s.stream, answer.Id)
	if ok {
		r.learn(now, s, c, answer.GetRefusal())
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
	for l := range calls.Lanes {
		if r.carrier[l] == s {
			r.carrier[l] = nil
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
