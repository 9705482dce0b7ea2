//go:build linux

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tenure/internal/network/certs"
)

// hold has a script run `tenure hold`, which is its arguments, in the cluster's directory. Much of what that
// starts is meant to outlive it, so whatever still works in the directory is killed when the test ends.
func (c *cluster) hold(script, node string, flags ...string) *process {
	cmd := exec.Command("sh", append([]string{"-c", script, "sh", must(os.Executable()),
		"hold", "orders", "--node", node, "--ttl=4s", "--demote-time=1s", "--stop-time=1s"}, flags...)...)
	cmd.Dir = c.dir
	cmd.Env = []string{asTenure + "=1", "PATH=" + os.Getenv("PATH"), "GORACE=atexit_sleep_ms=0",
		"TENURE_FENCED=true",      // Most of these databases are files, with no process to kill.
		"TENURE_NO_POSITION=true", // A --position overrides it.
		"TENURE_SERVERS=" + strings.Join(addresses(c.servers), ",")}
	p := start(c.t, cmd)
	c.t.Cleanup(func() { killAllIn(c.t, c.dir) })
	return p
}

// killAllIn kills every process that works in a directory of the test's, or below it.
func killAllIn(t *testing.T, dir string) {
	eventually(t, "the processes in "+dir+" to die", func() (gone bool) {
		gone = true
		for _, link := range must(filepath.Glob("/proc/[0-9]*/cwd")) {
			if cwd, _ := os.Readlink(link); strings.HasPrefix(cwd, dir) {
				syscall.Kill(must(strconv.Atoi(strings.Split(link, "/")[2])), syscall.SIGKILL)
				gone = false
			}
		}
		return gone
	})
}

// holding runs `tenure hold` for a database that does nothing but record its hooks in one file.
func (c *cluster) holding(node string, position int, flags ...string) *process {
	record := func(hook string) string { return fmt.Sprintf("echo %s %s $TENURE_TOKEN >>%s/hooks", node, hook, c.dir) }
	p := c.hold(`exec "$@"`, node, append([]string{
		"--position", fmt.Sprint("echo ", position), "--check", fmt.Sprintf("! test -e %s/%s-sick", c.dir, node),
		"--promote", record("promote"), "--demote", record("demote"), "--stop", record("stop"),
	}, flags...)...)
	p.prints("standing")
	return p
}

// hooks returns the hooks that have run for leases, in order and without their tokens.
func (c *cluster) hooks() (hooks []string) {
	for line := range strings.Lines(string(must(os.ReadFile(filepath.Join(c.dir, "hooks"))))) {
		if words := strings.Fields(line); len(words) == 3 {
			hooks = append(hooks, words[0]+" "+words[1])
		}
	}
	return slices.Compact(hooks)
}

// descendants returns the ids of the processes that one has started, and theirs, with their command lines.
func descendants(ancestor int) map[int]string {
	children := map[string][]string{}
	for _, entry := range must(os.ReadDir("/proc")) {
		stat, _ := os.ReadFile("/proc/" + entry.Name() + "/stat") // It may have ended, or be no process.
		if after := bytes.LastIndex(stat, []byte(") ")); after > 0 && entry.IsDir() {
			parent := string(bytes.SplitN(stat[after:], []byte(" "), 4)[2])
			children[parent] = append(children[parent], entry.Name())
		}
	}
	all := map[int]string{}
	for found := children[strconv.Itoa(ancestor)]; len(found) > 0; found = found[1:] {
		pid := found[0]
		command, _ := os.ReadFile("/proc/" + pid + "/cmdline")
		all[must(strconv.Atoi(pid))] = strings.ReplaceAll(string(command), "\x00", " ")
		found = append(found, children[pid]...)
		delete(children, pid)
	}
	return all
}

// signalBelow signals those of a process's descendants whose command lines begin so, and reports whether there are any.
func (p *process) signalBelow(s syscall.Signal, prefix string) (found bool) {
	for pid, command := range descendants(p.cmd.Process.Pid) {
		if strings.HasPrefix(command, prefix) {
			syscall.Kill(pid, s)
			found = true
		}
	}
	return found
}

