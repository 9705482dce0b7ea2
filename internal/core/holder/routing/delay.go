package routing

import (
	"errors"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

const (
	// A Router's patience, the fixed part of each limit, is drawn from this range. Two limits pass before a write leaves a dead server.
	minPatience, maxPatience = 35 * time.Millisecond, 50 * time.Millisecond
	// dialPatience takes the place of that before another server is dialed. It must outlast two elections, or the whole fleet would dial at
	// once. It still leaves more than half of the promised 2 s for a third server.
	dialPatience = 600 * time.Millisecond

	// An average follows about this much of the past, or the last eight answers. None counts for more than maxSample, so an outage is soon forgotten.
	memory, maxSample = 2 * time.Second, 400 * time.Millisecond
	// A node that runs this much later than it meant to was paused. The pauses of a CPU quota are shorter, and count as part of every round
	// trip.
	ownPause = 250 * time.Millisecond

	// A server answers within 2 s. After that TCP is backing off, and a new connection is quicker.
	// If answers have been slow, it is more likely saturated, and gets this many round trips on top.
	deadSilence    = 2500 * time.Millisecond
	deadRoundTrips = 12
	// A server that talks but leaves a call unanswered for this long is broken too.
	deadCall = 10 * time.Second
)

var errSilent = errors.New("it does not answer")

// An estimate follows how long answers take. After two slow answers in a row it expects slow ones, so that lasting slowness is not taken
// for a fault.
type estimate struct {
	average, last, beforeLast time.Duration
	at                        mono.Instant // Of the last answer.
}

func (e *estimate) add(now mono.Instant, took time.Duration) {
	weight := min(1, max(1.0/8, now.Sub(e.at).Seconds()/memory.Seconds()))
	e.average += time.Duration(weight * float64(min(took, maxSample)-e.average))
	e.last, e.beforeLast = took, e.last
	e.at = now
}

func (e *estimate) lowerTo(other estimate) {
	*e = estimate{min(e.average, other.average), min(e.last, other.last), min(e.beforeLast, other.beforeLast), other.at}
}

func (e *estimate) lately() time.Duration { return min(e.last, e.beforeLast) }
func (e *estimate) usual() time.Duration  { return max(e.average, e.lately()) }

// A way is one lane of one session.
type way struct {
	pings, work estimate     // Work is any other call, which may wait for a disk.
	proven      mono.Instant // When the latest of the answered pings was sent.
	checkedAt   mono.Instant // When late work last caused a ping here...
	hedgedAt    mono.Instant // ...and when another session's late ping did.

	beaten  bool     // It is late by the measure of some other session. See beatenAt.
	movedTo *session // While it is beaten: where the calls that it owes have been sent again.
}

// usual is what a ping should take, by the last ones or by the gap that the server asks for.
func (s *session) usual(l calls.Lane) time.Duration {
	return max(s.ways[l].pings.usual(), s.stream.Credit().Gap())
}

// delay is what a ping would take now.
func (s *session) delay(now mono.Instant, l calls.Lane) time.Duration {
	delay := max(s.usual(l), s.ways[l].pings.last)
	if since, owes := s.asked(l); owes {
		return max(delay, now.Sub(since))
	}
	return delay
}

// asked returns since when a session has owed a ping that tells of a lane. Whatever holds up renewals holds up all else.
func (s *session) asked(l calls.Lane) (since mono.Instant, owes bool) {
	if since, owes = s.stream.OwesPing(l); owes {
		return since, true
	}
	return s.stream.OwesPing(calls.Leases)
}

// limit returns how long an answer may take before it is late: twice what is expected, plus the Router's patience.
func (r *Router) limit(expected time.Duration) time.Duration { return r.patience + 2*expected }

// Each of the following functions returns the time at which something is done about a session, unless it answers first.

// checkAt is when a ping is sent after a call that is late. The call itself is not sent again, since a slow disk or a busy leader would
// hold up both copies.
func (r *Router) checkAt(s *session, l calls.Lane) mono.Instant {
	w := &s.ways[l]
	since, waits := s.stream.Unvouched(l)
	if _, owes := s.asked(l); !waits || owes || w.beaten {
		return mono.Never
	}
	since, owed := max(since, s.reroutedAt), max(s.stream.OwedSince(), s.reroutedAt)
	return max(s.retryAt, since.Add(r.limit(max(w.work.usual(), s.delay(since, calls.Leases), 2*w.checkedAt.Sub(owed)))))
}

// hedgeAt is when a ping that is late on s is sent by the other session too. That is done even if the other has been slow, since it may
// have recovered, but not if it owes a ping already.
func (r *Router) hedgeAt(s, other *session, l calls.Lane) mono.Instant {
	since, owes := s.stream.OwesPing(l)
	if _, asked := other.asked(calls.Data); !owes || asked || s.ways[l].beaten || !other.usable() || other.ways[l].proven >= since {
		return mono.Never
	}
	if since == s.ways[l].hedgedAt && s != r.carrier[l] { // A hedge is not hedged in its turn, or the two would take turns for as long as both were slow.
		return mono.Never
	}
	expected := min(s.ways[l].pings.usual(), other.ways[l].pings.usual())
	for _, w := range &other.ways {
		if w.pings.at >= since { // That is news of how it does now.
			expected = max(expected, w.pings.last)
		}
	}
	return max(other.retryAt, since.Add(r.limit(expected)))
}

// beatenAt is when a session is late by the measure of another. A ping's age counts only if the other has answered a later one:
// an election delays both alike, and sending everything twice would only add to the load.
func (r *Router) beatenAt(now mono.Instant, s, other *session, l calls.Lane) mono.Instant {
	if !other.sound || s == other {
		return mono.Never
	}
	limit := r.limit(other.delay(now, l))
	switch {
	case !s.sound:
		return now
	case l == calls.Data && r.leads(other) && other.stream.Credit().Gap() > 0: // The other is the leader, which is short of CPU already.
		return mono.Never
	case s.usual(l) > limit && max(other.ways[calls.Leases].pings.at, other.ways[calls.Data].pings.at) >= r.termBegan: // The other must have answered in this term, or it may have died with the last leader.
		return now
	}
	if since, owes := s.stream.OwesPing(l); owes && other.ways[l].proven >= since {
		return since.Add(limit)
	}
	return mono.Never
}

// overdueAt is when a ping is late even by the measure of a session that has yet to be dialed. What slows one server often slows all.
func (r *Router) overdueAt(since mono.Instant, l calls.Lane) mono.Instant {
	var slowest time.Duration
	for _, s := range r.open {
		slowest = max(slowest, s.usual(l), s.usual(calls.Leases))
	}
	return max(since, r.thawedAt).Add(dialPatience + 2*slowest)
}

// silentAt is when a session ceases to be sound, which is when a ping on it is overdue. If the leases have only two fifths of their time
// left, a late renewal is enough, even if the session answers all else.
func (r *Router) silentAt(s *session) mono.Instant {
	at := mono.Never
	for l := range calls.Lanes {
		if since, owes := s.stream.OwesPing(l); owes {
			at = min(at, r.overdueAt(max(since, s.stream.QuietSince()), l))
		}
	}
	if since, owes := s.stream.OwesPing(calls.Leases); owes && r.renewedAt != 0 && since < r.renewedAt.Add(r.cfg.LeaseLasts) && !r.squeezed() {
		at = min(at, max(r.renewedAt.Add(r.cfg.LeaseLasts*3/5), max(since, r.thawedAt).Add(r.limit(r.renewals.lately()))))
	}
	return at
}

// deadAt is when a silent session is hung up. It is given longer if any server asks for a gap: a starved server is late even to ask for one
// itself, and has no time for a new handshake.
func (r *Router) deadAt(s *session) mono.Instant {
	switch {
	case s.view == nil:
		return s.dialed.Add(OpenTimeout)
	case s.idle():
		return mono.Never
	}
	usual := max(s.usual(calls.Leases), s.usual(calls.Data), r.widestGap())
	at := s.stream.QuietSince().Add(deadSilence + deadRoundTrips*usual)
	if s.stream.Credit().Gap() > 0 { // It may have time for renewals alone, and would have none for a handshake.
		return at
	}
	return min(at, s.stream.OwedSince().Add(deadCall))
}

// knockAt is when a silent session or handshake that is still waited for is sent an empty message. A machine that has restarted resets
// a connection from before only when something arrives by it, and its address is not dialed while the session lasts.
func (r *Router) knockAt(s *session) mono.Instant {
	at := max(s.dialed, s.stream.QuietSince(), s.knockedAt).Add(deadSilence)
	if s.idle() && s.view != nil || r.deadAt(s) < at.Add(dialPatience) { // It is about to be hung up anyway.
		return mono.Never
	}
	return at
}

// squeezed reports whether any server asks for a gap, in which case calls are late for want of CPU, and handshakes would hurt.
func (r *Router) squeezed() bool { return r.widestGap() > 0 }

func (r *Router) widestGap() (gap time.Duration) {
	for _, s := range r.open {
		gap = max(gap, s.stream.Credit().Gap())
	}
	return gap
}

// beginTerm lowers the estimates of beaten sessions to those of the carriers, since the last leader's links may have been to blame. It
// raises no estimate, or a dead session would be waited for many times as long.
func (r *Router) beginTerm(now mono.Instant) {
	r.termBegan = now
	for _, s := range r.open {
		for l, best := range r.carrier {
			if best != nil && s.ways[l].beaten {
				s.ways[l].pings.lowerTo(best.ways[l].pings)
			}
		}
	}
}

// reroute is called when a session's server has a new leader, and has relayed all the unanswered calls to it afresh. They are judged as if
// they had just been sent, and their wait for the election is kept out of the session's estimates.
func (s *session) reroute(now mono.Instant) {
	s.reroutedAt = now
	s.stream.Unvouch()
	s.ways[calls.Data].pings = s.ways[calls.Leases].pings // Probes are sent mostly in times of trouble, so the last ones measured the trouble with the last leader.
	for l := range s.ways {
		s.ways[l].work = estimate{}
	}
}

// noticePause keeps the node's own pause out of its estimates. The answers that have waited for it all look as slow as that was long,
// and if their server has died meanwhile, it would be waited for twelve times as long.
func (r *Router) noticePause(now mono.Instant) {
	if r.wakeAt < now.Add(-ownPause) {
		r.thawedAt = now
	}
}

// learn takes from an answer whether the session reaches a leader, and how soon.
func (r *Router) learn(now mono.Instant, s *session, c calls.Copy, refusal *pb.Refusal) {
	l, ping := c.Ping()
	reason := refusal.GetReason()
	unled := reason == pb.Reason_NOT_LEADER || reason == pb.Reason_NO_QUORUM
	if ping && l == calls.Leases && reason.Transient() { // A renewal's hint counts from its sending, since the server may have kept it for that long already.
		s.retryAt = max(s.retryAt, c.Sent.Add(calls.Hint(refusal)))
	} else if unled || ping && reason.Transient() {
		s.retryAt = now.Add(calls.Hint(refusal))
	}
	if unled || reason == pb.Reason_OUTCOME_UNKNOWN {
		s.refusing = s.refusing || unled
		return
	}
	s.refusing = false
	s.place.failures = 0
	r.ledAt = now

	w, took := &s.ways[l], now.Sub(c.Sent)
	r.measure(s, took)
	proves := ping && !reason.Transient() // A follower can refuse without asking the leader.
	renews := proves && l == calls.Leases && !c.Op.Done()
	if proves {
		w.proven = max(w.proven, c.Sent)
	}
	if renews {
		r.renewedAt = max(r.renewedAt, c.Sent)
		r.noticesBy = s
	}
	if r.noticePause(now); c.Sent < r.thawedAt || reason.Transient() && took < s.usual(l) {
		return
	}
	if renews {
		r.renewals.add(now, took)
	}
	if c.Sent < s.reroutedAt {
		return
	}
	if !ping {
		w.work.add(now, took)
		return
	}
	w.pings.add(now, took)
	if leases := &s.ways[calls.Leases].pings; l == calls.Data && took < leases.usual() {
		leases.add(now, took) // Renewals come first everywhere, so one would have been no slower.
	}
}
