package outages

import (
	"slices"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/sim/world"
)

// A fault befalls a node or a shard, and arranges its own end.
type fault func(r *run, victim *node, shard string)

var (
	// Each run has one of these, which make holders lean on promises.
	leanings = []fault{(*run).outage, (*run).cutOff, (*run).cutOff, (*run).cutOffWithSponsors, (*run).flicker, (*run).deafen}
	faults   = append([]fault{
		(*run).restart, (*run).restartSponsor, (*run).replace, (*run).stop, (*run).freeze, (*run).spoilPeers, (*run).slowAnswers,
		(*run).elect, (*run).slowDisks, (*run).revoke, (*run).move, (*run).withdraw, (*run).sayStopped, (*run).repeatCall,
	}, leanings...)
)

// lasting draws how long a fault lasts: a blip, about a ttl, or several.
func (r *run) lasting() time.Duration {
	return r.between(0, pick(r.fleet, r.terms.TTL/2, 3*r.terms.TTL/2, 5*r.terms.TTL))
}

// lift ends a fault after a time, or when all is mended.
func (r *run) lift(after time.Duration, end func()) {
	end = sync.OnceFunc(end)
	r.ends = append(r.ends, end)
	r.After(after, end)
}

// later does something after a time, unless all has been mended.
func (r *run) later(after time.Duration, do func()) {
	r.After(after, func() {
		if !r.over {
			do()
		}
	})
}

func (r *run) spoil(p *world.Node, lasts time.Duration, up, down world.Link) {
	r.Logf(p.Name, "has bad links to the servers for %v: up cut %t, down cut %t, delays %v and %v", lasts, up.Cut, down.Cut, up.Delay, down.Delay)
	r.link(p, up, down)
	r.lift(lasts, func() { r.link(p, sound, sound) })
}

// outage stops a majority, or all.
func (r *run) outage(*node, string) {
	lasts, spared := r.lasting(), pick(r.fleet, append([]*world.Server{nil}, r.Servers...)...)
	for _, s := range r.Servers {
		if s != spared && s.Up() {
			pick(r.fleet, s.Kill, s.PowerOff)()
			r.lift(lasts+r.between(0, 300*ms), s.Start)
		}
	}
}

func (r *run) cutOff(victim *node, _ string) {
	r.spoil(victim.Node, r.lasting(), cut, pick(r.fleet, cut, cut, sound))
}

func (r *run) cutOffWithSponsors(victim *node, _ string) {
	for _, n := range r.nodes {
		if n == victim || r.Chance(0.6) {
			r.spoil(n.Node, r.lasting(), cut, cut)
		}
	}
}

// flicker has a node suspected, cleared for a moment, and cut off again.
func (r *run) flicker(victim *node, _ string) {
	p, first := victim.Node, r.between(r.terms.TTL/2, r.terms.TTL)
	r.spoil(p, first, cut, cut)
	r.later(first+r.between(0, r.terms.TTL/2), func() { r.spoil(p, 3*r.terms.TTL, cut, cut) })
}

// deafen lets a node's calls take effect unbeknown to it, and then silences it.
func (r *run) deafen(victim *node, _ string) {
	p := victim.Node
	r.spoil(p, 4*r.terms.TTL, sound, cut)
	r.later(r.between(0, r.terms.TTL), func() { r.spoil(p, 3*r.terms.TTL, cut, cut) })
}

func (r *run) slowAnswers(victim *node, _ string) {
	late := r.between(0, r.terms.TTL)
	slow := world.Link{Delay: world.Range{Min: pick(r.fleet, 0, late), Max: late}}
	r.spoil(victim.Node, r.lasting(), pick(r.fleet, sound, slow), pick(r.fleet, slow, slow, sound))
}

func (r *run) spoilPeers(victim *node, _ string) {
	late := r.between(0, r.terms.TTL/2)
	bad := pick(r.fleet, cut, world.Link{Loss: 0.5}, world.Link{Delay: world.Range{Min: late, Max: late}})
	r.Logf(victim.name, "has bad links to some nodes")
	for _, n := range r.nodes {
		from, to := &victim.Machine, &n.Machine
		if r.Chance(0.5) {
			from, to = to, from
		}
		if n != victim && r.Chance(0.7) {
			*from.To(to) = bad
			r.lift(r.lasting(), func() { r.Mend(from, to) })
		}
	}
}

