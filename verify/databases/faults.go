//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"syscall"
	"time"

	"tenure/verify/lab/process"
	"tenure/verify/rig"
)

type faultsCommand struct {
	options
	Count   int      `default:"200" help:"How many faults."`
	Seed    uint64   `default:"1" help:"Chooses the faults, their shards and their lengths."`
	Only    []string `help:"Draw from these kinds alone."`
	Each    bool     `help:"Cause each kind once, in a random order, in place of --count."`
	Orders  bool     `help:"Add the kinds in which an operator takes part: can-stop, never-zone, accept-loss and restore."`
	Control bool     `help:"Give Tenure no quorum, and succeed only if the rig then finds a lost write."`
}

const timeOfDay = "15:04:05.000"

// A blow is one fault at a shard that is whole. What it leaves broken is mended after a random time.
type blow struct {
	*site
	ctx                     context.Context
	app                     *application
	primary, standby, third *replica
}

var faults = map[string]func(blow) error{
	"kill-primary": func(b blow) error { return b.kill(b.primary) },
	"kill-standby": func(b blow) error { return b.kill(b.standby) },
	"kill-all":     func(b blow) error { return b.kill(b.primary, b.standby, b.third) },
	"restart-primary": func(b blow) error {
		return inOrder(func() error { return b.kill(b.primary) }, b.primary.machine.boot)
	},
	"stop-all": func(b blow) error { // No `tenure hold` is told.
		end(b.engine.stopSignal(), b.primary.process(), b.standby.process(), b.third.process())
		return nil
	},
	"hang-primary": func(b blow) error { return b.primary.signal(syscall.SIGSTOP) },
	"kill-confirming-pair": func(b blow) error {
		return b.withThirdBehind(func() error { return b.kill(b.primary, b.standby) })
	},
	"lose-confirming-pair": func(b blow) error {
		return b.withThirdBehind(func() error { return lose(b.primary.machine, b.standby.machine) })
	},
	"kill-all-with-one-behind": func(b blow) error {
		return b.withThirdBehind(func() error { return b.kill(b.primary, b.standby, b.third) })
	},
	"lose-machine": func(b blow) error { return lose(b.primary.machine) },
	"lose-zone":    func(b blow) error { return lose(b.zone(b.primary.machine.zone)...) },
	"cut-primary":  func(b blow) error { return b.primary.machine.cutOff(applicationHost) },
	"cut-primary-with-a-standby": func(b blow) error { // It can go on confirming until it is demoted.
		return b.primary.machine.cutOff(applicationHost, b.standby.machine.host)
	},
	"pause-machine": func(b blow) error { b.primary.machine.signal(syscall.SIGSTOP); return nil },
	"kill-hold":     func(b blow) error { end(syscall.SIGKILL, b.primary.machine.running[agent]); return nil },
	"freeze-hold":   func(b blow) error { b.primary.machine.running[agent].Signal(syscall.SIGSTOP); return nil },
	"move":          func(b blow) error { return b.manager.move(b.ctx, b.standby) },
	"kill-successor": func(b blow) error { // One of the standbys dies at about the time of its promotion.
		return inOrder(func() error { return b.kill(b.primary) }, func() error {
			time.Sleep(rand.N(100 * time.Millisecond))
			return b.kill(b.standby)
		})
	},
	"wipe-primary": func(b blow) error {
		return inOrder(b.awaitReading, func() error { return b.kill(b.primary) }, b.primary.wipe,
			func() error { return b.engine.rebuild(b.ctx, b.primary) }, b.primary.machine.boot)
	},
	"old-disk-primary": blow.putOldDiskBack,
}

// outages are drawn too if the nodes have the failsafe. In each, the primaries are leading on promises when the next fault comes.
var outages = map[string]func(blow) error{
	"outage":                  func(b blow) error { return b.inOutage(func() error { return nil }) },
	"outage-lose-machine":     func(b blow) error { return b.inOutage(func() error { return lose(b.primary.machine) }) },
	"outage-lose-standby":     func(b blow) error { return b.inOutage(func() error { return lose(b.standby.machine) }) },
	"outage-freeze-hold":      func(b blow) error { return b.inOutage(func() error { return faults["freeze-hold"](b) }) },
	"outage-ends-but-for-one": func(b blow) error { return b.inOutage(b.endOutageButForPrimary) },
}

// inOutage fails unless every shard confirms a write once its lease would have lapsed. Nothing can be granted or resumed by then.
func (b blow) inOutage(fault func() error) error {
	return inOrder(
		func() error { return b.mend(b.ctx) }, // A lease that the last fault has just ended may have no sponsors yet.
		func() error { return lose(b.coordinators...) },
		func() error { time.Sleep(b.TTL + rand.N(b.TTL)); return b.app.awaitWrites(b.ctx) },
		fault,
	)
}

// endOutageButForPrimary leaves the primary reaching its standbys and the application, and no coordinator.
func (b blow) endOutageButForPrimary() error {
	err := b.primary.machine.cutOff(applicationHost, b.standby.machine.host, b.third.machine.host)
	for _, m := range b.coordinators {
		err = errors.Join(err, m.reconnect(), m.boot())
	}
	time.Sleep(2 * b.TTL)
	return err
}

// kill returns once all have ended. They are stopped first, so that none outlives another.
func (b blow) kill(replicas ...*replica) (err error) {
	var processes []*process.Process
	for _, sig := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, r := range replicas {
			err, processes = errors.Join(err, r.signal(sig)), append(processes, r.process())
		}
	}
	end(syscall.SIGKILL, processes...)
	return err
}

// awaitReading waits until the standbys count again after their last restarts. Before that, a shard whose primary loses its disk
// rightly waits for an operator, by line 7 of docs/operate/choosing.md.
func (b blow) awaitReading() error {
	return eventually(b.ctx, func() error {
		printed, err := b.manager.(*tenure).command(b.ctx, "lease", "get", b.primary.name, "--json").Output()
		if regexp.MustCompile(`"restarted":\s*true`).Match(printed) {
			return fmt.Errorf("a member has restarted since the last reading: %s", printed)
		}
		return err
	})
}

// wipe takes the directory away in one step, as a lost disk goes, since a driver may be writing there.
func (r *replica) wipe() error {
	if err := os.Rename(r.dir, r.dir+".wiped"); err != nil && !errors.Is(err, os.ErrNotExist) { // A rebuild may have moved it aside.
		return err
	}
	return os.RemoveAll(r.dir + ".wiped")
}

// withThirdBehind has only the primary and one standby hold the last writes, when the fault comes. The third then reaches the coordinators
// for longer than a failover takes.
func (b blow) withThirdBehind(fault func() error) error {
	return inOrder(
		func() error { return b.third.machine.cutOffFromReplicas() },
		func() error { time.Sleep(50*time.Millisecond + rand.N(time.Second)); return fault() },
		func() error { time.Sleep(b.TTL + replicaWait); return nil },
	)
}

// putOldDiskBack has the primary come back at once, from a copy that was taken some seconds before its death.
func (b blow) putOldDiskBack() error {
	r := b.primary
	return inOrder(
		r.copyDisk,
		func() error { time.Sleep(2 * time.Second); return b.kill(r) },
		r.useOldDisk,
		r.machine.boot,
	)
}

func (r *replica) copyDisk() error {
	return inOrder(
		func() error { return r.signal(syscall.SIGSTOP) },
		func() error { return rig.Run(exec.Command("cp", "-a", r.dir, r.dir+".old")) },
		func() error { return r.signal(syscall.SIGCONT) },
	)
}

// useOldDisk puts back what copyDisk took.
func (r *replica) useOldDisk() error {
	return inOrder(r.wipe, func() error { return os.Rename(r.dir+".old", r.dir) })
}

func (c *faultsCommand) Run(ctx context.Context) (err error) {
	if c.Failsafe {
		maps.Copy(faults, outages)
	}
	if c.Orders {
		maps.Copy(faults, orders)
	}
	kinds := slices.Sorted(maps.Keys(faults))
	for _, kind := range c.Only {
		if faults[kind] == nil {
			return fmt.Errorf("%q is none of %v", kind, kinds)
		}
	}
	if len(c.Only) > 0 {
		kinds = c.Only
	}
	s, err := newSite(c.options)
	if err != nil {
		return err
	}
	defer func() { err = s.close(err) }()
	s.manager = &tenure{site: s, noQuorum: c.Control}
	if err := s.start(ctx); err != nil {
		return err
	}
	app, err := s.startApplication(ctx)
	defer app.stop()
	if err != nil {
		return err
	}
	app.bypassProxy()
	app.watchRoles()

	random, ran := rand.New(rand.NewPCG(c.Seed, 0)), map[string]int{}
	if c.Each {
		c.Count = len(kinds)
		random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	}
	for i := range c.Count {
		kind := kinds[i%len(kinds)]
		if !c.Each {
			kind = kinds[random.IntN(len(kinds))]
		}
		lost, err := app.suffer(ctx, fmt.Sprint(i+1, " ", kind), faults[kind], random)
		switch ran[kind]++; {
		case err != nil:
			s.manager.(*tenure).explain(ctx)
			return fmt.Errorf("fault %d, %s: %w", i+1, kind, err)
		case lost > 0 && c.Control:
			fmt.Printf("With no quorum, fault %d lost %d confirmed writes, and the rig found that.\n", i+1, lost)
			return nil
		case lost > 0:
			return fmt.Errorf("fault %d, %s: %d confirmed writes were lost", i+1, kind, lost)
		}
	}
	if c.Control {
		return errors.New("the control lost no write, so the rig may be unable to find one")
	}
	return app.judge(ran)
}

// suffer causes one fault, mends it, and returns how many confirmed writes it lost.
func (a *application) suffer(ctx context.Context, title string, fault func(blow) error, random *rand.Rand) (lost int, err error) {
	s := a.site
	sh, first, lasts := s.shards[random.IntN(len(s.shards))], random.IntN(2), time.Duration(random.Int64N(int64(2*s.TTL)))
	var primary *replica
	if err := eventually(ctx, func() (err error) { primary, err = sh.primary(ctx); return err }); err != nil {
		return 0, err
	}
	began := time.Now()
	fmt.Fprintf(os.Stderr, "%s %s, at %v, for %.1f s: ", began.Format(timeOfDay), title, primary, lasts.Seconds())
	defer func() {
		fmt.Fprintf(os.Stderr, "no write for %.2f s, and %d lost\n", a.longestGap(began).Seconds(), lost)
	}()
	err = inOrder(
		func() error {
			return fault(blow{s, ctx, a, primary, primary.others()[first], primary.others()[1-first]})
		},
		func() error { time.Sleep(lasts); return s.mend(ctx) },
		func() error { return a.awaitRecovery(ctx) },
		func() error { lost, err = a.countLost(ctx); return err },
	)
	return lost, err
}

func (a *application) judge(ran map[string]int) error {
	count, writes, reigns := 0, 0, 0
	for _, kind := range slices.Sorted(maps.Keys(ran)) {
		fmt.Printf("%4d %s\n", ran[kind], kind)
		count += ran[kind]
	}
	for _, sh := range a.site.shards {
		confirmed := a.confirmations(sh)
		writes += len(confirmed)
		tokens, err := onePrimaryAtATime(confirmed)
		if err != nil {
			return err
		}
		spells := a.spells(sh)
		if err := oneRoleAtATime(spells); err != nil {
			return err
		}
		if tokens == 0 || len(spells) == 0 {
			return fmt.Errorf("%s confirmed no write under a known token, or was never seen to have a primary, so the run is void", sh.name)
		}
		reigns += tokens
	}
	fmt.Printf("%d faults, %d tokens and %d confirmed writes. %d were given up by order, none was lost, and no shard had two primaries.\n",
		count, reigns, writes, len(a.lost))
	return nil
}
