// Package network is the lab's network: loopback, on which every server and every node has an address
// of its own, so that a fault can be keyed on addresses.
//
// Cuts and steady delays are nftables rules in a private network namespace. A slow_net needs a [Shaper],
// a relay in user space, since not every kernel has netem.
// The lab itself speaks from 127.0.0.1, which no cut names.
package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

// A Span is the addresses from First to Last, both included.
type Span struct{ First, Last netip.Addr }

// Everywhere holds every address, the lab's too.
var Everywhere = Span{netip.IPv4Unspecified(), netip.AddrFrom4([4]byte{255, 255, 255, 255})}

var nodeAddresses = netip.MustParsePrefix("127.16.0.0/12")

// Node returns a node's address, one of nodeAddresses.
func Node(n int) netip.Addr { return offset(127<<24|16<<16, n) }

// Router returns a router's address, in 127.32.0.0/12.
func Router(n int) netip.Addr { return offset(127<<24|32<<16, n) }

// Nodes returns the addresses of the nodes from first to last.
func Nodes(first, last int) Span { return Span{Node(first), Node(last)} }

func offset(base uint32, n int) netip.Addr {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, base+uint32(n))))
}

// PortsPerServer is how many ports in a row a server may use. The last is kept for a relay.
const PortsPerServer = 4

// Servers picks addresses for n servers, each with free ports from the one returned. They are drawn
// at random from 127.64.0.0/10, so that runs which share a namespace do not meet.
func Servers(n int) ([]netip.AddrPort, error) {
	var errs []error
	for range 10 {
		base := 127<<24 | 64<<16 | rand.Uint32N(1<<13)<<8
		port := uint16(20_000 + 10*rand.N(1000)) // Below the ports that the kernel hands out.
		addresses := make([]netip.AddrPort, n)
		for i := range addresses {
			addresses[i] = netip.AddrPortFrom(offset(base, i+1), port)
		}
		err := tryPorts(addresses[0])
		if err == nil {
			return addresses, nil
		}
		errs = append(errs, err)
	}
	return nil, fmt.Errorf("find free ports: %w", errors.Join(errs...))
}

func tryPorts(first netip.AddrPort) error {
	for i := range uint16(PortsPerServer) {
		l, err := net.Listen("tcp", netip.AddrPortFrom(first.Addr(), first.Port()+i).String())
		if err != nil {
			return err
		}
		l.Close()
	}
	return nil
}
