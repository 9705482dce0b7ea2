package network

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"tenure/verify/history"

	"golang.org/x/sys/unix"
)

// A server receives both on connections that it accepts and on those that it makes.
func TestShaperCapsAndDelaysEitherEnd(t *testing.T) {
	const bytes, mbitS, delay = 200_000, 8, 100 * time.Millisecond // 0.2 s through the cap.
	addresses, err := Servers(2)
	if err != nil {
		t.Fatal(err)
	}
	front, caller := addresses[0], addresses[1].Addr()
	back := netip.AddrPortFrom(front.Addr(), front.Port()+1)
	var s Shaper
	if err := s.Relay(t.Context(), front, back); err != nil {
		t.Fatal(err)
	}
	made, accepted := connect(t, caller, front, back)
	for _, c := range []struct {
		receiver netip.Addr
		from, to net.Conn
	}{{front.Addr(), made, accepted}, {caller, accepted, made}} {
		lift, began := s.Slow(c.receiver, mbitS, delay), time.Now()
		go c.from.Write(make([]byte, bytes))
		if _, err := io.ReadFull(c.to, make([]byte, bytes)); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); took < 290*time.Millisecond {
			t.Errorf("%v received it all in %v", c.receiver, took)
		}
		lift()
	}
}

func connect(t *testing.T, from netip.Addr, to, listen netip.AddrPort) (made, accepted net.Conn) {
	l, err := net.Listen("tcp", listen.String())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))}
	if made, err = dialer.Dial("tcp", to.String()); err != nil {
		t.Fatal(err)
	}
	if accepted, err = l.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { made.Close(); accepted.Close() })
	return made, accepted
}

func TestFirewall(t *testing.T) {
	f := isolatedFirewall(t)
	if f == nil {
		return
	}
	for _, c := range []struct {
		name        string
		from        []Span
		oneWay      bool
		in, out, by bool // What gets through: from 5 to 1, from 1 to 5, and from 6 to 1.
	}{
		{"a cut", []Span{Nodes(4, 5), Nodes(3, 4), Nodes(7, 9)}, false, false, false, true},
		{"one way", []Span{Nodes(5, 5)}, true, false, true, true},
		{"no power", []Span{Everywhere}, false, false, false, false},
		{"from nobody", nil, false, true, true, true},
	} {
		lift, err := f.Drop([]Span{Nodes(0, 1)}, c.from, c.oneWay)
		if err != nil {
			t.Fatal(c.name, err)
		}
		if in, out, by := passes(t, 5, 1), passes(t, 1, 5), passes(t, 6, 1); in != c.in || out != c.out || by != c.by {
			t.Errorf("%s: in %t, out %t, by %t", c.name, in, out, by)
		}
		if err := lift(); err != nil || !passes(t, 5, 1) {
			t.Errorf("%s was not lifted: %v", c.name, err)
		}
	}
}

func TestSomePacketsAreLost(t *testing.T) {
	f := isolatedFirewall(t)
	if f == nil {
		return
	}
	const headers, sent = 28, 2000
	lift, err := f.DropSome([]Span{Nodes(1, 1)}, []Span{Nodes(5, 5)}, 30, 100+headers)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ from, to, bytes, least, most int }{
		{5, 1, 101, 1250, 1550}, // Seven standard deviations.
		{1, 5, 101, 1250, 1550},
		{5, 1, 100, sent, sent},
		{6, 1, 101, sent, sent},
	} {
		if got := passing(t, c.from, c.to, sent, c.bytes); got < c.least || got > c.most {
			t.Errorf("%+v: %d arrived", c, got)
		}
	}
	if err := lift(); err != nil || passing(t, 5, 1, sent, 101) != sent {
		t.Errorf("the loss was not lifted: %v", err)
	}
}

