package callers

import "net"

// Listen returns a listener whose connections are each a *Conn.
//
// New connections come last. A handshake costs half a millisecond, anybody can ask for one, and the scheduler would queue the
// server's loop behind every one that is ready. So a port's handshakes take turns on a third of the cores, and a connection
// is accepted only when a turn is free; the rest wait in the kernel's backlog. Each port has its own turns, so that a
// fleet's return keeps out neither a server nor a probe.
func (l *Ledger) Listen(inner net.Listener) net.Listener {
	return listener{inner, l, make(turns, (l.limits.Cores+2)/3)}
}

type listener struct {
	net.Listener
	ledger     *Ledger
	handshakes turns
}

func (l listener) Accept() (net.Conn, error) {
	l.handshakes.take(nil)
	l.handshakes.end()
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := l.ledger.Enter(conn)
	c.handshake.turns = l.handshakes
	return c, nil
}
