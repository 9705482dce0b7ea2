package sessions

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/network/certs"
	"tenure/internal/network/frame"
	"tenure/internal/server/callers"
)

const patience = 20 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// An echoServer is a poller whose sessions send back what they receive. Like a server's, they act on it only
// when the poller says that a pass is over.
type echoServer struct {
	t        *testing.T
	address  string
	tls      *tls.Config // The callers'; nil for plain text.
	ledger   *callers.Ledger
	stop     func()
	refusing atomic.Bool
	open     atomic.Int64
	answers  atomic.Int64
	cost     atomic.Int64 // What each message is charged.
	frames   atomic.Int64 // That Receive has taken.
	taken    atomic.Int64 // Bytes that Next has returned.

	mu       sync.Mutex
	received []func() Connection
}

// bothWays runs a test in plain text and in TLS.
func bothWays(t *testing.T, test func(*testing.T, *echoServer)) {
	t.Run("plain", func(t *testing.T) { test(t, start(t, insecure.NewCredentials(), nil)) })
	t.Run("TLS", func(t *testing.T) {
		dir := t.TempDir()
		if err := must(certs.NewAuthority(t.TempDir())).Issue(dir, certs.Request{Role: certs.Server, Name: "s"}); err != nil {
			t.Fatal(err)
		}
		store := must(certs.Load(dir))
		caller := store.ClientConfig()
		caller.NextProtos = []string{"h2"}
		test(t, start(t, credentials.NewTLS(store.ServerConfig()), caller))
	})
}

func newLedger() *callers.Ledger {
	return callers.NewLedger(callers.Limits{Cores: 1, Connections: 1000, Bytes: 1 << 30})
}

func start(t *testing.T, handshake credentials.TransportCredentials, caller *tls.Config) *echoServer {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	x := &echoServer{t: t, address: listener.Addr().String(), tls: caller, ledger: newLedger()}
	poller := must(Start(x.openSession, x.afterPass))
	g := grpc.NewServer(grpc.Creds(poller.Credentials(handshake)))
	grpc_health_v1.RegisterHealthServer(g, health.NewServer())
	go g.Serve(Listen(listener, x.ledger))
	x.stop = sync.OnceFunc(func() { g.Stop(); poller.Close() })
	t.Cleanup(func() { x.stop(); x.awaitAllClosed() })
	return x
}

func (x *echoServer) openSession(connection Connection, _ credentials.AuthInfo) (Session, error) {
	if x.refusing.Load() {
		return nil, errors.New("refused")
	}
	x.open.Add(1)
	return &echo{echoServer: x, connection: connection}, nil
}

func (x *echoServer) afterPass(bool) {
	x.mu.Lock()
	var answered []Connection
	for _, act := range x.received {
		answered = append(answered, act())
	}
	x.received = nil
	x.mu.Unlock()
	for _, c := range answered { // In both ways, so that the two race.
		if x.answers.Add(1)%2 == 0 {
			c.Wake()
		} else {
			c.Flush()
		}
	}
}

func (x *echoServer) awaitAllClosed() {
	for began := time.Now(); x.open.Load() != 0 || x.ledger.Totals().Connections != 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			x.t.Fatalf("%d more sessions were opened than closed, and the ledger has %+v", x.open.Load(), x.ledger.Totals())
		}
	}
}

type echo struct {
	*echoServer
	connection Connection
	unsent     []*wrapperspb.BytesValue
}

func (e *echo) Receive(payload []byte) error {
	m := &wrapperspb.BytesValue{}
	if err := proto.Unmarshal(payload, m); err != nil {
		return err
	}
	e.frames.Add(1)
	if string(m.Value) == "hang up" {
		time.Sleep(50 * time.Millisecond) // For the kernel to fill.
		e.connection.HangUp()
	}
	e.connection.Account().Spend(time.Duration(e.cost.Load()))
	e.mu.Lock()
	defer e.mu.Unlock()
	e.received = append(e.received, func() Connection { e.unsent = append(e.unsent, m); return e.connection })
	return nil
}

