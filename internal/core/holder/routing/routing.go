// Package routing says which server a node's calls go to. A node keeps sessions to two servers (homes.go), and opens
// others as they are needed (dialing.go). Followers relay in batches, so calls go by one if they can, and the fleet's packets
// do not fill the leader's link.
//
// Calls travel in two lanes, one for leases and one for reads and writes, and one session is the carrier of each lane. A session is sound
// while it seems to reach a leader. A ping is a call that waits for no disk, and so measures only the path.
//
// One rule moves calls between sessions (delay.go): an answer is late after twice the time that it should take, plus about 40 ms. What it
// should take is measured in turn by the session's own past, by the other session, and by what a new session would need:
//
//	a call is late      ──▶ a ping follows it, to tell the way from the disks
//	a ping is late      ──▶ it is hedged by the other session
//	late by that one's  ──▶ the session is beaten, and its lane's calls move
//	late by a dial's    ──▶ another server is dialed
//
// It never looks at what a call asks or wins, so nothing here can make two holders.
package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// Config says where a Router starts from.
type Config struct {
	Servers    []string
	ClusterID  string
	Known      *pb.Configuration // The last one saved, if any.
	LeaseLasts time.Duration     // The ttl, less the margin.
	// Lot is drawn at random, to tell this node's choice of servers from others'.
	Lot uint64
}

// Orders are what a Router wants done.
type Orders struct {
	Hangups []calls.SessionID
	Dials   []Dial
	// Save is a newer configuration, to be given as Config.Known to the node's next process.
	Save *pb.Configuration
	// Discover asks for addresses from outside sources. Answer with Discovered.
	Discover bool
	// Troubles are for people. The node is already dealing with them.
	Troubles []error
}

// A Heart gives a Router heartbeats, with which to try a session.
type Heart interface {
	// Beat starts one, unless the node has yet to register.
	Beat(now mono.Instant) (started bool)
}

// A Router has a node's sessions. The carrier of each lane is one of the open sessions, or nil if none of those is sound or laden.
type Router struct {
	cfg      Config
	patience time.Duration
	rng      *rand.Rand
	alarm    *mono.Alarm
	calls    *calls.Table
	heart    Heart
	out      *Orders

	open      []*session
	carrier   [calls.Lanes]*session
	bulk      bulk
	noticesBy *session // The session that carried the latest answered heartbeat, by which the leader sends notices. It may have been closed.

	leader, term uint64 // From the view with the highest term.
	homes        [homes]uint64
	renewedAt    mono.Instant // When the latest answered renewal was sent...
	renewals     estimate     // ...and how long they take, by whichever session is first.
	termBegan    mono.Instant
	ledAt        mono.Instant // When an answer last showed that there is a leader.
	wakeAt       mono.Instant // When the node should next run, at the latest...
	thawedAt     mono.Instant // ...and when it last ran well after that.

	clusterID  string
	config     *pb.Configuration // The newest heard of.
	discovered []string
	places     []*place

	lastSession calls.SessionID
	lastHearsay bool // The last dial was on hearsay.
	need        need
	dialAt      mono.Instant
	discoverAt  mono.Instant
	discovering bool
}

// New returns a Router that is about to find the cluster, and notes in out what it wants done.
func New(now mono.Instant, cfg Config, rng *rand.Rand, alarm *mono.Alarm, table *calls.Table, heart Heart, out *Orders) *Router {
	r := &Router{cfg: cfg, rng: rng, alarm: alarm, calls: table, heart: heart, out: out, wakeAt: now, clusterID: cfg.ClusterID}
	r.patience = r.between(minPatience, maxPatience)
	if known := cfg.Known; known != nil && (r.clusterID == "" || r.clusterID == known.ClusterId) {
		r.clusterID = known.ClusterId
		r.config = known
		r.chooseHomes()
	}
	r.listPlaces(now)
	return r
}

// Route judges the sessions, opens any that is needed, and sends the calls that are ready.
func (r *Router) Route(now mono.Instant) {
	r.noticePause(now)
	r.judge(now)
	r.weigh(now)
	r.makeRoom(now)
	for l := range calls.Lanes {
		r.steer(now, l)
		r.hedge(now, l)
	}
	r.keepNotices(now)
	r.prune(now)
	r.probeIdle(now)
	r.tendDials(now)
	r.calls.Send(now, func(c calls.Class) *calls.Stream { return r.streamFor(now, c) })
	r.setAlarm(now)
	r.wakeAt = r.alarm.At()
}

// judge finds which sessions are dead, which are sound, and which are beaten.
func (r *Router) judge(now mono.Instant) {
	for _, s := range slices.Backward(r.open) {
		if now >= r.deadAt(s) {
			r.fail(now, s, errSilent)
		} else if now >= r.knockAt(s) {
			s.knockedAt = now
			r.calls.Knock(s.stream)
		}
	}
	for _, s := range r.open {
		deposed := s.view.GetTerm() < r.term && s.view.GetLeader() == s.view.GetServer() // Its server led an earlier term, and that may have ended because it died.
		s.sound = s.usable() && !s.refusing && !deposed && now < r.silentAt(s)
	}
	for _, s := range r.open {
		for l := range calls.Lanes {
			s.ways[l].beaten = r.count(func(other *session) bool { return now >= r.beatenAt(now, s, other, l) }) > 0
		}
	}
}

