package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/sim/world"
)

// In the usual runs positions are drawn at random, so any choice of holder is as good as another. A trial gives a database
// replicas with true positions, and one mishap. The world checks each grant (world/choice.go), and the trial requires progress.

const explained = "the status says why a shard is unled"

// returnWait is how long a choice may wait for candidates that have been away, and returnTime adds the time to make it.
const returnWait, returnTime = 10 * time.Second, 10*time.Second + world.Promptly

type trial struct {
	*run
	db  *world.Database
	ttl time.Duration
}

type mishap struct {
	name   string
	befall func(*trial)
	maxLag *uint64
}

var mishaps = []mishap{
	{"fleet-cut-off", (*trial).cutOffFleet, nil},
	{"fleet-restarts", (*trial).restartFleet, nil},
	{"servers-away", (*trial).takeServersAway, nil},
	{"servers-away-and-fleet-scattered", (*trial).scatterFleet, nil},
	{"zone-lost", (*trial).loseZone, nil},
	{"hiccup", (*trial).hiccup, nil},
	{"some-fail", (*trial).failSome, new(uint64(1000))},
	{"all-fail", (*trial).failAll, new(uint64(1000))},
	{"the-furthest-keeps-failing", (*trial).failFurthest, nil},
	{"only-laggards-left", (*trial).leaveLaggards, new(uint64(50))},
	{"handover-to-a-laggard", (*trial).handOver, nil},
	{"slow-position", (*trial).slowDown, nil},
	{"paused-primary-returns-empty", (*trial).emptyPausedPrimary, nil},
	{"slow-restart", (*trial).restartSlowly, nil},
	{"move-meets-a-vacancy", (*trial).moveTooLate, nil},
	{"abandoned-primary-returns", (*trial).bringBackAbandoned, nil},
	{"operator-tidies-up", (*trial).tidyUp, new(uint64(50))},
}

func try(seed uint64, m mishap, trace io.Writer, verbose bool) error {
	t := &trial{run: &run{World: world.New(seed)}}
	t.Trace, t.Verbose = trace, verbose
	t.Latency = world.Range{Min: 50 * us, Max: pick(t.run, ms, 5*ms)}
	t.ttl = pick(t.run, time.Second, 3*time.Second, 10*time.Second)
	t.Logf("", "seed %d: %s, with a ttl of %v", seed, m.name, t.ttl)
	t.Found("s1", "s2", "s3")
	t.CheckAnswers()
	t.db = t.NewDatabase("orders", m.maxLag)
	for i, position := range []uint64{500, 400, pick[uint64](t.run, 0, 5), 0}[:3+t.Rand.IntN(2)] {
		t.start(&world.Replica{Position: position, Priority: t.Rand.Int32N(2), Rest: pick(t.run, 0, time.Second)}, fmt.Sprint("n", i+1), 0)
		t.requirePrimary(rejoinTime)
	}
	t.db.Replicas[0].Position = 1000
	t.db.Replicas[1].Position = 900
	t.Run(t.between(5*time.Second, 6*time.Second)) // Each node has its second session by then.
	t.db.Known = 1000
	if t.Err() == nil {
		m.befall(t)
	}
	return t.Err()
}

func (t *trial) start(r *world.Replica, name string, standAfter time.Duration) {
	t.db.Start(t.World, r, holder.Config{Name: name, Known: t.Config(), TTL: t.ttl}, standAfter)
}

func (t *trial) requirePrimary(within time.Duration) {
	t.require(led, within, func() bool { return t.db.Primary() != nil })
}

// mayElect sometimes kills the leader and starts it again, at some moment within a time.
func (t *trial) mayElect(within time.Duration) {
	if t.Chance(0.5) {
		return
	}
	t.After(t.between(0, within), func() {
		if leader := t.Leader(); leader != nil {
			leader.Kill()
			t.After(time.Second, leader.Start)
		}
	})
}

func (t *trial) link(r *world.Replica, change func(from, to *world.Machine)) {
	for _, s := range t.Servers {
		change(&r.Machine, &s.Machine)
		change(&s.Machine, &r.Machine)
	}
}

