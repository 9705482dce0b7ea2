// Package hostile searches for a cluster that does not serve though it could. Each seed makes one or two, and always the same.
//
// A majority of its servers are sound: they stay up, and reach each other. Each may be slow in its own way. The rest
// are ill, and nothing heals them (ills.go). The leader is usually among those. Some clusters are reshaped meanwhile,
// and then the sound servers are a majority of both sets, unless a firewall is in the way.
//
// Writes never stop. The sound servers must serve them, in time proportional to their own delays, and settle on one
// leader (rules.go). Package world checks the promises of safety at every step, as it does in any search.
package hostile

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

const ms = time.Millisecond

// A Kind is what a cluster has to show.
type Kind string

const (
	Ill      Kind = "ill"      // A minority is ill.
	Reshaped Kind = "reshaped" // The same, during a reshape.
	Walled   Kind = "walled"   // All are swapped, and the newcomers reach too few of the others.
	Mended   Kind = "mended"   // A follower's link flaps and is mended, and then the leader dies.
	Busy     Kind = "busy"     // Nobody is ill, but loops take long turns, or all run in slices.

	Restarted Kind = "restarted" // The processes of some sound servers restart as a minority falls ill.
	Zoned     Kind = "zoned"     // The ill reach each other, and share one bad link to the rest.
	Rebooted  Kind = "rebooted"  // That link loses large packets, and then some sound servers reboot.
)

// A Result is what one cluster did.
type Result struct {
	Seed uint64
	Kind Kind
	// Slow says that the sound servers were slow, and so were allowed more time.
	Slow bool
	// The longest time in which no write succeeded, and how many terms began, after the trouble did.
	Outage time.Duration
	Terms  uint64
	Err    error
}

type cluster struct {
	*world.World
	Result
	// What befalls the cluster is drawn apart from the world's own choices, so a seed means the same after the code has changed.
	plan  *rand.Rand
	sound []*world.Server
	choke world.Link // How a link loses every write.
	// The most that a sound server's sync takes, that it is frozen or busy, and that a message travels.
	sync, frozen, latency time.Duration
	writer
}

// Run plays one seed. The trace may be nil. Three seeds in eight have a second cluster, so that the first stays what it has always been.
func Run(seed uint64, trace io.Writer, verbose bool) []Result {
	return runWith(seed, seed, trace, verbose)
}

// runWith plays the troubles of a seed in a world that makes its own choices by luck.
func runWith(seed, luck uint64, trace io.Writer, verbose bool) []Result {
	results := []Result{runCluster(seed, luck, 1, choked, trace, verbose,
		Ill, Ill, Ill, Ill, Ill, Ill, Ill, Ill, Ill, Ill, Ill, Ill, Reshaped, Reshaped, Reshaped, Reshaped, Walled, Mended, Busy, Busy)}
	if seed%4 == 0 {
		results = append(results, runCluster(seed, luck, 2, choked, trace, verbose, Restarted, Zoned, Rebooted))
	} else if seed%8 == 1 {
		results = append(results, runCluster(seed, luck, 3, entryless, trace, verbose, Restarted, Zoned, Zoned, Rebooted))
	}
	return results
}

func runCluster(seed, luck, plan uint64, choke world.Link, trace io.Writer, verbose bool, kinds ...Kind) Result {
	c := &cluster{World: world.New(luck), Result: Result{Seed: seed}, plan: rand.New(rand.NewPCG(seed, plan)), choke: choke}
	c.Trace = trace
	c.Latency = world.Range{Min: ms / 10, Max: pick(c, ms/2, 2*ms, 10*ms)}
	c.Sync = world.Range{Min: ms / 5, Max: pick(c, ms, 5*ms)}
	c.Kind = pick(c, kinds...)
	c.Logf("", "seed %d is %s", seed, c.Kind)

	c.Found(names(c.spares(pick(c, 3, 3, 3, 3, 3, 4, 5, 5, 5, 7)))...)
	if !c.startWriting() {
		c.Violate(serves, "a healthy cluster has not begun to")
	} else {
		c.Verbose = verbose
		c.play()
	}
	c.Slow = c.allowance() > 0
	c.Result.Err = c.World.Err()
	return c.Result
}

