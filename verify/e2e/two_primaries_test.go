//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// A pair is two nodes, a and b, of the database in testdata/db. The tests try to make both lead.
type pair struct{ *cluster }

func newPair(t *testing.T) pair {
	p := pair{newCluster(t).founded()}
	check(t, exec.Command("cp", "testdata/db", p.dir).Run())
	return p
}

func (p pair) path(name string) string { return filepath.Join(p.dir, name) }
func (p pair) touch(name string)       { check(p.t, os.WriteFile(p.path(name), nil, 0o600)) }

func (p pair) has(name string) bool {
	_, err := os.Stat(p.path(name))
	return err == nil
}

func (p pair) comes(name string) {
	p.t.Helper()
	eventually(p.t, name+" to exist", func() bool { return p.has(name) })
}

func (p pair) goes(name string) {
	p.t.Helper()
	eventually(p.t, name+" to go", func() bool { return !p.has(name) })
}

func (p pair) node(name string, flags ...string) *process {
	return p.nodeUnder(`exec "$@"`, name, flags...)
}

// nodeUnder has hooks that do nothing unless they can first say so.
func (p pair) nodeUnder(script, name string, flags ...string) *process {
	demote := "echo stopping && ./db demote " + name
	return p.hold(script, name, append([]string{"--promote", "./db promote " + name, "--demote", demote, "--stop", demote}, flags...)...)
}

// successor starts b, which is chosen as soon as a lets go.
func (p pair) successor() { p.node("b", "--position", "echo 1").prints("standing") }

// daemon starts a process that promotes a when it is asked to.
func (p pair) daemon(tenths string) {
	cmd := exec.Command("./db", "serve", tenths)
	cmd.Dir = p.dir
	start(p.t, cmd)
}

// processesEnd waits until each process that a file lists has finished or been killed.
func (p pair) processesEnd(list string) {
	p.t.Helper()
	for _, pid := range strings.Fields(string(must(os.ReadFile(p.path(list))))) {
		eventually(p.t, "process "+pid+" of "+list+" to end", func() bool {
			command, _ := os.ReadFile("/proc/" + pid + "/cmdline") // A zombie's is empty.
			return len(command) == 0
		})
	}
}

func (p pair) neverBothLed() {
	p.t.Helper()
	if p.has("both") {
		p.t.Error("both databases led")
	}
}

// A fault befalls a.
type fault func(p pair, a *process)

func moved(p pair, _ *process)      { p.tenure("lease", "move", "orders", "b") }
func terminated(_ pair, a *process) { a.signal(syscall.SIGTERM) }
func killed(_ pair, a *process)     { a.signal(syscall.SIGKILL) }
func frozen(_ pair, a *process)     { a.freeze() }

func killedBelow(prefix string) fault {
	return func(p pair, a *process) {
		if !a.signalBelow(syscall.SIGKILL, prefix) {
			p.t.Fatalf("there is no %q to kill", prefix)
		}
	}
}

// hungUpAndKilled has hold try to log a reload before it dies.
func hungUpAndKilled(p pair, a *process) {
	a.signal(syscall.SIGHUP)
	killed(p, a)
}

// withWatchdog returns the ids of hold and of its watchdog, which are then both frozen. They are found beforehand, so that
// neither has the time to notice the other's fate.
func withWatchdog(p pair, a *process) []int {
	both := []int{a.cmd.Process.Pid}
	for pid, command := range descendants(a.cmd.Process.Pid) {
		if strings.HasPrefix(command, "tenure watchdog") {
			both = append(both, pid)
		}
	}
	if len(both) == 1 {
		p.t.Fatal("there is no watchdog")
	}
	for _, pid := range both {
		syscall.Kill(pid, syscall.SIGSTOP)
	}
	return both
}

func killedWithWatchdog(p pair, a *process) {
	for _, pid := range slices.Backward(withWatchdog(p, a)) {
		syscall.Kill(pid, syscall.SIGKILL)
	}
}

// delayPromotions keeps a slow promotion from getting on, so that no fault comes too late for it.
func (p pair) delayPromotions() (proceed func()) {
	p.touch("waiting")
	return func() { check(p.t, os.Remove(p.path("waiting"))) }
}

