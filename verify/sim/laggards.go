package sim

import (
	"slices"

	"tenure/verify/sim/world"
)

// A server counts by a configuration that has ended only if it has been away for a whole reshape, and a disk from before a reshape
// is seconds old. The usual faults are over sooner than that, and leave time for one reshape or none. These runs are long and calm,
// and have one reshape after another. A few servers miss several, or are taken back across them, and return in a minority
// beside others that have heard of the latest change but do not have its entries.

var laggardFaults = []*fault{
	{"last words", (*run).lastWords},
	{"cancel", func(r *run, _ *world.Server) bool { r.cancel(); return true }},
	{"old image", (*run).keepImage},
	{"old image", (*run).keepImage},
}

// laggards are the servers that have been left behind, and older disks for any server to return on.
type laggards struct {
	behind []*world.Server
	images map[*world.Server]*world.Disk
	apart  bool
}

func (r *run) drawLaggards() {
	r.faults = laggardFaults
	r.faultEvery = pick(r, 500*ms, 2000*ms)
	r.aiming = [world.Phases]float64{}
	r.turmoil = r.between(6000*ms, 14_000*ms)
	r.nodes, r.shards, r.workEvery = 2, 1, pick(r, 200*ms, 1000*ms)
	r.sizes = []int{3, 3, 3, 4, 5, 5, 5, 7}
	r.keeping = pick(r, 0, 0.9, 0.9)
	r.switchingOff = pick(r, 0, 0, 0.5)
	r.Download.Max, r.Latency.Max, r.Loss = min(r.Download.Max, 20*ms), min(r.Latency.Max, 3*ms), min(r.Loss, 0.01)
	r.KeepEntries, r.LimitEntries = 1000, 2000
	r.Replica.BareMajority = r.Chance(0.4)
	r.NoSyncMarkers = r.Replica.BareMajority && r.Chance(0.5)
	r.images = map[*world.Server]*world.Disk{}
	r.After(r.between(100*ms, 400*ms), r.leaveBehind)
}

// keepImage keeps the oldest, until it is used.
func (r *run) keepImage(s *world.Server) bool {
	if r.images[s] == nil {
		r.images[s] = s.Disk()
	}
	return true
}

func (r *run) leaveBehind() {
	if r.over {
		return
	}
	voters := shuffled(r, r.intact(r.sets()[0]))
	r.behind = voters[:(len(voters)-1)/2]
	for _, s := range r.behind {
		r.keepImage(r.victim(nil))
		pick(r, s.PowerOff, s.Kill)()
	}
}

// beginning hears that a change is being proposed, which is the moment at which to keep its entries from some servers.
func (r *run) beginning(leader *world.Server) {
	missed := slices.ContainsFunc(r.behind, func(s *world.Server) bool { return s.Disk().Identity.Configuration.GetNumber()+2 < r.Config().Number })
	if r.over || r.apart || !missed || r.Chance(0.2) {
		return
	}
	r.apart = true
	// The leader keeps a majority, so that the change is committed. Those that the laggards know come first.
	minority, voters := slices.Clone(r.behind), shuffled(r, r.intact(r.sets()[0]))
	known := r.behind[0].Disk().Identity.Configuration
	strangers := slices.DeleteFunc(slices.Clone(voters), func(s *world.Server) bool { return known.Server(s.ID()) != nil })
	for _, s := range slices.Concat(slices.DeleteFunc(slices.Clone(voters), among(strangers)), strangers) {
		left := len(slices.DeleteFunc(slices.Clone(voters), among(minority)))
		if s != leader && !slices.Contains(minority, s) && 2*(left-1) > len(r.sets()[0]) && r.Chance(0.8) {
			minority = append(minority, s)
			leader.To(&s.Machine).NoEntries = true
		}
	}
	r.lift(r.between(0, 200*ms), func() { r.returnApart(minority) })
}

// returnApart cuts some servers off together, and starts them, some on old disks and some that have been removed on empty ones.
func (r *run) returnApart(minority []*world.Server) {
	r.Logf("", "%v are apart", minority)
	r.eachLink(func(from, to *world.Server) {
		*from.To(&to.Machine) = world.Link{Cut: slices.Contains(minority, from) != slices.Contains(minority, to)}
	})
	for _, s := range minority {
		switch image := r.images[s]; {
		case r.Chance(0.5) && r.mayRollBack(s, image):
			r.rollBack(s, image)
			delete(r.images, s)
		case r.Config().Server(s.ID()) == nil && r.Chance(0.5) && r.mayForget(s):
			s.Wipe()
		}
		s.Start()
	}
	r.lift(r.between(700*ms, 1500*ms), func() {
		r.eachLink(func(from, to *world.Server) { r.Mend(&from.Machine, &to.Machine) })
		r.behind, r.apart = nil, false
		r.lift(r.between(0, 500*ms), r.leaveBehind)
	})
}

func (r *run) eachLink(do func(from, to *world.Server)) {
	for _, from := range r.Servers {
		for _, to := range r.Servers {
			do(from, to)
		}
	}
}

func among(servers []*world.Server) func(*world.Server) bool {
	return func(s *world.Server) bool { return slices.Contains(servers, s) }
}
