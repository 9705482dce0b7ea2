//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// An event befalls one node of a healthy database, and has ended when it returns. One that takes a node out does not
// bring it back until the other two have committed without it.
type event struct {
	befall       func(*world, context.Context, *node) error
	ofThePrimary bool
}

var events = map[string]event{
	"machine lost":       {befall: (*world).loseMachine},
	"machine paused":     {befall: (*world).pauseMachine},
	"disk lost":          {befall: (*world).loseDisk},
	"old copy put back":  {befall: (*world).putBackOldCopy},
	"postmaster killed":  {befall: (*world).killPostmaster},
	"postgres frozen":    {befall: (*world).freezePostgres},
	"run killed":         {befall: killer(" run ")},
	"hold killed":        {befall: killer("tenure hold ")},
	"cut off":            {befall: (*world).cutOff},
	"cut from its peers": {befall: (*world).cutFromPeers},
	"unit restarted":     {befall: (*world).restartUnit},
	"switchover":         {(*world).handOver, true},
	"settings changed":   {(*world).changeSettings, true},
	"lost with readers":  {(*world).loseWithReaders, true},
}

// doWithout waits until another node has committed, and then for a little longer.
func (w *world) doWithout(ctx context.Context, n *node) error {
	_, err := w.app.firstCommit(ctx, time.Now().Add(100*time.Millisecond), func(c commit) bool { return c.node != n })
	time.Sleep(w.upTo(4 * time.Second))
	return err
}

// whileLost freezes a machine, so that it closes no connection. It returns with nothing running.
func (w *world) whileLost(ctx context.Context, n *node, script string) error {
	signalAll(n.processes(), syscall.SIGSTOP)
	err := w.doWithout(ctx, n)
	n.kill()
	return errors.Join(err, w.run(ctx, "sh", "-ec", `cd "$0"; `+script, n.dir), w.start(n))
}

func (w *world) loseMachine(ctx context.Context, n *node) error { return w.whileLost(ctx, n, "true") }

func (w *world) loseDisk(ctx context.Context, n *node) error {
	return w.whileLost(ctx, n, "find . -mindepth 1 -delete")
}

func (w *world) putBackOldCopy(ctx context.Context, n *node) error {
	return inOrder(
		func() error { return w.whileLost(ctx, n, "rm -rf spare kept-*; cp -a . ../old") },
		func() error { _, err := w.awaitHealth(ctx); return err },
		func() error { return w.whileLost(ctx, n, "find . -mindepth 1 -delete; mv ../old/* .; rmdir ../old") },
	)
}

// pauseMachine does so for less than the ttl, or for more.
func (w *world) pauseMachine(_ context.Context, n *node) error {
	signalAll(n.processes(), syscall.SIGSTOP)
	time.Sleep(w.upTo(3 * w.ttl))
	signalAll(n.processes(), syscall.SIGCONT)
	return nil
}

func (w *world) killPostmaster(_ context.Context, n *node) error {
	pid, err := n.postmaster()
	if err == nil {
		signalAll([]int{pid}, syscall.SIGKILL)
	}
	return err
}

func (w *world) freezePostgres(ctx context.Context, n *node) error {
	signalAll(processesIn(n.dir+"/data"), syscall.SIGSTOP)
	defer func() { signalAll(processesIn(n.dir+"/data"), syscall.SIGCONT) }()
	return w.doWithout(ctx, n)
}

// named is a node's processes that have something in their command line.
func (n *node) named(part string) []int {
	return slices.DeleteFunc(n.processes(), func(pid int) bool {
		command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // It may have ended.
		return !strings.Contains(strings.ReplaceAll(string(command), "\x00", " "), part)
	})
}

func killer(part string) func(*world, context.Context, *node) error {
	return func(w *world, ctx context.Context, n *node) error {
		signalAll(n.named(part), syscall.SIGKILL)
		return w.restartWhenEnded(ctx, n)
	}
}

