//go:build linux

package e2e

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/network/certs"
)

// asDatabase, as the first argument, makes the test binary a database that embeds the client.
const asDatabase = "database"

// runDatabase holds a shard, and then does as its input says. Its ttl is longer than a test's patience, so
// the shard falls vacant in time only by a proof.
func runDatabase(args []string) {
	cfg := client.Config{Name: "a", TTL: pb.MaxTTL}
	flags := flag.NewFlagSet(asDatabase, flag.ExitOnError)
	servers := flags.String("servers", "", "")
	shard := flags.String("shard", "orders", "")
	flags.StringVar(&cfg.Name, "name", cfg.Name, "")
	flags.StringVar(&cfg.Cluster.Certs, "certs", "", "")
	flags.StringVar(&cfg.Cluster.StateFile, "state-file", "", "")
	flags.DurationVar(&cfg.Margin, "margin", client.NoMargin, "")
	flags.IntVar((*int)(&cfg.Work), "work", int(client.DiesWithinMargin), "")
	flags.BoolVar(&cfg.Tuning.Inline, "no-name-lock", false, "")
	flags.BoolFunc("never-demote", "", func(string) error {
		cfg.TTL, cfg.Margin = 4*time.Second, time.Second
		cfg.OnLease = func(*client.Lease) { fmt.Println("leading"); select {} }
		cfg.OnOverrun = client.Die
		return nil
	})
	flags.Parse(args)
	cfg.Cluster.Servers = strings.Split(*servers, ",")
	node := must(client.Join(context.Background(), cfg))
	must(node.Acquire(context.Background(), *shard))
	fmt.Println("holding", *shard)
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); fmt.Println("done:", orders.Text()) {
		switch orders.Text() {
		case "fork":
			child := exec.Command("sh", "-c", "setsid sh -c 'until [ -e finish ]; do sleep 0.05; done' &")
			child.ExtraFiles = slices.Repeat([]*os.File{os.Stdin}, 50) // Passing these overwrites descriptors 3 to 100 or so.
			must(0, child.Run())
		case "start node b": // In the directory b, with the certificate there.
			child := exec.Command(os.Args[0], append(os.Args[1:], "-name=b", "-shard=carts")...)
			child.Dir, child.Stdout = "b", os.Stdout
			must(0, child.Start())
		case "close every pipe":
			closePipes()
		case "drop":
			node.Drop()
		case "stand":
			must(0, node.Stand(context.Background(), client.Candidacy{Shard: "carts"}))
		case "drop and exit":
			node.Drop()
			os.Exit(1)
		case "exec":
			must(0, syscall.Exec(os.Args[0], append(os.Args, "-shard="+*shard+"x"), os.Environ()))
		case "panic":
			go func() { os.Stderr.Close(); panic("as ordered") }()
		}
	}
	select {}
}

func workFlag(w client.Work) string { return fmt.Sprint("-work=", int(w)) }

// closePipes closes all but the standard three, as a careless library might.
func closePipes() {
	for fd := 3; fd < 1024; fd++ {
		if target, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", fd)); strings.HasPrefix(target, "pipe:") {
			syscall.Close(fd)
		}
	}
}

// An embedder is a process of runDatabase. Its certificate and its state file are in its directory.
type embedder struct {
	*process
	dir    string
	orders *os.File
}

func (c *cluster) embedder(flags ...string) embedder {
	return c.embedderIn(c.issue(certs.Request{Role: certs.Node, Name: "a"}), nil, flags...)
}

// embedderIn runs it under a wrapper, if there is one. It has tenure on its PATH, which must make no difference.
func (c *cluster) embedderIn(dir string, wrapper []string, flags ...string) embedder {
	bin := c.t.TempDir()
	check(c.t, os.Symlink(must(os.Executable()), filepath.Join(bin, "tenure")))
	args := append(wrapper, must(os.Executable()), asDatabase,
		"-servers", strings.Join(addresses(c.servers[:3]), ","), "-certs", ".", "-state-file", "servers.json")
	cmd := exec.Command(args[0], append(args[1:], flags...)...)
	cmd.Dir = dir
	cmd.Env = []string{asTenure + "=1", "PATH=" + bin + ":" + os.Getenv("PATH"), "GORACE=atexit_sleep_ms=0"}
	input, orders, err := os.Pipe()
	check(c.t, err)
	defer input.Close()
	cmd.Stdin = input
	db := embedder{start(c.t, cmd), dir, orders}
	c.t.Cleanup(func() {
		killAllIn(c.t, dir)
		orders.Close()
	})
	db.prints("holding")
	return db
}

func (db embedder) order(what string) {
	fmt.Fprintln(db.orders, what)
	db.prints("done: " + what)
}

// crash does not wait, since the exit watcher keeps the process's output open.
func (db embedder) crash() { db.signal(syscall.SIGKILL) }

func (db embedder) coroners() (pids []int) {
	for pid, command := range descendants(db.cmd.Process.Pid) {
		if strings.HasSuffix(strings.TrimSpace(command), " --tenure-coroner") {
			pids = append(pids, pid)
		}
	}
	return pids
}

