package sim

import (
	"math"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

const (
	stays    = "a leader stays"
	diskless = "renewals wait for no disk"
)

// A slowness is how a run's servers are slow. It sets in during the turmoil and is never healed. Slowness
// may cost time in proportion, and never progress.
type slowness struct {
	// The chance that a server has each of the next two.
	slowDisks, throttled float64
	sync                 world.Range
	running, frozen      time.Duration
	latency              time.Duration

	begun bool
}

func (r *run) drawSlowness() {
	const disks, quota, network = 1, 2, 4
	kinds := pick(r, disks, disks, disks, quota, quota, network, disks|quota, disks|quota|network)
	if kinds&disks != 0 {
		longest := r.widely(30*ms, 2500*ms)
		r.slowDisks = pick(r, 0.3, 0.6, 1)
		r.sync = world.Range{Min: pick(r, longest, longest/2, longest/10), Max: longest}
	}
	if kinds&quota != 0 {
		r.throttled = pick(r, 0.3, 0.6, 1)
		r.frozen = r.widely(10*ms, pick(r, 200*ms, 200*ms, time.Second))
		r.running = max(5*ms, r.widely(r.frozen/9, r.frozen*4))
	}
	if kinds&network != 0 {
		r.latency = r.widely(15*ms, 100*ms)
	}
	r.turmoil += 4 * r.sync.Max
	r.After(r.between(0, r.turmoil), r.slowDown)
}

// widely draws each order of magnitude as often as another.
func (r *run) widely(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), r.Rand.Float64()))
}

func (r *run) slowDown() {
	if r.begun || r.allowance() == 0 {
		return
	}
	r.begun = true
	r.endOverload() // Slow servers with queues that are too short for these few nodes would stay overloaded.
	if r.latency > 0 {
		r.Latency = world.Range{Min: pick(r, r.latency, r.latency/2), Max: r.latency}
		r.Logf("", "the latency is now %v", r.Latency)
	}
	for _, s := range r.Servers {
		r.slowServer(s, r.slowDisks, r.throttled)
	}
}

func (r *run) slowServer(s *world.Server, slowDisk, throttled float64) {
	if r.Chance(slowDisk) {
		s.SlowSyncs(r.sync)
	}
	if r.Chance(throttled) {
		r.After(r.between(0, pick(r, 0, r.frozen)), func() { s.Throttle(r.running, r.frozen) })
	}
}

// slowNewcomer gives some a disk that is worse than the rest. One is throttled only if all are.
func (r *run) slowNewcomer(s *world.Server) {
	if r.begun {
		r.slowServer(s, r.slowDisks, math.Floor(r.throttled))
	}
}

// mendNewcomers is the operator's answer to a learner that cannot keep up with voters whose disks are quicker, and so gets no vote.
func (r *run) mendNewcomers() {
	voters, _ := world.Voters(r.Config())
	quick := slices.DeleteFunc(slices.Clone(voters), func(v *pb.Server) bool { return r.Server(v.Name).Slowed() })
	for _, listed := range r.Config().Servers {
		if s := r.Server(listed.Name); listed.Role == pb.Learner && s.Slowed() && 2*len(quick) > len(voters) {
			s.SlowSyncs(world.Range{})
		}
	}
}

// allowance is what slowness may add to a limit, for each two seconds of that. An election and a write take
// six syncs in a row and some round trips, each of which may just miss a slice. Before that, a timeout may
// have to be learnt.
func (r *run) allowance() time.Duration { return 16*r.sync.Max + 60*r.frozen + 30*r.latency }

func (r *run) requireSlowProgress() {
	// A newcomer that is frozen for long, where the cluster is not, has not kept up and gets no vote.
	promotable := r.frozen < 150*ms || r.throttled == 1
	r.every(2*time.Second+r.allowance(), r.mendNewcomers)
	if promotable {
		r.requireEnd()
	}
	r.healAll()
	if promotable {
		r.require(repairs, 2*reshapeTime, r.whole)
	}
	r.requireLeaderStays()
	r.requireNodes()
}

// requireLeaderStays keeps writing, and requires a long stretch with one leader, in which every renewal is
// answered as soon as the servers have run and their messages have crossed.
func (r *run) requireLeaderStays() {
	stretch, prompt := 2*time.Second+r.allowance()/2, 50*ms+10*r.frozen+6*r.Latency.Max
	var leader *world.Server
	var term uint64
	var since world.Time
	var incarnation uint64
	var slowRenewal bool
	r.repeat(pick(r, 50*ms, 300*ms, 3*time.Second), func() {
		if leader != nil {
			leader.Call(register("writer"), func(*pb.Answer) {})
		}
	})
	r.every(100*ms, func() {
		if now := r.Leader(); now == nil || now != leader || now.Status().Description.Term != term {
			leader, since = now, r.Now()
			if now != nil {
				term = now.Status().Description.Term
			}
			return
		}
		if incarnation == 0 {
			leader.Call(register("renewer"), func(a *pb.Answer) { incarnation = max(incarnation, a.GetRegister().GetIncarnation()) })
			since = r.Now()
			return
		}
		sent, to := r.Now(), leader
		leader.Call(&pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: &pb.HeartbeatRequest{Node: "renewer", Incarnation: incarnation}}}, func(a *pb.Answer) {
			// At first a node that has been suspected may wait for that to be cleared in the log.
			if took := r.Now() - sent; took > prompt && to == leader && sent > since+stretch/2 {
				r.Logf("", "a renewal has taken %v: %v", took, a)
				slowRenewal = true
			}
		})
	})
	r.require(stays, 5*world.Promptly, func() bool { return leader != nil && r.Now() > since+stretch })
	if slowRenewal {
		r.Violate(diskless, "one took over %v, under a leader that stayed", prompt)
	}
}

func (r *run) every(period time.Duration, do func()) {
	r.After(period, func() {
		do()
		r.every(period, do)
	})
}

func register(node string) *pb.Call {
	return &pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: node, RequestId: 1}}}
}
