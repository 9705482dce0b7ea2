package routing

import (
	"errors"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// A late answer does not show whose fault it is. An election or a busy leader delays every session alike, and
// sending everything twice would then only add to the load. So a late answer starts a trial, in which every healthy
// session is sent the same heartbeat, and a session is suspected if another answers well before it does.
const (
	// An answer is late after a time drawn from this range, plus two of its session's round trips.
	minPatience, maxPatience = 50 * time.Millisecond, 75 * time.Millisecond
	// The time drawn is at most this part of the ttl. The round trips are never cut short: once they had passed a fixed
	// limit, every heartbeat would start a trial, and a cluster that was slow would be sent three times as much.
	patiencesPerTTL = 8
	// No one answer counts for more than this in the round trip, so an outage is soon forgotten.
	maxRoundTrip = 400 * time.Millisecond
	// If nobody answers, a session may be holding our calls through an election, of up to 300 ms, and perhaps a
	// second one. Suspecting it makes the whole fleet dial, so a trial may go unanswered for this long.
	// That leaves more than half of the promised 2 s for a third server.
	electionAllowance = 600 * time.Millisecond

	// A server answers within 2 s. After that TCP is backing off, and a new connection is quicker.
	// If answers have been slow, it is more likely saturated, and gets up to 12 x 400 ms on top.
	deadSilence    = 2500 * time.Millisecond
	deadRoundTrips = 12
	// A server that talks but leaves a call unanswered for this long is broken too.
	deadCall = 10 * time.Second

	// An idle session is probed this often on average: at most 800 reads a second from 4,000 nodes.
	probeEvery = 5 * time.Second
	// A suspected one is probed as often as its hints allow, or this.
	probeSuspected = 200 * time.Millisecond
)

var errSilent = errors.New("it does not answer")

// A session's trial is open until it answers any call that was sent since the trial began.
type trial struct {
	open   bool
	began  mono.Instant
	lostAt mono.Instant // Never, until another session has answered.
}

func (r *Router) patience(s *session) time.Duration { return r.basePatience + 2*s.roundTrip }

// tryAt, suspectAt and deadAt are when each will befall a session, unless it answers first.

func (r *Router) tryAt(s *session) mono.Instant {
	if !s.healthy() || s.idle() || s.trial.open {
		return mono.Never
	}
	if sent, ok := s.stream.Unheard(); ok {
		return sent.Add(r.patience(s))
	}
	return s.stream.QuietSince().Add(electionAllowance)
}

func (r *Router) suspectAt(s *session) mono.Instant {
	if !s.healthy() || !s.trial.open {
		return mono.Never
	}
	return min(s.trial.lostAt, max(s.trial.began, s.stream.QuietSince()).Add(electionAllowance+2*s.roundTrip))
}

func (s *session) deadAt() mono.Instant {
	switch {
	case s.view == nil:
		return s.dialed.Add(openTimeout)
	case s.idle():
		return mono.Never
	}
	return min(s.stream.QuietSince().Add(deadSilence+deadRoundTrips*s.roundTrip), s.stream.OwedSince().Add(deadCall))
}

// judgeWaits acts on the answers that have not come. A trial comes last, since a session that is hung up may be sent nothing.
func (r *Router) judgeWaits(now mono.Instant) {
	for _, s := range slices.Backward(r.open) {
		if now >= s.deadAt() {
			r.fail(now, s, errSilent)
		} else if now >= r.suspectAt(s) {
			r.suspect(s)
		}
	}
	if r.count(func(s *session) bool { return now >= r.tryAt(s) }) > 0 {
		r.beginTrial(now)
	}
}

// beginTrial uses a heartbeat, which waits for no disk and is never shed, and which renews by whichever way it arrives.
func (r *Router) beginTrial(now mono.Instant) {
	op := r.heart.Beat(now)
	if op == nil {
		op = r.newProbe()
	}
	for _, s := range r.open {
		if !s.healthy() {
			continue
		}
		r.calls.SendAlone(now, s.stream, op)
		if !s.trial.open {
			s.trial = trial{open: true, began: now, lostAt: mono.Never}
		}
	}
}

// judge learns from an answer whether the session reaches a leader, and how soon.
func (r *Router) judge(now mono.Instant, s *session, c calls.Copy, refusal *pb.Refusal) {
	if s.trial.open && c.Sent >= s.trial.began {
		s.trial = trial{}
	}
	switch refusal.GetReason() {
	case pb.Reason_OUTCOME_UNKNOWN:
		return
	case pb.Reason_NOT_LEADER, pb.Reason_NO_QUORUM:
		r.suspect(s)
		s.retryAt = now.Add(calls.Hint(refusal))
		return
	}
	took := now.Sub(c.Sent)
	s.roundTrip += (min(took, maxRoundTrip) - s.roundTrip) / 8
	s.place.failures = 0
	if s.suspected && r.acquits(took) {
		s.suspected = false
		s.trial = trial{}
	}
	if refusal != nil { // A follower can refuse without asking the leader.
		return
	}
	for _, other := range r.open {
		if other.trial.open && c.Sent >= other.trial.began {
			other.trial.lostAt = min(other.trial.lostAt, now.Add(r.patience(s)/2))
		}
	}
}

// acquits reports whether an answer that took so long ends a suspicion. If any did, a server that is always
// late would always get its calls back.
func (r *Router) acquits(took time.Duration) bool {
	rival := r.carrier[direct]
	return rival == nil || !rival.healthy() || took <= r.patience(rival)
}

func (r *Router) suspect(s *session) {
	if s.serving() && !s.suspected {
		s.suspected = true
		r.calls.Hedge(s.stream)
	}
}

// probeIdle finds out whether the sessions that owe nothing would serve. Heartbeats do that for the one that carries them.
func (r *Router) probeIdle(now mono.Instant) {
	for _, s := range r.open {
		at := s.probeAt
		if s.suspected {
			at = s.retryAt
		}
		if s != r.carrier[direct] && s.view != nil && s.idle() && r.alarm.Due(now, at) {
			r.calls.SendAlone(now, s.stream, r.newProbe())
			s.probeAt = r.nextProbe(now)
			s.retryAt = now.Add(probeSuspected)
		}
	}
}

// newProbe returns a read that goes all the way to the leader. A heartbeat would draw the leader's notices after it.
func (r *Router) newProbe() *calls.Op {
	return calls.NewOp(calls.ToProbe, &pb.Call{Request: &pb.Call_GetLease{GetLease: &pb.GetLeaseRequest{Shard: r.calls.Node()}}})
}

func (r *Router) nextProbe(now mono.Instant) mono.Instant {
	return now.Add(r.between(probeEvery/2, probeEvery*3/2))
}
