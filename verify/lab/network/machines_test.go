package network

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestMachineFirewall(t *testing.T) {
	if !Isolated() {
		runIsolated(t)
		return
	}
	if err := RaiseLoopback(); err != nil {
		t.Fatal(err)
	}
	servers, err := Servers(2)
	if err != nil {
		t.Fatal(err)
	}
	f, err := NewMachineFirewall("s1", servers)
	if err != nil {
		t.Skip("no nftables:", err)
	}
	a, b, node := servers[0].Addr(), servers[1].Addr(), netip.MustParseAddr("127.200.0.1")
	reaches := func(from netip.Addr, port uint16) bool {
		l, err := net.Listen("tcp", netip.AddrPortFrom(a, servers[0].Port()+port).String())
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}, Timeout: 500 * time.Millisecond}
		conn, err := dialer.Dial("tcp", l.Addr().String())
		if err == nil {
			conn.Close()
		}
		return err == nil
	}
	for _, c := range []struct {
		name       string
		from       Span
		raft, node bool // What gets through.
	}{
		{"a cut from a server", Span{b, b}, false, true},
		{"a cut from the nodes", Nodes(0, 99), true, false},
		{"no power", Everywhere, false, false},
	} {
		if _, err := f.Drop([]Span{{a, a}}, []Span{c.from}, false); err != nil {
			t.Fatal(err)
		}
		if raft, node := reaches(b, 1), reaches(node, 0); raft != c.raft || node != c.node {
			t.Errorf("%s: Raft gets through: %t; a node does: %t", c.name, raft, node)
		}
		if !reaches(b, 0) || !reaches(node, PortsPerServer) {
			t.Errorf("%s also stopped the other machine's lab, or a port that is not the server's", c.name)
		}
		// The next lab clears up after one that was killed.
		if f, err = NewMachineFirewall("s1", servers); err != nil || !reaches(b, 1) || !reaches(node, 0) {
			t.Fatalf("%s was not lifted: %v", c.name, err)
		}
	}
}
