package sidecar

import (
	"math"
	"runtime"

	"golang.org/x/sys/unix"
)

// vault takes work to a thread that has a table of files of its own, where the fuses keep their pipes. A hook has copies of the process's
// other files between its fork and its exec. If it were frozen just then, the watchdog's death would close no pipe, and kill nothing.
var vault chan func()

// openVault is called once, before any fuse is made. Go's poller must be in use by then, so that the thread has its files too.
func openVault() {
	vault = make(chan func())
	go func() {
		runtime.LockOSThread()                                                                // It is never unlocked, so no other goroutine meets this table.
		if unix.CloseRange(math.MaxUint32, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE) != nil { // This closes nothing, and containers allow it.
			_ = unix.Unshare(unix.CLONE_FILES) // If that fails too, the pipes are among the other files.
		}
		for work := range vault {
			work()
		}
	}()
	inVault(func() {})
}

// inVault returns once the work is done. That must use no file but the fuses' pipes.
func inVault(work func()) {
	if vault == nil {
		work()
		return
	}
	done := make(event)
	vault <- func() {
		defer close(done)
		work()
	}
	<-done
}
