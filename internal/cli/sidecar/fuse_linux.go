package sidecar

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tenure/client"
	"tenure/internal/process/procstat"
)

// A fuse has the kernel kill the database when this process ends, and kill this process if it is late. So nothing
// has to run for the database to be stopped in time.
//
// The kernel kills the database by way of a pipe of which we have both ends. When one end is closed, as by our death, the kernel sends the
// owner of the other a signal of our choice. It remembers the process and not its id, so no unrelated process can be hit. It kills this
// process by way of a POSIX timer on the lease's clock, whose SIGKILL ends even a process that is stopped.
type fuse struct {
	timer int32
	pipes map[int][2]int // By the process that each would kill.
	asked []int          // What it was last set to.
}

func newFuse() (*fuse, error) {
	f := &fuse{pipes: map[int][2]int{}}
	event := struct { // A struct sigevent, whose zero notify is SIGEV_SIGNAL.
		value         uintptr
		signo, notify int32
		_             [56]byte
	}{signo: int32(syscall.SIGKILL)}
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&f.timer))); errno != 0 {
		return nil, fmt.Errorf("make a timer: %w", errno)
	}
	return f, nil
}

// set says which processes are to be killed, and when at the latest. A negative id is a process group's. The workers are tied only while the
// ties take less than half of the files that may be open, so that they cannot keep another shard's database from being tied.
func (f *fuse) set(pids, workers []int, at client.Instant) (err error) {
	if all := slices.Concat(pids, workers); !slices.Equal(all, f.asked) {
		if inVault(func() { err = f.tieOnly(pids, workers) }); err != nil {
			f.asked = nil
			return err
		}
		f.asked = all
	}
	return f.setTimer(max(at, 1))
}

func (f *fuse) tieOnly(pids, workers []int) error {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // It cannot fail.
	wanted := map[int]bool{}
	for i, pid := range slices.Concat(pids, workers) {
		wanted[pid] = true
		needed := i < len(pids)
		if _, tied := f.pipes[pid]; tied || !needed && uint64(filesInTies.Load()) >= files.Cur/2 {
			continue
		}
		if err := f.tie(pid); err != nil && needed && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("tie process %d to the watchdog: %w", pid, err)
		}
	}
	for pid := range f.pipes {
		if !wanted[pid] {
			f.untie(pid)
		}
	}
	return nil
}

// filesInTies counts those of all fuses.
var filesInTies atomic.Int64

// blow kills the processes now.
func (f *fuse) blow() {
	inVault(func() {
		for pid, ends := range f.pipes {
			// A write sends the signal too. Without a vault, a hook that has yet to exec may have copies of the ends.
			_, _ = unix.Write(ends[1], []byte{0})
			f.close(pid)
		}
	})
}

// discard spares the processes, and gives the timer back to the kernel.
func (f *fuse) discard() {
	f.defuse()
	_, _, _ = unix.Syscall(unix.SYS_TIMER_DELETE, uintptr(f.timer), 0, 0) // It cannot fail, since the timer is ours.
}

// defuse spares all the processes, and stops the timer.
func (f *fuse) defuse() {
	_ = f.setTimer(0)                           // It is ours, and zero is a valid time.
	inVault(func() { _ = f.tieOnly(nil, nil) }) // Only a new tie can fail.
	f.asked = nil
}

// setTimer says when the kernel is to kill this process. Zero means never.
func (f *fuse) setTimer(at client.Instant) error {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}
	if _, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(f.timer), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&when)), 0, 0, 0); errno != 0 {
		return fmt.Errorf("set a timer: %w", errno)
	}
	return nil
}

func (f *fuse) tie(pid int) error {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	f.pipes[pid] = ends
	filesInTies.Add(int64(len(ends)))
	_, _ = unix.FcntlInt(uintptr(ends[0]), unix.F_SETPIPE_SZ, 1) // The least will do. A user's pipes share a quota, and the database is that user too.
	return signalAtClose(ends, pid, syscall.SIGKILL)
}

// abortWithUs has the kernel abort a promotion, as promotion.abort does, when untie is called or when this process ends in any way. If the
// process ends, the kernel also sends the promoter watchdogsDeath.
func abortWithUs(promoter int) (untie func(), err error) {
	var closePipes func()
	inVault(func() { closePipes, err = tiePromoter(promoter) })
	return func() { inVault(closePipes) }, err
}

