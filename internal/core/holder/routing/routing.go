// Package routing says which server a node's calls go to. One session is active and carries them. Another
// stands by, and takes over when the first falls silent (sessions.go). Sessions are opened as they are
// needed (dialing.go), to the servers that rank highest (home.go).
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
	Servers   []string
	ClusterID string
	Known     *pb.Configuration // The last one saved, if any.
	// Lot is drawn at random, to tell this node's choice of home from others'.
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
	// Beat starts one, or returns nil if the node has yet to register.
	Beat(now mono.Instant) *calls.Op
}

// A Router has a node's sessions. The active one, if there is one, is among the open ones.
type Router struct {
	cfg   Config
	rng   *rand.Rand
	alarm *mono.Alarm
	calls *calls.Table
	heart Heart
	out   *Orders

	open     []*session
	active   *session
	verified bool // The active session has served since it took over from one that failed.

	leader, term uint64     // From the view with the highest term.
	spread       bool       // Some session's view says so.
	home         *pb.Server // Where the calls should go, if it is well; see home.go.
	baseTimeout  time.Duration
	roundTrip    time.Duration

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
	r := &Router{cfg: cfg, rng: rng, alarm: alarm, calls: table, heart: heart, out: out, clusterID: cfg.ClusterID}
	r.baseTimeout = r.between(minTimeout, maxTimeout)
	if known := cfg.Known; known != nil && (r.clusterID == "" || r.clusterID == known.ClusterId) {
		r.clusterID = known.ClusterId
		r.config = known
	}
	r.listPlaces(now)
	return r
}

// Route judges the sessions, opens any that is needed, and puts the calls that are ready on the active one.
func (r *Router) Route(now mono.Instant) {
	r.tendSessions(now)
	r.tendDials(now)
	var stream *calls.Stream
	if r.active != nil {
		stream = r.active.stream
	}
	r.calls.Send(now, stream, func(c calls.Class) bool { return r.admits(now, c) })
	r.watchSilence()
}

// admits gives the active session only vital calls until it has shown that it serves. A suspected one, which
// is active for want of a better, gets one at a time: a cluster in trouble is spared the backlog.
func (r *Router) admits(now mono.Instant, c calls.Class) bool {
	switch s := r.active; {
	case s == nil:
		return false
	case s.suspected:
		return c == calls.Vital && s.idle() && r.alarm.Due(now, s.retryAt)
	}
	return c == calls.Vital || r.verified
}

// HangUpAll ends every session.
func (r *Router) HangUpAll() {
	for len(r.open) > 0 {
		r.hangUp(r.open[0])
	}
}

// Active returns the Dial of the session that carries the calls. It is zero if none does.
func (r *Router) Active() Dial {
	if r.active == nil {
		return Dial{}
	}
	return Dial{r.active.id, r.active.place.address}
}

// Home returns the server that should carry the calls when all is well, or nil if any will do.
func (r *Router) Home() *pb.Server { return r.home }

func (r *Router) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.rng.Int64N(int64(most-least)+1))
}
