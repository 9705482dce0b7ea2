package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"tenure/internal/network/certs"
	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/cluster"
	"tenure/verify/lab/conductor"
	"tenure/verify/lab/discovery"
	"tenure/verify/lab/disk"
	"tenure/verify/lab/fleet"
	"tenure/verify/lab/network"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
	"tenure/verify/lab/watch"
	"tenure/verify/lab/workload"
)

const (
	// linger is the longest that the schema lets the lab hold a phase.
	linger = 200 * time.Millisecond

	foundPatience = 30 * time.Second

	// ownFiles is the least that a server needs besides its callers' connections.
	ownFiles = 200
)

type runCommand struct {
	trialFlags
	Program string `aliases:"tenure" placeholder:"PATH" help:"The server's program, also given as --tenure (default: the one built into the lab)."`
	Next    string `type:"existingfile" placeholder:"PATH" help:"The program of servers that are started with 'build: next'."`
	// TLS gains the handshakes and the encryption that production has; a handshake costs about 0.8 ms of a core. It is off because on one
	// machine the nodes pay their half from the same cores. Turn it on for storms of connections, and for figures that are to stand for
	// production. See journal/serving/handshakes.md.
	TLS       bool   `help:"Use mutual TLS everywhere."`
	Discovery string `enum:"file,dns" default:"file" help:"The nodes' outside source of addresses: file, or dns, which runs dnsmasq."`
	Data      string `type:"path" placeholder:"DIR" help:"Where the servers' data directories go while they run (default: --out)."`
	// Packets gains links that queue, as loopback never does: at 45,000 the median renewal went from 6 ms to 150. It is off because no
	// workload prescribes it, and it needs ip and tc. Turn it on to reproduce a full link. See journal/serving/narrow-links.md.
	Packets int `placeholder:"N" help:"Each server's link passes only N packets a second each way. Needs ip, tc and nftables."`
	// NarrowLate gains a timed period on links that are too narrow for the fleet's first start. It is off because it hides that start's
	// stall. Turn it on to see what a fault does on such links. See journal/bugs/first-start-stalls.md.
	NarrowLate bool `help:"With --packets: narrow the links only once the state is loaded."`
}

func (r *runCommand) Run(ctx context.Context, p *program) error {
	w, err := r.read(p)
	if err != nil {
		return err
	}
	if r.Next == "" && w.Any(func(e *workload.Event) bool { return e.Build == workload.BuildNext }) {
		return fmt.Errorf("%s needs a second program; `make next` builds one to give as --next", w.Name)
	}
	if err := checkMachine(w); err != nil {
		return err
	}
	if err := discovery.CanDNS(); err != nil && r.Discovery == "dns" {
		return fmt.Errorf("this machine cannot serve DNS: %w", err)
	}
	if (needsFirewall(w) || w.Does(workload.StallDisk) || r.Packets > 0) && !network.Isolated() {
		return isolate(ctx, p.args)
	}
	servers, err := r.wire(ctx, w)
	if err != nil {
		return err
	}
	t, err := newTrial(r.trialFlags, w, clock.New(time.Second), fleet.Config{Origin: history.Origin{Name: "lab"}, Parts: 1, OwnAddresses: true})
	if err != nil {
		return err
	}
	defer t.remove()
	source, err := r.settle(ctx, t, servers.Addresses)
	if err != nil {
		return err
	}
	defer source.Close()
	setup := t.setup(p.driver, w)
	setup.Voters = w.ServerNames()[:w.Servers]
	if err := t.open(p.driver, setup); err != nil {
		return err
	}
	record, err := t.pack(ctx, r.conduct(ctx, t, servers, source))
	if err != nil {
		return err
	}
	t.Say("judging")
	return (&checkCommand{Records: []string{record}, Out: t.out}).Run(ctx)
}

func aimsAtPhase(w *workload.Workload) bool {
	return w.Any(func(e *workload.Event) bool { return e.Stage == workload.Catchup || e.Stage == workload.Joint })
}

// checkMachine refuses a run whose faults could not be made, before anything starts.
func checkMachine(w *workload.Workload) error {
	if err := disk.CanStall(); err != nil && w.Does(workload.StallDisk) {
		return fmt.Errorf("this machine cannot make a stall_disk: %w", err)
	}
	if err := disk.CanSlowSyncs(); err != nil && w.Does(workload.SlowSync) {
		return fmt.Errorf("this machine cannot make a slow_sync: %w", err)
	}
	// Each node and router needs one connection, and a bare majority of the servers may have to bear them all.
	majority := w.Servers/2 + 1
	if need := (callers(w)+majority-1)/majority + ownFiles; process.FileLimit() < need {
		return fmt.Errorf("%d nodes and routers need at least %d open files in a server, and the limit is %d; see ulimit -Hn", callers(w), need, process.FileLimit())
	}
	return nil
}

func callers(w *workload.Workload) int { return w.Nodes + w.RouterCount() }

