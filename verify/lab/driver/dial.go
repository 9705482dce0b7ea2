package driver

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
)

// dialer connects from an address, unless that is not valid.
func (t *tenure) dialer(own netip.Addr) func(context.Context, string) (net.Conn, error) {
	if !own.IsValid() {
		return nil
	}
	dialer := &net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(own, 0))}
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err != nil || t.authority == nil {
			return conn, err
		}
		return t.handshakes.begin(conn), nil
	}
}

// handshakes are those of one process.
type handshakes struct {
	turns chan struct{} // Has one for each that is computing.
	// Only one new handshake at a time waits for a turn, so that those under way are finished first.
	beginning sync.Mutex
}

func (all *handshakes) begin(conn net.Conn) net.Conn {
	all.beginning.Lock()
	defer all.beginning.Unlock()
	h := &handshaking{Conn: conn, turns: all.turns}
	h.takeTurn()
	return h
}

// handshakeWrites is how often a TLS 1.3 client writes in its handshake.
const handshakeWrites = 2

// A handshaking connection lets its user compute only in turn with others, until the handshake is over. It has no turn while it
// waits for the network. A fleet that restarts has seconds of handshakes to do, and Go has no priorities: were they all
// runnable at once, each heartbeat would queue behind them.
type handshaking struct {
	net.Conn
	turns   chan struct{}
	hasTurn atomic.Bool
	writes  atomic.Int64
	closed  atomic.Bool
}

func (h *handshaking) takeTurn() {
	h.turns <- struct{}{}
	h.hasTurn.Store(true)
	if h.closed.Load() {
		h.endTurn()
	}
}

func (h *handshaking) endTurn() {
	if h.hasTurn.Swap(false) {
		<-h.turns
	}
}

func (h *handshaking) Read(b []byte) (int, error) {
	if h.writes.Load() < handshakeWrites {
		h.endTurn()
		defer h.takeTurn()
	}
	return h.Conn.Read(b)
}

func (h *handshaking) Write(b []byte) (int, error) {
	h.writes.Add(1)
	h.endTurn()
	return h.Conn.Write(b)
}

func (h *handshaking) Close() error {
	h.closed.Store(true)
	h.endTurn()
	return h.Conn.Close()
}
