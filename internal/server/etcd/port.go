package etcd

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"time"

	"tenure/internal/certs"
	"tenure/internal/server/callers"
)

// A caller has this long to shake hands, and to begin its first request.
const greetingTimeout = 10 * time.Second

// A Port tells gRPC from JSON, which etcd serves at one address. It also settles who is calling, once for each connection:
// the connection is closed when its certificate expires, and by the ledger when that is banned.
type Port struct {
	GRPC, HTTP net.Listener

	tls    *tls.Config
	banned func(certs.Caller) bool
	turns  chan struct{}
}

// Listen takes connections from a ledger's listener, until that is closed. The configuration is nil for plain text.
func Listen(l net.Listener, config *tls.Config, banned func(certs.Caller) bool) *Port {
	if config != nil {
		config.NextProtos = []string{"http/1.1", "h2"} // A client that offers both is not gRPC's.
	}
	grpc, http := newHandoff(l), newHandoff(l)
	p := &Port{GRPC: grpc, HTTP: http, tls: config, banned: banned, turns: make(chan struct{}, (runtime.GOMAXPROCS(0)+1)/2)}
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
	conn, err := p.greet(account)
	const http2Begins = "PRI "
	first := make([]byte, len(http2Begins))
	if err == nil {
		_, err = io.ReadFull(conn, first)
	}
	switch whole := io.MultiReader(bytes.NewReader(first), yielding{conn, p.turns}); {
	case err != nil:
		account.Close()
	case string(first) == http2Begins:
		grpc.give(replayed{conn, account.SpeakGRPC(whole)})
	default:
		http.give(replayed{conn, whole})
	}
}

func (p *Port) greet(account *callers.Conn) (net.Conn, error) {
	if p.tls == nil {
		account.Greet(nil)
		return account, nil
	}
	conn := tls.Server(account, p.tls)
	if err := conn.Handshake(); err != nil {
		return nil, err
	}
	caller, err := certs.CallerOf(new(conn.ConnectionState()))
	if err != nil {
		return nil, err
	}
	account.Greet(&caller) // First, so that a ban which comes meanwhile finds the connection.
	if p.banned(caller) {
		return nil, errors.New("the certificate is banned")
	}
	expiry := time.AfterFunc(time.Until(caller.Expires), func() { account.Close() })
	context.AfterFunc(account.Context(), func() { expiry.Stop() })
	return conn, nil
}

// A yielding reader lets all else that the server has to do go first. Go has no priorities, and its queue of goroutines that
// are ready to run has no bound: with a thousand connections to read, the loop would wait its turn for longer than an election
// timeout. So only a few connections at a time may pass on what they have read, and each first goes to the back of that queue,
// once for about each call. While the cores keep up that costs nothing. When they do not, calls wait in their callers' machines.
type yielding struct {
	io.Reader
	turns chan struct{}
}

func (y yielding) Read(b []byte) (int, error) {
	const callBytes, mostYields = 256, 16
	n, err := y.Reader.Read(b)
	y.turns <- struct{}{}
	for range min(1+n/callBytes, mostYields) {
		runtime.Gosched()
	}
	<-y.turns
	return n, err
}

// replayed gives back the bytes that were read to tell what the caller speaks.
type replayed struct {
	net.Conn
	reader io.Reader
}

func (r replayed) Read(b []byte) (int, error) { return r.reader.Read(b) }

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

func localAddress(r *http.Request) net.Addr {
	return r.Context().Value(http.LocalAddrContextKey).(net.Addr)
}
