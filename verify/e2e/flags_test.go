//go:build linux

package e2e

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

// A flag passes through several hands on its way to the code that heeds it, and a default hides its loss. So each is
// tested by what a real server then does. Each wait that matters is for something not to happen, which a slow machine
// cannot make fail.

func TestEveryFlagOfServeIsTested(t *testing.T) {
	tested := strings.Fields(`name zone listen raft-listen http-listen advertise raft-advertise http-advertise
		restart witness-dir election-timeout snapshot-rate watch-rate log-limit log-format log-level data-dir
		etcd-listen etcd-advertise`)
	flagsOf := func(args ...string) []string {
		return regexp.MustCompile(`(?m)^ {6}--[a-z-]+`).FindAllString(launch(t, nil, append(args, "--help")...).succeeds().stdout.String(), -1)
	}
	common, own := flagsOf("version"), 0
	for _, flag := range flagsOf("serve") {
		if slices.Contains(common, flag) {
			continue
		}
		if own++; !slices.Contains(tested, strings.TrimLeft(flag, " -")) {
			t.Errorf("no test in this file shows that %s has its effect", flag)
		}
	}
	equal(t, own, len(tested))
}

func TestAServerListensAndCallsItselfAsItIsTold(t *testing.T) {
	c := newCluster(t)
	for i, told := range []struct{ flags, listens, advertises string }{
		{"", "H:17401 H:17402", "H:17400 H:17401 H:17402"},
		{"--raft-listen=H:17411 --http-listen=H:17412", "H:17411 H:17412", "H:17400 H:17411 H:17412"},
		{"--advertise=outer:1", "H:17401 H:17402", "outer:1 outer:17401 outer:17402"},
		{"--advertise=outer:1 --raft-advertise=raft:2 --http-advertise=web:3", "H:17401 H:17402", "outer:1 raft:2 web:3"},
	} {
		m := &member{cluster: c, name: "named", host: fmt.Sprint(c.subnet, i+1)}
		words := func(text string) []string { return strings.Fields(strings.ReplaceAll(text, "H", m.host)) }
		c.servers = []*member{m}
		m.process = launch(t, nil, append([]string{"serve", "--name=named", "--zone=east", "--data-dir", t.TempDir(), "--listen", m.address()}, words(told.flags)...)...)
		s := m.describe().Server
		equal(t, []string{s.Name, s.Zone, s.Address, s.RaftAddress, s.HttpAddress}, words("named east "+told.advertises))
		for _, address := range words(told.listens) {
			conn, err := net.Dial("tcp", address)
			check(t, err)
			conn.Close()
		}
	}
}

func TestAServerLogsAsItIsTold(t *testing.T) {
	c := newCluster(t)
	c.env = []string{"TENURE_LOG_FORMAT=json"}
	loud := c.spares(1)[0]
	loud.prints(`"msg":"serving"`)
	for line := range strings.Lines(loud.stderr.String()) {
		equal(t, json.Valid([]byte(line)), true)
	}
	c.env = []string{"TENURE_LOG_LEVEL=error"}
	quiet := c.spares(1)[0]
	quiet.signal(syscall.SIGTERM)
	equal(t, quiet.succeeds().stderr.String(), "")
}

// reboot kills every server, and clears what their machines remember.
func (c *cluster) reboot(env ...string) {
	for _, m := range c.servers {
		m.kill()
	}
	c.env = append(env, "TENURE_WITNESS_DIR="+c.memory())
}

func (c *cluster) memory() string {
	memory := must(os.MkdirTemp("/dev/shm", "tenure-test-"))
	c.t.Cleanup(func() { os.RemoveAll(memory) })
	return memory
}

func TestOnlyAStrictServerWaitsForMoreThanABareMajority(t *testing.T) {
	c := newCluster(t).founded()
	restartTwo := func(env ...string) {
		c.reboot(env...)
		c.servers[0].start()
		c.servers[1].start()
	}
	restartTwo("TENURE_RESTART=majority")
	c.status()

	restartTwo()
	c.tenure("cluster", "status", "--timeout=3s").fails(`s1 .* verifying, waiting for s3`, `s2 .* verifying, waiting for s3`, "accept-risk")
	c.servers[0].prints(`waits for a leader or for these servers.*s3`)
	c.servers[2].start()
	c.status()
}

func TestARiskIsAcceptedForOneStartOnly(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	c.tenure("cluster", "accept-risk").fails("no server that answers is waiting")
	for range 2 {
		c.reboot()
		c.servers[0].start()
		c.servers[1].start()
		c.tenure("cluster", "status", "--timeout=2s").fails("waiting for s3")
		c.tenure("cluster", "accept-risk").succeeds()
		c.status()
	}
}