// bringBack has each replica return within two seconds. Sometimes the primary never does.
func (t *trial) bringBack(back func(*world.Replica)) {
	t.db.Replicas[0].Gone = t.Chance(0.3)
	for _, r := range t.db.Replicas {
		if !r.Gone {
			t.After(t.between(0, 2*time.Second), func() { back(r) })
		}
	}
	t.requirePrimary(2*time.Second + returnTime)
}

func (t *trial) cutOffFleet() {
	for _, r := range t.db.Replicas {
		t.link(r, t.Cut)
	}
	t.mayElect(t.ttl + 8*time.Second)
	t.Run(t.ttl + 5*time.Second)
	t.bringBack(func(r *world.Replica) { t.link(r, t.Mend) })
}

func (t *trial) restartFleet() {
	for _, r := range t.db.Replicas {
		r.Kill()
	}
	t.mayElect(t.ttl + 8*time.Second)
	t.Run(t.ttl + 5*time.Second)
	t.bringBack(func(r *world.Replica) { t.start(r, r.Name, t.between(0, 2*time.Second)) })
}

// interruptServers takes all the servers away and brings them back. No replica can reach them yet.
func (t *trial) interruptServers() {
	leave, comeBack := (*world.Server).Kill, (*world.Server).Start
	if t.Chance(0.5) {
		leave, comeBack = (*world.Server).Pause, (*world.Server).Resume
	}
	for _, r := range t.db.Replicas {
		t.link(r, t.Cut)
	}
	for _, s := range t.Servers {
		leave(s)
	}
	t.Run(t.ttl + 5*time.Second)
	for _, s := range t.Servers {
		comeBack(s)
	}
}

// scatterFleet has the nodes find the servers again one by one.
func (t *trial) scatterFleet() {
	t.interruptServers()
	t.bringBack(func(r *world.Replica) { t.link(r, t.Mend) })
}

// takeServersAway has the primary find the servers again after the others, so that a short lease runs out meanwhile.
func (t *trial) takeServersAway() {
	t.interruptServers()
	primary := t.db.Replicas[0]
	for _, r := range t.db.Replicas[1:] {
		t.link(r, t.Mend)
	}
	t.After(t.between(time.Second, 1500*ms), func() { t.link(primary, t.Mend) })
	t.requirePrimary(returnTime)
}

// loseZone takes the primary and perhaps the next replica. The others must not wait for them.
func (t *trial) loseZone() {
	t.InOrder = true // Otherwise relays lose calls, which takes time of its own.
	for _, r := range t.db.Replicas[:1+t.Rand.IntN(2)] {
		r.Gone = true
		r.Kill()
	}
	limit := mono.AtLeast(t.ttl) + 200*ms
	if t.Chance(0.5) {
		t.Leader().PowerOff()
		limit += 500 * ms // The next starts the count again.
	}
	t.requirePrimary(limit)
}

func (t *trial) hiccup() {
	primary := t.db.Primary()
	lasts := t.between(0, 4*time.Second)
	primary.Mute = lasts < 1500*ms && t.Chance(0.5)
	primary.FailsAfter = pick(t.run, 0, 300*ms, 1500*ms)
	primary.Sicken()
	t.mayElect(time.Second)
	t.Run(lasts)
	primary.Cure()
	t.Run(primary.FailsAfter)
	t.requirePrimary(world.Promptly + time.Second)
}

// failSome leaves one sound replica. It is behind the others, or else level with them.
func (t *trial) failSome() {
	t.db.Ordered = true
	level, failsAfter := t.Chance(0.5), pick(t.run, 0, 1500*ms, 12*time.Second)
	sick := t.db.Replicas[:len(t.db.Replicas)-1]
	for _, r := range t.db.Replicas {
		if level {
			r.Position = 1000
		}
	}
	for _, r := range sick {
		r.FailsAfter = failsAfter
		r.Sicken()
	}
	each := 5*failsAfter + 12*time.Second
	if level {
		each = failsAfter + 3*time.Second
	}
	t.requirePrimary(time.Duration(len(sick)) * each)
}

