// Package replicated searches for a failover that loses a write, or waits needlessly. Several shards share a few nodes. Each has three
// to five replicas with real logs, which fork, lag, restart and lose their disks while real servers choose their holders. Each promotion
// and each resumption is held to what the replicas truly have.
//
//	log.go        logs, as a tree of entries
//	replica.go    one copy of a shard, steered as the manual asks
//	node.go       a machine with several of those, and its process
//	session.go    a process that runs the real logic of package holder
//	unary.go      one that posts plain calls, as a node in any language does
//	faults.go     what goes wrong
//	operator.go   what an operator does
//	disasters.go  restores, and history that the servers lose
//	truth.go      what has really been written, confirmed and reported
//	promises.go   what each promotion is held to
//	waits.go      and each wait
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
	ms = time.Millisecond
	// A run has so many bursts of faults, and every shard must recover from each.
	bursts = 3
)

// A Mode is what the replicas tell Tenure.
type Mode string

const (
	Quorum  Mode = "quorum"  // They give epochs, and a write is confirmed once a quorum has it. Some shards declare theirs.
	Bounded Mode = "bounded" // Some of them ask for a max_lag. Most shards have epochs.
	Epochs  Mode = "epochs"  // They give epochs, and have no quorum.
	Bare    Mode = "bare"    // They give offsets alone, and say whom they follow.
)

// Modes lists them all.
var Modes = []Mode{Quorum, Bounded, Epochs, Bare}

// A Search says what kind of world to run.
type Search struct {
	Mode Mode
	// Unupgraded leaves the cluster at the version before its build's, whose rules break some promises.
	Unupgraded bool
	Trace      io.Writer

	focus *focus
}

// A focus narrows a search to one burst of a few mishaps, over many shards. A few seeds then reach what the whole search seldom does.
type focus struct {
	mishaps            []mishap
	disaster           func(*run) // It may be nil.
	failsafe, declared bool
}

// A Tally says what some runs have covered.
type Tally struct {
	Failovers, Handovers int // Promotions after a failure, and after planned work.
	Resumptions          int // Promotions under a token that had lapsed.
	Forks                int // Those that gave up some write, which was not promised.
	Confirmed            int // Entries, under a quorum.
	Disks, Quorums       int // Those lost, and those set.
	Waits, Accepted      int // Shards that rightly waited after all was mended, and losses accepted at any time.
	Timed                int // Failovers of a healthy shard, which had to be prompt.
	Unary                int // Promotions at a node that posts plain calls.
	Restores, Histories  int // Clusters restored, and histories lost.
	Sponsored            int // Writes that the failsafe allowed.
}

// Add adds another's counts.
func (t *Tally) Add(o Tally) {
	*t = Tally{
		t.Failovers + o.Failovers, t.Handovers + o.Handovers, t.Resumptions + o.Resumptions, t.Forks + o.Forks, t.Confirmed + o.Confirmed,
		t.Disks + o.Disks, t.Quorums + o.Quorums, t.Waits + o.Waits, t.Accepted + o.Accepted, t.Timed + o.Timed, t.Unary + o.Unary,
		t.Restores + o.Restores, t.Histories + o.Histories, t.Sponsored + o.Sponsored,
	}
}

type run struct {
	*world.World
	knobs
	mode     Mode
	tally    Tally
	nodes    []*node
	shards   []*shard
	sessions map[*world.Node]*session

	blank                        world.Backup // From before there were any shards.
	idle                         bool         // No writes come.
	serversDownAt, serversBackAt world.Time
	pausedUntil                  world.Time
	backedUp                     bool // The cluster is going to be put back to an earlier state.
	forked                       bool // It has been, and nobody has accepted the loss.
}