func (w *world) restartUnit(ctx context.Context, n *node) error {
	signalAll(n.named(" run "), syscall.SIGTERM)
	return w.restartWhenEnded(ctx, n)
}

// restartWhenEnded does as deploy/postgres/tenure-postgres.service has systemd do.
func (w *world) restartWhenEnded(ctx context.Context, n *node) error {
	err := eventually(ctx, n.name+" to end", func() bool { return len(n.named(" run ")) == 0 })
	n.kill()
	return errors.Join(err, w.start(n))
}

func (w *world) cutOff(ctx context.Context, n *node) error {
	// Every connection is from 127.0.0.1, so a node's own packets are known by its group.
	return w.whileDropping(ctx, n, fmt.Sprintf("meta skgid %[1]d ip daddr != { %[2]s, 127.0.0.1 } drop; meta skgid != %[1]d ip daddr %[2]s drop",
		n.group, n.host))
}

// cutFromPeers leaves the node in touch with Tenure and with HAProxy.
func (w *world) cutFromPeers(ctx context.Context, n *node) error {
	peers := n.others()
	return w.whileDropping(ctx, n, fmt.Sprintf("meta skgid %d ip daddr { %s, %s } drop; meta skgid { %d, %d } ip daddr %s drop",
		n.group, peers[0].host, peers[1].host, peers[0].group, peers[1].group, n.host))
}

func (w *world) whileDropping(ctx context.Context, n *node, rules string) error {
	if err := complete(exec.Command("nft", "table ip cut { chain out { type filter hook output priority 0; "+rules+"; }; }")); err != nil {
		return err
	}
	err := w.doWithout(ctx, n)
	return errors.Join(err, complete(exec.Command("nft", "delete table ip cut")))
}

func (w *world) handOver(ctx context.Context, primary *node) error {
	return w.switchOver(ctx, primary, primary.others()[w.random.IntN(2)])
}

// changeSettings moves two of the limits that a standby must share with its primary, each up or down, and restarts the
// nodes in any order. Every node must end up with the new values.
func (w *world) changeSettings(ctx context.Context, _ *node) error {
	connections, locks := 40+w.random.Int64N(100), 32+w.random.Int64N(100)
	settings := fmt.Sprintf("max_connections = %d\nmax_locks_per_transaction = %d", connections, locks)
	for _, n := range w.database.nodes {
		if err := w.run(ctx, "sh", "-c", `echo "$1" >>"$0"/data/postgresql.conf`, n.dir, settings); err != nil {
			return err
		}
	}
	for _, i := range w.random.Perm(3) {
		if err := w.restartUnit(ctx, w.database.nodes[i]); err != nil {
			return err
		}
		if _, err := w.awaitHealth(ctx); err != nil {
			return err
		}
	}
	return eventually(ctx, "every node to have the new settings", func() bool {
		_, reports := w.healthy(ctx, w.database)
		return reports != nil && !slices.ContainsFunc(w.database.nodes, func(n *node) bool {
			values, _ := n.column(ctx, "select setting::int from pg_settings where name in ('max_connections', 'max_locks_per_transaction') order by name")
			return !slices.Equal(values, []int64{connections, locks}) || len(reports[slices.Index(w.database.nodes, n)].PendingRestart) > 0
		})
	})
}

// loseWithReaders has replay paused on one standby, and held up on the other by a reader of rows that are being vacuumed.
func (w *world) loseWithReaders(ctx context.Context, primary *node) error {
	standbys := primary.others()
	reading, stop := context.WithCancel(ctx)
	defer stop()
	go standbys[0].execute(reading, "select count(*), pg_sleep(600) from pgbench_branches")
	if err := standbys[1].execute(ctx, "select pg_wal_replay_pause()"); err != nil {
		return err
	}
	time.Sleep(3 * time.Second)
	return w.loseMachine(ctx, primary)
}
