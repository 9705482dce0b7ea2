// Package sessions serves thousands of nodes' sessions from a few goroutines.
//
// A gRPC stream costs a server five goroutines, four of which wake for every message. With 4,000 nodes
// that is most of a leader's work, and in a burst the Go scheduler queues Raft's heartbeats behind all
// of them. So the Go client speaks a plainer form of the same session on the same port: after TLS, if
// any, it sends pb.SessionPreface, and then each message is one frame. Such a connection is taken out of
// gRPC's hands and given to the Poller.
//
//	listen.go            accepts connections, and enters them in the ledger of callers
//	poller_linux.go      the goroutines that read for all connections
//	writers_linux.go     and those that write
//	epoll_linux.go       how a reader learns which are ready
//	connection_linux.go  one connection: its descriptor, its frames, and what it could not yet send
//	poller_portable.go   what stands in for those two where there is no epoll
//
// The package knows nothing of what the frames say. journal/serving/poller.md measures it against goroutines for
// each connection, and journal/serving/sessions.md against gRPC.
package sessions

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
	"tenure/internal/server/callers"
)

// A connection is closed after this long without a whole frame. A node's idle session sends one every few seconds.
const idleTimeout = time.Minute

// A Session is what a connection carries. Receive and Next may run at the same time, and neither may block.
// An error from either hangs up.
type Session interface {
	// Receive takes a frame's payload, which is good only during the call.
	Receive(payload []byte) error
	// Next returns the next message to send, or nil. It is called once at first, and after each Wake.
	Next() (proto.Message, error)
	Close()
}

// A Connection is what lies under a session. Its methods never block, and may be called at any time.
type Connection interface {
	// Wake says that Next has something.
	Wake()
	// Flush is Wake, but calls Next and sends on the caller's own time if it can.
	Flush()
	HangUp()
	// Account is where the session charges what it costs. The poller charges for the bytes, and heeds the debt.
	Account() *callers.Conn
}

// An Opener starts the session of a new connection, given what the handshake proved of the caller.
type Opener func(Connection, credentials.AuthInfo) (Session, error)

// Credentials makes the given handshake for a gRPC server, and then takes the connection away from it if
// the caller speaks in frames. The server's listener must come from Listen.
func (p *Poller) Credentials(handshake credentials.TransportCredentials) credentials.TransportCredentials {
	return dispatcher{handshake, p}
}

type dispatcher struct {
	credentials.TransportCredentials
	poller *Poller
}

func (d dispatcher) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	s := raw.(*socket)
	conn, caller, err := d.TransportCredentials.ServerHandshake(s)
	if err != nil {
		return nil, nil, err
	}
	s.Greet(certificateIn(caller))
	preface := make([]byte, len(pb.SessionPreface))
	if _, err := io.ReadFull(conn, preface); err != nil {
		return nil, nil, err
	}
	if string(preface) != pb.SessionPreface {
		return replayed{conn, s.SpeakGRPC(io.MultiReader(bytes.NewReader(preface), conn))}, caller, nil
	}
	if err := d.poller.adopt(s, conn, caller); err != nil {
		return nil, nil, fmt.Errorf("open a session: %w", err)
	}
	return nil, nil, credentials.ErrConnDispatched
}

func certificateIn(proof credentials.AuthInfo) *certs.Caller {
	info, _ := proof.(credentials.TLSInfo)
	return certs.Proven(&info.State)
}

// replayed gives gRPC back the bytes that were read to tell what the caller speaks.
type replayed struct {
	net.Conn
	reader io.Reader
}

func (r replayed) Read(b []byte) (int, error) { return r.reader.Read(b) }
