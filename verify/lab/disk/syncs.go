package disk

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Syncs makes the syncs of a server's processes slow, and leaves their writes alone. The kernel parks
// each fsync, fdatasync and syncfs until we let it go on (seccomp_unotify(2)), so this needs no root,
// no special file system and no help from the server. The zero value delays nothing.
type Syncs struct {
	mu     sync.Mutex
	delays []time.Duration // Those in force.
	slowed int

	interrupted func() bool // For a test: whether a signal is to cut a release short.
}

// CanSlowSyncs returns what is missing for Intercept, if anything.
func CanSlowSyncs() error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // Never unlocked, so that the thread ends with its filter.
		result <- new(Syncs).Intercept()
	}()
	return <-result
}

// Slow adds delay to each sync that begins before lift is called, which returns how many there were.
// Of delays that overlap, the longest counts.
func (s *Syncs) Slow(delay time.Duration) (lift func() (slowed int)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delays = append(s.delays, delay)
	before := s.slowed
	return func() int {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.delays, delay)
		s.delays = slices.Delete(s.delays, i, i+1)
		return s.slowed - before
	}
}

func (s *Syncs) nextDelay() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.delays) == 0 {
		return 0
	}
	s.slowed++
	return slices.Max(s.delays)
}

// Intercept takes charge of the syncs of the calling thread, and of every process that it goes on to
// start. It cannot be undone, so the thread must be locked and never be used for anything else.
func (s *Syncs) Intercept() error {
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The number of the system call.
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 3},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_SYNCFS, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("give up privileges: %w", err)
	}
	// As on a real disk, only a fatal signal ends the wait. Any other would start the delay over.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("it needs seccomp's notifications, as of Linux 5.19: %w", errno)
	}
	go s.serve(listener)
	return nil
}

// A notification and a response are the kernel's struct seccomp_notif and struct seccomp_notif_resp.
type (
	notification struct {
		id uint64
		_  [72]byte
	}
	response struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// serve lets each sync go on after its delay, until the last thread under the filter has ended. A sync that
// cannot be received is either offered again or has been cut short by a signal.
func (s *Syncs) serve(listener uintptr) {
	var parked sync.WaitGroup
	for awaitSync(listener) {
		var n notification
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&n)))
		if errno != 0 {
			continue
		}
		parked.Go(func() {
			time.Sleep(s.nextDelay())
			for s.release(listener, n.id) == unix.EINTR { // A signal of our own. The sync would be parked for ever.
			}
		})
	}
	parked.Wait()
	_ = unix.Close(int(listener))
}

func (s *Syncs) release(listener uintptr, id uint64) unix.Errno {
	if s.interrupted != nil && s.interrupted() {
		return unix.EINTR
	}
	r := response{id: id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&r)))
	return errno
}

// awaitSync returns when a sync may be waiting, or with false when none ever will.
func awaitSync(listener uintptr) bool {
	for {
		fds := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		// A poll that a signal interrupts may report POLLERR, and is no reason to stop.
		_, _ = unix.Poll(fds, -1)
		switch {
		case fds[0].Revents&unix.POLLIN != 0:
			return true
		case fds[0].Revents&unix.POLLHUP != 0:
			return false
		}
	}
}