func TestHoldLetsNoPromotionOutliveItsLease(t *testing.T) {
	if testing.Short() {
		t.Skip("it is left to make test-all")
	}
	t.Parallel()
	const (
		// These take three seconds from the last fault.
		newGroup   = "timeout 60 ./db slowly 30"
		handedOver = "exec ./db ask"
		background = "(setsid ./db slowly 30 &)"
		// These take until b leads.
		doubleFork = "(env -i setsid ./db slowly 6000 &)"
		hangs      = doubleFork + "; sleep 600"
		// The test would give up before such a lease had run out, so it has to be released.
		released = "--ttl=60s "
		// Killing alone must be enough, since the successor does not wait for the promotion's time to be up.
		unawaited = "--stop-is-final"
	)
	promoterKilled := killedBelow("tenure promoter")
	for name, test := range map[string]struct {
		promote, flags string
		faults         []fault
	}{
		"it has left its group, and the shard is moved":  {newGroup, released, []fault{moved}},
		"it has left its group, and the watchdog dies":   {newGroup, released, []fault{killedBelow("tenure watchdog")}},
		"it has left its group, and the promoter dies":   {newGroup, released + "--promote-time=12s", []fault{promoterKilled}},
		"a daemon has it, and the shard is moved":        {handedOver, released, []fault{moved}},
		"a daemon has it, and hold is asked to stop":     {handedOver, released, []fault{terminated}},
		"a daemon has it, and the hook is killed":        {handedOver, released + "--promote-time=12s", []fault{killedBelow("/bin/sh ./db ask")}},
		"the hook is done first, and the shard is moved": {background, released, []fault{moved}},
		"the hook is done first, and the promoter dies":  {background, released + "--promote-time=12s", []fault{promoterKilled, moved}},
		"it has forked twice, and the promoter dies":     {hangs, released + "--promote-time=12s", []fault{promoterKilled}},
		"it has forked twice, and the hook fails":        {doubleFork + "; sleep 2; false", released, nil},
		"it has forked twice, and the hook is late":      {hangs, released + "--promote-time=3s", nil},
		"it has forked twice, and hold is killed":        {hangs, unawaited, []fault{killed}},
		"it has forked twice, and hold is frozen":        {hangs, unawaited, []fault{frozen}},
		"it has forked twice, and hold and watchdog die": {hangs, unawaited, []fault{killedWithWatchdog}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.daemon("30")
			proceed := p.delayPromotions()
			a := p.node("a", append(strings.Fields(test.flags), "--promote", test.promote)...)
			p.comes("promotions")
			p.successor()
			for _, fault := range test.faults {
				fault(p, a)
			}
			proceed()
			p.comes("b.leads")
			p.processesEnd("promotions")
			p.neverBothLed()
		})
	}
}

// The ttl is longer than the test's patience, so b leads only if the watchdog releases.
func TestAKilledHoldsLeaseIsReleasedOnceItsDatabaseCannotLead(t *testing.T) {
	t.Parallel()
	const slowStop = "sleep 2; ./db demote a"
	restarted := func(p pair, _ *process) { p.node("a").prints("standing") }
	for name, test := range map[string]struct {
		flags  []string
		begun  string
		faults []fault
	}{
		"it leads":                 {nil, "a.leads", []fault{killed}},
		"it is slow to stop":       {[]string{"--stop", slowStop, "--stop-time=5s"}, "a.leads", []fault{killed}},
		"a daemon is promoting it": {[]string{"--promote", "exec ./db ask", "--promote-time=8s"}, "promotions", []fault{killed}},
		"hold is back before that": {[]string{"--stop", slowStop, "--stop-time=5s"}, "a.leads", []fault{killed, restarted}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.daemon("30")
			proceed := p.delayPromotions()
			a := p.node("a", append(test.flags, "--ttl=60s")...)
			p.comes(test.begun)
			p.successor()
			if !p.has("asked") {
				a.prints("msg=leading")
			}
			for _, fault := range test.faults {
				fault(p, a)
			}
			proceed()
			p.comes("b.leads")
			if p.has("asked") {
				p.comes("promoted")
			}
			p.neverBothLed()
		})
	}
}

// withUsers gives hold a second shard.
const withUsers = `tenure=$1; shift 2; exec "$tenure" hold users "$@"`

// Each shard has a watch, and all act under one incarnation. The ttl and the promote time are longer than the test's patience.
func TestEachShardOfAKilledHoldIsReleasedInItsOwnTime(t *testing.T) {
	p := newPair(t)
	proceed := p.delayPromotions()
	a := p.nodeUnder(withUsers, "a", "--ttl=60s", "--promote-time=10m", "--promote", "[ $TENURE_SHARD = users ] || (./db slowly 1 &)")
	a.prints("msg=leading shard=users")
	a.prints("msg=leading shard=orders")
	b := p.nodeUnder(withUsers, "b", "--promote", "[ $TENURE_SHARD = users ] || ./db promote b")
	b.prints("standing")
	killed(p, a)
	b.prints("msg=leading shard=users")
	proceed()
	p.comes("b.leads")
	p.comes("promoted")
	p.neverBothLed()
}

func TestAHoldOfSeveralShardsThatIsBackAtOnceHasItsOldLeasesReleased(t *testing.T) {
	p := newPair(t)
	p.touch("waiting")
	a := p.nodeUnder(withUsers, "a", "--ttl=60s", "--stop-time=20s", "--stop", "while [ -e waiting ]; do sleep 0.05; done")
	a.prints("msg=leading shard=orders")
	p.successor()
	killed(p, a)
	p.node("a").prints("standing")
	check(t, os.Remove(p.path("waiting")))
	p.comes("b.leads")
}

// The holder has finished nothing for the node that was named, so another may be further ahead.
func TestAMoveEndsWithAKilledHoldOfSeveralShards(t *testing.T) {
	p := newPair(t)
	p.touch("waiting")
	const slow = `while [ -n "$TENURE_TOKEN" ] && [ -e waiting ]; do sleep 0.05; done`
	a := p.nodeUnder(withUsers, "a", "--ttl=8s", "--demote", slow, "--stop", slow)
	a.prints("msg=leading shard=users")
	a.prints("msg=leading shard=orders")
	p.holding("b", 1)
	p.holding("c", 9)
	p.tenure("lease", "move", "orders", "b", "--no-wait").succeeds()
	killed(p, a)
	check(t, os.Remove(p.path("waiting")))
	eventually(t, "a promotion", func() bool { return len(p.hooks()) > 0 })
	equal(t, p.hooks(), []string{"c promote"})
}

