//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/verify/rig"
)

// patroniMove makes one move for each kind of replication, each fault and each step before which it can come.
type patroniMove struct {
	Fleet       fleetFlags `embed:""`
	Replication string     `default:"" enum:",synchronous,asynchronous" help:"Only this kind: ${enum}."`
	Fault       string     `default:"" enum:",control,election,primary-dies,primary-sleeps,patroni-hangs,primary-cut-off,cut-off-and-election,standby-then-primary,slow-then-primary" help:"Only this one: ${enum}."`
	Before      int        `placeholder:"STEP" help:"Only before this step of the page."`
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
	onlyBefore    int  // The one step that it bears on, if there is one.
	synchronous   bool // It bears only on a cluster with a synchronous standby.
	// A control leaves out the page's safeguards. It must end with two primaries, or else no run could show them.
	control bool
}

var moveFaults = []moveFault{
	{name: "control", first: (*move).freezePatroni, onlyBefore: resumingStep, control: true},
	{name: "election", first: (*move).restartLeader, harmless: true},
	{name: "primary-dies", first: (*move).killPrimary},
	{name: "primary-sleeps", first: (*move).freezePrimary},
	{name: "patroni-hangs", first: (*move).freezePatroni, needsWatchdog: true},
	{name: "primary-cut-off", first: (*move).cutOffPrimary},
	{name: "cut-off-and-election", first: (*move).cutOffAndElect},
	{name: "standby-then-primary", first: (*move).loseSynchronousStandby, then: (*move).tradePrimaryForStandby, synchronous: true},
	{name: "slow-then-primary", first: (*move).slowDown, then: (*move).killPrimary, onlyBefore: stoppingStep, synchronous: true},
}

func (o *patroniMove) Run(ctx context.Context) error {
	var moves errgroup.Group
	moves.SetLimit(2 * runtime.NumCPU()) // They mostly wait.
	if o.Before != 0 && (o.Before < firstStep || o.Before > lastStep) {
		return fmt.Errorf("--before must be from %d to %d", firstStep, lastStep)
	}
	chosen := o.cases()
	if len(chosen) == 0 {
		return errors.New("no move has that fault before that step, with that kind of replication")
	}
	if os.Getenv(isolated) != "" {
		return chosen[0].run(ctx, o.Fleet)
	}
	for _, c := range chosen {
		moves.Go(func() error {
			return isolate(ctx, "--replication="+c.replication, "--fault="+c.name, fmt.Sprint("--before=", c.before))
		})
	}
	return moves.Wait()
}

// A moveCase is one move.
type moveCase struct {
	moveFault
	before      int
	replication string
}

func (c moveCase) String() string {
	return fmt.Sprintf("%s, %s before step %d", c.replication, c.name, c.before)
}

func (o *patroniMove) cases() (chosen []moveCase) {
	for _, fault := range moveFaults {
		for step := firstStep; step <= lastStep; step++ {
			for _, replication := range []string{"synchronous", "asynchronous"} {
				switch {
				case o.Fault != "" && o.Fault != fault.name, o.Before != 0 && o.Before != step, o.Replication != "" && o.Replication != replication:
				case fault.needsWatchdog && (step == firstStep || step == lastStep):
				case fault.onlyBefore != 0 && fault.onlyBefore != step:
				case fault.synchronous && replication != "synchronous":
				default:
					chosen = append(chosen, moveCase{fault, step, replication})
				}
			}
		}
	}
	return chosen
}

func (c moveCase) run(ctx context.Context, flags fleetFlags) error {
	flags.asynchronous = c.replication == "asynchronous"
	err := flags.run(ctx, true, moveTimes, func(ctx context.Context, f *fleet) error {
		err := withOnePrimary(ctx, f.nodes, func(ctx context.Context) error { return c.play(ctx, f) })
		switch {
		case !c.control:
			return err
		case errors.Is(err, errTwoPrimaries):
			fmt.Printf("%v: %v, as they must be without the page's safeguards.\n", c, err)
			return nil
		}
		return errors.Join(errors.New("two primaries were expected, and not seen"), err)
	})
	if err != nil {
		return fmt.Errorf("%v: %w", c, err)
	}
	return nil
}

func (c moveCase) play(ctx context.Context, f *fleet) error {
	m, began := &move{fleet: f, on: f.nodes, careless: c.control}, time.Now()
	if err := m.awaitSynchronousStandby(ctx); err != nil {
		return err
	}
	parts := map[int]func(*move, context.Context) error{c.before: c.first, c.before + 1: c.then}
	for i, step := range append(m.steps(), m.aftermath) {
		if strike := parts[firstStep+i]; strike != nil {
			struck := time.Now()
			if err := errors.Join(strike(m, ctx), pause(ctx, time.Until(struck.Add(overATTL)))); err != nil {
				return err
			}
		}
		if err := step(ctx); err != nil {
			return fmt.Errorf("step %d: %w", firstStep+i, err)
		}
	}
	var reigns []string
	for _, row := range m.app.committed() {
		if c.harmless && (row.serverStarted.After(began) || row.node != m.app.primary()) {
			return errors.New("the primary was replaced or restarted")
		}
		reigns = slices.Compact(append(reigns, row.node.name))
	}
	if len(reigns) > 2 {
		return fmt.Errorf("two primaries committed: %v", reigns[:3])
	}
	if err := m.app.noRowIsLost(ctx); err != nil {
		return err
	}
	fmt.Printf("%v: the primaries were %v, one at a time. Of %d rows, none that had to be kept was lost.\n", c, reigns, len(m.app.committed()))
	return nil
}

// overATTL gives Patroni time to do its worst.
var overATTL = time.Duration(moveTimes.TTL+5) * time.Second

func outlastTTL(ctx context.Context) error { return pause(ctx, overATTL) }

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
		if err := rig.Run(m.importing(ctx, "--overwrite")); !strings.Contains(fmt.Sprint(err), "a client of Tenure holds") {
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
	return m.startServer(ctx, i)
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
	return rig.DropSent(fmt.Sprintf("meta skgid %d tcp dport %s", m.patroni.group(m.app.primary()), etcdPort))
}

// cutOffAndElect restarts Tenure's leader when the primary's lease has nearly run out. The next leader counts that lease afresh,
// so the primary is still listed at the next step, over a ttl after it was last heard.
func (m *move) cutOffAndElect(ctx context.Context) error {
	return inOrder(
		func() error { return m.cutOffPrimary(ctx) },
		func() error { return pause(ctx, time.Duration(moveTimes.TTL-5)*time.Second) },
		func() error { return m.restartLeader(ctx) },
	)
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