// steer gives a lane to the session that ranks highest, and with it the calls that beaten ones owe.
func (r *Router) steer(now mono.Instant, l calls.Lane) {
	if l == calls.Data && r.carrier[l].laden() {
		r.steerBulk(now)
		return
	}
	var best *session
	for _, s := range r.open {
		if s.sound && (best == nil || r.rank(s, l) > r.rank(best, l)) {
			best = s
		}
	}
	r.carrier[l] = best
	for _, s := range r.open {
		w := &s.ways[l]
		if s == best || best == nil || !w.beaten && !s.ways[calls.Leases].beaten {
			w.movedTo = nil
			continue
		}
		if since, owes := best.asked(l); w.movedTo != best && (!owes || now.Sub(since) < r.limit(best.usual(l))) { // The best session must not be late itself, or it may be about to fail too.
			w.movedTo = best
			r.calls.Hedge(s.stream, l)
			if _, asked := s.stream.OwesPing(calls.Leases); s == r.carrier[calls.Leases] && !asked && !r.squeezed() {
				r.ping(now, s, calls.Leases) // It may be dead, and notices would be lost until the next heartbeat.
			}
		}
		if s.sound {
			best.keptUntil = now.Add(probeEvery)
		}
	}
}

// rank is higher for a sound session that would carry a lane's calls better. One that is late with renewals is no good for anything.
func (r *Router) rank(s *session, l calls.Lane) int {
	rank := r.preference(s)
	if !s.laden() {
		rank += preferences
	}
	if !s.ways[calls.Leases].beaten {
		rank += 2 * preferences
	}
	if !s.ways[l].beaten {
		rank += 4 * preferences
	}
	return rank
}

// hedge sends the pings that late calls have made due. They may double a fleet's renewals, but no more.
func (r *Router) hedge(now mono.Instant, l calls.Lane) {
	for _, s := range r.open {
		if s.idle() {
			continue
		}
		if now >= r.checkAt(s, l) && r.calls.Afford() {
			s.ways[l].checkedAt = now
			r.ping(now, s, l)
		}
		for _, other := range r.open {
			if now >= r.hedgeAt(s, other, l) {
				other.ways[l].hedgedAt = now
				r.ping(now, other, l)
			}
		}
	}
}

// ping sends a ping on a session. For the lane of leases it uses a heartbeat, which renews the leases by whichever session it arrives.
func (r *Router) ping(now mono.Instant, s *session, l calls.Lane) {
	switch {
	case l == calls.Data:
		r.calls.Probe(now, s.stream, l)
		s.probeAt = r.nextProbe(now)
	case r.calls.Held(now, calls.Renewing), r.calls.Renew(now, s.stream):
	case r.heart.Beat(now):
		r.calls.Renew(now, s.stream)
	default:
		r.calls.Probe(now, s.stream, l)
	}
}

// keepNotices sends a heartbeat out of turn if the last one went by a session that has since failed.
func (r *Router) keepNotices(now mono.Instant) {
	s, carrier := r.noticesBy, r.carrier[calls.Leases]
	if s == nil || carrier == nil || !s.ways[calls.Leases].beaten && slices.Contains(r.open, s) {
		return
	}
	r.noticesBy = nil
	if _, owes := carrier.stream.OwesPing(calls.Leases); !owes && !r.calls.Waiting(calls.Renewing) {
		r.heart.Beat(now)
	}
}

// streamFor returns the stream for the next call of a class, or nil if it must wait. If no session is sound, the unsound ones are sent only
// vital calls, one at a time. That spares a cluster in trouble the backlog.
func (r *Router) streamFor(now mono.Instant, c calls.Class) *calls.Stream {
	if s := r.carrier[c.Lane()]; s != nil {
		return s.stream
	}
	for _, s := range r.open {
		if s.view.GetServing() && s.hasRoomFor(c) && r.alarm.Due(now, s.retryAt) {
			return s.stream
		}
	}
	return nil
}

// hasRoomFor is for a session that is not sound. A renewal does not wait for a write or a probe, which an overloaded server serves last.
func (s *session) hasRoomFor(c calls.Class) bool {
	if c == calls.Renewing {
		_, owes := s.stream.OwesPing(calls.Leases)
		return !owes
	}
	return c.Vital() && s.idle()
}

// setAlarm comes after the sending, which starts new waits.
func (r *Router) setAlarm(now mono.Instant) {
	set := func(at mono.Instant) {
		if at > now {
			r.alarm.Set(at)
		}
	}
	for _, s := range r.open {
		set(r.deadAt(s))
		set(r.knockAt(s))
		if s.idle() {
			continue
		}
		set(r.silentAt(s))
		set(r.stuckAt(s))
		set(r.cloggedAt(s))
		for l := range calls.Lanes {
			set(r.checkAt(s, l))
			for _, other := range r.open {
				set(r.hedgeAt(s, other, l))
				set(r.beatenAt(now, s, other, l))
			}
		}
	}
}

// CutOff reports whether no session reaches a leader, and none has since an instant.
func (r *Router) CutOff(since mono.Instant) bool { return r.need == needAny && r.ledAt < since }

// HangUpAll ends every session.
func (r *Router) HangUpAll() {
	for len(r.open) > 0 {
		r.hangUp(r.open[0])
	}
}

// Carriers returns the Dials of the sessions that carry calls about leases, and other calls. They may be the same,
// and are zero if no session is sound.
func (r *Router) Carriers() (ofLeases, ofOthers Dial) {
	return r.carrier[calls.Leases].dial(), r.carrier[calls.Data].dial()
}

func (r *Router) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.rng.Int64N(int64(most-least)+1))
}

// ClusterID is empty until the node has found its cluster.
func (r *Router) ClusterID() string { return r.clusterID }

// Version is that of the newest configuration that the node has heard of.
func (r *Router) Version() uint32 { return r.config.VersionInForce() }
