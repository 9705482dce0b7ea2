// Package powercut tests what the simulator replaces with models: the server's loop, transport, log, store,
// snapshots and data directory. It runs real servers in one process, on disks that forget what was not synced
// (disk.go) and a network in memory (network.go). For each seed:
//
//  1. Nodes work (load.go), and an operator reshapes the cluster and loses disks (operator.go), while the power
//     fails, mostly just before some change to a disk (faults.go).
//  2. Every envelope is read as it leaves (wiretap.go). Votes and acknowledgements are held against what the
//     sender's disk would keep at that instant, and a server must be able to start from that (autopsy.go).
//  3. The faults end, and the cluster must become whole. In some runs a voter then needs one snapshot after
//     another, and something befalls each download (straggler.go).
//  4. The cluster must serve. Every key is read back, every answer is judged, and every voter's state is
//     searched for every write.
//
// A seed chooses the knobs and the order of faults and errands. It does not replay: goroutines run on the real
// clock, for the reason in journal/proof/power-cuts.md. Only the waits for progress depend on speed, and each allows a minute.
package powercut

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tenure/client"
	"tenure/internal/cli/operator"
)

// The promises, as a Violation names them.
const (
	synced       = "nothing is claimed before it is synced"
	kept         = "what is acknowledged is kept"
	linearizable = "linearizable answers"
	oneLeader    = "one leader a term"
	oneValue     = "one value an index"
	forwards     = "a snapshot takes no state back"
	diskChecked  = "a restarted disk is checked first"
	honestDisk   = "an honest server keeps its place"
	keepsRunning = "a server starts and keeps running"
	stops        = "a server stops when it must"
	watched      = "a watch misses nothing"
	progress     = "progress once healed"
)

const (
	// patience is how long a calm cluster has for what takes it a few seconds on an idle machine.
	patience = time.Minute
	// With more autopsies than this under way, whoever asks for another waits.
	maxAutopsies = 4
)

// A Violation is the first promise that a run broke.
type Violation struct {
	Seed            uint64
	At              time.Duration
	Promise, Detail string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d: at %.3f s, %s: %s", v.Seed, v.At.Seconds(), v.Promise, v.Detail)
}

// knobs are what a seed draws once.
type knobs struct {
	founders                     int
	faultEvery, maxSync, latency time.Duration
	flushEvery, linger           time.Duration
	// A slow download leaves time for its source to die, or for a leader with a longer log to make it needless.
	maxDownloadSync time.Duration
	logLimits       []int64 // Each process draws one.
	logCache        int
	// Whether the founding's steps are checked one by one, and whether a voter is stranded after the storm.
	foundsByHand, strands bool
}

func drawKnobs(dice *rand.Rand) knobs {
	const ms = time.Millisecond
	return knobs{
		founders:   pick(dice, 3, 3, 3, 4, 5),
		faultEvery: pick(dice, 400*ms, 800*ms, 1500*ms),
		maxSync:    pick(dice, 1*ms, 4*ms, 4*ms, 15*ms),
		latency:    pick(dice, 0, 0, 2*ms),
		flushEvery: pick(dice, 200*ms, 1000*ms, 3000*ms),
		linger:     pick(dice, 0, 300*ms),
		// The nodes write about 50 KB a second, so a follower that is away for long needs a snapshot.
		logLimits:       pick(dice, []int64{4 << 10}, []int64{32 << 10}, []int64{4 << 10, 1 << 20}),
		logCache:        pick(dice, 1<<10, 1<<10, 1<<20),
		maxDownloadSync: pick(dice, 1*ms, 20*ms, 100*ms),
		foundsByHand:    pick(dice, false, true),
		strands:         pick(dice, false, true),
	}
}

type run struct {
	knobs
	seed  uint64
	began time.Time
	log   *slog.Logger
	// ctx ends with the first violation, which is its cause.
	ctx  context.Context
	fail context.CancelCauseFunc

	network  *network
	operator *operator.Operator
	weather
	wiretap
	load
	autopsyTurns    chan struct{}
	excused, spoilt sync.Map                // Sets of server ids.
	mending         sync.Map                // The machine of each spoilt id that may keep it by replacing its state.
	openedIDs       sync.Map                // Every id that a process has had.
	emptied         atomic.Pointer[machine] // Whose disk the present errand has emptied.

	mu           sync.Mutex
	everyMachine []*machine

	tallying sync.Mutex
	tally    Tally
}

