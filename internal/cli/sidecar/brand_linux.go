package sidecar

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tenure/internal/process/procstat"
)

// A brand tells the processes of one promotion from all others, even when the promoter has died and the kernel has forgotten
// their ancestry. So it is something that every descendant inherits, whatever becomes of its group, session, user, environment
// and descriptors.
//
// A brand is normally a random hard limit on file locks, which Linux does not enforce. But su and sudo reset limits where they may raise
// them. So a brand that must survive those, called an indelible one, is then a UTS namespace. That has nothing in it but a copy of the
// host's name.
type brand struct {
	read  func(pid int) (string, error)
	value string
	pin   *os.File // Keeps the number of the namespace from going to a stranger's.
}

func capable(capability uint) bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<capability) != 0
}

func mayRaiseLimits() bool { return capable(unix.CAP_SYS_RESOURCE) }

// checkIndelible says why a brand cannot be indelible here, if there is a reason.
func checkIndelible() error {
	if !mayRaiseLimits() {
		var locks unix.Rlimit
		if err := unix.Getrlimit(unix.RLIMIT_LOCKS, &locks); err != nil || locks.Max < math.MaxInt {
			return errors.New("the hard limit on file locks is not unlimited")
		}
		_, err := readLimit(os.Getpid())
		return err
	}
	if !capable(unix.CAP_SYS_PTRACE) {
		return errors.New("CAP_SYS_PTRACE is needed to see the namespaces of other users")
	}
	trial := exec.Command("/bin/sh", "-c", ":")
	trial.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUTS}
	if err := trial.Run(); err != nil {
		return fmt.Errorf("make a UTS namespace: %w", err)
	}
	return nil
}

// startBranded gives the process a new brand, and returns its value, or none if it cannot. The process must have no child until then.
func startBranded(cmd *exec.Cmd, indelible bool) (value string, err error) {
	namespace := indelible && mayRaiseLimits()
	if namespace {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUTS
	}
	if err := cmd.Start(); err != nil {
		return "", err
	}
	if namespace {
		value, _ = readNamespace(cmd.Process.Pid) // It may have ended.
		return value, nil
	}
	limit := uint64(math.MaxInt - rand.N(math.MaxInt/2))
	if unix.Prlimit(cmd.Process.Pid, unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: limit, Max: limit}, nil) != nil {
		return "", nil
	}
	return strconv.FormatUint(limit, 10), nil
}

// brandOf returns nil unless the process lives, and has a brand of that value.
func brandOf(pid int, value string) *brand {
	b := &brand{read: readLimit, value: value}
	if strings.HasPrefix(value, "uts:") {
		b.read = readNamespace
		b.pin, _ = os.Open(namespacePath(pid)) // It may have ended.
		if b.pin == nil {
			return nil
		}
	}
	if found, err := b.read(pid); err != nil || found != value {
		b.close()
		return nil
	}
	return b
}

func (b *brand) close() {
	if b != nil && b.pin != nil {
		b.pin.Close()
	}
}

func namespacePath(pid int) string { return fmt.Sprintf("/proc/%d/ns/uts", pid) }

func readNamespace(pid int) (string, error) { return os.Readlink(namespacePath(pid)) }

// readLimit returns a process's hard limit on file locks, from the line "Max file locks SOFT HARD locks".
func readLimit(pid int) (string, error) {
	limits, err := os.ReadFile(fmt.Sprintf("/proc/%d/limits", pid))
	if err != nil {
		return "", err
	}
	_, line, _ := strings.Cut(string(limits), "Max file locks")
	if fields := strings.Fields(line); len(fields) >= 2 {
		return fields[1], nil
	}
	return "", syscall.ESRCH // The file of one that is just ending is empty.
}

// killAll returns once no process has the brand.
func (b *brand) killAll() {
	for !b.sweep(true) {
		time.Sleep(lookEvery)
	}
}

// doomAll returns once each process with the brand has been sent SIGKILL. One that is stuck on a disk may take for ever to die, but it
// never runs again.
func (b *brand) doomAll() {
	for !b.sweep(false) {
		time.Sleep(lookEvery)
	}
}

// sweep kills those that it finds, and reports whether it is certain that none is left. A process that ends between the
// listing and our look at it may have had the brand, and left a child. So we list again until that has not happened, and
// then once more, since a child can be born behind the listing when ids wrap around.
func (b *brand) sweep(untilDead bool) (clean bool) {
	clean = true
	seen := map[int]bool{}
	for quietListings := 0; clean && quietListings < 2; {
		all, err := procfs.AllProcs()
		clean = err == nil
		quietListings++
		for _, p := range slices.Backward(all) { // The youngest are the likeliest to end.
			if seen[p.PID] {
				continue
			}
			seen[p.PID] = true
			switch value, err := b.read(p.PID); {
			case errors.Is(err, fs.ErrPermission), err == nil && value != b.value:
			case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ESRCH):
				quietListings = 0
			case err != nil:
				clean = false
			default:
				_ = syscall.Kill(p.PID, syscall.SIGKILL) // It may have ended.
				clean = clean && (!untilDead || !procstat.Runs(p.PID, 0))
				quietListings = 0
			}
		}
	}
	return clean
}
