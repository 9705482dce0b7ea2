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

	"tenure/verify/rig"
)

// A fleet is one database under Patroni, with an application writing, and a Tenure for it to use in place of etcd.
// Patroni has a certificate for its own prefix, and knows Tenure by a DNS name for each voter.
type fleet struct {
	*site
	patroni *patroni
	app     *application
	// primary is the node that was when the application began, and is to stay so.
	primary *node
	voters  []int // Tenure's, by number.
}

// fleetFlags are shared by the commands that use a fleet.
type fleetFlags struct {
	PatroniSource string `placeholder:"DIR" help:"Run the Patroni in this directory, and not the one that is installed."`
	Keep          bool   `help:"Keep the directory, with its logs."`

	asynchronous bool
}

// fleetTimes are Patroni's defaults, but that it asks ten times as often, and so meets every outage.
var fleetTimes = patroniTimes{TTL: 30, LoopWait: 1, RetryTimeout: 10, StartTimeout: 300}

const (
	// outlastLeases is long enough for any lease that is not being renewed to end, and for Patroni to act on that.
	outlastLeases = 40 * time.Second
	fleetPrefix   = "/service/postgres/"
	etcdPort      = "2379"
)

var tenureNames = []string{"tenure-1.test", "tenure-2.test", "tenure-3.test"}

// isolated, in the environment, says that we have a network and mounts of our own.
const isolated = "FAILOVER_ISOLATED"

