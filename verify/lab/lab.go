// Package lab is the tenure-lab program. It puts a workload's fleet, faults and judge together.
//
//	workload   reads the file                      system     what a system under test must do
//	plan       every choice, from the seed         driver     that, for Tenure
//	fleet      the nodes and their load            watch      statuses and probes
//	cluster    the servers and their faults        conductor  the timeline
//	campaign   random workloads                    diary      what befell servers elsewhere
//
// process, network, disk, discovery and clock are what those need of the machine. All of them write to
// the record (package history), and the verdict is reached from the record alone (package judge).
//
// The program runs itself again as each server, as each worker of the fleet, and to enter a private
// network.
package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"tenure/verify/lab/fleet"
	"tenure/verify/lab/system"
)

type commands struct {
	Run      runCommand      `cmd:"" help:"Run a workload on this machine, and judge it."`
	Host     hostCommand     `cmd:"" help:"Run one of a workload's servers on this machine, and play its part of the timeline."`
	Fleet    fleetCommand    `cmd:"" help:"Run one machine's share of a workload's nodes against servers elsewhere."`
	Check    checkCommand    `cmd:"" help:"Merge records and judge them."`
	Sim      simCommand      `cmd:"" help:"Run replicas and clients in a simulated world, under seeded faults."`
	Squeeze  squeezeCommand  `cmd:"" help:"Run a fleet against simulated servers that are short of CPU for a while."`
	Hostile  hostileCommand  `cmd:"" help:"Run simulated clusters in which a minority is ill for good, and require the rest to serve."`
	Soak     soakCommand     `cmd:"" help:"Print a long workload, with reshapes, faults, routers, and nodes and shards that come and go."`
	Campaign campaignCommand `cmd:"" help:"Run random timelines of faults and reshapes."`
}

// A program is what every command is given.
type program struct {
	driver system.Driver
	args   []string
}

// An exitCode is the error of a command that has said all there is to say.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprint("exit code ", int(c)) }

var errInterrupted = errors.New("interrupted")

// noVerdict is the exit code of a void run, and of one that could not be made.
const noVerdict = 2

// Main runs the program for one kind of system, with the arguments after its name, and returns its exit
// code.
func Main(args []string, driver system.Driver) int {
	if len(args) == 0 {
		args = []string{"--help"}
	}
	// Run again through /proc/self/exe, the program would show as "exe" in top.
	_ = os.WriteFile("/proc/self/comm", []byte("lab-"+args[0]), 0)
	var err error
	switch args[0] {
	case "serve":
		return driver.Serve(args)
	case fleet.WorkerCommand:
		err = fleet.Work(driver.Open)
	default:
		err = (&program{driver, args}).run()
	}
	if code, ok := errors.AsType[exitCode](err); ok || err == nil {
		return int(code)
	}
	fmt.Fprintln(os.Stderr, "tenure-lab:", err)
	return noVerdict
}

func (p *program) run() error {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Or `tenure-lab run | head` would die without clearing up.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	parser := kong.Must(new(commands),
		kong.Name("tenure-lab"),
		kong.Description("Puts a coordinator under a fleet's load and real faults, and judges every answer."),
		kong.DefaultEnvars("TENURE_LAB"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{"system": p.driver.Name},
		kong.BindFor(ctx),
	)
	command, err := parser.Parse(p.args)
	if err != nil {
		return fmt.Errorf("%w; see --help", err)
	}
	return command.Run(p)
}
