package sidecar

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tenure/client"
	"tenure/internal/process/procstat"
)

// adoptOrphans makes this process the parent of any descendant that loses its own. It needs no privilege.
func adoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// killDescendants kills those that it finds and may kill, and returns the sessions of all that it finds. It can miss
// one that is being born.
func killDescendants(ancestor int) (sessions []int) {
	children := map[int][]int{}
	all, _ := procfs.AllProcs() // The caller looks again, or follows the session as a stray.
	for _, p := range all {
		parent := parentOf(p.PID)
		children[parent] = append(children[parent], p.PID)
	}
	for doomed := children[ancestor]; len(doomed) > 0; doomed = doomed[1:] {
		pid := doomed[0]
		if session, err := unix.Getsid(pid); err == nil {
			sessions = append(sessions, session)
		}
		_ = syscall.Kill(pid, syscall.SIGKILL) // It may have ended, or be another user's.
		doomed = append(doomed, children[pid]...)
		delete(children, pid)
	}
	return sessions
}

// searchChildren goes through every process on the machine.
func searchChildren(parent int) (children []int) {
	all, _ := procfs.AllProcs() // The caller keeps those that it knows.
	for _, p := range all {
		if parentOf(p.PID) == parent {
			children = append(children, p.PID)
		}
	}
	return children
}

// parentOf returns zero if the process has ended. Its stat begins "PID (NAME) STATE PARENT ", and the name may be anything.
func parentOf(pid int) int {
	stat, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	fields := bytes.SplitN(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" "), 4)
	if len(fields) < 4 {
		return 0
	}
	parent, _ := strconv.Atoi(string(fields[2]))
	return parent
}

// killAllBut kills the descendants and the group of a group's leader, and returns the sessions of the former.
func killAllBut(leader int) (sessions []int) {
	sessions = killDescendants(leader)
	all, _ := procfs.AllProcs() // The caller follows the session as a stray.
	for _, p := range all {
		if group, _ := unix.Getpgid(p.PID); group == leader && p.PID != leader {
			_ = syscall.Kill(p.PID, syscall.SIGKILL) // It may have ended, or be another user's.
		}
	}
	return sessions
}

// survey returns, for each live process of the sessions, a number that rises whenever it runs. If nothing is left of a session but its
// stopped leader, it kills that. It leaves out the database, which a hook may have started.
func survey(sessions map[int]bool, database *family) (map[process]uint64, error) {
	all, err := procfs.AllProcs()
	if err != nil {
		return nil, err
	}
	members := map[int][]procfs.ProcStat{}
	for _, candidate := range all { // They may be thousands, and hooks wait meanwhile. So none is asked for more than is needed.
		if session, _ := unix.Getsid(candidate.PID); !sessions[session] {
			continue
		}
		p, err := procstat.Read(candidate.PID)
		if err != nil && !errors.Is(err, procstat.ErrEnded) {
			return nil, err
		}
		if err == nil && sessions[p.Session] && !database.has(p.PID) && !database.has(p.PPID) {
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
	return runs, nil
}

func contextSwitches(pid int) (sum uint64) {
	threads, _ := procfs.AllThreads(pid) // It may have ended.
	for _, thread := range threads {
		status, _ := thread.NewStatus()
		sum += status.TotalCtxtSwitches()
	}
	return sum
}

// marks has the marked processes that were found by the last search of /proc.
var marks struct {
	sync.Mutex
	began client.Instant
	found map[string][]process
}

// processesMarked returns those that have the mark as an argument. Callers that come together share a search, but none is
// given the result of one that began before it came.
func processesMarked(mark string) []process {
	asked := client.Now()
	marks.Lock()
	defer marks.Unlock()
	if marks.began > asked {
		return marks.found[mark]
	}
	for marks.began = client.Now(); !searchMarks(); marks.began = client.Now() {
		time.Sleep(retryEvery)
	}
	return marks.found[mark]
}

// searchMarks reports false if it could not look at every process.
func searchMarks() bool {
	marks.found = map[string][]process{}
	all, err := procfs.AllProcs()
	if procstat.IsShortage(err) {
		return false
	}
	for _, p := range all {
		args, err := p.CmdLine()
		if procstat.IsShortage(err) { // Otherwise it has ended, or is hidden because it is another user's.
			return false
		}
		for _, arg := range args {
			if !strings.HasPrefix(arg, markPrefix) {
				continue
			}
			if session, err := unix.Getsid(p.PID); err == nil {
				marks.found[arg] = append(marks.found[arg], process{p.PID, session})
			}
		}
	}
	return true
}

// post names an abstract socket, which the kernel takes away with the process that listens on it.
func post(mark string) *net.UnixAddr { return &net.UnixAddr{Name: "@" + mark} }

// takePost tells other processes that this one has the role of a mark. It fails if another process may still have the post. If accept is
// not nil, it is called for each doubt that a watchdog hands over.
func takePost(mark string, accept func(until client.Instant) bool) (leave func(), taken bool) {
	listener, err := net.ListenUnix("unix", post(mark))
	if err != nil {
		return func() {}, !errors.Is(err, syscall.EADDRINUSE) && !procstat.IsShortage(err) // Where nobody can have a post, nobody waits for one.
	}
	if accept != nil {
		go func() {
			for conn, err := listener.AcceptUnix(); !errors.Is(err, net.ErrClosed); conn, err = listener.AcceptUnix() {
				if err != nil {
					time.Sleep(retryEvery)
					continue
				}
				receiveDoubt(conn, accept)
			}
		}()
	}
	return func() { listener.Close() }, true
}

func receiveDoubt(conn *net.UnixConn, accept func(until client.Instant) bool) {
	defer conn.Close()
	_ = conn.SetReadDeadline(time.Now().Add(checkEvery)) // A socket can always have one.
	var until client.Instant
	if isOurUser(conn) && json.NewDecoder(conn).Decode(&until) == nil && accept(until) {
		fmt.Fprintln(conn)
	}
}

// handOver gives a watchdog's doubt to a new keeper. It reports whether one has undertaken to go on demoting the database until doubtUntil.
func (db replica) handOver(doubtUntil client.Instant) bool {
	conn, err := net.DialUnix("unix", nil, post(db.mark(keeping)))
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(feedEvery)) // Our own next demotion is due.
	if !isOurUser(conn) || json.NewEncoder(conn).Encode(doubtUntil) != nil {
		return false
	}
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}

// isOurUser is needed because any user can take a post, or call at one.
func isOurUser(peer *net.UnixConn) (ours bool) {
	if raw, err := peer.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // If it fails, nobody is trusted.
			who, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
			ours = err == nil && int(who.Uid) == os.Geteuid()
		})
	}
	return ours
}

