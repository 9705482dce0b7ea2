//go:build !portable

package sessions

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestNoHandshakeIsMadeForACallerThatHasGone(t *testing.T) {
	l := Listen(must(net.Listen("tcp", "127.0.0.1:0")), 10)
	defer l.Close()
	for _, c := range []struct {
		first byte
		gone  bool
		want  error
	}{{tlsHello, false, nil}, {tlsHello, true, io.EOF}, {'P', true, nil}} {
		caller := must(net.Dial("tcp", l.Addr().String()))
		must(caller.Write([]byte{c.first}))
		s := must(l.Accept()).(*socket)
		if c.gone {
			caller.Close()
			for limit := time.Now().Add(patience); !hungUp(s.Conn) && time.Now().Before(limit); {
				time.Sleep(time.Millisecond)
			}
		}
		if _, err := s.Read(make([]byte, 1)); err != c.want {
			t.Errorf("%+v: got %v", c, err)
		}
		s.endHandshake()
		s.Close()
		caller.Close()
	}
}
