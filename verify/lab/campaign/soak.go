package campaign

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const soakHeader = `# A long run, in which memory, disk, goroutines and waits must not creep. Each round has a reshape and then three faults, while
# routers watch and visitors come and go. s1 is a voter throughout and is never killed, so that whatever piles up has time to.
#
# Drawn by: tenure-lab soak --seed %[1]d --for %[2]v --round %[3]v --share %[4]g
# Run it with --sample 100, and see "A long run" in docs/evidence/lab.md.
name: soak
seed: %[1]d
duration_s: %.0[5]f
servers: 3
server_cores: %.0f
nodes: %d
groups: {a: [0, %d], b: [%d, %d]}
shards: %.0f
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
renew_batch: 1
state_mb: %.0f
value_bytes: [[256, 1]]
writes_per_s: %.0f
reads_per_s: %.0f
handovers_per_s: 20
stale_per_s: 10
visitors_per_s: 5
key_skew: 0.99
routers: [{count: %.0f, share: 0.01}, {count: %.0f, share: 1}]
pass: {crept: 0, renew_p999_ms: 1500, wait_max_ms: 2000, lost_leases: 0, unled_max_s: 15, rejoin_max_s: 5, catchup_max_s: 95, memory_max_mb: 3000}
timeline:
`

// The machines are used again, so that the run needs no more disks than these.
var soakServers = []string{"s2", "s3", "s4", "s5"}

// DrawSoak returns a workload of so many rounds as fit in its length, with a share of Harrowgate's size.
func DrawSoak(seed uint64, length, round time.Duration, share float64) []byte {
	d := &draft{Rand: rand.New(rand.NewPCG(seed, seed)), voters: slices.Clone(soakServers[:2])} // All but s1.
	for began := time.Duration(0); began+round <= length; began += round {
		at := func(part float64) cue { return cue{delay: began.Seconds() + part*round.Seconds()} }
		d.replaceSome(at(0.05))
		d.fault(at(0.45), pick(d, "crash", "power", "term"), pick(d, d.voters...))
		d.takeNodesAway(at(0.6))
		d.fault(at(0.85), pick(d, "pause", "cut"), "leader")
	}
	nodes := int(4000 * share)
	rack := max(1, nodes/100)
	header := fmt.Sprintf(soakHeader, seed, length, round, share, length.Seconds(), max(1, 4*share), nodes, rack-1, rack, 10*rack,
		120_000*share, 2000*share, 20_000*share, 2000*share, 1000*share, max(1, 10*share))
	return []byte(header + strings.Join(d.lines, ""))
}

// replaceSome replaces one voter or two, sometimes by way of a larger cluster. It ends with three, so that all rounds can be compared.
func (d *draft) replaceSome(at cue) {
	idle := slices.DeleteFunc(slices.Clone(soakServers), func(name string) bool { return slices.Contains(d.voters, name) })
	n := pick(d, 1, 2)
	added, removed := idle[:n], d.voters[:n]
	d.voters = slices.Concat(d.voters[n:], added)
	if d.IntN(3) == 0 {
		at = cue{d.event(at, "reconfigure, add: %s", list(added)) + ".done", 1}
		added = nil
	}
	id := d.event(at, "reconfigure, add: %s, remove: %s", list(added), list(removed))
	d.event(cue{id + ".done", 0}, "kill, target: %s, how: term", list(removed))
}

// takeNodesAway harms a rack or a tenth of the fleet, for less or more than a ttl.
func (d *draft) takeNodesAway(at cue) {
	group, lasts := pick(d, "a", "b"), d.between(3, 20)
	switch kind := pick(d, "crash", "power", "term", "cut", "pause"); kind {
	case "cut":
		d.event(at, "cut, target: [%s], from: [servers], for_s: %.2f", group, lasts)
	case "pause":
		d.event(at, "pause, target: [%s], for_s: %.2f", group, lasts)
	default:
		id := d.event(at, "kill, target: [%s], how: %s", group, kind)
		d.event(cue{id, lasts}, "start, target: [%s]", id)
	}
}
