package sim

import (
	"io"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/verify/sim/world"
)

// A corner is a state that random faults reach once in thousands of seeds. Its run goes straight there, with timings that the seed
// draws, and is held to the same promises as any other. journal/proof/corners.md has how rare each was.
type corner struct {
	name  string
	visit func(*run)
}

var corners = []corner{
	{"a renewal meets its expiry", (*run).renewWhileExpiring},
	{"a keep-alive meets its lapse", (*run).keepAliveWhileLapsing},
	{"a long lease outlasts a suspicion's leader", (*run).suspectUnevenLeases},
	{"a holder never hears of a grant", (*run).grantUnheard},
	{"a newcomer is slower than the voters", (*run).addSlowNewcomer},
	{"a stand-in dies", (*run).loseStandIn},
	{"a successor needs a voter that has rebooted", (*run).rebootWhileJoint},
	{"the power goes as a swap ends", (*run).cutPowerAfterSwap},
	{"a tail has a whole reshape", (*run).passLongTail},
	{"a forgotten write has one slow holder", (*run).forgetBesideSlowHolder},
}

func visit(seed uint64, c corner, trace io.Writer, verbose bool) error {
	r := &run{World: world.New(seed)}
	r.Trace, r.Verbose = trace, verbose
	r.Latency = world.Range{Min: 50 * us, Max: pick(r, 200*us, ms, 3*ms)}
	r.Sync = world.Range{Min: 100 * us, Max: pick(r, 500*us, 3*ms)}
	r.shortestTTL = pick(r, 1000*ms, 2000*ms)
	r.Logf("", "seed %d: %s", seed, c.name)
	if c.visit(r); r.Excused() {
		return nil
	}
	return r.Err()
}

// foundThree returns the leader of a new cluster, and its followers.
func (r *run) foundThree() (leader, a, b *world.Server) {
	r.Found("s1", "s2", "s3")
	r.CheckAnswers()
	r.require(serves, world.Promptly, func() bool { return r.Leader() != nil })
	r.Run(r.between(100*ms, 500*ms))
	all := shuffled(r, r.Servers)
	i := max(0, slices.Index(all, r.Leader()))
	return all[i], all[(i+1)%3], all[(i+2)%3]
}

// served requires that a server does as it is asked.
func (r *run) served(s *world.Server, call *pb.Call) (answer *pb.Answer) {
	s.Call(call, func(a *pb.Answer) { answer = a })
	r.require(serves, world.Promptly, func() bool { return answer != nil })
	if refusal := answer.GetRefusal(); refusal != nil {
		r.Violate(serves, "%s refuses {%v}: %v", s, call, refusal)
	}
	return answer
}

// awaitProposal runs until a leader sends such a command to a follower.
func (r *run) awaitProposal(wanted func(*wire.Command) bool) {
	sent := false
	r.Intercept = func(m *world.Message) world.Fate {
		sent = sent || carries(m, wanted)
		return world.Pass
	}
	r.require(expires, r.shortestTTL+vacancySlack, func() bool { return sent })
	r.Intercept = nil
}
