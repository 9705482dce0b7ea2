// Package nowait makes system calls that never block, without telling Go's scheduler.
//
// After each time that a process has been idle, the first call of which the scheduler is told wakes its monitor's thread. And a send can take long enough
// for the monitor to think that it has blocked, and to hand the core to another thread. See journal/wakings.md.
package nowait

import "syscall"

// TryLater reports whether an error says only that nothing could be done just then.
func TryLater(err error) bool { return err == syscall.EAGAIN || err == syscall.EINTR }
