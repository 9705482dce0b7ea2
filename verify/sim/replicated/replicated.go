// Package replicated searches for a failover that loses a write, or waits needlessly. One shard has three to five replicas with real
// logs, which fork, lag, restart and lose their disks while real servers choose its holders. Each promotion is held to what the replicas
// truly have.
//
//	log.go       logs, as a tree of entries
//	replica.go   a database and its node
//	faults.go    what goes wrong, and what an operator does
//	promises.go  the truth, and what each promotion and each wait is held to
package replicated

import (
	"fmt"
	"io"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

const (
	ms    = time.Millisecond
	shard = "orders"
	// A run has so many bursts of faults, and the shard must recover from each.
	bursts = 3
)

// A Mode is what the replicas tell Tenure.
type Mode string

const (
	Quorum Mode = "quorum" // They give epochs, and a write is confirmed once a quorum has it.
	Epochs Mode = "epochs" // They give epochs, and have no quorum.
	Bare   Mode = "bare"   // They give offsets alone, and say whom they follow.
)

// Modes lists them all.
var Modes = []Mode{Quorum, Epochs, Bare}

// A Tally says what some runs have covered.
type Tally struct {
	Failovers, Handovers int // Promotions after a failure, and after planned work.
	Forks                int // Those that gave up some write, which was not promised.
	Confirmed            int // Entries, under a quorum.
	Disks, Quorums       int // Those lost, and those set.
	Waits, Accepted      int // Shards that rightly waited after all was mended, and losses accepted at any time.
	Timed                int // Failovers of a healthy shard, which had to be prompt.
}

// Add adds another's counts.
func (t *Tally) Add(o Tally) {
	*t = Tally{
		t.Failovers + o.Failovers, t.Handovers + o.Handovers, t.Forks + o.Forks, t.Confirmed + o.Confirmed, t.Disks + o.Disks,
		t.Quorums + o.Quorums, t.Waits + o.Waits, t.Accepted + o.Accepted, t.Timed + o.Timed,
	}
}

type run struct {
	*world.World
	knobs
	truth
	mode     Mode
	tally    Tally
	replicas []*replica
	laggard  *replica // It never copies anything. It may be nil.

	awaited       []*pb.Quorum // A write is confirmed once each of these has it. The first is known to have been logged.
	idle          bool         // No writes come.
	grantedAt     world.Time
	serversBackAt world.Time
}

// knobs are drawn once for a run. Each run leaves out most mishaps, and overdoes the rest.
type knobs struct {
	ttl, slowness, promotion, mishapEvery time.Duration // A reading and a promotion take up to so long.
	generations                           bool          // Nodes give theirs when they register.
	// The chances that a standby takes a step, that it copies from another than the holder, and that a restart loses data.
	diligence, straying, diskLoss float64
	mishaps                       []mishap
}

// Run runs one seed, and returns what it covered and the promise that it broke, if any. The trace may be nil.
func Run(seed uint64, mode Mode, trace io.Writer) (Tally, error) {
	r := &run{World: world.New(seed), mode: mode}
	r.Trace = trace
	r.drawKnobs()
	r.Found("s1", "s2", "s3")
	r.CheckAnswers()
	r.OnGrant = func(*pb.Lease, *world.Server) { r.lastLeader, r.grantedAt = nil, r.Now() }
	r.startReplicas()
	for i := 0; i < bursts && r.Err() == nil; i++ {
		r.burst()
		r.requireRecovery()
		if r.Chance(0.3) {
			r.requireFailover()
		}
	}
	return r.tally, r.Err()
}

func (r *run) drawKnobs() {
	r.knobs = knobs{
		ttl: pick(r, time.Second, time.Second, 2*time.Second), slowness: pick(r, ms, 20*ms, 150*ms), promotion: pick(r, ms, 50*ms, 300*ms),
		mishapEvery: pick(r, 200*ms, 500*ms, 1500*ms), generations: r.Chance(0.5),
		straying: pick(r, 0, 0.2), diskLoss: pick(r, 0, 0.3, 0.9),
		mishaps: []mishap{pick(r, failures...)},
	}
	for range pick(r, 1, 3, 6, 12) {
		r.mishaps = append(r.mishaps, pick(r, mishaps...))
	}
	if r.Chance(0.15) {
		r.mishaps = append(r.mishaps, func(r *run, _ *replica, _ time.Duration) { r.acceptLoss() })
	}
	r.Latency = world.Range{Min: 50 * time.Microsecond, Max: pick(r, ms, 5*ms, 15*ms)}
	r.Sync.Max = pick(r, ms, 20*ms)
	r.Logf("", "%s: %+v", r.mode, r.knobs)
}

func (r *run) startReplicas() {
	r.empty = &entry{}
	r.history, r.confirmed, r.owed = r.empty, r.empty, r.empty
	r.diligence = 1
	all := &pb.Quorum{}
	for i, count := 0, pick(r, 3, 3, 3, 4, 5); i < count; i++ {
		each := &replica{run: r, name: fmt.Sprint("n", i+1), log: r.empty, snapshot: r.empty, had: r.empty, generation: 1, unfit: i > 1 && r.Chance(0.1)}
		r.replicas, all.Members = append(r.replicas, each), append(all.Members, each.name)
		each.start()
	}
	r.idle = true
	r.repeat(40*ms, r.work)
	r.repeat(100*ms, r.supervise)
	r.require(isLed, recoveryTime)
	r.Run(time.Second)
	if r.mode == Quorum {
		all.Copies = pick(r, 2, uint32(len(all.Members))/2+1, uint32(len(all.Members))/2+1, uint32(len(all.Members)))
		r.setQuorum(all)
		if !r.RunUntil(world.Promptly, func() bool { return r.tally.Quorums > 0 }) {
			r.Violate("a quorum can be set", "%v was not", all)
		}
	}
	r.idle = false
	if r.Chance(0.3) {
		r.laggard = pick(r, r.replicas...)
		r.laggard.stuck = true
	}
}

// burst returns once all of its faults have been lifted. Half of them strike the shard's holder, or the node that is about to be.
func (r *run) burst() {
	r.diligence = pick(r, 0.1, 0.4, 1)
	for end := r.Now() + r.between(3*time.Second, 12*time.Second); r.Now() < end && r.Err() == nil; {
		granted := r.grantedAt
		r.RunUntil(time.Duration(r.Rand.ExpFloat64()*float64(r.mishapEvery)), func() bool { return r.grantedAt != granted })
		if r.grantedAt != granted && r.Chance(0.8) {
			r.Run(r.between(0, time.Second))
		}
		victim, holder := pick(r, r.replicas...), r.Spec().Lease(shard).Holder
		if i := slices.IndexFunc(r.replicas, func(each *replica) bool { return each.name == holder }); i >= 0 && r.Chance(0.6) {
			victim = r.replicas[i]
		}
		if victim.faults == 0 || r.Chance(0.2) {
			pick(r, r.mishaps...)(r, victim, r.between(0, pick(r, 100*ms, 2*time.Second, 4*time.Second)))
		}
	}
	r.RunUntil(recoveryTime, func() bool {
		return r.Now() >= r.serversBackAt && !slices.ContainsFunc(r.replicas, func(each *replica) bool { return each.faults > 0 || each.sick || r.Now() < each.astrayUntil })
	})
	r.Logf("", "the faults are over")
}

func (r *run) repeat(every time.Duration, do func()) {
	r.After(r.between(0, 2*every), func() {
		do()
		r.repeat(every, do)
	})
}

func (r *run) between(least, most time.Duration) time.Duration {
	return r.Draw(world.Range{Min: least, Max: most})
}

func pick[T any](r *run, from ...T) T { return from[r.Rand.IntN(len(from))] }
