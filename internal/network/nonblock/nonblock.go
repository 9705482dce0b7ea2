// Package nonblock reads and writes sockets that never block, without telling Go's scheduler.
//
// An ordinary system call wakes the runtime's monitor thread if that is asleep, which costs a quiet process more than the call does.
// And a send can take long enough for the monitor to think that it has blocked, and to hand its core to another thread.
package nonblock

import (
	"io"
	"net"
	"os"
	"syscall"
)

// TryLater reports whether an error of Read or Write only says that the socket is not ready.
func TryLater(err error) bool { return err == syscall.EAGAIN || err == syscall.EINTR }

// Reader returns what reads a connection as its own Read would, for one goroutine at a time.
func Reader(c net.Conn) io.Reader {
	tcp, ok := c.(*net.TCPConn) // Any other may have a Read of its own, which must not be bypassed.
	if !ok {
		return c
	}
	r := new(reader)
	r.socket, _ = tcp.SyscallConn() // It fails only for nil.
	r.try = func(fd uintptr) (done bool) {
		r.n, r.err = Read(int(fd), r.into)
		return !TryLater(r.err)
	}
	return r
}

type reader struct {
	socket syscall.RawConn
	try    func(fd uintptr) bool // It is made once, so that a read allocates nothing.

	into []byte
	n    int
	err  error
}

func (r *reader) Read(b []byte) (int, error) {
	r.into = b
	err := r.socket.Read(r.try)
	r.into = nil
	switch {
	case err != nil:
		return 0, err
	case r.n == 0 && r.err == nil && len(b) > 0:
		return 0, io.EOF
	}
	return r.n, os.NewSyscallError("read", r.err)
}
