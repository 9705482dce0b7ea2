//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// tendEvery is how often a node looks at its server when the lease has not changed. No failover waits for it.
const tendEvery = 500 * time.Millisecond

type runCommand struct {
	Tenure      tenureFlags   `embed:""`
	TTL         time.Duration `env:"TENURE_TTL" default:"2s" help:"How long commits stop if the primary's machine dies."`
	PromoteTime time.Duration `env:"PROMOTE_TIME" default:"1m" help:"The longest that a standby takes to replay what it has received."`

	tenureProgram string
}

// leastTTL leaves each hook a fifth of it in which to start, and to stop the server.
const leastTTL = time.Second

// prepare finds the mistakes in the flags before anything has been changed.
func (c *runCommand) prepare(ctx context.Context, n *node) (err error) {
	if c.TTL < leastTTL || c.TTL > time.Minute {
		return fmt.Errorf("--ttl must be from %v to 60s", leastTTL)
	}
	self, _ := os.Executable() // Then it is looked for in $PATH alone.
	if c.tenureProgram, err = exec.LookPath(filepath.Join(filepath.Dir(self), "tenure")); err != nil {
		if c.tenureProgram, err = exec.LookPath("tenure"); err != nil {
			return fmt.Errorf("put the tenure program beside this one: %w", err)
		}
	}
	if _, err := n.members(); err != nil {
		return err
	}
	return n.checkOurs(ctx)
}

// run ends when hold has, which gives up the lease first.
func (c *runCommand) run(ctx context.Context, n *node) error {
	leave, err := occupy(ctx)
	if err != nil {
		return err
	}
	defer leave()
	if err := c.prepare(ctx, n); err != nil {
		return err
	}
	stopHTTP, err := (&reporter{node: n, shard: c.Tenure.Shard, local: session{address: n.Address}}).serveHTTP()
	if err != nil {
		return err
	}
	defer stopHTTP()
	for err = errReplaced; errors.Is(err, errReplaced); {
		if err = c.serve(ctx, n); errors.Is(err, errReplaced) {
			err = cmp.Or(c.Tenure.forgetIfLost(ctx, n), err)
		}
	}
	if ctx.Err() != nil {
		err = nil // If hold could not release the lease, it has said so, and that runs out.
	}
	return errors.Join(err, n.halt(context.Background(), fast))
}

// serve is the node's life under one charter.
func (c *runCommand) serve(ctx context.Context, n *node) error {
	// Until it has been admitted, the node hears of no holder and has no hold. So nothing else would end a primary that was left.
	if err := n.silence(ctx, killed, mayLead); err != nil {
		return err
	}
	a, err := n.apply(c.Tenure.Shard)
	if err != nil {
		return err
	}
	if n.tenure, err = c.Tenure.dial(n, watchStateFile); err != nil {
		return err
	}
	defer n.tenure.close()

	var helpers sync.WaitGroup
	defer helpers.Wait()
	tending, stopTending := context.WithCancel(context.Background()) // It outlasts hold, so as to follow a successor.
	defer stopTending()
	serving, end := context.WithCancelCause(ctx)
	defer end(nil)
	holders := make(chan primary)
	helpers.Go(func() { n.tend(tending, holders, c.TTL) })
	var admitted atomic.Bool
	helpers.Go(func() { end(c.awaitAdoption(serving, n, &admitted)) })
	ours, err := n.seekAdmission(serving, a)
	if err == nil {
		admitted.Store(true)
		n.tenure.base = ours.Base
		helpers.Go(func() { n.tenure.watch(tending, holders) })
		err = c.hold(serving, n)
	}
	if cause := context.Cause(serving); errors.Is(cause, errReplaced) {
		return cause
	}
	return err
}

