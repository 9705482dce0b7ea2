// Package process starts the child processes of the lab and of the end-to-end tests, confines them to
// cores, signals them and measures them. A child never outlives its parent: the kernel kills it.
package process

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A Process is a child that has been started.
type Process struct {
	cmd    *exec.Cmd
	exited chan struct{}
}

// Self returns a command that runs this program again.
func Self(args ...string) *exec.Cmd {
	// This path still works when the file has been replaced by a newer build.
	cmd := exec.Command("/proc/self/exe", args...)
	cmd.Args[0] = os.Args[0]
	return cmd
}

// Start runs cmd on the given cores, or on any if there are none. Each of prepare is first called on the
// thread from which the child is forked, to set up what the child is to inherit.
func Start(cmd *exec.Cmd, cores []int, prepare ...func() error) (*Process, error) {
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, new(syscall.SysProcAttr))
	cmd.SysProcAttr.Pdeathsig = cmp.Or(cmd.SysProcAttr.Pdeathsig, syscall.SIGKILL)
	cmd.SysProcAttr.Setpgid = true // A Ctrl-C is for the lab, which then ends its children in order.
	p := &Process{cmd: cmd, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The child inherits this thread's cores, and gets Pdeathsig when this thread ends. So the
		// thread is kept for as long as the child, and is never used again.
		runtime.LockOSThread()
		err := confine(0, cores)
		for _, step := range prepare {
			err = errors.Join(err, step())
		}
		if err == nil {
			err = cmd.Start()
		}
		if started <- err; err == nil {
			_ = cmd.Wait() // State has the outcome.
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// Confine moves the process to other cores.
func (p *Process) Confine(cores []int) { confineAll(p.cmd.Process.Pid, cores) }

// ConfineSelf moves the calling process to other cores, until release is called.
func ConfineSelf(cores []int) (release func()) {
	before := Cores()
	confineAll(os.Getpid(), cores)
	return func() { confineAll(os.Getpid(), before) }
}

func confineAll(pid int, cores []int) {
	threads, _ := procfs.AllThreads(pid) // It may have ended, as may any thread.
	for _, thread := range threads {
		_ = confine(thread.PID, cores)
	}
}

func confine(thread int, cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, c := range cores {
		set.Set(c)
	}
	return unix.SchedSetaffinity(thread, &set)
}

// Pid is the process's id.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Exited is closed when the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Running reports whether the process has yet to end. A nil process is not running.
func (p *Process) Running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Wait returns how the process ended, once it has.
func (p *Process) Wait() *os.ProcessState {
	<-p.exited
	return p.cmd.ProcessState
}

// Signal sends sig, unless the process has ended.
func (p *Process) Signal(sig os.Signal) { _ = p.cmd.Process.Signal(sig) }

// Grace is how long a process has to end after SIGTERM.
const Grace = 5 * time.Second

// Terminate sends SIGTERM, and SIGKILL if the process is still there after Grace.
func (p *Process) Terminate() {
	p.Signal(syscall.SIGTERM)
	time.AfterFunc(Grace, func() { p.Signal(syscall.SIGKILL) })
}

// AwaitStopped returns true when no thread of the process runs any more, or false when patience has run out.
func (p *Process) AwaitStopped(patience time.Duration) bool {
	for deadline := time.Now().Add(patience); p.Running() && !p.stopped(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// StopSelf sends SIGSTOP to the calling process, and returns after SIGCONT.
func StopSelf() {
	// A signal to the process as a whole could let this thread run on for a moment.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Tgkill(unix.Getpid(), unix.Gettid(), unix.SIGSTOP)
}

func (p *Process) stopped() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.cmd.Process.Pid))
	for _, path := range threads {
		if f, err := readStat(path); err == nil && f[statState][0] != 'T' {
			return false
		}
	}
	return true
}

// Usage is what a process has used.
type Usage struct {
	CPU    time.Duration // User and system time since it started.
	Kernel time.Duration // The system time alone.
	Memory int64         // Anonymous resident bytes, now.
}

// Usage measures the process. It fails once the process has ended.
func (p *Process) Usage() (Usage, error) { return usage(p.cmd.Process.Pid) }

// OwnUsage measures the calling process.
func OwnUsage() (Usage, error) { return usage(os.Getpid()) }

// Places in /proc/PID/stat, counted from the field after the command's name; see proc(5).
const (
	statState  = 0
	statUser   = 11
	statSystem = 12

	tick = 10 * time.Millisecond // USER_HZ is 100 on every architecture that Go supports.
)

func usage(pid int) (Usage, error) {
	stat, err := readStat(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return Usage{}, err
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return Usage{}, err
	}
	var kib int64
	_, rest, _ := bytes.Cut(status, []byte("RssAnon:"))
	if _, err := fmt.Sscan(string(rest), &kib); err != nil {
		return Usage{}, fmt.Errorf("process %d has no memory: %w", pid, err)
	}
	user, _ := strconv.Atoi(string(stat[statUser]))
	system, _ := strconv.Atoi(string(stat[statSystem]))
	return Usage{CPU: time.Duration(user+system) * tick, Kernel: time.Duration(system) * tick, Memory: kib << 10}, nil
}

func readStat(path string) ([][]byte, error) {
	b, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	fields := bytes.Fields(b[bytes.LastIndexByte(b, ')')+1:])
	if len(fields) <= statSystem {
		return nil, fmt.Errorf("%s is cut short", path)
	}
	return fields, nil
}

// FileLimit is the hard limit on open files, to which a Go program raises its own.
func FileLimit() int {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It cannot fail with these arguments.
	return int(min(files.Max, math.MaxInt32))
}