// failFurthest has the only replica with the last writes fail at each try. With no bound, nobody may take its place.
func (t *trial) failFurthest() {
	furthest := t.db.Replicas[0]
	furthest.FailsAfter, furthest.Rest = pick(t.run, 0, time.Second), 0
	furthest.Sicken()
	t.Run(8 * time.Second)
	t.requireUnled(t.between(5*time.Second, 40*time.Second), "--accept-loss")
	furthest.Cure()
	t.requirePrimary(returnTime)
}

// failAll makes the shard change hands for a while, and then mends one replica.
func (t *trial) failAll() {
	t.db.Ordered = true
	failsAfter := pick(t.run, 0, time.Second)
	for _, r := range t.db.Replicas {
		r.FailsAfter = failsAfter
		r.Sicken()
	}
	t.Run(8 * time.Second)
	t.requireUnled(t.between(5*time.Second, 40*time.Second), "keeps changing hands")
	pick(t.run, t.db.Replicas...).Cure()
	t.requirePrimary(time.Minute)
	t.Run(2*failsAfter + 5*time.Second)
	t.require(explained, time.Minute, func() bool { return t.Leader().Status().Cluster.Unled == 0 })
}

// leaveLaggards takes the primary, and then whatever else might remember how far it had got.
func (t *trial) leaveLaggards() {
	primary, others := t.db.Replicas[0], t.db.Replicas[1:]
	t.mayElect(0)
	t.Run(rejoinTime)
	primary.Position = 2000
	t.Run(rejoinTime)
	t.db.Known = primary.Position
	primary.Gone = true
	if t.Chance(0.5) {
		primary.Kill()
	} else {
		for _, r := range slices.Backward(t.db.Replicas) {
			r.Do((*holder.Node).Close)
		}
		t.Run(world.Promptly)
		for _, r := range others {
			t.start(r, r.Name, 0)
		}
	}
	if t.Chance(0.5) {
		t.Run(t.between(0, 3*time.Second))
		for _, s := range t.Servers {
			s.Kill()
			s.Start()
		}
	}
	t.mayElect(t.ttl + time.Second)
	t.Run(t.ttl + rejoinTime)
	t.requireUnled(time.Second, "max_lag (50) behind position 2000")

	next := pick(t.run, others...)
	if t.Chance(0.5) {
		next.Position = 1950
		t.requirePrimary(returnTime)
		return
	}
	t.db.Named = next
	t.ask(&pb.MoveRequest{Shard: t.db.Shard, Node: next.Name, AcceptLoss: new(true)})
	t.requirePrimary(world.Promptly)
	// The loss has been accepted, so it does not stand in the way of the next failover.
	t.Run(world.Promptly)
	t.db.Known = next.Position
	for _, r := range others {
		r.Position = next.Position
	}
	next.Gone = true
	next.Kill()
	t.requirePrimary(t.ttl + world.Promptly)
}

// requireUnled looks again and again for a time, and must each time be told that the shard is unled, and why.
func (t *trial) requireUnled(lasts time.Duration, because string) {
	for end := t.Now() + lasts; t.Now() < end && t.Err() == nil; t.Run(t.between(0, 500*ms)) {
		status, lease := t.ask(&pb.StatusRequest{}).GetStatus(), t.ask(&pb.GetLeaseRequest{Shard: t.db.Shard}).GetLease()
		named := len(status.GetSomeUnled()) == 1 && strings.Contains(status.SomeUnled[0].Why, because)
		if status.GetUnled() != 1 || !named || !strings.Contains(lease.GetWhyUnled(), because) {
			t.Violate(explained, "want %q, and the status has %d unled, %v, and the lease {%v}", because, status.GetUnled(), status.GetSomeUnled(), lease)
		}
	}
}

// ask returns the leader's answer, or nil once a promise has been broken. A call dies with its server, so each new leader is asked too.
func (t *trial) ask(request proto.Message) (answer *pb.Answer) {
	t.require(explained, world.Promptly, func() bool { return t.Leader() != nil })
	if t.Err() == nil {
		var asked *world.Server
		t.require(explained, world.Promptly, func() bool {
			if leader := t.Leader(); answer == nil && leader != nil && leader != asked {
				asked = leader
				leader.Call(pb.CallOf(request), func(a *pb.Answer) { answer = a })
			}
			return answer != nil
		})
	}
	return answer
}
