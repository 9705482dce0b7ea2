package callers

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/timing"
	"tenure/internal/network/certs"
)

const (
	// HandshakeTimeout covers TCP, TLS and a first message: three round trips of more than a second each.
	HandshakeTimeout = 5 * time.Second
	// SendTimeout is how long a caller may take nothing of what it is sent before its connection is closed.
	SendTimeout = 30 * time.Second
)

// A Conn is a connection that is charged to its caller. Read and Write pay for themselves, and wait to do so.
type Conn struct {
	net.Conn
	ledger *Ledger
	number uint64 // In the order of arrival.
	ctx    context.Context
	end    context.CancelFunc

	account     atomic.Pointer[account]
	certificate atomic.Pointer[pb.Certificate]
	unscoped    atomic.Bool // See certs.Caller.
	trusted     atomic.Bool
	handshake   handshake
	messages    messages
	cost        atomic.Int64  // See rota.
	prepaid     atomic.Int64  // See Prepay.
	tally       *atomic.Int64 // See Tally.

	mu       sync.Mutex
	held     int
	open     [pb.Classes]int
	released bool // The connection has left the ledger, and Hold no longer counts anything.
}

// A handshake lasts until Greet or Trust. It is charged to nobody, since a stranger may share its address with a whole fleet. Instead, handshakes take
// turns. One has a turn only from when its caller's bytes arrive until it next reads or writes, so a caller that is slow, even on purpose, holds up
// nobody.
type handshake struct {
	turns         turns
	hasTurn, over atomic.Bool
	bytes         atomic.Int64 // What has been read so far. TLS keeps those bytes, and would wait for up to a quarter of a megabyte.
}

func (h *handshake) endTurn() {
	if h.hasTurn.CompareAndSwap(true, false) {
		h.turns.end()
	}
}

func (c *Conn) Read(b []byte) (int, error) {
	c.handshake.endTurn()
	n, err := c.Conn.Read(b)
	switch {
	case n == 0, c.trusted.Load():
	case !c.handshake.over.Load():
		if !c.shakeHands(n) {
			return 0, net.ErrClosed
		}
	case c.Pay(CostOfTransfer(n)) != nil:
		return 0, net.ErrClosed
	}
	return n, err
}

// shakeHands waits for a turn in which to answer so many bytes.
func (c *Conn) shakeHands(bytes int) bool {
	h := &c.handshake
	h.bytes.Add(int64(bytes))
	c.Hold(bytes)
	if !h.turns.take(c.ctx.Done()) {
		return false
	}
	h.hasTurn.Store(true)
	if h.over.Load() { // Another goroutine has greeted or closed it meanwhile, and found no turn to end.
		h.endTurn()
	}
	return c.ctx.Err() == nil
}

// endHandshake reports whether it was still going on.
func (c *Conn) endHandshake() bool {
	if c.handshake.over.Swap(true) {
		return false
	}
	c.handshake.endTurn()
	c.Hold(-int(c.handshake.bytes.Load()))
	return true
}

