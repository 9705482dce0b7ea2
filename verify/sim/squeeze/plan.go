package squeeze

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tenure/verify/sim/world"
)

// FleetNodes is the size of the fleet for which the simulated nodes stand.
const FleetNodes = 4000

// Terms are the same for every seed of a search.
type Terms struct {
	Nodes int // That stand for the fleet.
	// No lease may lapse if a squeezed server has the CPU for this many heartbeats from each node in a ttl.
	Heartbeats float64
}

var (
	// Aim is what the servers should bear. Half of six heartbeats is for Raft and for the work that is turned away, and
	// three keep the leases.
	Aim = Terms{Nodes: 100, Heartbeats: 6}
	// Reached leaves out the seeds that most often miss that, so that a long search shows the others. CI does not use it.
	Reached = Terms{Nodes: 100, Heartbeats: 20}
)

// A Plan is all that a seed decides before its run.
type Plan struct {
	Terms
	Seed          uint64
	Voters, Cores int

	TTL     time.Duration
	ByName  bool    // Each lease is renewed by a call of its own, and not by the node's heartbeats.
	Patient float64 // The share of reads and writes that may not be shed.

	Victims victims
	OneIn   int           // They keep one part in this many of their CPU...
	Period  time.Duration // ...in slices of this, or evenly if it is zero.
	Lasts   time.Duration

	Election   election
	ElectionAt time.Duration // Into the squeeze.
}

type victims string

const (
	allServers   victims = "every server"
	allButOne    victims = "all but one follower"
	theLeader    victims = "the leader"
	theFollowers victims = "the followers"
	oneFollower  victims = "one follower"
)

// An election is how the leader is lost. It is started again after restartAfter.
type election string

const (
	noElection election = ""
	killed     election = "is killed"
	poweredOff election = "loses power"
	stopped    election = "is stopped"

	restartAfter = 3 * time.Second
)

var elections = map[election]func(*world.Server){
	killed: (*world.Server).Kill, poweredOff: (*world.Server).PowerOff, stopped: (*world.Server).Terminate,
}

// Draw returns a seed's plan. The first two seeds are workloads/squeeze.yaml, in each style.
func Draw(seed uint64, terms Terms) Plan {
	const ms = time.Millisecond
	if seed == 1 || seed == 2 {
		return Plan{
			Seed: seed, Voters: 3, Cores: 2, Terms: terms, TTL: 10 * time.Second, ByName: seed == 1,
			Victims: allServers, OneIn: 5, Period: 100 * ms, Lasts: 15 * time.Second,
		}
	}
	rng := rand.New(rand.NewPCG(seed, seed))
	p := Plan{
		Seed: seed, Voters: pick(rng, 3, 3, 3, 5), Cores: pick(rng, 2, 4),
		Terms: terms, TTL: pick(rng, 2, 4, 10, time.Duration(10)) * time.Second, ByName: seed%2 == 1, Patient: pick(rng, 0, 0, 0.05),
		Victims: pick(rng, allServers, allServers, allServers, allButOne, theLeader, theFollowers, oneFollower),
		OneIn:   pick(rng, 2, 3, 5, 5, 10, 10, 20, 50), Period: pick(rng, 0, 100*ms), Lasts: time.Duration(3+rng.IntN(23)) * time.Second,
		Election: pick(rng, noElection, noElection, noElection, killed, poweredOff, stopped),
	}
	p.ElectionAt = time.Duration(rng.Int64N(int64(p.Lasts - restartAfter + 1)))
	return p
}

func (p *Plan) scale() int { return FleetNodes / p.Nodes }

// heartbeatsAfforded is how many from each node a squeezed server has the CPU for in a ttl, if it does nothing else.
func (p *Plan) heartbeatsAfforded() float64 {
	return float64(p.Cores) / float64(p.OneIn) * float64(p.TTL) / float64(FleetNodes*world.HeartbeatCost)
}

func (p Plan) String() string {
	style, slices := "heartbeats", "evenly"
	if p.ByName {
		style = "name"
	}
	if p.Period > 0 {
		slices = fmt.Sprint("in slices of ", p.Period)
	}
	text := fmt.Sprintf("%d servers of %d cores; a ttl of %v, renewed by %s; %.0f%% of reads and writes patient; for %v %s at 1/%d of the CPU, %s, which affords %.0f heartbeats a ttl",
		p.Voters, p.Cores, p.TTL, style, 100*p.Patient, p.Lasts, p.Victims, p.OneIn, slices, p.heartbeatsAfforded())
	if p.Election != noElection {
		text += fmt.Sprintf("; %.1f s into it the leader %s", p.ElectionAt.Seconds(), p.Election)
	}
	return text
}
