package etcd

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
	"tenure/internal/server/callers"
)

// A caller has this long to shake hands, and to begin its first request.
const greetingTimeout = 10 * time.Second

// A Port tells gRPC from JSON, which etcd serves at one address. It also settles who is calling, once for each connection:
// the connection is closed when its certificate expires, and by the ledger when that is banned.
type Port struct {
	GRPC, HTTP net.Listener

	tls     *tls.Config
	refuse  func(certs.Caller) *pb.Refusal
	gateway *Gateway
}

// Listen takes connections from a ledger's listener, until that is closed. The configuration is nil for plain text.
func (g *Gateway) Listen(l net.Listener, config *tls.Config, refuse func(certs.Caller) *pb.Refusal) *Port {
	if config != nil {
		config.NextProtos = []string{"http/1.1", "h2"} // A client that offers both is not gRPC's.
	}
	grpc, http := newHandoff(l), newHandoff(l)
	p := &Port{GRPC: grpc, HTTP: http, tls: config, refuse: refuse, gateway: g}
	go func() {
		for {
			conn, err := l.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				time.Sleep(retrySoon) // Out of files, most likely.
				continue
			}
			go p.sort(conn.(*callers.Conn), grpc, http)
		}
	}()
	return p
}

func (p *Port) sort(account *callers.Conn, grpc, http *handoff) {
	late := time.AfterFunc(greetingTimeout, func() { account.Close() })
	defer late.Stop()
	conn, caller, err := p.greet(account)
	const http2Begins = "PRI "
	first := make([]byte, len(http2Begins))
	if err == nil {
		_, err = io.ReadFull(conn, first)
	}
	if err != nil {
		account.Close()
		return
	}
	c, whole := p.gateway.newConnection(account, accessFor(caller)), io.MultiReader(bytes.NewReader(first), conn)
	if string(first) == http2Begins { // The buffer is below the turns, and gRPC has none of its own, so each frame waits for a turn.
		grpc.give(pacedConn{conn, c, inTurns{account.SpeakGRPC(bufio.NewReader(whole)), c}})
	} else {
		http.give(pacedConn{conn, c, inTurns{whole, c}})
	}
}

// greet returns no caller in plain text.
func (p *Port) greet(account *callers.Conn) (net.Conn, *certs.Caller, error) {
	if p.tls == nil {
		account.Greet(nil)
		return account, nil, nil
	}
	conn := tls.Server(account, p.tls)
	if err := conn.Handshake(); err != nil {
		return nil, nil, err
	}
	caller, err := certs.CallerOf(new(conn.ConnectionState()))
	if err != nil {
		return nil, nil, err
	}
	account.Greet(&caller) // First, so that a ban which comes meanwhile finds the connection.
	if refusal := p.refuse(caller); refusal != nil {
		account.LogRefusal(refusal)
		return nil, nil, refusal
	}
	expiry := time.AfterFunc(time.Until(caller.Expires), func() { account.Close() })
	context.AfterFunc(account.Context(), func() { expiry.Stop() })
	return conn, &caller, nil
}

// A pacedConn is read only in its connection's turns. It starts with the bytes that were read to tell gRPC from JSON.
type pacedConn struct {
	net.Conn
	connection *connection
	reader     io.Reader
}

func (c pacedConn) Read(b []byte) (int, error) { return c.reader.Read(b) }
func (c pacedConn) RemoteAddr() net.Addr       { return c.connection }

// Write closes the connection if the caller has gone. Otherwise gRPC would first serve every call that the caller had sent.
func (c pacedConn) Write(b []byte) (int, error) {
	c.connection.sent.Add(int64(len(b)))
	n, err := c.Conn.Write(b)
	if err != nil {
		c.connection.account.Close()
	}
	return n, err
}

// A handoff is a listener whose connections another has accepted.
type handoff struct {
	address net.Addr
	conns   chan net.Conn
	ctx     context.Context
	end     context.CancelFunc
}

func newHandoff(of net.Listener) *handoff {
	h := &handoff{address: of.Addr(), conns: make(chan net.Conn)}
	h.ctx, h.end = context.WithCancel(context.Background())
	return h
}

func (h *handoff) give(conn net.Conn) {
	select {
	case h.conns <- conn:
	case <-h.ctx.Done():
		conn.Close()
	}
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (h *handoff) Addr() net.Addr { return h.address }

func (h *handoff) Close() error {
	h.end()
	return nil
}
