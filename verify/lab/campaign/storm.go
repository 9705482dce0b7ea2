package campaign

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
)

// A storm leaves a great many shards vacant at once. The fleet is one that its servers carry in calm, so it must
// lose no healthy lease, and be led again in a time that is linear in its shards.
const (
	stormLength = 25.0
	racks       = 6
	// A server's core carries a quarter of the brief's nodes and load, and must grant so many shards a second.
	nodesPerCore, writesPerNode, grantsPerCore = 1000, 2.5, 15_000
	// The fleet and the judge need as many cores as the three servers.
	coresPerServerCore = 6
	// What it takes nodes to start, connect and stand.
	startTime = 2.0
)

const stormHeader = `# Drawn by tenure-lab campaign --storms. Replay it with tenure-lab run %s.
name: storm-%[2]d-%[3]s
seed: %[2]d
duration_s: %.1[4]f
servers: 3
server_cores: %d
nodes: %d
groups: {%s}
shards: %d
replicas: 3
placement_skew: 0.2
lease_ttl_s: %g
renew_interval_s: %g
heartbeat_interval_s: %g
renew_batch: %d
renew_align: %s
state_mb: %d
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: %.0f
reads_per_s: %.0f
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
pass: {renew_p999_ms: %.0f, wait_max_ms: %.0f, lost_leases: 0, unled_max_s: %.1f, rejoin_max_s: 5, catchup_max_s: 30, memory_max_mb: 3000}
timeline:
`

// A Storm is a workload, and the flags with which it is to be run.
type Storm struct {
	Text  []byte
	Flags []string
}

type stormDraft struct {
	draft
	serverCores, nodes, shards int
	ttl, renewEvery, writes    float64
	// Each lease is renewed by a call of its own, and not by its node's heartbeats.
	byName bool
	// The limits on the 99.9th percentile of renewals, and on any wait.
	renewal, wait float64
	// How long granting every shard may take, and for how long the servers may be too short of CPU to begin.
	refill, starved float64
}

// A gust is one episode of a storm. It returns the event, and the delay after it, at which the leader would be
// missed most, which is when shards begin to be granted.
type gust func(*stormDraft) (granting cue)

type stormKind struct {
	name  string
	fleet func(*stormDraft)
	gust  gust
	// How many ttls a shard may wait. Where nodes go on failing, it may be granted to one that fails before it hears.
	ttls float64
}

var storms = []stormKind{
	{"zone", (*stormDraft).manyShards, (*stormDraft).loseZone, 1},
	{"fleet", (*stormDraft).manyShards, (*stormDraft).loseFleet, 1},
	{"flapping", (*stormDraft).manyShards, (*stormDraft).flap, 2},
	{"crash-loop", (*stormDraft).manyShards, (*stormDraft).crashLoop, 2},
	{"rolling-reboot", (*stormDraft).manyShards, (*stormDraft).rollingReboot, 2},
}

// DrawStorm returns the storm for a seed, sized for a run on so many cores. Successive seeds take the kinds in turn,
// and those include squeezes if servers may be throttled.
func DrawStorm(seed uint64, faults []string, cores int) Storm {
	d := &stormDraft{draft: draft{Rand: rand.New(rand.NewPCG(seed, seed)), faults: faults}}
	kinds := storms
	if slices.Contains(faults, "throttle") {
		kinds = slices.Concat(storms, squeezes)
	}
	kind := kinds[seed%uint64(len(kinds))]
	d.serverCores = min(pick(&d.draft, 1, 2, 4), max(1, cores/coresPerServerCore))
	kind.fleet(d)
	d.refill = float64(d.shards) / float64(grantsPerCore*d.serverCores)

	var election float64
	if d.IntN(3) > 0 {
		election = d.ttl // A new leader starts the count again for a node that was not yet suspected.
	}
	d.spent = 1
	d.last = d.event(cue{delay: d.spent}, "set_load, handovers_per_s: 20")
	for d.spent < stormLength {
		granting := kind.gust(d)
		if election > 0 {
			d.loseLeader(granting)
		}
		calm := d.ttl + election + startTime + d.refill + healTime
		d.spent += calm
		d.last = d.event(cue{d.last, calm}, "set_load, handovers_per_s: 20")
	}
	return d.storm(seed, kind.name, kind.ttls*d.ttl+election+startTime+d.refill+d.starved)
}

// manyShards draws a fleet that is light in calm, and has much to win back.
func (d *stormDraft) manyShards() {
	d.nodes = racks * int(d.spread(0.25, 1)*float64(nodesPerCore*d.serverCores)/racks)
	d.shards = int(d.spread(10, 200) * float64(d.nodes))
	d.ttl = pick(&d.draft, pb.MinTTL.Seconds(), 2, 2, 4, 10)
	d.renewEvery, d.writes = d.ttl/4, writesPerNode*float64(d.nodes)
	d.renewal, d.wait = 0.5, promised
}