func (c *Conn) Write(b []byte) (int, error) {
	c.handshake.endTurn()
	if c.handshake.over.Load() && !c.trusted.Load() && !c.spendPrepaid(len(b)) {
		if err := c.Pay(CostOfTransfer(len(b))); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(b)
}

// CostOfTransfer is that of reading or writing so many bytes at once.
func CostOfTransfer(bytes int) time.Duration {
	return backpressure.TransferCost + time.Duration(bytes)*backpressure.ByteCost
}

// Greet says that the handshake is over, and what it proved, if anything. Only the first call counts.
func (c *Conn) Greet(caller *certs.Caller) {
	if caller != nil { // Requests share a connection, and none may be served before Expel can find it.
		c.certificate.Store(caller.Certificate)
		c.unscoped.Store(caller.Unscoped)
	}
	if c.endHandshake() && caller != nil {
		c.name(key{caller.Role, caller.Name})
	}
}

// Claim charges a connection in plain text to the node that it says it is. Only the first call counts.
func (c *Conn) Claim(node string) { c.name(key{certs.Node, node}) }

// name moves the connection to a caller's account, and takes its open calls along.
func (c *Conn) name(k key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.account.Load().key.named() || !c.ledger.join(c, k) {
		return
	}
	for class, weight := range c.open {
		c.account.Load().shares[class].add(weight)
	}
}

// Trust takes another server's connection out of the ledger. It then never waits for a turn, and is never closed to make room.
func (c *Conn) Trust() {
	c.trusted.Store(true)
	c.release()
}

// Spend charges the caller, and does not wait. Whoever calls it must make sure that further work for a caller that is InDebt goes through InTurn.
func (c *Conn) Spend(cost time.Duration) {
	c.account.Load().time.spend(cost)
	c.cost.Add(int64(cost))
	if c.tally != nil {
		c.tally.Add(int64(cost))
	}
}

// Tally adds every later charge for this connection to the given counter as well. No other goroutine may have used the connection yet.
func (c *Conn) Tally(nanoseconds *atomic.Int64) { c.tally = nanoseconds }

func (c *Conn) InDebt() bool { return c.account.Load().time.overdrawnFor(c.ledger) > 0 }

// Pay waits until the caller is out of debt, and charges it.
func (c *Conn) Pay(cost time.Duration) error {
	spend := func() error {
		c.Spend(cost)
		return nil
	}
	if c.InDebt() {
		return c.InTurn(spend)
	}
	return spend()
}

// InTurn does some work, which should Spend what it costs, once the caller is out of debt. A caller's goroutines go one
// at a time, or each of a thousand would be at work before the first had been charged.
func (c *Conn) InTurn(work func() error) error {
	a := c.account.Load()
	if a.time.overdrawnFor(c.ledger) > 0 {
		c.ledger.pauses.Add(1)
		c.ledger.warn(c, "time")
	}
	if !a.turn.take(&c.cost, c.ctx.Done()) {
		return net.ErrClosed
	}
	defer a.turn.end()
	for wait := a.time.overdrawnFor(c.ledger); wait > 0; wait = a.time.overdrawnFor(c.ledger) {
		select {
		case <-time.After(wait):
		case <-c.ctx.Done():
			return net.ErrClosed
		}
	}
	return work()
}

// Prepay says that a message of so many bytes has been paid for from the server's budget, so that to write it is not charged
// to the caller as well. A thousand routers may share one certificate.
func (c *Conn) Prepay(bytes int) {
	const framing = 64 // Of gRPC, HTTP/2 and TLS, for each message and for each KiB of it at most.
	c.prepaid.Add(int64(bytes + framing*(1+bytes>>10)))
}

// spendPrepaid reports whether so many bytes had been paid for.
func (c *Conn) spendPrepaid(bytes int) bool {
	covered := c.prepaid.Load() >= int64(bytes)
	if covered {
		c.prepaid.Add(int64(-bytes))
	}
	return covered
}

// Encode runs work, which may spend milliseconds on encoding an answer, unless ctx ends first. At most one such work runs for each core, over all
// callers. Otherwise the Go scheduler would queue the leader's pulses behind hundreds of them.
func (c *Conn) Encode(ctx context.Context, work func()) (done bool) {
	if !c.ledger.encoders.take(ctx.Done()) {
		return false
	}
	defer c.ledger.encoders.end()
	work()
	return true
}

// Sending counts a large answer to a unary call among the caller's Unsent, until it is sent.
// It counts for timing.Promise at most: gRPC does not always say when it has dropped one, and a program that has stopped reading
// may share its certificate with others.
func (c *Conn) Sending(bytes int) (sent func()) {
	unsent := &c.account.Load().unsent
	count := func(bytes int) {
		unsent.Add(int64(bytes))
		c.ledger.large.Add(int64(bytes))
	}
	forget := sync.OnceFunc(func() { count(-bytes) })
	count(bytes)
	timer := time.AfterFunc(timing.Promise, forget)
	return func() {
		timer.Stop()
		forget()
	}
}

func (c *Conn) Unsent() int { return int(c.account.Load().unsent.Load()) }

// AllUnsent is the large answers that wait for any of the server's callers.
func (c *Conn) AllUnsent() int { return int(c.ledger.large.Load()) }

// Hold says that the server holds so many more bytes for the connection, or fewer. It never waits. If there is no room
// for them, some connection is soon closed.
func (c *Conn) Hold(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hold(bytes)
}

// hold and count need the lock.
func (c *Conn) hold(bytes int) {
	if bytes != 0 && !c.released {
		c.held += bytes
		c.ledger.hold(bytes)
	}
}

func (c *Conn) count(class pb.Class, weight int) {
	if weight != 0 {
		c.open[class] += weight
		c.account.Load().shares[class].add(weight)
	}
}

func (c *Conn) holding() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held
}

// Caller is the same for all of a caller's connections, and for no other's.
func (c *Conn) Caller() uint64 { return c.account.Load().number }

// Open is how much of a class the caller has open.
func (c *Conn) Open(class pb.Class) int { return int(c.account.Load().shares[class].open.Load()) }

// WhenBelow calls submit once the caller has less than limit of a class open, or else when ctx ends. Those that wait go in order.
func (c *Conn) WhenBelow(ctx context.Context, class pb.Class, limit int, submit func()) {
	s := &c.account.Load().shares[class]
	if s.next.take(ctx.Done()) {
		defer s.next.end()
		s.awaited.Store(true)
		defer s.awaited.Store(false)
	}
	for c.Open(class) >= limit && ctx.Err() == nil {
		select {
		case <-s.freed:
		case <-ctx.Done():
		}
	}
	submit()
}

// Context ends when the connection is closed, by whomever.
func (c *Conn) Context() context.Context { return c.ctx }

func (c *Conn) Close() error {
	c.end()
	c.release()
	return c.Conn.Close()
}

func (c *Conn) release() {
	c.endHandshake()
	c.ledger.remove(c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ledger.held.Add(int64(-c.held))
	c.held = 0
	c.released = true
}

// LocalAddr leads back to the connection. It is the one thing about it that both gRPC and net/http hand to a call.
func (c *Conn) LocalAddr() net.Addr { return localAddr{c.Conn.LocalAddr(), c} }

type localAddr struct {
	net.Addr
	conn *Conn
}

// At returns the connection whose LocalAddr that is.
func At(local net.Addr) *Conn { return local.(localAddr).conn }
