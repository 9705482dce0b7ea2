// Package flood is one caller that is broken or means harm. Each flood keeps many connections to one server busy, opens
// again those that are closed, and obeys no credit and no refusal.
//
// It speaks the protocols by hand, since no client of ours would send what it does.
package flood

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/certs"
)

// The ports of a server, counted from its address.
const (
	sessionPort = iota
	raftPort
	httpPort
)

// Name is what the flood's certificate, and its node if it has one, are called.
const Name = "flood"

// A kind is one way to flood.
type kind struct {
	role        certs.Role // Empty for no certificate.
	connections int
	// prepare makes the messages, and returns what each connection does until it fails.
	prepare func(context.Context, *Flood) (func(context.Context) error, error)
}

// workloads/SCHEMA.md describes them.
var kinds = map[string]kind{
	"renewals":   {certs.Reader, 100, emptyRenewals},
	"calls":      {certs.Reader, 100, forbiddenCalls},
	"grpc":       {certs.Reader, 100, emptyRenewalsOverGRPC},
	"json":       {certs.Reader, 100, emptyRenewalsAsJSON},
	"unfinished": {certs.Reader, 200, unfinishedMessages},
	"unread":     {certs.Reader, 200, unreadAnswers},
	"heartbeats": {certs.Node, 100, heartbeats},
	"writes":     {certs.Node, 100, writes},
	"reads":      {certs.Node, 100, largeReads},
	"stands":     {certs.Node, 100, stands},
	"watches":    {certs.Reader, 100, watches},
	"idle":       {"", 3 * 3100, idleConnections},
	"handshakes": {"", 3 * 100, handshakes},
}

// Role returns the role of the certificate that a kind of flood is made with.
func Role(kind string) certs.Role { return kinds[kind].role }

// A Flood is aimed at one server.
type Flood struct {
	Kind   string
	Server netip.AddrPort
	// From is the address to send it from, if that matters.
	From netip.Addr
	// TLS has the certificate, and is nil for plain text. A kind with no Role does not use it.
	TLS *tls.Config
	// Connections is how many to keep open, if not the kind's own number.
	Connections int

	opened, sent atomic.Int64
}

// A Result says what a flood got through.
type Result struct{ Connections, SentBytes int64 }

func (r Result) String() string {
	return fmt.Sprintf("opened %d connections and sent %d MB", r.Connections, r.SentBytes/1e6)
}

// Run floods until ctx ends.
func (f *Flood) Run(ctx context.Context) (Result, error) {
	k, known := kinds[f.Kind]
	if !known {
		return Result{}, fmt.Errorf("there is no flood %q", f.Kind)
	}
	abuse, err := k.prepare(ctx, f)
	if err != nil {
		return Result{}, err
	}
	if f.Connections > 0 {
		k.connections = f.Connections
	}
	var all sync.WaitGroup
	for range k.connections {
		all.Go(func() { repeat(ctx, abuse) })
	}
	all.Wait()
	return f.Result(), nil
}

// Result may be called while it runs.
func (f *Flood) Result() Result { return Result{f.opened.Load(), f.sent.Load()} }

// repeat pauses only so that a server that is down does not have the flood spin.
func repeat(ctx context.Context, abuse func(context.Context) error) {
	for ctx.Err() == nil {
		life, end := context.WithCancel(ctx)
		_ = abuse(life) // Being refused or hung up on is what it should expect.
		end()
		time.Sleep(10 * time.Millisecond)
	}
}

// Probe asks for /livez as an orchestrator would, with no certificate and on a new connection each time. It returns the
// longest time for which that went unanswered before ctx ended.
func Probe(ctx context.Context, server netip.AddrPort, secure bool) (longest time.Duration) {
	f := Flood{Server: server}
	if secure {
		f.TLS = &tls.Config{InsecureSkipVerify: true}
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: f.TLS, DisableKeepAlives: true}}
	for asked := time.Now(); ctx.Err() == nil; {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, f.url(httpPort, "/livez"), nil)
		response, err := client.Do(request)
		longest = max(longest, time.Since(asked))
		time.Sleep(100 * time.Millisecond)
		if err == nil {
			response.Body.Close()
			asked = time.Now()
		}
	}
	return longest
}

func (f *Flood) address(port int) string {
	return netip.AddrPortFrom(f.Server.Addr(), f.Server.Port()+uint16(port)).String()
}

func (f *Flood) url(port int, path string) string {
	if f.TLS == nil {
		return "http://" + f.address(port) + path
	}
	return "https://" + f.address(port) + path
}

// dial opens a connection that is closed when ctx ends.
func (f *Flood) dial(ctx context.Context, port int) (net.Conn, error) {
	dialer := net.Dialer{Control: choosePortLate}
	if f.From.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(f.From, 0))
	}
	conn, err := dialer.DialContext(ctx, "tcp", f.address(port))
	if err != nil {
		return nil, err
	}
	f.opened.Add(1)
	context.AfterFunc(ctx, func() { conn.Close() })
	return counted{conn, &f.sent}, nil
}

// choosePortLate lets connections to different ports share a port of ours. The search for one that is wholly free would take
// most of a flood's time.
func choosePortLate(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
}

type counted struct {
	net.Conn
	sent *atomic.Int64
}

func (c counted) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.sent.Add(int64(n))
	return n, err
}

func drain(r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	return err
}
