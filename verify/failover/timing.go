//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

// timing measures for how long an application commits nothing after a fault. Both systems get three coordinators,
// three databases with the same settings, synchronous replication, and the same HAProxy and application. The time is
// from just before the fault to the first commit of a new or restarted primary. A run fails if the primary changes with no fault.
type timing struct {
	Systems []string      `default:"tenure,patroni" enum:"tenure,patroni" help:"What to measure."`
	Faults  []string      `default:"lost,killed,switchover" enum:"lost,killed,switchover,frozen" help:"The node is lost, its postmaster is killed, it is asked to hand over, or its PostgreSQL is frozen."`
	Runs    int           `default:"11" help:"How many of each fault."`
	Ballast int           `help:"Megabytes of other rows in the database."`
	TTL     time.Duration `default:"1s" help:"Of Tenure's lease."`
	Patroni patroniTimes  `embed:"" prefix:"patroni-"`
	Keep    bool          `help:"Keep the directories, with their logs."`
}

// A system keeps one of a database's nodes primary.
type system interface {
	// found starts the coordinators, and prepares the nodes.
	found(context.Context, *database) error
	// start runs a node, for the first time or after it was lost.
	start(*node) error
	// switchOver returns when the request has been answered.
	switchOver(ctx context.Context, from, to *node) error
	// ready reports whether the system has digested the last fault, and names a standby that it could promote.
	ready(ctx context.Context, primary *node) (successor *node)
}

func (o *timing) Run(ctx context.Context) (failed error) {
	rows := "| system | fault | median | best | worst | faults |\n|---|---|---|---|---|---|\n"
	for _, name := range o.Systems {
		for _, fault := range o.Faults {
			gaps, err := o.measure(ctx, name, fault)
			if err != nil {
				failed = errors.Join(failed, fmt.Errorf("%s, %s: %w", name, fault, err))
				continue
			}
			rows += fmt.Sprintf("| %s | %s | %.3f s | %.3f s | %.3f s | %d |\n",
				name, fault, median(gaps).Seconds(), slices.Min(gaps).Seconds(), slices.Max(gaps).Seconds(), len(gaps))
		}
	}
	fmt.Print(rows)
	return failed
}

func median(gaps []time.Duration) time.Duration {
	slices.Sort(gaps)
	return (gaps[(len(gaps)-1)/2] + gaps[len(gaps)/2]) / 2
}

// measure founds a cluster, and strikes whichever node is its primary, again and again.
func (o *timing) measure(ctx context.Context, name, fault string) (gaps []time.Duration, err error) {
	s, err := newSite()
	if err != nil {
		return nil, err
	}
	defer func() { s.close(o.Keep || err != nil) }()
	d, err := s.newDatabase("pg")
	if err != nil {
		return nil, err
	}
	var sys system = &tenure{site: s, ttl: o.TTL}
	if name == "patroni" {
		sys = &patroni{site: s, times: o.Patroni}
	}
	if err := sys.found(ctx, d); err != nil {
		return nil, err
	}
	app, err := d.serve(ctx, sys, o.Ballast)
	if err != nil {
		return nil, err
	}
	defer app.stop()

	for range o.Runs {
		gap, err := strike(ctx, sys, app, fault)
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(os.Stderr, "%s, %s: %v\n", name, fault, gap.Round(time.Millisecond))
		gaps = append(gaps, gap)
	}
	return gaps, app.noRowIsLost(ctx)
}

// strike waits for a whole cluster, causes one fault, and mends it once commits have resumed.
func strike(ctx context.Context, sys system, app *application, fault string) (time.Duration, error) {
	primary := app.primary()
	var successor *node
	err := eventually(ctx, "two standbys", func() bool {
		if primary.hasTwoStandbys(ctx) {
			successor = sys.ready(ctx, primary)
		}
		return successor != nil
	})
	if err != nil {
		return 0, err
	}
	time.Sleep(time.Second + rand.N(time.Second)) // So that faults fall at every phase of the systems' timers.
	if now := app.primary(); now != primary {
		return 0, fmt.Errorf("%s took over from %s with no fault", now.name, primary.name)
	}

	victims := primary.processes()
	postmaster, err := primary.postmaster()
	if err != nil {
		return 0, err
	}
	began := time.Now()
	var resumed time.Time
	switch fault {
	case "lost":
		// A machine that loses power closes no connection, and leaves no process to say that it has died.
		signalAll(victims, syscall.SIGSTOP)
		resumed, err = app.firstCommit(ctx, began, func(c commit) bool { return c.node != primary })
		primary.kill()
		err = errors.Join(err, sys.start(primary))
	case "killed":
		signalAll([]int{postmaster}, syscall.SIGKILL)
		// Its backends may go on for a moment, and the system may choose to restart it where it is.
		resumed, err = app.firstCommit(ctx, began, func(c commit) bool { return c.node != primary || c.serverStarted.After(began) })
	case "frozen":
		signalAll(processesIn(primary.dir+"/data"), syscall.SIGSTOP)
		resumed, err = app.firstCommit(ctx, began, func(c commit) bool { return c.node != primary })
		signalAll(primary.processes(), syscall.SIGCONT)
	case "switchover":
		if err := sys.switchOver(ctx, primary, successor); err != nil {
			return 0, err
		}
		resumed, err = app.firstCommit(ctx, began, func(c commit) bool { return c.node == successor })
	}
	return resumed.Sub(began), err
}
