package sidecar

import (
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// adoptOrphans makes this process the parent of any descendant that loses its own. It needs no privilege.
func adoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// killDescendants kills those that it finds and may kill. It can miss one that is being born.
func killDescendants(ancestor int) {
	processes, _ := procfs.AllProcs() // Without /proc we could not have started the watchdog.
	children := map[int][]int{}
	for _, p := range processes {
		if stat, err := p.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], p.PID)
		}
	}
	for doomed := children[ancestor]; len(doomed) > 0; doomed = doomed[1:] {
		pid := doomed[0]
		_ = syscall.Kill(pid, syscall.SIGKILL) // It may have ended, or be another user's.
		doomed = append(doomed, children[pid]...)
		delete(children, pid)
	}
}

// post names an abstract socket, which the kernel takes away with the process that listens on it.
func (db database) post() string {
	directory, _ := os.Getwd() // If there is none, there is none for our successor.
	return fmt.Sprintf("@tenure/%x", sha256.Sum256(fmt.Appendf(nil, "%q", []string{db.Node, db.Shard, db.Stop, directory})))
}

// takePost tells a watchdog that has outlived an earlier `tenure hold` that we are watching the database now.
func (db database) takePost() (leave func()) {
	listener, err := net.Listen("unix", db.post())
	if err != nil {
		return func() {} // The earlier one is still there, and will dismiss its watchdog itself.
	}
	return func() { listener.Close() }
}

func (db database) postIsTaken() bool {
	conn, err := net.Dial("unix", db.post())
	if err == nil {
		conn.Close()
	}
	return err == nil
}