func tiePromoter(promoter int) (untie func(), err error) {
	var pipes [][2]int
	closePipes := func() {
		for i, ends := range pipes {
			if i == 0 {
				silence(ends) // We have not died.
			}
			unix.Close(ends[0])
			unix.Close(ends[1])
		}
	}
	for _, signal := range []syscall.Signal{watchdogsDeath, syscall.SIGTERM, syscall.SIGCONT} {
		var ends [2]int
		if err = unix.Pipe2(ends[:], unix.O_CLOEXEC); err == nil {
			pipes = append(pipes, ends)
			err = signalAtClose(ends, promoter, signal)
		}
		if err != nil && !errors.Is(err, syscall.ESRCH) {
			closePipes()
			return nil, fmt.Errorf("tie the promoter to the watchdog: %w", err)
		}
	}
	return closePipes, nil
}

// killAtClose has the kernel kill a process when the other end of a pipe is closed.
func killAtClose(end, pid int) (spare func()) {
	_ = signalAtClose([2]int{end, end}, pid, syscall.SIGKILL) // It may have ended.
	return func() { _, _ = unix.FcntlInt(uintptr(end), unix.F_SETFL, 0) }
}

func signalAtClose(ends [2]int, pid int, signal syscall.Signal) error {
	for _, end := range ends { // A dying process may close either end first.
		for _, setting := range [][2]int{{unix.F_SETOWN, pid}, {unix.F_SETSIG, int(signal)}, {unix.F_SETFL, unix.O_ASYNC}} {
			if _, err := unix.FcntlInt(uintptr(end), setting[0], setting[1]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *fuse) untie(pid int) {
	silence(f.pipes[pid])
	f.close(pid)
}

// silence undoes signalAtClose.
func silence(ends [2]int) {
	for _, end := range ends {
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETFL, 0) // It is open, and ours.
	}
}

func (f *fuse) close(pid int) {
	for _, end := range f.pipes[pid] {
		unix.Close(end)
		filesInTies.Add(-1)
	}
	delete(f.pipes, pid)
}

// checkKillable fails if the kernel would not deliver a pipe's signal to the process. The kernel itself would drop the signal and report
// nothing. For a process that has ended it returns procstat.ErrEnded.
func checkKillable(pid int) error {
	if self, err := procfs.Self(); err != nil || self.PID != os.Getpid() {
		return errors.New("/proc is not that of tenure hold's PID namespace, so no process can be looked at: mount one that is")
	}
	stat, status, err := inspect(pid)
	const kernelThread = 0x200000 // PF_KTHREAD.
	switch {
	case err != nil:
		return err
	case status.TGID != pid:
		return fmt.Errorf("%d is the id of a thread, and not of a process", pid)
	case stat.Flags&kernelThread != 0:
		return fmt.Errorf("process %d is a part of the kernel: give the database's id as tenure hold sees it, and not as its container does", pid)
	case pid == 1 || len(status.NSpids) > 0 && status.NSpids[len(status.NSpids)-1] == 1:
		// Only kill(2) from outside the namespace gets through to it, and there may be nobody left to call that.
		return fmt.Errorf("process %d is the first of its container, which the kernel would not kill for us: "+
			"start the database under an init, as with docker run --init, and name the database and not the init", pid)
	}
	return checkOwner(pid, status)
}

func inspect(pid int) (stat procfs.ProcStat, status procfs.ProcStatus, err error) {
	p, unseen := procfs.NewProc(pid)
	if unseen == nil {
		status, unseen = p.NewStatus()
	}
	if stat, err = procstat.Read(pid); err == nil && unseen != nil {
		err = fmt.Errorf("look at process %d: %v", pid, unseen) // It is not wrapped, so that it cannot match procstat.ErrEnded.
	}
	return stat, status, err
}

// checkOwner fails unless our user may signal the process through a pipe. Capabilities do not count for that, and root counts only outside
// user namespaces.
func checkOwner(pid int, status procfs.ProcStatus) error {
	const realID, savedID = 0, 2
	us := uint64(os.Geteuid())
	users, err := os.ReadFile("/proc/self/uid_map")
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A kernel without user namespaces has none.
		return err
	}
	root := us == 0 && (len(users) == 0 || slices.Equal(strings.Fields(string(users)), []string{"0", "0", "4294967295"}))
	if !root && us != status.UIDs[realID] && us != status.UIDs[savedID] {
		return fmt.Errorf("the kernel would not kill process %d for us: run tenure hold as its user, %d, or as the machine's root", pid, status.UIDs[realID])
	}
	return nil
}
