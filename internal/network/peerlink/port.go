// Package peerlink carries a holder's asks to its sponsors, and their promises back. It knows nothing of what they say.
//
// A holder keeps one connection to each sponsor, whatever number of shards they share. It is made beforehand, since an outage would
// otherwise begin with a storm of handshakes. The holder writes a frame, and the sponsor answers with one. An empty frame is a probe, or a
// refusal. These connections carry nothing else, so no bulk can delay a promise.
package peerlink

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tenure/internal/core/backpressure"
	"tenure/internal/network/certs"
	"tenure/internal/network/frame"
	"tenure/internal/network/gate"
)

const (
	// probeEvery keeps a quiet connection open through a NAT, and finds a sponsor that has restarted.
	probeEvery = 10 * time.Second
	// maxMessage is far more than an ask or a promise, which have a few names and numbers.
	maxMessage = 1 << 10
)

// A Peer is another node.
type Peer struct{ Node, Address string }

// A Node is what a Port serves. Its methods are called concurrently, and must not keep the bytes.
type Node interface {
	// Asked returns the promise, or nothing. The name is that of the asker's certificate, and is empty in plain text.
	Asked(by string, ask []byte) (promise []byte)
	// Promised is given what a peer's Asked has returned.
	Promised(by string, promise []byte)
}

// Options describe a Port.
type Options struct {
	// Certs are the node's own. Nil means plain text.
	Certs *certs.Store
	Dial  func(ctx context.Context, address string) (net.Conn, error)
	// Patience is how long an answer is waited for before the connection is made again.
	Patience time.Duration
	Log      *slog.Logger
}

// A Port is one node's listener, and its connections to its sponsors. None of its methods waits for the network.
type Port struct {
	options  Options
	listener net.Listener
	node     Node
	life     context.Context
	end      context.CancelFunc
	refusals rate.Sometimes

	mu    sync.Mutex
	links map[Peer]*link
}

// New takes the listener over.
func New(listener net.Listener, o Options) *Port {
	p := &Port{options: o, listener: gate.New(listener), links: map[Peer]*link{}, refusals: rate.Sometimes{Interval: probeEvery}}
	p.life, p.end = context.WithCancel(context.Background())
	return p
}

// Serve begins to answer. It comes before any Keep.
func (p *Port) Serve(node Node) {
	p.node = node
	go p.accept()
}

// Close frees the address, and ends every connection.
func (p *Port) Close() {
	p.end()
	p.listener.Close()
}

func (p *Port) accept() {
	for p.life.Err() == nil {
		conn, err := p.listener.Accept()
		if err != nil { // Out of file descriptors, most likely.
			p.warn("cannot accept on the port for peers", "error", err)
			time.Sleep(backpressure.MinRetry)
			continue
		}
		go func() {
			if err := p.answer(conn.(*gate.Conn)); err != nil && !errors.Is(err, io.EOF) {
				p.warn("refused a connection to the port for peers", "from", conn.RemoteAddr().String(), "error", err)
			}
		}()
	}
}

func (p *Port) warn(message string, args ...any) {
	if p.life.Err() == nil {
		p.refusals.Do(func() { p.options.Log.Warn(message, args...) })
	}
}

// answer returns an error only for a caller that has never been answered. Any other will dial again if it needs to.
func (p *Port) answer(socket *gate.Conn) error {
	c, err := p.open(p.life, socket, tls.Server, "")
	if err != nil {
		return err
	}
	defer c.close()
	ask, err := c.read()
	if err != nil {
		return err
	}
	socket.Spoke(c.other.Name)
	for ; err == nil && p.life.Err() == nil; ask, err = c.read() {
		var promise []byte
		if len(ask) > 0 {
			promise = p.node.Asked(c.other.Name, ask)
		}
		c.allow(2*probeEvery + p.options.Patience)
		if c.write(promise) != nil {
			break
		}
	}
	return nil
}

// A conn is either end of a connection.
type conn struct {
	net.Conn
	other certs.Caller // It is zero in plain text.
	close func()
	buf   []byte
}

// open makes the handshake. The connection is closed if that fails, and when ctx ends.
func (p *Port) open(ctx context.Context, socket net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, name string) (_ *conn, err error) {
	ctx, hangUp := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { socket.Close() })
	c := &conn{Conn: socket, close: hangUp, buf: make([]byte, 0, maxMessage)}
	c.allow(p.options.Patience)
	if p.options.Certs == nil {
		return c, nil
	}
	secured := side(socket, p.options.Certs.PeerConfig(name))
	if err = secured.Handshake(); err == nil {
		c.other, err = certs.CallerOf(new(secured.ConnectionState()))
	}
	if err != nil {
		hangUp()
		return nil, err
	}
	c.Conn = secured
	return c, nil
}

// allow bounds the next reads and writes. None outlasts the other end's certificate.
func (c *conn) allow(patience time.Duration) {
	if !c.other.Expires.IsZero() {
		patience = min(patience, time.Until(c.other.Expires))
	}
	_ = c.SetDeadline(time.Now().Add(patience)) // It fails only if the connection is closed.
}

func (c *conn) read() ([]byte, error) { return frame.ReadAtMost(c.Conn, c.buf, maxMessage) }

// write sends the header and the payload in one packet.
func (c *conn) write(payload []byte) error {
	whole := append(frame.Begin(c.buf[:0]), payload...)
	err := frame.Seal(whole)
	if err == nil {
		_, err = c.Write(whole)
	}
	return err
}