func TestHoldEndsOneReignBeforeTheNextBegins(t *testing.T) {
	move := func(c *cluster, _ *process) { c.tenure("lease", "move", "orders", "c").succeeds() }
	monitored := []string{"--monitor", "until test -e dead; do sleep 0.05; done"}
	for name, test := range map[string]struct {
		flags  []string
		fault  func(c *cluster, a *process)
		ending string
	}{
		"the shard is moved":     {nil, move, "a demote"},
		"demote hangs":           {[]string{"--demote", `test -z "$TENURE_TOKEN" || sleep 60`}, move, "a stop"},
		"the database sickens":   {nil, func(c *cluster, _ *process) { os.WriteFile(c.dir+"/a-sick", nil, 0o600) }, "a demote"},
		"the database dies":      {monitored, func(c *cluster, _ *process) { os.WriteFile(c.dir+"/dead", nil, 0o600) }, "a demote"},
		"hold is asked to stop":  {nil, func(_ *cluster, a *process) { a.signal(syscall.SIGTERM); a.succeeds() }, "a demote"},
		"hold is killed":         {nil, func(_ *cluster, a *process) { a.kill() }, "a stop"},
		"killed; stop mistyped":  {[]string{"--stop", "no-such-command"}, func(_ *cluster, a *process) { a.signal(syscall.SIGKILL) }, "a demote"},
		"hold is frozen":         {nil, func(_ *cluster, a *process) { a.freeze() }, "a stop"},
		"the watchdog is killed": {nil, func(_ *cluster, a *process) { a.signalBelow(syscall.SIGKILL, "tenure watchdog") }, "a demote"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t).founded()
			a := c.holding("a", 0, test.flags...)
			a.prints("msg=leading")
			c.holding("b", 8, "--priority=1")
			further := c.holding("c", 9)
			test.fault(c, a)
			further.prints("msg=leading")
			equal(t, c.hooks(), []string{"a promote", test.ending, "c promote"})
		})
	}
}

func TestAShardWhoseMoveFailsGoesBackToTheFurthestReplica(t *testing.T) {
	c := newCluster(t).founded()
	a := c.holding("a", 9)
	a.prints("msg=leading")
	c.holding("b", 0, "--promote", "false", "--demote", "true")
	c.holding("c", 1)
	c.tenure("lease", "move", "orders", "b", "--no-wait").succeeds()
	eventually(t, "the next promotion", func() bool { return len(c.hooks()) >= 3 })
	equal(t, c.hooks(), []string{"a promote", "a demote", "a promote"})
}

func TestHoldPromotesNoReplicaBeyondItsMaxLagUntilAnOperatorDoes(t *testing.T) {
	c := newCluster(t).founded()
	leaderIsAhead := fmt.Sprintf("if grep -q 'a promote' %s/hooks; then echo 1000; else echo 5; fi", c.dir)
	a := c.holding("a", 0, "--max-lag=100", "--position", leaderIsAhead)
	explains := func(text string) {
		eventually(t, text, func() bool {
			return strings.Contains(c.tenure("lease", "get", "orders").succeeds().stdout.String(), text)
		})
	}
	explains("last known position is 1000")
	b := c.holding("b", 5)
	a.kill()
	explains("more than max_lag (100) behind position 1000")
	c.tenure("cluster", "status").succeeds("orders is unled: .*max_lag")
	c.tenure("lease", "get", "orders", "--json").succeeds(`"candidates":\[{"node":"b","live":true,"position":"5"}\],"why_unled":`)
	c.tenure("lease", "move", "orders", "b", "--no-wait").succeeds() // As if it had been meant for the holder.
	time.Sleep(time.Second)
	explains("more than max_lag (100) behind position 1000")
	c.tenure("lease", "move", "orders", "b", "--accept-loss").succeeds()
	b.prints("msg=leading")
}

func TestHoldDoesNotLeadUnderAMaxLagThatCannotBeMeasured(t *testing.T) {
	c := newCluster(t).founded()
	a := c.holding("a", 0, "--max-lag=100", "--position", "! test -e mute && echo 1000")
	a.prints("msg=leading")
	check(t, os.WriteFile(filepath.Join(c.dir, "mute"), nil, 0o600))
	a.prints("stepping down.*--max-lag cannot be kept")
}

func TestAKilledHoldsWatchdogReleasesUnderTheNodesCertificate(t *testing.T) {
	c := newCluster(t).secured().founded()
	holding := func(node string) *process {
		return c.holding(node, 0, "--ttl=60s", "--certs", c.issue(certs.Request{Role: certs.Node, Name: node}))
	}
	a := holding("a")
	a.prints("msg=leading")
	b := holding("b")
	a.kill()
	b.prints("msg=leading")
	equal(t, c.hooks(), []string{"a promote", "a stop", "b promote"})
}

func TestAMonitorHookDoesNotOutliveItsLease(t *testing.T) {
	c := newCluster(t).founded()
	a := c.holding("a", 0, "--monitor", "echo monitoring as $$; exec sleep 60")
	a.prints(`monitoring as \d+`)
	pid := regexp.MustCompile(`monitoring as (\d+)`).FindStringSubmatch(a.stderr.String())[1]
	a.signal(syscall.SIGTERM)
	a.succeeds()
	eventually(t, "the hook to die", func() bool {
		_, err := os.Readlink("/proc/" + pid + "/cwd")
		return err != nil
	})
}

// The stop hook that follows each three failures succeeds, and says nothing for the demote hook.
func TestHoldWinsNoLeaseWhileItsDemoteHookAloneFails(t *testing.T) {
	c := newCluster(t).founded()
	a := c.holding("a", 9, "--demote", "false")
	a.prints(`msg=leading|declining.*hook is failing`)
	c.holding("b", 0)
	eventually(t, "one to be promoted", func() bool { return slices.Contains(c.hooks(), "a promote") || slices.Contains(c.hooks(), "b promote") })
	equal(t, c.hooks(), []string{"b promote"})
}

