package punctual

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Slacken lets the kernel end the process's naps up to a millisecond late. This package's timers have no slack.
//
// A server falls idle and wakes a thousand times a second. After each waking the runtime's monitor thread naps for 20 µs at a time,
// and a thread that looks for work naps for 3, which took a seventh of the servers' CPU (journal/serving/hot-path.md).
// It does nothing in a program that uses cgo.
func Slacken() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0)
}
