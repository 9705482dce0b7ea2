package replicated

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// A mishap befalls a replica or its node, or has it for its subject, for a time.
type mishap func(r *run, victim *replica, lasts time.Duration)

var (
	// Each run has one of these, which end a holder's lease.
	failures = []mishap{(*run).crash, (*run).reboot, (*run).cutOff, spread((*run).stopDatabase), (*run).fork, (*run).loseCopies}
	mishaps  = append([]mishap{
		(*run).freeze, (*run).loseMessages, (*run).stop, (*run).stopAll, (*run).dieProvably, (*run).slowDown, (*run).silence,
		spread((*run).sicken), spread((*run).stall), spread((*run).hang), spread((*run).withdraw), spread((*run).withdrawAll),
		(*run).elect, (*run).isolateLeader, (*run).outage, (*run).restartInDemotion, (*run).restartInLapse, (*run).dieInHandover, (*run).forkAndFail,
		(*run).drain, (*run).pause, (*run).rebalance, (*run).forget,
		spread((*run).move), spread((*run).revoke), spread((*run).acceptLate), spread((*run).changeQuorum), spread((*run).changeQuorum),
	}, failures...)
)

// spread has a replica's mishap befall some others on its node too.
func spread(m mishap) mishap {
	return func(r *run, victim *replica, lasts time.Duration) {
		for _, each := range victim.andNeighbours() {
			m(r, each, lasts)
		}
	}
}

func (r *replica) andNeighbours() []*replica {
	share := pick(r.run, 0.2, 1)
	return slices.DeleteFunc(slices.Clone(r.node.replicas), func(each *replica) bool { return each != r && !r.Chance(share) })
}

// disturb counts a node or a replica as out of reach for a time, and then lifts the fault.
func (r *run) disturb(t *trouble, lasts time.Duration, lift func()) {
	t.faults++
	r.After(lasts, func() {
		t.faults--
		t.quietFrom = r.Now() + settlingTime + r.standing
		lift()
	})
}

// restartLater starts the node's next process, unless another fault has done so by then.
func (r *run) restartLater(n *node, lasts time.Duration) {
	p := n.process
	r.disturb(&n.trouble, lasts, func() {
		if n.process == p {
			p.Kill()
			n.start()
		}
	})
}

func (r *run) crash(victim *replica, lasts time.Duration) {
	victim.node.process.Kill()
	r.restartLater(victim.node, lasts)
}

// dieProvably has an exit watcher release the leases, with no last word.
func (r *run) dieProvably(victim *replica, lasts time.Duration) {
	n := victim.node
	r.crash(victim, lasts)
	for _, each := range n.replicas {
		if live, _ := r.Lease(each.shard.name); each.handover.by == each && each.handover.token == live {
			each.handover = handover{}
		}
	}
	if incarnation := n.process.Incarnation(); incarnation != 0 {
		r.order(&pb.DeregisterRequest{Node: n.name, Incarnation: incarnation, Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}})
	}
}

// supervise restarts the nodes that have ended by themselves, as one does that has been forgotten.
func (r *run) supervise() {
	for _, n := range r.nodes {
		if !n.process.Up() && n.faults == 0 {
			r.restartLater(n, 100*ms)
		}
	}
}

func (r *run) stop(victim *replica, lasts time.Duration) {
	n := victim.node
	r.Logf(n.name, "stops in good order")
	if n.process.Up() {
		n.process.withdrawAll()
		for _, each := range n.replicas {
			each.handOver(true)
		}
		n.closing = true
		n.closeOnceReleased()
	}
	r.restartLater(n, lasts)
}

// stopAll stops the standbys and then the holder, and starts them in any order.
func (r *run) stopAll(victim *replica, lasts time.Duration) {
	r.leaveInTurn(victim.shard, lasts, r.stop)
}

func (r *run) withdrawAll(victim *replica, lasts time.Duration) {
	r.leaveInTurn(victim.shard, lasts, r.withdraw)
}