func (c *cluster) play() {
	founders := slices.Clone(c.Servers)
	switch c.Kind {
	case Ill:
		c.chooseSound(founders)
		c.slowDown()
		c.sicken()
	case Reshaped:
		kept := shuffled(c, founders)[:c.plan.IntN(len(founders))]
		to := append(kept, c.spares(max(1, pick(c, 3, 3, 5)-len(kept), 3-len(kept)))...)
		c.chooseSound(founders, to)
		c.slowDown()
		c.reshape(to, pick(c, world.Beginning, world.CatchingUp, world.Entering, world.Joint, world.HandingOver, world.Leaving, world.Left))
		c.sicken()
	case Walled:
		c.wallIn(founders, c.spares(3))
	case Mended:
		c.flapAndMend(founders)
	case Busy:
		c.sound = founders
		c.requireNoElection(c.keepBusy)
	case Restarted:
		c.chooseSound(founders)
		c.slowDown()
		c.sicken()
		c.restartSound((*world.Server).Kill)
	case Zoned:
		c.chooseSound(founders)
		c.slowDown()
		c.zone(pick(c, c.choke, c.choke, world.Link{BytesPerSecond: writtenPerSecond / 10}, world.Link{Loss: 0.6}))
	case Rebooted:
		c.chooseSound(founders)
		c.zone(c.choke)
		c.restartSound((*world.Server).PowerOff)
	}
	c.requireService()
}

func (c *cluster) spares(n int) (spares []*world.Server) {
	for range n {
		spares = append(spares, c.Server(fmt.Sprint("s", len(c.Servers)+1)))
	}
	return spares
}

// chooseSound picks a bare majority of each set.
func (c *cluster) chooseSound(sets ...[]*world.Server) {
	for _, set := range sets {
		order := shuffled(c, set)
		if i := slices.Index(order, c.Leader()); i >= 0 && c.chance(0.6) {
			order = slices.Delete(order, i, i+1)
		}
		for _, s := range order {
			soundInSet := slices.DeleteFunc(slices.Clone(set), c.isIll)
			if c.isIll(s) && 2*len(soundInSet) <= len(set) {
				c.sound = append(c.sound, s)
			}
		}
	}
	c.Logf("", "%v are sound", c.sound)
}

func (c *cluster) isIll(s *world.Server) bool { return !slices.Contains(c.sound, s) }

// reshape returns when the change has reached a phase, or has taken too long to.
func (c *cluster) reshape(to []*world.Server, until world.Phase) {
	c.Logf("", "the operator asks for %v", to)
	if leader := c.Leader(); leader != nil {
		leader.Call(&pb.Call{Request: &pb.Call_Reshape{Reshape: &pb.ReshapeRequest{Voters: names(to)}}}, func(*pb.Answer) {})
	}
	c.RunUntil(4*time.Second+c.allowance()/2, func() bool { return c.Phase() >= until })
	c.Logf("", "the change is in the phase %q", c.Phase())
}

// Search runs seeds from first on, on every core, and tells each result as it comes.
func Search(first uint64, runs int, tell func(Result)) {
	var mu sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for n := range uint64(runs) {
		workers.Go(func() error {
			results := Run(first+n, nil, false)
			mu.Lock()
			defer mu.Unlock()
			for _, r := range results {
				tell(r)
			}
			return nil
		})
	}
	_ = workers.Wait() // None returns an error.
}

func (c *cluster) every(period time.Duration, do func()) {
	c.After(period, func() {
		do()
		c.every(period, do)
	})
}

func (c *cluster) chance(p float64) bool { return c.plan.Float64() < p }

func (c *cluster) draw(r world.Range) time.Duration {
	return r.Min + time.Duration(c.plan.Int64N(int64(r.Max-r.Min)+1))
}

// widely draws each order of magnitude as often as another.
func (c *cluster) widely(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), c.plan.Float64()))
}

func pick[T any](c *cluster, from ...T) T { return from[c.plan.IntN(len(from))] }

func shuffled(c *cluster, servers []*world.Server) []*world.Server {
	servers = slices.Clone(servers)
	c.plan.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers
}

func names(servers []*world.Server) (names []string) {
	for _, s := range servers {
		names = append(names, s.Name)
	}
	return names
}
