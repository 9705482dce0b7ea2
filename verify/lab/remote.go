package lab

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/conductor"
	"tenure/verify/lab/fleet"
	"tenure/verify/lab/watch"
)

// remoteBegan is when the timed period begins on the clock of a run over many machines. It leaves a
// day before that for starting and loading.
const remoteBegan = 24 * time.Hour

type fleetCommand struct {
	trialFlags
	Part       part          `default:"0/1" placeholder:"I/N" help:"This machine's share of the nodes, from 0/N."`
	Servers    []string      `required:"" placeholder:"ADDR" help:"The voters' addresses."`
	Discovery  string        `placeholder:"SOURCE" help:"The nodes' outside source of addresses: dns:HOST:PORT, srv:NAME, file:PATH or a URL."`
	StartAt    float64       `required:"" placeholder:"UNIXTIME" help:"When the timed period begins, the same on every machine. The state must be loaded by then."`
	Certs      string        `type:"existingdir" placeholder:"DIR" help:"The authority's directory, with its key, from which each node is issued a certificate."`
	ClockError time.Duration `default:"25ms" help:"How far this machine's wall clock may be from true."`
}

type part struct{ i, n int }

func (p *part) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text), "%d/%d", &p.i, &p.n); err != nil || p.i < 0 || p.i >= p.n {
		return fmt.Errorf("%q is not I/N, with I from 0 to N-1", text)
	}
	return nil
}

func (f *fleetCommand) Run(ctx context.Context, p *program) error {
	whole, err := f.read(p)
	if err != nil {
		return err
	}
	w, left, err := whole.NodeSide()
	if err != nil {
		return fmt.Errorf("%s: %w", f.Workload, err)
	}
	// The wall clock is read this once. If it jumps later, the run does not notice.
	seconds, fraction := math.Modf(f.StartAt)
	wait := time.Until(time.Unix(int64(seconds), int64(fraction*1e9)))
	switch {
	case wait <= 0 || wait >= remoteBegan:
		return fmt.Errorf("--start-at is %v from now; it must be within the next %v", wait.Round(time.Second), remoteBegan)
	case f.Part.n > w.Nodes:
		return fmt.Errorf("%d nodes do not make %d parts", w.Nodes, f.Part.n)
	}
	name := fmt.Sprint("part-", f.Part.i)
	origin := history.Origin{Name: name, Machine: name, ClockError: f.ClockError}
	t, err := newTrial(f.trialFlags, w, clock.New(remoteBegan-wait), fleet.Config{Origin: origin, Part: f.Part.i, Parts: f.Part.n})
	if err != nil {
		return err
	}
	defer t.remove()
	t.Settings.Voters, t.Settings.Discovery, t.Settings.Authority = f.Servers, f.Discovery, f.Certs
	if err := t.open(p.driver, nil); err != nil {
		return err
	}
	if f.Part.i == 0 {
		t.Remark("The lab did not start the servers, so their memory, catching up, exits and delays over probes are judged only as far as a diary tells of them.")
		for _, e := range left {
			t.Remark("What %s (line %d) does to servers or the network was left to the user.", e.Label(), e.Line)
		}
	}
	broke := f.conduct(ctx, t)
	record, err := t.pack(ctx, broke)
	if err == nil {
		t.Say("the record is in %s; gather every part's, and judge them with `tenure-lab check`", record)
	}
	return errors.Join(broke, err)
}

func (f *fleetCommand) conduct(ctx context.Context, t *trial) error {
	watcher, nodes := watch.New(t.Rig), fleet.New(t.Rig, t.Config, nil)
	defer nodes.Close()
	c := conductor.New(t.Rig, conductor.Config{Fleet: nodes, Watcher: watcher})
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if f.Part.i == 0 {
		go watcher.Follow(ctx, f.Servers)
	}
	preparing, cancel := context.WithTimeoutCause(ctx, remoteBegan-conductor.Notice-t.Now(), errors.New("the state was not loaded by --start-at"))
	defer cancel()
	if err := nodes.Prepare(preparing); err != nil {
		return err
	}
	t.Say("the timed period begins in %.1f s", (remoteBegan - t.Now()).Seconds())
	t.play(ctx, c, remoteBegan)
	defer watcher.Settle()
	return nodes.Finish(ctx)
}
