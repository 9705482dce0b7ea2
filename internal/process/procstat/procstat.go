// Package procstat looks at other processes on this machine, and never takes a failure to look for a process's end.
package procstat

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/prometheus/procfs"
)

// ErrEnded is the only error that shows a process to have ended.
var ErrEnded error = syscall.ESRCH

// Read returns ErrEnded for a zombie too, since in a container there may be nobody to reap it, and for one that is just being reaped.
// If /proc cannot be read, as when this process has no free file, it asks the kernel in a way that needs none.
func Read(pid int) (stat procfs.ProcStat, err error) {
	p, err := procfs.NewProc(pid)
	if err == nil {
		stat, err = p.Stat()
	}
	switch {
	case pid < 1, err == nil && (stat.State == "Z" || stat.State == "X") && stat.NumThreads <= 1, err != nil && syscall.Kill(pid, 0) == syscall.ESRCH:
		return procfs.ProcStat{}, ErrEnded
	case err != nil:
		return procfs.ProcStat{}, fmt.Errorf("look at process %d: %v", pid, err) // It is not wrapped, so that it cannot match ErrEnded.
	}
	return stat, nil
}

// Runs is true unless the process that began at that tick is shown to have ended. Zero stands for any tick.
func Runs(pid int, began uint64) bool {
	stat, err := Read(pid)
	if err != nil {
		return !errors.Is(err, ErrEnded)
	}
	return began == 0 || stat.Starttime == began
}

// IsShortage reports whether a call has failed for want of files or memory, and so says nothing about what it asked for.
func IsShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) || errors.Is(err, syscall.ENOBUFS)
}
