package sidecar

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tenure/client"
)

// A toy is a server that starts a session, in a Unix session of its own, whenever it is asked to.
type toy struct {
	*exec.Cmd
	session func() instance
}

func startToy(t *testing.T) toy {
	cmd := exec.Command("sh", "-c", "while read -r _; do setsid sleep 600 >/dev/null & echo $!; done")
	ask, _ := cmd.StdinPipe() // If either fails, so does Start.
	answers, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	lines := bufio.NewScanner(answers)
	return toy{cmd, func() instance {
		fmt.Fprintln(ask)
		lines.Scan()
		pid, err := strconv.Atoi(lines.Text())
		if err != nil {
			t.Fatal(err)
		}
		i := instanceOf(pid)
		t.Cleanup(func() { i.signal(syscall.SIGKILL) })
		return i
	}}
}

func (s toy) die() {
	s.Process.Kill()
	s.Wait()
}

func hooked(pids string) replica {
	return replica{host: quietHost(), named: new(named), demotions: newDemotions(), Hooks: Hooks{CheckTime: patience, Pids: pids, Demote: "true"}}
}

func TestAKillEndsEveryProcessThatTheDatabaseHas(t *testing.T) {
	for _, crashed := range []bool{false, true} {
		server, stranger := startToy(t), startToy(t).session()
		db := replica{named: new(named), Hooks: Hooks{Driven: true}}
		db.named.set([]int{server.Process.Pid})
		all := []instance{db.named.oldest()}
		for range 150 {
			all = append(all, server.session())
		}
		if crashed {
			_ = db.refreshPids(t.Context()) // A driver's cannot fail.
			server.die()
		}
		if err := db.force(t.Context()); err != nil || slices.ContainsFunc(all, instance.runs) || !stranger.runs() {
			t.Errorf("crashed %v: a process is left, or a stranger was killed: %v", crashed, err)
		}
	}
}

// An orphanage stands for a driver that knows its server's processes by their directory.
type orphanage struct {
	hooks
	all []instance
}

func (o orphanage) Orphans() ([]int, error) {
	return idsOf(slices.DeleteFunc(slices.Clone(o.all), func(i instance) bool { return !i.runs() })), nil
}

func TestAKillEndsASessionThatBeganJustBeforeItsServersDeath(t *testing.T) {
	server := startToy(t)
	db := replica{named: new(named), Hooks: Hooks{Driven: true}}
	db.named.set([]int{server.Process.Pid})
	session := server.session()
	server.die()
	db.driver = orphanage{all: []instance{session}}
	if err := db.force(t.Context()); err != nil || session.runs() {
		t.Errorf("the session runs: %v: %v", session.runs(), err)
	}
}

// A debugger holds the server in its exit, as a disk that hangs would.
func TestAKilledDatabaseThatCannotEndCountsAsStopped(t *testing.T) {
	server := startToy(t)
	db := replica{named: new(named), Hooks: Hooks{Driven: true}}
	db.named.set([]int{server.Process.Pid})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(server.Process.Pid), 0, unix.PTRACE_O_TRACEEXIT, 0, 0); errno != 0 {
		t.Skip("this needs ptrace:", errno)
	}
	ctx, cancel := context.WithTimeout(t.Context(), feedEvery)
	defer cancel()
	if err := db.kill(ctx); err != nil {
		t.Error(err)
	}
	for db.named.oldest().runs() && pause(t.Context(), time.Millisecond) == nil { // It can be let go only once it has stopped there.
		_ = unix.PtraceDetach(server.Process.Pid)
	}
}

