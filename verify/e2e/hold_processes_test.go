//go:build linux

package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tenure/internal/process/procstat"
	"tenure/verify/known"
)

// Whoever waits for the promotion counts on this node to undo it. Its watchdog has died too, so only the intent tells of it.
func TestARestartedHoldUndoesAPromotionThatItsPredecessorBegan(t *testing.T) {
	t.Parallel()
	for name, again := range map[string]func(pair){
		"only a stop works": func(p pair) {
			p.node("a", "--position", "false", "--demote", "[ ! -e a.leads ]").prints("standing")
		},
		"the servers are out of reach": func(p pair) {
			for _, m := range p.servers {
				m.freeze()
			}
			p.node("a", "--demote", "./db demote a; touch demoted")
			p.comes("demoted")
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.daemon("0")
			proceed := p.delayPromotions()
			a := p.node("a", "--promote", "exec ./db ask", "--promote-time=10m")
			p.comes("promotions")
			killedWithWatchdog(p, a)
			again(p)
			proceed()
			p.comes("promoted")
			p.goes("a.leads")
		})
	}
}

// The server starts 150 sessions once it leads. Each is in a Unix session of its own, and does not notice the server's death.
func TestNoSessionOutlivesTheKillOfItsServer(t *testing.T) {
	t.Parallel()
	const script = `echo $$ >a.pid; until [ -e busy ]; do sleep 0.05; done
		for _ in $(seq 150); do setsid sleep 600 & echo $! >>sessions; done
		for _ in $(seq 20); do sleep 600 & done; touch begun; wait`
	for name, test := range map[string]struct {
		pids  string
		fault fault
	}{
		"hold is killed":          {"cat a.pid", killed},
		"hold is frozen":          {"cat a.pid", frozen},
		"both are killed":         {"cat a.pid", killedWithWatchdog},
		"the hook names them all": {"cat a.pid; [ ! -e begun ] || cat sessions", killedWithWatchdog},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			cmd := exec.Command("sh", "-c", script)
			cmd.Dir = p.dir
			start(t, cmd)
			a := p.node("a", "--pids", test.pids, "--ttl=6s", "--stop-time=2s", "--check", "echo >>checks")
			a.prints("msg=leading")
			p.touch("busy")
			p.comes("begun")
			if name != "hold is killed" { // Nobody may be left to look for them.
				eventually(t, "the watchdog to tie them", func() bool { return watchdogsFiles(a) > 2*170 }) // The last 20 allow for its other files.
			}
			checks := p.count("checks")
			eventually(t, "more checks", func() bool { return name != "the hook names them all" || p.count("checks") > checks+1 })
			neverPrinted(t, a, "the pids hook")
			test.fault(p, a)
			p.processesEnd("sessions")
		})
	}
}

func watchdogsFiles(hold *process) (most int) {
	for pid, command := range descendants(hold.cmd.Process.Pid) {
		if strings.HasPrefix(command, "tenure watchdog") {
			for _, table := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/fd", pid))) {
				files, _ := os.ReadDir(table) // The thread may have ended.
				most = max(most, len(files))
			}
		}
	}
	return most
}

// It answers nobody while it restarts or recovers, so its demote hook fails.
func TestADatabaseThatHasBeenDemotedIsNotStoppedForBeingSlow(t *testing.T) {
	p := newPair(t)
	a := p.node("a", "--demote", "echo >>demotions; [ ! -e restarting ] && ./db demote a", "--stop", "touch stopped")
	a.prints("msg=leading")
	p.successor()
	moved(p, a)
	p.comes("b.leads")
	p.touch("restarting")
	before := p.count("demotions")
	eventually(t, "more demotions", func() bool { return p.count("demotions") > before+5 })
	if p.has("stopped") {
		t.Error("it was stopped")
	}
}

func TestAStandbyThatIsPromotedByHandIsDemoted(t *testing.T) {
	p := newPair(t)
	p.node("b").prints("msg=leading")
	p.node("a").prints("standing")
	p.touch("a.leads")
	p.goes("a.leads")
}

// The database does not exist yet, so both hooks fail.
func TestAShardThatWasNeverDemotedDoesNotKeepHoldFromEnding(t *testing.T) {
	a := newPair(t).node("a", "--check-time=1s", "--demote", "false", "--stop", "false")
	a.prints("the stop hook failed")
	a.signal(syscall.SIGTERM)
	a.succeeds()
}

