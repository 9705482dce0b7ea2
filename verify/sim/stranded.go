package sim

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/verify/sim/world"
)

// A renewal before a leader's first commit does harm only if an entry that bears on the lease is stranded in some logs, and
// commits after all. loseEntries does that to a warning or an expiry, now and then. These runs do little else, and do it
// also to revocations and to the ends of incarnations, which some servers may have applied.

var strandedEntries = &fault{"stranded entries", (*run).strandEntries}

func (r *run) drawStranding() {
	r.faults = append(r.faults[:1], strandedEntries, strandedEntries, strandedEntries)
	r.faultEvery = 500 * ms
	r.aiming = [world.Phases]float64{}
	r.turmoil = 10_000 * ms
	r.shortestTTL = pick(r, world.MinTTL, 1000*ms, 2000*ms)
	r.sizes = []int{3, 3, 3, 5}
}

// strandEntries gives the leader a reason to end a node's leases, and cuts its log short at some entry about that.
func (r *run) strandEntries(*world.Server) bool {
	leader, i := r.Leader(), r.Rand.IntN(len(r.fleet))
	n := r.fleet[i]
	if leader == nil || r.Intercept != nil || len(n.Acting()) == 0 {
		return false
	}
	muted := r.Chance(0.7)
	r.eachServer(func(s *world.Machine) { n.To(s).Cut = muted })
	hear := func() { r.eachServer(func(s *world.Machine) { r.Mend(&n.Machine, s) }) }
	r.After(r.between(0, r.shortestTTL), func() { r.disown(i, n) })

	spared, struck := pick(r, 0, 0, 1, 2, 3), false
	r.Intercept = func(m *world.Message) world.Fate {
		if r.over || m.From != leader || !carries(m, aboutLeasesOf(n.Name)) {
			return world.Pass
		}
		if spared--; spared >= 0 {
			return world.Pass
		}
		struck = true
		hear()
		r.interregnum(leader, n)
		return r.Intercept(m)
	}
	return r.lift(2*r.shortestTTL, func() {
		if !struck {
			hear()
			r.Intercept = nil
		}
	})
}

// disown may have the log take a lease from a process that goes on acting.
func (r *run) disown(i int, n *world.Node) {
	switch acting := n.Acting(); {
	case r.over || len(acting) == 0 || r.Chance(0.4):
	case r.Chance(0.5):
		lease := pick(r, acting...)
		r.ask(pb.CallOf(&pb.RevokeRequest{Shard: lease.Shard, Token: lease.Token}), func(*pb.Answer) {})
	case r.Chance(0.5):
		r.ask(pb.CallOf(&pb.DeregisterRequest{Node: n.Name, Incarnation: n.Incarnation()}), func(*pb.Answer) {})
		r.restartNode(i, 3*r.shortestTTL)
	default:
		r.restartNode(i, 0)
	}
}

func aboutLeasesOf(node string) func(*wire.Command) bool {
	return func(cmd *wire.Command) bool {
		call := cmd.GetCall()
		return slices.Contains([]string{
			cmd.GetWarn().GetNode(), cmd.GetSuspect().GetNode(), cmd.GetClear().GetNode(), cmd.GetExpire().GetNode(),
			cmd.GetRevoke().GetNode(), cmd.GetRemind().GetNode(), call.GetRegister().GetNode(), call.GetDeregister().GetNode(),
		}, node)
	}
}

// interregnum lets a leader's last entries reach only some servers, and freezes it. Its successors commit nothing, and so
// can only renew. Then the node is silenced, so that nothing but its own count stops it, and the first leader has its chance again.
func (r *run) interregnum(first *world.Server, n *world.Node) {
	r.Logf(first.Name, "has entries about %s stranded", n.Name)
	reached := shuffled(r, r.Servers)[:pick(r, 0, 0, 1, len(r.Servers))]
	r.Intercept = func(m *world.Message) world.Fate {
		lastWords := m.From == first && slices.Contains(reached, m.To) && m.Lane == wire.Entries
		if r.over || lastWords || m.Lane != wire.Entries && m.From != first {
			return world.Pass
		}
		return world.Drop
	}
	r.lift(r.between(0, 3*r.Latency.Max+2*r.Sync.Max), first.Pause)
	r.lift(r.between(200*ms, 2*r.shortestTTL), func() {
		r.mute(&n.Machine)
		for _, s := range r.Servers {
			leads := s.Up() && r.LeaderOf(s.Status().Description.Term) == s.Name
			if leads && s != first && r.Chance(0.8) {
				r.stop(s, s.PowerOff)
			}
		}
		r.Intercept = nil
		first.Resume()
	})
}
