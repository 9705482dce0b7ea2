package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// A server is a `tenure serve` process with a loopback address of its own.
type server struct {
	name, ip, dir string
	builds        []string                   // Each start runs any one of these programs.
	process       atomic.Pointer[os.Process] // Nil unless it should be running.
	exited        chan struct{}
}

func (s *server) address() string { return s.ip + ":7400" }

func (s *server) signal(signal syscall.Signal) {
	if p := s.process.Load(); p != nil {
		_ = p.Signal(signal) // If it has died, follow says so.
	}
}

// A cluster is every server that was ever started, and the network between them.
type cluster struct {
	*recorder
	dir        string
	lastLeader atomic.Pointer[server]
	lastRelay  atomic.Pointer[server]
	ambush     atomic.Pointer[ambush]

	serversMu sync.Mutex
	servers   []*server
}

// An ambush freezes the first server that logs a step of a reshape. The steps are milliseconds apart, so a
// fault that was not waiting for one would miss them all.
type ambush struct {
	step   string
	caught chan *server
}

func newCluster(r *recorder, dir string) *cluster {
	c := &cluster{recorder: r, dir: dir}
	run("", *program, "certs", "init", "--dir", c.authority())
	founders := c.spares(3)
	c.lastLeader.Store(founders[0])
	c.lastRelay.Store(founders[0])
	run("", *program, append([]string{"cluster", "init", "--timeout=30s", "--certs", filepath.Join(c.authority(), "operator")}, addresses(founders)...)...)
	return c
}

// spares starts servers on empty directories.
func (c *cluster) spares(n int) (spares []*server) {
	c.serversMu.Lock()
	defer c.serversMu.Unlock()
	for range n {
		number := len(c.servers) + 1
		s := &server{name: fmt.Sprint("s", number), ip: fmt.Sprint("127.0.1.", number)}
		s.dir = filepath.Join(c.dir, "data", s.name)
		s.builds = []string{*program}
		if *next != "" && number > 1 { // A cluster starts at the newest version that all its founders know.
			s.builds = append(s.builds, *next)
		}
		c.start(s)
		c.servers, spares = append(c.servers, s), append(spares, s)
	}
	return spares
}

func (c *cluster) all() []*server {
	c.serversMu.Lock()
	defer c.serversMu.Unlock()
	return slices.Clone(c.servers)
}

// running returns the servers that have a process, or the first if none has.
func (c *cluster) running() []*server {
	running := slices.DeleteFunc(c.all(), func(s *server) bool { return s.process.Load() == nil })
	if len(running) == 0 {
		return c.all()[:1]
	}
	return running
}

func (c *cluster) start(servers ...*server) {
	for _, s := range servers {
		cmd := exec.Command(pick(s.builds), "serve", "--name", s.name, "--data-dir", s.dir, "--listen", s.address(),
			"--certs", filepath.Join(c.authority(), "server"), "--log-format=json")
		cmd.Env = []string{"GOMAXPROCS=4"}
		stderr, err := cmd.StderrPipe()
		must(err)
		must(cmd.Start())
		s.process.Store(cmd.Process)
		s.exited = make(chan struct{})
		go c.follow(s, cmd, bufio.NewScanner(stderr), s.exited)
	}
}

// follow keeps a server's log, springs the ambush, and notices if the server dies unasked.
func (c *cluster) follow(s *server, cmd *exec.Cmd, lines *bufio.Scanner, exited chan struct{}) {
	defer close(exited)
	file, err := os.OpenFile(filepath.Join(c.dir, s.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer file.Close()
	for lines.Scan() {
		var line struct{ Msg, Step string }
		if a := c.ambush.Load(); a != nil && json.Unmarshal(lines.Bytes(), &line) == nil &&
			line.Msg == "proposed a step" && line.Step == a.step && c.ambush.CompareAndSwap(a, nil) {
			s.signal(syscall.SIGSTOP)
			a.caught <- s
		}
		fmt.Fprintf(file, "%.4f %s\n", now().Seconds(), lines.Bytes())
	}
	if err := cmd.Wait(); s.process.CompareAndSwap(cmd.Process, nil) {
		c.trouble("%s ended by itself: %v", s.name, err)
	}
}

func (c *cluster) kill(servers ...*server) { c.end(syscall.SIGKILL, servers...) }

func (c *cluster) end(signal syscall.Signal, servers ...*server) {
	for _, s := range servers {
		if p := s.process.Swap(nil); p != nil {
			must(p.Signal(signal))
		}
	}
	for _, s := range servers {
		<-s.exited
	}
}

func (c *cluster) destroy() {
	c.kill(c.all()...)
	must(os.RemoveAll(filepath.Join(c.dir, "data")))
}

// drop silently loses every packet from the one set of addresses to the other, until heal.
func drop(from, to []string) { dropIf("", from, to) }

// dropIf loses only those that match a condition in nft's words.
func dropIf(condition string, from, to []string) {
	run(fmt.Sprintf(`table ip audit { chain in { type filter hook input priority 0; ip saddr {%s} ip daddr {%s} %s drop; }; }`,
		strings.Join(from, ","), strings.Join(to, ","), condition), "nft", "-f", "-")
}

func cut(a, b []string) {
	drop(a, b)
	drop(b, a)
}

func heal() { run("", "nft", "flush", "ruleset") }

// narrow limits the rate at which servers can send to one of them, until widen.
func narrow(ip, rate string) {
	run(fmt.Sprintf(`qdisc add dev lo root handle 1: htb
class add dev lo parent 1: classid 1:1 htb rate %s burst 128k
qdisc add dev lo parent 1:1 bfifo limit 512k
filter add dev lo parent 1: protocol ip u32 match ip src 127.0.1.0/24 match ip dst %s flowid 1:1`, rate, ip), "tc", "-batch", "-")
}

func widen() { run("", "tc", "qdisc", "del", "dev", "lo", "root") }

func run(input, name string, args ...string) {
	cmd := exec.Command(name, args...)
	cmd.Stdin = strings.NewReader(input + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		log.Fatalf("the audit cannot go on: %v: %v\n%s", cmd, err, output)
	}
}

func each[T, U any](items []T, f func(T) U) (mapped []U) {
	for _, item := range items {
		mapped = append(mapped, f(item))
	}
	return mapped
}

func addresses(servers []*server) []string { return each(servers, (*server).address) }
func names(servers ...*server) []string {
	return each(servers, func(s *server) string { return s.name })
}
func ips(servers ...*server) []string { return each(servers, func(s *server) string { return s.ip }) }

func without(servers []*server, some ...*server) []*server {
	return slices.DeleteFunc(slices.Clone(servers), func(s *server) bool { return slices.Contains(some, s) })
}