// knobs are drawn once for a run. Each run leaves out most mishaps, and overdoes the rest.
type knobs struct {
	ttl, slowness, promotion, mishapEvery time.Duration // A reading and a promotion take up to so long.
	standing                              time.Duration // A process may take so long to stand.
	generations                           bool          // Nodes give theirs when they register.
	failsafe                              bool
	bursts, shardCount                    int
	disaster                              func(*run) // It comes with the last burst, unless it is nil.
	// The chances that a standby takes a step, that it copies from another than the holder, that a restart loses data, that
	// a node posts plain calls, and that a shard declares its quorum.
	diligence, straying, diskLoss, unary, declaring float64
	mishaps                                         []mishap
}

// Run runs one seed, and returns what it covered and the promise that it broke, if any.
func (s Search) Run(seed uint64) (Tally, error) {
	r := &run{World: world.New(seed), mode: s.Mode, sessions: map[*world.Node]*session{}}
	r.Trace = s.Trace
	if s.Unupgraded {
		r.Replica.Build = world.OldBuild
	}
	r.drawKnobs(s.focus)
	r.Found("s1", "s2", "s3")
	if !r.failsafe { // The spec knows nothing of sponsors.
		r.CheckAnswers()
	}
	r.OnGrant, r.OnFlush = r.granted, r.flushed
	r.blank = r.Servers[0].Backup(r.failsafe)
	r.startFleet()
	for i := 0; i < r.bursts && r.Err() == nil; i++ {
		if i == r.bursts-1 && r.disaster != nil {
			r.disaster(r)
		} else {
			r.burst()
		}
		r.requireRecovery()
		if r.Chance(0.3) {
			r.requireFailover()
		}
	}
	return r.tally, r.Err()
}

func (r *run) drawKnobs(f *focus) {
	r.knobs = knobs{
		ttl: pick(r, time.Second, time.Second, 2*time.Second), slowness: pick(r, ms, 20*ms, 150*ms), promotion: pick(r, ms, 50*ms, 300*ms),
		mishapEvery: pick(r, 200*ms, 500*ms, 1500*ms), standing: pick(r, 0, 0, 1500*ms), generations: r.Chance(0.5), failsafe: r.Chance(0.15),
		diligence: 1, straying: pick(r, 0, 0.2), diskLoss: pick(r, 0, 0.3, 0.9), unary: pick(r, 0, 0, 0.5),
		bursts: bursts, shardCount: pick(r, 1, 8, 24, 48), declaring: pick(r, 0, 0.5, 1, 1),
		mishaps: []mishap{pick(r, failures...)},
	}
	for range pick(r, 1, 3, 6, 12) {
		r.mishaps = append(r.mishaps, pick(r, mishaps...))
	}
	if r.Chance(0.15) {
		r.mishaps = append(r.mishaps, spread(func(_ *run, victim *replica, _ time.Duration) { victim.shard.acceptLoss() }))
	}
	if r.mode == Bounded {
		r.mishaps = append(r.mishaps, pick(r, (*run).silence, (*run).dieInHandover, (*run).loseCopies))
	}
	if r.Chance(0.25) {
		r.disaster = pick(r, (*run).restore, (*run).loseHistory)
	}
	if f != nil {
		r.bursts, r.shardCount, r.mishaps, r.disaster, r.failsafe, r.diskLoss = 1, 24, slices.Clone(f.mishaps), f.disaster, f.failsafe, 0
		if f.declared {
			r.declaring = 1
		}
	}
	if r.failsafe {
		r.ttl, r.unary, r.mishaps = 3*time.Second, 0, append(r.mishaps, (*run).outage)
	}
	r.Latency = world.Range{Min: 50 * time.Microsecond, Max: pick(r, ms, 5*ms, 15*ms)}
	r.Sync.Max = pick(r, ms, 20*ms)
	r.Logf("", "%s: %+v", r.mode, r.knobs)
}

