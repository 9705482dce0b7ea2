package sessions

import (
	"net"
	"testing"
	"time"
)

// accepted returns the server's end of a new connection, on which the caller has sent a byte.
func accepted(t *testing.T, l net.Listener) *socket {
	caller := must(net.Dial("tcp", l.Addr().String()))
	must(caller.Write([]byte{0}))
	s := must(l.Accept()).(*socket)
	t.Cleanup(func() { caller.Close(); s.Close() })
	return s
}

func TestHandshakesTakeTurnsButNotWhileTheyWait(t *testing.T) {
	l := Listen(must(net.Listen("tcp", "127.0.0.1:0")), newLedger()) // It has one core, and so one turn.
	defer l.Close()
	first, second := accepted(t, l), accepted(t, l)
	must(first.Read(make([]byte, 1)))

	began := make(chan struct{})
	go func() { second.Read(make([]byte, 1)); close(began) }()
	select {
	case <-began:
		t.Fatal("two handshakes were at work at once")
	case <-time.After(50 * time.Millisecond):
	}
	go first.Read(make([]byte, 1)) // Its caller says no more.
	select {
	case <-began:
	case <-time.After(patience):
		t.Fatal("a silent caller held up another's handshake")
	}
}
