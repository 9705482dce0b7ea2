package lab

import (
	"fmt"
	"io"
	"os"
	"runtime/debug"

	"tenure/verify/sim/squeeze"
)

type squeezeCommand struct {
	Seed  uint64 `default:"1" help:"The first seed."`
	Runs  uint   `default:"1" help:"How many seeds to run, on every core. A single one prints what happened in each second."`
	Nodes int    `default:"100" help:"How many nodes stand for a fleet of 4,000. More are slower, and closer to life."`
	// Reached gains a search that passes the seeds which lose leases with the CPU for 6 to 19 heartbeats, once 14 of 200. It is off because
	// that hides a bug. Turn it on only to look for other failures among those seeds. See journal/proof/squeezes.md and
	// journal/bugs/loosened-tests.md.
	Reached   bool   `help:"Require that leases are kept only with the CPU for 20 heartbeats in a ttl, which has been reached, and not for 6, which is the aim."`
	KeepGoing bool   `help:"Go on after a seed has failed."`
	Verbose   bool   `help:"With a single seed, print also what each server and node does."`
	Follow    string `placeholder:"NODE" help:"With --verbose, print also every message of one node, such as n7."`
}

func (c *squeezeCommand) Run() error {
	if c.Nodes < 1 || squeeze.FleetNodes%c.Nodes != 0 {
		return fmt.Errorf("--nodes must divide %d", squeeze.FleetNodes)
	}
	debug.SetGCPercent(400)
	results := c.search()
	failed, byRule := 0, map[string]int{}
	for _, r := range results {
		for _, v := range r.Broken {
			fmt.Printf("seed %d: %v\n", r.Seed, v)
			byRule[v.Promise]++
		}
		if len(r.Broken) > 0 {
			fmt.Printf("    with %v\n", r.Plan)
			failed++
		}
	}
	for _, rule := range squeeze.Rules {
		fmt.Printf("%5d broke %q\n", byRule[rule], rule)
	}
	fmt.Printf("%d of %d squeezes broke a rule\n", failed, len(results))
	if failed > 0 {
		return exitCode(1)
	}
	return nil
}

func (c *squeezeCommand) search() []*squeeze.Result {
	terms := squeeze.Aim
	if c.Reached {
		terms = squeeze.Reached
	}
	terms.Nodes = c.Nodes
	if c.Runs != 1 {
		return squeeze.Search(c.Seed, int(c.Runs), terms, c.KeepGoing)
	}
	var trace io.Writer
	if c.Verbose {
		trace = os.Stdout
	}
	result := squeeze.Run(squeeze.Draw(c.Seed, terms), trace, c.Follow)
	result.Print(os.Stdout)
	return []*squeeze.Result{result}
}
