// Search plays many seeds of package powercut, and stops at the first that breaks a promise. Each has a process
// of its own, which frees what its dead servers leave behind, and pins a server's panic on its seed.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/verify/powercut"
)

var (
	first     = flag.Uint64("seed", 1, "the first seed")
	runs      = flag.Uint64("runs", 0, "how many seeds; with none, play the first here and show its trace")
	storm     = flag.Duration("for", 20*time.Second, "how long the faults of each seed go on")
	parallel  = flag.Int("parallel", 2*runtime.GOMAXPROCS(0), "how many seeds at a time; one needs a quarter of a core")
	keepGoing = flag.Bool("keep-going", false, "go on after a seed has failed")
	out       = flag.String("out", "out/powercut", "where to leave the trace of a seed that fails")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	if *runs > 0 {
		search()
		return
	}
	tally, err := powercut.Run(*first, *storm, os.Stderr)
	if err != nil {
		log.Fatal(err)
	}
	if err := json.NewEncoder(os.Stdout).Encode(tally); err != nil {
		log.Fatal(err)
	}
}

func search() {
	var mu sync.Mutex
	total, passed := powercut.Tally{}, 0
	var failures []error
	seeds, ctx := errgroup.WithContext(context.Background())
	seeds.SetLimit(*parallel)
	for seed := *first; seed < *first+*runs && ctx.Err() == nil; seed++ {
		seeds.Go(func() error {
			tally, err := play(ctx, seed)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err == nil:
				passed++
				total.Add(tally)
			case ctx.Err() == nil:
				failures = append(failures, err)
			}
			if *keepGoing {
				return nil
			}
			return err
		})
	}
	_ = seeds.Wait() // It has been printed.
	fmt.Printf("%v%d seeds passed, and %d failed\n", total, passed, len(failures))
	if len(failures) > 0 {
		fmt.Println(errors.Join(failures...)) // Last, since often only the end of the output is kept.
		os.Exit(1)
	}
}

var violation, crash = regexp.MustCompile(`(?m)^seed \d+: .*`), regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

func play(ctx context.Context, seed uint64) (tally powercut.Tally, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var trace bytes.Buffer
	cmd := exec.CommandContext(ctx, self, fmt.Sprint("-seed=", seed), fmt.Sprint("-for=", *storm))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.Stderr = &trace
	began := time.Now()
	result, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(result, &tally)
		return tally, err
	} else if ctx.Err() != nil {
		return nil, err
	}
	what := string(violation.Find(trace.Bytes()))
	if what == "" {
		what = fmt.Sprintf("seed %d: at %.3f s, no crash: %s (%v)", seed, time.Since(began).Seconds(), crash.Find(trace.Bytes()), err)
	}
	path := filepath.Join(*out, fmt.Sprintf("seed-%d.txt", seed))
	if err = os.MkdirAll(*out, 0o755); err == nil {
		err = os.WriteFile(path, trace.Bytes(), 0o644)
	}
	if err != nil {
		return nil, fmt.Errorf("%s\n\tits trace is lost: %w", what, err)
	}
	return nil, fmt.Errorf("%s\n\tits trace is in %s", what, path)
}