func (r *run) leaveInTurn(s *shard, lasts time.Duration, leave func(*replica, time.Duration)) {
	p := s.primary()
	for _, each := range s.replicas {
		if each != p {
			each.astrayUntil = r.Now() + 4*lasts + time.Second
			leave(each, time.Second+r.between(0, 4*lasts))
		}
	}
	if p != nil {
		wait := r.between(0, 500*ms)
		r.disturb(&p.trouble, wait, func() { leave(p, time.Second+r.between(0, 4*lasts)) })
	}
}

// withdraw ends a candidacy for a time. A cluster that is put back must know of every replica, so none withdraws before that.
func (r *run) withdraw(victim *replica, lasts time.Duration) {
	n := victim.node
	if victim.withdrawn || r.backedUp || n.process.Incarnation() == 0 {
		return
	}
	victim.logf("withdraws")
	victim.withdrawn, victim.stands = true, false
	n.process.stand(nil, []string{victim.shard.name}, func() {})
	victim.handOver(true)
	r.disturb(&victim.trouble, 2*lasts, func() {
		victim.withdrawn = false
		n.onceRegistered(func() { n.stand(victim) })
	})
}

// fork has a holder die with a long tail that nobody else has, and come back well before it is rewound.
func (r *run) fork(victim *replica, lasts time.Duration) {
	for _, each := range victim.node.replicas {
		if each == each.primary() {
			for range 150 {
				each.write(each)
			}
		}
		each.astrayUntil = r.Now() + lasts + r.between(0, 6*time.Second)
	}
	r.crash(victim, r.ttl+lasts)
}

// forkAndFail has the successors fail too, once the former holder is back.
func (r *run) forkAndFail(victim *replica, lasts time.Duration) {
	r.fork(victim, lasts)
	r.Run(r.ttl + lasts + r.standing + time.Second)
	for _, each := range victim.node.replicas {
		if p := each.primary(); p != nil && r.Now() < each.astrayUntil {
			r.sicken(p, 0)
		}
	}
}

// strayAll leaves some of a shard's standbys behind for a time.
func (r *run) strayAll(s *shard, chance float64, lasts time.Duration) {
	for _, each := range s.replicas {
		if each != s.primary() && r.Chance(chance) {
			each.astrayUntil = r.Now() + lasts
		}
	}
}

// loseCopies leaves some standbys behind. Then it takes the holder away, and strikes each standby that has kept up.
func (r *run) loseCopies(victim *replica, lasts time.Duration) {
	p := victim.primary()
	if p == nil {
		return
	}
	lead, lasts := r.between(200*ms, time.Second)+pick(r, 0, reportTime+time.Second), lasts+r.ttl+time.Second
	led := slices.DeleteFunc(p.andNeighbours(), func(each *replica) bool { return !each.leads })
	for _, each := range led {
		r.strayAll(each.shard, pick(r, 0.5, 0.9), lead+lasts)
	}
	r.Run(lead)
	pick(r, (*run).crash, (*run).dieProvably)(r, p, lasts)
	for _, former := range led {
		for _, each := range former.replicas {
			if each == former || r.Now() < each.astrayUntil {
				continue
			}
			strike := (*run).stopDatabase
			if former == p {
				strike = pick(r, (*run).crash, (*run).reboot, strike)
			}
			strike(r, each, pick(r, 0, lasts))
			each.astrayUntil = r.Now() + lasts
		}
	}
}

func (r *run) reboot(victim *replica, lasts time.Duration) {
	r.crash(victim, lasts)
	for _, each := range victim.node.replicas {
		r.stopDatabase(each, lasts)
	}
}

func (r *run) stopDatabase(victim *replica, lasts time.Duration) {
	victim.restartDatabase(r.diskFor(victim))
	victim.down++
	r.disturb(&victim.trouble, pick(r, 0, lasts), func() { victim.down-- })
}

