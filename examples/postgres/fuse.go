//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hold and its watchdog can be killed or frozen together, and so can we. So the monitor hook is also a fuse, which
// needs no process to run: the kernel kills the hook when the lease is nearly over, and shuts the primary down when
// the hook has died, of that or of anything else.

// deadlinesFD is where hold tells the monitor hook, again and again, until when the database may lead.
const deadlinesFD = 3

// shutDownWithUs has the kernel ask a postmaster for a fast shutdown when this process ends. Whichever end of a pipe
// is closed first, the owner of the other is sent its signal.
func shutDownWithUs(postmaster int) error {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	for _, fd := range ends {
		for _, set := range [][2]int{{unix.F_SETOWN, postmaster}, {unix.F_SETSIG, int(syscall.SIGINT)}, {unix.F_SETFL, unix.O_ASYNC}} {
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

// reset sets the fuse to the next of hold's deadlines.
func (f fuse) reset(deadlines io.Reader) error {
	var at int64
	if _, err := fmt.Fscanln(deadlines, &at); err != nil {
		return errors.Join(errors.New("tenure hold has died, or is too old to tell of the lease's deadline"), err)
	}
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(max(at, 1))} // Zero would disarm it.
	if _, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(f), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&when)), 0, 0, 0); errno != 0 {
		return fmt.Errorf("set a timer: %w", errno)
	}
	return nil
}
