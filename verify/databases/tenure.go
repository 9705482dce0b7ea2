//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"tenure/verify/rig"
)

const healthPort = 8008

// tenure is three servers, and one `tenure hold` on each machine with databases.
type tenure struct {
	*site
	// noQuorum leaves the quorum out, so that a failover can lose confirmed writes.
	noQuorum bool
}

func (t *tenure) name() string { return "Tenure" }

func (t *tenure) server(m *machine) rig.Server {
	return rig.Server{Name: m.name, Host: m.host, Dir: filepath.Join(m.dir, "data")}
}

func (t *tenure) addresses() (addresses []string) {
	for _, m := range t.coordinators {
		addresses = append(addresses, t.server(m).Address())
	}
	return addresses
}

// command is one of the operator's.
func (t *tenure) command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, t.Program, append(args, "--insecure", "--servers", strings.Join(t.addresses(), ","))...)
}

func (t *tenure) ask(ctx context.Context, args ...string) error {
	return rig.Run(t.command(ctx, args...))
}

func (t *tenure) found(ctx context.Context) error {
	for _, m := range t.machines {
		if err := t.listShards(m, m.replicas); err != nil {
			return err
		}
	}
	for _, m := range t.coordinators {
		if err := m.boot(); err != nil {
			return err
		}
	}
	return rig.Run(rig.Init(t.Program, t.addresses(), "--insecure"))
}

// listShards writes a machine's file of shards, in which each names the server that is at its place in a list.
func (t *tenure) listShards(m *machine, servers []*replica) error {
	var lines string
	for i, r := range m.replicas {
		lines += r.name
		if url := t.engine.url(servers[i]); url != "" {
			lines += " database=" + url
		}
		lines += t.quorum(r.shard) + "\n"
	}
	return os.WriteFile(filepath.Join(m.dir, "shards"), []byte(lines), 0o600)
}

func (t *tenure) quorum(s *shard) string {
	if t.noQuorum {
		return ""
	}
	var members []string
	for _, r := range s.replicas {
		members = append(members, r.machine.node)
	}
	return fmt.Sprint(" copies=", copies, " members=", strings.Join(members, ","))
}

func (t *tenure) programs(m *machine) []program {
	if len(m.replicas) == 0 {
		flags := []string{"--insecure", "--zone", m.zone, "--witness-dir", m.memory()}
		if t.small { // Heartbeats would be most of its work.
			flags = append(flags, "--election-timeout", "500ms")
		}
		return []program{{"server", "root", t.server(m).Command(t.Program, flags...).Args}}
	}
	flags := t.engine.holdFlags(m)
	if t.noQuorum {
		flags = append(flags, "--no-quorum")
	}
	if t.Failsafe {
		flags = append(flags, "--peer-listen", m.host)
	}
	return []program{{agent, t.engine.owner(), append([]string{t.Program, "hold", "--insecure", "--servers", strings.Join(t.addresses(), ","),
		"--node", m.node, "--zone", m.zone, "--address", m.host, "--shards-file", "shards", "--state-file", "state.json",
		"--health-listen", fmt.Sprint(m.host, ":", healthPort), "--ttl", t.TTL.String(),
		"--check-time", (t.TTL / 2).String(), "--demote-time", (t.TTL / 5).String(), "--stop-time", (t.TTL / 10).String(),
	}, flags...)}}
}

// shippedProxy returns the defaults of deploy/haproxy.cfg, and the settings with which it checks for a primary. Every manager gets those.
func shippedProxy() (defaults, checks string, err error) {
	text, err := os.ReadFile("deploy/haproxy.cfg")
	found := regexp.MustCompile(`(?s)^(.*?)\nlisten .*?default-server check port \d+ ([^\n]*)`).FindStringSubmatch(string(text))
	if found == nil {
		return "", "", errors.Join(err, errors.New("deploy/haproxy.cfg has no checks"))
	}
	return "global\n\tnbthread 1\n\tmaxconn 2000\n" + found[1] + "\n", found[2], nil
}

func (t *tenure) proxy() (string, error) {
	config, checks, err := shippedProxy()
	if t.small {
		checks += " inter 300ms downinter 300ms"
	}
	for _, s := range t.shards {
		config += fmt.Sprintf("listen %[1]s\n\tbind %[2]s\n\toption httpchk GET /primary/%[1]s\n", s.name, s.proxyAddress())
		for _, r := range s.replicas {
			config += fmt.Sprintf("\tserver %s %s check port %d %s\n", r.machine.name, r.address(), healthPort, checks)
		}
	}
	return config, err
}

// settled asks that each shard has its quorum and its sponsors. `tenure health` will not do, since it remembers for a while that a shard kept changing hands.
func (t *tenure) settled(ctx context.Context) bool {
	return !slices.ContainsFunc(t.shards, func(s *shard) bool {
		printed, _ := t.command(ctx, "lease", "get", s.name, "--json").Output() // It is empty after an error.
		covered := bytes.Contains(printed, []byte(`"sponsors"`)) && !bytes.Contains(printed, []byte(`"why_exposed"`))
		return !t.noQuorum && !bytes.Contains(printed, []byte(`"quorum"`)) || t.Failsafe && !covered
	})
}

// explain prints what the servers say of each shard, which their logs do not have.
func (t *tenure) explain(ctx context.Context) {
	for _, s := range t.shards {
		printed, _ := t.command(ctx, "lease", "get", s.name).CombinedOutput() // It has any error.
		fmt.Fprintf(os.Stderr, "%s\n", printed)
	}
}

func (t *tenure) lead(ctx context.Context, m *machine) error {
	return t.ask(ctx, "cluster", "transfer", m.name)
}

func (t *tenure) move(ctx context.Context, to *replica) error {
	return t.ask(ctx, "lease", "move", to.name, to.machine.node)
}

func (t *tenure) drain(ctx context.Context, m *machine) (undo func() error, err error) {
	return func() error { return t.ask(ctx, "node", "drain", m.name, "--undo") }, t.ask(ctx, "node", "drain", m.name)
}
