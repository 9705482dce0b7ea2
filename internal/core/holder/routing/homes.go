package routing

import (
	"cmp"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A node's homes are the two voters to which it keeps sessions. They are chosen by rendezvous hashing, so every server has
// the same share of the fleet, whoever leads, and a reshape moves only the nodes of the servers that come or go.
const homes = 2

// affinity is how much the node likes an address. It is not by id, so that the first dial, before any configuration, goes home too.
func (r *Router) affinity(address string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(address))
	return rand.NewPCG(r.cfg.Lot, h.Sum64()).Uint64()
}

func (r *Router) chooseHomes() {
	voters := slices.DeleteFunc(slices.Clone(r.config.GetServers()), func(s *pb.Server) bool { return !settled(s) })
	slices.SortFunc(voters, func(a, b *pb.Server) int { return cmp.Compare(r.affinity(b.Address), r.affinity(a.Address)) })
	r.homes = [homes]uint64{}
	for i, server := range voters[:min(homes, len(voters))] {
		r.homes[i] = server.Id
	}
}

// wants reports whether the node should have a session to a server.
func (r *Router) wants(server uint64) bool {
	return slices.Contains(r.homes[:], server) || r.detour.seeksLeader && server == r.leader
}

// A crowded server is asked again within this, and no sooner than half of it: at most 1,000 handshakes a second from 20,000 nodes.
const crowdedBackoff = 30 * time.Second

// makeRoom gives up a session that the node can spare, if its server is short of connections. So two servers can carry a fleet
// that neither could hold whole.
func (r *Router) makeRoom(now mono.Instant) {
	for _, s := range r.open {
		serves := func(o *session) bool { return o != s && o.healthy() && o.stays() }
		if s.crowded && s.idle() && r.count(serves) > 0 {
			s.place.crowdedUntil = now.Add(r.between(crowdedBackoff/2, crowdedBackoff))
			r.hangUp(s)
			return
		}
	}
}
