package network

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/prometheus/procfs"

	"tenure/verify/history"
)

// On loopback a fault only marks the packets that it loses. The meter, which comes after every fault and outlasts them, counts
// those apart from the rest, and drops them.
type meter struct {
	// Each chain has two counters for each server in turn: of what is sent to it, and of what it sends.
	passed, lost *nftables.Chain
	counted      []netip.AddrPort
}

var (
	lostMark = binary.NativeEndian.AppendUint32(nil, 1)
	lose     = []expr.Any{&expr.Immediate{Register: 1, Data: lostMark}, &expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: 1}}
	isLost   = []expr.Any{&expr.Meta{Key: expr.MetaKeyMARK, Register: 1}, &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: lostMark}}
)

func (f *Firewall) addMeter(servers []netip.AddrPort) {
	table := f.conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "meter"})
	f.lost = f.conn.AddChain(&nftables.Chain{Name: "lost", Table: table})
	f.passed = f.conn.AddChain(&nftables.Chain{
		Name: "passed", Table: table, Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPrioritySecurity,
	})
	f.addStatement(f.passed, isLost, []expr.Any{&expr.Verdict{Kind: expr.VerdictGoto, Chain: f.lost.Name}})
	f.counted = servers
	for _, server := range servers {
		for _, end := range []uint32{destination, source} {
			count := []expr.Any{loadAddress(end), &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: server.Addr().AsSlice()}, &expr.Counter{}}
			f.addStatement(f.passed, count)
			f.addStatement(f.lost, count)
		}
	}
	f.addRule(f.lost, expr.VerdictDrop)
}

// Packets counts those of one of the servers given to [NewFirewall], and those that faults have lost.
func (f *Firewall) Packets(server netip.AddrPort) (history.Packets, error) {
	passed, err1 := f.counters(f.passed)
	lost, err2 := f.counters(f.lost)
	if err := errors.Join(err1, err2); err != nil {
		return history.Packets{}, err
	}
	i := 2 * slices.Index(f.counted, server)
	return history.Packets{In: passed[i], Out: passed[i+1], Dropped: lost[i] + lost[i+1]}, nil
}

func (f *Firewall) counters(chain *nftables.Chain) (packets []int64, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	rules, err := f.conn.GetRules(chain.Table, chain)
	for _, rule := range rules {
		if counter, ok := rule.Exprs[len(rule.Exprs)-1].(*expr.Counter); ok {
			packets = append(packets, int64(counter.Packets))
		}
	}
	return packets, err
}

// MachinePackets counts the packets of all this machine's interfaces but loopback, and what those dropped.
func MachinePackets() (history.Packets, error) {
	self, err := procfs.Self()
	if err != nil {
		return history.Packets{}, err
	}
	interfaces, err := self.NetDev()
	delete(interfaces, "lo")
	all := interfaces.Total()
	return history.Packets{In: int64(all.RxPackets), Out: int64(all.TxPackets), Dropped: int64(all.RxDropped + all.TxDropped)}, err
}
