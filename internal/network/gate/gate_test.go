package gate

import (
	"fmt"
	"net"
	"testing"
)

// A caller is a socket that only knows where it is from, and whether it has been closed.
type caller struct {
	net.Conn
	from   string
	closed bool
}

func (c *caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.from)} }

func (c *caller) Close() error {
	c.closed = true
	return nil
}

type port struct {
	net.Listener
	gate    *Listener
	callers []*caller
}

func newPort() *port {
	p := new(port)
	p.gate = New(p)
	return p
}

func (p *port) Accept() (net.Conn, error) { return p.callers[len(p.callers)-1], nil }

func (p *port) call(from string) (*caller, *Conn) {
	c := &caller{from: from}
	p.callers = append(p.callers, c)
	conn, _ := p.gate.Accept() // This listener never fails.
	return c, conn.(*Conn)
}

func (p *port) open() (count int) {
	for _, c := range p.callers {
		if !c.closed {
			count++
		}
	}
	return count
}

func TestAFloodPushesOutOnlyItsOwnConnections(t *testing.T) {
	const here, there = "192.0.2.1", "192.0.2.2"
	silent := func(*Conn) {}
	as := func(name string) func(*Conn) { return func(c *Conn) { c.Spoke(name) } }
	for name, test := range map[string]struct {
		honest, flooding func(*Conn)
		from             func(int) string
	}{
		"from another address":             {silent, silent, func(int) string { return there }},
		"silent, from the same address":    {as(""), silent, func(int) string { return here }},
		"idle, from the same address":      {silent, as(""), func(int) string { return here }},
		"from all over, beside a peer":     {as("a"), silent, func(i int) string { return fmt.Sprintf("2001:db8::%x:%x", i>>16, i&0xffff) }},
		"by a node that has a certificate": {as("a"), as("b"), func(int) string { return here }},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPort()
			honest, conn := p.call(here)
			test.honest(conn)
			most := min(share(), mostStrangers)
			if name == "by a node that has a certificate" {
				if most = share(); most > 1<<14 {
					t.Skip("this process may open too many files for their share to be filled quickly")
				}
			}
			for i := range 2 * most {
				_, conn := p.call(test.from(i))
				test.flooding(conn)
			}
			if honest.closed || p.open() > most+1 {
				t.Errorf("%d connections are open, of at most %d, and the honest one is closed: %v", p.open(), most+1, honest.closed)
			}
		})
	}
}

func TestAConnectionThatIsClosedMakesRoom(t *testing.T) {
	p := newPort()
	first, _ := p.call("192.0.2.1")
	for range 2 * mostStrangers {
		_, conn := p.call("192.0.2.1")
		conn.Close()
		conn.Spoke("a")
	}
	if first.closed || p.gate.strangers.count+p.gate.known.count != 1 {
		t.Errorf("the gate has %+v and %+v", p.gate.strangers, p.gate.known)
	}
}
