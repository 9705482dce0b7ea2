//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/client"
)

// hold and its watchdog can be killed or frozen together, and so can we. So the monitor hook is also a fuse, which
// needs no process to run: the kernel kills the hook when the lease is nearly over, and shuts the primary down when
// the hook has died, of that or of anything else.
//
// The kernel also thaws a postmaster that has been sent SIGSTOP, so that it ends its backends. No signal does that for one
// that a cgroup or a debugger has frozen. So hold is told of it, and has the kernel kill it. Its death kills every backend,
// however new: see filter.go. If even that cannot die, its backends live, and answer nothing: see deadline.go.

// maxPids is as many as hold takes.
const maxPids = 128

// printPids names children too, since a postmaster that is stuck on a disk may take for ever to die.
func (n *node) printPids() error {
	pids, err := n.children()
	if err != nil {
		return err
	}
	if postmaster, running := n.postmaster(); running {
		pids = slices.Insert(pids, 0, postmaster)
	}
	for _, pid := range pids[:min(len(pids), maxPids)] {
		if _, err := fmt.Println(pid); err != nil {
			return err
		}
	}
	return nil
}

// deadlinesFD is where hold tells the monitor hook, again and again, until when the database may lead.
const deadlinesFD = 3

// shutDownWithUs has the kernel ask a postmaster for an immediate shutdown when this process ends. A fast one would show the commits
// that are waiting: see waiters.go.
func shutDownWithUs(postmaster int) error {
	return errors.Join(signalAtOurEnd(postmaster, syscall.SIGQUIT), signalAtOurEnd(postmaster, syscall.SIGCONT))
}

// signalAtOurEnd leaves a pipe open. Whichever end is closed first, the owner of the other is sent its signal.
func signalAtOurEnd(postmaster int, signal syscall.Signal) error {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	for _, fd := range ends {
		for _, set := range [][2]int{{unix.F_SETOWN, postmaster}, {unix.F_SETSIG, int(signal)}, {unix.F_SETFL, unix.O_ASYNC}} {
			if _, err := unix.FcntlInt(uintptr(fd), set[0], set[1]); err != nil {
				return fmt.Errorf("tie the postmaster to the monitor hook: %w", err)
			}
		}
	}
	return nil
}

// A fuse is a timer of the kernel's that kills this process, even if it is frozen.
type fuse int32

func newFuse() (f fuse, err error) {
	event := struct { // A struct sigevent.
		value         uintptr
		signo, notify int32
		_             [56]byte
	}{signo: int32(syscall.SIGKILL)}
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&f))); errno != 0 {
		return 0, fmt.Errorf("make a timer: %w", errno)
	}
	return f, nil
}

// reset sets the fuse, and the server's deadline, to the next of hold's.
func (f fuse) reset(deadlines io.Reader, server deadline) error {
	var at int64
	if _, err := fmt.Fscanln(deadlines, &at); err != nil {
		return errors.Join(errors.New("tenure hold has died, or is too old to tell of the lease's deadline"), err)
	}
	server.extend(client.Instant(at))
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(max(at, 1))} // Zero would disarm it.
	if _, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(f), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&when)), 0, 0, 0); errno != 0 {
		return fmt.Errorf("set a timer: %w", errno)
	}
	return nil
}