func TestThePidsHookMayNameManyProcesses(t *testing.T) {
	server := startToy(t)
	db := hooked(fmt.Sprintf("seq 200 | sed 's/.*/%40d/'", server.Process.Pid)) // It prints as much as a thousand would take.
	if err := db.findPids(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestOnlyTheEndOfAllThatAPromotionHasLeftProvesADeath(t *testing.T) {
	for name, test := range map[string]struct{ restarted, stale, session, gone bool }{
		"it has died, and its pid file has gone": {gone: true},
		"it has died, and left its pid file":     {stale: true, gone: true},
		"a session outlives it":                  {session: true},
		"the new process has no pid file":        {restarted: true},
		"the new process has the old pid file":   {restarted: true, stale: true},
	} {
		server := startToy(t)
		db := hooked(fmt.Sprint("echo ", server.Process.Pid))
		if test.session {
			server.session()
		}
		ended := db.named.allowRestarts()
		if !test.restarted {
			ended(client.Now())
		}
		if err := db.findPids(t.Context()); err != nil {
			t.Fatal(err)
		}
		if server.die(); test.restarted {
			ended(client.Now())
		}
		if !test.stale {
			db.Pids = "false"
		}
		if db.isGone() != test.gone {
			t.Errorf("%s: it counts as gone: %v", name, !test.gone)
		}
	}
}

func TestAPromoteHookWhoseCommandWasCutShortHasNotAnswered(t *testing.T) {
	for hook, want := range map[string]bool{"true": true, "false": true, "sh -c 'kill -9 $$'; exit": false, "timeout 0.01 sleep 60": false, "exit 255": false} {
		cmd := replica{}.shell(hook)
		_ = cmd.Run() // Its status is what counts.
		exited := make(chan syscall.WaitStatus, 1)
		exited <- cmd.ProcessState.Sys().(syscall.WaitStatus)
		input, keeper, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		if got := awaitHook(t.Context(), input, exited); got.Answered != want {
			t.Errorf("%s: %+v", hook, got)
		}
		closeAll(input, keeper)
	}
}

// The test runs itself again, since it uses up its process's files.
func TestADatabaseIsDemotedAndKilledWithNoFreeFile(t *testing.T) {
	if os.Getenv("STARVED") == "" {
		cmd := exec.Command("sh", "-c", `ulimit -n 200; exec "$@"`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "STARVED=1", "GORACE=atexit_sleep_ms=0")
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	server := startToy(t)
	db := hooked("true")
	db.named.set([]int{server.Process.Pid})
	db.DemoteTime = patience
	if err := db.tryDemote(db.demoteTime); err != nil {
		t.Fatal(err)
	}
	var hoard []*os.File
	defer func() { closeAll(hoard...) }()
	useUp := func() {
		for file, err := os.Open(os.DevNull); err == nil; file, err = os.Open(os.DevNull) {
			hoard = append(hoard, file)
		}
	}
	if useUp(); !db.named.oldest().runs() || db.isGone() {
		t.Fatal("it is taken for dead")
	}
	if _, taken := takePost(db.mark(keeping), nil); taken {
		t.Error("a post that could not be tried is taken for free")
	}
	if err := db.under(1).tryDemote(db.demoteTime); err != nil {
		t.Error("demote:", err)
	}
	useUp()
	reaped := make(chan error, 1)
	go func() { reaped <- server.Wait() }()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := db.kill(ctx); err != nil {
		t.Fatal("kill:", err)
	}
	if err := <-reaped; !strings.Contains(fmt.Sprint(err), "killed") {
		t.Error("the server has ended with", err)
	}
}

func TestADatabaseThatAHookHasStartedIsNoStray(t *testing.T) {
	cmd := replica{}.shell("exec sleep 600")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer cmd.Wait()
	defer cmd.Process.Kill()
	db := hooked(fmt.Sprint("echo ", cmd.Process.Pid))
	if db.demotions.addHook(cmd.Process.Pid, &db.named.family); db.demotions.isCalm() {
		t.Fatal("a process that nothing has named is no stray")
	}
	if err := db.findPids(t.Context()); err != nil || !db.demotions.isCalm() {
		t.Error("the database is a stray:", err)
	}
}

func TestAWrapperOfADatabaseThatCouldNotBeKilledIsRefused(t *testing.T) {
	const server = "echo; read -r _" // It is the first process of its namespace.
	wrapper := exec.Command("sh", "-c", `unshare -Urp sh -c 'exec 3<&0; sh -c "$0" <&3 & wait' "$0"; exit`, server)
	input, _ := wrapper.StdinPipe() // If either fails, so does Start.
	begun, _ := wrapper.StdoutPipe()
	if err := wrapper.Start(); err != nil {
		t.Fatal(err)
	}
	defer wrapper.Wait()
	defer input.Close()
	if _, err := begun.Read(make([]byte, 1)); err != nil {
		t.Skip("this needs user namespaces")
	}
	if err := hooked(fmt.Sprint("echo ", wrapper.Process.Pid)).findPids(t.Context()); !strings.Contains(fmt.Sprint(err), "only a wrapper") {
		t.Error("the error is", err)
	}
}
