package callers

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/timing"
	"tenure/internal/network/certs"
	"tenure/verify/bubble"
)

// A chatterer has always just sent a byte.
type chatterer struct {
	net.Conn
	from string
}

func (c chatterer) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.from), 1))
}
func (chatterer) Write(b []byte) (int, error) { return len(b), nil }
func (chatterer) Close() error                { return nil }
func (chatterer) Read(b []byte) (int, error)  { return copy(b, "x"), nil }

func from(l *Ledger, address string) *Conn { return l.Enter(chatterer{from: address}) }

func as(l *Ledger, node string) *Conn {
	c := from(l, "10.0.0.1")
	c.Greet(&certs.Caller{Role: certs.Node, Name: node})
	return c
}

func closed(conns ...*Conn) (n int) {
	for _, c := range conns {
		if c.Context().Err() != nil {
			n++
		}
	}
	return n
}

// crowded runs a test on a fake clock, with a ledger that has enough callers for each to get the least pace.
func crowded(t *testing.T, limits Limits, test func(l *Ledger, bystanders []*Conn)) {
	bubble.Test(t, func(*testing.T) {
		limits.Cores = 1
		l := NewLedger(limits)
		var bystanders []*Conn
		for _, name := range "abcdefgh" {
			bystanders = append(bystanders, as(l, string(name)))
		}
		test(l, bystanders)
		for _, c := range l.open() {
			c.Close()
		}
		time.Sleep(2 * linger)
		if totals := l.Totals(); totals.Callers != 0 || totals.HeldBytes != 0 || len(l.accounts) != 0 {
			t.Errorf("at the end there are %+v, and %d accounts", totals, len(l.accounts))
		}
	})
}

var roomy = Limits{Connections: 10_000, Bytes: 1 << 30}

func TestACallerGetsItsPaceHoweverManyConnectionsItOpensAndCloses(t *testing.T) {
	crowded(t, roomy, func(l *Ledger, bystanders []*Conn) {
		const cost, period = 10 * time.Millisecond, 80 * time.Second
		var spent atomic.Int64
		var flood sync.WaitGroup
		end := time.Now().Add(period)
		for range 100 {
			flood.Go(func() {
				for time.Now().Before(end) {
					c := as(l, "flood")
					if c.Pay(cost) == nil && time.Now().Before(end) {
						spent.Add(int64(cost))
					}
					c.Close()
				}
			})
		}
		time.Sleep(period / 2)
		if began := time.Now(); bystanders[0].Pay(cost) != nil || time.Since(began) > 0 {
			t.Errorf("a bystander waited for %v", time.Since(began))
		}
		flood.Wait()
		if got := time.Duration(spent.Load()); got < period/8 || got > period/8+3*backpressure.Burst {
			t.Errorf("it had %v in %v", got, period)
		}
	})
}

func TestRoutersThatHaveEveryConnectionMakeWayForANode(t *testing.T) {
	crowded(t, Limits{Connections: 34, Bytes: 1 << 30}, func(l *Ledger, nodes []*Conn) {
		for name := 'a'; name <= 'z'; name++ {
			from(l, "10.0.0.2").Greet(&certs.Caller{Role: certs.Reader, Name: string(name)})
		}
		if lost := closed(append(nodes, as(l, "newcomer"))...); lost > 0 || l.Totals().Evictions == 0 {
			t.Errorf("%d nodes are among the %d that lost their connections", lost, l.Totals().Evictions)
		}
	})
}

func TestWhatTheBudgetHasPaidForIsNotChargedToTheCaller(t *testing.T) {
	crowded(t, roomy, func(l *Ledger, _ []*Conn) {
		c, message := as(l, "routers"), make([]byte, 1<<20)
		for _, prepaid := range []bool{true, false} {
			began := time.Now()
			for range 1000 {
				if prepaid {
					c.Prepay(len(message))
				}
				c.Write(message)
			}
			if waited := time.Since(began); (waited == 0) != prepaid {
				t.Errorf("prepaid is %v, and it waited for %v", prepaid, waited)
			}
		}
	})
}

