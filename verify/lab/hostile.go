package lab

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"tenure/verify/sim/hostile"
)

type hostileCommand struct {
	Seed    uint64 `default:"1" help:"The first seed."`
	Runs    uint   `default:"1" help:"How many seeds to run, on every core. A single one prints its trace."`
	Verbose bool   `help:"Put every envelope in the trace."`
}

func (c *hostileCommand) Run() error {
	collectSeldom()
	clusters, failed, byKind := 0, 0, map[string][]hostile.Result{}
	tell := func(r hostile.Result) {
		clusters++
		kind := string(r.Kind)
		if r.Slow {
			kind += ", slow"
		}
		byKind[kind] = append(byKind[kind], r)
		if r.Err != nil {
			fmt.Printf("seed %d: %v (%s)\n", r.Seed, r.Err, kind)
			failed++
		}
	}
	if c.Runs == 1 {
		for _, r := range hostile.Run(c.Seed, os.Stdout, c.Verbose) {
			tell(r)
		}
	} else {
		hostile.Search(c.Seed, int(c.Runs), tell)
	}
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		printOutages(kind, byKind[kind])
	}
	fmt.Printf("%d of %d clusters broke a rule\n", failed, clusters)
	if failed > 0 {
		return exitCode(1)
	}
	return nil
}

func printOutages(kind string, results []hostile.Result) {
	var outages []time.Duration
	var terms uint64
	for _, r := range results {
		outages = append(outages, r.Outage)
		terms = max(terms, r.Terms)
	}
	slices.Sort(outages)
	at := func(percent int) float64 { return outages[(len(outages)-1)*percent/100].Seconds() }
	fmt.Printf("%-15s %6d clusters; without a write for %.2f s at the median, %.2f at p99 and %.2f at worst; at most %d terms\n",
		kind, len(results), at(50), at(99), at(100), terms)
}