// Hooks that end at once would be in time even if they began at the deadline.
func TestAFrozenHoldsStopHookIsLeftItsTime(t *testing.T) {
	p := newPair(t)
	a := p.node("a", "--ttl=12s", "--stop-time=5s", "--stop", "sleep 1.5; ./db demote a")
	a.prints("msg=leading")
	p.successor()
	frozen(p, a)
	p.comes("b.leads")
	p.neverBothLed()
}

// server starts a process that a cannot lead without, and returns the flag that names it.
func (p pair) server() (*process, string) {
	server := start(p.t, exec.Command("sleep", "600"))
	check(p.t, os.WriteFile(p.path("a.pid"), fmt.Appendln(nil, server.cmd.Process.Pid), 0o600))
	return server, "--pids=cat a.pid"
}

func frozenWithWatchdog(p pair, a *process) { withWatchdog(p, a) }

func TestTheKernelKillsADatabaseThatNothingIsLeftToStop(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]fault{"both are killed": killedWithWatchdog, "both are frozen": frozenWithWatchdog, "hold is frozen": frozen} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			server, pids := p.server()
			// The stop hook does nothing, and the intent would hold b back for no reason if the fault came at once.
			a := p.node("a", pids, "--stop", "true", "--stop-is-final", "--ttl=6s", "--stop-time=2s")
			a.prints("msg=leading")
			// A zombie's command line is empty.
			b := p.node("b", "--promote", "! grep -q sleep /proc/$(cat a.pid)/cmdline || touch both")
			b.prints("standing")
			fault(p, a)
			b.prints("msg=leading")
			p.neverBothLed()
			await(t, "the server to die", server.Exited())
		})
	}
}

// Whatever kills by the program's name takes the promoter too.
func TestAPromotionDoesNotOutliveEveryProcessOfHolds(t *testing.T) {
	t.Parallel()
	const (
		startsServer = "setsid sh -c 'echo $$ >>promotions; echo $$ >a.pid; exec sleep 600' & sleep 600"
		// By its fourth answer with the new id, the first has long been passed on.
		pids = "--pids=cat a.pid && { cmp -s a.pid promotions || exit 0; } && echo >>answers && { [ $(wc -l <answers) -lt 4 ] || touch ready; }"
	)
	for name, flags := range map[string][]string{
		"it has restarted the database": {"--promote", startsServer, pids},
		"it has yet to":                 {"--promote", "echo $$ >>promotions; sleep 1; touch ready; sleep 600"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.server()
			a := p.node("a", append(flags, "--ttl=60s", "--promote-time=10m")...)
			p.comes("ready")
			ours := []int{a.cmd.Process.Pid}
			for pid, command := range descendants(a.cmd.Process.Pid) {
				if strings.HasPrefix(command, "tenure ") {
					ours = append(ours, pid)
				}
			}
			for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
				for _, pid := range ours {
					syscall.Kill(pid, signal)
				}
			}
			p.processesEnd("promotions")
		})
	}
}

// The database that the kernel kills may be restarted, and the hook would then promote that.
func TestAPromotionDoesNotOutliveTheFuse(t *testing.T) {
	t.Parallel()
	// Only the promoter can end what has left the hook's group.
	const inGroup, outside = "echo $$ >>promotions; touch ready; sleep 600", "setsid sh -c 'echo $$ >>promotions; touch ready; sleep 600' & echo $$ >>promotions; wait"
	for name, test := range map[string]struct {
		promote string
		fault   fault
	}{
		"the promoter runs":  {outside, func(pair, *process) {}},
		"it is frozen too":   {outside, func(_ pair, a *process) { a.signalBelow(syscall.SIGSTOP, "tenure promoter") }},
		"no signal thaws it": {inGroup, promoterTraced},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			_, pids := p.server()
			a := p.node("a", pids, "--promote", test.promote, "--promote-time=10m")
			p.comes("ready")
			withWatchdog(p, a)
			test.fault(p, a)
			p.processesEnd("promotions")
		})
	}
}

// The hook has succeeded, and what it has left would promote the database once that had been restarted.
func TestWhatAPromotionHasLeftDoesNotOutliveTheFuse(t *testing.T) {
	t.Parallel()
	const inGroup, outside = "./db slowly 1 &", "(setsid ./db slowly 1 &)"
	for name, test := range map[string]struct {
		promote string
		faults  []fault
	}{
		"both are killed":       {outside, []fault{killedWithWatchdog}},
		"both are frozen":       {outside, []fault{frozenWithWatchdog}},
		"the promoter dies too": {inGroup, []fault{frozenWithWatchdog, killedBelow("tenure promoter")}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.delayPromotions()
			_, pids := p.server()
			a := p.node("a", pids, "--promote", test.promote, "--promote-time=10m", "--ttl=8s")
			a.prints("msg=leading")
			p.comes("promotions")
			for _, fault := range test.faults {
				fault(p, a)
			}
			p.processesEnd("promotions")
		})
	}
}

