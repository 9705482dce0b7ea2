//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// patroniMove makes one move for each fault and each step before which it can come.
type patroniMove struct {
	Fleet  fleetFlags `embed:""`
	Fault  string     `default:"" enum:",election,primary-dies,primary-sleeps,patroni-hangs,primary-cut-off,standby-then-primary,slow-then-primary" help:"Only this one: ${enum}."`
	Before int        `placeholder:"STEP" help:"Only before this step of the page."`
}

// moveTimes have the least ttl that Patroni 4 takes, since every move waits for leases to end.
var moveTimes = patroniTimes{TTL: 20, LoopWait: 1, RetryTimeout: 8, StartTimeout: 300}

// A moveFault has one part before a step, and may have another before the next.
type moveFault struct {
	name        string
	first, then func(*move, context.Context) error
	harmless    bool // The primary must stay as it is.
	// Outside the pause only Patroni's watchdog saves a cluster from it, move or no move, and these machines have none.
	needsWatchdog bool
	onlyBefore    int // The one step that it bears on, if there is one.
}

var moveFaults = []moveFault{
	{name: "election", first: (*move).restartLeader, harmless: true},
	{name: "primary-dies", first: (*move).killPrimary},
	{name: "primary-sleeps", first: (*move).freezePrimary},
	{name: "patroni-hangs", first: (*move).freezePatroni, needsWatchdog: true},
	{name: "primary-cut-off", first: (*move).cutOffPrimary},
	{name: "standby-then-primary", first: (*move).loseSynchronousStandby, then: (*move).tradePrimaryForStandby},
	{name: "slow-then-primary", first: (*move).slowDown, then: (*move).killPrimary, onlyBefore: stoppingStep},
}

func (o *patroniMove) Run(ctx context.Context) error {
	var moves errgroup.Group
	moves.SetLimit(2 * runtime.NumCPU()) // They mostly wait.
	if o.Before != 0 && (o.Before < firstStep || o.Before > lastStep) {
		return fmt.Errorf("--before must be from %d to %d", firstStep, lastStep)
	}
	for _, fault := range moveFaults {
		for step := firstStep; step <= lastStep; step++ {
			switch {
			case o.Fault != "" && o.Fault != fault.name, o.Before != 0 && o.Before != step:
			case fault.needsWatchdog && (step == firstStep || step == lastStep):
			case fault.onlyBefore != 0 && fault.onlyBefore != step:
			case os.Getenv(isolated) == "":
				moves.Go(func() error { return isolate(ctx, "--fault="+fault.name, fmt.Sprint("--before=", step)) })
			default:
				err := o.Fleet.run(ctx, true, moveTimes, func(ctx context.Context, f *fleet) error { return fault.play(ctx, f, step) })
				if err != nil {
					return fmt.Errorf("%s before step %d: %w", fault.name, step, err)
				}
			}
		}
	}
	return moves.Wait()
}

func (fault moveFault) play(ctx context.Context, f *fleet, before int) error {
	m, began := &move{fleet: f, on: f.nodes}, time.Now()
	if err := eventually(ctx, "a synchronous standby", func() bool { return f.patroni.ready(ctx, f.primary) != nil }); err != nil {
		return err
	}
	parts := map[int]func(*move, context.Context) error{before: fault.first, before + 1: fault.then}
	for i, step := range append(m.steps(), m.aftermath) {
		if strike := parts[firstStep+i]; strike != nil {
			if err := errors.Join(strike(m, ctx), outlastTTL(ctx)); err != nil {
				return err
			}
		}
		if err := step(ctx); err != nil {
			return fmt.Errorf("step %d: %w", firstStep+i, err)
		}
	}
	var reigns []string
	for _, c := range m.app.committed() {
		if fault.harmless && (c.serverStarted.After(began) || c.node != m.app.primary()) {
			return errors.New("the primary was replaced or restarted")
		}
		reigns = slices.Compact(append(reigns, c.node.name))
	}
	if len(reigns) > 2 {
		return fmt.Errorf("two primaries committed: %v", reigns[:3])
	}
	if err := m.app.noRowIsLost(ctx); err != nil {
		return err
	}
	fmt.Printf("%s before step %d: the primaries were %v, and none of %d rows was lost.\n", fault.name, before, reigns, len(m.app.committed()))
	return nil
}

// outlastTTL gives Patroni time to do its worst.
func outlastTTL(ctx context.Context) error {
	return pause(ctx, time.Duration(moveTimes.TTL+5)*time.Second)
}

// aftermath wakes whatever sleeps, switches the machines on as they were left, and repeats the import when it should not be.
func (m *move) aftermath(ctx context.Context) error {
	commits := func() error {
		_, err := m.app.firstCommit(ctx, time.Now(), func(commit) bool { return true })
		return err
	}
	wake := func() (err error) {
		for _, n := range m.nodes {
			if signalAll(n.processes(), syscall.SIGCONT); len(n.processes()) == 0 {
				err = errors.Join(err, m.patroni.launch(n))
			}
		}
		return err
	}
	return inOrder(commits, wake, func() error { return outlastTTL(ctx) }, commits, func() error {
		if err := complete(m.importing(ctx, "--overwrite")); !strings.Contains(fmt.Sprint(err), "a client of Tenure holds") {
			return fmt.Errorf("an import over the live cluster was not refused: %v", err)
		}
		return nil
	})
}

func (m *move) restartLeader(ctx context.Context) error {
	i, err := m.leader(ctx)
	if err != nil {
		return err
	}
	killAllIn(m.serverDir(i))
	return m.startServer(ctx, i, m.host(i)+":17400")
}

func (m *move) slowDown(context.Context) error {
	m.slow = true
	return nil
}

func (m *move) killPrimary(context.Context) error {
	m.app.primary().kill()
	return nil
}

func (m *move) freezePrimary(context.Context) error {
	signalAll(m.app.primary().processes(), syscall.SIGSTOP)
	return nil
}

// freezePatroni leaves the primary committing, with nothing to demote it.
func (m *move) freezePatroni(context.Context) error {
	signalAll(m.app.primary().named("patroni.yml"), syscall.SIGSTOP)
	return nil
}

// cutOffPrimary keeps it from Tenure alone, as a slip in its configuration would.
func (m *move) cutOffPrimary(context.Context) error {
	return complete(exec.Command("nft", fmt.Sprintf("table ip faults { chain out { type filter hook output priority 0; meta skgid %d tcp dport %s drop; }; }",
		m.patroni.group(m.app.primary()), etcdPort)))
}

func (m *move) loseSynchronousStandby(ctx context.Context) error {
	for _, n := range m.others(m.app.primary()) {
		rows, _ := m.app.primary().column(ctx, "select 1 from pg_stat_replication where sync_state = 'sync' and application_name = '"+n.name+"'")
		if len(rows) > 0 {
			m.switchOff(n)
			return nil
		}
	}
	return errors.New("the primary names no synchronous standby")
}

// tradePrimaryForStandby kills the primary, and brings back the lost standby, which the operator takes through the steps so far.
func (m *move) tradePrimaryForStandby(context.Context) error {
	m.app.primary().kill()
	lost, other := m.others(m.app.primary())[0], m.others(m.app.primary())[1]
	if slices.Contains(m.on, lost) {
		lost, other = other, lost
	}
	m.on = append(m.on, lost)
	config, err := os.ReadFile(other.dir + "/patroni.yml")
	if err := errors.Join(err, m.patroni.configure(lost, strings.Contains(string(config), "nofailover: true"))); err != nil || len(other.named("patroni.yml")) == 0 {
		return err
	}
	return m.patroni.launch(lost)
}
