package sidecar

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tenure/client"
	"tenure/internal/core/mono"
)

func quietHost() Host {
	return Host{Log: slog.New(slog.DiscardHandler), Command: func(Role) *exec.Cmd { return exec.Command("cat") }}
}

// A stale pid file names no process, and nor does one from another pid namespace. A fuse on those would protect nothing.
func TestThePidsHookMustNameAProcessThatAFuseWouldKill(t *testing.T) {
	ended := exec.Command("true")
	if err := ended.Run(); err != nil {
		t.Fatal(err)
	}
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	us, gone := os.Getpid(), ended.Process.Pid
	thread := threads[slices.IndexFunc(threads, func(e os.DirEntry) bool { return e.Name() != fmt.Sprint(us) })].Name()
	for printed, want := range map[string][]int{fmt.Sprint(gone): nil, thread: nil, fmt.Sprint(gone, us): {us}} {
		if got, err := parsePids(printed); !slices.Equal(got, want) || (err == nil) != (want != nil) {
			t.Errorf("%q gives %v and %v, want %v", printed, got, err, want)
		}
	}
}

func TestADatabaseThatAFuseWouldNotKillHasNoPosition(t *testing.T) {
	start := func(t *testing.T, namespaces uintptr) *os.Process {
		cmd := exec.Command("sleep", "600")
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: namespaces}
		if err := cmd.Start(); err != nil {
			t.Skip("this needs user namespaces:", err)
		}
		t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
		return cmd.Process
	}
	for want, pid := range map[string]func(*testing.T) int{
		"the first of its container": func(t *testing.T) int { return start(t, syscall.CLONE_NEWUSER|syscall.CLONE_NEWPID).Pid },
		"only tenure hold itself":    func(*testing.T) int { return os.Getpid() },
		"none of the processes": func(t *testing.T) int {
			zombie := start(t, 0)
			if err := errors.Join(zombie.Kill(), unix.Waitid(unix.P_PID, zombie.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil)); err != nil {
				t.Fatal(err)
			}
			return zombie.Pid
		},
		"a part of the kernel": func(t *testing.T) int {
			if name, _ := os.ReadFile("/proc/2/comm"); string(name) != "kthreadd\n" {
				t.Skip("a container does not see the kernel's threads")
			}
			return 2
		},
	} {
		t.Run(want, func(t *testing.T) {
			db := replica{host: quietHost(), named: new(named), Hooks: Hooks{CheckTime: patience, Pids: fmt.Sprint("echo ", pid(t))}}
			if _, err := db.read(t.Context(), patience); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("the error is %v", err)
			}
		})
	}
}

// The bystander is as sudo, or as a container's first process: it has hold's whole command line, and so the hook's pattern.
func TestASearchOfCommandLinesNamesOnlyTheDatabase(t *testing.T) {
	name := fmt.Sprint("database-", os.Getpid())
	db := replica{host: quietHost(), named: new(named), Hooks: Hooks{CheckTime: patience, Pids: "grep -ls " + name + " /proc/[0-9]*/cmdline | cut -d/ -f3"}}
	start := func(command ...string) int {
		cmd := exec.Command(command[0], command[1:]...)
		_, inErr := cmd.StdinPipe()
		begun, outErr := cmd.StdoutPipe()
		if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
		if _, err := begun.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		return cmd.Process.Pid
	}
	start("timeout", "600", "sh", "-c", "exec sh -c 'echo; read _'", "--pids="+db.Pids)
	doubtful := start("sh", "-c", "echo; read _", "--pids="+db.Pids) // It was given the command that starts a hold.
	if pids, err := db.pids(t.Context()); err == nil {
		t.Errorf("no database runs, and it has the processes %v", pids)
	}
	want := []int{start("sh", "-c", "echo; read _", name), doubtful}
	slices.Sort(want)
	if pids, err := db.pids(t.Context()); !slices.Equal(slices.Sorted(slices.Values(pids)), want) {
		t.Errorf("its processes are %v, want %v: %v", pids, want, err)
	}
}

// The keeper is dead, and its successor has the post. The promote hook outlives the first stop, and may have handed on work
// after it. No intent warns of that, and the successor only demotes.
func TestAWatchdogDoesNotLeaveAFinalStopToTheNextHold(t *testing.T) {
	promoter := exec.Command("sleep", "60") // For the watchdog to signal.
	if err := promoter.Start(); err != nil {
		t.Fatal(err)
	}
	defer promoter.Wait()
	defer promoter.Process.Kill()
	hooks := filepath.Join(t.TempDir(), "hooks")
	ran := func() []string {
		lines, _ := os.ReadFile(hooks) // None may have run.
		return strings.Fields(string(lines))
	}
	db := replica{Shard: "s", Token: 1, Hooks: Hooks{
		Demote: "echo demote >>" + hooks, Stop: "echo stop >>" + hooks, StopIsFinal: true,
		PromoteTime: time.Hour, DemoteTime: time.Minute, StopTime: time.Minute,
	}}
	leave, _ := takePost(db.mark(keeping), func(client.Instant) bool { return true })
	defer leave()
	report, reporting := io.Pipe()
	go func() {
		for !slices.Contains(ran(), "demote") && pause(t.Context(), time.Millisecond) == nil {
		}
		_, err := io.Copy(reporting, asLines(outcome{Error: "aborted"}, farewell{}))
		reporting.CloseWithError(err)
	}()
	input := asLines(charge{Database: db, order: order{StopAt: mono.Never}, Promoter: promoter.Process.Pid})
	_ = newWatchShares(t.Context(), quietHost()).watch(input, report, io.Discard) // It has no servers to release at.
	if got := ran(); got[len(got)-1] != "stop" {
		t.Errorf("no stop came after the promote hook had ended: %v", got)
	}
}
