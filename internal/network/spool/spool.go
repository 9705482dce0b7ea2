// Package spool writes to a connection without ever waiting for it, and usually without waking another goroutine.
//
// A lone write goes straight to the socket. What the socket will not take is kept, and sent by a goroutine that lasts
// only until it has been. So are writes that come thick and fast, which then share system calls and packets.
package spool

import (
	"net"
	"sync"
	"syscall"
	"time"

	"tenure/internal/network/nonblock"
)

// A write that comes this soon after the last is taken for one of many. It is about ten times what a write costs, so
// a caller spends at most a tenth of its time in the kernel.
const crowded = 100 * time.Microsecond

// A Conn is a connection whose Write never waits. Its owner bounds how much it has outstanding. Close drops what is unsent.
type Conn interface {
	net.Conn
	spooled()
}

// Over returns a Conn that writes to c, which is c itself if that is one or embeds one.
func Over(c net.Conn) Conn {
	switch c := c.(type) {
	case Conn:
		return c
	case *net.TCPConn: // Any other may have a Write of its own, which must not be bypassed.
		socket, _ := c.SyscallConn() // It fails only for nil.
		s := &conn{Conn: c, socket: socket}
		s.offer = s.offerTo
		return s
	}
	return &conn{Conn: c}
}

type conn struct {
	net.Conn
	socket syscall.RawConn       // Nil if there is no way to write without waiting.
	offer  func(fd uintptr) bool // It is offerTo, made once so that a write allocates nothing.

	mu       sync.Mutex
	offered  []byte // The rest of the present Write.
	wroteAt  time.Time
	backlog  []byte
	draining bool // A goroutine is writing, and nothing may pass it.
	err      error
}

func (*conn) spooled() {}

// Write fails only if an earlier one has. That also closes the connection, so that a reader hears of it.
func (c *conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return 0, c.err
	}
	now := time.Now()
	c.offered = b
	if c.socket != nil && !c.draining && now.Sub(c.wroteAt) >= crowded {
		_ = c.socket.Write(c.offer) // Whatever is wrong, drain meets it too.
	}
	c.wroteAt = now
	c.backlog = append(c.backlog, c.offered...)
	c.offered = nil
	if len(c.backlog) > 0 && !c.draining {
		c.draining = true
		go c.drain()
	}
	return len(b), nil
}

func (c *conn) offerTo(fd uintptr) (done bool) {
	n, _ := nonblock.Write(int(fd), c.offered)
	nonblock.DelayAcks(int(fd)) // Our acknowledgement of the answer may then go with the next write.
	c.offered = c.offered[n:]
	return true
}

func (c *conn) drain() {
	for b := c.swap(nil); len(b) > 0; b = c.swap(b) {
		if _, err := c.Conn.Write(b); err != nil {
			c.fail(err)
			return
		}
	}
}

// swap returns the backlog, and has the next gather in spent. If there is none, the draining is over.
func (c *conn) swap(spent []byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.backlog
	c.backlog = spent[:0]
	if len(b) == 0 {
		c.backlog = nil
		c.draining = false
	}
	return b
}

func (c *conn) fail(err error) {
	defer c.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.err = err
	c.backlog = nil
}
