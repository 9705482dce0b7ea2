package driver

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tenure/client"
	"tenure/internal/network/frame"
	"tenure/internal/network/spool"
)

// An exchange carries the asks and promises of all the nodes of one process, from memory to memory. It has one connection to each other
// process, and to itself. Those are made between the addresses of the processes' first nodes, so the lab's cuts and delays apply to them:
// a process's nodes share their fate.
//
// A frame has the holder's name, the sponsor's and the message, with a space after each name.
type exchange struct {
	listener net.Listener
	dialer   net.Dialer
	nodes    sync.Map // Each client.Sponsor, by name.

	mu    sync.Mutex
	conns map[string]net.Conn // By address. One is nil while it is being dialled.
}

func newExchange(own netip.Addr, ttl time.Duration) (e *exchange, err error) {
	e = &exchange{conns: map[string]net.Conn{}}
	local := net.TCPAddrFromAddrPort(netip.AddrPortFrom(own, 0))
	e.dialer = net.Dialer{LocalAddr: local, Timeout: ttl, Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { // Or a connection would stay silent for long after a cut. A failure leaves it so.
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(ttl.Milliseconds()))
		})
	}}
	if e.listener, err = net.ListenTCP("tcp", local); err != nil {
		return nil, err
	}
	go func() {
		for conn, err := e.listener.Accept(); err == nil; conn, err = e.listener.Accept() {
			go e.answer(spool.Over(conn))
		}
	}()
	return e, nil
}

func (e *exchange) answer(conn net.Conn) {
	receive(conn, func(holder, sponsor string, ask []byte) {
		if node, ok := e.nodes.Load(sponsor); ok {
			if promise := node.(client.Sponsor).Asked(holder, ask); promise != nil {
				send(conn, holder, sponsor, promise)
			}
		}
	})
}

// reach returns nil until there is a connection.
func (e *exchange) reach(address string) net.Conn {
	e.mu.Lock()
	defer e.mu.Unlock()
	conn, known := e.conns[address]
	if !known {
		e.conns[address] = nil
		go e.converse(address)
	}
	return conn
}

func (e *exchange) converse(address string) {
	if socket, err := e.dialer.DialContext(context.Background(), "tcp", address); err == nil {
		conn := spool.Over(socket)
		e.mu.Lock()
		e.conns[address] = conn
		e.mu.Unlock()
		receive(conn, func(holder, sponsor string, promise []byte) {
			if node, ok := e.nodes.Load(holder); ok {
				node.(client.Sponsor).Promised(sponsor, promise)
			}
		})
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.conns, address)
}

// send loses the message if the connection has failed, which its reader hears of.
func send(conn net.Conn, holder, sponsor string, message []byte) {
	whole := append(frame.Begin(make([]byte, 0, 256)), holder+" "+sponsor+" "...)
	if whole = append(whole, message...); frame.Seal(whole) == nil {
		_, _ = conn.Write(whole)
	}
}

// receive gives each message a goroutine, since the lab freezes a node by keeping its lock.
func receive(conn net.Conn, deliver func(holder, sponsor string, message []byte)) {
	defer conn.Close()
	for in := bufio.NewReaderSize(conn, 64<<10); ; {
		payload, err := frame.Read(in, nil)
		parts := bytes.SplitN(payload, []byte(" "), 3)
		if err != nil || len(parts) < 3 {
			return
		}
		go deliver(string(parts[0]), string(parts[1]), parts[2])
	}
}

// An extension is one node's client.Carrier at an exchange.
type extension struct {
	*exchange
	name string
}

func (x extension) Serve(node client.Sponsor) { x.nodes.Store(x.name, node) }
func (x extension) Close()                    { x.nodes.Delete(x.name) }

func (x extension) Keep(peers []client.Peer) {
	for _, peer := range peers {
		x.reach(peer.Address)
	}
}

func (x extension) Ask(to client.Peer, ask []byte) {
	if conn := x.reach(to.Address); conn != nil {
		send(conn, x.name, to.Node, ask)
	}
}
