//go:build !portable

package sessions

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/frame"
	"tenure/internal/network/nonblock"
	"tenure/internal/server/callers"
)

// A connection lies on both sides of its stream, so that TLS works unchanged and yet never waits:
//
//	kernel ─▶ receive ─▶ Read ──▶ ┌────────┐ ─▶ takeFrames ─▶ session
//	kernel ◀─ send ◀──── Write ◀─ └ stream ┘ ◀─ sendNext ◀─── session
type connection struct {
	reader  *reader
	writers *writers
	socket  *socket
	stream  net.Conn // The socket, or TLS on top of it.
	session Session
	woken   atomic.Bool // It is waiting for a writer.
	sending sync.Mutex  // Held around sendNext.
	ended   atomic.Bool // The connection has been hung up on. The kernel would still give us all that it has received, which may be megabytes.

	// Only the reader touches these, once it has the connection, or whoever has it while it is set apart.
	arrived []byte // From the kernel, and not yet read by the stream.
	partial []byte // The start of a frame.
	heardAt time.Time

	mu     sync.Mutex
	fd     int    // It is negative once closed. Only the reader closes it, so the reader never reads a descriptor that has been reused.
	unsent []byte // What the kernel had no room for. Next is not called while there is any.
	apart  bool   // It is out of the reader's epoll set.
}

// detach returns a descriptor for a socket that the runtime then no longer polls.
func detach(conn net.Conn) (int, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var fd int
	var failed error
	err = raw.Control(func(own uintptr) { fd, failed = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil || failed != nil {
		return 0, errors.Join(err, failed)
	}
	conn.Close()
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(callers.SendTimeout.Milliseconds()))
	return fd, nil
}

func (c *connection) Wake() {
	already := c.woken.Swap(true)
	if !already {
		c.writers.put(c)
	}
}

var flushBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (c *connection) Flush() {
	if c.woken.Load() || !c.sending.TryLock() {
		c.Wake()
		return
	}
	defer c.sending.Unlock()
	buf := flushBuffers.Get().(*[]byte)
	defer flushBuffers.Put(buf)
	if err := c.sendNext(buf); err != nil {
		c.HangUp()
	}
}

func (c *connection) Account() *callers.Conn { return c.socket.Conn }

// HangUp makes the next read fail, and the reader does the rest.
func (c *connection) HangUp() {
	c.ended.Store(true)
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = unix.Shutdown(c.fd, unix.SHUT_RDWR)
}

func (c *connection) close() {
	c.mu.Lock()
	unix.Close(c.fd)
	c.fd = -1
	c.mu.Unlock()
	c.socket.Close()
	if c.session != nil {
		c.session.Close()
	}
}

// receive reads from the kernel once, and hands the session every frame that this completes.
func (c *connection) receive(now time.Time, arrived, plain []byte) error {
	n, err := nonblock.Read(c.fd, arrived)
	switch {
	case nonblock.TryLater(err):
		return nil
	case n == 0, c.ended.Load():
		return net.ErrClosed
	}
	c.socket.Spend(callers.CostOfTransfer(n))
	c.arrived = arrived[:n]
	return c.takeArrived(now, plain)
}

// Read gives the stream what has arrived. A timeout is the one error after which TLS can carry on.
func (c *connection) Read(b []byte) (int, error) {
	if len(c.arrived) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n := copy(b, c.arrived)
	c.arrived = c.arrived[n:]
	return n, nil
}

func (c *connection) takeArrived(now time.Time, plain []byte) error {
	for {
		n, err := c.stream.Read(plain)
		switch {
		case err == os.ErrDeadlineExceeded:
			return nil
		case err != nil:
			return err
		}
		if err := c.takeFrames(now, plain[:n]); err != nil {
			return err
		}
	}
}

func (c *connection) takeFrames(now time.Time, b []byte) error {
	if c.partial != nil {
		c.keep(append(c.partial, b...))
		b = c.partial
	}
	for len(b) > 0 {
		payload, rest, err := frame.Cut(b, pb.MaxMessageBytes)
		switch {
		case err != nil:
			return err
		case payload == nil && c.partial == nil:
			c.keep(slices.Clone(b)) // The reader's buffer is about to be another connection's.
			return nil
		case payload == nil:
			return nil
		}
		c.keep(nil)
		c.heardAt = now
		if err := c.session.Receive(payload); err != nil {
			return err
		}
		b = rest
	}
	return nil
}

func (c *connection) keep(partial []byte) { c.replace(&c.partial, partial) }

// replace changes one of the connection's buffers, and tells the ledger.
func (c *connection) replace(buffer *[]byte, with []byte) {
	if grown := cap(with) - cap(*buffer); grown != 0 {
		c.socket.Hold(grown)
	}
	*buffer = with
}

// sendNext sends the session's next message, in a buffer that the writer lends and it may grow. While the
// kernel has no room it takes none: that is the backpressure on the session, and resume wakes it again.
func (c *connection) sendNext(buf *[]byte) error {
	if c.congested() {
		return nil
	}
	m, err := c.session.Next()
	if m == nil || err != nil {
		return err
	}
	*buf, err = frame.AppendMessage((*buf)[:0], m)
	if err != nil {
		return err
	}
	c.socket.Spend(callers.CostOfTransfer(len(*buf)))
	_, err = c.stream.Write(*buf)
	return err
}

func (c *connection) congested() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unsent != nil
}

// Write takes all that the stream has to send, and keeps what the kernel will not have yet.
func (c *connection) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unsent != nil {
		c.replace(&c.unsent, append(c.unsent, b...))
		if len(c.unsent) > frame.MaxPayload {
			return 0, errors.New("the caller does not read") // Only the replies that TLS itself sends can pile up so far.
		}
		return len(b), nil
	}
	rest, err := c.send(b)
	if err != nil || len(rest) == 0 {
		return len(b), err
	}
	c.replace(&c.unsent, slices.Clone(rest))
	return len(b), c.watch(unix.EPOLL_CTL_MOD)
}

// watch tells the reader's epoll set what the connection waits for. It needs the lock.
func (c *connection) watch(op int) error {
	switch {
	case c.apart:
		return nil
	case c.unsent != nil:
		return c.reader.watch(op, c.fd, unix.EPOLLIN|unix.EPOLLOUT)
	}
	return c.reader.watch(op, c.fd, unix.EPOLLIN)
}

func (c *connection) enterSet() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.apart = false
	return c.watch(unix.EPOLL_CTL_ADD)
}

func (c *connection) leaveSet() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.apart = true
	_ = c.reader.watch(unix.EPOLL_CTL_DEL, c.fd, 0) // A close alone is not enough, since a child between fork and exec would keep the socket in the set.
}

// resume sends more of what the kernel had no room for.
func (c *connection) resume() {
	defer c.Wake()
	c.mu.Lock()
	defer c.mu.Unlock()
	rest, err := c.send(c.unsent)
	if err == nil && len(rest) > 0 {
		c.unsent = c.unsent[:copy(c.unsent, rest)]
		return
	}
	c.replace(&c.unsent, nil)
	_ = c.watch(unix.EPOLL_CTL_MOD) // If the connection has failed, reading will say so.
}

func (c *connection) send(b []byte) (rest []byte, err error) {
	n, err := nonblock.Write(c.fd, b)
	if nonblock.TryLater(err) {
		return b, nil
	}
	return b[n:], err
}

// hungUp reports whether the caller has closed its end, even if what it sent has yet to be read.
func hungUp(conn net.Conn) (closed bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(fd uintptr) { // If it fails, so will the next read.
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		closed = ready > 0
	})
	return closed
}