// A hook that was held up, as by a pause, may have asked a daemon for the promotion just before it was killed.
func TestAPromotionThatIsCutShortIsGivenItsWholeTimeFromThen(t *testing.T) {
	const promoteTime = 3 * time.Second
	p := newPair(t)
	p.node("a", "--ttl=60s", fmt.Sprint("--promote-time=", promoteTime), "--promote", "while :; do touch alive; sleep 0.1; done")
	p.comes("alive")
	p.successor()
	p.comes("b.leads")
	written := func(name string) time.Time { return must(os.Stat(p.path(name))).ModTime() }
	if waited := written("b.leads").Sub(written("alive")); waited < promoteTime*9/10 { // A file's clock is coarse.
		t.Errorf("b leads %v after the hook could last ask for a promotion, which may take %v", waited, promoteTime)
	}
}

// promoterTraced stands for the freezer of a cgroup: each signal waits for a debugger that does nothing.
func promoterTraced(p pair, a *process) {
	seized := make(chan struct{})
	go func() {
		runtime.LockOSThread() // It is never unlocked, so the thread ends with us, and lets its tracees go.
		for pid, command := range descendants(a.cmd.Process.Pid) {
			if !strings.HasPrefix(command, "tenure promoter") {
				continue
			}
			threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
			for _, thread := range threads {
				syscall.Syscall6(syscall.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(must(strconv.Atoi(filepath.Base(thread)))), 0, 0, 0, 0)
			}
		}
		close(seized)
		<-p.t.Context().Done()
	}()
	<-seized
}

// lapse has a's lease run out, and leaves it able to resume.
func (p pair) lapse(a *process, printed string) (mend func()) {
	for _, m := range p.servers {
		m.freeze()
	}
	a.prints(printed)
	return func() {
		for _, m := range p.servers {
			m.thaw()
		}
	}
}

// The lease has lapsed, so the reign is over, but its promotion has yet to take effect.
func TestAPromotionInDoubtIsUndoneThoughHoldIsKilledAfterItsLease(t *testing.T) {
	t.Parallel()
	for name, promote := range map[string]string{"a daemon has it": "./db ask", "the hook is done first": "(setsid ./db slowly 1 &)"} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			proceed := p.delayPromotions()
			p.daemon("1")
			a := p.node("a", "--promote", promote, "--promote-time=10m")
			p.comes("promotions")
			p.lapse(a, "not leading")
			killed(p, a)
			proceed()
			p.comes("promoted")
			p.goes("a.leads")
		})
	}
}

// The second reign's watchdog must not pass for something that the first has left behind, and must in its turn stay for the doubt.
func TestAPromotionStaysInDoubtThroughTheNextReign(t *testing.T) {
	p := newPair(t)
	proceed := p.delayPromotions()
	p.daemon("1")
	a := p.node("a", "--promote", "[ -e asked ] || ./db ask", "--promote-time=10m", "--ttl=8s", "--demote-time=2s", "--stop-time=2s",
		"--check", "echo >>checks; [ $(wc -l <checks) -lt 3 ] || touch lasted")
	p.comes("promotions")
	p.lapse(a, "not leading")()
	p.comes("lasted")
	p.lapse(a, "(?s)msg=leading.*not leading")
	killed(p, a)
	proceed()
	p.comes("promoted")
	p.goes("a.leads")
}

// The first reign's watchdog is in a demotion that outlasts its dismissal.
func TestALeaseThatResumesInDoubtIsLedOnceADemotionHasEnded(t *testing.T) {
	p := newPair(t)
	const slowForTheWatchdog = `! grep -aq '^tenure.watchdog' /proc/$(cut -d' ' -f4 /proc/$PPID/stat)/cmdline || { touch slow; for i in $(seq 40); do sleep 0.1; done; }`
	a := p.node("a", "--promote", "[ -e begun ] || { touch begun; sleep 600; }", "--demote", slowForTheWatchdog,
		"--promote-time=10m", "--ttl=14s", "--demote-time=6s")
	p.comes("begun")
	mend := p.lapse(a, "not leading")
	p.comes("slow")
	mend()
	a.prints("msg=leading")
}

// The second reign is waiting for that demotion when hold is told to end.
func TestHoldBeginsNoPromotionOnceItHasBeenAskedToGo(t *testing.T) {
	p := newPair(t)
	const slowForTheWatchdog = `echo >>demotions; ! grep -aq '^tenure.watchdog' /proc/$(cut -d' ' -f4 /proc/$PPID/stat)/cmdline ||
		{ touch slow; until [ -e leaving ]; do sleep 0.1; done; }`
	a := p.node("a", "--promote", "[ ! -e leaving ] || touch late; [ -e begun ] || { touch begun; sleep 600; }", "--demote", slowForTheWatchdog,
		"--promote-time=10m", "--ttl=14s", "--demote-time=6s")
	promoters := map[int]bool{} // Each reign begins with one.
	hasHad := func(count int) {
		eventually(t, fmt.Sprint("promoter number ", count), func() bool {
			for pid, command := range descendants(a.cmd.Process.Pid) {
				// A hook that it has yet to exec has its name too.
				if ofHold := fmt.Sprintf("\nPPid:\t%d\n", a.cmd.Process.Pid); strings.HasPrefix(command, "tenure promoter") && statusHas(pid, ofHold) {
					promoters[pid] = true
				}
			}
			return len(promoters) >= count
		})
	}
	demotes := func(times int) {
		before := len(must(os.ReadFile(p.path("demotions"))))
		eventually(t, "more demotions", func() bool { return len(must(os.ReadFile(p.path("demotions")))) >= before+times })
	}
	p.comes("begun")
	hasHad(1)
	mend := p.lapse(a, "not leading")
	p.comes("slow")
	mend()
	hasHad(2)
	terminated(p, a)
	demotes(2) // By then it has heard.
	p.touch("leaving")
	demotes(4)
	if p.has("late") {
		t.Error("it has begun a promotion on its way out")
	}
}

