//go:build !portable

package sessions

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"tenure/internal/network/nonblock"
)

// An epollSet is a reader's connections, as the kernel knows them.
//
// The reader must not wait for its connections in a system call. Its thread may be the one that was polling for the whole process, and the runtime
// takes up to 10 ms to find another. Nor may the runtime poll the set itself, or every message would wake the runtime. So the runtime polls a bell,
// which is a second epoll set that contains the first. The bell rings once each time that it is armed.
type epollSet struct {
	fd   int
	bell *os.File
	raw  syscall.RawConn // The bell's.
}

func newEpollSet() (*epollSet, error) {
	fd, errSet := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	bell, errBell := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(errSet, errBell)
	if err == nil {
		err = errors.Join(unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	}
	s := &epollSet{fd: fd, bell: os.NewFile(uintptr(bell), "epoll")}
	if err == nil {
		s.raw, err = s.bell.SyscallConn()
	}
	if err != nil {
		s.close()
		return nil, fmt.Errorf("create an epoll: %w", err)
	}
	return s, nil
}

func (s *epollSet) watch(op, fd int, events uint32) error {
	return unix.EpollCtl(s.fd, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// poll returns the connections that are ready.
func (s *epollSet) poll(events []unix.EpollEvent) []unix.EpollEvent {
	return nonblock.Poll(s.fd, events)
}

// await returns when a connection may be ready, or the bell's deadline has passed.
func (s *epollSet) await() {
	asked := false
	_ = s.raw.Read(func(bell uintptr) (over bool) {
		if asked {
			return true
		}
		asked = true
		return unix.EpollCtl(int(bell), unix.EPOLL_CTL_MOD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) != nil
	})
	_ = s.raw.Control(func(bell uintptr) { // It goes on ringing until it is heard.
		var heard [1]unix.EpollEvent
		nonblock.Poll(int(bell), heard[:])
	})
}

func (s *epollSet) close() {
	s.bell.Close()
	unix.Close(s.fd)
}
