// Package sim searches for a schedule that breaks a promise. Each seed makes one run of a simulated
// world (package world, which also has the checks), and the same seed always makes the same run:
//
//  1. Draw the knobs (knobs.go). Each run leaves out most kinds of fault and overdoes the rest, since a
//     little of everything would keep the cluster too broken to get anywhere interesting.
//  2. For some seconds, nodes work (load.go, callers.go), an operator reshapes (operator.go), and faults strike
//     (faults.go): some at random, and some the instant that a reshape enters a phase or an
//     election is won.
//  3. Heal only what the promises need, and require progress (heal.go).
//  4. Judge what callers sent and got back. Package spec has checked each answer as it was given.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"tenure/verify/sim/world"
)

type run struct {
	*world.World
	knobs
	tally Tally

	load
	operator
	trouble
	slowness
	laggards
	waiting
	unheard
	moves
}

// Run runs one seed, and returns what it covered and the promise that it broke, if any. The trace may be nil.
func Run(seed uint64, trace io.Writer, verbose bool) (Tally, error) {
	tally, err := play(seed, usual, trace, verbose)
	if err == nil && seed%5 == 1 {
		_, err = play(seed, slow, trace, verbose)
	}
	if err == nil && seed%5 == 2 {
		_, err = play(seed, brief, trace, verbose)
	}
	if err == nil && seed%10 == 4 {
		_, err = play(seed, stranded, trace, verbose)
	}
	if err == nil && seed%10 == 0 {
		_, err = play(seed, divided, trace, verbose)
	}
	if err == nil && seed%20 == 5 {
		var again Tally
		again, err = play(seed, cramped, trace, verbose)
		tally.Checked[world.NoRoom] += again.Checked[world.NoRoom]
	}
	if err == nil && seed%20 == 10 {
		var again Tally
		again, err = play(seed, crowded, trace, verbose)
		tally.Evicted += again.Evicted
	}
	if err == nil && seed%5 == 3 {
		var again Tally
		again, err = play(seed, tended, trace, verbose)
		for _, call := range []string{"pause", "resume", "forget", "retire", "find_leases", "failovers"} {
			tally.Checked[call] += again.Checked[call]
		}
	}
	if err == nil && seed%10 == 4 {
		var again Tally
		again, err = play(seed, advised, trace, verbose)
		for _, call := range adviceCalls {
			tally.Checked[call] += again.Checked[call]
		}
	}
	if err == nil && seed%20 == 6 {
		_, err = play(seed, lopsided, trace, verbose)
	}
	if err == nil && seed%10 == 5 {
		var again Tally
		again, err = play(seed, keyed, trace, verbose)
		tally.Checked["keyspace"] += again.Checked["keyspace"]
	}
	if v, kept := map[uint64]variant{2: healing, 12: healing, 16: upgrading}[seed%20]; err == nil && kept {
		var again Tally
		again, err = play(seed, v, trace, verbose)
		tally.Healed += again.Healed
		for _, call := range []string{"upgrade", "set_spares"} {
			tally.Checked[call] += again.Checked[call]
		}
	}
	if err == nil && seed%10 == 9 {
		err = try(seed, mishaps[seed/10%uint64(len(mishaps))], trace, verbose)
	}
	if err == nil && seed%10 == 9 {
		err = visit(seed, corners[seed%Kin/10%uint64(len(corners))], trace, verbose)
	}
	if v, twice := map[uint64]variant{3: forgetful, 7: migrating, 8: lagging}[seed%10]; err == nil && twice {
		var again Tally
		again, err = play(seed, v, trace, verbose)
		tally.Rollbacks += again.Rollbacks
		tally.Excused += again.Excused
	}
	return tally, err
}

// Every seed is played as usual, and some again in another way.
type variant int

const (
	usual     variant = iota
	slow              // See slow.go.
	brief             // Leases are as short as they can be, and so are faults.
	forgetful         // See forgetful.go.
	stranded          // See stranded.go.
	cramped           // See cramped.go.
	lagging           // See laggards.go.
	migrating         // See moves.go.
	divided           // See unheard.go.
	crowded           // Leases are short, and a node is evicted as soon as it is silent and has none.
	tended            // See tended.go.
	lopsided          // See lopsided.go.
	keyed             // See keyed.go.
	upgrading         // See upkeep.go.
	healing           // Likewise.
	advised           // See advised.go.
)

