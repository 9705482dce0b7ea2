package callers

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/certs"
	"tenure/internal/core/backpressure"
)

// A Conn is a connection that is charged to its caller. Read and Write pay for themselves, and wait to do so.
type Conn struct {
	net.Conn
	ledger *Ledger
	number uint64 // In the order of arrival.
	ctx    context.Context
	end    context.CancelFunc

	account     atomic.Pointer[account]
	certificate atomic.Pointer[certs.Caller]
	greeted     atomic.Bool
	trusted     atomic.Bool
	greeting    greeting
	messages    messages

	mu       sync.Mutex
	held     int
	open     [pb.Classes]int
	released bool // It is out of the ledger, and holds nothing whatever it is told.
}

// A greeting is what a connection has cost before it was known whose it is. Only its reader changes that, and not after Greet.
type greeting struct {
	bytes int // TLS keeps them, and would wait for a quarter of a megabyte.
	paid  time.Duration
}

// TLSHello is the first byte of a TLS handshake.
const TLSHello = 22

func (c *Conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n == 0 || c.trusted.Load() {
		return n, err
	}
	cost := CostOfTransfer(n)
	if !c.greeted.Load() {
		if c.greeting.bytes == 0 && b[0] == TLSHello {
			cost += backpressure.HandshakeCost
		}
		c.greeting.bytes += n
		c.greeting.paid += cost
		c.Hold(n)
	}
	if err := c.Pay(cost); err != nil {
		return 0, err
	}
	return n, err
}

func (c *Conn) Write(b []byte) (int, error) {
	if c.greeted.Load() && !c.trusted.Load() {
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
//
// The cost of the handshake goes with the connection, so thousands of nodes can come through one address at once. But the
// address goes on paying for a caller that is in debt, which could otherwise shake hands for nothing.
func (c *Conn) Greet(caller *certs.Caller) {
	if c.greeted.Swap(true) {
		return
	}
	c.Hold(-c.greeting.bytes)
	if caller == nil {
		return
	}
	c.certificate.Store(caller)
	address := c.account.Load()
	c.moveTo(key{caller.Role, caller.Name})
	if !c.InDebt() {
		address.spend(-c.greeting.paid)
		c.Spend(c.greeting.paid)
	}
}

// Caller is nil if the connection has shown no certificate.
func (c *Conn) Caller() *certs.Caller { return c.certificate.Load() }

// Owner is the same for all the connections of one caller, and is good only for comparing.
func (c *Conn) Owner() any { return c.account.Load() }

// Claim takes the word of a connection in plain text that it is that node's.
func (c *Conn) Claim(node string) { c.moveTo(key{certs.Node, node}) }

// moveTo changes the connection's account, and takes its open calls along.
func (c *Conn) moveTo(k key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	from := c.account.Load()
	c.ledger.move(c, k)
	for class, weight := range c.open {
		from.open[class].Add(int64(-weight))
		c.account.Load().open[class].Add(int64(weight))
	}
}

// Trust takes the connection out of the ledger. It is another server's, and neither waits nor makes way.
func (c *Conn) Trust() {
	c.trusted.Store(true)
	c.account.Load().spend(-c.greeting.paid)
	c.release()
}

// Spend charges the caller, and does not wait. Whoever uses it must see to it that a caller InDebt is served only InTurn.
func (c *Conn) Spend(cost time.Duration) { c.account.Load().spend(cost) }

func (c *Conn) InDebt() bool { return c.account.Load().overdrawnFor(c.ledger) > 0 }

// Pay waits until the caller is out of debt, and charges it.
func (c *Conn) Pay(cost time.Duration) error {
	return c.InTurn(func() error {
		c.Spend(cost)
		return nil
	})
}

// InTurn does some work, which should Spend what it costs, once the caller is out of debt. Connections that had to wait go one
// at a time, or each of a hundred would overdraw the account before the first had been charged.
func (c *Conn) InTurn(work func() error) error {
	a := c.account.Load()
	if a.overdrawnFor(c.ledger) == 0 {
		return work()
	}
	c.ledger.pauses.Add(1)
	c.ledger.warn(c, "time")
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-c.ctx.Done():
		return net.ErrClosed
	}
	for wait := a.overdrawnFor(c.ledger); wait > 0; wait = a.overdrawnFor(c.ledger) {
		select {
		case <-time.After(wait):
		case <-c.ctx.Done():
			return net.ErrClosed
		}
	}
	return work()
}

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
		c.account.Load().open[class].Add(int64(weight))
	}
}

func (c *Conn) holding() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held
}

// Open is how much of a class the caller has open, and how many callers there are to share with.
func (c *Conn) Open(class pb.Class) (weight, callers int) {
	return int(c.account.Load().open[class].Load()), int(c.ledger.callers.Load())
}

// Context ends when the connection is closed, by whomever.
func (c *Conn) Context() context.Context { return c.ctx }

func (c *Conn) Close() error {
	c.release()
	c.end()
	return c.Conn.Close()
}

func (c *Conn) release() {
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