// isolate runs the same command in namespaces of its own.
func isolate(ctx context.Context, args []string) error {
	cmd := process.Self(args...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	network.Isolate(cmd)
	inner, err := process.Start(cmd, nil)
	if err != nil {
		return fmt.Errorf("this workload's faults need a private network, and so root or user namespaces: %w", err)
	}
	defer context.AfterFunc(ctx, func() { inner.Signal(syscall.SIGTERM) })()
	if state := inner.Wait(); !state.Exited() {
		return fmt.Errorf("the run ended with %v", state)
	}
	return exitCode(inner.Wait().ExitCode())
}

// settle completes the settings: addresses, certificates and the outside source.
func (r *runCommand) settle(ctx context.Context, t *trial, addresses []netip.AddrPort) (source *discovery.Source, err error) {
	w, s := t.Plan.Workload, &t.Settings
	if r.Packets > 0 {
		since := "from the start"
		if r.NarrowLate {
			since = "once the state was loaded"
		}
		t.Remark("Each server's link passed %d packets a second each way, %s.", r.Packets, since)
	}
	if process.FileLimit() < callers(w)+ownFiles {
		t.Remark("A process could open %d files, so no one server had room for all %d nodes and routers.", process.FileLimit(), callers(w))
	}
	for _, a := range addresses[:w.Servers] {
		s.Voters = append(s.Voters, a.String())
	}
	s.Next = r.Next
	if s.Program = r.Program; aimsAtPhase(w) {
		s.Linger = linger
	}
	if r.TLS {
		s.Authority = filepath.Join(t.scratch, "authority")
		if _, err := certs.NewAuthority(s.Authority); err != nil {
			return nil, err
		}
	}
	if r.Discovery == "dns" {
		source, err = discovery.DNS(ctx, t.scratch, addresses[:w.Servers])
	} else {
		source, err = discovery.File(t.scratch, addresses[:w.Servers])
	}
	if err == nil {
		s.Discovery = source.Name
	}
	return source, err
}

// conduct is the run itself. It leaves no process and no data directory behind.
func (r *runCommand) conduct(ctx context.Context, t *trial, cfg cluster.Config, source *discovery.Source) (err error) {
	seating := seat(t)
	t.Cores, cfg.Seats, cfg.Logs = seating.Fleet, seating.Seats, t.Logs
	if len(t.Plan.Delays) > 0 {
		defer process.ConfineSelf(seating.Fleet)() // This process then delivers most packets, which must not take the servers' cores.
	}
	if cfg.Disks, err = makeDisks(cmp.Or(r.Data, t.out)); err != nil {
		return err
	}
	defer os.RemoveAll(cfg.Disks)
	watcher := watch.New(t.Rig)
	servers, err := cluster.New(t.Rig, cfg, watcher)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, servers.Close()) }()
	nodes := fleet.New(t.Rig, t.Config, cfg.Firewall)
	defer nodes.Close()
	c := conductor.New(t.Rig, conductor.Config{
		Fleet: nodes, Watcher: watcher, Cluster: servers, Firewall: cfg.Firewall,
		Publish: func(voters []system.Server) error { return source.Publish(system.Addresses(voters)) },
	})

	founding, cancel := context.WithTimeout(ctx, foundPatience)
	defer cancel()
	if err := servers.Found(founding); err != nil {
		return err
	}
	borrowing, stop := context.WithCancel(ctx)
	defer stop()
	go nodes.Borrow(borrowing, servers.SpareCores)
	if err := nodes.Prepare(ctx); err != nil {
		return err
	}
	if r.Packets > 0 && r.NarrowLate {
		if err := network.Narrow(cfg.Addresses, r.Packets); err != nil {
			return err
		}
	}
	t.play(ctx, c, t.Now()+conductor.Notice)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	c.Revive()
	defer watcher.Settle()
	return nodes.Finish(ctx)
}

// makeDisks makes a directory in root for the servers' disks.
func makeDisks(root string) (string, error) {
	if err := os.MkdirAll(root, 0o755); err != nil {
		return "", err
	}
	return os.MkdirTemp(root, "data-")
}

// seat divides the cores, and says where that falls short of the workload.
func seat(t *trial) process.Seating {
	w, cores := t.Plan.Workload, process.Cores()
	perServer, servers := int(math.Ceil(w.ServerCores)), len(w.ServerNames())
	seating := process.Seat(cores, w.Servers, servers, perServer)
	if float64(perServer) != w.ServerCores {
		t.Remark("server_cores was rounded up to %d: servers are capped by whole cores.", perServer)
	}
	if len(seating.Fleet) == len(cores) {
		t.Remark("With only %d cores, the servers shared theirs with each other and with the fleet.", len(cores))
	} else if len(seating.Seats) < servers {
		t.Remark("The %d servers shared %d sets of %d cores; the fleet had %d others.", servers, len(seating.Seats), perServer, len(seating.Fleet))
	}
	return seating
}
