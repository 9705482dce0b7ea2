package replicated

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/verify/sim/world"
)

// A node may be in the longest of its back-offs when a fault is lifted, and must then register and stand.
const settlingTime = 4*time.Second + world.Promptly

// A mishap befalls a replica, or has it for its subject, for a time.
type mishap func(r *run, victim *replica, lasts time.Duration)

var (
	// Each run has one of these, which end a holder's lease.
	failures = []mishap{(*run).crash, (*run).reboot, (*run).cutOff, (*run).stopDatabase, (*run).fork, (*run).loseCopies}
	mishaps  = append([]mishap{
		(*run).freeze, (*run).loseMessages, (*run).sicken, (*run).stall, (*run).stop, (*run).elect, (*run).isolateLeader,
		(*run).drain, (*run).move, (*run).pause, (*run).rebalance, (*run).forget, (*run).changeQuorum, (*run).changeQuorum,
	}, failures...)
)

// disturb counts a replica as out of reach for a time, and then lifts the fault.
func (r *run) disturb(victim *replica, lasts time.Duration, lift func()) {
	victim.faults++
	r.After(lasts, func() {
		victim.faults--
		victim.quietFrom = r.Now() + settlingTime
		lift()
	})
}

// restartLater starts the replica's next process, unless another fault has done so by then.
func (r *run) restartLater(victim *replica, lasts time.Duration) {
	n := victim.node
	r.disturb(victim, lasts, func() {
		if victim.node == n {
			n.Kill()
			victim.start()
		}
	})
}

func (r *run) crash(victim *replica, lasts time.Duration) {
	victim.node.Kill()
	r.restartLater(victim, lasts)
}

// supervise restarts the nodes that have ended by themselves, as one does that has been forgotten.
func (r *run) supervise() {
	for _, each := range r.replicas {
		if !each.node.Up() && each.faults == 0 {
			r.restartLater(each, 100*ms)
		}
	}
}

func (r *run) stop(victim *replica, lasts time.Duration) {
	victim.handOver()
	victim.node.Do((*holder.Node).Close)
	r.restartLater(victim, lasts)
}

// fork has a holder die with a long tail that nobody else has, and come back well before it is rewound.
func (r *run) fork(victim *replica, lasts time.Duration) {
	if victim == r.primary() {
		for range 150 {
			r.write(victim)
		}
	}
	victim.astrayUntil = r.Now() + lasts + r.between(0, 6*time.Second)
	r.crash(victim, r.ttl+lasts)
}

// loseCopies leaves some standbys behind. Then it takes the holder away, and strikes each standby that has kept up.
func (r *run) loseCopies(_ *replica, lasts time.Duration) {
	p := r.primary()
	if p == nil {
		return
	}
	lead, lasts := r.between(200*ms, time.Second), lasts+r.ttl+time.Second
	for _, each := range r.replicas {
		if each != p && r.Chance(0.5) {
			each.astrayUntil = r.Now() + lead + lasts
		}
	}
	r.Run(lead)
	r.crash(p, lasts)
	for _, each := range r.replicas {
		if each != p && r.Now() >= each.astrayUntil {
			strike := pick(r, (*run).crash, (*run).reboot, (*run).stopDatabase)
			strike(r, each, pick(r, 0, lasts))
			each.astrayUntil = r.Now() + lasts
		}
	}
}

func (r *run) reboot(victim *replica, lasts time.Duration) {
	r.crash(victim, lasts)
	r.stopDatabase(victim, lasts)
}

func (r *run) stopDatabase(victim *replica, lasts time.Duration) {
	victim.restartDatabase(r.diskFor(victim))
	victim.down = true
	r.disturb(victim, pick(r, 0, lasts), func() { victim.down = false })
}

// diskFor returns the log that a database comes back with: its own, all but its tail, an old copy, or none. It keeps to what is promised.
// A quorum of k copies allows for fewer than k lost disks, and bare numbers cannot show that an old copy is of a fork.
func (r *run) diskFor(victim *replica) *entry {
	lost := uint32(1)
	for _, each := range r.replicas {
		if each.emptied && each != victim {
			lost++
		}
	}
	if !r.Chance(r.diskLoss) || slices.ContainsFunc(r.awaited, func(q *pb.Quorum) bool { return lost >= q.Copies }) {
		victim.snapshot = pick(r, victim.snapshot, victim.log)
		return victim.log
	}
	r.tally.Disks++
	old := victim.snapshot
	if r.mode == Bare {
		old = shared(old, victim.log)
	}
	return pick(r, r.empty, old, victim.log.upTo(victim.log.Offset-min(victim.log.Offset, 1+r.Rand.Uint64N(5))))
}

func (r *run) freeze(victim *replica, lasts time.Duration) {
	victim.node.Pause()
	r.disturb(victim, lasts, victim.node.Resume)
}

func (r *run) cutOff(victim *replica, lasts time.Duration) {
	r.spoilLinks(victim, lasts, world.Link{Cut: true})
}

func (r *run) loseMessages(victim *replica, lasts time.Duration) {
	r.spoilLinks(victim, lasts, world.Link{Loss: pick(r, 0.1, 0.5), Delay: world.Range{Max: pick(r, 0, 500*ms)}})
}

