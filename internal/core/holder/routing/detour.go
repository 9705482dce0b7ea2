package routing

import (
	"cmp"
	"slices"
	"time"

	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// A follower whose link to the leader loses packets passes every trial, because heartbeats are relayed on a lane of
// their own, which is nearly empty. A probe shares the lane of reads and writes, and waits for no commit. So a follower that
// has kept a call for some time is sent a probe. If it keeps that too, another session is sent one, since both would wait for
// a leader whose store is behind. The follower is avoided if only that is answered.
//
// That is done only while no server is short of CPU. A follower that alone is short of it is avoided too, with no probe. A detour
// opens no session, but hastens the one to the leader if the node has yet to open it. The copies that it moves are paid for from the retry budget.
const (
	// The wait before each of those three steps.
	soundAfter = 200 * time.Millisecond
	// A follower that has kept its probe for a time from this range is reason to dial the leader now. That leaves time for the detour within the promise.
	minHasten, maxHasten = 400 * time.Millisecond, 700 * time.Millisecond
	// Slow disks make every write late, and must not bring a probe for each.
	soundEvery = time.Second
	// A follower that alone asks for a gap is left after this long. A burst is over sooner.
	starvedFor = 500 * time.Millisecond
	// The lane empties once the nodes have left, so no probe could tell that the link has mended. They try it again
	// after a time drawn from this range.
	minDetour, maxDetour = 10 * time.Second, 20 * time.Second
)

// A detour is about servers' links to one leader, and so ends with the term.
type detour struct {
	termBegan   mono.Instant // What a probe waited before this is put down to the election.
	around      []avoided    // Were it only the last, going round a second stuck follower would lead back to the first.
	seeksLeader bool         // A follower has kept a probe, and the other session may be to another such.
	starvedAt   mono.Instant // Since when the follower that relays has been starved alone, or zero.
}

type avoided struct {
	server uint64
	until  mono.Instant
}

// A sounding is the last probe that was sent after a late call.
type sounding struct {
	probe *calls.Op    // Nil once it has been answered.
	at    mono.Instant // When it was sent, or answered.
	// When it will be reason to dial, or zero if it has been.
	hastens mono.Instant
}

func (r *Router) avoids(server uint64) bool {
	return slices.ContainsFunc(r.detour.around, func(a avoided) bool { return a.server == server })
}

func (d *detour) readmit(server uint64) {
	d.around = slices.DeleteFunc(d.around, func(a avoided) bool { return a.server == server })
}

// beginTerm ends any detour. But if the last leader was replaced while calls waited, its links may be why, and those calls have
// no time left to find that out by way of it.
func (r *Router) beginTerm(now mono.Instant, leader uint64) {
	r.detour = detour{termBegan: now}
	waited := func(s *session) bool { return s.suspected || !s.idle() && now.Sub(s.stream.OwedSince()) >= soundAfter }
	if leader != r.leader && r.count(waited) > 0 {
		r.goRound(now, r.leader)
	}
}

// tendDetour ends a detour that has had its time, and begins one if the follower that relays is stuck.
func (r *Router) tendDetour(now mono.Instant) {
	d := &r.detour
	d.around = slices.DeleteFunc(d.around, func(a avoided) bool { return r.alarm.Due(now, a.until) })
	s := r.carrier[relayed]
	if s == nil || r.leads(s) || !r.starvedAlone(s) {
		d.starvedAt = 0
	} else if d.starvedAt = cmp.Or(d.starvedAt, now); r.alarm.Due(now, d.starvedAt.Add(starvedFor)) {
		r.goRound(now, s.view.Server)
	}
	if s == nil || s.idle() || r.leads(s) {
		return
	}
	other, leaderless := r.alternative(s), r.mayHasten(s)
	switch {
	case other == nil && !leaderless:
	case s.sounding.probe != nil:
		if leaderless && s.sounding.hastens != 0 && r.alarm.Due(now, s.sounding.hastens) {
			s.sounding.hastens = 0
			d.seeksLeader = true
			r.need = r.needs()
			r.dialAt = now
		}
		if other != nil {
			r.compareSoundings(now, s, other)
		}
	case s.trial.open: // It may be late with everything, which the trial will show.
	case r.alarm.Due(now, max(s.stream.OwedSince().Add(soundAfter+cmp.Or(other, s).roundTrip()), s.sounding.at.Add(soundEvery))):
		s.sounding = sounding{probe: r.probe(now, s), at: now}
		if leaderless {
			s.sounding.hastens = now.Add(r.between(minHasten, maxHasten))
		}
	}
}

// mayHasten reports whether the node has no session to the leader, and no server shows a sign that handshakes would hurt.
func (r *Router) mayHasten(s *session) bool {
	leader := r.config.Server(r.leader)
	return leader != nil && !leader.Leaving && !r.avoids(leader.Id) && r.count(r.leads) == 0 && s.healthy() && !r.squeezed()
}

// compareSoundings is for a follower that owes the answer to a probe.
func (r *Router) compareSoundings(now mono.Instant, s, other *session) {
	d := &r.detour
	switch since := max(s.sounding.at, d.termBegan); {
	case other.sounding.probe != nil:
	case other.sounding.at <= since:
		if r.alarm.Due(now, since.Add(soundAfter)) {
			other.sounding = sounding{probe: r.probe(now, other), at: now}
		}
	case r.alarm.Due(now, other.sounding.at.Add(soundAfter+other.roundTrip())):
		d.readmit(other.view.Server) // It has answered, and may be the only way left.
		r.goRound(now, s.view.Server)
	}
}

func (r *Router) goRound(now mono.Instant, server uint64) {
	d := &r.detour
	d.readmit(server)
	d.around = append(d.around, avoided{server, now.Add(r.between(minDetour, maxDetour))})
	d.starvedAt = 0
}

// starvedAlone reports whether the session's server asks for a gap, while another could take its calls and none sets any limit.
func (r *Router) starvedAlone(s *session) bool {
	limits := func(o *session) bool { return o != s && o.stream.Credit() != nil }
	serves := func(o *session) bool { return o != s && o.healthy() && !r.avoids(o.view.Server) }
	return s.stream.Credit().Gap() > 0 && r.count(limits) == 0 && r.count(serves) > 0
}

// alternative returns a session that is above suspicion and could take the calls of s, or nil. There is none while servers
// are short of CPU. A narrow window is no such sign: a stuck follower's calls narrow it too. The leader's is the best, since another
// follower may be stuck as well.
func (r *Router) alternative(s *session) (found *session) {
	if r.squeezed() {
		return nil
	}
	for _, other := range r.open {
		if other != s && other.healthy() && !other.trial.open && (found == nil || !r.leads(found)) {
			found = other
		}
	}
	return found
}
