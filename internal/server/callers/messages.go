package callers

import (
	"context"
	"io"
	"maps"
	"net"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/timing"
)

// gRPC keeps what arrives on a stream until it has a whole message, and tells nobody. A thousand streams that each lack
// a last byte would hold 4 GB. So we count the data that goes in, and the messages that come out.

const (
	grpcBytes   = 48 << 10 // Three goroutines, their buffers and their tables.
	streamBytes = 12 << 10 // One more goroutine.
	// StreamWindow is how much a stream may be sent beyond the message that is being read.
	StreamWindow = 1 << 20

	frameHeaderBytes, messageHeaderBytes = 9, 5
)

// messages is what gRPC holds of one connection's requests.
type messages struct {
	mu               sync.Mutex
	streams, pending int
}

func (c *Conn) changeMessages(streams, bytes int) {
	m := &c.messages
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.pending
	m.streams += streams
	m.pending = max(0, m.pending+bytes)
	if streams < 0 {
		// A stream that ends drops its unfinished message. gRPC does not say how large that was, but the remaining streams can hold only so much.
		m.pending = min(m.pending, m.streams*(pb.MaxMessageBytes+StreamWindow))
	}
	c.Hold(streams*streamBytes + m.pending - before)
}

// A place is the right of one of a caller's connections to go on sending a large request. Connections are read in turn, so hundreds of large requests
// would all be nearly whole before any was finished. Once half of the ledger's room is in use, each caller therefore has one place.
type place struct {
	conn  *Conn
	since time.Time
}

// awaitRoom returns when the connection may be read. A place lasts only until a caller would have given up, so a slow sender cannot keep it.
func (c *Conn) awaitRoom() error {
	for l := c.ledger; 2*int(l.held.Load()) > l.room() && c.pendingBytes() > grpcBytes && !l.takePlace(c); {
		select {
		case <-time.After(timing.Tick):
		case <-c.ctx.Done():
			return net.ErrClosed
		}
	}
	return nil
}

func (l *Ledger) takePlace(c *Conn) bool {
	l.placing.Lock()
	defer l.placing.Unlock()
	maps.DeleteFunc(l.places, func(_ key, p place) bool {
		return time.Since(p.since) > timing.Promise || p.conn.ctx.Err() != nil || p.conn.pendingBytes() <= grpcBytes
	})
	owner := c.account.Load().key
	if _, taken := l.places[owner]; !taken {
		l.places[owner] = place{c, time.Now()}
	}
	return l.places[owner].conn == c
}

func (c *Conn) pendingBytes() int {
	c.messages.mu.Lock()
	defer c.messages.mu.Unlock()
	return c.messages.pending
}

// OpenStream counts a gRPC stream, and the headers that it keeps, until its context ends.
func (c *Conn) OpenStream(ctx context.Context, headerBytes int) {
	c.changeMessages(1, 0)
	c.Hold(headerBytes)
	context.AfterFunc(ctx, func() {
		c.changeMessages(-1, 0)
		c.Hold(-headerBytes)
	})
}

// Delivered says that gRPC has handed over a message of that size.
func (c *Conn) Delivered(bytes int) { c.changeMessages(0, -bytes-messageHeaderBytes) }

// SpeakGRPC returns a reader of the connection's plain text, from its first byte, that counts the data in it.
func (c *Conn) SpeakGRPC(plain io.Reader) io.Reader {
	c.Hold(grpcBytes)
	return &frameCounter{Reader: plain, conn: c, left: len(http2Preface)}
}

// These are from RFC 9113. Package http2 has them too, but it would bring net/http into every package that keeps accounts.
const (
	http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	http2Data    = 0 // The type of a DATA frame.
)

// A frameCounter follows the boundaries of HTTP/2's frames, and nothing else of it.
type frameCounter struct {
	io.Reader
	conn   *Conn
	header []byte // The part of the next frame's that has come.
	left   int    // Of this frame's payload.
	isData bool
}

func (f *frameCounter) Read(b []byte) (int, error) {
	if err := f.conn.awaitRoom(); err != nil {
		return 0, err
	}
	n, err := f.Reader.Read(b)
	data := 0
	for b = b[:n]; len(b) > 0; {
		if f.left == 0 {
			b = f.readHeader(b)
			continue
		}
		part := min(f.left, len(b))
		if f.isData {
			data += part
		}
		f.left -= part
		b = b[part:]
	}
	if data > 0 {
		f.conn.changeMessages(0, data)
	}
	return n, err
}

func (f *frameCounter) readHeader(b []byte) (rest []byte) {
	part := min(frameHeaderBytes-len(f.header), len(b))
	f.header = append(f.header, b[:part]...)
	if h := f.header; len(h) == frameHeaderBytes {
		f.left = int(h[0])<<16 | int(h[1])<<8 | int(h[2])
		f.isData = h[3] == http2Data
		f.header = h[:0]
		f.conn.Spend(backpressure.WeightCost)
	}
	return b[part:]
}
