//go:build linux

package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

var (
	firstReignSeed = flag.Uint64("reigns.seed", 1, "the first seed of TestReignsUnderHold")
	reignSeeds     = flag.Uint64("reigns.seeds", 4, "how many it tries")
	reignRounds    = flag.Int("reigns.rounds", 3, "how many rounds of faults each has")
)

var (
	realmNodes  = []string{"a", "b", "c"}
	realmShards = []string{"orders", "carts", "users"}
)

// A realm is three nodes of the database in testdata/shards, each under a `tenure hold` that may not kill other
// users' processes. Their check is a ping, which a follower passes, so hold must know by itself who leads.
type realm struct {
	pair
	operator *operator.Operator
	holds    map[string]*process
	gate     *os.File
	// out has the nodes that cannot be expected to lead until the realm is healed.
	out map[string]bool
}

func newRealm(t *testing.T) *realm {
	r := &realm{pair: pair{newCluster(t).founded()}, holds: map[string]*process{}, out: map[string]bool{}}
	r.allowPowerless()
	check(t, exec.Command("cp", "testdata/shards", r.dir).Run())
	r.operator = r.cluster.operator()
	r.gate = must(os.Create(r.path("gate")))
	t.Cleanup(func() { r.gate.Close() })
	check(t, syscall.Flock(int(r.gate.Fd()), syscall.LOCK_EX))
	for _, node := range realmNodes {
		r.start(node)
	}
	r.settle()
	return r
}

func (r *realm) start(node string) {
	flags := []string{"--promote-time=2s"}
	for _, hook := range []string{"promote", "check", "demote", "stop"} {
		flags = append(flags, "--"+hook, fmt.Sprint("./shards ", hook, " ", node))
	}
	r.holds[node] = r.hold(`tenure=$1; shift 2; exec `+withoutKill+`"$tenure" hold carts users "$@"`, node, flags...)
}

func (r *realm) lease(shard string) *pb.Lease {
	lease, err := r.operator.Leases.Get(r.t.Context(), &pb.GetLeaseRequest{Shard: shard})
	check(r.t, err)
	return lease
}

// trouble says what is wrong with a shard, if anything.
func (r *realm) trouble(shard string) string {
	lease := r.lease(shard)
	replica := shard + "." + lease.Holder
	promotedUnder, _ := os.ReadFile(r.path(replica + ".token"))
	switch {
	case lease.Holder == "":
		return shard + " is vacant"
	case r.has(replica + ".leads"):
		return ""
	case r.has(lease.Holder+".down") && string(promotedUnder) == fmt.Sprintln(lease.Token):
		return "" // It was promoted and cannot be stopped, so for all that hold knows it leads.
	}
	return fmt.Sprintf("%s holds %s under token %d, and does not lead it", lease.Holder, shard, lease.Token)
}

// settle waits until every shard has been led by its holder for longer than hold takes to notice anything.
func (r *realm) settle() {
	r.t.Helper()
	began := time.Now()
	for calm := began; time.Since(calm) < time.Second; time.Sleep(50 * time.Millisecond) {
		if both, err := os.ReadFile(r.path("both")); err == nil {
			r.t.Fatalf("two led at once: %s", both)
		}
		for _, shard := range realmShards {
			trouble := r.trouble(shard)
			if trouble != "" && time.Since(began) > patience {
				r.t.Fatalf("after %v, %s", patience, trouble)
			}
			if trouble != "" {
				calm = time.Now()
			}
		}
	}
}

// move asks for a move and waits a while. The node may well decline.
func (r *realm) move(shard, node string) {
	_, _ = r.operator.Leases.Move(r.t.Context(), &pb.MoveRequest{Shard: shard, Node: node})
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
		if lease := r.lease(shard); lease.Holder != "" && lease.Successor == "" {
			return
		}
	}
}

func (r *realm) moveAway(shard, from string) {
	r.move(shard, realmNodes[(slices.Index(realmNodes, from)+1)%len(realmNodes)])
}

