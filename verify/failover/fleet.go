//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A fleet is one database under Patroni, with an application writing, and a Tenure for it to use in place of etcd.
// Patroni has a certificate for its own prefix, and knows Tenure by one DNS name.
type fleet struct {
	*site
	patroni *patroni
	app     *application
	// primary is the node that was when the application began, and is to stay so.
	primary *node
	voters  []int // Tenure's, by number.
	// advertise is empty if each server gives its own address in the member list.
	advertise string
}

// fleetFlags are shared by the commands that use a fleet.
type fleetFlags struct {
	PatroniSource string `placeholder:"DIR" help:"Run the Patroni in this directory, and not the one that is installed."`
	OwnAddresses  bool   `help:"Have each server advertise its own address, and not the DNS name."`
	Keep          bool   `help:"Keep the directory, with its logs."`
}

// fleetTimes are Patroni's defaults, but that it asks ten times as often, and so meets every outage.
var fleetTimes = patroniTimes{TTL: 30, LoopWait: 1, RetryTimeout: 10, StartTimeout: 300}

const (
	// outlastLeases is long enough for any lease that is not being renewed to end, and for Patroni to act on that.
	outlastLeases = 40 * time.Second
	fleetPrefix   = "/service/postgres/"
	tenureName    = "tenure.test"
	etcdPort      = "2379"
)

// isolated, in the environment, says that we have a network and mounts of our own.
const isolated = "FAILOVER_ISOLATED"

// isolate runs this program again with those.
func isolate(ctx context.Context) error {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	cmd.Env = append(os.Environ(), isolated+"=1")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return inOrder(func() error { return complete(exec.CommandContext(ctx, "go", "mod", "download")) }, cmd.Run)
}

// inOrder stops at the first step that fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// run plays a story, during which the primary must stay as it is, be the only one, and lose no row.
func (o *fleetFlags) run(ctx context.Context, onEtcd bool, story func(context.Context, *fleet) error) (err error) {
	if os.Getenv(isolated) == "" {
		return isolate(ctx)
	}
	if err := complete(exec.Command("ip", "link", "set", "lo", "up")); err != nil {
		return err
	}
	s, err := newSite()
	if err != nil {
		return err
	}
	defer func() { s.close(o.Keep || err != nil) }()
	f := &fleet{site: s, patroni: &patroni{site: s, times: fleetTimes}}
	if !o.OwnAddresses {
		f.advertise = net.JoinHostPort(tenureName, etcdPort)
	}
	if err := f.foundTenure(ctx); err != nil {
		return err
	}
	s.env = append(s.env, "PYTHONPATH="+o.PatroniSource)
	if !onEtcd {
		f.useTenure()
	} else if err := f.patroni.found(ctx); err != nil {
		return err
	}
	for _, n := range s.nodes {
		if err := f.patroni.start(n); err != nil {
			return err
		}
	}
	if f.app, err = startApplication(ctx, s.nodes, 0); err != nil {
		return err
	}
	defer f.app.stop()
	f.primary = f.app.primary()

	began := time.Now()
	watched, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for _, standby := range f.others(f.primary) {
		go func() { fail(standby.staysAStandby(watched)) }()
	}
	err = story(watched, f)
	if err := cmp.Or(context.Cause(watched), err); err != nil {
		return err
	}
	return f.judge(ctx, began)
}