func play(seed uint64, v variant, trace io.Writer, verbose bool) (Tally, error) {
	w := world.New(seed % Kin)
	w.Trace, w.Verbose = trace, verbose
	return playIn(w, seed, v)
}

func playIn(w *world.World, seed uint64, v variant) (Tally, error) {
	r := &run{World: w, tally: Tally{Runs: 1}}
	r.drawKnobs()
	r.Replica.Crowded = v == crowded
	r.Replica.CompareEvery = 400 * ms
	if v == brief || v == crowded || v == tended && r.Chance(0.7) {
		r.shortestTTL = world.MinTTL
	}
	if v == slow {
		r.drawSlowness()
	}
	if v == stranded {
		r.drawStranding()
	}
	if v == cramped || v == keyed && r.Chance(0.2) {
		r.drawCramping()
	}
	if v == forgetful {
		r.drawForgetfulness()
	}
	if v == divided {
		r.drawUnheard()
	}
	if v == migrating {
		r.drawMoves()
	}
	if v == lopsided {
		r.drawLopsidedness()
	}
	if v == upgrading {
		r.drawUpgrade()
	}
	if v == healing {
		r.drawHealing()
	}
	if v == lagging {
		r.drawLaggards()
	}
	r.Logf("", "seed %d: %d nodes, %d shards; a fault every %v, of %v", seed, r.nodes, r.shards, r.faultEvery, r.faults)
	r.Logf("", "%+v", r.Physics)
	r.Logf("", "strict restarts %t, log cache %d, lingering %v", !r.Replica.BareMajority, r.Replica.LogCache, r.Replica.Linger)
	r.drawBounds()

	var founders []string
	for range r.size() {
		founders = append(founders, r.newServer().Name)
	}
	if seed >= Kin {
		*r.Rand = *rand.New(rand.NewPCG(seed, 0))
	}
	r.Found(founders...)
	r.CheckAnswers()
	r.OnPhase = r.entered
	r.startLoad(founders)
	if v == tended {
		r.startTending()
	}
	if v == advised {
		r.startAdvising()
	}
	if v == keyed {
		r.startGateways()
	}
	if v != healing {
		r.startOperator()
	}
	r.startTrouble()
	r.ReplicasLag = true
	r.RunUntil(r.turmoil, func() bool { return r.over })

	r.over = true
	r.stopOriginals()
	r.requireProgress()
	if v == keyed {
		r.requireLapses()
	}
	if r.Err() == nil {
		r.tally.Answers = r.Judge(r.shortestTTL)
	}
	r.count()
	if r.Excused() {
		r.tally.Excused++
		return r.tally, nil
	}
	return r.tally, r.Err()
}

func (r *run) newServer() *world.Server {
	s := r.Server(fmt.Sprint("s", len(r.Servers)+1))
	s.SetDrift(r.drift())
	r.slowNewcomer(s)
	return s
}

// entered hears that a reshape has entered a phase at the given server, or that it has won an election.
func (r *run) entered(phase world.Phase, at *world.Server) {
	if phase == world.Beginning {
		r.beginning(at)
	}
	r.divide(phase, at)
	r.After(0, func() {
		if phase == world.Settled {
			r.switchOffOld()
		}
		if len(r.healed) > 0 {
			r.healNeeded()
		} else if !r.over {
			r.aim(phase, at)
		}
	})
}

// repeat does something again and again, at random gaps with the given mean.
func (r *run) repeat(mean time.Duration, do func()) {
	r.After(time.Duration(r.Rand.ExpFloat64()*float64(mean)), func() {
		do()
		r.repeat(mean, do)
	})
}

func (r *run) between(least, most time.Duration) time.Duration {
	return r.Draw(world.Range{Min: least, Max: most})
}

func pick[T any](r *run, from ...T) T { return from[r.Rand.IntN(len(from))] }

func shuffled[T any](r *run, items []T) []T {
	result := make([]T, len(items))
	for i, j := range r.Rand.Perm(len(items)) {
		result[i] = items[j]
	}
	return result
}
