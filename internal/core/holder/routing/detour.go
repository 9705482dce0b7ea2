package routing

import (
	"time"

	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// A follower whose link to the leader loses packets passes every trial, because heartbeats are relayed on a lane of
// their own, which is nearly empty. A probe shares the lane of reads and writes, and waits for no disk. So a follower that
// has kept a call for some time is sent a probe, and is avoided if it keeps that too.
//
// That is done only while another session is healthy and no server is short of CPU. It opens no
// session, and the copies that it moves are paid for from the retry budget.
const (
	// A call may wait this long before the probe is sent, and the probe this long, each plus the other session's round trip.
	soundAfter, stuckAfter = 200 * time.Millisecond, 400 * time.Millisecond
	// Slow disks make every write late, and must not bring a probe for each.
	soundEvery = time.Second
	// The lane empties once the nodes have left, so no probe could tell that the link has mended. They try it again
	// after a time drawn from this range.
	minDetour, maxDetour = 10 * time.Second, 20 * time.Second
)

// A detour is about one server's link to one leader, and so ends with the term.
type detour struct {
	termBegan mono.Instant // What a probe waited before this is put down to the election.
	around    uint64       // The server that is avoided, or zero.
	until     mono.Instant
}

// A sounding is the last probe that was sent after a late call.
type sounding struct {
	probe *calls.Op // Nil once it has been answered.
	sent  mono.Instant
}

func (r *Router) avoids(server uint64) bool { return server == r.detour.around }

// tendDetour ends a detour that has had its time, and begins one if the follower that relays is stuck.
func (r *Router) tendDetour(now mono.Instant) {
	d := &r.detour
	if d.around != 0 && r.alarm.Due(now, d.until) {
		d.around = 0
	}
	s := r.carrier[relayed]
	if s == nil || s.idle() || r.leads(s) {
		return
	}
	other := r.alternative(s)
	switch {
	case other == nil:
	case s.sounding.probe != nil:
		if r.alarm.Due(now, max(s.sounding.sent, d.termBegan).Add(stuckAfter+other.roundTrip())) {
			d.around, d.until = s.view.Server, now.Add(r.between(minDetour, maxDetour))
		}
	case s.trial.open: // It may be late with everything, which the trial will show.
	case r.alarm.Due(now, max(s.stream.OwedSince().Add(soundAfter+other.roundTrip()), s.sounding.sent.Add(soundEvery))):
		s.sounding = sounding{r.probe(now, s), now}
	}
}

// alternative returns a session that is above suspicion and could take the calls of s, or nil. There is none while any server
// asks for a gap, for then calls are late for want of CPU. A narrow window is no such sign: a stuck follower's calls narrow it too.
func (r *Router) alternative(s *session) (found *session) {
	for _, other := range r.open {
		if other.stream.Credit().Gap() > 0 {
			return nil
		}
		if other != s && other.healthy() && !other.trial.open {
			found = other
		}
	}
	return found
}