// takeOut reports whether there would be another node left to lead.
func (r *realm) takeOut(node string) bool {
	if r.out[node] || len(r.out) == len(realmNodes)-1 {
		return false
	}
	r.out[node] = true
	return true
}

func (r *realm) goDown(node string) {
	r.touch(node + ".down")
	for _, shard := range realmShards {
		r.touch(shard + "." + node + ".crashed")
		os.Remove(r.path(shard + "." + node + ".leads"))
	}
}

// letStraysStrike returns when each has.
func (r *realm) letStraysStrike() {
	check(r.t, syscall.Flock(int(r.gate.Fd()), syscall.LOCK_UN))
	eventually(r.t, "the strays to strike", func() bool { return len(must(filepath.Glob(r.path("stray.*")))) == 0 })
	check(r.t, syscall.Flock(int(r.gate.Fd()), syscall.LOCK_EX))
}

func (r *realm) heal() {
	for node := range r.out {
		os.Remove(r.path(node + ".down"))
		r.holds[node].thaw()
	}
	clear(r.out)
}

// restart does not wait, so the new process meets whatever the old one has left running.
func (r *realm) restart(node string, by syscall.Signal) {
	r.holds[node].signal(by)
	r.holds[node].thaw()
	r.start(node)
}

// mishaps are the faults that the search draws from. Each befalls one node's replica of one shard.
var mishaps = []struct {
	name   string
	befall func(r *realm, random *rand.Rand, shard, node string)
}{
	{"a promotion misbehaves", func(r *realm, random *rand.Rand, shard, node string) {
		r.touch(shard + "." + node + ".promote-" + oneOf(random, "fails", "hangs", "is-slow", "forks"))
		r.moveAway(shard, node)
		r.move(shard, node)
	}},
	{"a demotion misbehaves", func(r *realm, random *rand.Rand, shard, node string) {
		r.touch(shard + "." + node + ".demote-" + oneOf(random, "fails", "hangs"))
		r.touch(shard + "." + node + ".stop-" + oneOf(random, "fails", "strays"))
		r.moveAway(shard, node)
	}},
	{"a demotion strays", func(r *realm, random *rand.Rand, shard, node string) {
		r.touch(shard + "." + node + ".demote-" + oneOf(random, "strays", "lingers"))
		r.moveAway(shard, node)
	}},
	{"the database goes down", func(r *realm, _ *rand.Rand, _, node string) {
		if r.takeOut(node) {
			r.goDown(node)
		}
	}},
	{"hold is frozen", func(r *realm, random *rand.Rand, shard, node string) {
		r.touch(shard + "." + node + ".stop-" + oneOf(random, "fails", "strays"))
		if r.takeOut(node) {
			r.holds[node].signal(syscall.SIGSTOP)
		}
	}},
	{"hold pauses", func(r *realm, random *rand.Rand, _, node string) {
		r.holds[node].signal(syscall.SIGSTOP)
		time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
		r.holds[node].thaw()
	}},
	{"hold is restarted", func(r *realm, random *rand.Rand, _, node string) {
		r.restart(node, oneOf(random, syscall.SIGKILL, syscall.SIGTERM))
	}},
	{"its watchdogs or promoters are killed", func(r *realm, random *rand.Rand, _, node string) {
		role := oneOf(random, "tenure watchdog", "tenure promoter")
		if !r.out[node] { // A frozen hold has only its watchdogs to keep the promise.
			r.holds[node].signalBelow(syscall.SIGKILL, role)
		}
	}},
	{"the servers pause", func(r *realm, random *rand.Rand, _, _ string) {
		for _, m := range r.servers {
			m.freeze()
		}
		time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
		for _, m := range r.servers {
			m.thaw()
		}
	}},
}

func oneOf[T any](random *rand.Rand, all ...T) T { return all[random.IntN(len(all))] }

