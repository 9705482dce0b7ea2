// Package routing says which server a node's calls go to. A node keeps two sessions (homes.go). Calls about its leases go
// straight to the leader if one of them is to it.
// Reads and writes go to a follower, which relays them in batches, so that their packets cannot fill the leader's link.
// Either session carries everything when the other is suspected (health.go) or stuck (detour.go). Sessions are opened as
// they are needed (dialing.go), and all at once for a lease that is about to lapse (rescue.go).
//
// It never looks at what a call asks or wins, so nothing here can make two holders.
package routing

import (
	"math/rand/v2"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// Config says where a Router starts from.
type Config struct {
	Servers     []string
	ClusterID   string
	Known       *pb.Configuration // The last one saved, if any.
	TTL, Margin time.Duration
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

// A route is the way that some classes of call should take to the leader.
type route int

const (
	direct route = iota
	relayed
	routes
)

func routeOf(c calls.Class) route {
	if c.AboutLeases() {
		return direct
	}
	return relayed
}

// A Router has a node's sessions. Its carriers are among the open ones, and both are nil if none of those serves.
type Router struct {
	cfg    Config
	rng    *rand.Rand
	alarm  *mono.Alarm
	calls  *calls.Table
	heart  Heart
	leases Leases
	out    *Orders

	open    []*session
	carrier [routes]*session

	leader, term uint64 // From the view with the highest term.
	homes        [homes]uint64
	basePatience time.Duration
	ledAt        mono.Instant // When an answer last showed that there is a leader.
	wakeAt       mono.Instant // When the node should next run, at the latest...
	thawedAt     mono.Instant // ...and when it last ran well after that.
	detour       detour
	rescuing     bool       // See rescue.go.
	heartbeats   roundTrips // Of those that were served, by any session. A relay's own refusal says nothing of the way.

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
func New(now mono.Instant, cfg Config, rng *rand.Rand, alarm *mono.Alarm, table *calls.Table, heart Heart, leases Leases, out *Orders) *Router {
	r := &Router{cfg: cfg, rng: rng, alarm: alarm, calls: table, heart: heart, leases: leases, out: out, wakeAt: now, clusterID: cfg.ClusterID}
	r.basePatience = min(r.between(minPatience, maxPatience), cfg.TTL/patiencesPerTTL)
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
	r.judgeWaits(now)
	r.tendDetour(now)
	r.makeRoom(now)
	r.chooseCarriers(now)
	r.tendRescue(now)
	r.prune()
	r.probeIdle(now)
	r.tendDials(now)
	r.calls.Send(now, func(c calls.Class) *calls.Stream { return r.streamFor(now, c) })
	for _, s := range r.open {
		r.alarm.Set(min(r.tryAt(s), r.suspectAt(s), s.deadAt()))
	}
	r.wakeAt = r.alarm.At()
}

// rank says how well a session would carry a route's calls. Zero means not at all.
func (r *Router) rank(s *session, way route) int {
	switch {
	case !s.serving():
		return 0
	case !s.healthy():
		return 1
	case s.view.Term < r.term: // It may be the leader whose death caused the election.
		return 2
	case r.avoids(s.view.Server):
		return 2
	case way == direct && r.leads(s) && r.wants(r.leader):
		return 7
	case !r.leads(s) && s.view.Server == r.homes[0]:
		return 6
	case !r.leads(s) && s.view.Server == r.homes[1]:
		return 5
	case !r.leads(s) && settled(s.member):
		return 4
	}
	return 3
}

func (r *Router) leads(s *session) bool { return s.view != nil && s.view.Server == r.leader }
func settled(server *pb.Server) bool    { return server.Role == pb.Voter && !server.Leaving }

// chooseCarriers gives each route to the session that ranks highest, and with it the calls that others owe.
func (r *Router) chooseCarriers(now mono.Instant) {
	for way := range routes {
		best := r.best(way)
		if best == r.carrier[way] {
			continue
		}
		r.carrier[way] = best
		for _, s := range r.open {
			r.calls.Hedge(s.stream)
		}
		if way == direct && best != nil && !r.calls.Waiting(calls.Renewing) {
			r.heart.Beat(now) // The leader's notices follow the latest heartbeat.
		}
	}
}

// best prefers the present carrier to its equals. It returns nil if no session serves.
func (r *Router) best(way route) (best *session) {
	highest := 0
	for _, s := range r.open {
		if rank := r.rank(s, way); rank > highest || rank == highest && rank > 0 && s == r.carrier[way] {
			best = s
			highest = rank
		}
	}
	return best
}

// streamFor returns the stream for the next call of a class, or nil if it must wait. A session that carries calls for
// want of a healthy one gets vital calls alone, one at a time: a cluster in trouble is spared the backlog.
func (r *Router) streamFor(now mono.Instant, c calls.Class) *calls.Stream {
	s := r.carrier[routeOf(c)]
	switch {
	case s == nil:
		return nil
	case !s.suspected, s.hasRoomFor(c) && r.alarm.Due(now, s.retryAt):
		return s.stream
	}
	return nil
}

// hasRoomFor is for a suspected session. A renewal does not wait for a write or a probe, which an overloaded server serves last.
func (s *session) hasRoomFor(c calls.Class) bool {
	if c == calls.Renewing {
		_, owes := s.stream.OwesRenewal()
		return !owes
	}
	return c.Vital() && s.idle()
}

// HangUpAll ends every session.
func (r *Router) HangUpAll() {
	for len(r.open) > 0 {
		r.hangUp(r.open[0])
	}
}

// Carriers returns the Dials of the sessions that carry calls about leases, and other calls. They may be the same,
// and are zero if no session serves.
func (r *Router) Carriers() (ofLeases, ofOthers Dial) {
	return r.carrier[direct].dial(), r.carrier[relayed].dial()
}

func (r *Router) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.rng.Int64N(int64(most-least)+1))
}