// Run plays one seed, with faults for so long, and returns what it covered and any *Violation. The servers' logs
// and the faults go to the trace. The goroutines and memory of the processes that it killed are never freed.
func Run(seed uint64, storm time.Duration, trace io.Writer) (Tally, error) {
	r := &run{seed: seed, began: time.Now(), tally: Tally{}, autopsyTurns: make(chan struct{}, maxAutopsies)}
	r.knobs = drawKnobs(r.dice(knobStream))
	r.log = slog.New(slog.NewTextHandler(trace, &slog.HandlerOptions{ReplaceAttr: r.sinceBeginning}))
	r.ctx, r.fail = context.WithCancelCause(context.Background())
	r.wiretap = newWiretap()
	r.network = &network{latency: r.latency, tap: r.tap, endpoints: map[string]*endpoint{}}
	r.logf("seed %d: %+v", seed, r.knobs)
	if err := r.dialOperator(); err != nil {
		return nil, err
	}
	defer r.operator.Close()

	r.play(storm)
	for _, m := range r.machines() {
		m.scrap()
	}
	for range maxAutopsies {
		r.autopsyTurns <- struct{}{}
	}
	err := context.Cause(r.ctx)
	r.fail(nil)
	r.tallying.Lock()
	defer r.tallying.Unlock()
	return maps.Clone(r.tally), err
}

func (r *run) dialOperator() (err error) {
	cluster := client.Cluster{Dialer: r.network.join("callers", nil).Dial, Log: slog.New(slog.DiscardHandler)}
	for i := range r.founders {
		cluster.Servers = append(cluster.Servers, fmt.Sprintf("s%d:%s", i+1, grpcPort))
	}
	cluster.Discovery = client.SourceFunc(func(context.Context) (addresses []string, _ error) {
		for _, m := range r.machines() {
			addresses = append(addresses, m.address())
		}
		return addresses, nil
	})
	r.operator, err = operator.Dial(cluster, callTimeout)
	return err
}

func (r *run) play(storm time.Duration) {
	for range r.founders {
		r.newMachine()
	}
	stormy, cancel := context.WithTimeout(r.ctx, storm)
	defer cancel()
	var busy sync.WaitGroup
	busy.Go(func() { r.work(stormy) })
	busy.Go(func() { r.operate(stormy) })
	var watches, resumed []*watch
	busy.Go(func() { watches = r.watch(stormy) })
	busy.Go(func() { resumed = r.watchFromThePast(stormy) })
	r.storm(stormy)
	r.shelter()
	r.logf("the faults are over")
	busy.Wait()

	voters := r.awaitWhole()
	if r.strands && voters != nil {
		r.strand(voters)
	}
	r.readBack()
	r.awaitAllApplied(voters)
	if r.ctx.Err() != nil {
		return
	}
	r.judge()
	r.checkWatches(append(watches, resumed...))
	for _, s := range voters {
		busy.Go(func() {
			m := r.machine(s.Name)
			m.stop()
			r.checkState(m, voters, r.writes)
		})
	}
	busy.Wait()
}

// now is never zero, which the judge takes for no time at all.
func (r *run) now() time.Duration { return time.Since(r.began) + 1 }

func (r *run) logf(format string, args ...any) { r.log.Info("*** " + fmt.Sprintf(format, args...)) }

func (r *run) sinceBeginning(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.String("t", fmt.Sprintf("%.3f", a.Value.Time().Sub(r.began).Seconds()))
	}
	return a
}

func (r *run) violate(promise, format string, args ...any) {
	r.fail(&Violation{r.seed, r.now(), promise, fmt.Sprintf(format, args...)})
}

// Each part of a run draws from a stream of its own, so that what it draws does not depend on the others' pace.
const knobStream, faultStream, errandStream, loadStream, strandingStream, watchStream = 0, 1, 2, 3, 4, 5

func (r *run) dice(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(r.seed, stream)) }

func fork(dice *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(dice.Uint64(), 0)) }

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

func upTo(dice *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(dice.Int64N(int64(most) + 1))
}

func shuffled[T any](dice *rand.Rand, items []T) []T {
	result := make([]T, len(items))
	for i, j := range dice.Perm(len(items)) {
		result[i] = items[j]
	}
	return result
}
