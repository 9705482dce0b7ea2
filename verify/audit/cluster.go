package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"tenure/verify/lab/process"
	"tenure/verify/rig"
)

const serverSubnet = "127.0.1."

// A server is a `tenure serve` process with a loopback address of its own.
type server struct {
	rig.Server
	builds  []string                        // Each start runs any one of these programs.
	process atomic.Pointer[process.Process] // Nil unless it should be running.
	exited  chan struct{}
}

func (s *server) signal(signal syscall.Signal) {
	if p := s.process.Load(); p != nil {
		p.Signal(signal) // If it has died, follow says so.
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
	run(*program, "certs", "init", "--dir", c.authority())
	founders := c.spares(3)
	c.lastLeader.Store(founders[0])
	c.lastRelay.Store(founders[0])
	must(rig.Run(rig.Init(*program, addresses(founders), "--certs", filepath.Join(c.authority(), "operator"))))
	return c
}

// spares starts servers on empty directories.
func (c *cluster) spares(n int) (spares []*server) {
	c.serversMu.Lock()
	defer c.serversMu.Unlock()
	for range n {
		number := len(c.servers) + 1
		name := fmt.Sprint("s", number)
		s := &server{Server: rig.Server{Name: name, Host: fmt.Sprint(serverSubnet, number), Dir: filepath.Join(c.dir, "data", name)}}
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
		cmd := s.Command(pick(s.builds), "--certs", filepath.Join(c.authority(), "server"), "--log-format=json")
		cmd.Env = []string{"GOMAXPROCS=4"}
		heard, said, err := os.Pipe()
		must(err)
		p, err := rig.Start(cmd, said, nil)
		must(cmp.Or(err, said.Close()))
		s.process.Store(p)
		s.exited = make(chan struct{})
		go c.follow(s, p, heard, s.exited)
	}
}

// follow keeps a server's log, springs the ambush, and notices if the server dies unasked.
func (c *cluster) follow(s *server, p *process.Process, heard *os.File, exited chan struct{}) {
	defer close(exited)
	defer heard.Close()
	file, err := os.OpenFile(filepath.Join(c.dir, s.Name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer file.Close()
	for lines := bufio.NewScanner(heard); lines.Scan(); {
		var line struct{ Msg, Step string }
		if a := c.ambush.Load(); a != nil && json.Unmarshal(lines.Bytes(), &line) == nil &&
			line.Msg == "proposed a step" && line.Step == a.step && c.ambush.CompareAndSwap(a, nil) {
			s.signal(syscall.SIGSTOP)
			a.caught <- s
		}
		fmt.Fprintf(file, "%.4f %s\n", now().Seconds(), lines.Bytes())
	}
	if ending := p.Wait(); s.process.CompareAndSwap(p, nil) {
		c.trouble("%s ended by itself: %v", s.Name, ending)
	}
}

func (c *cluster) kill(servers ...*server) { c.end(syscall.SIGKILL, servers...) }

func (c *cluster) end(signal syscall.Signal, servers ...*server) {
	for _, s := range servers {
		if p := s.process.Swap(nil); p != nil {
			p.Signal(signal)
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

// The script cannot go on without its faults, so these end the audit if they fail.

func drop(from, to []string) { dropIf("", from, to) }
func dropIf(condition string, from, to []string) {
	must(rig.Drop(rig.Between(from, to) + " " + condition))
}
func cut(a, b []string)               { must(rig.Cut(a, b)) }
func heal()                           { must(rig.Heal()) }
func narrow(ip, rate string)          { must(rig.Narrow(serverSubnet+"0/24", ip, rate)) }
func widen()                          { must(rig.Widen()) }
func run(name string, args ...string) { must(rig.Run(exec.Command(name, args...))) }

func each[T, U any](items []T, f func(T) U) (mapped []U) {
	mapped = slices.Grow(mapped, len(items))
	for _, item := range items {
		mapped = append(mapped, f(item))
	}
	return mapped
}

func addresses(servers []*server) []string { return each(servers, (*server).Address) }
func names(servers ...*server) []string {
	return each(servers, func(s *server) string { return s.Name })
}
func ips(servers ...*server) []string { return each(servers, func(s *server) string { return s.Host }) }

func without(servers []*server, some ...*server) []*server {
	return slices.DeleteFunc(slices.Clone(servers), func(s *server) bool { return slices.Contains(some, s) })
}
