// Package switchboard serves thousands of sessions from a few goroutines.
//
// A gRPC stream costs a server five goroutines, four of which wake for every message. With 4,000 nodes
// that is most of a leader's work, and in a burst the Go scheduler queues Raft's heartbeats behind all
// of them. So the Go client speaks a plainer form of the same session on the same port: after TLS, if
// any, it sends pb.SessionPreface, and then each message is one frame. Such a connection is taken out of
// gRPC's hands and becomes a Line. journal/sessions.md has the measurements.
package switchboard

import (
	"bytes"
	"errors"
	"io"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// A line is closed after this long without a whole frame. A node's idle session sends one every few seconds.
const idleTimeout = time.Minute

// A Session is what a line carries. Receive and Next may run at the same time, and neither may block.
// An error from either hangs up.
type Session interface {
	// Receive takes a frame's payload, which is good only during the call.
	Receive(payload []byte) error
	// Next returns the next message to send, or nil. It is called once at first, and after each Wake.
	Next() (proto.Message, error)
	Close()
}

// A Board takes the sessions out of a gRPC server's connections.
type Board struct {
	open    func(Line, credentials.AuthInfo) (Session, error)
	pollers *pollers
}

// A Line is the connection under a session. Its methods never block, and may be called at any time.
type Line interface {
	// Wake says that Next has something.
	Wake()
	HangUp()
	// Swamped reports whether frames have for some time been coming faster than they can be read.
	Swamped() bool
}

// Start starts a board. It calls open for each new line, with what the handshake proved of the caller, and
// passed after each pass over the lines, so that what came together can be acted on together.
func Start(open func(Line, credentials.AuthInfo) (Session, error), passed func()) (*Board, error) {
	pollers, err := startPollers(passed)
	return &Board{open, pollers}, err
}

// Close hangs up every line.
func (b *Board) Close() { b.pollers.stop() }

// Credentials makes the given handshake, and then looks at what the caller speaks.
func (b *Board) Credentials(handshake credentials.TransportCredentials) credentials.TransportCredentials {
	return dispatcher{handshake, b}
}

type dispatcher struct {
	credentials.TransportCredentials
	board *Board
}

func (d dispatcher) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, caller, err := d.TransportCredentials.ServerHandshake(raw)
	raw.(*socket).shook()
	if err != nil {
		return nil, nil, err
	}
	preface := make([]byte, len(pb.SessionPreface))
	if _, err := io.ReadFull(conn, preface); err != nil {
		return nil, nil, err
	}
	if string(preface) != pb.SessionPreface {
		return replayed{conn, io.MultiReader(bytes.NewReader(preface), conn)}, caller, nil
	}
	err = d.board.pollers.adopt(raw.(*socket), conn, func(l Line) (Session, error) { return d.board.open(l, caller) })
	if err != nil {
		return nil, nil, errors.Join(errors.New("open a session"), err)
	}
	return nil, nil, credentials.ErrConnDispatched
}

// replayed gives gRPC back the bytes that were read to tell what the caller speaks.
type replayed struct {
	net.Conn
	reader io.Reader
}

func (r replayed) Read(b []byte) (int, error) { return r.reader.Read(b) }
