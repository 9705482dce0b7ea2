package sim

import (
	"time"

	"tenure/verify/sim/world"
)

const (
	us = time.Microsecond
	ms = time.Millisecond
)

// knobs are what is drawn once for a run, beside the world's physics.
type knobs struct {
	turmoil time.Duration

	sizes         []int
	nodes, shards int
	workEvery     time.Duration
	shortestTTL   time.Duration

	faults     []*fault
	faultEvery time.Duration
	// The chance that each phase is aimed at, and then that the turmoil ends there, mid-change.
	aiming   [world.Phases]float64
	freezing float64
	// The chance that the old servers are switched off the instant that a change is done.
	switchingOff float64
	// The chance that a reshape keeps as many of the voters as it can, beside its usual draw.
	keeping float64
}

func (r *run) drawKnobs() {
	r.knobs = knobs{
		turmoil: r.between(3*time.Second, 10*time.Second),
		sizes:   []int{3, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7}, // Small clusters cost less, and have less to spare.
		nodes:   2 + r.Rand.IntN(3), shards: 1 + r.Rand.IntN(4), workEvery: pick(r, 20*ms, 50*ms, 200*ms, time.Second),
		shortestTTL:  2 * time.Second,
		faultEvery:   pick(r, 150*ms, 500*ms, time.Second, 2*time.Second, 5*time.Second),
		freezing:     pick(r, 0, 0.1, 0.5),
		switchingOff: pick(r, 0, 0.8, 1),
	}
	for phase := range r.aiming {
		r.aiming[phase] = pick(r, 0, 0, 0.1, 0.9)
	}
	// The states that a change can stick in take several leaders in a row, each heard by only some.
	if r.Chance(0.15) {
		r.faults, r.faultEvery, r.freezing = []*fault{&faults[0]}, 5*time.Second, 0.3
		r.aiming = [world.Phases]float64{world.Entering: 0.3, world.Joint: 0.5, world.Leaving: 0.3, world.Left: 0.9}
	} else {
		for range pick(r, 2, 3, 5, 10, 30) {
			r.faults = append(r.faults, &faults[r.Rand.IntN(len(faults))])
		}
	}

	upTo := func(least time.Duration, most ...time.Duration) world.Range {
		return world.Range{Min: least, Max: pick(r, most...)}
	}
	r.Physics = world.Physics{
		Latency: upTo(50*us, 200*us, ms, 3*ms, 15*ms),
		Loss:    pick(r, 0, 0, 0, 0.01, 0.1), Duplication: pick(r, 0, 0, 0.01, 0.1), Straggling: pick(r, 0, 0, 0.002, 0.05),
		Straggle: upTo(0, 20*ms, 300*ms, 3*time.Second),
		Batching: upTo(0, 0, 0, 0, 2*ms),
		Sync:     upTo(100*us, 500*us, 3*ms, 20*ms), Save: upTo(ms, 5*ms, 50*ms, 300*ms), Store: upTo(10*us, 100*us, 5*ms),
		Download:    upTo(5*ms, 20*ms, 200*ms, time.Second),
		FlushEvery:  pick(r, 50*ms, 500*ms, 5*time.Second),
		KeepEntries: pick[uint64](r, 0, 5, 1000),
	}
	r.LimitEntries = r.KeepEntries + pick[uint64](r, 10, 100, 1000)
	r.SpareEntries = pick[uint64](r, 0, 100, 100_000)
	r.Replica.BareMajority = r.Chance(0.3)
	r.NoSyncMarkers = r.Replica.BareMajority && r.Chance(0.5)
	r.Replica.LogCache = pick(r, 0, 1, 1000)
	r.Replica.Linger = pick(r, 0, 0, 0, 20*ms, 150*ms)
}

// size draws a number of voters.
func (r *run) size() int { return pick(r, r.sizes...) }

// drift draws a clock's rate, usually at the edge of the allowance.
func (r *run) drift() int64 {
	return pick(r, -world.MaxDrift, world.MaxDrift, r.Rand.Int64N(2*world.MaxDrift)-world.MaxDrift)
}