func (r *run) restart(victim *node, _ string) {
	crash(victim.Node)
	r.later(pick(r.fleet, 0, r.lasting()), func() {
		if !victim.Up() {
			r.start(victim)
		}
	})
}

// restartSponsor strikes a standby while its holder is cut off, and may have been given up.
func (r *run) restartSponsor(victim *node, shard string) {
	r.spoil(victim.Node, 4*r.terms.TTL, cut, cut)
	for _, n := range r.nodes {
		if n != victim && r.Chance(0.8) {
			r.later(r.between(0, r.terms.TTL), func() { r.restart(n, shard) })
		}
	}
}

// replace starts a node on a new disk. Its old process may run on, cut off from the servers.
func (r *run) replace(victim *node, _ string) {
	if r.Chance(0.5) {
		crash(victim.Node)
	} else {
		r.spoil(victim.Node, 10*r.terms.TTL, cut, cut)
	}
	if victim.berth != 0 {
		victim.berth, victim.moved = r.newBerth(), true
	}
	r.start(victim)
}

func (r *run) stop(victim *node, _ string) { victim.Do((*holder.Node).Close) }

func (r *run) freeze(victim *node, _ string) {
	victim.Pause()
	r.lift(r.lasting(), victim.Resume)
}

func (r *run) elect(*node, string) {
	if leader := r.Leader(); leader != nil {
		leader.Kill()
		r.lift(r.lasting(), leader.Start)
	}
}

func (r *run) slowDisks(*node, string) {
	slowness := r.between(50*ms, 400*ms)
	for _, s := range r.Servers {
		s.SlowSyncs(world.Range{Min: slowness, Max: slowness})
		r.lift(3*r.lasting(), func() { s.SlowSyncs(world.Range{}) })
	}
}

// revoke often leaves the holder to learn of it only by a heartbeat that keeps its other leases.
func (r *run) revoke(_ *node, shard string) {
	if n, token := r.holderOf(shard); n != nil {
		r.order(&pb.RevokeRequest{Shard: shard, Token: token})
		if p := n.Node; r.Chance(0.7) {
			r.later(r.between(0, r.terms.TTL/3), func() { r.spoil(p, 3*r.terms.TTL, cut, cut) })
		}
	}
}

func (r *run) move(_ *node, shard string) {
	r.order(&pb.MoveRequest{Shard: shard, Node: pick(r.fleet, r.nodes...).name})
}

// withdraw has a standby cease to stand for a while, so that its holder's list changes twice. Something may befall the holder meanwhile.
func (r *run) withdraw(victim *node, shard string) {
	n := pick(r.fleet, r.nodes...)
	if p := n.Node; n != victim && p.Incarnation() != 0 && slices.Contains(n.shards, shard) {
		p.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, nil, []string{shard}) })
		r.lift(r.lasting(), func() { stand(p, shard) })
		r.later(r.between(0, 500*ms), func() { pick(r.fleet, r.faults...)(r, victim, shard) })
	}
}

// repeatCall has a copy of a call for sponsors, or of a retraction, come very late, when a holder may be leaning.
func (r *run) repeatCall(victim *node, shard string) {
	r.cutOffWithSponsors(victim, shard)
	for _, call := range r.calls[max(0, len(r.calls)-4):] {
		r.later(r.lasting(), func() { r.order(call.Message()) })
	}
}

// sayStopped crashes a holder, which may be leaning on sponsors that the servers cannot reach, and then gives the true word.
func (r *run) sayStopped(_ *node, shard string) {
	n, token := r.holderOf(shard)
	if n == nil {
		return
	}
	p := n.Node
	for _, each := range r.nodes {
		r.spoil(each.Node, 4*r.terms.TTL, cut, cut)
	}
	r.later(r.between(0, 3*r.terms.TTL), func() {
		crash(p)
		r.order(&pb.RevokeRequest{Shard: shard, Token: token, HolderStopped: true})
	})
}