// restartInDemotion has a database restart just as its holder gives the shard up by plan.
func (r *run) restartInDemotion(victim *replica, lasts time.Duration) {
	if r.beginHandovers(victim, lasts) {
		r.Run(r.between(0, 2*r.slowness+2*r.Latency.Max))
		spread((*run).stopDatabase)(r, victim, lasts)
	}
}

// dieInHandover has a holder die just after it has given shards up by plan, before their standbys have caught up.
func (r *run) dieInHandover(victim *replica, lasts time.Duration) {
	if r.beginHandovers(victim, lasts) {
		r.Run(r.between(0, 2*r.slowness+4*r.Sync.Max+100*ms))
		r.crash(victim, 2*settlingTime)
	}
}

// beginHandovers reports whether any replica of the node has stopped writing. The standbys of its shards may then fall behind.
func (r *run) beginHandovers(victim *replica, lasts time.Duration) bool {
	n := victim.node
	pick(r, spread((*run).move), (*run).drain, (*run).drain, (*run).stop)(r, victim, lasts+time.Second)
	if !r.RunUntil(world.Promptly, func() bool { return slices.ContainsFunc(n.replicas, func(each *replica) bool { return each.demoting }) }) {
		return false
	}
	for _, each := range n.replicas {
		if each.token != 0 {
			r.strayAll(each.shard, 0.9, pick(r, 2*lasts, 2*settlingTime))
		}
	}
	return true
}

// restartInLapse has it restart while its lease has lapsed, and may yet resume.
func (r *run) restartInLapse(victim *replica, lasts time.Duration) {
	r.stopServers(r.ttl + lasts/4)
	r.Run(r.ttl)
	spread((*run).stopDatabase)(r, victim, 0)
}

// diskFor returns the log that a database comes back with: its own, all but its tail, an old copy, or none. It keeps to what is promised.
// A quorum of k copies allows for fewer than k lost disks, and bare numbers cannot show that an old copy is of a fork.
func (r *run) diskFor(victim *replica) *entry {
	lost := uint32(1)
	for _, each := range victim.replicas {
		if each.emptied && each != victim {
			lost++
		}
	}
	if !r.Chance(r.diskLoss) || slices.ContainsFunc(victim.awaited, func(q *pb.Quorum) bool { return lost >= q.Copies }) {
		victim.snapshot = pick(r, victim.snapshot, victim.log)
		return victim.log
	}
	r.tally.Disks++
	old := victim.snapshot
	if victim.bare {
		old = shared(old, victim.log)
	}
	return pick(r, victim.empty, old, victim.log.upTo(victim.log.Offset-min(victim.log.Offset, 1+r.Rand.Uint64N(5))))
}

func (r *run) freeze(victim *replica, lasts time.Duration) {
	p := victim.node.process
	p.Pause()
	r.disturb(&victim.node.trouble, lasts, p.Resume)
}

func (r *run) cutOff(victim *replica, lasts time.Duration) {
	r.spoilLinks(victim.node, lasts, world.Link{Cut: true})
}

func (r *run) loseMessages(victim *replica, lasts time.Duration) {
	r.spoilLinks(victim.node, lasts, world.Link{Loss: pick(r, 0.1, 0.5), Delay: world.Range{Max: pick(r, 0, 500*ms)}})
}

func (r *run) spoilLinks(n *node, lasts time.Duration, link world.Link) {
	r.Logf(n.name, "has bad links for %v", lasts)
	p := n.process
	p.setLinks(pick(r, link, link, world.Link{}), link)
	r.disturb(&n.trouble, lasts, func() { p.setLinks(world.Link{}, world.Link{}) })
}

// sicken has a replica's promotions fail. It goes on answering, so it still counts as live.
func (r *run) sicken(victim *replica, lasts time.Duration) {
	victim.logf("cannot be promoted for %v", 3*lasts)
	if victim.sick = true; !victim.demoting {
		victim.fail()
	}
	r.After(3*lasts, func() { victim.sick = false })
}

