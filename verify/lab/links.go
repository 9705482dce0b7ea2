package lab

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"tenure/verify/history"
	"tenure/verify/lab/cluster"
	"tenure/verify/lab/network"
	"tenure/verify/lab/workload"
)

func needsFirewall(w *workload.Workload) bool {
	return w.Any((*workload.Event).DropsPackets) || len(w.Delays) > 0
}

// wire gives the servers their addresses, and makes loopback into the network that the run asks for.
func (r *runCommand) wire(ctx context.Context, w *workload.Workload) (cfg cluster.Config, err error) {
	if network.Isolated() {
		err = network.RaiseLoopback()
	}
	if err == nil {
		cfg.Addresses, err = network.Servers(len(w.ServerNames()))
	}
	if err != nil || !needsFirewall(w) && r.Packets == 0 {
		return cfg, err
	}
	if cfg.Firewall, err = network.NewFirewall(cfg.Addresses...); err != nil {
		return cfg, fmt.Errorf("cuts, losses of packets or of power, delays and --packets need nftables in the kernel: %w", err)
	}
	cfg.Packets = cfg.Firewall.Packets
	if mtu := w.MTU(); mtu != 0 {
		err = network.LimitPackets(mtu)
	}
	if len(w.Delays) > 0 {
		err = errors.Join(err, cfg.Firewall.Delay(ctx, distances(w, cfg.Addresses)))
	}
	if r.Packets > 0 && !r.NarrowLate {
		err = errors.Join(err, network.Narrow(cfg.Addresses, r.Packets))
	}
	if r.Packets > 0 {
		cfg.Packets = func(server netip.AddrPort) (history.Packets, error) {
			packets, err1 := cfg.Firewall.Packets(server)
			overflow, err2 := network.Overflow(slices.Index(cfg.Addresses, server))
			packets.Dropped += overflow
			return packets, errors.Join(err1, err2)
		}
	}
	return cfg, err
}

func distances(w *workload.Workload, servers []netip.AddrPort) (all []network.Distance) {
	locate := func(words []string) (spans []network.Span) {
		for _, word := range words {
			if nodes, ok := w.NodesNamed(word); ok {
				spans = append(spans, network.Nodes(nodes.First, nodes.Last))
				continue
			}
			for i, name := range w.ServerNames() {
				if word == name || word == workload.AllServers {
					spans = append(spans, network.Span{First: servers[i].Addr(), Last: servers[i].Addr()})
				}
			}
		}
		return spans
	}
	for _, d := range w.Delays {
		all = append(all, network.Distance{Between: [2][]network.Span{locate(d.Between[0]), locate(d.Between[1])}, RoundTrip: d.RoundTrip})
	}
	return all
}