func TestARestartBesideADeadServerNeedsNoSetUp(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	for _, m := range c.servers {
		m.kill()
	}
	c.servers[0].start()
	c.servers[1].start()
	c.status()
}

// snapshot copies the directory of a server that is not running. A hard link keeps the identity's inode, as a snapshot of the blocks would.
func (m *member) snapshot() (dir string) {
	dir = m.t.TempDir()
	check(m.t, os.CopyFS(dir, os.DirFS(m.dir)))
	check(m.t, os.Remove(dir+"/data/identity"))
	check(m.t, os.Link(m.dir+"/data/identity", dir+"/data/identity"))
	return dir
}

// The laggard has seen nothing that tells against the old disk, so only the sync marker can.
func TestASyncMarkerDoesNotVouchForADiskFromEarlierInTheSameRun(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	holder, others := c.roles()
	victim, laggard := others[0], others[1]
	laggard.kill()
	victim.freeze()
	old := victim.snapshot()
	victim.thaw()
	c.holder("n", time.Minute)
	victim.kill()
	holder.kill()

	victim.dir = old
	laggard.start()
	victim.start()
	time.Sleep(2 * time.Second)
	if d := victim.describe(); d.Stage == pb.Description_MEMBER {
		t.Errorf("it takes part: %v", d)
	}
}

func TestASyncMarkerDoesNotVouchForADiskWhoseSnapshotHasRunElsewhere(t *testing.T) {
	c := newCluster(t).steady().founded() // After an election the first disk would be set aside for its term alone.
	c.settles(c.servers...)
	holder, others := c.roles()
	moved, laggard := others[0], others[1]
	moved.kill()
	firstDir, firstEnv := moved.dir, c.env
	moved.dir, c.env = moved.snapshot(), append(slices.Clip(c.env), "TENURE_WITNESS_DIR="+c.memory())
	moved.start()
	c.settles(c.servers...)

	for _, m := range []*member{laggard, holder, moved} {
		m.kill()
	}
	moved.dir, c.env = firstDir, firstEnv
	moved.start()
	laggard.start()
	moved.prints("seat has been given away")
	c.tenure("cluster", "status", "--timeout=3s").fails("waiting for " + holder.name)
	holder.start()
	c.status()
}

// A floatingAddress is a server's address, which leads to whichever machine has been given it. A frozen process keeps its ports,
// so its stand-in cannot listen on the same.
type floatingAddress struct {
	mu      sync.Mutex
	machine string
	open    []net.Conn
}

// float takes over the address of a server that is not running.
func (m *member) float(machine string) *floatingAddress {
	f := &floatingAddress{machine: machine}
	for _, port := range []string{":17400", ":17401"} {
		listener := must(net.Listen("tcp", m.host+port))
		m.t.Cleanup(func() { listener.Close() })
		go func() {
			for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
				go f.forward(in, port)
			}
		}()
	}
	return f
}

func (f *floatingAddress) forward(in net.Conn, port string) {
	defer in.Close()
	f.mu.Lock()
	f.open = append(f.open, in)
	machine := f.machine
	f.mu.Unlock()
	out, err := net.Dial("tcp", machine+port)
	if err != nil {
		return
	}
	go func() {
		io.Copy(out, in)
		out.Close()
	}()
	io.Copy(in, out)
}

// moveTo breaks the connections to the last machine.
func (f *floatingAddress) moveTo(machine string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.machine = machine
	for _, conn := range f.open {
		conn.Close()
	}
	f.open = nil
}

// startOn runs the server on a machine behind its floating address.
func (m *member) startOn(machine string, env ...string) {
	m.process = launch(m.t, slices.Concat(m.cluster.env, env), "serve", "--name", m.name, "--zone", "zone-"+m.name,
		"--data-dir", m.dir, "--listen", machine+":17400", "--advertise", m.address())
	m.describe()
}