// staysAStandby returns when it does not, or the context ends.
func (n *node) staysAStandby(ctx context.Context) error {
	for pause(ctx, 100*time.Millisecond) == nil {
		if recovering, _ := n.column(ctx, "select pg_is_in_recovery()::int"); slices.Contains(recovering, 0) {
			return fmt.Errorf("%s was promoted", n.name)
		}
	}
	return nil
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (f *fleet) judge(ctx context.Context, began time.Time) error {
	commits := slices.DeleteFunc(slices.Clone(f.app.committed()), func(c commit) bool { return c.acked.Before(began) })
	var gap time.Duration
	for i := 1; i < len(commits); i++ {
		gap = max(gap, commits[i].acked.Sub(commits[i-1].acked))
	}
	if slices.ContainsFunc(commits, func(c commit) bool { return c.node != f.primary || c.serverStarted.After(began) }) {
		return errors.New("the primary was replaced or restarted")
	}
	if _, err := f.app.firstCommit(ctx, time.Now(), func(commit) bool { return true }); err != nil {
		return err
	}
	if err := errors.Join(f.awaitMembers(ctx, f.nodes), f.app.noRowIsLost(ctx)); err != nil {
		return err
	}
	fmt.Printf("%s stayed the only primary for %v. None of its %d rows was lost, and the longest wait for one was %v.\n",
		f.primary.name, time.Since(began).Round(time.Second), len(commits), gap.Round(time.Millisecond))
	return nil
}

func (f *fleet) foundTenure(ctx context.Context) error {
	hosts := []string{tenureName}
	for i := range 3 * (maxSwaps + 1) {
		hosts = append(hosts, f.host(i+1))
	}
	return inOrder(
		func() error { return complete(exec.CommandContext(ctx, "go", "build", "-o", f.dir, "./cmd/tenure")) },
		func() error { return f.run(ctx, f.dir+"/tenure", "certs", "init", "--hosts", strings.Join(hosts, ",")) },
		func() error {
			return f.run(ctx, f.dir+"/tenure", "certs", "issue", "etcd", "postgres", "--prefix", fleetPrefix)
		},
		func() error {
			f.env = append(f.env, "TENURE_CERTS="+f.dir+"/certs/operator")
			return f.reshape(ctx, "init")
		},
		f.publish,
		// The mount is this process's own, as its network is.
		func() error {
			return syscall.Mount(filepath.Join(f.dir, "hosts"), "/etc/hosts", "", syscall.MS_BIND, "")
		},
	)
}

func (f *fleet) host(i int) string      { return fmt.Sprint(f.subnet, i) }
func (f *fleet) serverDir(i int) string { return filepath.Join(f.dir, fmt.Sprint("s", i)) }

// reshape makes three new servers the voters, and destroys the old ones.
func (f *fleet) reshape(ctx context.Context, verb string) error {
	old, last := f.voters, slices.Max(append(f.voters, 0))
	f.voters = []int{last + 1, last + 2, last + 3}
	var addresses []string
	for _, i := range f.voters {
		addresses = append(addresses, f.host(i)+":17400")
		if err := f.startServer(ctx, i, f.host(i)+":17400"); err != nil {
			return err
		}
	}
	if err := f.run(ctx, append([]string{f.dir + "/tenure", "cluster", verb, "--timeout=60s"}, addresses...)...); err != nil {
		return err
	}
	f.env = append(f.env, "TENURE_SERVERS="+strings.Join(addresses, ","))
	for _, i := range old {
		killAllIn(f.serverDir(i))
	}
	return nil
}

func (f *fleet) startServer(ctx context.Context, i int, address string) error {
	name := fmt.Sprint("s", i)
	listens := func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	}
	return inOrder(
		func() error { return f.run(ctx, "mkdir", name) },
		func() error {
			return f.spawn(name, f.serverDir(i), f.dir+"/tenure", "serve", "--name", name, "--data-dir", "data", "--listen", address,
				"--certs", f.dir+"/certs/server", "--etcd-listen", net.JoinHostPort(f.host(i), etcdPort), "--etcd-advertise", f.advertise)
		},
		func() error { return eventually(ctx, name+" to listen", listens) },
	)
}

// publish points the DNS name at the voters.
func (f *fleet) publish() error {
	text := "127.0.0.1 localhost\n"
	for _, i := range f.voters {
		text += f.host(i) + " " + tenureName + "\n"
	}
	return os.WriteFile(filepath.Join(f.dir, "hosts"), []byte(text), 0o644)
}

// useTenure takes effect on each node at its next start.
func (f *fleet) useTenure() {
	f.patroni.store = fmt.Sprintf(`{protocol: https, host: "%s:%s", cacert: %[3]s/ca.crt, cert: %[3]s/tls.crt, key: %[3]s/tls.key}`,
		tenureName, etcdPort, f.patronisCerts())
}

func (f *fleet) patronisCerts() string { return f.dir + "/certs/etcd-postgres" }

// patronictl uses the store that the primary does.
func (f *fleet) patronictl(ctx context.Context, args ...string) *exec.Cmd {
	return f.command(ctx, f.dir, append([]string{"patronictl", "-c", filepath.Join(f.primary.dir, "patroni.yml")}, args...))
}

// awaitMembers waits until the primary's store lists just these nodes, with the primary as their leader.
func (f *fleet) awaitMembers(ctx context.Context, nodes []*node) error {
	type member struct{ Member, Role string }
	return eventually(ctx, "Patroni to list the nodes", func() bool {
		var members []member
		text, err := f.patronictl(ctx, "list", "--format", "json").Output()
		if err != nil || json.Unmarshal(text, &members) != nil {
			return false
		}
		return len(members) == len(nodes) && slices.Contains(members, member{f.primary.name, "Leader"})
	})
}

// maxSwaps bounds the addresses that the servers' certificate names.
const maxSwaps = 10

// patroniSwap has Patroni on Tenure while Tenure's leader loses power, and then all three servers are replaced, the dead
// one too. The old ones are destroyed at once, before the DNS name is changed, and Patroni is told nothing.
type patroniSwap struct {
	Fleet fleetFlags `embed:""`
	Swaps int        `default:"2" help:"How many times, up to ten."`
}

