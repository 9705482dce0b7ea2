package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// NewMachineFirewall is for a machine that runs one of the given servers, which all use the same ports.
// Its rules concern only those ports, and Close removes them. So does the next firewall of the same name,
// should the lab be killed.
//
// The machines' labs reach every server through any fault, as the lab does on one machine. Whoever is on
// none of these machines counts as a node.
func NewMachineFirewall(name string, servers []netip.AddrPort) (*Firewall, error) {
	conn, err := nftables.New(nftables.AsLasting())
	if err != nil {
		return nil, err
	}
	f := &Firewall{conn: conn, prefix: "tenure-lab-" + name + ".", machines: servers}
	return f, f.Close()
}

// Close ends every fault that is still in force.
func (f *Firewall) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	tables, err := f.conn.ListTablesOfFamily(nftables.TableFamilyIPv4)
	if err != nil {
		return fmt.Errorf("list nftables: %w", err)
	}
	for _, table := range tables {
		if strings.HasPrefix(table.Name, f.prefix) {
			f.conn.DelTable(table)
		}
	}
	return f.conn.Flush()
}

func (f *Firewall) machineSpans() (spans []Span) {
	for _, m := range f.machines {
		spans = append(spans, Span{m.Addr(), m.Addr()})
	}
	return merge(spans)
}

// locateNodes puts every address but the servers' in place of any nodes' addresses on loopback.
func (f *Firewall) locateNodes(spans []Span) []Span {
	located := slices.DeleteFunc(slices.Clone(spans), func(s Span) bool { return nodeAddresses.Contains(s.First) })
	if len(located) == len(spans) {
		return spans
	}
	first := Everywhere.First
	for _, s := range f.machineSpans() {
		located = append(located, Span{first, s.First.Prev()})
		first = s.Last.Next()
	}
	return append(located, Span{first, Everywhere.Last})
}

// addMachineRules drops packets both as they arrive and as they leave, since the nodes' machines have no
// rules of their own, and a killed server's resets would outrun those of the others.
//
// A share of them must be drawn only once, and unseen by the sender. So that is done only on arrival, and what a server
// sends to nodes is spared.
func (f *Firewall) addMachineRules(table *nftables.Table, l loss) error {
	const sourcePort, destinationPort = 0, 2 // Offsets in the TCP header.
	targets, err1 := f.addSet(table, "target", f.locateNodes(l.target))
	others, err2 := f.addSet(table, "from", f.locateNodes(l.from))
	machines, err3 := f.addSet(table, "machines", f.machineSpans())
	first := f.machines[0].Port()
	last := first + PortsPerServer - 2 // What passes from a relay to its own server is not between servers.
	hooks := map[string]*nftables.ChainHook{"arriving": nftables.ChainHookInput}
	if l.only == nil {
		hooks["leaving"] = nftables.ChainHookOutput
	}
	for name, hook := range hooks {
		chain := f.addChain(table, name, hook)
		for _, end := range []uint32{sourcePort, destinationPort} {
			f.addRule(chain, expr.VerdictAccept, onPorts(end, first, first), between(machines, machines))
		}
		for _, end := range []uint32{sourcePort, destinationPort} {
			f.addRule(chain, expr.VerdictDrop, onPorts(end, first, last), between(others, targets), l.only)
			if !l.oneWay {
				f.addRule(chain, expr.VerdictDrop, onPorts(end, first, last), between(targets, others), l.only)
			}
		}
	}
	return errors.Join(err1, err2, err3)
}

// onPorts matches the TCP packets whose port at the given offset is from first to last.
func onPorts(offset uint32, first, last uint16) []expr.Any {
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{unix.IPPROTO_TCP}},
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: 2},
		&expr.Cmp{Op: expr.CmpOpGte, Register: 1, Data: binary.BigEndian.AppendUint16(nil, first)},
		&expr.Cmp{Op: expr.CmpOpLte, Register: 1, Data: binary.BigEndian.AppendUint16(nil, last)},
	}
}