func (e *echo) Next() (proto.Message, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.unsent) == 0 {
		return nil, nil
	}
	m := e.unsent[0]
	e.unsent = e.unsent[1:]
	if len(e.unsent) > 0 {
		e.connection.Wake()
	}
	if string(m.Value) == "goodbye" {
		return nil, io.EOF
	}
	e.taken.Add(int64(len(m.Value)))
	return m, nil
}

func (e *echo) Close() { e.open.Add(-1) }

// A caller's bytes, after TLS, wait until it sends them, so a test chooses where they are cut.
type caller struct {
	net.Conn
	t    *testing.T
	wire *heldConn
}

type heldConn struct {
	net.Conn
	held *bytes.Buffer
}

func (h *heldConn) Write(b []byte) (int, error) {
	if h.held == nil {
		return h.Conn.Write(b)
	}
	return h.held.Write(b)
}

// dial leaves the preface waiting to be sent.
func (x *echoServer) dial() *caller {
	wire := &heldConn{Conn: must(net.Dial("tcp", x.address))}
	x.t.Cleanup(func() { wire.Close() })
	_ = wire.SetDeadline(time.Now().Add(patience))
	c := &caller{wire, x.t, wire}
	if x.tls != nil {
		secure := tls.Client(wire, x.tls)
		c.Conn = secure
		if err := secure.Handshake(); err != nil {
			x.t.Error("there was no handshake")
		}
	}
	wire.held = &bytes.Buffer{}
	must(io.WriteString(c, pb.SessionPreface))
	return c
}

func (c *caller) say(values ...[]byte) *caller {
	for _, value := range values {
		must(c.Write(must(frame.AppendMessage(nil, wrapperspb.Bytes(value)))))
	}
	return c
}

// send and sendAll ignore errors, which show when the caller reads.
func (c *caller) send(n int)       { _, _ = c.wire.Conn.Write(c.wire.held.Next(n)) }
func (c *caller) sendAll() *caller { c.send(c.wire.held.Len()); return c }

func (c *caller) hears(values ...[]byte) {
	c.t.Helper()
	for i, want := range values {
		var got wrapperspb.BytesValue
		if err := frame.ReadMessage(c, &got); err != nil || !bytes.Equal(got.Value, want) {
			c.t.Errorf("message %d came back as %.20q, not %.20q (%v)", i, got.Value, want, err)
			return
		}
	}
}

func (c *caller) converse(values ...[]byte) {
	c.t.Helper()
	c.say(values...).sendAll().hears(values...)
}

func (c *caller) isHungUpOn(why string) {
	c.t.Helper()
	if n, err := c.Read(make([]byte, 1)); n > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Errorf("after %s the caller read %d bytes, and %v", why, n, err)
	}
}

func noise(messages, size int) (values [][]byte) {
	random := rand.NewChaCha8([32]byte{})
	for range messages {
		values = append(values, make([]byte, size))
		must(random.Read(values[len(values)-1]))
	}
	return values
}

var greetings = [][]byte{[]byte("one"), nil, []byte("three")}

func TestFramesThatComeWithThePrefaceAreAnswered(t *testing.T) {
	bothWays(t, func(_ *testing.T, x *echoServer) { x.dial().converse(greetings...) })
}

func TestTheStreamMayBeCutAtAnyByte(t *testing.T) {
	bothWays(t, func(_ *testing.T, x *echoServer) {
		var callers sync.WaitGroup
		slow := x.dial().say(greetings...)
		for cut := range slow.wire.held.Len() {
			callers.Go(func() {
				c := x.dial().say(greetings...)
				c.send(cut)
				time.Sleep(20 * time.Millisecond)
				c.sendAll().hears(greetings...)
			})
		}
		for ; slow.wire.held.Len() > 0; time.Sleep(2 * time.Millisecond) {
			slow.send(1)
		}
		slow.hears(greetings...)
		callers.Wait()
	})
}

func TestTheLargestFramesPassBothWays(t *testing.T) {
	bothWays(t, func(_ *testing.T, x *echoServer) {
		const overhead = 5 // The field's tag and length.
		x.dial().converse(append(noise(2, pb.MaxMessageBytes-overhead), greetings...)...)
	})
}