func (o *patroniSwap) Run(ctx context.Context) error {
	return o.Fleet.run(ctx, false, func(ctx context.Context, f *fleet) (err error) {
		for i := 0; i < min(o.Swaps, maxSwaps) && err == nil; i++ {
			err = inOrder(
				func() error { return f.cutLeadersPower(ctx) },
				func() error { return pause(ctx, outlastLeases) },
				func() error { return f.reshape(ctx, "reshape") },
				f.publish,
				func() error { return pause(ctx, outlastLeases) },
			)
		}
		return err
	})
}

// cutLeadersPower drops its packets first, so that it closes no connection, and nothing refuses a new one.
func (f *fleet) cutLeadersPower(ctx context.Context) error {
	var status struct{ Leader string }
	text, err := f.command(ctx, f.dir, []string{f.dir + "/tenure", "cluster", "status", "--json"}).Output()
	if err := errors.Join(err, json.Unmarshal(text, &status)); err != nil {
		return fmt.Errorf("ask who leads: %w", err)
	}
	var i int
	if _, err := fmt.Sscanf(status.Leader, "s%d", &i); err != nil {
		return fmt.Errorf("the leader is %q: %w", status.Leader, err)
	}
	fmt.Fprintln(os.Stderr, status.Leader, "loses power")
	defer killAllIn(f.serverDir(i))
	return complete(exec.Command("nft", fmt.Sprintf(
		"table ip power { chain in { type filter hook input priority 0; ip saddr %[1]s drop; ip daddr %[1]s drop; }; }", f.host(i))))
}

// patroniMove follows docs/operate/patroni.md, badly: one standby is forgotten on etcd until long after the rest have
// moved and resumed, and the import is repeated when it should not be.
type patroniMove struct {
	Fleet   fleetFlags `embed:""`
	NoPause bool       `help:"Leave out the pause, to see that the run then fails."`
}

func (o *patroniMove) Run(ctx context.Context) error {
	return o.Fleet.run(ctx, true, func(ctx context.Context, f *fleet) error {
		standby, forgotten := f.others(f.primary)[0], f.others(f.primary)[1]
		return inOrder(
			func() error { return o.patronictl(ctx, f, "pause") },
			func() error { return f.importKeys(ctx) },
			func() error { f.useTenure(); return f.restartPatroni(ctx, f.primary) },
			func() error { return f.restartPatroni(ctx, standby) },
			func() error { return pause(ctx, outlastLeases) },
			func() error { return f.awaitMembers(ctx, []*node{f.primary, standby}) },
			func() error { return o.patronictl(ctx, f, "resume") },
			func() error { return f.importIsRefused(ctx) },
			func() error { return pause(ctx, outlastLeases) },
			func() error { return f.restartPatroni(ctx, forgotten) },
		)
	})
}

func (o *patroniMove) patronictl(ctx context.Context, f *fleet, verb string) error {
	if o.NoPause {
		return nil
	}
	return complete(f.patronictl(ctx, verb, "--wait"))
}

func (f *fleet) importKeys(ctx context.Context, flags ...string) error {
	return f.run(ctx, append([]string{f.dir + "/tenure", "etcd", "import", fleetPrefix, "--certs", f.patronisCerts(),
		"--from", "http://" + f.coordinators(12379)[0], "--to", net.JoinHostPort(tenureName, etcdPort)}, flags...)...)
}

func (f *fleet) importIsRefused(ctx context.Context) error {
	if err := f.importKeys(ctx, "--overwrite"); !strings.Contains(fmt.Sprint(err), "a client of Tenure holds") {
		return fmt.Errorf("an import over the live cluster was not refused: %v", err)
	}
	return nil
}

// restartPatroni leaves PostgreSQL running, if the cluster is paused.
func (f *fleet) restartPatroni(ctx context.Context, n *node) error {
	signalAll(n.named("patroni.yml"), syscall.SIGTERM)
	return inOrder(
		func() error {
			return eventually(ctx, "Patroni to end", func() bool { return len(n.named("patroni.yml")) == 0 })
		},
		func() error { return f.patroni.start(n) },
		func() error {
			return eventually(ctx, "Patroni to start", func() bool { _, err := callPatroni(ctx, n, "GET", "/cluster", ""); return err == nil })
		},
	)
}

// named returns those of a node's processes whose command lines have a word.
func (n *node) named(word string) []int {
	return slices.DeleteFunc(n.processes(), func(pid int) bool {
		command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // It may have ended.
		return !strings.Contains(string(command), word)
	})
}