// awaitAdoption returns errReplaced when another node has been adopted, here or in a Tenure that has taken the place of ours.
func (c *runCommand) awaitAdoption(ctx context.Context, n *node, admitted *atomic.Bool) error {
	for pause(ctx, adoptionEvery) {
		applying := !admitted.Load()
		var ours charter
		if err := load(charterFile, &ours); err != nil {
			return err
		}
		replaced, answered := n.tenure.hasReplaced(ctx, ours)
		if answered && applying {
			continue // Admission is dealing with it, and on a slow disk would never finish if we began it again.
		}
		if !answered {
			if fresh, err := c.Tenure.dial(n, ""); err == nil {
				replaced, _ = fresh.hasReplaced(ctx, ours)
				fresh.close()
			}
		}
		if replaced {
			slog.Warn("starting afresh", "because", errReplaced)
			return errReplaced
		}
	}
	return ctx.Err()
}

func (c *runCommand) hold(ctx context.Context, n *node) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	// A fifth of the ttl for a clean shutdown and a fifth for a kill leave the rest for renewing.
	hookTime := (c.TTL / 5).String()
	args := []string{"hold", c.Tenure.Shard, "--node", n.Name, "--address", n.Address, "--ttl", c.TTL.String(),
		"--servers", strings.Join(c.Tenure.Servers, ","), "--discovery", c.Tenure.Discovery, "--certs", c.Tenure.Certs,
		"--cluster-id", c.Tenure.ClusterID, "--state-file", holdStateFile,
		"--promote-time", c.PromoteTime.String(), "--demote-time", hookTime, "--stop-time", hookTime, "--stop-is-final"}
	for _, hook := range []string{"position", "promote", "monitor", "demote", "stop"} {
		args = append(args, "--"+hook, `exec "$TENURE_POSTGRES" `+hook)
	}
	cmd := exec.CommandContext(ctx, c.tenureProgram, args...)
	cmd.Args[0] = "tenure" // As its own children are named.
	cmd.Env = append(os.Environ(), "TENURE_POSTGRES="+self, "TENURE_TTL="+c.TTL.String(), "LISTEN="+n.Listen,
		"NODE="+n.Name, "NODE_DIR="+n.Dir, "ADDRESS="+n.Address, "PEERS="+strings.Join(n.Peers, ","), "PGBIN="+n.Bin)
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} // A node that cannot seal should not stand.
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd.Run()
}

// tend keeps the node in step with the lease. Whatever it is doing for one holder is dropped for the next.
func (n *node) tend(ctx context.Context, holders <-chan primary, ttl time.Duration) {
	var holder primary
	for ctx.Err() == nil {
		reign, end := context.WithCancel(ctx)
		var tending sync.WaitGroup
		tending.Go(func() { n.tendUnder(reign, holder, ttl) })
		next := holder
		for next == holder && ctx.Err() == nil {
			select {
			case next = <-holders:
			case <-ctx.Done():
			}
		}
		end()
		tending.Wait()
		holder = next
	}
}

func (n *node) tendUnder(ctx context.Context, holder primary, ttl time.Duration) {
	n.vitals.setHolder(holder)
	var leading sync.WaitGroup
	defer leading.Wait()
	if holder.address == n.Address {
		leading.Go(func() { n.lead(ctx, holder, ttl) })
	}
	for range ticks(ctx, tendEvery) {
		n.vitals.complain(ctx, n.step(ctx, holder))
	}
}

func (n *node) step(ctx context.Context, holder primary) error {
	if holder.name != "" && holder.address != n.Address {
		return exclusively(ctx, func() error { return n.follow(ctx, holder) })
	}
	if n.running() {
		return n.checkpointReign(ctx)
	}
	return exclusively(ctx, func() error {
		if err := noticeCopy(); err != nil {
			return err
		}
		if _, err := knownHistory(); err != nil {
			return fmt.Errorf("waiting for a primary, or for tenure-postgres adopt: %w", err)
		}
		return n.start(ctx, sealed)
	})
}

// checkpointReign finishes a new primary's first checkpoint, which PostgreSQL would spread over minutes. Until then
// it could not be rewound.
func (n *node) checkpointReign(ctx context.Context) error {
	local := session{address: n.Address}
	defer local.close()
	const due = `select from pg_control_checkpoint() where not pg_is_in_recovery()
		and lpad(upper(to_hex(timeline_id)), 8, '0') <> left(pg_walfile_name(pg_current_wal_lsn()), 8)`
	if !mayLead() || local.ask(ctx, due) != nil {
		return nil
	}
	_, err := local.checkpoint(ctx)
	return err
}