// The hook may have the kernel kill the database when it dies.
func TestAMonitorHookOutlivesTheDemotion(t *testing.T) {
	c := newCluster(t).founded()
	a := c.holding("a", 0, "--monitor", fmt.Sprintf("echo $$ >%s/monitor; echo monitoring; exec sleep 600", c.dir),
		"--demote", fmt.Sprintf(`if test -n "$TENURE_TOKEN" && test -e /proc/$(cat %s/monitor)/cwd; then echo still monitored; fi`, c.dir))
	a.prints("monitoring")
	a.signal(syscall.SIGTERM)
	a.succeeds()
	matches(t, a.stderr.String(), "still monitored")
}

func TestHoldDemotesThroughAnOutageAndThenResumes(t *testing.T) {
	c := newCluster(t).founded()
	a := c.holding("a", 0)
	a.prints("msg=leading")
	for _, m := range c.servers {
		m.freeze()
	}
	a.prints("not leading")
	for _, m := range c.servers {
		m.thaw()
	}
	a.prints(`(?s)msg=leading.*msg=leading`)
	equal(t, c.hooks(), []string{"a promote", "a demote", "a promote"})
}

func TestAFrozenHoldsPromoteHookDoesNotOutliveItsLease(t *testing.T) {
	c := newCluster(t).founded()
	a := c.holding("a", 0, "--promote", "sleep 60 & echo begun; wait", "--stop-is-final")
	a.prints("begun")
	a.freeze()
	c.holding("b", 0).prints("msg=leading")
	equal(t, c.hooks(), []string{"a stop", "b promote"})
	for _, command := range descendants(a.cmd.Process.Pid) {
		if strings.Contains(command, "sleep 60") { // The hook's shell, or its child.
			t.Errorf("%q is still running", command)
		}
	}
}

func TestHoldPromotesAnyReplicaOnlyIfThatIsAskedFor(t *testing.T) {
	p := newPair(t)
	const unsaid = `unset TENURE_NO_POSITION; exec "$@"`
	p.nodeUnder(unsaid, "a").fails("Give --position COMMAND, .* or --no-position if")
	p.nodeUnder(unsaid, "a", "--position=echo 1", "--no-position").fails("give only one")
	p.nodeUnder(unsaid, "a", "--no-position").prints("msg=leading")
}

func TestAPrimaryWhoseHooksAreSlowAndSucceedIsNotDeposed(t *testing.T) {
	p := newPair(t)
	p.server()
	a := p.node("a", "--ttl=60s", "--max-lag=10", "--pids", "cat a.pid; [ ! -e busy ] || sleep 2.2",
		"--position", "[ ! -e busy ] || sleep 4; echo 1", "--check", "[ ! -e busy ] || { sleep 2.2; echo passed; }")
	a.prints("msg=leading")
	p.touch("busy")
	a.prints(`(?s)(text=passed.*){3}|stepping down`)
	if strings.Contains(a.stderr.String(), "stepping down") {
		t.Error("it was deposed")
	}
}

func TestAPrimaryThatPassesNoCheckWithinItsTimeIsDeposed(t *testing.T) {
	newPair(t).node("a", "--check-time=1s", "--check", "sleep 600").prints("stepping down.*--check-time")
}

// The database's volume has gone, so every hook fails. The ttl is longer than the test's patience.
func TestHoldLetsGoOfADatabaseThatHasDiedThoughItsStopHookFails(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]fault{"hold lives": func(pair, *process) {}, "hold is killed": killed} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			server, pids := p.server()
			a := p.node("a", pids, "--ttl=60s", "--demote", "[ -e a.pid ]", "--stop", "[ -e a.pid ]")
			a.prints("msg=leading")
			p.successor()
			check(t, os.Remove(p.path("a.pid")))
			a.prints("the stop hook failed, and the database may still be leading")
			if p.has("b.leads") {
				t.Fatal("b leads, and the database of a still runs")
			}
			fault(p, a)
			server.signal(syscall.SIGKILL)
			p.comes("b.leads")
		})
	}
}

// A service manager may send the signal to every process of the unit.
func TestHoldsWatchdogAndHooksSurviveSIGHUP(t *testing.T) {
	p := newPair(t)
	proceed := p.delayPromotions()
	a := p.node("a", "--ttl=60s", "--promote", "echo promoting; while [ -e waiting ]; do sleep 0.05; done",
		"--monitor", "echo monitoring; sleep 600", "--check", "[ ! -e sent ] || echo checked")
	hangUp := func() {
		a.signal(syscall.SIGHUP)
		a.signalBelow(syscall.SIGHUP, "")
	}
	a.prints("text=promoting")
	hangUp()
	proceed()
	a.prints("text=monitoring|stepping down")
	hangUp()
	p.touch("sent")
	if a.prints("(?s)(text=checked.*){2}|stepping down"); strings.Contains(a.stderr.String(), "stepping down") {
		t.Error("it was deposed")
	}
}
