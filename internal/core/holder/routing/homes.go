package routing

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// A node's homes are the two voters to which it keeps sessions. They are chosen by rendezvous hashing, so every server has
// the same share of the fleet, whoever leads, and a reshape moves only the nodes of the servers that come or go.
//
// The first is among the nearest voters, so a node that outlives the loss of a region still has a session. A voter that has never
// been dialed counts as near. A node whose homes prove to be far therefore tries the others, one by one.
const homes = 2

// affinity is the rendezvous hash of an address for the node that has the lot. It goes by address and not by server id, so that even the
// first dial, before any configuration is known, goes to a home.
func affinity(lot uint64, address string) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(address), lot))
	return binary.BigEndian.Uint64(sum[:])
}

func (r *Router) chooseHomes() {
	voters := slices.DeleteFunc(slices.Clone(r.config.GetServers()), func(s *pb.Server) bool { return !settled(s) })
	slices.SortFunc(voters, func(a, b *pb.Server) int {
		return cmp.Compare(affinity(r.cfg.Lot, b.Address), affinity(r.cfg.Lot, a.Address))
	})
	nearest := time.Duration(math.MaxInt64)
	for _, server := range voters {
		nearest = min(nearest, r.distance(server))
	}
	if i := slices.IndexFunc(voters, func(s *pb.Server) bool { return r.distance(s)-nearest < timing.SameRegion }); i > 0 {
		voters = slices.Concat(voters[i:i+1], voters[:i], voters[i+1:])
	}
	r.homes = [homes]uint64{}
	for i, server := range voters[:min(homes, len(voters))] {
		r.homes[i] = server.Id
	}
}

func (r *Router) distance(server *pb.Server) time.Duration {
	if i := slices.IndexFunc(r.places, func(p *place) bool { return p.address == server.Address }); i >= 0 {
		return r.places[i].distance
	}
	return 0
}

// measure takes any round trip to a session's server. The least counts, since load only adds to them. Each session starts afresh.
func (r *Router) measure(s *session, roundTrip time.Duration) {
	roundTrip = roundTrip.Truncate(timing.SameRegion / 6)
	if p := s.place; roundTrip < p.distance || roundTrip > p.distance && !s.measured {
		p.distance = roundTrip
		r.chooseHomes()
	}
	s.measured = true
}

func (r *Router) isHome(server uint64) bool { return slices.Contains(r.homes[:], server) }
func (r *Router) leads(s *session) bool     { return s.view != nil && s.view.Server == r.leader }
func settled(server *pb.Server) bool        { return server.Role == pb.Voter && !server.Leaving }

const preferences = 6

// preference orders sessions that are about as quick as each other. The highest is the best, and all are less than the constant
// preferences.
func (r *Router) preference(s *session) int {
	unheard := func(o *session) bool { return r.leads(o) && o.sound && slices.Contains(o.view.Silent, s.view.Server) }
	switch {
	case slices.ContainsFunc(r.open, unheard): // The leader does not hear this server. Otherwise, when a node's other server is elected, its calls would go to one that died with the last leader.
		return 0
	case r.leads(s) && !s.lastTwo():
		// The leader ranks below even a follower that is leaving, or the whole fleet would gather at it while all servers were being
		// replaced. The exception is when only one follower is left, which would get the whole fleet instead.
		return 1
	case s.view.Server == r.homes[0]:
		return 5
	case s.view.Server == r.homes[1]:
		return 4
	case settled(s.member):
		return 3
	}
	return 2
}

// A session that carries no heartbeats is probed this often on average: at most 4,000 reads a second from 20,000 nodes.
const probeEvery = 5 * time.Second

// probeIdle finds out whether a session would serve, and how soon. Heartbeats do that for the one that carries them.
func (r *Router) probeIdle(now mono.Instant) {
	for _, s := range r.open {
		if s == r.carrier[calls.Leases] && !s.ways[calls.Data].beaten {
			s.probeAt = max(s.probeAt, now.Add(probeEvery/2))
			continue
		}
		if _, owes := s.asked(calls.Data); owes || s.view == nil {
			continue
		}
		at := s.probeAt
		if s.refusing && r.carrier[calls.Leases] != nil {
			at = now
		} else if s.refusing {
			continue // It is sent the heartbeats.
		}
		if r.alarm.Due(now, max(at, s.retryAt)) {
			r.ping(now, s, calls.Data)
		}
	}
}

func (r *Router) nextProbe(now mono.Instant) mono.Instant {
	return now.Add(r.between(probeEvery/2, probeEvery*3/2))
}

// prune hangs up one session that owes nothing and is not needed: its server has been removed, or
// there are two sound ones without it. The worst goes first.
func (r *Router) prune(now mono.Instant) {
	var worst *session
	sound := r.count((*session).isSound)
	for _, s := range r.open {
		switch {
		case s.view == nil || !s.idle() || slices.Contains(r.carrier[:], s):
			continue
		case s.member == nil:
		case sound < 2, s.sound && (sound == 2 || r.isHome(s.view.Server) || now < s.keptUntil):
			continue
		case s.stays() && r.count((*session).stays) == 1:
			continue
		}
		if worst == nil || r.worth(s) < r.worth(worst) {
			worst = s
		}
	}
	if worst != nil {
		r.hangUp(worst)
	}
}

func (r *Router) worth(s *session) int {
	if !s.sound {
		return -1
	}
	return r.standing(s.member)
}

// A crowded server is asked again within this, and no sooner than half of it: at most 1,000 handshakes a second from 20,000 nodes.
const crowdedBackoff = 30 * time.Second

// makeRoom gives up a session that the node can spare, if its server is short of connections. So two servers can carry a fleet
// that neither could hold whole.
func (r *Router) makeRoom(now mono.Instant) {
	for _, s := range r.open {
		serves := func(o *session) bool { return o != s && o.sound && o.stays() }
		if s.crowded && s.idle() && r.count(serves) > 0 {
			s.place.crowdedUntil = now.Add(r.between(crowdedBackoff/2, crowdedBackoff))
			r.hangUp(s)
			return
		}
	}
}
