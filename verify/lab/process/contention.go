package process

import (
	"time"

	"github.com/prometheus/procfs"
)

// Stolen is the time that the hypervisor has taken from the cores since the machine started.
func Stolen(cores []int) (stolen time.Duration) {
	proc, _ := procfs.NewDefaultFS() // Nothing of the lab works without it.
	stat, _ := proc.Stat()
	for _, core := range cores {
		stolen += time.Duration(stat.CPU[int64(core)].Steal * float64(time.Second))
	}
	return stolen
}

// Queued is how long the process's present threads, added up, have been ready to run and waited for a core.
func (p *Process) Queued() (queued time.Duration) {
	threads, _ := procfs.AllThreads(p.cmd.Process.Pid) // It may have ended, as may any thread.
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		queued += time.Duration(stat.WaitingNanoseconds)
	}
	return queued
}
