package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"sync"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// A Firewall drops packets silently. Each fault is a table of its own, so faults may overlap and end
// in any order.
type Firewall struct {
	mu     sync.Mutex
	conn   *nftables.Conn
	tables int
	prefix string // Of their names.
	// machines is nil where all is on loopback.
	machines []netip.AddrPort
	meter
	delaying bool
}

// NewFirewall checks that the kernel can drop packets for us. It works only in the lab's own
// namespace: the machine's firewall is not ours to touch. It counts the servers' packets.
func NewFirewall(servers ...netip.AddrPort) (*Firewall, error) {
	if !Isolated() {
		return nil, errors.New("not in a private network namespace")
	}
	// Closing a netfilter socket waits for the kernel to retire old rules, which would delay faults.
	conn, err := nftables.New(nftables.AsLasting())
	if err != nil {
		return nil, err
	}
	f := &Firewall{conn: conn, prefix: "fault"}
	f.addMeter(servers)
	lift, err := f.Drop([]Span{Nodes(0, 0)}, []Span{Nodes(0, 0)}, true)
	if err != nil {
		return nil, err
	}
	return f, lift()
}

// A loss is what becomes of the packets between two sets of addresses.
type loss struct {
	target, from []Span
	oneWay       bool       // Only what from sends to target.
	only         []expr.Any // Which of those packets are dropped; nil for all.
}

// Drop loses what from sends to target, and what target sends to from unless oneWay is set.
func (f *Firewall) Drop(target, from []Span, oneWay bool) (lift func() error, err error) {
	return f.impose(loss{target: target, from: from, oneWay: oneWay})
}

// DropSome loses, at random and each way, a share of the packets that are longer than overBytes with their headers.
func (f *Firewall) DropSome(target, from []Span, percent float64, overBytes int) (lift func() error, err error) {
	const length, draws = 2, 1_000_000 // The first is an offset in the IPv4 header.
	return f.impose(loss{target: target, from: from, only: []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: length, Len: 2},
		&expr.Cmp{Op: expr.CmpOpGt, Register: 1, Data: binary.BigEndian.AppendUint16(nil, uint16(overBytes))},
		&expr.Numgen{Register: 1, Type: unix.NFT_NG_RANDOM, Modulus: draws},
		&expr.Byteorder{SourceRegister: 1, DestRegister: 1, Op: expr.ByteorderHton, Len: 4, Size: 4}, // Cmp goes byte by byte.
		&expr.Cmp{Op: expr.CmpOpLt, Register: 1, Data: binary.BigEndian.AppendUint32(nil, uint32(percent/100*draws))},
	}})
}

func (f *Firewall) impose(l loss) (lift func() error, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.tables++
	table := f.conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: f.prefix + strconv.Itoa(f.tables)})
	addRules := f.addLoopbackRules
	if f.machines != nil {
		addRules = f.addMachineRules
	}
	if err := errors.Join(addRules(table, l), f.conn.Flush()); err != nil {
		return nil, fmt.Errorf("add nftables rules: %w", err)
	}
	return func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.delaying {
			f.conn.FlushTable(table) // The removal of any hook makes the kernel drop every packet that is being delayed.
		} else {
			f.conn.DelTable(table)
		}
		return f.conn.Flush()
	}, nil
}

// addLoopbackRules drops packets as they arrive. A drop on the way out would be reported to the sender.
func (f *Firewall) addLoopbackRules(table *nftables.Table, l loss) error {
	chain := f.addChain(table, "arriving", nftables.ChainHookInput)
	targets, err1 := f.addSet(table, "target", l.target)
	others, err2 := f.addSet(table, "from", l.from)
	f.addStatement(chain, between(others, targets), l.only, lose)
	if !l.oneWay {
		f.addStatement(chain, between(targets, others), l.only, lose)
	}
	return errors.Join(err1, err2)
}

func (f *Firewall) addSet(table *nftables.Table, name string, spans []Span) (*nftables.Set, error) {
	var elements []nftables.SetElement
	for _, s := range merge(spans) {
		elements = append(elements, nftables.SetElement{Key: s.First.AsSlice()})
		if end := s.Last.Next(); end.IsValid() {
			elements = append(elements, nftables.SetElement{Key: end.AsSlice(), IntervalEnd: true})
		}
	}
	set := &nftables.Set{Table: table, Name: name, KeyType: nftables.TypeIPAddr, Interval: true}
	return set, f.conn.AddSet(set, elements)
}

// merge joins the spans that overlap or touch, since a set may not hold an address twice.
func merge(spans []Span) (merged []Span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return a.First.Compare(b.First) }) {
		switch last := len(merged) - 1; {
		case last < 0 || merged[last].Last.Less(s.First.Prev()):
			merged = append(merged, s)
		case merged[last].Last.Less(s.Last):
			merged[last].Last = s.Last
		}
	}
	return merged
}

func (f *Firewall) addChain(table *nftables.Table, name string, hook *nftables.ChainHook) *nftables.Chain {
	return f.conn.AddChain(&nftables.Chain{
		Name: name, Table: table, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter,
	})
}

func (f *Firewall) addRule(chain *nftables.Chain, verdict expr.VerdictKind, matches ...[]expr.Any) {
	f.addStatement(chain, slices.Concat(matches...), []expr.Any{&expr.Verdict{Kind: verdict}})
}

func (f *Firewall) addStatement(chain *nftables.Chain, parts ...[]expr.Any) {
	f.conn.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: slices.Concat(parts...)})
}

const source, destination = 12, 16 // Offsets in the IPv4 header.

func loadAddress(offset uint32) expr.Any {
	return &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 4}
}

// between matches the packets from one of the sources to one of the destinations.
func between(sources, destinations *nftables.Set) []expr.Any {
	in := func(offset uint32, set *nftables.Set) []expr.Any {
		return []expr.Any{
			loadAddress(offset),
			&expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID},
		}
	}
	return slices.Concat(in(source, sources), in(destination, destinations))
}