func TestACallerThatStopsReadingHoldsUpOnlyItself(t *testing.T) {
	bothWays(t, func(t *testing.T, x *echoServer) {
		const messages, size = 32, 1 << 20 // Several times what the kernel buffers.
		values := noise(messages, size)
		stalled := x.dial().say(values...).sendAll()
		for range 64 { // Enough to share its reader and its writer.
			x.dial().converse(greetings...)
		}
		if taken := x.taken.Load(); taken > messages*size/2 {
			t.Errorf("the connection took %d bytes that it could not send", taken)
		}
		stalled.hears(values...)
		stalled.converse(greetings...)
	})
}

func TestEveryEndingHangsUpAndLeavesTheLedger(t *testing.T) {
	bothWays(t, func(_ *testing.T, x *echoServer) {
		var notAMessage bytes.Buffer
		_ = frame.Write(&notAMessage, []byte{0xff})
		for why, b := range map[string][]byte{
			"a wrong checksum":        make([]byte, 8),
			"a length over the limit": binary.BigEndian.AppendUint64(nil, (pb.MaxMessageBytes+1)<<32),
			"an error from Receive":   notAMessage.Bytes(),
			"an error from Next":      must(frame.AppendMessage(nil, wrapperspb.Bytes([]byte("goodbye")))),
		} {
			early := x.dial()
			must(early.Write(b))
			early.sendAll().isHungUpOn(why + " with the preface")

			late := x.dial()
			late.converse(greetings...)
			must(late.Write(b))
			late.sendAll().isHungUpOn(why)
		}
		x.refusing.Store(true)
		x.dial().sendAll().isHungUpOn("a refusal")
		x.refusing.Store(false)

		x.dial().say(noise(16, 1<<20)...).sendAll().wire.Close() // While it is congested.
		x.awaitAllClosed()
		last := x.dial()
		last.converse(greetings...)
		x.stop()
		last.isHungUpOn("the poller's closing")
	})
}

// Callers leave with answers on their way, and the kernel gives their descriptors to the next.
func TestNoCallerHearsAnother(t *testing.T) {
	bothWays(t, func(_ *testing.T, x *echoServer) {
		var callers sync.WaitGroup
		for i := range 16 {
			callers.Go(func() {
				for j := range 25 {
					c, own := x.dial(), fmt.Appendf(nil, "call %d of caller %d", j, i)
					c.converse(own, own)
					c.say(own, own, own).sendAll().wire.Close()
				}
			})
		}
		callers.Wait()
		x.awaitAllClosed()
	})
}

func TestGRPCSharesThePort(t *testing.T) {
	bothWays(t, func(t *testing.T, x *echoServer) {
		c := x.dial()
		c.converse(greetings...)
		handshake := insecure.NewCredentials()
		if x.tls != nil {
			handshake = credentials.NewTLS(x.tls)
		}
		conn := must(grpc.NewClient(x.address, grpc.WithTransportCredentials(handshake)))
		defer conn.Close()
		if _, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}); err != nil {
			t.Error(err)
		}
		c.converse(greetings...)
	})
}

func TestACallerInDebtIsServedInTurnAndLosesNothing(t *testing.T) {
	bothWays(t, func(t *testing.T, x *echoServer) {
		x.cost.Store(int64(backpressure.Burst + 100*time.Millisecond)) // Each message overdraws the account.
		var all sync.WaitGroup
		for range 2 {
			all.Go(func() { x.dial().converse(noise(2, 1<<20)...) })
		}
		all.Wait()

		x.cost.Store(int64(time.Hour))
		c := x.dial()
		c.converse([]byte("dear"))
		taken, pauses := x.taken.Load(), x.ledger.Totals().Pauses
		c.say(greetings...).sendAll()
		for began := time.Now(); x.ledger.Totals().Pauses == pauses && time.Since(began) < patience; {
			time.Sleep(time.Millisecond)
		}
		x.stop()
		if x.taken.Load() != taken || x.ledger.Totals().Pauses == pauses {
			t.Error("it was served with an hour's debt")
		}
	})
}