func statusHas(pid int, text string) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // It may have ended.
	return strings.Contains(string(status), text)
}

// What the hook has left may be the rest of the promotion, or a part of the database that hangs.
func TestAFinalStopEndsWhatAPromotionHasLeft(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]fault{"moved": moved, "killed": killed, "frozen": frozen} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.delayPromotions()
			a := p.node("a", "--promote", "(setsid ./db slowly 1 &)", "--stop", "./db demote a; touch stopped", "--stop-is-final", "--promote-time=10m")
			a.prints("msg=leading")
			p.comes("promotions")
			p.successor()
			fault(p, a)
			p.comes("b.leads")
			if name != "frozen" && !p.has("stopped") { // A frozen hold's lease is not released.
				t.Error("the lease was released with no stop")
			}
			p.processesEnd("promotions")
			p.neverBothLed()
		})
	}
}

// The lease of a frozen hold has time for only one stop. What is left of the promotion goes on as soon as that has taken effect.
func TestAWatchdogKillsWhatAPromotionHasLeftBeforeItsFirstStop(t *testing.T) {
	p := newPair(t)
	p.delayPromotions()
	a := p.node("a", "--promote", "(setsid ./db slowly 0 &)", "--stop", "sleep 1; ./db demote a; rm -f waiting; sleep 0.5; touch stopped",
		"--stop-is-final", "--promote-time=10m", "--stop-time=2s", "--ttl=8s")
	a.prints("msg=leading")
	p.comes("promotions")
	frozen(p, a)
	p.comes("stopped")
	if p.processesEnd("promotions"); p.has("promoted") {
		t.Error("the promotion took effect after the stop")
	}
}

func TestHoldGoesOnDemotingThoughItsStopHookFails(t *testing.T) {
	p := newPair(t)
	a := p.node("a", "--promote", "exit 255", "--promote-time=10m", "--demote", "[ ! -e restarting ] && ./db demote a",
		"--stop", "[ ! -e restarting ] && [ ! -e a.leads ]")
	a.prints("the promotion may yet take effect")
	p.touch("restarting")
	a.prints("the stop hook failed")
	p.touch("a.leads")
	check(t, os.Remove(p.path("restarting")))
	p.goes("a.leads")
}

func TestADatabaseThatWasDemotedIsNotKilled(t *testing.T) {
	p := newPair(t)
	server, pids := p.server()
	a := p.node("a", pids, "--ttl=60s", "--stop-time=20s")
	a.prints("msg=leading")
	terminated(p, a)
	a.succeeds()
	server.signal(syscall.SIGTERM)
	await(t, "the server to end", server.Exited())
	equal(t, server.Wait().Sys().(syscall.WaitStatus).Signal(), syscall.SIGTERM)
}

// The hook works until the lease has come, so the node does not decline.
func TestHoldDoesNotPromoteADatabaseThatTheKernelWouldNotKill(t *testing.T) {
	t.Parallel()
	for hook, why := range map[string]string{"echo 0": "is not the id of a process", "true": "names 0", "false": "exit status 1", "echo 1": "the first of its container"} {
		t.Run(hook, func(t *testing.T) {
			p := newPair(t)
			p.server()
			a := p.node("a", "--pids", `[ -n "$TENURE_TOKEN" ] || exec cat a.pid; `+hook, "--promote", "touch promoted")
			a.prints("not leading.*the pids hook: .*" + why)
			if p.has("promoted") {
				t.Error("it was promoted")
			}
		})
	}
}

// This database is a file, which only a hook can remove. It would outlive hold and its watchdog.
func TestHoldStartsOnlyWithAWayToStopTheDatabase(t *testing.T) {
	p := newPair(t)
	const unfenced = `unset TENURE_FENCED; exec "$@"`
	for _, flags := range [][]string{nil, {"--fenced=false"}} {
		p.nodeUnder(unfenced, "a", flags...).fails("Give --pids COMMAND, .* or --fenced if")
	}
	p.nodeUnder(unfenced, "a", "--pids", " ").fails("--pids: the command is empty")
	p.nodeUnder(unfenced, "a", "--fenced").prints("msg=leading")
	_, pids := p.server()
	p.nodeUnder(unfenced, "b", pids).prints("standing")
}

// asNobody is a hook's prefix that puts it out of a powerless node's reach, as sudo would.
const asNobody = "exec setpriv --reuid=65534 "

// withoutKill is a command's prefix that takes away its capability to signal other users.
const withoutKill = "setpriv --bounding-set=-kill "