func TestADatabaseThatHasStartedSinceHoldIsNotStopped(t *testing.T) {
	p := newPair(t)
	a := p.node("a", "--check-time=1s", "--pids", "cat a.pid", "--demote", "echo >>demotions; false", "--stop", "echo >>stops; false")
	a.prints("the stop hook failed")
	p.server()
	demotes := func(times int) {
		times += p.count("demotions")
		eventually(t, "more demotions", func() bool { return p.count("demotions") >= times })
	}
	demotes(1) // A stop that was already due has then been tried.
	before := p.count("stops")
	demotes(3)
	equal(t, p.count("stops"), before)
}

func TestAHoldThatIsStartedAgainFromAnotherFolderLeavesThePrimaryAlone(t *testing.T) {
	p := newPair(t)
	p.node("a").prints("msg=leading")
	second := p.nodeUnder(`mkdir home && cd home && exec "$@"`, "a", "--demote", "rm -f ../a.leads")
	await(t, "the second to be refused", second.Exited())
	if !p.has("a.leads") {
		t.Error("the primary was demoted")
	}
	equal(t, second.Wait().ExitCode(), 3) // The shipped unit is not restarted after that.
}

// All that runs on the machine stands still, and so does the kernel's timer: without --pids there is none. When it wakes, the database
// may run before hold does.
func TestAPrimaryWhoseMachineIsPausedDoesNotWakeBesideItsSuccessor(t *testing.T) {
	p := newPair(t)
	bug := known.Bug(t, "paused-machine-leads-again")
	a := p.node("a", "--stop-is-final")
	a.prints("msg=leading")
	p.successor()
	paused := withWatchdog(p, a)
	p.comes("b.leads")
	if p.has("both") {
		bug.Errorf("a is still a primary when its machine wakes")
	}
	for _, pid := range paused {
		syscall.Kill(pid, syscall.SIGCONT)
	}
	p.goes("a.leads")
}

// The daemon takes longer than --promote-time. Nothing tells that from a daemon which has dropped the work.
func TestAPromotionThatWasHandedOnTakesNoEffectBesideTheNextPrimary(t *testing.T) {
	p := newPair(t)
	bug := known.Bug(t, "handed-on-promotion")
	p.daemon("6000")
	p.node("a", "--promote", "exec ./db ask", "--promote-time=1s", "--position", "[ ! -e asked ] && echo 1")
	p.comes("promotions")
	p.successor()
	p.comes("promoted")
	if p.has("both") {
		bug.Errorf("a was promoted beside b")
	}
	p.goes("a.leads")
}

func TestIdleConnectionsTakeFewOfAHoldsFiles(t *testing.T) {
	p := newPair(t)
	health, peers := p.healthAddress(1), p.subnet+"101:17403"
	a := p.nodeUnder(`ulimit -n 400; exec "$@"`, "a", "--ttl=60s", "--health-listen", health, "--peer-listen", peers, "--state-file", "state")
	a.prints("msg=leading")
	for _, address := range []string{health, peers} {
		for range 500 {
			conn := must(net.Dial("tcp", address))
			t.Cleanup(func() { conn.Close() })
		}
	}
	p.answers(1, "/primary/orders", 200)
	if files := must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", a.cmd.Process.Pid))); len(files) > 250 {
		t.Errorf("it has %d files open", len(files))
	}
	neverPrinted(t, a, "too many open files")
}

// The kernel kills only what the watchdog has tied, and that is frozen by the time that the session begins.
func TestASessionThatBeginsWhileTheWatchdogIsFrozenIsKilledToo(t *testing.T) {
	p := newPair(t)
	bug := known.Bug(t, "pg-busy-session-outlives-the-kill")
	cmd := exec.Command("sh", "-c", `echo $$ >a.pid; until [ -e busy ]; do sleep 0.05; done; setsid sleep 600 >/dev/null 2>&1 & echo $! >session; touch begun; wait`)
	cmd.Dir = p.dir
	start(t, cmd)
	a := p.node("a", "--pids", "cat a.pid", "--ttl=60s")
	a.prints("msg=leading")
	both := withWatchdog(p, a)
	eventually(t, "the watchdog to stand still", func() bool { return statusHas(both[1], "(stopped)") })
	p.touch("busy")
	p.comes("begun")
	for _, pid := range slices.Backward(both) {
		syscall.Kill(pid, syscall.SIGKILL)
	}
	p.processesEnd("a.pid")
	if session := must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile(p.path("session"))))))); procstat.Runs(session, 0) {
		bug.Errorf("the session has outlived its server")
	}
}