// TestReignsUnderHold searches for two primaries, and for a lease that is kept while nobody leads. A seed fixes the
// faults and their order, and the processes' timing is their own. Faults that last are healed only after the shards
// are led again, so no limit on time but the test's patience is needed to tell slow from never.
func TestReignsUnderHold(t *testing.T) {
	if testing.Short() {
		t.Skip("it is left to make test-all")
	}
	t.Parallel()
	for seed := *firstReignSeed; seed < *firstReignSeed+*reignSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, random := newRealm(t), rand.New(rand.NewPCG(seed, 0))
			for range *reignRounds {
				r.playRound(random)
			}
			r.settle()
		})
	}
}

// playRound has a favourite replica, since what goes wrong is mostly between one of its reigns and the next.
func (r *realm) playRound(random *rand.Rand) {
	shard, favourite := oneOf(random, realmShards...), oneOf(random, realmNodes...)
	if random.IntN(3) > 0 {
		r.move(shard, favourite)
	}
	for range 1 + random.IntN(3) {
		mishap, node := oneOf(random, mishaps...), oneOf(random, favourite, favourite, oneOf(random, realmNodes...))
		r.t.Logf("%s of %s: %s", shard, node, mishap.name)
		mishap.befall(r, random, shard, node)
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
	}
	r.move(shard, favourite)
	r.settle()
	r.heal()
	r.settle()
	r.move(shard, favourite)
	r.settle()
	r.t.Log("the strays strike")
	r.letStraysStrike()
	r.settle()
}

// Each of these leaves a stray on a, which strikes once a leads again.
func TestHoldEndsAReignThatAnAbandonedDemotionHasStruck(t *testing.T) {
	t.Parallel()
	strayed := func(r *realm) bool { return len(must(filepath.Glob(r.path("stray.*")))) > 0 }
	moved := func(r *realm) { r.move("orders", "b") }
	for name, test := range map[string]struct {
		hook         string
		fault, after func(*realm)
	}{
		"it lives on afterwards":  {"demote-lingers", moved, func(*realm) {}},
		"an earlier hold left it": {"demote-strays", moved, func(r *realm) { r.restart("a", syscall.SIGKILL) }},
		"the watchdog left it":    {"stop-strays", func(r *realm) { r.holds["a"].freeze() }, func(r *realm) { r.holds["a"].thaw() }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRealm(t)
			lead := func() bool { r.move("orders", "a"); time.Sleep(time.Second); return r.has("orders.a.leads") }
			eventually(t, "a to lead", lead)
			r.touch("orders.a." + test.hook)
			test.fault(r)
			eventually(t, "a stray", func() bool { return strayed(r) })
			r.settle()
			test.after(r)
			time.Sleep(2 * time.Second) // In which a hook that is found is killed again, which counts as stirring.
			eventually(t, "a to lead again", lead)
			r.letStraysStrike()
			r.settle()
		})
	}
}

func TestHoldWinsNoLeaseWhileItsHooksFail(t *testing.T) {
	p := newPair(t)
	first := p.node("b")
	p.comes("b.leads")
	const failing = "[ ! -e down ]"
	a := p.node("a", "--demote", failing, "--stop", failing, "--position", "echo 9")
	a.prints("standing")
	p.node("c").prints("standing")
	p.touch("down")
	terminated(p, first)
	p.comes("c.leads")
	if strings.Contains(a.stderr.String(), "token=") {
		t.Error("a won the lease first")
	}
}

// The demote hook works when the reading begins, and fails by the time that the lease comes.
func TestHoldGivesBackALeaseThatComesWhileItsHooksFail(t *testing.T) {
	p := newPair(t)
	a := p.node("a", "--demote", "[ ! -e down ]", "--check-time=1s", "--position", "sleep 2; touch down; echo 9")
	a.prints("msg=leading|because=.*the demote or stop hook is failing")
	neverPrinted(t, a, "msg=leading")
	p.node("c", "--position", "echo 9")
	p.comes("c.leads")
}

func TestHoldLeadsNothingWhileAnEarlierOneCouldDemoteIt(t *testing.T) {
	p := newPair(t)
	earlier := p.node("a", "--position", "false")
	earlier.prints("standing")
	earlier.freeze()
	p.node("a").prints("an earlier tenure hold is still running")
	earlier.thaw()
	p.comes("a.leads")
}