// postIsTaken finds that out by trying to take the post. Connecting to it instead would fill the backlog of a listener that never accepts.
func (db replica) postIsTaken(role Role) bool {
	leave, taken := takePost(db.mark(role), nil)
	leave()
	return !taken
}

// machine names this boot of this machine, and the network namespace in which posts are seen.
var machine = sync.OnceValue(func() string {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	network, _ := os.Readlink("/proc/self/ns/net") // A kernel without namespaces has none.
	if err != nil {
		return rand.Text()
	}
	return strings.TrimSpace(string(boot)) + "/" + network
})

// wantsCPU reports whether any thread of a process or of its descendants is running, or waiting for a core.
func wantsCPU(pid int) bool {
	id := strconv.Itoa(pid)
	threads, _ := os.ReadDir("/proc/" + id + "/task") // It may have ended.
	for _, thread := range threads {
		task := "task/" + thread.Name()
		if stat := readProc(id, task+"/stat"); strings.HasPrefix(stat[strings.LastIndexByte(stat, ')')+1:], " R") {
			return true
		}
		for _, word := range strings.Fields(readProc(id, task+"/children")) {
			if child, err := strconv.Atoi(word); err == nil && wantsCPU(child) {
				return true
			}
		}
	}
	return false
}

// ticksNow is the time by which the kernel says when a process began.
func ticksNow() uint64 {
	const tick = 10 * time.Millisecond // USER_HZ is 100 wherever Go runs.
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Linux has that clock.
	return uint64(time.Duration(now.Nano()) / tick)
}

// awaitEnd returns when the process or ctx has ended, and costs nothing meanwhile.
func (i instance) awaitEnd(ctx context.Context) {
	fd, err := unix.PidfdOpen(i.pid, 0)
	if err != nil { // It has ended, we have no free file, or Linux is older than 5.3.
		for i.runs() && pause(ctx, feedEvery) == nil {
		}
		return
	}
	_ = unix.SetNonblock(fd, true) // It is open, and ours.
	handle := os.NewFile(uintptr(fd), "process")
	defer handle.Close()
	defer context.AfterFunc(ctx, func() { handle.Close() })()
	if raw, err := handle.SyscallConn(); err == nil {
		_ = raw.Read(func(fd uintptr) bool {
			// It is readable once the process has ended, which shows even if /proc cannot be read.
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			return ready > 0 || !i.runs()
		})
	}
}
