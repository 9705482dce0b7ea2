//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A commit that is waiting for a standby gives up, and shows its row, if it is cancelled, its session is ended or the postmaster dies.
// No setting prevents that. But in the first two cases the backend first logs a warning, and in the third it reads a byte from the
// postmaster's pipe, while its title still says which WAL it waits for. So filter.go has every such call wait for the server's parent,
// which keeps that one waiting until a standby has the WAL.
//
// If the parent is frozen, so is whatever logs or answers. If it dies, the kernel kills the postmaster.

// loggedCancels are the settings on which that depends. They go on the command line, which `alter system` cannot override,
// and pins.go keeps a session from doing so.
var loggedCancels = []string{"--log_destination=stderr", "--log_min_messages=warning", "--update_process_title=on"}

// parent runs the server, and returns when that has no process left which might log.
func (n *node) parent(options []string) error {
	key, err := os.OpenFile(optionsFile, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer key.Close()
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return err
	}
	lease, leaseFile, err := newDeadline()
	if err != nil {
		return err
	}
	ended := make(chan error, 2)
	go func() {
		runtime.LockOSThread() // For good, since nothing else may run under the filter.
		listener, err := filterThisThread()
		if err != nil {
			ended <- err
			return
		}
		cmd := exec.Command(filepath.Join(n.Bin, "postgres"), options...)
		// They begin at 3. The server has the listener too, since to close the last would end every wait.
		cmd.ExtraFiles = append(make([]*os.File, deadlineFD-3), leaseFile, listener, key)
		cmd.Stdout = os.Stdout
		cmd.Stderr = os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
		if err = cmd.Start(); err == nil {
			go func() { ended <- answerCalls(listener, cmd.Process.Pid, lease) }()
			err = reapAll(cmd.Process.Pid)
		}
		ended <- err
	}()
	return <-ended
}

// reapAll waits for the orphans too, and says how the postmaster ended if that was badly.
func reapAll(postmaster int) (failure error) {
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, 0, nil); {
		case err == syscall.ECHILD:
			return failure
		case pid == postmaster && status.Signaled():
			failure = fmt.Errorf("the postmaster: signal: %v", status.Signal())
		case pid == postmaster && status.ExitStatus() != 0:
			failure = fmt.Errorf("the postmaster: exit status %d", status.ExitStatus())
		}
	}
}

// A call is a struct seccomp_notif.
type call struct {
	id     uint64
	pid, _ uint32
	number int32
	_      [12]byte

	arguments [6]uint64
}

// answerCalls returns only if the server must not go on.
func answerCalls(listener *os.File, postmaster int, lease deadline) error {
	// So that we run on the caller's core. Linux before 6.6 refuses, and is only slower.
	_ = unix.IoctlSetInt(int(listener.Fd()), unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	pin := sync.OnceValue(func() error { return pinSettings(postmaster) })
	var standby receivers
	logical := decoders{}
	for {
		var c call
		switch err := ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&c)); {
		case errors.Is(err, unix.EINTR), errors.Is(err, unix.ENOENT): // The caller has had a signal, and asks again if it lives.
			continue
		case err != nil:
			return fmt.Errorf("listen to the server's filter: %w", err)
		}
		if int(c.pid) == postmaster { // It logs that it is starting before it listens.
			if err := pin(); err != nil {
				return err
			}
		}
		c.answer(listener, postmaster, lease, &standby, logical)
	}
}

func (c call) answer(listener *os.File, postmaster int, lease deadline, standby *receivers, logical decoders) {
	title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", c.pid)) // It may have been killed.
	if c.number == unix.SYS_SENDTO {
		if logical.has(c.pid) {
			go c.holdDecoded(listener, lease)
		} else if isNewSender(title) {
			go c.holdUntilOnlySender(listener, postmaster, lease)
		} else if isNewReceiver(title) {
			standby.answer(c, listener)
		} else {
			c.allowWithin(lease, listener)
		}
	} else if c.number == unix.SYS_OPENAT {
		logical.answerListing(c, title, listener)
	} else if commit, waiting := awaited(title); waiting {
		go c.holdUntilAcknowledged(listener, commit)
	} else {
		c.allow(listener)
	}
}

// allowWithin lets nothing be sent once the lease may have ended.
func (c call) allowWithin(lease deadline, listener *os.File) {
	if lease.hasPassed() {
		_ = syscall.Kill(int(c.pid), syscall.SIGKILL) // So that its client does not wait. It may have ended.
	} else {
		c.allow(listener)
	}
}

// isWithdrawn reports whether the caller has had a signal.
func (c call) isWithdrawn(listener *os.File) bool {
	return errors.Is(ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&c.id)), unix.ENOENT)
}

var waitingTitle = regexp.MustCompile(`(?s)^postgres: .* waiting for ([0-9A-F]+)/([0-9A-F]+)[ \x00]*$`)

// awaited is the end of the commit record for which a backend is waiting, if it is.
func awaited(title []byte) (commit lsn, waiting bool) {
	m := waitingTitle.FindSubmatch(title)
	if m == nil {
		return 0, false
	}
	high, _ := strconv.ParseUint(string(m[1]), 16, 32) // They are digits.
	low, _ := strconv.ParseUint(string(m[2]), 16, 32)
	return lsn(high<<32 | low), true
}

func (c call) holdUntilAcknowledged(listener *os.File, commit lsn) {
	if c.awaitAcknowledged(listener, commit) {
		c.allow(listener)
	}
}

// awaitAcknowledged reads the server's memory, since one that is shutting down takes no session.
func (c call) awaitAcknowledged(listener *os.File, commit lsn) (stillAsks bool) {
	return until(context.Background(), func() (bool, error) { // It fails if the caller has had a signal.
		if c.isWithdrawn(listener) {
			return false, syscall.EINTR
		}
		return isAcknowledged(commit), nil
	}) == nil
}

func (c call) allow(listener *os.File) { c.respond(listener, 0, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE) }

func (c call) respond(listener *os.File, failure unix.Errno, flags uint32) {
	response := struct { // A struct seccomp_notif_resp.
		id, _ uint64
		errno int32
		flags uint32
	}{id: c.id, errno: -int32(failure), flags: flags}
	// Any other failure means that the caller has had a signal.
	for errors.Is(ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response)), unix.EINTR) {
	}
}

func ioctl(f *os.File, request uintptr, argument unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), request, uintptr(argument)); errno != 0 {
		return errno
	}
	return nil
}