func (p pair) allowPowerless() {
	if exec.Command("sh", "-c", withoutKill+"sh -c '"+asNobody+"true'").Run() != nil {
		p.t.Skip("this needs root, and setpriv")
	}
	check(p.t, os.Chmod(p.dir, 0o777))
}

// powerless starts a without that capability.
func (p pair) powerless(flags ...string) {
	p.allowPowerless()
	p.nodeUnder("exec "+withoutKill+`"$@"`, "a", append(flags, "--ttl=60s")...)
}

func TestHoldWaitsForAPromotionThatItMayNotKill(t *testing.T) {
	p := newPair(t)
	p.powerless("--promote-time=1s", "--promote", "("+asNobody+"./db slowly 50) & wait")
	p.comes("promotions")
	p.successor()
	p.comes("b.leads")
	p.comes("promoted")
	p.neverBothLed()
}

func TestHoldDoesNotWaitForADemotionThatItMayNotKill(t *testing.T) {
	p := newPair(t)
	p.powerless("--demote", "[ ! -e a.leads ] || "+asNobody+"sleep 600")
	p.comes("a.leads")
	p.successor()
	moved(p, nil)
	p.comes("b.leads")
	p.neverBothLed()
}

// Nothing can prevent this promotion, because the hook has said that it was over.
func TestHoldUndoesAPromotionThatItCouldNotSee(t *testing.T) {
	p := newPair(t)
	p.daemon("6000")
	p.node("a", "--promote", "touch asked")
	p.comes("promotions")
	p.successor()
	moved(p, nil)
	p.comes("promoted")
	p.goes("a.leads")
}

// The promotion takes effect well over a ttl after the fault, or at once if b leads sooner.
func TestAPromotionThatCannotBeKilledMakesNoSecondPrimary(t *testing.T) {
	if testing.Short() {
		t.Skip("it is left to make test-all")
	}
	t.Parallel()
	const (
		ttl        = 6 * time.Second
		underSudo  = "(" + asNobody + "./db slowly 0) & wait"
		handedOver = "exec ./db ask"
		// Processes that can be seen are waited for even when they are late, while the node can renew.
		tooShort, enough = "--promote-time=1s", "--promote-time=15s"
	)
	for name, test := range map[string]struct {
		promote, flag string
		fault         string
		keepsLease    bool
	}{
		"under sudo, and hold is killed":         {underSudo, tooShort, "killed", true},
		"under sudo, and hold is frozen":         {underSudo, tooShort, "frozen", true},
		"under sudo, and hold is restarted":      {underSudo, tooShort, "restarted", true},
		"under sudo, and the lease is lost":      {underSudo, enough, "revoked", false},
		"a daemon has it, and hold is killed":    {handedOver, enough, "killed", true},
		"a daemon has it, and hold is frozen":    {handedOver, enough, "frozen", true},
		"a daemon has it, and hold is restarted": {handedOver, enough, "restarted", false},
		"a daemon has it, and the lease is lost": {handedOver, enough, "revoked", false},
	} {
		t.Run(name, func(t *testing.T) {
			p, script := newPair(t), `exec "$@"`
			if test.promote == underSudo {
				p.allowPowerless()
				script = "exec " + withoutKill + `"$@"`
			}
			p.daemon("0")
			proceed := p.delayPromotions()
			a := p.nodeUnder(script, "a", "--promote", test.promote, test.flag, "--ttl", ttl.String(), "--stop-time=2s")
			p.comes("promotions")
			p.successor()
			leases := p.operator().Leases
			lease := func() *pb.Lease { return must(leases.Get(t.Context(), &pb.GetLeaseRequest{Shard: "orders"})) }
			token := lease().Token
			switch test.fault {
			case "killed":
				killed(p, a)
			case "frozen":
				frozen(p, a)
			case "restarted":
				killed(p, a)
				p.nodeUnder(script, "a", "--position", "false")
			case "revoked": // To the node this is as if it were cut off: nothing that it does can keep the lease.
				must(leases.Revoke(t.Context(), &pb.RevokeRequest{Shard: "orders", Token: token}))
			}
			time.Sleep(ttl + 2*time.Second)
			if now := lease(); test.keepsLease && now.Token != token {
				t.Errorf("the promotion is under way, and the lease is %v", now)
			}
			proceed()
			p.comes("promoted")
			p.comes("b.leads")
			p.goes("a.leads")
			p.neverBothLed()
		})
	}
}

