//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tenure/verify/rig"
)

const postgresBin = "/usr/lib/postgresql/15/bin"

// A site is a directory and a subnet of loopback, in which three coordinators and three databases run.
type site struct {
	dir, subnet string
	owner       syscall.Credential // PostgreSQL refuses to run as root.
	nodes       []*node
	env         []string // For every later command.
}

// A node is a database and what steers it. Its processes are those that work in its directory.
type node struct {
	name, host, dir string
	asynchronous    bool // As a primary it waits for no standby.
}

func (n *node) address() string { return n.host + ":15432" }

func newSite() (*site, error) {
	owner, err := user.Lookup("postgres")
	if err != nil {
		return nil, err
	}
	uid, _ := strconv.Atoi(owner.Uid) // On Linux they are numbers.
	gid, _ := strconv.Atoi(owner.Gid)
	s := &site{subnet: rig.Subnet(), owner: syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}}
	if s.dir, err = os.MkdirTemp("", "tenure-failover-"); err != nil {
		return nil, err
	}
	for i := range 3 {
		name := fmt.Sprint("pg", i+1)
		s.nodes = append(s.nodes, &node{name: name, host: fmt.Sprint(s.subnet, 101+i), dir: filepath.Join(s.dir, name)})
	}
	if err := os.Chown(s.dir, uid, gid); err != nil {
		return nil, err
	}
	return s, s.run(context.Background(), "mkdir", "pg1", "pg2", "pg3")
}

func (s *site) close(keep bool) {
	killAllIn(s.dir)
	for _, n := range s.nodes {
		n.freeMemory()
	}
	if keep {
		fmt.Fprintln(os.Stderr, "the logs are in", s.dir)
	} else if err := os.RemoveAll(s.dir); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}

func (s *site) others(n *node) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(other *node) bool { return other == n })
}

// server is one of Tenure's, by its number from 1. Its processes work in the folder above its data.
func (s *site) server(i int) rig.Server {
	return rig.Server{Name: fmt.Sprint("s", i), Host: s.host(i), Dir: filepath.Join(s.serverDir(i), "data")}
}

func (s *site) host(i int) string      { return fmt.Sprint(s.subnet, i) }
func (s *site) serverDir(i int) string { return filepath.Join(s.dir, fmt.Sprint("s", i)) }

// serve starts that server, and returns once it listens.
func (s *site) serve(ctx context.Context, i int, flags ...string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	server := s.server(i)
	return inOrder(
		func() error { return s.run(ctx, "mkdir", "-p", server.Name) },
		func() error {
			return s.spawn(server.Name, s.serverDir(i), server.Command(s.dir+"/tenure", flags...).Args...)
		},
		func() error { return server.AwaitListening(ctx) },
	)
}

// coordinators are the addresses of the three, at a port.
func (s *site) coordinators(port int) (all []string) {
	for i := range 3 {
		all = append(all, fmt.Sprintf("%s%d:%d", s.subnet, i+1, port))
	}
	return all
}

func (s *site) command(ctx context.Context, dir string, args []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir = dir
	cmd.Env = append([]string{"PATH=" + s.dir + ":/usr/bin:/bin", "HOME=" + s.dir}, s.env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &s.owner, Setsid: true}
	return cmd
}

func (s *site) run(ctx context.Context, args ...string) error {
	return rig.Run(s.command(ctx, s.dir, args))
}

// spawn leaves a program running in a directory, and keeps what it prints under a name.
func (s *site) spawn(name, dir string, args ...string) error {
	log, err := os.OpenFile(filepath.Join(s.dir, name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := s.command(context.Background(), dir, args)
	cmd.Stdout = log
	cmd.Stderr = log
	if err := cmd.Start(); err != nil {
		return err
	}
	go cmd.Wait()
	return nil
}

func (n *node) processes() []int { return processesIn(n.dir) }
func (n *node) kill()            { killAllIn(n.dir) }

// freeMemory removes the System V segment that a killed server has left. It is on the seventh line of postmaster.pid.
func (n *node) freeMemory() {
	text, _ := os.ReadFile(filepath.Join(n.dir, "data/postmaster.pid")) // It may have shut down.
	var key, id int
	if lines := strings.Split(string(text), "\n"); len(lines) > 7 {
		if _, err := fmt.Sscan(lines[6], &key, &id); err == nil {
			_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil) // It may have gone.
		}
	}
}

func processesIn(dir string) (pids []int) {
	links, _ := filepath.Glob("/proc/[0-9]*/cwd") // The pattern is well formed.
	for _, link := range links {
		if cwd, _ := os.Readlink(link); strings.HasPrefix(cwd+"/", dir+"/") {
			pid, _ := strconv.Atoi(strings.Split(link, "/")[2])
			pids = append(pids, pid)
		}
	}
	return pids
}

func killAllIn(dir string) {
	for pids := processesIn(dir); len(pids) > 0; pids = processesIn(dir) {
		signalAll(pids, syscall.SIGKILL)
		time.Sleep(10 * time.Millisecond)
	}
}

func signalAll(pids []int, sig syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, sig) // It may have ended.
	}
}
