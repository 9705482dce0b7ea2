// Bench repeats the measurements in docs/evidence/performance.md. Run it as root, from the top of the repository:
//
//	make bench ROW="leader steady"
//
// A row is a set of entrants, each a workload and the lab's flags (rows.go). They take turns, with a
// fresh seed for each turn. Reports gather under --out, and the summary covers all that are there, so
// --runs 0 only prints it again. With --campaign it summarizes the reports that `tenure-lab campaign --storms`
// has left.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// grace is how long a lab that has run out of time gets to end its processes and remove its data.
const grace = 10 * time.Second

var (
	runs = flag.Int("runs", 3, "of each entrant")
	out  = flag.String("out", "lab-runs/bench", "where the reports gather")
	only = flag.String("only", "", "run only the entrants whose names begin with this")
	lab  = flag.String("lab", "bin/tenure-lab", "the lab's program; another commit's measures that commit")

	campaign = flag.String("campaign", "", "run nothing, but plot the recoveries of the storms and squeezes in this directory")

	// The load is open-loop, so a fleet that cannot keep up fills memory with its record for as long as it is let.
	timeout = flag.Duration("timeout", 12*time.Minute, "for one run, with its loading and judging")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if *campaign != "" {
		if err := summarizeCampaign(*campaign); err != nil {
			log.Fatal(err)
		}
		return
	}
	chosen, names := rows, flag.Args()
	if len(names) > 0 {
		chosen = slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return !slices.Contains(names, r.name) })
	}
	if len(chosen) < len(names) {
		log.Fatalf("not all of %v are rows; see verify/lab/bench/rows.go", names)
	}
	for _, r := range chosen {
		if err := errors.Join(r.run(), r.summarize()); err != nil {
			log.Fatalf("%s: %v", r.name, err)
		}
	}
}

func (r row) run() error {
	for range *runs {
		seed := strconv.Itoa(rand.IntN(1e6))
		for _, e := range r.entrants {
			if !strings.HasPrefix(e.name, *only) {
				continue
			}
			if err := e.run(filepath.Join(*out, r.name, e.name, seed), seed); err != nil {
				return fmt.Errorf("%s: %w", e.name, err)
			}
		}
	}
	return nil
}

// run leaves the workload, the report and the logs in dir. A run that fails is a result like any other.
func (e entrant) run(dir, seed string) error {
	text, err := os.ReadFile(filepath.Join("workloads", e.workload+".yaml"))
	if err = errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	for _, change := range strings.Fields(e.changes) {
		field, value, _ := strings.Cut(change, "=")
		text = regexp.MustCompile(`(?m)^`+field+`:.*\n`).ReplaceAll(text, nil)
		text = fmt.Appendf(text, "%s: %s\n", field, value)
	}
	workload := filepath.Join(dir, "workload.yaml")
	output, err := os.Create(filepath.Join(dir, "output.txt"))
	if err = errors.Join(err, os.WriteFile(workload, text, 0o644)); err != nil {
		return err
	}
	defer output.Close()
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, *lab, append([]string{"run", workload, "--seed", seed, "--out", dir}, strings.Fields(e.flags)...)...)
	cmd.Stdout, cmd.Stderr = output, output
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, grace
	if err := cmd.Run(); err != nil {
		if _, unmade := os.Stat(filepath.Join(dir, "report.json")); unmade != nil {
			log.Printf("%s made no report: %v", dir, cmp.Or(ctx.Err(), err))
		}
		return nil
	}
	return os.RemoveAll(filepath.Join(dir, "record")) // Hundreds of megabytes, of use only after a failure.
}

func (r row) summarize() error {
	medians := map[[2]string]float64{}
	var curves []curve
	for _, e := range r.entrants {
		reports, err := readReports(filepath.Join(*out, r.name, e.name))
		if err != nil {
			return err
		}
		if len(reports) == 0 {
			continue
		}
		fmt.Printf("%s/%s:", r.name, e.name)
		for _, report := range reports {
			fmt.Print(" ", report.Verdict)
		}
		fmt.Println()
		if r.name == "overload" {
			curves = append(curves, newCurve(e.name, reports))
			curves[len(curves)-1].print()
		}
		for _, name := range r.figures {
			var values []float64
			for _, report := range reports {
				values = append(values, report.figure(name)...)
			}
			if len(values) > 0 {
				medians[[2]string{e.name, name}] = median(values)
				fmt.Printf("  %-18s %9.6g  (%.6g to %.6g, of %d)\n", name, median(values), slices.Min(values), slices.Max(values), len(values))
			}
		}
	}
	switch path := filepath.Join(*out, r.name+".svg"); r.name {
	case "scaling":
		return plotScaling(path, r.figures, medians)
	case "overload":
		return plotOverload(path, curves)
	}
	return nil
}

func median(values []float64) float64 {
	sorted, n := slices.Sorted(slices.Values(values)), len(values)
	return (sorted[(n-1)/2] + sorted[n/2]) / 2
}