func TestPacketsAndLossesAreCounted(t *testing.T) {
	idle, server := netip.AddrPortFrom(Node(2), 1), netip.AddrPortFrom(Node(1), 1)
	f := isolatedFirewall(t, idle, server)
	if f == nil {
		return
	}
	lift, err := f.Drop([]Span{Nodes(1, 1)}, []Span{Nodes(5, 5)}, false)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ from, to, datagrams int }{{6, 1, 7}, {1, 6, 20}, {5, 1, 3}, {1, 5, 30}, {5, 6, 50}} {
		passing(t, c.from, c.to, c.datagrams, 1)
	}
	if err := lift(); err != nil {
		t.Fatal(err)
	}
	for address, want := range map[netip.AddrPort]history.Packets{idle: {}, server: {In: 7, Out: 20, Dropped: 33}} {
		if got, err := f.Packets(address); err != nil || got != want {
			t.Errorf("%v: got %+v and %v, want %+v", address, got, err, want)
		}
	}
}

func TestPacketsAreDelayedEachWayAndOutlastTheEndOfAFault(t *testing.T) {
	f := isolatedFirewall(t)
	if f == nil {
		return
	}
	const oneWay = 200 * time.Millisecond
	err1 := f.Delay(context.WithoutCancel(t.Context()), []Distance{{Between: [2][]Span{{Nodes(1, 1)}, {Nodes(4, 5)}}, RoundTrip: 2 * oneWay}})
	lift, err2 := f.Drop([]Span{Nodes(8, 8)}, []Span{Everywhere}, false)
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	if !passes(t, 6, 1) || !passes(t, 4, 5) {
		t.Error("a packet between others was held up")
	}
	for _, way := range [][2]int{{5, 1}, {1, 5}} {
		sender, receiver, began := openUDP(t, way[0]), openUDP(t, way[1]), time.Now()
		_, err := sender.WriteTo([]byte{0}, receiver.LocalAddr())
		if err = errors.Join(err, lift(), receiver.SetReadDeadline(began.Add(20*time.Second))); err == nil {
			_, err = receiver.Read([]byte{0})
		}
		if took := time.Since(began); err != nil || took < oneWay-maxStep {
			t.Errorf("from %d to %d: got %v after %v", way[0], way[1], err, took)
		}
	}
}

// isolatedFirewall returns nil outside a private namespace, once it has run the test inside one.
func isolatedFirewall(t *testing.T, servers ...netip.AddrPort) *Firewall {
	if !Isolated() {
		runIsolated(t)
		return nil
	}
	if err := RaiseLoopback(); err != nil {
		t.Fatal(err)
	}
	f, err := NewFirewall(servers...)
	if err != nil {
		t.Skip("no nftables:", err)
	}
	return f
}

func runIsolated(t *testing.T) {
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	Isolate(cmd)
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Skip("no namespaces:", err)
	} else if err != nil {
		t.Fatalf("%s", output)
	}
}

func passes(t *testing.T, from, to int) bool { return passing(t, from, to, 1, 1) == 1 }

// passing sends datagrams and counts those that arrive. Loopback delivers or drops each before its write returns.
func passing(t *testing.T, from, to, datagrams, bytes int) (arrived int) {
	sender, receiver := openUDP(t, from), openUDP(t, to)
	const burst = 100 // As many as the receiver's buffer is sure to hold.
	for ; datagrams > 0; datagrams -= burst {
		for range min(burst, datagrams) {
			if _, err := sender.WriteTo(make([]byte, bytes), receiver.LocalAddr()); err != nil {
				t.Errorf("the drop was not silent: %v", err)
			}
		}
		arrived += drain(receiver)
	}
	return arrived
}

func openUDP(t *testing.T, node int) *net.UDPConn {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(Node(node), 0)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// drain counts the datagrams that are waiting.
func drain(conn *net.UDPConn) (count int) {
	raw, _ := conn.SyscallConn()
	raw.Control(func(fd uintptr) {
		for {
			if _, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_DONTWAIT); err != nil {
				return
			}
			count++
		}
	})
	return count
}
