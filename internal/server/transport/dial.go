package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/internal/network/lookup"
	"tenure/internal/network/nonblock"
	"tenure/internal/server/callers"
)

// A connection has been greeted and welcomed.
type connection struct {
	net.Conn
	// socket is what lies under any TLS. Closing that never waits for the other end.
	socket net.Conn
	outlet *outlet
	// as is the identity that this server gave in its greeting.
	as identity
}

// Write waits until the kernel has all of it.
func (c *connection) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	if err != nil {
		return n, err
	}
	return n, c.outlet.drain()
}

// discardOnClose makes the kernel drop unsent bytes at the close. Otherwise it would deliver them late, whenever a cut network healed.
func (c *connection) discardOnClose() {
	if tcp, ok := c.socket.(*net.TCPConn); ok {
		tcp.SetLinger(0)
	}
}

// A strangerError says who answered in place of the server that was dialled.
type strangerError struct{ found *pb.Description }

func (e strangerError) Error() string {
	found := identityOf(e.found)
	return fmt.Sprintf("another server is there: %s, with id %016x in cluster %q", e.found.GetServer().GetName(), found.id, found.cluster)
}

// DialSnapshot connects to the Snapshot function of the server with that id and Raft address. The
// context covers only the dialling, and the caller closes the connection.
func (l *Links) DialSnapshot(ctx context.Context, id uint64, address string) (net.Conn, error) {
	c, err := l.dial(ctx, address, &wire.Greeting{To: id, Snapshot: true})
	if err != nil {
		return nil, fmt.Errorf("dial %s for a snapshot: %w", address, err)
	}
	return c.Conn, nil
}

// Who describes the server at a Raft address, or returns nil.
func (l *Links) Who(ctx context.Context, address string) *pb.Description {
	c, err := l.dial(ctx, address, &wire.Greeting{}) // The greeting names no server, so whoever answers describes itself.
	if err == nil {
		c.socket.Close()
	}
	stranger, _ := errors.AsType[strangerError](err)
	return stranger.found
}

// A SnapshotDialer is as much of Links as a download needs.
type SnapshotDialer interface {
	DialSnapshot(ctx context.Context, id uint64, address string) (net.Conn, error)
}

// Dialer is for a server that is not listening, and only fetches a snapshot. It needs only the options that are for dialling,
// and dials from the host of the given address, which is how firewalls know it.
func Dialer(opts Options, address string) SnapshotDialer {
	if opts.Dial == nil {
		own, err := lookup.System.Own(address)
		if err != nil {
			own = new(net.TCPAddr)
		}
		opts.Dial = lookup.System.DialFrom(own)
	}
	return &Links{opts: opts}
}

// dial completes the greeting with who this server is, and returns once it has been welcomed.
func (l *Links) dial(ctx context.Context, address string, g *wire.Greeting) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, l.allow(callers.HandshakeTimeout))
	defer cancel()
	socket, err := l.opts.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	out := &outlet{Conn: socket, in: nonblock.Reader(socket)}
	c := &connection{Conn: out, socket: socket, outlet: out, as: identityOf(l.opts.Describe())}
	g.Version = wire.Version
	g.Oldest = wire.Oldest
	g.ClusterId = c.as.cluster
	g.From = c.as.id

	disarm := context.AfterFunc(ctx, func() { socket.Close() })
	if l.opts.Certs != nil {
		c.Conn, err = l.secure(tls.Client(out, l.opts.Certs.ClientConfig()))
	}
	if err == nil {
		err = greet(c, g)
	}
	if stranger, ok := errors.AsType[strangerError](err); ok && identityOf(stranger.found).cluster == g.ClusterId {
		// The other server's disk may be so old that it knows no current server to ask, so we describe ourselves. The greeting cannot carry that,
		// since it must fit a small packet.
		_ = writeOne(c, introductionFrame, l.opts.Describe()) // If this fails, the next dial does it.
	}
	inTime := disarm()
	if !inTime {
		return nil, fmt.Errorf("no answer to a greeting: %w", ctx.Err())
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return c, nil
}

func greet(c net.Conn, g *wire.Greeting) error {
	if err := writeOne(c, greetingFrame, g); err != nil {
		return err
	}
	var w wire.Welcome
	err := readOpening(c, welcomeFrame, &w)
	switch {
	case err != nil:
		return err
	case shareVersion(&w) != nil:
		return shareVersion(&w)
	case w.Stranger != nil:
		return strangerError{w.Stranger}
	}
	return nil
}

// shareVersion refuses a greeting or a welcome from a build that could serve in no cluster beside ours.
func shareVersion(theirs interface {
	GetOldest() uint32
	GetVersion() uint32
}) error {
	own, other := wire.Build(), &pb.Build{Oldest: cmp.Or(theirs.GetOldest(), theirs.GetVersion()), Newest: theirs.GetVersion()}
	if !own.Meets(other) {
		return fmt.Errorf("it speaks %s of the protocol, and this server speaks %s", other.Versions(), own.Versions())
	}
	return nil
}
