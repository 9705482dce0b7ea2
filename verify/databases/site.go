//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tenure/verify/lab/process"
	"tenure/verify/rig"
)

// applicationHost is our own address, and HAProxy's.
const applicationHost = "10.9.0.1"

// A site is three zones of machines, with the databases and the manager that run there.
type site struct {
	options
	dir     string
	engine  engine
	manager manager

	coordinators, machines []*machine
	replaced               []*machine // Those that are no part of it any more.
	shards                 []*shard
	application            *machine // It has our own network.
}

type shard struct {
	site     *site
	name     string
	port     int // Of every replica, and of HAProxy.
	replicas []*replica
}

func (s *shard) proxyAddress() string { return fmt.Sprint(applicationHost, ":", s.port) }

type replica struct {
	*shard
	machine *machine
	dir     string
}

func (r *replica) address() string { return fmt.Sprint(r.machine.host, ":", r.port) }
func (r *replica) String() string  { return r.name + " on " + r.machine.name }

// process is the database's, and may be nil.
func (r *replica) process() *process.Process { return r.machine.running[r.name] }

// others returns the shard's other replicas.
func (r *replica) others() []*replica {
	return slices.DeleteFunc(slices.Clone(r.replicas), func(other *replica) bool { return other == r })
}

// newSite lays the machines out, and starts nothing. Its manager is still to be chosen.
func newSite(o options) (s *site, err error) {
	s = &site{options: o, engine: engines[o.Database]}
	if s.dir, err = os.MkdirTemp("", "tenure-databases-"); err != nil {
		return nil, err
	}
	s.application = s.newMachine("application", "", applicationHost)
	for z, zone := range []string{"a", "b", "c"} {
		for i := 1; i <= 2; i++ {
			s.machines = append(s.machines, s.newMachine(fmt.Sprint(zone, i), zone, fmt.Sprintf("10.9.%d.%d", z+1, i)))
		}
		s.coordinators = append(s.coordinators, s.newMachine(zone+"9", zone, fmt.Sprintf("10.9.%d.9", z+1)))
	}
	for n := range o.Shards {
		sh := &shard{site: s, name: fmt.Sprint("shard", n), port: 6400 + n}
		for z := range s.coordinators {
			m := s.machines[2*z+n>>z&1]
			if o.small {
				m = s.machines[2*z]
			}
			r := &replica{sh, m, filepath.Join(m.dir, sh.name)}
			sh.replicas, m.replicas = append(sh.replicas, r), append(m.replicas, r)
		}
		s.shards = append(s.shards, sh)
	}
	s.machines = slices.DeleteFunc(s.machines, func(m *machine) bool { return len(m.replicas) == 0 })
	// The program is copied, so that a database's own user can run it.
	s.Program = filepath.Join(s.dir, "tenure")
	return s, inOrder(
		func() error { return os.Chmod(s.dir, 0o755) },
		func() error { return rig.Run(exec.Command("cp", o.Program, s.Program)) },
	)
}

func (s *site) all() []*machine {
	return slices.Concat(s.coordinators, s.machines, []*machine{s.application})
}

// start returns once every shard has a primary and two standbys.
func (s *site) start(ctx context.Context) error {
	if err := s.connect(); err != nil {
		return err
	}
	for _, sh := range s.shards {
		if err := s.engine.create(ctx, sh); err != nil {
			return err
		}
	}
	if err := s.manager.found(ctx); err != nil {
		return err
	}
	if err := s.configureProxy(); err != nil {
		return err
	}
	for _, m := range s.machines {
		if err := m.handOver(); err != nil {
			return err
		}
	}
	return s.mend(ctx)
}

func (s *site) configureProxy() error {
	proxy, err := s.manager.proxy()
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.application.dir, "haproxy.cfg"), []byte(proxy), 0o644)
}

// connect gives each machine its directory, and its network on one bridge.
func (s *site) connect() error {
	script := "mount -t tmpfs none /run; ip link set lo up; ip link add br0 address 02:00:00:00:00:01 type bridge; " +
		"ip addr add " + applicationHost + "/16 dev br0; ip link set br0 up\n"
	for _, m := range s.all() {
		script += m.installation()
	}
	return rig.Run(exec.Command("sh", "-ec", script))
}

// close is given the run's error, and keeps the directory if there is one.
func (s *site) close(err error) error {
	for _, m := range append(s.all(), s.replaced...) {
		m.signal(syscall.SIGKILL)
		m.awaitEnd()
		if s.small { // Its disk ends with us, so only the logs are kept.
			_ = rig.Run(exec.Command("sh", "-c", `for log in "$0"/*.log; do cp "$log" "$0.own.${log##*/}"; done; umount -l "$0"`, m.dir))
		}
		if m != s.application {
			_ = rig.Run(exec.Command("sh", "-c", "ip link del $0; ip netns del $0", m.name)) // It may never have been made.
		}
	}
	_ = rig.Run(exec.Command("ip", "link", "del", "br0"))
	if s.Keep || err != nil {
		fmt.Fprintln(os.Stderr, "the logs are in", s.dir)
		return err
	}
	return os.RemoveAll(s.dir)
}

// mend ends every fault, and starts whatever is not running as a supervisor would, until all is whole again.
func (s *site) mend(ctx context.Context) error {
	for _, m := range s.all() {
		m.signal(syscall.SIGCONT)
		if err := m.reconnect(); err != nil {
			return err
		}
	}
	return eventually(ctx, func() error {
		for _, m := range s.all() {
			if err := m.boot(); err != nil {
				return err
			}
		}
		return s.whole(ctx)
	})
}

// whole fails unless each shard has one primary, which both standbys receive from.
func (s *site) whole(ctx context.Context) error {
	for _, sh := range s.shards {
		primary, err := sh.primary(ctx)
		if err != nil {
			return err
		}
		for _, standby := range primary.others() {
			if role, err := standby.role(ctx); err != nil || role.follows != primary.machine.host {
				return errors.Join(fmt.Errorf("%v does not follow %s", standby, primary.machine.name), err)
			}
		}
	}
	if !s.manager.settled(ctx) {
		return fmt.Errorf("%s has not settled", s.manager.name())
	}
	return nil
}

func (r *replica) role(ctx context.Context) (role, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return r.site.engine.role(ctx, r)
}

// primary goes by the databases' own word.
func (s *shard) primary(ctx context.Context) (*replica, error) {
	primaries := slices.DeleteFunc(slices.Clone(s.replicas), func(r *replica) bool {
		role, err := r.role(ctx)
		return err != nil || !role.primary
	})
	if len(primaries) != 1 {
		return nil, fmt.Errorf("%s has the primaries %v", s.name, primaries)
	}
	return primaries[0], nil
}
