package etcd

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/peer"

	"tenure/internal/core/backpressure"
	"tenure/internal/server/budget"
	"tenure/internal/server/callers"
)

const (
	// connectionCost is the cost of accepting a connection, and of starting and ending its goroutines.
	connectionCost = 100 * time.Microsecond
	// turnTime is the most time that is paid for in one turn of the budget.
	turnTime = 5 * time.Millisecond
)

// The ledger's prices are those of a call in a node's session. A call at this port takes about markup times as long, since it goes through gRPC and a
// goroutine, and makes work for the collector and for every server's store.
//
// The port pays the whole markup once the cluster has wholeFleet nodes, and so keeps to the budget's third of the cores. With no nodes it pays no
// markup, and may use nearly all of the cores. In between, it pays in proportion.
const markup, wholeFleet = 3, 2000

// GiveWay tells the gateway how many nodes the cluster has. The more there are, the more of the cores it leaves to them.
func (g *Gateway) GiveWay(nodes int) { g.nodes.Store(int64(min(nodes, wholeFleet))) }

// A connection is what the gateway keeps for each client that is connected to its port.
//
// etcd's clients know nothing of credit, each of their calls is a goroutine, and to refuse one costs nearly as much as to serve it.
// So a connection is held back before that, by not being read, and what it sends waits in its own machine. It is read again once
//
//   - the server's budget has paid for all that it has cost so far, which bounds the port's part of the cores; and
//   - its calls so far have found room in the port's share of the replica, which bounds the goroutines.
//
// Both serve the connections in turn, one call at a time, so a client that floods waits behind its own calls.
type connection struct {
	net.Addr // The caller's address. A connection poses as that, since the peer's address is all that gRPC tells a call of its connection.
	access
	account *callers.Conn
	gateway *Gateway

	owed    atomic.Int64 // Nanoseconds that the account has been charged, and the budget has not.
	sent    atomic.Int64 // The bytes that have been written, and that the budget has not been paid for.
	waiting sync.RWMutex // Each call that is waiting for room holds a read lock.
	answers answers
	streams atomic.Int64 // How many streams of watches and keep-alives are open.
	leases  carried
}

func (g *Gateway) newConnection(account *callers.Conn, a access) *connection {
	c := &connection{Addr: account.RemoteAddr(), access: a, account: account, gateway: g, answers: answers{room: semaphore.NewWeighted(answerRoom)}}
	c.leases.rest = g.carrying
	c.leases.look = func() { c.carry(0) }
	account.Tally(&c.owed)
	account.Spend(connectionCost)
	return c
}

func connectionOf(ctx context.Context) *connection {
	p, _ := peer.FromContext(ctx)
	return p.Addr.(*connection)
}

func (c *connection) calling(ctx context.Context) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: c, LocalAddr: c.account.LocalAddr()})
}

func (c *connection) owes() bool { return time.Duration(c.owed.Load()) >= backpressure.RequestCost }

// pay waits for the budget, if the connection owes at least what a request costs. The budget grants a turn before it has earned the price, and whoever
// is next waits until it has. So a large debt is paid in many turns, or every other connection would wait for all of it.
func (c *connection) pay() (err error) {
	if !c.owes() {
		return nil
	}
	owed, sent := time.Duration(c.owed.Swap(0)), int(c.sent.Swap(0))
	owed = max(0, owed-time.Duration(sent)*backpressure.ByteCost) // The budget adds those itself.
	owed += owed * (markup - 1) * time.Duration(c.gateway.nodes.Load()) / wholeFleet
	turns := 1 + max(int(owed/turnTime), sent/budget.MaxPortion)
	each := budget.Cost{Time: owed / time.Duration(turns), Bytes: sent / turns}
	var who any = c.account
	if turns > 1 { // A caller's large debts line up as one, so that its quiet connections do not wait for a round of them.
		who = c.account.Caller()
	}
	for ; turns > 0 && err == nil; turns-- {
		err = c.gateway.budget.Wait(c.account.Context(), who, budget.Etcd, each)
	}
	return err
}

// awaitTurn returns when the connection may be read.
func (c *connection) awaitTurn() error {
	if !c.owes() {
		return nil
	}
	c.carry(+1)
	defer c.carry(-1)
	if err := c.account.Pay(0); err != nil {
		return err
	}
	c.awaitRoom()
	return c.pay()
}

// awaitRoom returns when the connection's calls so far have found room in the replica.
func (c *connection) awaitRoom() {
	defer c.gateway.hearing.end(c.gateway.hearing.begin())
	c.waiting.Lock()
	//lint:ignore SA2001 It only waits for those that share the lock.
	c.waiting.Unlock()
}

// carry is told of a change in how many goroutines wait to read the connection. While any does, the gateway keeps the connection's leases alive.
func (c *connection) carry(waiters int) {
	if due := c.leases.leftUnread(waiters); len(due) > 0 {
		go c.gateway.keepAllAlive(c.calling(c.account.Context()), due)
	}
}

// inTurns reads from a client, and returns the bytes only when it is that connection's turn.
type inTurns struct {
	io.Reader
	connection *connection
}

func (r inTurns) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if n > 0 && r.connection.awaitTurn() != nil {
		return 0, net.ErrClosed
	}
	return n, err
}
