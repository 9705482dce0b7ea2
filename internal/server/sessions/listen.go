package sessions

import (
	"io"
	"net"
	"runtime"

	"tenure/internal/server/callers"
)

// Listen prepares a TCP listener for a gRPC server that has a Poller's Credentials. Its
// connections are entered in the ledger.
//
// New connections come last. A handshake costs half a millisecond, and the scheduler would queue the
// server's loop behind every one that is ready. So handshakes take turns on a third of the cores, and a
// connection is accepted only when a turn is free; the rest wait in the kernel's backlog.
func Listen(l net.Listener, ledger *callers.Ledger) net.Listener {
	return &listener{l, ledger, make(chan struct{}, (runtime.GOMAXPROCS(0)+2)/3)}
}

type listener struct {
	net.Listener
	ledger *callers.Ledger
	turns  chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	l.turns <- struct{}{}
	<-l.turns
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &socket{Conn: l.ledger.Enter(conn), turns: l.turns}, nil
}

// A socket is an ordinary connection until the poller takes it over. TLS sits on top of it either way.
type socket struct {
	*callers.Conn
	polled io.ReadWriter

	// A handshake has a turn from when its caller has spoken until it next reads or writes, so a caller that
	// is slow, or means to be, holds up nobody. Only the handshake's goroutine changes these.
	turns           chan struct{} // Nil after the handshake.
	hasTurn, spoken bool
}

func (s *socket) Read(b []byte) (int, error) {
	if s.polled != nil {
		return s.polled.Read(b)
	}
	s.endTurn()
	n, err := s.Conn.Read(b)
	if s.turns != nil && err == nil {
		s.turns <- struct{}{}
		s.hasTurn = true
	}
	if !s.spoken && n > 0 {
		s.spoken = true
		// A caller that has tired of waiting has dialed again. Its old handshake would only keep the new one waiting too.
		if b[0] == callers.TLSHello && hungUp(s.raw()) {
			return 0, io.EOF
		}
	}
	return n, err
}

// raw is the connection as it was accepted.
func (s *socket) raw() net.Conn { return s.Conn.Conn }

func (s *socket) Write(b []byte) (int, error) {
	if s.polled != nil {
		return s.polled.Write(b)
	}
	s.endTurn()
	return s.Conn.Write(b)
}

func (s *socket) endTurn() {
	if s.hasTurn {
		s.hasTurn = false
		<-s.turns
	}
}

func (s *socket) endHandshake() {
	s.endTurn()
	s.turns = nil
}