// The log is idle until the laggard has gone, so only its note of the snapshot's run tells against the original.
func TestAFrozenServerDoesNotTakePartOnceItsSnapshotHasStoodInForIt(t *testing.T) {
	c := newCluster(t).steady().founded()
	c.settles(c.servers...)
	holder, others := c.roles()
	twin, laggard := others[0], others[1]
	first, second := c.subnet+"101", c.subnet+"102"
	twin.kill()
	address := twin.float(first)
	twin.startOn(first)
	c.settles(c.servers...)

	original := twin.process
	original.freeze()
	address.moveTo(second)
	twin.dir = twin.snapshot()
	twin.startOn(second, "TENURE_WITNESS_DIR="+c.memory())
	c.settles(c.servers...)
	laggard.kill()
	node, lease := c.holder("n", time.Minute)
	put(t, lease, "k", "precious")
	node.Drop()
	holder.kill()
	twin.kill()

	address.moveTo(first)
	original.thaw()
	laggard.start()
	eventually(t, "the original to wait for the holder", func() bool { return slices.Contains(twin.describe().Awaits, holder.name) })
	c.tenure("meta", "get", "n", "k", "--timeout=3s").fails()
	holder.start()
	c.tenure("meta", "get", "n", "k").succeeds("precious")
}

func TestASyncMarkerThatWouldBeRolledBackWithTheDataIsRefused(t *testing.T) {
	dir := t.TempDir()
	launch(t, nil, "serve", "--name=s1", "--data-dir", dir, "--witness-dir", dir).fails("--witness-dir", "would be rolled back")
}

func TestFollowersWaitOutTheElectionTimeout(t *testing.T) {
	c := newCluster(t)
	c.env = []string{"TENURE_ELECTION_TIMEOUT=4s"}
	leader, others := c.founded().roles()
	c.settles(c.servers...)
	term := leader.describe().Term
	began := time.Now()
	leader.freeze()
	eventually(t, "an election", func() bool { return others[0].describe().Term > term })
	if waited := time.Since(began); waited < 2*time.Second {
		t.Errorf("the followers waited for only %v", waited)
	}
}

func TestABackupKeepsToTheWatchRate(t *testing.T) {
	const stateBytes, rate = 4 << 20, 2 << 20
	c := newCluster(t).steady()
	c.env = append(c.env, fmt.Sprint("TENURE_WATCH_RATE=", rate))
	_, lease := c.founded().holder("n", time.Minute)
	value := make([]byte, pb.MaxValueBytes)
	for i := range stateBytes / len(value) {
		_, err := lease.Put(within(t, patience), fmt.Sprint(i), value)
		check(t, err)
	}
	began := time.Now()
	c.tenure("backup", c.dir+"/backup").succeeds()
	if took := time.Since(began); took < stateBytes/rate*time.Second*3/4 {
		t.Errorf("it took only %v", took)
	}
	launch(t, nil, "serve", "--name=s", "--data-dir="+t.TempDir(), "--watch-rate=500").fails("at least 1048576")
}

// The log is cut only after the state has been flushed, which an idle server does every ten seconds.
func TestALaggardBeyondTheLogLimitFetchesASnapshotAtItsRate(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a flush")
	}
	const stateBytes, rate = 12 << 20, 2 << 20
	c := newCluster(t).steady()
	c.env = append(c.env, "TENURE_LOG_LIMIT=100000", fmt.Sprint("TENURE_SNAPSHOT_RATE=", rate))
	_, others := c.founded().roles()
	_, lease := c.holder("n", time.Minute)
	laggard, value := others[0], make([]byte, pb.MaxValueBytes)
	for round := 0; !strings.Contains(laggard.stderr.String(), "fetching a snapshot"); round++ {
		if round == 3 {
			t.Fatal("the log was kept for the laggard")
		}
		laggard.kill()
		for i := range stateBytes / len(value) {
			rand.Read(value)
			_, err := lease.Put(within(t, patience), fmt.Sprint(i), value)
			check(t, err)
		}
		time.Sleep(12 * time.Second)
		began, applied := time.Now(), others[1].describe().AppliedIndex
		laggard.start()
		eventually(t, "the laggard to catch up", func() bool { return laggard.describe().AppliedIndex >= applied })
		// The first few megabytes come in a burst.
		if took := time.Since(began); took < stateBytes/rate/2*time.Second && strings.Contains(laggard.stderr.String(), "fetching a snapshot") {
			t.Errorf("the snapshot took only %v", took)
		}
	}
}

// Its connections close, which is better evidence than silence.
func TestFollowersDoNotWaitOutTheTimeoutForALeaderThatHasDied(t *testing.T) {
	if testing.Short() {
		t.Skip("the first election waits for half the timeout")
	}
	c := newCluster(t)
	c.env = []string{"TENURE_ELECTION_TIMEOUT=10s"}
	c.founded().settles(c.servers...)
	leader, _ := c.roles()
	began := time.Now()
	leader.kill()
	if c.status(); time.Since(began) > 8*time.Second {
		t.Errorf("there was no leader for %v", time.Since(began))
	}
}
