package sidecar

import (
	"errors"
	"net"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// adoptOrphans makes this process the parent of any descendant that loses its own. It needs no privilege.
func adoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// killDescendants kills those that it finds and may kill, and returns the sessions of all that it finds. It can miss
// one that is being born.
func killDescendants(ancestor int) (sessions []int) {
	children := map[int][]procfs.ProcStat{}
	for _, p := range allProcesses() {
		children[p.PPID] = append(children[p.PPID], p)
	}
	for doomed := children[ancestor]; len(doomed) > 0; doomed = doomed[1:] {
		p := doomed[0]
		_ = syscall.Kill(p.PID, syscall.SIGKILL) // It may have ended, or be another user's.
		sessions = append(sessions, p.Session)
		doomed = append(doomed, children[p.PID]...)
		delete(children, p.PID)
	}
	return sessions
}

func allProcesses() (all []procfs.ProcStat) {
	processes, _ := procfs.AllProcs() // Without /proc we could not have started the watchdog.
	for _, p := range processes {
		if stat, err := p.Stat(); err == nil {
			all = append(all, stat)
		}
	}
	return all
}

// killAllBut kills the descendants and the group of a group's leader, and returns the sessions of the former.
func killAllBut(leader int) (sessions []int) {
	sessions = killDescendants(leader)
	for _, p := range allProcesses() {
		if p.PGRP == leader && p.PID != leader {
			_ = syscall.Kill(p.PID, syscall.SIGKILL) // It may have ended, or be another user's.
		}
	}
	return sessions
}

// survey returns, for each live process of the sessions, a number that rises whenever it runs. It ends a session in
// which nothing is left but a stopped leader.
func survey(sessions map[int]bool) map[process]uint64 {
	members := map[int][]procfs.ProcStat{}
	for _, p := range allProcesses() {
		dead := p.State == "Z" && p.NumThreads <= 1 // In a container there may be nobody to reap it.
		if sessions[p.Session] && !dead {
			members[p.Session] = append(members[p.Session], p)
		}
	}
	runs := map[process]uint64{}
	for session, all := range members {
		onlyLeader := len(all) == 1 && all[0].PID == session
		if onlyLeader && all[0].State == "T" && syscall.Kill(session, syscall.SIGKILL) == nil {
			continue
		}
		for _, p := range all {
			runs[process{p.PID, session}] = uint64(p.UTime+p.STime) + contextSwitches(p.PID)
		}
	}
	return runs
}

func contextSwitches(pid int) (sum uint64) {
	threads, _ := procfs.AllThreads(pid) // It may have ended.
	for _, thread := range threads {
		status, _ := thread.NewStatus()
		sum += status.TotalCtxtSwitches()
	}
	return sum
}

// processesMarked returns those that have the mark as an argument.
func processesMarked(mark string) (marked []process) {
	processes, _ := procfs.AllProcs()
	for _, p := range processes {
		if args, _ := p.CmdLine(); !slices.Contains(args, mark) {
			continue
		}
		if stat, err := p.Stat(); err == nil {
			marked = append(marked, process{p.PID, stat.Session})
		}
	}
	return marked
}

// post names an abstract socket, which the kernel takes away with the process that listens on it.
func (db database) post() string { return "@" + db.mark("keeper") }

// takePost tells a watchdog that has outlived an earlier `tenure hold` that we are watching the database now. It
// fails if that `tenure hold` is still there.
func (db database) takePost() (leave func(), taken bool) {
	listener, err := net.Listen("unix", db.post())
	if err != nil {
		return func() {}, !errors.Is(err, syscall.EADDRINUSE) // Where nobody can have a post, nobody waits for one.
	}
	return func() { listener.Close() }, true
}

func (db database) postIsTaken() bool {
	conn, err := net.Dial("unix", db.post())
	if err == nil {
		conn.Close()
	}
	return err == nil
}