func (d *stormDraft) storm(seed uint64, kind string, unled float64) Storm {
	var groups []string
	for i, name := range rackNames(racks) {
		groups = append(groups, fmt.Sprintf("%s: [%d, %d]", name, i*d.nodes/racks, (i+1)*d.nodes/racks-1))
	}
	flags, batch, align := []string{"--style", "riding", "--sample", "10"}, 1024, "node"
	if d.byName {
		flags, batch, align = []string{"--sample", "10"}, 1, "lease"
	}
	text := fmt.Sprintf(stormHeader, strings.Join(flags, " "), seed, kind, d.spent+healTime, d.serverCores, d.nodes, strings.Join(groups, ", "),
		d.shards, d.ttl, d.renewEvery, min(0.5, d.ttl/4), batch, align, 1+d.shards*300/1_000_000, d.writes, d.writes/10, 1000*d.renewal, 1000*d.wait, unled)
	return Storm{[]byte(text + strings.Join(d.lines, "")), flags}
}

func rackNames(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint("rack", i+1))
	}
	return names
}

// oneOf draws one of the faults that the campaign may use. A crash is always allowed.
func (d *stormDraft) oneOf(kinds ...string) string {
	kinds = slices.DeleteFunc(kinds, func(kind string) bool { return !slices.Contains(d.faults, kind) })
	if len(kinds) == 0 {
		return "crash"
	}
	return pick(&d.draft, kinds...)
}

// away takes racks away for a time, and returns the events that begin and end that.
func (d *stormDraft) away(at cue, kind string, racks []string, lasts float64) (gone, back string) {
	d.spent += at.delay + lasts
	switch kind {
	case "cut":
		gone = d.event(at, "cut, target: %s, from: [servers], for_s: %.2f", list(racks), lasts)
		d.last = gone + ".done"
	case "pause":
		gone = d.event(at, "pause, target: %s, for_s: %.2f", list(racks), lasts)
		d.last = gone + ".done"
	default:
		d.spent++ // For the processes to end, and to start.
		gone = d.event(at, "kill, target: %s, how: %s", list(racks), kind)
		d.last = d.event(cue{gone + ".done", lasts}, "start, target: [%s]", gone) + ".done"
	}
	return gone, d.last
}

func (d *stormDraft) loseZone() cue {
	gone, _ := d.away(cue{d.last, 0}, d.oneOf("power", "crash", "cut", "pause"), rackNames(racks/3), d.between(1.2, 2)*d.ttl+1)
	return cue{gone, d.ttl}
}

func (d *stormDraft) loseFleet() cue {
	_, back := d.away(cue{d.last, 0}, d.oneOf("power", "crash", "cut"), rackNames(racks), d.between(1.2, 1.5)*d.ttl)
	return cue{back, 0}
}

// flap takes a zone away again and again, for about as long as its leases last.
func (d *stormDraft) flap() (granting cue) {
	kind := d.oneOf("cut", "pause")
	for range 4 {
		gone, _ := d.away(cue{d.last, d.between(0.2, 1.5)}, kind, rackNames(racks/3), d.between(0.6, 1.3)*d.ttl)
		granting = cue{gone, d.ttl}
	}
	return granting
}

// crashLoop kills a zone again and again, soon after it has started.
func (d *stormDraft) crashLoop() (granting cue) {
	for i := range 5 {
		gone, _ := d.away(cue{d.last, d.between(0.3, 2)}, "crash", rackNames(racks/3), d.between(0.1, 0.5))
		if i == 0 {
			granting = cue{gone, d.ttl}
		}
	}
	return granting
}

// rollingReboot restarts each rack in turn, without waiting for the last one's shards.
func (d *stormDraft) rollingReboot() (granting cue) {
	kind := d.oneOf("term", "crash", "power")
	for i, rack := range rackNames(racks) {
		gone, _ := d.away(cue{d.last, d.between(0.2, 1)}, kind, []string{rack}, d.between(0.5, 2))
		if i == racks/2 {
			granting = cue{gone, 0}
		}
	}
	return granting
}

// loseLeader does so while shards are being granted.
func (d *stormDraft) loseLeader(granting cue) {
	granting.delay += d.between(0, 0.2+d.refill/4)
	lost := d.event(granting, "kill, target: [leader], how: %s", d.oneOf("power", "crash"))
	d.event(cue{lost, 1}, "start, target: [%s]", lost)
}
