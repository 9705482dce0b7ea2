//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"tenure/verify/rig"
)

// A move is an operator who follows docs/operate/patroni.md. It knows of a fault only what the page's checks show.
type move struct {
	*fleet
	on   []*node // The machines that have not been switched off.
	slow bool    // More than a ttl passes between one machine and the next in step 4.
	// A careless operator tags no standby, and switches no machine off.
	careless bool
}

// An operator gives up on a machine after this long.
const operatorsPatience = 20 * time.Second

// steps are the page's, from the second. The fleet has its certificate.
func (m *move) steps() []func(context.Context) error {
	return []func(context.Context) error{m.pause, m.account, m.stop, m.copyKeys, m.start, m.resume, m.untag}
}

const firstStep, stoppingStep, resumingStep, lastStep = 2, 4, 7, 8

// require switches a machine off unless it is seen to be as the step says.
func (m *move) require(ctx context.Context, n *node, seen func(context.Context) bool) {
	ctx, cancel := context.WithTimeout(ctx, operatorsPatience)
	defer cancel()
	if slices.Contains(m.on, n) && eventually(ctx, "", func() bool { return seen(ctx) }) != nil && !m.careless {
		m.switchOff(n)
	}
}

func (m *move) switchOff(n *node) {
	n.kill()
	m.on = slices.DeleteFunc(slices.Clone(m.on), func(other *node) bool { return other == n })
}

func (m *move) standbys() []*node {
	return slices.DeleteFunc(slices.Clone(m.on), func(n *node) bool { return n == m.primary })
}

type patroniStatus struct {
	Role  string
	Pause bool
	Tags  struct{ NoFailover bool }
}

func (s patroniStatus) primary() bool { return s.Role == "primary" || s.Role == "master" }

// says is zero if Patroni does not answer.
func (n *node) says(ctx context.Context) (s patroniStatus) {
	if text, err := callPatroni(ctx, n, "GET", "/patroni", ""); err != nil || json.Unmarshal(text, &s) != nil {
		return patroniStatus{}
	}
	return s
}

func (m *move) pause(ctx context.Context) error {
	return rig.Run(m.patronictl(ctx, m.on[0], "pause", "--wait"))
}

func (m *move) account(ctx context.Context) error {
	var primaries []*node
	for _, n := range m.on {
		m.require(ctx, n, func(ctx context.Context) bool {
			s := n.says(ctx)
			if s.Pause && s.primary() {
				primaries = append(primaries, n)
			}
			return s.Pause
		})
	}
	if len(primaries) > 1 {
		return errors.New("two nodes say that they are the primary")
	}
	m.primary = append(primaries, nil)[0]
	return nil
}

func (m *move) stop(ctx context.Context) (err error) {
	m.useTenure()
	for _, n := range append([]*node{m.primary}, m.standbys()...) {
		if !slices.Contains(m.on, n) {
			continue
		}
		signalAll(n.named("patroni.yml"), syscall.SIGTERM)
		m.require(ctx, n, func(context.Context) bool { return len(n.named("patroni.yml")) == 0 })
		if m.slow {
			err = errors.Join(err, outlastTTL(ctx))
		}
	}
	for _, n := range m.on {
		err = errors.Join(err, m.patroni.configure(n, n != m.primary && !m.careless))
	}
	return err
}

func (m *move) copyKeys(ctx context.Context) error {
	err := eventually(ctx, "etcd's leases to end", func() bool {
		var tally struct{ Leases int }
		text, err := m.importing(ctx, "--dry-run", "--json").Output()
		return err == nil && json.Unmarshal(text, &tally) == nil && tally.Leases == 0
	})
	if err != nil {
		return err
	}
	return rig.Run(m.importing(ctx))
}

func (m *move) importing(ctx context.Context, flags ...string) *exec.Cmd {
	return m.command(ctx, m.dir, append([]string{m.dir + "/tenure", "etcd", "import", fleetPrefix, "--certs", m.patronisCerts(),
		"--from", "http://" + m.coordinators(12379)[0], "--to", net.JoinHostPort(tenureNames[0], etcdPort)}, flags...))
}

func (m *move) start(ctx context.Context) error {
	for _, n := range append(m.standbys(), m.primary) {
		if !slices.Contains(m.on, n) {
			continue
		}
		if err := m.patroni.launch(n); err != nil {
			return err
		}
		m.require(ctx, n, func(ctx context.Context) bool {
			role := m.roles(ctx, n)[n.name]
			return role != "" && (role == "Leader") == (n == m.primary)
		})
	}
	return m.awaitSynchronousStandby(ctx)
}

func (m *move) awaitSynchronousStandby(ctx context.Context) error {
	return eventually(ctx, "a synchronous standby", func() bool {
		return !slices.Contains(m.on, m.primary) || m.primary.asynchronous || m.patroni.ready(ctx, m.primary) != nil
	})
}

func (m *move) resume(ctx context.Context) error {
	if err := rig.Run(m.patronictl(ctx, m.on[0], "resume", "--wait")); err != nil {
		return err
	}
	m.require(ctx, m.primary, func(ctx context.Context) bool {
		s := m.primary.says(ctx)
		return s.primary() && !s.Pause
	})
	return nil
}

func (m *move) untag(ctx context.Context) (err error) {
	for _, n := range m.standbys() {
		err = errors.Join(err, m.patroni.configure(n, false))
		signalAll(n.named("patroni.yml"), syscall.SIGHUP)
	}
	for _, n := range m.on {
		m.require(ctx, n, func(ctx context.Context) bool {
			s := n.says(ctx)
			return s.Role != "" && !s.Pause && !s.Tags.NoFailover
		})
	}
	return err
}