func (r *run) stall(victim *replica, lasts time.Duration) {
	victim.stuck = true
	r.After(2*lasts, func() { victim.stuck = false })
}

// slowDown has a node's readings take seconds. It still counts as live.
func (r *run) slowDown(victim *replica, lasts time.Duration) {
	r.Logf(victim.node.name, "reads slowly for %v", 3*lasts)
	for _, each := range victim.node.replicas {
		each.slowUntil = max(each.slowUntil, r.Now()+3*lasts)
	}
}

// hang keeps a replica's readings from returning, at times for longer than a node waits.
func (r *run) hang(victim *replica, lasts time.Duration) {
	victim.logf("hangs in its readings for %v", 6*lasts)
	victim.hungUntil = max(victim.hungUntil, r.Now()+6*lasts)
	r.disturb(&victim.trouble, 6*lasts, func() {})
}

// silence fails a replica's readings, while it goes on as before. If that is for long, the standbys fall behind and the holder dies.
func (r *run) silence(victim *replica, lasts time.Duration) {
	long := r.mode == Bounded && r.Chance(0.5)
	if long {
		lasts = silenceTime + r.ttl + r.between(time.Second, 5*time.Second)
	}
	for _, each := range victim.andNeighbours() {
		each.logf("fails its readings for %v", lasts)
		each.mute++
		r.disturb(&each.trouble, lasts+r.ttl, func() { each.mute-- })
		if long {
			r.strayAll(each.shard, 0.8, lasts+2*settlingTime)
		}
	}
	if !long {
		return
	}
	elections := r.Chance(0.6)
	for end := r.Now() + lasts; r.Now() < end && r.Err() == nil; r.Run(min(end-r.Now(), r.between(time.Second, hangTime))) {
		if elections {
			r.elect(victim, 0)
		}
	}
	if p := victim.primary(); p != nil {
		r.crash(p, 2*settlingTime)
	}
}

func (r *run) elect(_ *replica, lasts time.Duration) {
	if leader := r.Leader(); leader != nil && r.Now() >= r.serversBackAt {
		leader.Kill()
		r.serversBackAt = r.Now() + lasts + time.Second
		r.After(lasts, leader.Start)
	}
}

// outage stops every server. Under the failsafe it may be long, and the holder may die at its end, far ahead of its standbys.
func (r *run) outage(victim *replica, lasts time.Duration) {
	long := r.failsafe && r.mode == Bounded && r.Chance(0.5)
	if long {
		lasts += silenceTime + 2*r.ttl
	}
	if !r.stopServers(lasts) || !long {
		return
	}
	for _, each := range victim.node.replicas {
		r.strayAll(each.shard, 0.8, lasts+3*settlingTime)
	}
	r.Run(lasts + r.between(-time.Second, time.Second))
	r.crash(victim, 3*settlingTime)
}

func (r *run) stopServers(lasts time.Duration) bool {
	if r.Now() < r.serversBackAt {
		return false
	}
	r.serversDownAt, r.serversBackAt = r.Now(), r.Now()+lasts+time.Second
	for _, s := range r.Servers {
		s.Kill()
		r.After(lasts, s.Start)
	}
	r.disturbAll(lasts)
	return true
}

func (r *run) disturbAll(lasts time.Duration) {
	for _, n := range r.nodes {
		r.disturb(&n.trouble, lasts, func() {})
	}
}

// isolateLeader leaves its sessions open, so any node may be stuck with it for a while.
func (r *run) isolateLeader(_ *replica, lasts time.Duration) {
	leader := r.Leader()
	if leader == nil || r.Now() < r.serversBackAt {
		return
	}
	r.serversBackAt = r.Now() + lasts + time.Second
	link := func(change func(from, to *world.Machine)) {
		for _, s := range r.Servers {
			if s != leader {
				change(&s.Machine, &leader.Machine)
				change(&leader.Machine, &s.Machine)
			}
		}
	}
	link(r.Cut)
	r.After(lasts, func() { link(r.Mend) })
	r.disturbAll(lasts)
}
