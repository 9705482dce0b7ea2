//go:build linux

// Command failover measures for how long a PostgreSQL primary with two standbys commits nothing after a fault,
// under examples/postgres or under Patroni on etcd. It runs as root, from the top of the repository:
//
//	apt-get install postgresql-15 patroni python3-etcd etcd-server
//	go run ./verify/failover
//
// Both systems get three coordinators, three databases with the same settings, synchronous replication and the
// same application. The time is from just before the fault to the first commit of a new or restarted
// primary. The run fails if a committed row is missing at the end, or if the primary changes with no fault.
//
// Its commands patroni-swap, patroni-sick, patroni-move and patroni-restore put Patroni on Tenure, through etcd's API (fleet.go, move.go and restore.go).
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Systems []string      `default:"tenure,patroni" enum:"tenure,patroni" help:"What to measure."`
	Faults  []string      `default:"lost,killed,switchover" enum:"lost,killed,switchover" help:"The node is lost, its postmaster is killed, or it is asked to hand over."`
	Runs    int           `default:"11" help:"How many of each fault."`
	Ballast int           `help:"Megabytes of other rows in the database."`
	TTL     time.Duration `default:"1s" help:"Of Tenure's lease."`
	Patroni patroniTimes  `embed:"" prefix:"patroni-"`
	Keep    bool          `help:"Keep the directories, with their logs."`
}

// A system keeps one of a site's databases primary.
type system interface {
	// found starts the coordinators, and prepares the nodes.
	found(context.Context) error
	// start runs a node, for the first time or after it was lost.
	start(*node) error
	// switchOver returns when the request has been answered.
	switchOver(ctx context.Context, from, to *node) error
	// ready reports whether the system has digested the last fault, and names a standby that it could promote.
	ready(ctx context.Context, primary *node) (successor *node)
}

type commands struct {
	Time        options     `cmd:"" default:"withargs" help:"Time each fault, under examples/postgres and under Patroni on etcd."`
	PatroniSwap patroniSwap `cmd:"" help:"Keep Patroni on Tenure while its leader loses power and all its servers are replaced."`
	PatroniSick patroniSick `cmd:"" help:"Keep Patroni on Tenure, and have it fail over, while the server that it uses is sick."`
	PatroniMove patroniMove `cmd:"" help:"Move a running Patroni cluster from etcd to Tenure, with each fault before each step."`

	PatroniRestore patroniRestore `cmd:"" help:"Show the rows that Patroni loses if Tenure is restored without the manual's steps."`
}

func main() {
	parsed := kong.Parse(&commands{})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed.BindTo(ctx, (*context.Context)(nil))
	parsed.FatalIfErrorf(parsed.Run())
}

func (o *options) Run(ctx context.Context) error {
	rows := "| system | fault | median | best | worst | faults |\n|---|---|---|---|---|---|\n"
	var failed error
	for _, name := range o.Systems {
		for _, fault := range o.Faults {
			gaps, err := o.measure(ctx, name, fault)
			if err != nil {
				failed = errors.Join(failed, fmt.Errorf("%s, %s: %w", name, fault, err))
				continue
			}
			slices.Sort(gaps)
			median := (gaps[(len(gaps)-1)/2] + gaps[len(gaps)/2]) / 2
			rows += fmt.Sprintf("| %s | %s | %.3f s | %.3f s | %.3f s | %d |\n",
				name, fault, median.Seconds(), gaps[0].Seconds(), gaps[len(gaps)-1].Seconds(), len(gaps))
		}
	}
	fmt.Print(rows)
	return failed
}

// measure founds a cluster, and strikes whichever node is its primary, again and again.
func (o options) measure(ctx context.Context, name, fault string) (gaps []time.Duration, err error) {
	s, err := newSite()
	if err != nil {
		return nil, err
	}
	defer func() { s.close(o.Keep || err != nil) }()
	var sys system = &tenure{site: s, ttl: o.TTL}
	if name == "patroni" {
		sys = &patroni{site: s, times: o.Patroni}
	}
	if err := sys.found(ctx); err != nil {
		return nil, err
	}
	for _, n := range s.nodes {
		if err := sys.start(n); err != nil {
			return nil, err
		}
	}
	app, err := startApplication(ctx, s.nodes, o.Ballast)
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
	case "switchover":
		if err := sys.switchOver(ctx, primary, successor); err != nil {
			return 0, err
		}
		resumed, err = app.firstCommit(ctx, began, func(c commit) bool { return c.node == successor })
	}
	return resumed.Sub(began), err
}

// patience bounds every wait.
const patience = 2 * time.Minute

func eventually(ctx context.Context, what string, happened func() bool) error {
	for began := time.Now(); !happened(); time.Sleep(50 * time.Millisecond) {
		if ctx.Err() != nil || time.Since(began) > patience {
			return errors.Join(ctx.Err(), fmt.Errorf("gave up waiting for %s", what))
		}
	}
	return nil
}
