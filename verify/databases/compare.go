//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

type compareCommand struct {
	options
	Runs     int      `default:"3" help:"How many of each fault."`
	Rows     []string `default:"kill,zone,hang,move,roll,cold" enum:"kill,zone,hang,move,roll,cold,cut,outage" help:"Which faults."`
	Managers []string `default:"tenure,rival" enum:"tenure,rival" help:"What to measure."`
}

// A row causes a fault at or around a primary. Whatever it leaves broken stays so until writes have resumed.
type row struct {
	title string
	cause func(ctx context.Context, s *site, primary *replica) error
}

var rows = map[string]row{
	"kill": {"a primary is killed", func(_ context.Context, _ *site, primary *replica) error {
		return primary.signal(syscall.SIGKILL)
	}},
	"zone": {"a zone is lost, with the coordinators' leader", func(ctx context.Context, s *site, primary *replica) error {
		zone := s.zone(primary.machine.zone)
		if err := s.manager.lead(ctx, zone[0]); err != nil {
			return err
		}
		time.Sleep(s.TTL)
		return lose(zone...)
	}},
	"hang": {"a primary hangs", func(_ context.Context, _ *site, primary *replica) error {
		return primary.signal(syscall.SIGSTOP)
	}},
	"move": {"a planned move", func(ctx context.Context, s *site, primary *replica) error {
		return s.manager.move(ctx, primary.others()[0])
	}},
	"roll": {"a rolling restart", func(ctx context.Context, s *site, _ *replica) error {
		for _, m := range s.machines {
			undo, err := s.manager.drain(ctx, m)
			if err != nil {
				return err
			}
			halt(m)
			if err := inOrder(m.boot, undo, func() error { return s.mend(ctx) }); err != nil {
				return err
			}
		}
		return nil
	}},
	"cut": {"a primary's machine is cut off", func(_ context.Context, _ *site, primary *replica) error {
		return primary.machine.cutOff(applicationHost)
	}},
	"outage": {"every coordinator is lost for a time", func(ctx context.Context, s *site, _ *replica) error {
		return inOrder(func() error { return lose(s.coordinators...) }, func() error {
			time.Sleep(s.Outage)
			return s.mend(ctx)
		})
	}},
	"cold": {"all databases stop in good order, and start", func(ctx context.Context, s *site, _ *replica) error {
		halt(s.machines...)
		return s.mend(ctx)
	}},
}

// zone returns its machines, with the coordinator's first.
func (s *site) zone(name string) []*machine {
	return slices.DeleteFunc(s.all(), func(m *machine) bool { return m.zone != name })
}

func (c *compareCommand) Run(ctx context.Context) (failed error) {
	table := "| fault | manager | best | median | worst | confirmed writes lost |\n|---|---|---|---|---|---|\n"
	for _, name := range c.Managers {
		for _, row := range c.Rows { // Each has a site of its own, since a manager may never recover from one.
			one := *c
			one.Rows = []string{row}
			line, err := one.measure(ctx, name == "rival")
			table += line
			failed = errors.Join(failed, err)
		}
	}
	fmt.Print(table)
	return failed
}

// measure fails if Tenure loses a write. Another manager's losses are only reported.
func (c *compareCommand) measure(ctx context.Context, rival bool) (lines string, err error) {
	s, err := newSite(c.options)
	if err != nil {
		return "", err
	}
	defer func() { err = s.close(err) }()
	if s.manager = (&tenure{site: s}); rival {
		if s.manager = s.engine.rival(s); s.manager == nil {
			return "", nil
		}
	}
	if err := s.start(ctx); err != nil {
		return "", err
	}
	app, err := s.startApplication(ctx)
	defer app.stop()
	if err != nil {
		return "", err
	}
	for _, name := range c.Rows {
		var gaps []float64
		lost := 0
		for range c.Runs {
			gap, n, err := app.time(ctx, rows[name])
			if err != nil {
				return lines, fmt.Errorf("%s, %s: %w", s.manager.name(), rows[name].title, err)
			}
			fmt.Fprintf(os.Stderr, "%s, %s: %.2f s, and %d lost\n", s.manager.name(), rows[name].title, gap.Seconds(), n)
			gaps, lost = append(gaps, gap.Seconds()), lost+n
		}
		slices.Sort(gaps)
		lines += fmt.Sprintf("| %s | %s | %.2f s | %.2f s | %.2f s | %d |\n",
			rows[name].title, s.manager.name(), gaps[0], gaps[len(gaps)/2], gaps[len(gaps)-1], lost)
		if lost > 0 && !rival {
			return lines, fmt.Errorf("%s: %d confirmed writes were lost", rows[name].title, lost)
		}
	}
	return lines, nil
}

// time returns the longest that any shard confirmed nothing, from the fault until all is whole again.
func (a *application) time(ctx context.Context, r row) (gap time.Duration, lost int, err error) {
	s := a.site
	// Sentinel does not fail a shard over again for twice its timeout. The random part puts faults at every phase of the timers.
	time.Sleep(2*s.TTL + rand.N(time.Second))
	primary, err := s.shards[rand.N(len(s.shards))].primary(ctx)
	if err != nil {
		return 0, 0, err
	}
	began := time.Now()
	err = inOrder(
		func() error { return r.cause(ctx, s, primary) },
		func() error { return a.awaitWrites(ctx) },
		func() error { return s.mend(ctx) },
		func() error { return a.awaitWrites(ctx) },
		func() error { gap = a.longestGap(began); lost, err = a.countLost(ctx); return err },
	)
	return gap, lost, err
}

func (r *replica) signal(sig syscall.Signal) error {
	pids, err := r.site.engine.pids(r)
	for _, pid := range pids {
		_ = syscall.Kill(pid, sig) // It may have ended.
	}
	return err
}
