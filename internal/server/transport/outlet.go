package transport

import (
	"io"
	"net"
	"sync"
	"syscall"

	"tenure/internal/network/nonblock"
)

// An outlet lies under a link's TLS, if any. After ease has been called, a write never waits: whatever the kernel has no room for is kept until drain.
type outlet struct {
	net.Conn
	in  io.Reader
	raw syscall.RawConn // Nil until it is eased.

	mu     sync.Mutex
	unsent []byte
}

// ease makes writes stop waiting. It reports false for a connection that is not a kernel socket, whose writes go on waiting. No other goroutine may be
// using the outlet.
func (o *outlet) ease() bool {
	if tcp, ok := o.Conn.(*net.TCPConn); ok {
		o.raw, _ = tcp.SyscallConn() // It fails only for a nil connection.
	}
	return o.raw != nil
}

func (o *outlet) Read(b []byte) (int, error) { return o.in.Read(b) }

// Write does not report a failure of an eased connection. It keeps the bytes, and drain then meets the same failure.
func (o *outlet) Write(b []byte) (int, error) {
	if o.raw == nil {
		return o.Conn.Write(b)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	sent := 0
	if len(o.unsent) == 0 {
		_ = o.raw.Control(func(fd uintptr) { sent, _ = nonblock.Write(int(fd), b) })
	}
	o.unsent = append(o.unsent, b[sent:]...)
	return len(b), nil
}

func (o *outlet) congested() bool { return len(o.after(0)) > 0 }

// drain waits until the kernel has taken everything. Only one goroutine may call it.
func (o *outlet) drain() error {
	for rest := o.after(0); len(rest) > 0; rest = o.after(len(rest)) {
		if _, err := o.Conn.Write(rest); err != nil {
			return err
		}
	}
	return nil
}

// after returns what is unsent once so many more bytes have gone.
func (o *outlet) after(sent int) []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.unsent = o.unsent[sent:]; len(o.unsent) == 0 {
		o.unsent = nil
	}
	return o.unsent
}
