package lab

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"tenure/verify/sim"
)

// collectSeldom suits runs that make much garbage and keep almost nothing.
func collectSeldom() {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(max(4, runtime.GOMAXPROCS(0))) * 128 << 20)
}

type simCommand struct {
	Seed      uint64 `default:"1" help:"The first seed."`
	Runs      uint   `default:"1" help:"How many seeds to run, on every core. A single one prints its trace."`
	Step      uint64 `default:"1" help:"How far apart the seeds are. Those that are 20 apart are played in the same variants, and those that are 1000000000 apart with the same knobs too."`
	KeepGoing bool   `help:"Go on after a seed has failed."`
	Verbose   bool   `help:"Put every envelope and every renewal in the trace."`
	Digests   bool   `help:"Print only a hash of each seed's trace, to compare two builds."`
}

func (c *simCommand) Run() error {
	collectSeldom()
	if c.Digests {
		for n, digest := range sim.Digests(c.Seed, c.Step, int(c.Runs)) {
			fmt.Printf("%d %016x\n", c.Seed+c.Step*uint64(n), digest)
		}
		return nil
	}
	failures := c.search()
	for _, f := range failures {
		fmt.Printf("seed %d: %v\n", f.Seed, f.Err)
	}
	if len(failures) == 0 {
		fmt.Println("no promise was broken")
		return nil
	}
	if c.Runs > 1 {
		fmt.Printf("replay the first with: tenure-lab sim --seed %d\n", failures[0].Seed)
	}
	return exitCode(1)
}

func (c *simCommand) search() []sim.Failure {
	if c.Runs == 1 {
		if _, err := sim.Run(c.Seed, os.Stdout, c.Verbose); err != nil {
			return []sim.Failure{{Seed: c.Seed, Err: err}}
		}
		return nil
	}
	tally, failures := sim.Search(c.Seed, c.Step, int(c.Runs), c.KeepGoing)
	tally.Print(os.Stdout)
	return failures
}