// startFleet begins without faults, unless every shard's promises hold from its first write.
func (r *run) startFleet() {
	for i := range pick(r, 3, 3, 4, 5) {
		r.nodes = append(r.nodes, &node{run: r, name: fmt.Sprint("n", i+1), generation: 1, unary: i > 0 && r.Chance(r.unary)})
	}
	for i := range r.shardCount {
		r.addShard(fmt.Sprint("db", i+1, "."), r.mode == Quorum && r.Chance(r.declaring))
	}
	for _, n := range r.nodes {
		n.quietFrom = r.standing + time.Second
		n.start()
	}
	r.repeat(40*ms, func() {
		for _, s := range r.shards {
			s.work()
		}
	})
	r.repeat(100*ms, r.supervise)
	undeclared := slices.DeleteFunc(slices.Clone(r.shards), func(s *shard) bool { return r.mode != Quorum || s.declared != nil })
	if len(undeclared) == 0 && r.Chance(0.5) {
		return
	}
	r.idle = true
	r.require(isLed, recoveryTime, r.shards...)
	r.Run(r.standing + time.Second)
	for _, s := range undeclared {
		s.setQuorum(s.wholeQuorum())
	}
	if !r.RunUntil(world.Promptly, func() bool { return r.tally.Quorums == len(undeclared) }) {
		r.Violate("a quorum can be set", "only %d of %d were", r.tally.Quorums, len(undeclared))
	}
	r.idle = false
}

func (r *run) addShard(name string, declares bool) {
	empty := &entry{}
	s := &shard{run: r, name: name, bare: r.mode == Bare || r.mode == Bounded && r.Chance(0.3), truth: newTruth(empty)}
	for i, place := range r.Rand.Perm(len(r.nodes))[:pick(r, 3, len(r.nodes))] {
		each := &replica{shard: s, node: r.nodes[place], log: empty, snapshot: empty, had: empty, unfit: i > 1 && r.Chance(0.1)}
		if r.mode == Bounded && (i == 0 || r.Chance(0.7)) {
			each.maxLag = new(pick[uint64](r, 0, 3, 3, 20, 1000))
		}
		s.replicas, each.node.replicas = append(s.replicas, each), append(each.node.replicas, each)
	}
	if declares {
		s.declared = s.wholeQuorum()
		s.awaited = []*pb.Quorum{s.declared}
	}
	if r.Chance(0.3) {
		each := pick(r, s.replicas...)
		each.laggard, each.lagsFrom = true, pick[uint64](r, 0, 1, 1)
	}
	r.shards = append(r.shards, s)
}

// burst returns once all of its faults have been lifted. Most of them strike a shard's holder, or the node that is about to be.
func (r *run) burst() {
	r.diligence = pick(r, 0.1, 0.4, 1)
	r.Run(pick(r, 0, 0, reportTime+time.Second))
	for end := r.Now() + r.between(3*time.Second, 12*time.Second); r.Now() < end && r.Err() == nil; {
		s := pick(r, r.shards...)
		granted := s.grantedAt
		r.RunUntil(time.Duration(r.Rand.ExpFloat64()*float64(r.mishapEvery)), func() bool { return s.grantedAt != granted })
		if s.grantedAt != granted && r.Chance(0.8) {
			r.Run(r.between(0, time.Second))
		}
		victim := pick(r, s.replicas...)
		if holder := s.holder(); holder != nil && r.Chance(0.6) {
			victim = holder
		}
		if victim.node.faults == 0 || r.Chance(0.2) {
			pick(r, r.mishaps...)(r, victim, r.between(0, pick(r, 100*ms, 2*time.Second, 4*time.Second)))
		}
	}
	r.awaitMending()
}

func (r *run) awaitMending() {
	ails := func(each *replica) bool {
		return each.faults > 0 || each.sick || r.Now() < max(each.astrayUntil, each.slowUntil)
	}
	troubled := func(n *node) bool { return n.faults > 0 || slices.ContainsFunc(n.replicas, ails) }
	r.await(time.Hour, func() bool { return r.Now() >= r.serversBackAt && !slices.ContainsFunc(r.nodes, troubled) })
	r.Logf("", "the faults are over")
}

// await is RunUntil for a condition that costs too much to look at after every event.
func (r *run) await(limit time.Duration, done func() bool) bool {
	for end := r.Now() + limit; r.Err() == nil && !done(); r.Run(min(20*ms, end-r.Now())) {
		if r.Now() >= end {
			return false
		}
	}
	return r.Err() == nil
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