type chatterers struct{ net.Listener }

func (chatterers) Accept() (net.Conn, error) { return chatterer{from: "10.0.0.2"}, nil }

func TestAHandshakeKeepsItsTurnUntilItWaitsOrEnds(t *testing.T) {
	crowded(t, roomy, func(l *Ledger, _ []*Conn) {
		port, other := l.Listen(chatterers{}), l.Listen(chatterers{})
		accept := func(port net.Listener) *Conn {
			conn, _ := port.Accept()
			return conn.(*Conn)
		}
		for how, end := range map[string]func(*Conn){
			"written": func(c *Conn) { _, _ = c.Write(nil) }, "closed": func(c *Conn) { c.Close() },
			"greeted": func(c *Conn) { c.Greet(nil) }, "trusted": (*Conn).Trust,
		} {
			conns := []*Conn{accept(port), accept(port), accept(other)}
			var working atomic.Int64
			for _, c := range conns {
				go func() { _, _ = c.Read(make([]byte, 1)); working.Add(1) }()
				synctest.Wait()
			}
			before := working.Load()
			end(conns[0])
			synctest.Wait()
			if before != 2 || working.Load() != 3 {
				t.Errorf("%d were at work on two ports, and %d once the first had been %s", before, working.Load(), how)
			}
			for _, c := range conns {
				c.Close()
			}
		}
	})
}

func TestStrangersAtManyAddressesCostNoNodeAConnection(t *testing.T) {
	crowded(t, Limits{Connections: 64, Bytes: 1 << 30}, func(l *Ledger, bystanders []*Conn) {
		bystanders = append(bystanders, as(l, "a"), as(l, "a"))
		for i := range 200 {
			if newest := from(l, netip.AddrFrom4([4]byte{10, 1, 0, byte(i)}).String()); closed(append(bystanders, newest)...) > 0 {
				t.Fatalf("stranger %d was not let in, or a node made way for it", i)
			}
		}
	})
}

// What a message will cost is known only once its work has begun.
func TestACallersMessagesAreNotAllDecodedBeforeTheFirstIsCharged(t *testing.T) {
	crowded(t, roomy, func(l *Ledger, _ []*Conn) {
		var begun atomic.Int64
		var streams sync.WaitGroup
		charge := make(chan struct{})
		for range 100 {
			streams.Go(func() { _ = as(l, "flood").InTurn(func() error { begun.Add(1); <-charge; return nil }) })
		}
		if synctest.Wait(); begun.Load() != 1 {
			t.Errorf("%d were begun at once", begun.Load())
		}
		close(charge)
		streams.Wait()
	})
}

func TestAUnaryCallWaitsForRoomInItsCallersShare(t *testing.T) {
	crowded(t, roomy, func(l *Ledger, _ []*Conn) {
		c, kind := as(l, "n"), pb.Kind{Class: pb.Metadata, Weight: 1}
		tab, began := c.NewTab(), time.Now()
		var calls sync.WaitGroup
		for range 10 {
			calls.Go(func() {
				c.WhenBelow(context.Background(), pb.Metadata, 2, func() { tab.Add(kind, 1, 0) })
				time.Sleep(time.Second)
				tab.Add(kind, -1, 0)
			})
		}
		if calls.Wait(); time.Since(began) != 5*time.Second {
			t.Errorf("ten calls of a second, two at a time, took %v", time.Since(began))
		}
	})
}

func TestTheCallerWithMostConnectionsLosesItsOldest(t *testing.T) {
	crowded(t, Limits{Connections: 64, Bytes: 1 << 30}, func(l *Ledger, bystanders []*Conn) {
		peer, probe := from(l, "2001:db8::1"), from(l, "10.0.0.3")
		peer.Trust()
		var flood []*Conn
		for i := range 200 {
			flood = append(flood, from(l, netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 15: byte(i)}).String()))
		}
		if closed(append(bystanders, peer, probe)...) > 0 || closed(flood[:140]...) != 140 || closed(flood[160:]...) > 0 {
			t.Errorf("%d bystanders and %d of the flood were closed", closed(append(bystanders, peer, probe)...), closed(flood...))
		}
	})
}

