package network

import (
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
)

const (
	// A packet costs a link as much as this many bytes more, so that what fills it is the number of
	// packets, as in a tunnel or a cloud's virtual interface. 20,000 a second is also 80 MB/s.
	packetOverhead = 4000
	queuedPackets  = 1000
)

// Narrow gives each server a link that passes so many packets a second each way, queues some more, and
// drops the rest. Nodes and Raft share it. It lasts as long as the private namespace, and needs tc.
func Narrow(servers []netip.AddrPort, packetsPerSecond int) error {
	links := "link add inbound up type ifb\n"
	// What a server sends queues on its way into loopback. What it is sent comes out, and queues again.
	queues := "qdisc add dev lo ingress\n"
	for _, way := range []struct{ device, server string }{{"lo", "src"}, {"inbound", "dst"}} {
		queues += fmt.Sprintf("qdisc add dev %s root handle 1: stab overhead %d htb\n", way.device, packetOverhead)
		for i, s := range servers {
			queues += fmt.Sprintf(`class add dev %[1]s parent 1: classid 1:%[2]x htb rate %[3]dbps burst 256k cburst 256k quantum 65536
qdisc add dev %[1]s parent 1:%[2]x pfifo limit %[4]d
filter add dev %[1]s parent 1: protocol ip u32 match ip %[5]s %[6]v flowid 1:%[2]x
`, way.device, i+1, packetsPerSecond*packetOverhead, queuedPackets, way.server, s.Addr())
		}
	}
	for _, s := range servers {
		queues += fmt.Sprintf("filter add dev lo ingress protocol ip u32 match ip dst %v action mirred egress redirect dev inbound\n", s.Addr())
	}
	if err := batch("ip", links); err != nil {
		return err
	}
	return batch("tc", queues)
}

func batch(program, commands string) error {
	cmd := exec.Command(program, "-batch", "-")
	cmd.Stdin = strings.NewReader(commands)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("narrow the servers' links with %s: %w: %s", program, err, out)
	}
	return nil
}
