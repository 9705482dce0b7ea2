package sim

import (
	"flag"
	"io"
	"os"
	"slices"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

var (
	reboots     = flag.Int("reboots", 100, "how many seeds TestEveryCensusEndsInALeader plays")
	firstReboot = flag.Uint64("first-reboot", 1, "the first of those; it is traced if it is the only one")
)

// The usual runs seldom have a fault within the few milliseconds of a census, and then most go on to other faults that hide what it did.
// Here servers reboot together, a few faults strike while they are counted, and a majority must then serve. There are no nodes.
func TestEveryCensusEndsInALeader(t *testing.T) {
	var trace io.Writer
	if *reboots == 1 {
		trace = os.Stdout
	}
	onEveryCore(*reboots, func(n int) (more bool) {
		seed := *firstReboot + uint64(n)
		if err := disturbCensus(seed, trace); err != nil {
			t.Errorf("-reboots 1 -first-reboot %d: %v", seed, err)
		}
		return true
	})
}

// Any change to the core may redraw the seed.
func TestACensusOnAWithdrawnWishEndsInALeader(t *testing.T) {
	if _, err := Run(990216, nil, false); err != nil {
		t.Error(err)
	}
}

// A voter wakes, and hears of a census from one that has yet to apply its SEAT. Any change to the core may redraw the seed.
func TestACensusThatIsOverElsewhereCostsNoSeat(t *testing.T) {
	if _, err := Run(13577, nil, false); err != nil {
		t.Error(err)
	}
}

// Two servers that cannot hear each other both ask the third, which will vote for only one. Any change to the core may redraw the seed.
func TestAServerThatCannotWinLeavesARivalsCensusItsTime(t *testing.T) {
	if _, err := Run(14000, nil, false); err != nil {
		t.Error(err)
	}
}

var censusFaults = []string{"last words", "kill", "power cut", "pause", "stalled disk", "isolation", "split", "one-way cut", "partial cut", "lossy links", "slow links"}

func disturbCensus(seed uint64, trace io.Writer) error {
	r := &run{World: world.New(seed)}
	r.Trace, r.Verbose = trace, trace != nil && testing.Verbose()
	r.drawKnobs()
	r.faults, r.shortestTTL = nil, pick(r, 100*ms, 400*ms) // That bounds the outages.
	for i := range faults {
		if slices.Contains(censusFaults, faults[i].name) {
			r.faults = append(r.faults, &faults[i])
		}
	}
	r.faults = append(r.faults, &fault{"cut links", (*run).cutLinks}, &fault{"reboots", func(r *run, _ *world.Server) bool { r.rebootSome(); return true }})
	r.faults = shuffled(r, r.faults)[:pick(r, 1, 2, 4, len(r.faults))]
	r.Logf("", "%v, %+v; strict restarts %t, witnesses %t", r.faults, r.Physics, !r.Replica.BareMajority, !r.NoSyncMarkers)
	var founders []string
	for range pick(r, 3, 3, 3, 4, 5, 5) {
		founders = append(founders, r.newServer().Name)
	}
	r.Found(founders...)
	r.RunUntil(world.Promptly, func() bool { return r.Leader() != nil })
	r.Run(100 * ms)

	if r.Chance(0.3) {
		r.OnPhase = r.entered
		r.aiming = [world.Phases]float64{}
		r.reshape(func() {})
		phase := world.Phase(r.Rand.IntN(int(world.Phases)))
		r.RunUntil(3000*ms, func() bool { return r.Phase() == phase })
	}
	for range pick(r, 0, 1, 1, 2) {
		r.strike(r.victim(r.Leader()))
		r.Run(r.between(0, pick(r, 0, 200*ms)))
	}
	r.rebootSome()
	for range pick(r, 1, 2, 3, 5) {
		r.awaitStep()
		r.strike(r.victim(r.Leader()))
	}
	if r.Chance(0.7) {
		r.awaitStep()
	}
	r.over = true
	r.Logf("", "the turmoil is over")
	r.calm()
	r.startsAll = r.Chance(0.5)
	r.healNeeded()
	if r.Chance(0.5) {
		r.switchOffRest()
	}
	r.requireService()
	return r.Err()
}

// rebootSome does so while a write is under way, so that the logs differ.
func (r *run) rebootSome() {
	if leader := r.Leader(); leader != nil {
		leader.Call(r.newWrite(), func(*pb.Answer) {})
		r.Run(r.between(0, 2*r.Latency.Max+r.Sync.Max))
	}
	share, skew := pick(r, 0.4, 0.7, 1, 1), pick(r, ms, 50*ms, 500*ms)
	for _, s := range r.Servers {
		if r.Chance(share) {
			s.PowerOff()
			r.lift(r.between(ms, skew), s.Start)
		}
	}
}

func (r *run) cutLinks(*world.Server) bool {
	share := pick(r, 0.1, 0.3)
	return r.spoil("cut links", func(_, _ *world.Machine) bool { return r.Chance(share) }, cut)
}

// awaitStep runs until about when a server next speaks in a new run or a new term, as it does at each step of a census.
func (r *run) awaitStep() {
	type stage struct{ run, term uint64 }
	last, stepped := map[*world.Server]stage{}, r.Chance(0.15)
	r.Intercept = func(m *world.Message) world.Fate {
		if g := m.Envelope.Gossip; g != nil {
			before, heard := last[m.From]
			last[m.From] = stage{g.Run, g.Term}
			stepped = stepped || heard && before != last[m.From]
		}
		return world.Pass
	}
	r.RunUntil(r.between(100*ms, 700*ms), func() bool { return stepped })
	r.Intercept = nil
	round := 2*r.Latency.Max + r.Sync.Max
	r.Run(r.between(0, pick(r, 0, round, round, 3*round, 100*ms)))
}

// The server with the longest log has answered two censuses that cannot close there. Any change to the core may redraw the seed.
func TestAServerWhoseLogIsAwaitedDoesNotBackOff(t *testing.T) {
	if _, err := Run(7290, nil, false); err != nil {
		t.Error(err)
	}
}

// A server restarts while another is paused, and hears only a late message from a run that the other has since ended.
func TestNoCensusAsksARunThatWasHeardOnlyByALateMessage(t *testing.T) {
	if _, err := Run(4067, nil, false); err != nil {
		t.Error(err)
	}
}
