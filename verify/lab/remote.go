package lab

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/conductor"
	"tenure/verify/lab/fleet"
	"tenure/verify/lab/watch"
	"tenure/verify/lab/workload"
)

// remoteBegan is when the timed period begins on the clock of a run over many machines. It leaves a
// day before that for starting and loading.
const remoteBegan = 24 * time.Hour

type fleetCommand struct {
	machineFlags
	Part       part          `default:"0/1" placeholder:"I/N" help:"This machine's share of the nodes, from 0/N."`
	Servers    []string      `placeholder:"ADDR" help:"In place of --hosts: the addresses of voters that you run yourself."`
	Discovery  string        `placeholder:"SOURCE" help:"The nodes' outside source of addresses: dns:HOST:PORT, srv:NAME, file:PATH or a URL (default: the first of --hosts)."`
	ClockError time.Duration `default:"25ms" help:"With --servers: how far this machine's wall clock may be from true."`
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
	whole.Parts = f.Part.n
	w, left, err := whole.NodeSide()
	if err = errors.Join(err, whole.CheckPools()); err != nil {
		return fmt.Errorf("%s: %w", f.Workload, err)
	}
	switch {
	case (len(f.Hosts) == 0) == (len(f.Servers) == 0):
		return errors.New("give either --hosts or --servers")
	case f.Part.n > w.Nodes:
		return fmt.Errorf("%d nodes do not make %d parts", w.Nodes, f.Part.n)
	case len(f.Hosts) > 0:
		return f.besideHosts(ctx, p, whole, w)
	}
	runClock, err := f.startClock()
	if err != nil {
		return err
	}
	t, err := f.newTrial(w, runClock)
	if err != nil {
		return err
	}
	defer t.remove()
	if err := t.open(p.driver, t.setup(p.driver, w)); err != nil {
		return err
	}
	if f.Part.i == 0 {
		t.Remark("The lab did not start the servers, so their memory, catching up, exits and delays over probes are judged only as far as a diary tells of them.")
		for _, e := range left {
			t.Remark("What %s (line %d) does to servers or the network was left to the user.", e.Label(), e.Line)
		}
	}
	return t.packPart(ctx, f.conduct(ctx, t, conductor.Alone))
}

// besideHosts plays the nodes' side of a workload whose servers are run by `host`.
func (f *fleetCommand) besideHosts(ctx context.Context, p *program, whole, side *workload.Workload) error {
	all, err := f.findHosts(ctx, whole)
	if err != nil {
		return err
	}
	runClock, err := all.followClock(ctx)
	if err != nil {
		return err
	}
	t, err := f.newTrial(side, runClock)
	if err != nil {
		return err
	}
	defer t.remove()
	if err := all.open(t, p.driver, whole); err != nil {
		return err
	}
	stopMeasuring, err := all.measureClock(t)
	if err != nil {
		return err
	}
	broke := f.conduct(ctx, t, conductor.Nodes)
	stopMeasuring()
	return t.packPart(ctx, broke)
}

func (f *fleetCommand) newTrial(w *workload.Workload, c clock.Clock) (*trial, error) {
	name := fmt.Sprint("part-", f.Part.i)
	origin := history.Origin{Name: name, Machine: name, ClockError: f.ClockError}
	t, err := newTrial(f.trialFlags, w, c, fleet.Config{Origin: origin, Part: f.Part.i, Parts: f.Part.n})
	if err != nil {
		return nil, err
	}
	t.Settings.Voters = f.Servers
	t.Settings.Discovery = f.Discovery
	t.Settings.Authority = f.Certs
	return t, nil
}

func (f *fleetCommand) conduct(ctx context.Context, t *trial, role conductor.Role) error {
	watcher, nodes := watch.New(t.Rig), fleet.New(t.Rig, t.Config, nil)
	defer nodes.Close()
	c := conductor.New(t.Rig, conductor.Config{Role: role, Fleet: nodes, Watcher: watcher})
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if f.Part.i == 0 && role == conductor.Alone {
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
