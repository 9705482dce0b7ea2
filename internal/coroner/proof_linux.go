package coroner

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	pb "tenure/api/tenure/v1"
)

// Supported reports whether this system can prove a death.
const Supported = true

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
// the life of the process, so that a coroner knows of the children that were started under an earlier one.
var lifeline = sync.OnceValues(func() (*os.File, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, err
	}
	defer unix.Close(ends[1])
	first, err1 := unix.FcntlInt(uintptr(ends[1]), unix.F_DUPFD, writingEndsApart)
	_, err2 := unix.FcntlInt(uintptr(ends[1]), unix.F_DUPFD, first+writingEndsApart)
	return os.NewFile(uintptr(ends[0]), "lifeline"), errors.Join(err1, err2)
})

// closeStrays closes what a coroner has inherited unasked, as any child does: the lifeline's other end, on which
// it would wait for itself, and perhaps a lock or a port that the process's successor needs.
func closeStrays() error {
	open, err := os.ReadDir("/proc/self/fd")
	for _, entry := range open {
		fd, _ := strconv.Atoi(entry.Name())
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0)
		inherited := err == nil && flags&unix.FD_CLOEXEC == 0 // Go opens its own with that flag.
		if inherited && fd > lifelineFD {
			unix.Close(fd)
		}
	}
	return err
}

// awaitExit returns once every thread of the process has exited, whether or not it has been reaped.
func awaitExit(pidfd int) error { return poll(pidfd, unix.POLLIN, forEver) }

// awaitHangup returns once nobody has the pipe's other end. It gives up when the longest lease would have run out.
func awaitHangup(pipe int) error { return poll(pipe, unix.POLLHUP, pb.MaxTTL) }

const forEver = -time.Millisecond

// poll takes nothing for the event but the event: not a timeout, and not a descriptor that is in error.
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
