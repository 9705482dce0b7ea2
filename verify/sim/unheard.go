package sim

import (
	"slices"

	"tenure/internal/core/wire"
	"tenure/verify/sim/world"
)

// Voters disagree for good about which configuration is in force only after two leaders in a row have each been heard by just some
// servers: the first as a step commits, and the second as it is elected by those that do not know that. The usual faults do it about
// once in ten thousand runs, or less. These runs are calm and short, and do nothing else.
type unheard struct {
	dividing bool
	told     *world.Server // The one server that has heard of the commit.
}

func (r *run) drawUnheard() {
	r.dividing = true
	r.faults, r.faultEvery = []*fault{&faults[0]}, 60_000*ms
	r.aiming = [world.Phases]float64{}
	r.turmoil = 5000 * ms
	r.nodes, r.shards, r.workEvery = 2, 1, 1000*ms
	r.sizes = []int{3, 3, 3, 5}
	r.Download.Max, r.Loss, r.Replica.Linger = min(r.Download.Max, 20*ms), 0, 0
}

// divide hears that a leader has committed a step, before it has told anybody.
func (r *run) divide(phase world.Phase, leader *world.Server) {
	if !r.dividing || r.over || phase != world.Joint && phase != world.Left || r.Chance(0.2) {
		return
	}
	r.dividing = false
	others := slices.DeleteFunc(r.intact(r.Change().From), func(s *world.Server) bool { return s == leader })
	r.told = pick(r, others...)
	r.Logf(r.told.Name, "alone hears of the commit")
	r.heardOnlyBy(leader, r.told)
	r.After(0, func() {
		leader.Kill()
		r.lift(r.between(2*r.Latency.Max, 50*ms), func() {
			r.eachLink(func(from, to *world.Server) {
				*from.To(&to.Machine) = world.Link{Cut: (from == r.told) != (to == r.told)}
			})
			leader.Start()
			r.Intercept = r.strikeSuccessor
		})
	})
}

// strikeSuccessor lets the next leader's first entry reach some servers, and ends the turmoil.
func (r *run) strikeSuccessor(m *world.Message) world.Fate {
	if r.over || m.Lane != wire.Entries || len(m.Envelope.Raft) == 0 {
		return world.Pass
	}
	r.Intercept = nil
	old := r.intact(r.Change().GetFrom())
	hearers := slices.DeleteFunc(slices.Clone(r.Servers), func(s *world.Server) bool { return slices.Contains(old, s) == r.Chance(0.9) })
	r.heardOnlyBy(m.From, hearers...)
	r.After(0, m.From.Kill)
	r.After(2*r.Latency.Max+2*r.Sync.Max, func() { r.over = true })
	if slices.Contains(hearers, m.To) {
		return world.Pass
	}
	return world.Drop
}

func (r *run) heardOnlyBy(from *world.Server, hearers ...*world.Server) {
	for _, to := range r.Servers {
		if !slices.Contains(hearers, to) {
			r.Cut(&from.Machine, &to.Machine)
		}
	}
}
