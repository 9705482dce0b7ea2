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
	// connectionCost is that of accepting one, and of starting and ending its goroutines.
	connectionCost = 100 * time.Microsecond
	// turnTime is the most time that is paid for in one turn of the budget.
	turnTime = 5 * time.Millisecond
)

// The ledger's charges are for a node's session. By way of gRPC and a goroutine, and with its share of the collector and of
// every server's storer, a call takes about this many times as long.
//
// The port pays all of that beside a whole fleet, and so keeps to the budget's third of the cores. With no nodes it pays none, and may have
// nearly all. In between it pays in proportion.
const markup, wholeFleet = 3, 2000

// GiveWay says how many nodes there are.
func (d *Gateway) GiveWay(nodes int) { d.nodes.Store(int64(min(nodes, wholeFleet))) }

// A connection is one connection to the port.
//
// etcd's clients know nothing of credit, each of their calls is a goroutine, and to refuse one costs nearly as much as to serve it.
// So a connection is held back before that, by not being read, and what it sends waits in its own machine. It is read again once
//
//   - the server's budget has paid for all that it has cost so far, which bounds the port's part of the cores; and
//   - its calls so far have found room in the port's share of the replica, which bounds the goroutines.
//
// Both go round the connections a call at a time, so one that floods waits behind its own calls.
type connection struct {
	net.Addr // The caller's. A connection stands in for it, since that is how gRPC tells a call of its connection.
	access
	account *callers.Conn
	gateway *Gateway

	owed    atomic.Int64 // Nanoseconds that the account has been charged, and the budget has not.
	sent    atomic.Int64 // Likewise, the bytes written.
	waiting sync.RWMutex // Shared by its calls that wait for room.
	answers answers
	streams atomic.Int64 // Of watches and keep-alives.
	leases  carried
}

func (d *Gateway) newConnection(account *callers.Conn, a access) *connection {
	g := &connection{Addr: account.RemoteAddr(), access: a, account: account, gateway: d, answers: answers{room: semaphore.NewWeighted(answerRoom)}}
	g.leases.rest = d.carrying
	g.leases.look = func() { g.carry(0) }
	account.Tally(&g.owed)
	account.Spend(connectionCost)
	return g
}

func connectionOf(ctx context.Context) *connection {
	p, _ := peer.FromContext(ctx)
	return p.Addr.(*connection)
}

func (g *connection) calling(ctx context.Context) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: g, LocalAddr: g.account.LocalAddr()})
}

func (g *connection) owes() bool { return time.Duration(g.owed.Load()) >= backpressure.RequestCost }

// pay waits for the budget, if the connection owes as much as a request costs. The budget grants a turn before it has earned the price,
// and whoever is next waits for that. So a large debt is paid in many turns, or it would be everybody's.
func (g *connection) pay() (err error) {
	if !g.owes() {
		return nil
	}
	owed, sent := time.Duration(g.owed.Swap(0)), int(g.sent.Swap(0))
	owed = max(0, owed-time.Duration(sent)*backpressure.ByteCost) // The budget adds those itself.
	owed += owed * (markup - 1) * time.Duration(g.gateway.nodes.Load()) / wholeFleet
	turns := 1 + max(int(owed/turnTime), sent/budget.MaxPortion)
	each := budget.Cost{Time: owed / time.Duration(turns), Bytes: sent / turns}
	var who any = g.account
	if turns > 1 { // A caller's large debts line up as one, so that its quiet connections do not wait for a round of them.
		who = g.account.Caller()
	}
	for ; turns > 0 && err == nil; turns-- {
		err = g.gateway.budget.Wait(g.account.Context(), who, budget.Etcd, each)
	}
	return err
}

// awaitTurn returns when the connection may be read.
func (g *connection) awaitTurn() error {
	if !g.owes() {
		return nil
	}
	g.carry(+1)
	defer g.carry(-1)
	if err := g.account.Pay(0); err != nil {
		return err
	}
	g.awaitRoom()
	return g.pay()
}

// awaitRoom returns when the connection's calls so far have found room in the replica.
func (g *connection) awaitRoom() {
	defer g.gateway.hearing.end(g.gateway.hearing.begin())
	g.waiting.Lock()
	//lint:ignore SA2001 It only waits for those that share the lock.
	g.waiting.Unlock()
}

// carry takes a change in how many wait to read the connection. While any does, it keeps the connection's leases alive.
func (g *connection) carry(waiters int) {
	if due := g.leases.leftUnread(waiters); len(due) > 0 {
		go g.gateway.keepAllAlive(g.calling(g.account.Context()), due)
	}
}

// inTurns passes on what a connection has sent.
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