// No intent holds b back, and nothing that a does can keep the lease. So the hook has to die with the promoter.
func TestAPromotionWhoseStopIsFinalDoesNotOutliveItsPromoter(t *testing.T) {
	t.Parallel()
	const (
		plain = `exec "$@"`
		// In a user namespace hold has every capability, whoever runs the test.
		asRoot = `exec unshare -Ur "$@"`
	)
	alone := killedBelow("tenure promoter")
	whileFrozen := func(_ pair, a *process) {
		a.freeze()
		a.signalBelow(syscall.SIGKILL, "tenure promoter") // On a slow machine the watchdog may come first.
	}
	for name, test := range map[string]struct {
		script, promote string
		fault           fault
	}{
		"it is in the hook's group":          {plain, "./db slowly 0; exit", alone},
		"it has left the group":              {plain, "setsid ./db slowly 0 & wait", alone},
		"it has forked twice":                {plain, "(env -i setsid ./db slowly 0 >/dev/null 2>&1 &); sleep 600", alone},
		"it has lowered its soft limit":      {plain, "prlimit --locks=1000: setsid ./db slowly 0 & wait", alone},
		"it has left, and hold is frozen":    {plain, "setsid ./db slowly 0 & wait", whileFrozen},
		"it has changed its limits, as root": {asRoot, "prlimit --locks=1000 setsid ./db slowly 0 & wait", alone},
	} {
		t.Run(name, func(t *testing.T) {
			if exec.Command("sh", "-c", test.script, "sh", "true").Run() != nil {
				t.Skip("this needs user namespaces")
			}
			p := newPair(t)
			p.delayPromotions()
			a := p.nodeUnder(test.script, "a", "--promote", test.promote, "--stop-is-final", "--promote-time=10m")
			p.comes("promotions")
			p.successor()
			test.fault(p, a)
			leases := p.operator().Leases
			if lease := must(leases.Get(t.Context(), &pb.GetLeaseRequest{Shard: "orders"})); lease.Holder == "a" {
				_, _ = leases.Revoke(t.Context(), &pb.RevokeRequest{Shard: "orders", Token: lease.Token}) // It may have just been released.
			}
			p.comes("b.leads")
			p.processesEnd("promotions")
			p.neverBothLed()
		})
	}
}

// The second hold has relieved the watchdog, and so has to undo the promotion in its place.
func TestAHoldThatRelievesAWatchdogDoesNotLeaveBeforeThePromotionIsOver(t *testing.T) {
	p := newPair(t)
	p.daemon("0")
	proceed := p.delayPromotions()
	first := p.node("a", "--promote", "exec ./db ask", "--promote-time=10m")
	p.comes("promotions")
	killed(p, first)
	second := p.node("a", "--position", "false")
	second.prints("standing")
	await(t, "the watchdog to close its output", first.Exited())
	terminated(p, second)
	time.Sleep(time.Second) // In which it might leave.
	proceed()
	p.comes("promoted")
	p.goes("a.leads")
}

// The promote time is longer than the test's patience.
func TestOnlyAPromotionThatIsInDoubtDelaysTheNextHolder(t *testing.T) {
	t.Parallel()
	t.Run("it is over, and the machine dies", func(t *testing.T) {
		p := newPair(t)
		a := p.node("a", "--promote-time=10m")
		a.prints("msg=leading")
		meta := pb.NewMetaServiceClient(p.operator().Conn)
		eventually(t, "the intent to be withdrawn", func() bool {
			_, err := meta.Get(t.Context(), &pb.GetMetaRequest{Shard: "orders", Key: "tenure-hold/promotion"})
			return errors.Is(err, client.ErrNotFound)
		})
		p.successor()
		killedWithWatchdog(p, a)
		p.comes("b.leads")
	})
	t.Run("the lease lapses and resumes, and the stop is final", func(t *testing.T) {
		p := newPair(t)
		a := p.node("a", "--promote", "[ ! -e begun ] && touch begun && sleep 600", "--promote-time=10m", "--stop-is-final")
		p.comes("begun")
		p.successor()
		for _, m := range p.servers {
			m.freeze()
		}
		a.prints("not leading")
		for _, m := range p.servers {
			m.thaw()
		}
		p.comes("b.leads")
	})
}

func TestAWatchdogThatKeepsWatchMakesWayForTheNextHold(t *testing.T) {
	p := newPair(t)
	first := p.node("a", "--promote", "./db ask", "--promote-time=10m")
	p.comes("asked")
	killed(p, first)
	p.node("a")
	await(t, "the watchdog to close its output", first.Exited())
	p.comes("a.leads")
}

func TestADatabaseThatAHookStartsOutlivesItsLeaseAndHold(t *testing.T) {
	t.Parallel()
	const once = "[ -e started ] || { touch started; setsid ./db chatter & }"
	for _, hook := range []string{"--promote", "--demote"} {
		t.Run(hook, func(t *testing.T) {
			p := newPair(t)
			a := p.nodeUnder(`exec "$@" >/dev/null 2>&1`, "a", "--promote", "true", hook, once, "--promote-time=3s",
				"--check", "touch checked")
			p.comes("checked")
			answers := func() {
				t.Helper()
				p.touch("poke")
				p.goes("poke")
			}
			a.freeze()
			answers()
			a.thaw()
			terminated(p, a)
			a.succeeds()
			answers()
		})
	}
}

func TestHoldStopsADatabaseWhateverBecomesOfItsLog(t *testing.T) {
	t.Parallel()
	// Each makes a file named log, and returns what spoils it.
	pipe := func(p pair) *os.File {
		check(p.t, syscall.Mkfifo(p.path("log"), 0o600))
		both := must(os.OpenFile(p.path("log"), os.O_RDWR, 0))
		p.t.Cleanup(func() { both.Close() })
		return both
	}
	logs := map[string]func(pair) (spoil func()){
		"its reader has died": func(p pair) func() {
			reader := pipe(p)
			return func() { reader.Close() }
		},
		"its reader has stalled": func(p pair) func() {
			reader := pipe(p)
			return func() { fill(reader) }
		},
		"its disk is full": func(p pair) func() {
			check(p.t, os.Symlink("/dev/full", p.path("log")))
			return func() {}
		},
	}
	for log, prepare := range logs {
		for name, fault := range map[string]fault{"terminated": terminated, "hung up and killed": hungUpAndKilled, "frozen": frozen} {
			t.Run(log+" and hold is "+name, func(t *testing.T) {
				p := newPair(t)
				spoil := prepare(p)
				a := p.nodeUnder(`exec "$@" >log 2>&1`, "a")
				p.comes("a.leads")
				p.successor()
				spoil()
				fault(p, a)
				p.comes("b.leads")
				p.neverBothLed()
			})
		}
	}
}

