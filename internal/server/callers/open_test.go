package callers

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"tenure/verify/bubble"
	"tenure/verify/known"
)

func TestMoreLargeRequestsThanThereIsRoomForCloseNoConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		request := bytes.NewBufferString(http2.ClientPreface)
		if err := http2.NewFramer(request, nil).WriteData(1, true, make([]byte, 1<<20)); err != nil {
			t.Fatal(err)
		}
		l := NewLedger(Limits{Cores: 1, Connections: 100, Bytes: 8 << 20})
		var conns []*Conn
		for range 12 {
			c := as(l, "a")
			defer c.Close()
			conns = append(conns, c)
			go io.Copy(io.Discard, c.SpeakGRPC(bytes.NewReader(request.Bytes())))
		}
		if time.Sleep(time.Second); closed(conns...) > 0 {
			t.Errorf("%d were closed, and not left unread", closed(conns...))
		}
	})
}

// A backlog has a connection from each address.
type backlog struct {
	net.Listener
	addresses chan string
}

func (b backlog) Accept() (net.Conn, error) { return chatterer{from: <-b.addresses}, nil }

func TestAStrangersHandshakesDelayNoOtherAddress(t *testing.T) {
	bug := known.Bug(t, "stranger-delays-handshakes")
	bubble.Test(t, func(t *testing.T) {
		const strangers, handshake = 4096, 500 * time.Microsecond
		waiting := backlog{addresses: make(chan string, strangers+1)}
		for range strangers {
			waiting.addresses <- "10.0.0.66"
		}
		waiting.addresses <- "10.0.0.1"
		port, began := NewLedger(Limits{Cores: 1, Connections: 10_000, Bytes: 1 << 30}).Listen(waiting), time.Now()
		shake := func(conn net.Conn) {
			conn.Read(make([]byte, 1))
			time.Sleep(handshake)
			conn.Close()
		}
		for range strangers {
			conn, _ := port.Accept()
			go shake(conn)
			time.Sleep(time.Microsecond)
		}
		conn, _ := port.Accept()
		if shake(conn); time.Since(began) > time.Second {
			bug.Errorf("it has waited %v", time.Since(began))
		}
		time.Sleep(strangers * handshake)
	})
}
