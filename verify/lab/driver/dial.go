package driver

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
)

// dialer connects from an address, unless that is not valid. Each node has its own.
func (t *tenure) dialer(own netip.Addr) func(context.Context, string) (net.Conn, error) {
	if !own.IsValid() {
		return nil
	}
	dialer := &net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(own, 0))}
	var connected atomic.Bool
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err != nil || t.authority == nil {
			return conn, err
		}
		return &handshaking{Conn: conn, turns: &t.turns, queues: connected.Swap(true)}, nil
	}
}

// turns share one process's cores among its nodes' handshakes. A fleet that restarts has seconds of those to do, and Go has no
// priorities: were they all runnable at once, each heartbeat would queue behind them. Nobody keeps a turn while it waits for the network,
// so the servers are sent handshakes as fast as the cores can make them.
type turns struct {
	mu      sync.Mutex
	free    int
	waiting [urgencies][]chan struct{}
}

type urgency int

// A node waits before it starts, and not in its first dial. There it would blame the server, and dial all the others too.
const (
	finishing urgency = iota
	starting
	redialing
	urgencies
)

func (t *turns) take(u urgency) {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return
	}
	given := make(chan struct{})
	t.waiting[u] = append(t.waiting[u], given)
	t.mu.Unlock()
	<-given
}

func (t *turns) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for u, queue := range t.waiting {
		if len(queue) > 0 {
			close(queue[0])
			t.waiting[u] = queue[1:]
			return
		}
	}
	t.free++
}

// handshakeWrites is how often a TLS 1.3 client writes in its handshake.
const handshakeWrites = 2

// A handshaking connection lets its user compute on what it has read only in turn, until the handshake is over.
type handshaking struct {
	net.Conn
	turns   *turns
	queues  bool // It is not the node's first, so it begins only when no node waits to start.
	hasTurn atomic.Bool
	writes  atomic.Int64
	closed  atomic.Bool
}

func (h *handshaking) takeTurn(u urgency) {
	h.turns.take(u)
	h.hasTurn.Store(true)
	if h.closed.Load() {
		h.endTurn()
	}
}

func (h *handshaking) endTurn() {
	if h.hasTurn.Load() && h.hasTurn.Swap(false) {
		h.turns.end()
	}
}

func (h *handshaking) Read(b []byte) (int, error) {
	if h.writes.Load() < handshakeWrites {
		h.endTurn()
		defer h.takeTurn(finishing)
	}
	return h.Conn.Read(b)
}

func (h *handshaking) Write(b []byte) (int, error) {
	if h.writes.Add(1) == 1 && h.queues {
		h.takeTurn(redialing)
	}
	h.endTurn()
	return h.Conn.Write(b)
}

func (h *handshaking) Close() error {
	h.closed.Store(true)
	h.endTurn()
	return h.Conn.Close()
}