func (r *run) spoilLinks(victim *replica, lasts time.Duration, link world.Link) {
	r.Logf(victim.name, "has bad links for %v", lasts)
	m := &victim.node.Machine
	set := func(up, down world.Link) {
		for _, s := range r.Servers {
			*m.To(&s.Machine), *s.To(m) = up, down
		}
	}
	set(pick(r, link, link, world.Link{}), link)
	r.disturb(victim, lasts, func() { set(world.Link{}, world.Link{}) })
}

// sicken has a replica's promotions fail. It goes on answering, so it still counts as live.
func (r *run) sicken(victim *replica, lasts time.Duration) {
	r.Logf(victim.name, "cannot be promoted for %v", 3*lasts)
	victim.sick = true
	victim.release(pb.ReleaseRequest_WHY_UNSPECIFIED)
	r.After(3*lasts, func() { victim.sick = false })
}

func (r *run) stall(victim *replica, lasts time.Duration) {
	victim.stuck = true
	r.After(2*lasts, func() { victim.stuck = victim == r.laggard })
}

func (r *run) elect(_ *replica, lasts time.Duration) {
	if leader := r.Leader(); leader != nil && r.Now() >= r.serversBackAt {
		leader.Kill()
		r.serversBackAt = r.Now() + lasts + time.Second
		r.After(lasts, leader.Start)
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
	for _, each := range r.replicas {
		r.disturb(each, lasts, func() {})
	}
}

// ask puts a call to the leader, if there is one.
func (r *run) ask(request proto.Message, then func(*pb.Answer)) {
	if leader := r.Leader(); leader != nil {
		leader.Call(pb.CallOf(request), then)
	}
}

// order sends an operator's call, and sometimes a late copy of it.
func (r *run) order(request proto.Message) {
	r.Logf("", "the operator asks for %T %v", request, request)
	r.ask(request, func(*pb.Answer) {})
	if r.Chance(0.2) {
		r.After(r.between(0, 2*time.Second), func() { r.ask(request, func(*pb.Answer) {}) })
	}
}

func (r *run) date() *uint64 { return new(r.Spec().Revision()) }

func (r *run) drain(victim *replica, lasts time.Duration) {
	r.order(&pb.DrainRequest{Node: victim.name, IfNoneSince: r.date()})
	r.After(2*lasts, func() { r.order(&pb.DrainRequest{Node: victim.name, Undo: true, IfNoneSince: r.date()}) })
}

func (r *run) move(*replica, time.Duration) {
	r.order(&pb.MoveRequest{Shard: shard, Node: pick(r, r.replicas...).name, AcceptLoss: new(false), IfNoneSince: r.date()})
}

func (r *run) pause(_ *replica, lasts time.Duration) {
	r.order(&pb.PauseRequest{Duration: durationpb.New(time.Second + lasts), IfNoneSince: r.date()})
}

func (r *run) rebalance(*replica, time.Duration) {
	r.order(&pb.RebalanceRequest{Mode: pb.RebalanceRequest_ONCE, PreferZone: pick(r, r.replicas...).name, IfNoneSince: r.date()})
}

func (r *run) forget(victim *replica, lasts time.Duration) {
	r.crash(victim, r.ttl+time.Second+lasts)
	r.After(r.ttl+time.Second, func() { r.order(&pb.ForgetRequest{Node: victim.name, IfNoneSince: r.date()}) })
}

// acceptLoss is dated, so it must waive nothing that is written after the shard is next led.
func (r *run) acceptLoss() {
	if r.Spec().Lease(shard).Token == 0 {
		r.accepted = true
		r.tally.Accepted++
		r.order(&pb.AcceptShardLossRequest{Shards: []string{shard}, IfNoneSince: r.date()})
	}
}

// changeQuorum has the database wait for both the old quorum and the new until Tenure has answered. So its claim is true at every moment.
func (r *run) changeQuorum(*replica, time.Duration) {
	if r.mode != Quorum {
		return
	}
	q := &pb.Quorum{}
	for _, i := range r.Rand.Perm(len(r.replicas))[:pick(r, len(r.replicas), 1+r.Rand.IntN(len(r.replicas)))] {
		q.Members = append(q.Members, r.replicas[i].name)
	}
	members := uint32(len(q.Members))
	q.Copies = pick(r, min(2, members), members/2+1, 1+r.Rand.Uint32N(members))
	r.setQuorum(q)
}

func (r *run) setQuorum(q *pb.Quorum) {
	r.awaited = append(r.awaited, q)
	r.Logf("", "the operator asks for the quorum %v", q)
	r.ask(&pb.QuorumRequest{Shards: []*pb.QuorumRequest_Shard{{Shard: shard, Quorum: q}}, IfNoneSince: r.date()}, func(a *pb.Answer) {
		if i := slices.Index(r.awaited, q); a != nil && a.GetRefusal() == nil && i >= 0 {
			r.Logf("", "the quorum is %v", q)
			r.awaited = r.awaited[i:]
			r.tally.Quorums++
		}
	})
}
