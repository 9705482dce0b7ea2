package sim

import (
	"slices"

	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/verify/sim/world"
)

// loseEntries lets leaders be elected and confirmed, and commit nothing. A node is silent until a leader takes some step
// against it, which reaches nobody. That leader loses power, and its successor hears the node again. Then the node falls
// silent for good, and the first leader returns with what it had proposed.
func (r *run) loseEntries(*world.Server) bool {
	if r.Intercept != nil {
		return false
	}
	n := &pick(r, r.fleet...).Machine
	against := pick(r,
		func(cmd *wire.Command) bool { return cmd.GetWarn().GetNode() == n.Name },
		func(cmd *wire.Command) bool { return cmd.GetSuspect().GetNode() == n.Name },
		func(cmd *wire.Command) bool { return cmd.GetExpire().GetNode() == n.Name })
	r.Logf("", "%s is mute until a leader acts on that", n.Name)
	r.eachServer(func(s *world.Machine) { r.Cut(n, s) })
	waiting := true
	hearAgain := func() {
		waiting, r.Intercept = false, nil
		r.eachServer(func(s *world.Machine) { r.Mend(n, s) })
	}
	r.Intercept = func(m *world.Message) world.Fate {
		if !r.over && carries(m, against) {
			hearAgain()
			r.beginInterim(m.From, n)
		}
		return world.Pass
	}
	return r.lift(2*r.shortestTTL, func() {
		if waiting {
			hearAgain()
		}
	})
}

func carries(m *world.Message, wanted func(*wire.Command) bool) bool {
	if m.Lane != wire.Entries {
		return false
	}
	for _, message := range m.Raft() {
		for _, e := range message.Entries {
			if batch, _ := state.BatchIn(e); slices.ContainsFunc(batch.GetCommands(), wanted) {
				return true
			}
		}
	}
	return false
}

func (r *run) beginInterim(first *world.Server, n *world.Machine) {
	r.setNoEntries(true)
	r.lift(2*r.Sync.Max, first.PowerOff)
	r.lift(r.between(300*ms, 1500*ms), func() {
		r.mute(n)
		leads := func(s *world.Server) bool { return s.Up() && r.LeaderOf(s.Status().Description.Term) == s.Name }
		if i := slices.IndexFunc(r.Servers, leads); i >= 0 && r.Chance(0.8) {
			r.stop(r.Servers[i], r.Servers[i].PowerOff)
		}
		first.Start()
		r.setNoEntries(false)
	})
}

func (r *run) setNoEntries(lost bool) {
	r.Logf("", "entries are lost: %t", lost)
	r.eachServer(func(from *world.Machine) {
		r.eachServer(func(to *world.Machine) { from.To(to).NoEntries = lost })
	})
}

func (r *run) eachServer(do func(*world.Machine)) {
	for _, s := range r.Servers {
		do(&s.Machine)
	}
}
