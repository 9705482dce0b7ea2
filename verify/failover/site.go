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
)

const postgresBin = "/usr/lib/postgresql/15/bin"

// A site is a directory in which coordinators and databases run.
type site struct {
	dir       string
	owner     syscall.Credential // PostgreSQL refuses to run as root.
	env       []string
	databases []*database
}

// A database is three nodes, and the host of their HAProxy.
type database struct {
	site        *site
	name, proxy string
	nodes       []*node
}

// A node is a PostgreSQL and what steers it. Its processes are those that work in its directory, and have a group of their own.
type node struct {
	database        *database
	name, host, dir string
	group           uint32
}

func (n *node) address() string { return n.host + ":15432" }

func (n *node) others() []*node {
	return slices.DeleteFunc(slices.Clone(n.database.nodes), func(other *node) bool { return other == n })
}

func newSite() (*site, error) {
	owner, err := user.Lookup("postgres")
	if err != nil {
		return nil, err
	}
	uid, _ := strconv.Atoi(owner.Uid) // On Linux they are numbers.
	gid, _ := strconv.Atoi(owner.Gid)
	s := &site{owner: syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}}
	if s.dir, err = os.MkdirTemp("", "tenure-failover-"); err != nil {
		return nil, err
	}
	return s, os.Chown(s.dir, uid, gid)
}

func (s *site) newDatabase(name string) (*database, error) {
	subnet := fmt.Sprintf("127.1.%d.", len(s.databases))
	d := &database{site: s, name: name, proxy: subnet + "100"}
	s.databases = append(s.databases, d)
	mkdir := []string{"mkdir"}
	for i := range 3 {
		n := &node{database: d, name: fmt.Sprint(name, "-", i+1), host: fmt.Sprint(subnet, i+1), group: uint32(50_001 + i)}
		n.dir = filepath.Join(s.dir, n.name)
		d.nodes, mkdir = append(d.nodes, n), append(mkdir, n.dir)
	}
	return d, s.run(context.Background(), mkdir...)
}

func (s *site) close(keep bool) {
	killAllIn(s.dir)
	if keep {
		fmt.Fprintln(os.Stderr, "the logs are in", s.dir)
	} else if err := os.RemoveAll(s.dir); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}

func (s *site) command(ctx context.Context, dir string, args []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir = dir
	cmd.Env = append([]string{"PATH=" + s.dir + ":/usr/bin:/bin", "HOME=" + s.dir}, s.env...)
	owner := s.owner
	for _, d := range s.databases {
		if i := slices.IndexFunc(d.nodes, func(n *node) bool { return n.dir == dir }); i >= 0 {
			owner.Gid = d.nodes[i].group
		}
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &owner, Setsid: true}
	return cmd
}

func (s *site) run(ctx context.Context, args ...string) error {
	return complete(s.command(ctx, s.dir, args))
}

func complete(cmd *exec.Cmd) error {
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", cmd, err, output)
	}
	return nil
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

func (n *node) postmaster() (int, error) {
	text, err := os.ReadFile(filepath.Join(n.dir, "data/postmaster.pid"))
	if err != nil {
		return 0, err
	}
	line, _, _ := strings.Cut(string(text), "\n")
	return strconv.Atoi(line)
}

func (n *node) processes() []int { return processesIn(n.dir) }
func (n *node) kill()            { killAllIn(n.dir) }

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