func (c *cluster) tokenOf(shard string) uint64 {
	o := c.operator()
	defer o.Close()
	lease, err := o.Leases.Get(c.t.Context(), &pb.GetLeaseRequest{Shard: shard})
	check(c.t, err)
	return lease.Token
}

func (c *cluster) fallsVacant(shard string) {
	c.t.Helper()
	eventually(c.t, shard+" to fall vacant", func() bool { return c.tokenOf(shard) == 0 })
}

// staysHeld gives a wrong proof a hundred times as long as a right one takes.
func (c *cluster) staysHeld(shard string) {
	c.t.Helper()
	time.Sleep(2 * time.Second)
	if c.tokenOf(shard) == 0 {
		c.t.Fatalf("the lease on %s was ended without a proof", shard)
	}
}

func TestADeadProcesssLeasesEndAtOnce(t *testing.T) {
	t.Parallel()
	for name, die := range map[string]func(embedder){
		"it is killed":        embedder.crash,
		"it panics":           func(db embedder) { fmt.Fprintln(db.orders, "panic") },
		"its group is killed": func(db embedder) { syscall.Kill(-db.cmd.Process.Pid, syscall.SIGKILL) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t).secured().founded()
			die(c.embedder())
			c.fallsVacant("orders")
		})
	}
}

func TestNothingButADeathIsProof(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(embedder){
		"it is frozen":        func(db embedder) { db.freeze() },
		"it closes its pipes": func(db embedder) { db.order("close every pipe") },
		// A service manager does that to everything that it is about to stop.
		"its coroner is asked to stop": func(db embedder) { db.signalBelow(syscall.SIGTERM, "") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t).secured().founded()
			db := c.embedder()
			befall(db)
			c.staysHeld("orders")
			eventually(t, "there to be a coroner", func() bool { return len(db.coroners()) == 1 })
			db.crash()
			c.fallsVacant("orders")
		})
	}
}

// The child has left the process's group, session and tree.
func TestAChildThatLivesOnKeepsTheLeases(t *testing.T) {
	c := newCluster(t).secured().founded()
	db := c.embedder()
	db.order("fork")
	db.crash()
	c.staysHeld("orders")
	check(t, os.WriteFile(filepath.Join(db.dir, "finish"), nil, 0o600))
	c.fallsVacant("orders")
}

// The child makes a lifeline of its own, and clears up what it takes for the remains of an earlier one.
func TestAChildThatIsANodeItselfKeepsItsParentsLeases(t *testing.T) {
	c := newCluster(t).secured().founded()
	db := c.embedder()
	childsDir := filepath.Join(db.dir, "b")
	check(t, os.Rename(c.issue(certs.Request{Role: certs.Node, Name: "b"}), childsDir))
	db.order("start node b")
	db.prints("holding carts")
	db.crash()
	c.staysHeld("orders")
	killAllIn(t, childsDir)
	c.fallsVacant("orders")
}

func TestAKilledExitWatcherIsReplacedByOneThatKnowsOfEarlierChildren(t *testing.T) {
	c := newCluster(t).secured().founded()
	db := c.embedder()
	db.order("fork")
	first := db.coroners()[0]
	syscall.Kill(first, syscall.SIGKILL)
	eventually(t, "another coroner", func() bool { now := db.coroners(); return len(now) == 1 && now[0] != first })
	c.staysHeld("orders")
	db.crash()
	c.staysHeld("orders")
	check(t, os.WriteFile(filepath.Join(db.dir, "finish"), nil, 0o600))
	c.fallsVacant("orders")
}

func TestADeadProcessIsLeftItsMargin(t *testing.T) {
	c := newCluster(t).secured().founded()
	const margin = 3 * time.Second
	db := c.embedder("-margin", margin.String())
	died := time.Now()
	db.crash()
	c.fallsVacant("orders")
	if waited := time.Since(died); waited < margin {
		t.Errorf("the lease ended %v after the death", waited)
	}

	c.embedder("-margin=40s", workFlag(client.DiesWithProcess)).crash()
	c.fallsVacant("orders")
}

func TestLeasesRunOutIfThatWasPromised(t *testing.T) {
	c := newCluster(t).secured().founded()
	c.embedder(workFlag(client.MayOutliveProcess)).crash()
	c.staysHeld("orders")

	dropped := c.embedder("-shard=carts")
	dropped.order("drop")
	equal(t, len(dropped.coroners()), 0)
	dropped.crash()
	c.staysHeld("carts")

	fmt.Fprintln(c.embedder("-shard=users").orders, "drop and exit")
	c.staysHeld("users")
}

func TestANodeThatCannotDemoteInTimeMayChooseToDie(t *testing.T) {
	c := newCluster(t).secured().founded()
	db := c.embedder("-never-demote", workFlag(client.MayOutliveProcess))
	db.order("stand")
	db.prints("leading")
	for _, m := range c.servers {
		m.freeze()
	}
	db.fails()
	equal(t, db.Wait().String(), "signal: killed")
}

