package sessions

import (
	"io"
	"net"
	"runtime"
	"sync"
)

// Listen prepares a TCP listener for a gRPC server that has a Poller's Credentials. While limit
// connections are open it accepts no more.
//
// New connections come last. A handshake costs half a millisecond, and the scheduler would queue the
// server's loop behind every one that is ready. So handshakes take turns on a third of the cores, and a
// connection is accepted only when a turn is free; the rest wait in the kernel's backlog.
func Listen(l net.Listener, limit int) net.Listener {
	return &listener{
		Listener: l, slots: make(chan struct{}, limit), closed: make(chan struct{}),
		turns: make(chan struct{}, (runtime.GOMAXPROCS(0)+2)/3),
	}
}

type listener struct {
	net.Listener
	slots   chan struct{}
	turns   chan struct{}
	closed  chan struct{}
	closing sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	l.turns <- struct{}{}
	<-l.turns
	conn, err := l.Listener.Accept()
	if err != nil {
		<-l.slots
		return nil, err
	}
	return &socket{Conn: conn, turns: l.turns, release: sync.OnceFunc(func() { <-l.slots })}, nil
}

func (l *listener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

// A socket is an ordinary connection until the poller takes it over. TLS sits on top of it either way.
type socket struct {
	net.Conn
	polled  io.ReadWriter
	release func()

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
		if b[0] == tlsHello && hungUp(s.Conn) {
			return 0, io.EOF
		}
	}
	return n, err
}

// tlsHello is the first byte of a TLS handshake. Whoever sends it has more to send, after our answer.
const tlsHello = 22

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

func (s *socket) Close() error {
	defer s.release()
	return s.Conn.Close()
}