// isolate runs this program again with those.
func isolate(ctx context.Context, flags ...string) error {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", slices.Concat(os.Args[1:], flags)...)
	cmd.Env = append(os.Environ(), isolated+"=1")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return inOrder(func() error { return rig.Run(exec.CommandContext(ctx, "go", "mod", "download")) }, cmd.Run)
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

// run plays a story, once the application is committing.
func (o *fleetFlags) run(ctx context.Context, onEtcd bool, times patroniTimes, story func(context.Context, *fleet) error) (err error) {
	if os.Getenv(isolated) == "" {
		return isolate(ctx)
	}
	if err := rig.LoopbackUp(); err != nil {
		return err
	}
	s, err := newSite()
	if err != nil {
		return err
	}
	defer func() { s.close(o.Keep || err != nil) }()
	f := &fleet{site: s, patroni: &patroni{site: s, times: times}}
	if err := f.foundTenure(ctx); err != nil {
		return err
	}
	// The page asks for a Python that has no pyOpenSSL.
	if err := os.WriteFile(filepath.Join(s.dir, "OpenSSL.py"), []byte("raise ImportError\n"), 0o644); err != nil {
		return err
	}
	s.env = append(s.env, "PYTHONPATH="+s.dir+":"+o.PatroniSource)
	if !onEtcd {
		f.useTenure()
	} else if err := f.patroni.found(ctx); err != nil {
		return err
	}
	for _, n := range s.nodes {
		n.asynchronous = o.asynchronous
		if err := f.patroni.start(n); err != nil {
			return err
		}
	}
	if f.app, err = startApplication(ctx, s.nodes); err != nil {
		return err
	}
	defer f.app.stop()
	f.primary = f.app.primary()
	return story(ctx, f)
}

// keepsItsPrimary plays a story, during which the primary must stay as it is, be the only one, and lose no row.
func (f *fleet) keepsItsPrimary(ctx context.Context, story func(context.Context) error) error {
	began := time.Now()
	watched, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for _, standby := range f.others(f.primary) {
		go func() { fail(standby.staysAStandby(watched)) }()
	}
	err := story(watched)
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
	hosts := slices.Clone(tenureNames)
	for i := range 3 * (maxSwaps + 1) {
		hosts = append(hosts, f.host(i+1))
	}
	return inOrder(
		func() error { return rig.Run(exec.CommandContext(ctx, "go", "build", "-o", f.dir, "./cmd/tenure")) },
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

// reshape makes three new servers the voters, and destroys the old ones.
func (f *fleet) reshape(ctx context.Context, verb string) error {
	old, last := f.voters, slices.Max(append(f.voters, 0))
	f.voters = []int{last + 1, last + 2, last + 3}
	var addresses []string
	for _, i := range f.voters {
		addresses = append(addresses, f.server(i).Address())
		if err := f.startServer(ctx, i); err != nil {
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

func (f *fleet) startServer(ctx context.Context, i int) error {
	return f.serve(ctx, i, "--certs", f.dir+"/certs/server", "--etcd-listen", net.JoinHostPort(f.host(i), etcdPort),
		"--etcd-advertise", net.JoinHostPort(tenureNames[slices.Index(f.voters, i)], etcdPort))
}

// publish points the DNS names at the voters.
func (f *fleet) publish() error {
	text := "127.0.0.1 localhost\n"
	for place, i := range f.voters {
		text += f.host(i) + " " + tenureNames[place] + "\n"
	}
	return os.WriteFile(filepath.Join(f.dir, "hosts"), []byte(text), 0o644)
}

// useTenure takes effect on each node at its next start.
func (f *fleet) useTenure() {
	f.patroni.store = fmt.Sprintf(`{protocol: https, hosts: "%s:%s", cacert: %[3]s/ca.crt, cert: %[3]s/tls.crt, key: %[3]s/tls.key}`,
		strings.Join(tenureNames, ":"+etcdPort+","), etcdPort, f.patronisCerts())
}

func (f *fleet) patronisCerts() string { return f.dir + "/certs/etcd-postgres" }

// patronictl uses a node's configuration.
func (f *fleet) patronictl(ctx context.Context, n *node, args ...string) *exec.Cmd {
	return f.command(ctx, f.dir, append([]string{"patronictl", "-c", filepath.Join(n.dir, "patroni.yml")}, args...))
}

// awaitMembers waits until the primary's store lists just these nodes, with the primary as their leader.
func (f *fleet) awaitMembers(ctx context.Context, nodes []*node) error {
	return eventually(ctx, "Patroni to list the nodes", func() bool {
		roles := f.roles(ctx, f.primary)
		return len(roles) == len(nodes) && roles[f.primary.name] == "Leader"
	})
}

// roles returns what `patronictl list` shows at a node, by name.
func (f *fleet) roles(ctx context.Context, at *node) map[string]string {
	var members []struct{ Member, Role string }
	if text, err := f.patronictl(ctx, at, "list", "--format", "json").Output(); err != nil || json.Unmarshal(text, &members) != nil {
		return nil
	}
	roles := map[string]string{}
	for _, m := range members {
		roles[m.Member] = m.Role
	}
	return roles
}

// maxSwaps bounds the addresses that the servers' certificate names.
const maxSwaps = 10

// patroniSwap has Patroni on Tenure while Tenure's leader loses power, and then all three servers are replaced, the dead
// one too. The old ones are destroyed at once, before the DNS names are changed, and Patroni is told nothing.
type patroniSwap struct {
	Fleet fleetFlags `embed:""`
	Swaps int        `default:"2" help:"How many times, up to ten."`
}

func (o *patroniSwap) Run(ctx context.Context) error {
	return o.Fleet.run(ctx, false, fleetTimes, func(ctx context.Context, f *fleet) error {
		return f.keepsItsPrimary(ctx, func(ctx context.Context) (err error) {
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
	})
}

// cutLeadersPower drops its packets first, so that it closes no connection, and nothing refuses a new one.
func (f *fleet) cutLeadersPower(ctx context.Context) error {
	i, err := f.leader(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "s%d loses power\n", i)
	defer killAllIn(f.serverDir(i))
	return errors.Join(rig.Drop("ip saddr "+f.host(i)), rig.Drop("ip daddr "+f.host(i)))
}

func (f *fleet) leader(ctx context.Context) (i int, err error) {
	var status struct{ Leader string }
	text, err := f.command(ctx, f.dir, []string{f.dir + "/tenure", "cluster", "status", "--json"}).Output()
	if err := errors.Join(err, json.Unmarshal(text, &status)); err != nil {
		return 0, fmt.Errorf("ask who leads: %w", err)
	}
	if _, err := fmt.Sscanf(status.Leader, "s%d", &i); err != nil {
		return 0, fmt.Errorf("the leader is %q: %w", status.Leader, err)
	}
	return i, nil
}

// patroniSick has the server that Patroni uses cut off from its peers, and then the next frozen. Beside that one the primary is lost.
type patroniSick struct {
	Fleet fleetFlags `embed:""`
	Last  string     `default:"frozen" enum:"frozen,cut-off" help:"Which fault comes last, and lasts while the primary is lost."`
}

func (o *patroniSick) Run(ctx context.Context) error {
	return o.Fleet.run(ctx, false, fleetTimes, func(ctx context.Context, f *fleet) error {
		freeze := func(i int) error { signalAll(processesIn(f.serverDir(i)), syscall.SIGSTOP); return nil }
		cutOff := func(i int) error {
			return errors.Join(rig.Drop("ip saddr "+f.host(i)+" tcp sport != "+etcdPort), rig.Drop("ip daddr "+f.host(i)+" tcp dport != "+etcdPort))
		}
		first, last := cutOff, freeze
		if o.Last != "frozen" {
			first, last = freeze, cutOff
		}
		mend := func() error {
			signalAll(processesIn(f.serverDir(1)), syscall.SIGCONT)
			return errors.Join(rig.Heal(),
				eventually(ctx, "three sound servers", func() bool { return f.run(ctx, f.dir+"/tenure", "health", "--strict") == nil }))
		}
		err := f.keepsItsPrimary(ctx, func(ctx context.Context) error {
			outlast := func() error { return pause(ctx, outlastLeases) }
			startsAfresh := func() error { return f.awaitMembers(ctx, f.nodes) } // patronictl does, beside a first name that is sick.
			return inOrder(func() error { return first(1) }, outlast, startsAfresh, mend, func() error { return last(2) }, outlast)
		})
		if err != nil {
			return err
		}
		f.primary.kill()
		_, err = f.app.firstCommit(ctx, time.Now(), func(c commit) bool { return c.node != f.primary })
		return errors.Join(err, f.app.noRowIsLost(ctx))
	})
}

// named returns those of a node's processes whose command lines have a word.
func (n *node) named(word string) []int {
	return slices.DeleteFunc(n.processes(), func(pid int) bool {
		command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // It may have ended.
		return !strings.Contains(string(command), word)
	})
}
