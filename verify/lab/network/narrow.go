package network

import (
	"encoding/json"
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
	err := batch("ip", links)
	if err == nil {
		err = batch("tc", queues)
	}
	if err != nil {
		return fmt.Errorf("narrow the servers' links: %w", err)
	}
	return nil
}

// Overflow counts the packets that the link of one of Narrow's servers has had no room for.
func Overflow(server int) (dropped int64, err error) {
	var queues []struct {
		Parent string
		Drops  int64
	}
	out, err := exec.Command("tc", "-statistics", "-json", "qdisc").Output()
	if err == nil {
		err = json.Unmarshal(out, &queues)
	}
	for _, q := range queues {
		if q.Parent == fmt.Sprintf("1:%x", server+1) {
			dropped += q.Drops
		}
	}
	return dropped, err
}

// LimitPackets makes loopback carry packets of at most mtu bytes, one by one. Its own are of 64 KB, so that to lose a
// share of them would be unlike anything on a cable. It lasts as long as the private namespace, and needs ip.
func LimitPackets(mtu int) error {
	if err := batch("ip", fmt.Sprintf("link set lo mtu %d gso_max_segs 1\n", mtu)); err != nil {
		return fmt.Errorf("limit the size of packets: %w", err)
	}
	return nil
}

func batch(program, commands string) error {
	cmd := exec.Command(program, "-batch", "-")
	cmd.Stdin = strings.NewReader(commands)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}
