package sessions

import (
	"io"
	"net"

	"tenure/internal/server/callers"
)

// Listen prepares a TCP listener for a gRPC server that has a Poller's Credentials. Its
// connections are entered in the ledger.
func Listen(l net.Listener, ledger *callers.Ledger) net.Listener { return listener{ledger.Listen(l)} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &socket{Conn: conn.(*callers.Conn)}, nil
}

// A socket is an ordinary connection until the poller takes it over. TLS sits on top of it either way.
type socket struct {
	*callers.Conn
	polled io.ReadWriter
	spoken bool
}

func (s *socket) Read(b []byte) (int, error) {
	if s.polled != nil {
		return s.polled.Read(b)
	}
	n, err := s.Conn.Read(b)
	if !s.spoken && n > 0 {
		s.spoken = true
		// A caller that has hung up was tired of waiting, and has dialled again. To finish its old handshake would only delay the new one.
		if b[0] == tlsHello && hungUp(s.raw()) {
			return 0, io.EOF
		}
	}
	return n, err
}

// tlsHello is the first byte of a TLS handshake. Whoever sends it has more to send, after our answer.
const tlsHello = 22

// raw is the connection as it was accepted.
func (s *socket) raw() net.Conn { return s.Conn.Conn }

func (s *socket) Write(b []byte) (int, error) {
	if s.polled != nil {
		return s.polled.Write(b)
	}
	return s.Conn.Write(b)
}
