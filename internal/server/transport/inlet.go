package transport

import (
	"io"
	"net"
	"os"
	"syscall"

	"tenure/internal/nowait"
)

// An inlet lies under the TLS, if any, of a link's receiving end. Once it is eased, it reads by package nowait.
type inlet struct {
	net.Conn
	raw syscall.RawConn // Nil until it is eased.
}

func (in *inlet) Read(b []byte) (int, error) { return read(in.Conn, in.raw, b) }

// rawOf returns nil for a connection that is not the kernel's.
func rawOf(conn net.Conn) syscall.RawConn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	return raw
}

// read is conn.Read, by way of raw unless that is nil.
func read(conn net.Conn, raw syscall.RawConn, b []byte) (n int, err error) {
	if raw == nil || len(b) == 0 {
		return conn.Read(b)
	}
	ended := raw.Read(func(fd uintptr) (done bool) {
		for err = syscall.EINTR; err == syscall.EINTR; {
			n, err = nowait.Receive(fd, b)
		}
		return err != syscall.EAGAIN
	})
	switch {
	case ended != nil:
		return 0, ended
	case n == 0 && err == nil:
		return 0, io.EOF
	}
	return n, os.NewSyscallError("read", err)
}