// fill leaves a pipe with no room for one more byte.
func fill(pipe *os.File) {
	must(pipe.SyscallConn()).Control(func(fd uintptr) {
		for err := error(nil); err == nil; {
			_, err = syscall.Write(int(fd), []byte{'\n'})
		}
	})
}

// newTerminal returns the side that a terminal's emulator has, and the path of the other.
func newTerminal(t *testing.T) (master *os.File, path string) {
	master = must(os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0))
	t.Cleanup(func() { master.Close() })
	check(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	return master, fmt.Sprint("/dev/pts/", must(unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN)))
}

// With tostop, a terminal suspends any process of a background group that writes to it.
func TestHoldIsNotSuspendedByItsTerminal(t *testing.T) {
	t.Parallel()
	for name, job := range map[string]string{"foreground": `exec "$@"`, "background": `set -m; "$@" & wait`} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			_, terminal := newTerminal(t)
			p.nodeUnder(fmt.Sprintf(`exec setsid -w -c sh -c 'stty tostop; %s' sh "$@" <%s >%[2]s 2>&1`, job, terminal), "a")
			p.comes("a.leads")
			p.successor()
			moved(p, nil)
			p.comes("b.leads")
			p.neverBothLed()
		})
	}
}

func TestHoldDemotesADatabaseThatWasLeftLeading(t *testing.T) {
	t.Parallel()
	const stuck = `[ $TENURE_SHARD = orders ] && ./db demote a`
	for name, script := range map[string]string{
		"although it cannot start":            `"$@" --certs missing`,
		"although another shard's hooks fail": `tenure=$1; shift 2; "$tenure" hold carts "$@"`,
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.touch("a.leads")
			p.nodeUnder(script, "a", "--demote", stuck, "--stop", stuck)
			p.goes("a.leads")
		})
	}
}

func TestHoldKeepsTheLeaseUntilAStopHookWorks(t *testing.T) {
	if testing.Short() {
		t.Skip("it is left to make test-all")
	}
	p := newPair(t)
	// The demotion hangs in a group of its own, from which it would hit a later reign.
	a := p.node("a", "--ttl=8s", "--demote", `[ ! -e a.leads ] || timeout 600 sh -c 'echo $$ >demotion; sleep 600'`, "--stop", "[ -e mended ] && ./db demote a")
	p.comes("a.leads")
	p.successor()
	terminated(p, a)
	a.prints("the stop hook failed")
	time.Sleep(17 * time.Second) // A ttl in which hold might give up, and another for the lease to end.
	p.processesEnd("demotion")
	p.touch("mended")
	p.comes("b.leads")
	a.succeeds()
	p.neverBothLed()
}

// The first shard's watch is dismissed while the second's goes on.
func TestOneWatchdogServesEveryShardAndTheEndOfOneReignDisturbsNoOther(t *testing.T) {
	p := newPair(t)
	server, pids := p.server()
	a := p.nodeUnder(withUsers, "a", pids, "--ttl=8s", "--promote", "true")
	a.prints("msg=leading shard=users")
	a.prints("msg=leading shard=orders")
	watchdogs := 0
	for _, command := range descendants(a.cmd.Process.Pid) {
		if strings.HasPrefix(command, "tenure watchdog") {
			watchdogs++
		}
	}
	equal(t, watchdogs, 1)
	p.successor()
	moved(p, a)
	p.comes("b.leads")
	if strings.Contains(a.stderr.String(), `"stepping down" shard=users`) {
		t.Error("the other shard was disturbed")
	}
	killedWithWatchdog(p, a)
	await(t, "the kernel to kill the server", server.Exited())
}

// With no fuse, a frozen watchdog would stop the database whenever it thawed.
func TestAFrozenWatchdogIsReplaced(t *testing.T) {
	a := newPair(t).node("a")
	a.prints("msg=leading")
	a.signalBelow(syscall.SIGSTOP, "tenure watchdog")
	a.prints("(?s)killing the watchdog.*stepping down.*msg=leading")
}

// A watchdog is taken for frozen after 5 s of silence, and hold hears nothing while it stands still itself.
func TestAPauseOfHoldDoesNotMakeItsWatchdogSeemFrozen(t *testing.T) {
	p := newPair(t)
	a := p.node("a", "--ttl=60s", "--check-time=60s", "--check", "[ ! -e thawed ] || echo checked")
	a.prints("msg=leading")
	a.freeze()
	time.Sleep(6 * time.Second)
	a.signal(syscall.SIGCONT)
	p.touch("thawed")
	a.prints("(?s)(text=checked.*){2}|killing the watchdog")
	neverPrinted(t, a, "killing the watchdog")
}
