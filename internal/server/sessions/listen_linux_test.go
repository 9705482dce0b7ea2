//go:build !portable

package sessions

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestNoHandshakeIsMadeForACallerThatHasGone(t *testing.T) {
	l := Listen(must(net.Listen("tcp", "127.0.0.1:0")), newLedger())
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
			for limit := time.Now().Add(patience); !hungUp(s.raw()) && time.Now().Before(limit); {
				time.Sleep(time.Millisecond)
			}
		}
		if _, err := s.Read(make([]byte, 1)); err != c.want {
			t.Errorf("%+v: got %v", c, err)
		}
		s.Close()
		caller.Close()
	}
}

func TestWhatTheKernelStillHasOfAConnectionIsNotServedAfterAHangUp(t *testing.T) {
	bothWays(t, func(t *testing.T, x *echoServer) {
		const size, messages = 1 << 10, 1 << 10
		c := x.dial()
		c.converse([]byte("hello"))
		c.say([]byte("hang up")).say(noise(messages, size)...)
		go c.sendAll()
		for x.frames.Load() < 2 {
			time.Sleep(time.Millisecond)
		}
		x.awaitAllClosed()
		if taken := x.frames.Load(); taken > 2+readBytes/size {
			t.Errorf("%d frames were taken, which is more than the read that had the hang-up", taken)
		}
	})
}
