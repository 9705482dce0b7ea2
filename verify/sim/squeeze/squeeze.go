// Package squeeze searches for a shortage of CPU from which the cluster does not recover. Each seed makes one run of
// a simulated world whose servers pay for their work in time, and the same seed always makes the same run:
//
//  1. Draw the servers, the fleet and the squeeze (plan.go).
//  2. Let the fleet win its shards, and work in calm at the rates of workloads/main-job.yaml (fleet.go).
//  3. Take most of the CPU from some or all servers for a while, and perhaps lose the leader meanwhile.
//  4. Give it back, and watch. Each second is measured (meter.go), and held to the rules (rules.go).
//
// The world's own checks of safety run throughout.
package squeeze

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"tenure/internal/core/backpressure"
	"tenure/verify/sim/world"
)

// The parts of a run, apart from the squeeze.
const (
	startLimit = 20 * time.Second // For every shard to be led.
	dialTime   = 4 * time.Second  // For the nodes to open their second sessions, which they do at leisure.
	warmUp     = time.Second
	calmTime   = 3 * time.Second
	watchTime  = 8 * time.Second
)

var datacentre = world.Physics{
	Latency:  world.Range{Min: 100 * time.Microsecond, Max: 400 * time.Microsecond},
	InOrder:  true,
	Sync:     world.Range{Min: 500 * time.Microsecond, Max: 2 * time.Millisecond},
	Save:     world.Range{Min: time.Millisecond, Max: 4 * time.Millisecond},
	Download: world.Calm.Download, FlushEvery: 5 * time.Second, KeepEntries: 1 << 20, LimitEntries: 1 << 20,
}

type run struct {
	*world.World
	Plan
	fleet
	meter
}

// A Result is what a run measured, and the rules that it broke.
type Result struct {
	Plan
	Seconds []Second // From the start of the calm that precedes the squeeze.
	Broken  []*world.Violation
}

// Run plays a plan. The trace, which may be nil, is told of all that the servers and nodes do, and of every
// message of the node that is followed.
func Run(p Plan, trace io.Writer, followed string) *Result {
	r := &run{World: world.New(p.Seed), Plan: p}
	r.Physics, r.Trace, r.Followed = datacentre, trace, followed
	r.Hardware = &world.Hardware{Cores: p.Cores, Scale: p.scale()}
	r.Replica.Bounds = scaledBounds(p.scale())
	var names []string
	for i := range p.Voters {
		names = append(names, fmt.Sprint("s", i+1))
	}
	r.Found(names...)
	r.startMeter()
	r.startFleet(names)
	r.Run(dialTime)
	r.offer()
	r.Run(warmUp)

	r.measure(calmTime)
	if r.Err() == nil {
		r.squeeze()
	}
	r.measure(p.Lasts + watchTime)
	result := &Result{Plan: p, Seconds: r.seconds}
	if v, ok := r.Err().(*world.Violation); ok {
		result.Broken = append(result.Broken, v)
	} else {
		result.judge()
	}
	return result
}

// scaledBounds shortens the queues that are sized for a whole fleet.
func scaledBounds(scale int) *backpressure.Bounds {
	b := *backpressure.DefaultBounds
	b.Inbox /= scale
	for class := range b.Open {
		b.Open[class] /= scale
	}
	b.Turn = max(1, b.Turn/scale)
	b.BacklogBytes /= scale
	b.LogPace /= scale
	return &b
}

func (r *run) squeeze() {
	leader := r.Leader()
	if leader == nil {
		r.Violate(ruleCalm, "there is no leader before the squeeze")
		return
	}
	for _, s := range r.victims(leader) {
		s.Squeeze(1/float64(r.OneIn), r.Period, r.Lasts)
	}
	if r.Election == noElection {
		return
	}
	r.After(r.ElectionAt, func() {
		if now := r.Leader(); now != nil {
			leader = now
		}
		elections[r.Election](leader)
		r.After(restartAfter, leader.Start)
	})
}

func (r *run) victims(leader *world.Server) (victims []*world.Server) {
	for _, s := range r.Servers {
		if s != leader {
			victims = append(victims, s)
		}
	}
	switch r.Victims {
	case theLeader:
		return []*world.Server{leader}
	case theFollowers:
		return victims
	case oneFollower:
		return victims[:1]
	case allButOne:
		return append(victims[1:], leader)
	}
	return r.Servers
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }
