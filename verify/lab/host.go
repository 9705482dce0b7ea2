package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/cluster"
	"tenure/verify/lab/conductor"
	"tenure/verify/lab/discovery"
	"tenure/verify/lab/fleet"
	"tenure/verify/lab/network"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
	"tenure/verify/lab/watch"
	"tenure/verify/lab/workload"
)

const (
	// A host waits this long for the first one to come up.
	hostPatience = 10 * time.Minute
	// compareEvery lets a clock drift by 0.2 ms at most, and has 1,000 machines ask 1,000 times a second.
	compareEvery = time.Second
)

// machineFlags are those that `host` and `fleet` share.
type machineFlags struct {
	trialFlags
	Hosts   []string `placeholder:"HOST" help:"The machines on which 'host' runs, one for each server of the workload, in order."`
	Port    uint16   `default:"7400" help:"The first of five TCP ports on each of those machines, and one for UDP."`
	StartAt float64  `placeholder:"UNIXTIME" help:"When the timed period begins. The state must be loaded by then. With --hosts, only the first host's counts."`
	Certs   string   `type:"existingdir" placeholder:"DIR" help:"The authority's directory, with its key, for mutual TLS."`
}

// startClock reads the wall clock this once. If it jumps later, the run does not notice.
func (f *machineFlags) startClock() (clock.Clock, error) {
	seconds, fraction := math.Modf(f.StartAt)
	wait := time.Until(time.Unix(int64(seconds), int64(fraction*1e9)))
	if wait <= 0 || wait >= remoteBegan {
		return 0, fmt.Errorf("--start-at must be within the next %v", remoteBegan)
	}
	return clock.New(remoteBegan - wait), nil
}

// hosts are the addresses of a workload's servers, each on a machine of its own. The first machine also
// keeps the run's clock, acts as the operator, and is the nodes' outside source.
type hosts []netip.AddrPort

// findHosts also refuses what cannot be played on many machines, so that all of them refuse it alike.
func (f *machineFlags) findHosts(ctx context.Context, w *workload.Workload) (h hosts, err error) {
	if err := w.CheckApart(); err != nil {
		return nil, fmt.Errorf("%s: %w", f.Workload, err)
	}
	if names := w.ServerNames(); len(f.Hosts) != len(names) {
		return nil, fmt.Errorf("--hosts needs a machine for each of %v", names)
	}
	for _, host := range f.Hosts {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return nil, err
		}
		address := netip.AddrPortFrom(found[0].Unmap(), f.Port)
		switch {
		case slices.Contains(h, address):
			return nil, fmt.Errorf("--hosts has %v twice", address.Addr())
		case len(h) > 0 && address.Addr().IsLoopback() != h[0].Addr().IsLoopback():
			return nil, fmt.Errorf("%s is %v here, and %s is %v; give addresses that every machine can reach", host, address.Addr(), f.Hosts[0], h[0].Addr())
		}
		h = append(h, address)
	}
	return h, nil
}

func (h hosts) source() netip.AddrPort {
	return netip.AddrPortFrom(h[0].Addr(), h[0].Port()+network.PortsPerServer)
}

// followClock returns the first host's clock, once that machine is up.
func (h hosts) followClock(ctx context.Context) (clock.Clock, error) {
	reference, err := clock.Dial(h[0])
	if err != nil {
		return 0, err
	}
	defer reference.Close()
	ctx, cancel := context.WithTimeoutCause(ctx, hostPatience, fmt.Errorf("no `tenure-lab host` tells the time at %v", h[0]))
	defer cancel()
	c, err := reference.Follow(ctx)
	if err == nil && c.Now() >= remoteBegan {
		return 0, fmt.Errorf("the run at %v has already begun", h[0])
	}
	return c, err
}

// measureClock notes how this machine's clock stands to the first host's, until stop is called.
func (h hosts) measureClock(t *trial) (stop func(), err error) {
	reference, err := clock.Dial(h[0])
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var measuring sync.WaitGroup
	measuring.Go(func() {
		defer reference.Close()
		clock.Every(ctx, compareEvery, func() bool {
			if reading, err := reference.Compare(t.Clock); err == nil { // A gap widens the stated error.
				t.Note(reading)
			}
			return true
		})
	})
	return func() {
		cancel()
		measuring.Wait()
	}, nil
}

// open opens the system for the whole workload, of which t may play only a part.
func (h hosts) open(t *trial, driver system.Driver, whole *workload.Workload) error {
	for _, address := range h[:whole.Servers] {
		t.Settings.Voters = append(t.Settings.Voters, address.String())
	}
	t.Settings.Discovery = cmp.Or(t.Settings.Discovery, discovery.URL(h.source()))
	setup := t.setup(driver, whole)
	setup.Voters = whole.ServerNames()[:whole.Servers]
	setup.Hosts = whole.ServerNames()
	return t.open(driver, setup)
}

type hostCommand struct {
	machineFlags
	Name    string        `required:"" help:"The server that this machine runs, such as s1."`
	Program string        `aliases:"tenure" placeholder:"PATH" help:"The server's program, also given as --tenure (default: the one built into the lab)."`
	Data    string        `type:"path" placeholder:"DIR" help:"Where the server's data directory goes while it runs (default: --out)."`
	Stay    time.Duration `default:"2m" help:"How long the server stays after the timed period, for the final reads. An interrupt ends that early, and keeps the record."`
}

func (h *hostCommand) Run(ctx context.Context, p *program) error {
	w, err := h.read(p)
	if err != nil {
		return err
	}
	all, err := h.findHosts(ctx, w)
	if err = errors.Join(err, checkMachine(w)); err != nil {
		return err
	}
	if !slices.Contains(w.ServerNames(), h.Name) {
		return fmt.Errorf("--name must be one of %v", w.ServerNames())
	}
	// What the first host offers the others outlasts an interrupt, until the record is packed.
	offering, withdraw := context.WithCancel(context.Background())
	defer withdraw()
	role, runClock, err := h.takeRole(ctx, offering, w, all)
	if err != nil {
		return err
	}
	t, err := newTrial(h.trialFlags, w, runClock, fleet.Config{Origin: history.Origin{Name: "host-" + h.Name, Machine: h.Name}})
	if err != nil {
		return err
	}
	defer t.remove()
	t.Settings.Program = h.Program
	t.Settings.Authority = h.Certs
	if aimsAtPhase(w) {
		t.Settings.Linger = linger
	}
	if err := all.open(t, p.driver, w); err != nil {
		return err
	}
	broke := h.conduct(ctx, t, role, all)
	if t.Now() > remoteBegan+w.Duration {
		ctx = offering // The run is whole.
	}
	return t.packPart(ctx, broke)
}

func (h *hostCommand) takeRole(ctx, offering context.Context, w *workload.Workload, all hosts) (conductor.Role, clock.Clock, error) {
	if h.Name != w.ServerNames()[0] {
		c, err := all.followClock(ctx)
		return conductor.Observer, c, err
	}
	c, err := h.startClock()
	if err != nil {
		return 0, 0, err
	}
	return conductor.Operator, c, c.Tell(offering, all[0])
}

// conduct is this machine's part of the run. It leaves no process, data directory or rule behind.
func (h *hostCommand) conduct(ctx context.Context, t *trial, role conductor.Role, all hosts) (err error) {
	w, cores := t.Plan.Workload, process.Cores()
	seat := cores[:min(int(math.Ceil(w.ServerCores)), len(cores))]
	if float64(len(seat)) != w.ServerCores {
		t.Remark("%s had %d cores, in place of server_cores.", h.Name, len(seat))
	}
	cfg := cluster.Config{Addresses: all, Only: h.Name, Logs: t.Logs, Seats: [][]int{seat}}
	cfg.Packets = func(netip.AddrPort) (history.Packets, error) { return network.MachinePackets() }
	if w.DropsServersPackets() {
		if cfg.Firewall, err = network.NewMachineFirewall(h.Name, all); err != nil {
			return fmt.Errorf("a cut, or a loss of packets or of power, needs root, and nftables in the kernel: %w", err)
		}
		defer func() { err = errors.Join(err, cfg.Firewall.Close()) }()
	}
	if cfg.Disks, err = makeDisks(cmp.Or(h.Data, t.out)); err != nil {
		return err
	}
	defer os.RemoveAll(cfg.Disks)

	publish := func([]system.Server) error { return nil }
	if role == conductor.Operator {
		source, err := discovery.HTTP(t.scratch, all.source(), all[:w.Servers])
		if err != nil {
			return err
		}
		defer source.Close()
		publish = func(voters []system.Server) error { return source.Publish(system.Addresses(voters)) }
	} else {
		stop, err := all.measureClock(t)
		if err != nil {
			return err
		}
		defer stop()
	}

	watcher := watch.New(t.Rig)
	servers, err := cluster.New(t.Rig, cfg, watcher)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, servers.Close()) }()
	c := conductor.New(t.Rig, conductor.Config{
		Role: role, Fleet: fleet.New(t.Rig, t.Config, nil), Watcher: watcher, Cluster: servers, Firewall: cfg.Firewall, Publish: publish,
	})
	preparing, cancel := context.WithTimeout(ctx, remoteBegan-conductor.Notice-t.Now())
	defer cancel()
	if err := servers.Found(preparing); err != nil {
		return err
	}
	t.Say("the timed period begins in %.1f s", (remoteBegan - t.Now()).Seconds())
	t.play(ctx, c, remoteBegan)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	c.Revive()
	watcher.Settle()
	t.Say("staying for %v, for the final reads", h.Stay)
	t.Sleep(ctx, remoteBegan+w.Duration+h.Stay)
	return nil
}