// A program that is upgraded in place keeps its children and its descriptors, and forgets them.
func TestAnExecLeavesNothingOfItsExitWatcherBehind(t *testing.T) {
	c := newCluster(t).secured().founded()
	db := c.embedder()
	pipes := func() (n int) {
		for _, fd := range must(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", db.cmd.Process.Pid))) {
			if target, _ := os.Readlink(fd); strings.HasPrefix(target, "pipe:") {
				n++
			}
		}
		return n
	}
	before, shard := pipes(), "orders"
	for range 3 {
		fmt.Fprintln(db.orders, "exec")
		shard += "x"
		db.prints("holding " + shard)
	}
	equal(t, len(descendants(db.cmd.Process.Pid)), 1)
	equal(t, pipes(), before)
	c.staysHeld("orders")
	db.crash()
	c.fallsVacant(shard)
}

// The clone has the original's name, certificate and files, and even its boot id and inodes. Both run.
func TestAClonesDeathSaysNothingOfItsOriginal(t *testing.T) {
	t.Parallel()
	for name, clone := range map[string][]string{"copied files": {"cp", "-a"}, "the same inodes": {"cp", "-al"}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t).secured().founded()
			original := c.embedder()
			eventually(t, "the state file", func() bool { return len(must(filepath.Glob(original.dir+"/servers.json"))) == 1 })
			original.freeze() // Or it would keep its name.
			dir := filepath.Join(c.dir, "clone")
			check(t, exec.Command(clone[0], clone[1], original.dir, dir).Run())
			c.embedderIn(dir, nil, "-shard=carts", "-no-name-lock").crash() // With a lock, it would wait until the original's lease had all but ended.
			c.fallsVacant("carts")
			c.staysHeld("orders")
		})
	}
}

func TestALateProofEndsOnlyItsOwnIncarnation(t *testing.T) {
	c := newCluster(t).secured().founded()
	first := c.embedder()
	late := first.coroners()[0]
	syscall.Kill(late, syscall.SIGSTOP)
	first.crash()
	c.embedder("-shard=carts")
	syscall.Kill(late, syscall.SIGCONT)
	c.fallsVacant("orders")
	c.staysHeld("carts")
}

// A new cluster at the same addresses numbers its incarnations from the start.
func TestAProofMeansNothingToAnotherCluster(t *testing.T) {
	c := newCluster(t).founded()
	old, _ := c.holder("a", pb.MaxTTL)
	will := old.Will()
	old.Drop()
	for _, m := range c.servers {
		m.kill()
	}
	for _, m := range c.servers {
		m.wipe()
	}
	c.tenure(append([]string{"cluster", "init"}, addresses(c.servers)...)...).succeeds()
	namesake, lease := c.holder("a", pb.MaxTTL)
	will.Incarnation = namesake.Incarnation() // It usually is already.
	if err := will.ReleaseAll(within(t, 2*time.Second)); err == nil {
		t.Error("the will was carried out")
	}
	stillHeld(t, lease)
}

func TestAProofGetsPastASilentLeaderAndADeadServer(t *testing.T) {
	c := newCluster(t)
	c.tenure(append([]string{"cluster", "init"}, addresses(c.spares(5))...)...).succeeds()
	var wills []client.Will
	for i := range 10 { // Each begins at a server of its own choosing.
		node, _ := c.holder(fmt.Sprint("n", i), pb.MaxTTL)
		wills = append(wills, node.Will())
		node.Drop()
	}
	leader, others := c.roles()
	leader.freeze()
	others[0].kill()
	for _, will := range wills {
		check(t, will.ReleaseAll(t.Context()))
		equal(t, c.tokenOf(will.Node), uint64(0))
	}
}

func TestAnExitWatcherFollowsTheServers(t *testing.T) {
	c := newCluster(t).secured().founded()
	db := c.embedder()
	old := c.servers[:3]
	c.tenure(append([]string{"cluster", "reshape"}, addresses(c.spares(3))...)...).succeeds()
	for _, m := range old {
		m.kill()
	}
	db.crash()
	c.fallsVacant("orders")
}

// When a container's first process ends, the kernel kills all the others. This is the entry point that the guide gives.
func TestAnExitWatcherWorksInAContainerWhoseFirstProcessLingers(t *testing.T) {
	container := []string{"unshare", "--user", "--map-root-user", "--pid", "--fork", "--mount-proc"}
	if exec.Command(container[0], append(container[1:], "true")...).Run() != nil {
		t.Skip("this needs user namespaces")
	}
	c := newCluster(t).secured().founded()
	const entry = `"$@" & trap 'kill $!' TERM; wait $! || wait $!; status=$?; sleep 10; exit $status`
	db := c.embedderIn(c.issue(certs.Request{Role: certs.Node, Name: "a"}), append(container, "sh", "-c", entry, "sh"))
	db.signalBelow(syscall.SIGKILL, must(os.Executable()))
	c.fallsVacant("orders")
}
