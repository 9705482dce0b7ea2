//go:build linux

package rig

import (
	"cmp"
	"fmt"
	"os/exec"
	"strings"
)

// These change the firewall and the queues of the whole network that we are in. Call them only in a namespace of your own.

// LoopbackUp readies a new namespace.
func LoopbackUp() error { return Run(exec.Command("ip", "link", "set", "lo", "up")) }

// Drop silently loses the packets that match a condition in nft's words, as they arrive, until Heal.
func Drop(match string) error { return dropAt("input", match) }

// DropSent loses them as they leave, when it is still known whose they are.
func DropSent(match string) error { return dropAt("output", match) }

func dropAt(hook, match string) error {
	return feed(fmt.Sprintf("table ip rig { chain at_%[1]s { type filter hook %[1]s priority 0; %[2]s drop; }; }", hook, match), "nft", "-f", "-")
}

// Between matches the packets from some hosts to some others.
func Between(from, to []string) string {
	return fmt.Sprintf("ip saddr {%s} ip daddr {%s}", strings.Join(from, ","), strings.Join(to, ","))
}

// Cut drops all packets between two sets of hosts.
func Cut(a, b []string) error { return cmp.Or(Drop(Between(a, b)), Drop(Between(b, a))) }

// Heal ends every drop.
func Heal() error { return Run(exec.Command("nft", "flush", "ruleset")) }

// Narrow limits the rate at which a range of addresses can send to one host, until Widen.
func Narrow(from, to, rate string) error {
	return feed(fmt.Sprintf(`qdisc add dev lo root handle 1: htb
class add dev lo parent 1: classid 1:1 htb rate %s burst 128k
qdisc add dev lo parent 1:1 bfifo limit 512k
filter add dev lo parent 1: protocol ip u32 match ip src %s match ip dst %s flowid 1:1`, rate, from, to), "tc", "-batch", "-")
}

func Widen() error { return Run(exec.Command("tc", "qdisc", "del", "dev", "lo", "root")) }

func feed(input, name string, args ...string) error {
	cmd := exec.Command(name, args...)
	cmd.Stdin = strings.NewReader(input + "\n")
	return Run(cmd)
}
