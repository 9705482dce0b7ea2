package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/network/frame"
	"tenure/internal/network/nonblock"
	"tenure/internal/network/spool"
	"tenure/internal/server/callers"
)

// abandonAfter is how long a receiver keeps a silent connection. Replacing one is the sender's
// job, so this only has to free it in the end.
const abandonAfter = 5 * maxSilence

func (l *Links) accept() {
	listener := l.opts.Callers.Listen(l.opts.Listener)
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // Out of file descriptors, most likely.
			l.warn("cannot accept on the Raft port", "error", err)
			time.Sleep(redialAfter)
		default:
			l.running.Go(func() { l.serve(socket.(*callers.Conn)) })
		}
	}
}

// serve treats a connection like any caller's until it has sent a greeting, so that connections which say nothing cannot keep a server out.
func (l *Links) serve(socket *callers.Conn) {
	ctx, hangUp := context.WithCancel(l.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { socket.Close() })

	socket.SetDeadline(time.Now().Add(l.allow(callers.HandshakeTimeout)))
	in := &inlet{Conn: socket, from: socket}
	conn, g, err := l.welcome(in)
	socket.SetDeadline(time.Time{})
	if err == nil {
		socket.Trust()
	}
	switch {
	case errors.Is(err, io.EOF): // A check that the port is open, or a dial that was overtaken.
	case err != nil && g != nil && shareVersion(g) == nil && g.To == 0: // The dialer only asked who is here. See Who.
	case err != nil:
		l.warn("refused a connection to the Raft port", "from", socket.RemoteAddr().String(), "error", err)
	case g.Snapshot:
		l.opts.Snapshot(g.From, conn)
	default:
		in.Conn, in.from = spool.Over(socket.Conn), nonblock.Reader(socket.Conn)
		defer l.beginPulses(&lane{conn: conn, greeting: g, hangUp: hangUp})()
		l.receive(conn, g)
	}
}

// An inlet lies under the TLS, if any, of an accepted connection. Once the connection has become a lane, it bypasses the ledger of callers, and a
// write never waits. That is safe because only pulses are written, and a sender that does not read them hangs up.
type inlet struct {
	net.Conn
	from io.Reader
}

func (in *inlet) Read(b []byte) (int, error) { return in.from.Read(b) }

// welcome returns the connection, within TLS if there is any, if its greeting is meant for us.
func (l *Links) welcome(socket net.Conn) (net.Conn, *wire.Greeting, error) {
	conn, err := l.authenticate(socket)
	if err != nil {
		return nil, nil, err
	}
	g := new(wire.Greeting)
	if err := readOpening(conn, greetingFrame, g); err != nil {
		return nil, nil, err
	}
	w := &wire.Welcome{Version: wire.Version, Oldest: wire.Oldest}
	own := l.opts.Describe()
	refused := shareVersion(g)
	if refused == nil && !identityOf(own).answersTo(g) {
		w.Stranger = own
		refused = fmt.Errorf("it is meant for id %016x in cluster %q", g.To, g.ClusterId)
	}
	err = writeOne(conn, welcomeFrame, w)
	if dialer := new(pb.Description); w.Stranger != nil && identityOf(own).cluster == g.ClusterId && readOpening(conn, introductionFrame, dialer) == nil {
		l.opts.Introduced(dialer)
	}
	return conn, g, errors.Join(refused, err)
}

func (l *Links) authenticate(socket net.Conn) (net.Conn, error) {
	if l.opts.Certs == nil {
		return socket, nil
	}
	return l.secure(tls.Server(socket, l.opts.Certs.ServerConfig()))
}

// receive delivers a lane's envelopes until the connection ends, and reports an end that suggests
// the sender's death.
func (l *Links) receive(conn net.Conn, g *wire.Greeting) {
	frames := &decoder{from: bufio.NewReaderSize(&idleReader{links: l, conn: conn, silence: abandonAfter}, bufferBytes), limit: frame.MaxPayload}
	first, _, err := frames.next()
	if err != nil || first != pulseFrame {
		return // Another dial overtook this one.
	}
	if g.Lane == uint32(wire.Control) {
		l.mu.Lock()
		l.controls[g.From] = conn
		l.mu.Unlock()
	}
	err = l.deliver(frames)

	l.mu.Lock()
	newest := l.controls[g.From] == conn
	if newest {
		delete(l.controls, g.From)
	}
	l.mu.Unlock()
	switch {
	case err == nil, errors.Is(err, net.ErrClosed), errors.Is(err, os.ErrDeadlineExceeded): // A goodbye, or our own doing.
	case errors.Is(err, errBadFrame):
		l.warn("dropped a connection from a server", "from", conn.RemoteAddr().String(), "error", err)
	case newest:
		l.opts.Closed(g.From)
	}
}

// deliver returns nil after a goodbye.
func (l *Links) deliver(frames *decoder) error {
	for {
		k, message, err := frames.next()
		if err != nil {
			return err
		}
		switch k {
		case pulseFrame, echoFrame:
		case goodbyeFrame:
			return nil
		case envelopeFrame:
			envelope, err := wire.DecodeEnvelope(bytes.Clone(message))
			if err != nil {
				return fmt.Errorf("%w: %w", errBadFrame, err)
			}
			l.opts.Deliver(envelope, frames.caughtUp())
		default:
			return fmt.Errorf("%w: kind %d has no place on a lane", errBadFrame, k)
		}
	}
}

// An idleReader fails after a silence, but waits for a large frame for as long as it keeps coming.
type idleReader struct {
	links   *Links
	conn    net.Conn
	silence time.Duration
	setAt   time.Time // When the deadline was last set. A busy lane would otherwise set it thousands of times a second.
}

func (r *idleReader) Read(p []byte) (int, error) {
	if time.Since(r.setAt) > timing.Pulse {
		r.setAt = time.Now()
		r.conn.SetReadDeadline(r.setAt.Add(timing.Pulse + r.links.allow(r.silence)))
	}
	return r.conn.Read(p)
}
