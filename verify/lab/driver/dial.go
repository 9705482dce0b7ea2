package driver

import (
	"context"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/network/spool"
)

type dialFunc = func(context.Context, string) (net.Conn, error)

// dialer connects from an address, unless that is not valid.
func (t *tenure) dialer(own netip.Addr) dialFunc {
	if !own.IsValid() {
		return nil
	}
	dialer := &net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(own, 0))}
	return func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}
}

// throughGate puts one node's connections behind the gate.
func (t *tenure) throughGate(dial dialFunc) dialFunc {
	if dial == nil {
		return nil
	}
	var connected atomic.Bool
	inTurn := t.dialsInTurn(dial, redialing)
	return func(ctx context.Context, address string) (net.Conn, error) {
		dial := dial
		if connected.Load() { // A reshape has a quarter of the fleet dial at once.
			dial = inTurn
		}
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return &gated{Conn: spool.Over(conn), gate: &t.gate, redial: connected.Swap(true) && t.authority != nil}, nil
	}
}

// dialsInTurn has dials wait at the gate. A router that hears nothing for a moment dials every server, which its own machine would not
// notice. But thousands in one process would then keep each other from hearing, and dial again for ever.
func (t *tenure) dialsInTurn(dial dialFunc, u urgency) dialFunc {
	if dial == nil {
		return nil
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		deadline, _ := ctx.Deadline()
		patience := time.Until(deadline)
		if t.gate.pass(u); ctx.Err() != nil {
			return nil, ctx.Err()
		}
		// In a long queue each would otherwise have its turn just in time to fail.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		defer cancel()
		return dial(ctx, address)
	}
}

// A gate lets one process's costly work through a piece at a time, and after each turn goes behind all that is ready to run. A fleet that restarts has seconds of
// handshakes and notices to deal with, and Go has no priorities: were they all runnable at once, each heartbeat would queue behind them.
//
// It waits only for the CPU, so the servers are sent work as fast as the cores can make it. What waits here counts against them.
type gate struct {
	mu      sync.Mutex
	busy    bool
	waiting [urgencies][]chan struct{}

	turnBegan time.Time // It belongs to whoever has entered.
}

// gateTurn is a tenth of what makes a request late. With one piece to a turn, a busy process would all but cease to read.
const gateTurn = 5 * time.Millisecond

type urgency int

// A node waits before it starts, and not in its first dial. There it would blame the server, and dial all the others too.
// One that has joined stands before others start, as it would on a machine of its own. The reverse would spare the servers until all had joined.
const (
	reading urgency = iota
	standing
	starting
	redialing
	urgencies
)

func (g *gate) pass(u urgency) {
	g.enter(u)
	if time.Since(g.turnBegan) >= gateTurn {
		runtime.Gosched()
		g.turnBegan = time.Now()
	}
	g.leave()
}

func (g *gate) enter(u urgency) {
	g.mu.Lock()
	if !g.busy {
		g.busy = true
		g.mu.Unlock()
		return
	}
	turn := make(chan struct{})
	g.waiting[u] = append(g.waiting[u], turn)
	g.mu.Unlock()
	<-turn
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for u, queue := range g.waiting {
		if len(queue) > 0 {
			close(queue[0])
			g.waiting[u] = queue[1:]
			return
		}
	}
	g.busy = false
}

// costlyBytes is less than a server's handshake, or a notice of a hundred shards. It is more than a view, which every session is sent
// in a reshape, with renewals' answers behind it.
const costlyBytes = 800

type gated struct {
	spool.Conn
	gate   *gate
	redial bool // It has yet to begin a handshake, which is not the node's first.
}

func (c *gated) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n >= costlyBytes {
		c.gate.pass(reading)
	}
	return n, err
}

func (c *gated) Write(b []byte) (int, error) {
	if c.redial {
		c.redial = false
		c.gate.pass(redialing)
	}
	return c.Conn.Write(b)
}
