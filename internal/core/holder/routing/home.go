package routing

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// A session is sluggish if it takes twice as long as another, and this on top.
const sluggishMargin = 50 * time.Millisecond

// appeal ranks the servers that could carry the node's calls. Ordinarily only the leader has any. While
// the fleet is spread, each node has its own order of the voters that stay. Then the nodes of a server that
// fails are shared by all the others, a newcomer takes its share from each, and an election moves nobody.
func (r *Router) appeal(server *pb.Server) uint64 {
	switch {
	case server == nil:
		return 0
	case r.spread && server.Role == pb.Voter && !server.Leaving:
		return scramble(r.cfg.Lot^server.Id) | 1
	case !r.spread && server.Id == r.leader:
		return 1
	}
	return 0
}

// findHome chooses the server with the most appeal, if any has some.
func (r *Router) findHome() {
	r.home = nil
	r.spread = r.count(func(s *session) bool { return s.view.GetSpread() }) > 0
	for _, server := range r.config.GetServers() {
		if r.appeal(server) > r.appeal(r.home) {
			r.home = server
		}
	}
}

func (r *Router) atHome(s *session) bool { return s.view != nil && s.view.Server == r.home.GetId() }

// A latency is how long a session's answers take, when they wait for no disk. A slow leader slows every
// session alike, but a slow follower only its own, and the nodes at home there should go round it.
type latency struct {
	last, before time.Duration
	timedAt      mono.Instant
	sluggish     bool
}

// timeAnswer compares sessions when a probe comes back, since only then are both figures fresh. The active
// one is judged by the better of two waits that do not overlap, so that one election does not make it sluggish.
func (r *Router) timeAnswer(now mono.Instant, s *session, c calls.Copy) {
	probe := calls.PurposeOf(c.Op) == calls.ToProbe
	if !probe && calls.PurposeOf(c.Op) != calls.ToRenew || c.Sent < s.timedAt {
		return
	}
	s.before = s.last
	s.last = now.Sub(c.Sent)
	s.timedAt = now
	if active := r.active; probe && active != nil && active != s {
		usual := min(active.last, active.before)
		active.sluggish = usual > 2*s.last+sluggishMargin
		s.sluggish = s.last > 2*usual+sluggishMargin
	}
}

// scramble makes every bit of the result depend on all of x.
func scramble(x uint64) uint64 {
	for range 3 {
		x *= 0x9e3779b97f4a7c15 // 2^64 over the golden ratio.
		x ^= x >> 32
	}
	return x
}
