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

const stormHeader = `# Drawn by tenure-lab campaign --storms. Replay it with tenure-lab run --style riding --sample 10.
name: storm-%[1]d-%[2]s
seed: %[1]d
duration_s: %.1[3]f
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
renew_batch: 1024
renew_align: node
state_mb: %d
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: %.0f
reads_per_s: %.0f
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
pass: {renew_p999_ms: 500, wait_max_ms: 2000, lost_leases: 0, unled_max_s: %.1f, rejoin_max_s: 5, catchup_max_s: 30, memory_max_mb: 3000}
timeline:
`

// StormFlags are those with which a storm is to be run.
var StormFlags = []string{"--style", "riding", "--sample", "10"}

type stormDraft struct {
	draft
	ttl float64
	// How long granting every shard may take.
	refill float64
}

// A gust is one episode of a storm. It returns the event, and the delay after it, at which shards begin to be
// granted.
type gust func(*stormDraft) (granting cue)

var storms = []struct {
	name string
	gust gust
	// How many ttls a shard may wait. Where nodes go on failing, it may be granted to one that fails before it hears.
	ttls float64
}{
	{"zone", (*stormDraft).loseZone, 1},
	{"fleet", (*stormDraft).loseFleet, 1},
	{"flapping", (*stormDraft).flap, 2},
	{"crash-loop", (*stormDraft).crashLoop, 2},
	{"rolling-reboot", (*stormDraft).rollingReboot, 2},
}

// DrawStorm returns the storm for a seed, sized for a run on so many cores. Successive seeds take the kinds in turn.
func DrawStorm(seed uint64, faults []string, cores int) []byte {
	d := &stormDraft{draft: draft{Rand: rand.New(rand.NewPCG(seed, seed)), faults: faults}}
	storm := storms[seed%uint64(len(storms))]
	serverCores := min(pick(&d.draft, 1, 2, 4), max(1, cores/coresPerServerCore))
	nodes := racks * int(d.spread(0.25, 1)*float64(nodesPerCore*serverCores)/racks)
	shards := int(d.spread(10, 200) * float64(nodes))
	d.ttl = pick(&d.draft, pb.MinTTL.Seconds(), 2, 2, 4, 10)
	d.refill = float64(shards) / float64(grantsPerCore*serverCores)

	var election float64
	if d.IntN(3) > 0 {
		election = d.ttl // A new leader starts the count again for a node that was not yet suspected.
	}
	d.spent = 1
	d.last = d.event(cue{delay: d.spent}, "set_load, handovers_per_s: 20")
	for d.spent < stormLength {
		granting := storm.gust(d)
		if election > 0 {
			d.loseLeader(granting)
		}
		calm := d.ttl + election + startTime + d.refill + healTime
		d.spent += calm
		d.last = d.event(cue{d.last, calm}, "set_load, handovers_per_s: 20")
	}

	var groups []string
	for i, name := range rackNames(racks) {
		groups = append(groups, fmt.Sprintf("%s: [%d, %d]", name, i*nodes/racks, (i+1)*nodes/racks-1))
	}
	beat := min(0.5, d.ttl/4)
	writes := writesPerNode * float64(nodes)
	text := fmt.Sprintf(stormHeader, seed, storm.name, d.spent+healTime, serverCores, nodes, strings.Join(groups, ", "), shards,
		d.ttl, d.ttl/4, beat, 1+shards*300/1_000_000, writes, writes/10, storm.ttls*d.ttl+election+startTime+d.refill)
	return []byte(text + strings.Join(d.lines, ""))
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
