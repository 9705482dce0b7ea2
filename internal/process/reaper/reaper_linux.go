// Package reaper does the duty of a container's first process, which inherits every orphan there and must wait for each.
//
// A program cannot wait for just any child while os/exec waits for particular ones. So the process that has the duty does nothing else, and
// runs the program again as its child.
package reaper

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Interpose must be called before the program starts any process. It returns nil at once unless this process inherits children. Otherwise
// it runs the program again as a child, passes SIGHUP on, sends the child SIGTERM when ctx ends, and exits as the child does. If this
// process is killed, so is the child.
func Interpose(ctx context.Context) error {
	if !inheritsChildren() {
		return nil
	}
	runtime.LockOSThread() // The child's life is tied to the thread that has started it.
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	cmd.Args, cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Args, os.Stdin, os.Stdout, os.Stderr
	// In our session it would get a terminal's Ctrl-C as well as our SIGTERM, and a second signal kills.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start a second process, so that this one can reap orphans: %w", err)
	}
	go func() {
		for hangup := range hangups {
			_ = cmd.Process.Signal(hangup) // If it has ended, the loop below finds that out.
		}
	}()
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, 0, nil); {
		case err != nil && err != syscall.EINTR:
			return fmt.Errorf("reap orphans: %w", err)
		case pid == cmd.Process.Pid && status.Signaled():
			os.Exit(128 + int(status.Signal())) // As a shell reports it.
		case pid == cmd.Process.Pid:
			os.Exit(status.ExitStatus())
		}
	}
}

// inheritsChildren is also true of what a subreaper has become by exec, or a script that had started something.
func inheritsChildren() bool {
	var subreaper int32
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_CHILD_SUBREAPER, uintptr(unsafe.Pointer(&subreaper)), 0) // Where it fails there are none.
	hasChildren := unix.Waitid(unix.P_ALL, 0, nil, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil
	return os.Getpid() == 1 || subreaper != 0 || hasChildren
}
