package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// A cable relays connections, with a delay each way. A connection that carries anything while the
// cable is cut never carries anything again, not even its end: the worst that TCP's back-off can do.
type cable struct {
	address     string
	delay       time.Duration
	cut         atomic.Bool
	connections atomic.Int32
}

func layCable(t *testing.T, to string, delay time.Duration) *cable {
	listener := listen(t)
	c := &cable{address: listener.Addr().String(), delay: delay}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			c.connections.Add(1)
			if far, err := net.Dial("tcp", to); err == nil {
				go c.carry(t, near, far)
				go c.carry(t, far, near)
			}
		}
	}()
	return c
}

func (c *cable) carry(t *testing.T, from, to net.Conn) {
	type packet struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan packet, 64)
	go func() {
		defer close(inFlight)
		for {
			data := make([]byte, 32<<10)
			n, err := from.Read(data)
			if c.cut.Load() {
				<-t.Context().Done()
				return
			}
			if err != nil {
				return
			}
			inFlight <- packet{data[:n], time.Now().Add(c.delay)}
		}
	}()
	for p := range inFlight {
		time.Sleep(time.Until(p.due))
		to.Write(p.data)
	}
	to.Close()
}
