package exitwatch

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	pb "tenure/api/tenure/v1"
)

// openSelf cannot name the wrong process, since an id is not reused while its owner lives.
func openSelf() (*os.File, error) {
	fd, err := unix.PidfdOpen(os.Getpid(), 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "pidfd"), nil
}

// A child can lose a descriptor without meaning to. A script puts its own files over low numbers, and os/exec
// overwrites a few just above the highest that it passes on. So the lifeline's writing end has two, this far
// from zero and from each other.
const writingEndsApart = 100

// lifeline returns the reading end of a pipe whose other end is never closed, not even by exec. There is one for
// the life of the process, so that an exit watcher knows of the children that were started under an earlier one.
var lifeline = sync.OnceValues(func() (*os.File, error) {
	clearUpAfterExec()
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, err
	}
	defer unix.Close(ends[1])
	first, err1 := unix.FcntlInt(uintptr(ends[1]), unix.F_DUPFD, writingEndsApart)
	_, err2 := unix.FcntlInt(uintptr(ends[1]), unix.F_DUPFD, first+writingEndsApart)
	_, err3 := unix.FcntlInt(uintptr(ends[1]), unix.F_SETOWN, os.Getpid()) // Only as a mark, for isOurLifeline.
	return os.NewFile(uintptr(ends[0]), "lifeline"), errors.Join(err1, err2, err3)
})

// clearUpAfterExec ends what this process had before an exec, and has forgotten: exit watchers, which would otherwise wait
// for as long as it lives, and their lifeline. Their leases run out, so a mistake here costs only time.
func clearUpAfterExec() {
	inherited, _ := inheritedFiles() // If there is no /proc, the exit watcher will say so.
	old := slices.DeleteFunc(inherited, func(fd int) bool { return !isOurLifeline(fd) })
	if len(old) == 0 {
		return
	}
	processes, _ := procfs.AllProcs()
	for _, p := range processes {
		if stat, err := p.Stat(); err != nil || stat.PPID != os.Getpid() {
			continue
		}
		if args, _ := p.CmdLine(); IsOne(args) && unix.Kill(p.PID, unix.SIGKILL) == nil {
			_, _ = unix.Wait4(p.PID, nil, 0, nil) // Nobody else knows to.
		}
	}
	for _, fd := range old {
		unix.Close(fd)
	}
}

// isOurLifeline tells our own from an ancestor's, which we must keep open. A file's owner is who gets SIGIO, and
// nothing else has a use for one without asking for that signal.
func isOurLifeline(fd int) bool {
	owner, _ := unix.FcntlInt(uintptr(fd), unix.F_GETOWN, 0)
	flags, _ := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	return owner == os.Getpid() && flags&(unix.O_ACCMODE|unix.O_ASYNC) == unix.O_WRONLY
}

// closeStrays closes what an exit watcher has inherited unasked, as any child does: the lifeline's other end, on which
// it would wait for itself, and perhaps a lock or a port that the process's successor needs.
func closeStrays() error {
	inherited, err := inheritedFiles()
	for _, fd := range inherited {
		if fd > readyFD {
			unix.Close(fd)
		}
	}
	return err
}

func inheritedFiles() (inherited []int, err error) {
	open, err := os.ReadDir("/proc/self/fd")
	for _, entry := range open {
		fd, _ := strconv.Atoi(entry.Name())
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0)
		if err == nil && flags&unix.FD_CLOEXEC == 0 { // Go opens its own with that flag.
			inherited = append(inherited, fd)
		}
	}
	return inherited, err
}

// awaitExit returns once every thread of the process has exited, whether or not it has been reaped.
func awaitExit(pidfd int) error { return poll(pidfd, unix.POLLIN, forEver) }

// awaitHangup returns once nobody has the pipe's other end. It gives up when the longest lease would have run out.
func awaitHangup(pipe int) error { return poll(pipe, unix.POLLHUP, pb.MaxTTL) }

const forEver = -time.Millisecond

// poll returns nil only if the descriptor has the event. A timeout, or a descriptor that is in error, must never pass for it.
func poll(fd int, event int16, timeout time.Duration) error {
	for {
		polled := []unix.PollFd{{Fd: int32(fd), Events: event}}
		_, err := unix.Poll(polled, int(timeout.Milliseconds()))
		switch {
		case err == unix.EINTR:
		case err != nil:
			return err
		case polled[0].Revents == 0:
			return os.ErrDeadlineExceeded
		case polled[0].Revents&event == 0:
			return fmt.Errorf("descriptor %d has events %#x", fd, polled[0].Revents)
		default:
			return nil
		}
	}
}
