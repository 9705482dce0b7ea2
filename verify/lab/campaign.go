package lab

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/verify/history"
	"tenure/verify/lab/campaign"
	"tenure/verify/lab/disk"
	"tenure/verify/lab/process"
	"tenure/verify/lab/workload"
)

// runsPerSeed keeps the runs of two campaigns apart: run i of campaign N has the seed N*runsPerSeed+i.
const runsPerSeed = 100_000

type campaignCommand struct {
	Seed     uint64        `default:"1" help:"Draws every workload."`
	For      time.Duration `default:"1h" help:"Start no run after this long."`
	Parallel int           `default:"1" placeholder:"K" help:"Runs at a time, each on its own share of the cores."`
	Cores    int           `default:"8" placeholder:"N" help:"The most cores that one run may use."`
	// Storms gains runs of mass failover and of overload; what more they find was not measured. It is off because a run needs six cores for
	// each of a server's. Turn it on after a change to grants or backpressure. It has no journal entry of its own; see journal/leases/mass-grants.md
	// and journal/proof/squeezes.md for what it tries.
	Storms  bool     `help:"Draw storms, which leave many of a large fleet's shards vacant at once, and squeezes, which leave servers short of CPU. They grow with --cores, up to 24."`
	Without []string `placeholder:"FAULT" help:"Faults to leave out, such as those that need root: power,cut,lose_packets,stall_disk."`
	Out     string   `type:"path" placeholder:"DIR" help:"For each run's workload and report, and the record and logs of any that does not pass."`
	Flags   []string `arg:"" optional:"" help:"After --, flags for each 'run', such as --tls."`
}

// results are the verdicts and the tally of a campaign's runs.
type results struct {
	mu sync.Mutex
	campaign.Tally
	byExitCode [noVerdict + 1]int
}

func (c *campaignCommand) Run(ctx context.Context) error {
	faults := slices.DeleteFunc(slices.Clone(campaign.ServerFaults), func(f string) bool { return slices.Contains(c.Without, f) })
	cores := process.Cores()
	cores = cores[:min(len(cores), max(c.Parallel*c.Cores, 1))]
	switch err := disk.CanStall(); {
	case len(faults) == 0 || len(faults)+len(c.Without) != len(campaign.ServerFaults):
		return fmt.Errorf("--without takes some, but not all, of %v", campaign.ServerFaults)
	case c.Parallel < 1 || c.Parallel > len(cores):
		return fmt.Errorf("--parallel must be from 1 to %d", len(cores))
	case err != nil && slices.Contains(faults, string(workload.StallDisk)):
		return fmt.Errorf("this machine cannot make a stall_disk: %w; see --without", err)
	}
	if err := disk.CanSlowSyncs(); err != nil && slices.Contains(faults, string(workload.SlowSync)) {
		return fmt.Errorf("this machine cannot make a slow_sync: %w; see --without", err)
	}
	c.Out = cmp.Or(c.Out, filepath.Join("lab-runs", fmt.Sprint("campaign-", c.Seed)))
	var r results
	var drawn atomic.Uint64
	began := time.Now()
	lanes, ctx := errgroup.WithContext(ctx)
	for lane := range c.Parallel {
		lanes.Go(func() (err error) {
			for err == nil && time.Since(began) < c.For {
				err = c.runOne(ctx, c.Seed*runsPerSeed+drawn.Add(1), faults, cores[len(cores)*lane/c.Parallel:len(cores)*(lane+1)/c.Parallel], &r)
			}
			return err
		})
	}
	err := lanes.Wait()
	if !c.Storms {
		r.Print(os.Stdout, faults)
	}
	passed, failed, void := r.byExitCode[0], r.byExitCode[1], r.byExitCode[noVerdict]
	fmt.Printf("passed=%d failed=%d void=%d faults=%d slowdowns=%d reshapes=%d cancelled=%d refused=%d minutes=%.1f\n",
		passed, failed, void, r.Faults, r.Slowdowns, r.Reshapes, r.Cancelled, r.Refused, time.Since(began).Minutes())
	switch {
	case failed > 0:
		return exitCode(1)
	case err == nil && void > 0:
		return exitCode(noVerdict)
	}
	return err
}

func (c *campaignCommand) runOne(ctx context.Context, seed uint64, faults []string, cores []int, r *results) error {
	dir := filepath.Join(c.Out, fmt.Sprint(seed))
	text := campaign.Draw(seed, faults)
	flags := c.Flags
	if c.Storms {
		storm := campaign.DrawStorm(seed, faults, len(cores))
		text, flags = storm.Text, slices.Concat(storm.Flags, c.Flags)
	}
	path := filepath.Join(dir, "workload.yaml")
	w, err := workload.Parse(text)
	if err = errors.Join(err, os.MkdirAll(dir, 0o755), os.WriteFile(path, text, 0o644)); err != nil {
		return err
	}
	var output bytes.Buffer
	cmd := process.Self(append([]string{"run", path, "--out", dir}, flags...)...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = &output, &output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	run, err := process.Start(cmd, cores)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { run.Signal(syscall.SIGTERM) })()
	code := run.Wait().ExitCode()
	if err := errors.Join(ctx.Err(), os.WriteFile(filepath.Join(dir, "output.txt"), output.Bytes(), 0o644)); err != nil {
		return err
	}
	record, err := history.Load(filepath.Join(dir, "record"))
	if err != nil || code < 0 || code > noVerdict {
		return fmt.Errorf("%s ended with %v, and no verdict:\n%s", path, run.Wait(), &output)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.Add(w, record.Steps)
	r.byExitCode[code]++
	fmt.Printf("%s  %s; so far %d faults and %d reshapes\n", []string{"pass", "FAIL", "void"}[code], dir, r.Faults, r.Reshapes)
	if code != 0 {
		return nil
	}
	return errors.Join(os.RemoveAll(filepath.Join(dir, "record")), os.RemoveAll(filepath.Join(dir, "logs")))
}