func TestTheCallerThatHoldsMostMakesWayThoughAnotherHasTheLargestConnection(t *testing.T) {
	crowded(t, Limits{Connections: 1000, Bytes: 64 << 20}, func(l *Ledger, bystanders []*Conn) {
		for range 60 {
			as(l, "flood").Hold(1 << 20)
		}
		bystanders[0].Hold(16 << 20)
		synctest.Wait()
		if totals := l.Totals(); closed(bystanders...) > 0 || totals.HeldBytes > 64<<20 || totals.HeldBytes < 56<<20 {
			t.Errorf("%d bystanders were closed, which left %+v", closed(bystanders...), totals)
		}
	})
}

func TestAClosedConnectionStopsWaiting(t *testing.T) {
	crowded(t, roomy, func(l *Ledger, bystanders []*Conn) {
		c := as(l, "flood")
		c.Spend(time.Hour)
		time.AfterFunc(time.Second, func() { c.Close() })
		if err := c.Pay(0); !errors.Is(err, net.ErrClosed) || closed(bystanders...) > 0 {
			t.Errorf("it ended with %v, and so did %d others", err, closed(bystanders...))
		}
	})
}

func TestOpenCallsFollowTheirConnectionAndOutlastIt(t *testing.T) {
	crowded(t, roomy, func(l *Ledger, _ []*Conn) {
		c, sibling, neighbour := from(l, "10.0.0.2"), as(l, "n"), from(l, "10.0.0.2")
		tab, kind := c.NewTab(), pb.Kind{Class: pb.Metadata, Weight: 3}
		tab.Add(kind, 2, 100)
		c.Claim("n")
		tab.Close()
		tab.Add(kind, 1, 100)
		c.Close()
		open := sibling.Open(pb.Metadata)
		left := neighbour.Open(pb.Metadata)
		time.Sleep(timing.CallTimeout + time.Millisecond)
		if later := sibling.Open(pb.Metadata); open != 6 || left != 0 || later != 0 {
			t.Errorf("the node had %d open and then %d, and its address %d", open, later, left)
		}
	})
}

func TestWhatGRPCKeepsOfAMessageIsHeldUntilItIsDeliveredOrItsStreamEnds(t *testing.T) {
	crowded(t, roomy, func(l *Ledger, _ []*Conn) {
		wire := bytes.NewBufferString(http2.ClientPreface)
		frames := http2.NewFramer(wire, nil)
		_ = errors.Join(frames.WriteSettings(), frames.WriteData(1, false, make([]byte, 1005)), frames.WritePing(false, [8]byte{}),
			frames.WriteData(1, false, nil), frames.WriteData(1, false, make([]byte, 300)))
		c := as(l, "n")
		reader := c.SpeakGRPC(iotest.OneByteReader(wire))
		idle := c.holding()
		stream, end := context.WithCancel(context.Background())
		c.OpenStream(stream, 50)
		_, _ = io.ReadAll(reader)
		c.Delivered(1000)
		pending := c.holding() - idle - streamBytes - 50
		end()
		synctest.Wait()
		if pending != 300 || c.holding() != idle {
			t.Errorf("it held %d bytes, and %d after the stream", pending, c.holding()-idle)
		}
	})
}

func TestACallersQuietConnectionGoesBeforeItsBusyOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const large = 10 * time.Millisecond
		l := NewLedger(Limits{Cores: 1, Connections: 1000, Bytes: 1 << 30})
		for range 100 {
			busy := as(l, "a")
			defer busy.Close()
			go func() {
				for busy.Pay(large) == nil {
				}
			}()
		}
		time.Sleep(5 * time.Second)
		quiet, began := as(l, "a"), time.Now()
		if err := quiet.Pay(time.Microsecond); err != nil || time.Since(began) > 5*large {
			t.Errorf("it has waited %v: %v", time.Since(began), err)
		}
	})
}
