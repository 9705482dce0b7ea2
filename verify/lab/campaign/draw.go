// Package campaign draws random workloads, and totals what they covered.
//
// A timeline is a chain of episodes, each of which waits until the one before has healed. An episode
// harms no more than the promises allow, or else excuses its waits, so every workload that is drawn
// must pass: a failure is a finding.
package campaign

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	ttl = 4.0 // Seconds, as are all times here. Short, so that leases do expire.
	// promised is the longest that a request may wait on servers that are not slow.
	promised = 2.0
	// Episodes are drawn until they may take this long.
	length = 60.0
	// What an episode may take besides its own faults. The limit on catching up is laxer, so that one
	// slow episode can use the time that the others left.
	healTime, reshapeTime, repairTime = 2.0, 6.0, 6.0
	// The lab holds each phase for 0.2 s, so these delays after `.joint` meet the phases that follow it.
	// The last comes a step later if the leader has to hand over.
	handingOver, leaving, leavingLater = 0.3, 0.5, 0.7
)

const header = `# Drawn by tenure-lab campaign. Replay it with tenure-lab run.
name: campaign-%[1]d
seed: %[1]d
duration_s: %.1f
servers: %d
server_cores: 1
nodes: 90
groups: {a: [0, 14], b: [15, 29]}
replicas: 3
placement_skew: 0.3
lease_ttl_s: %.3g
renew_interval_s: 1
heartbeat_interval_s: 0.5
renew_batch: %d
renew_align: %s
shards: %.0f
state_mb: 20
value_bytes: [[200, 90], [2000, 10]]
writes_per_s: %.0f
reads_per_s: %.0f
handovers_per_s: %.0f
stale_per_s: 10
key_skew: 0.99
discovery_lag_s: %d
pass: {renew_p999_ms: %.0f, wait_max_ms: %.0f, lost_leases: 0, unled_max_s: %.3g, rejoin_max_s: 5, catchup_max_s: %.3g, memory_max_mb: 1000}
timeline:
`

// ServerFaults are what can befall one server. An empty or restored disk follows a crash.
var ServerFaults = []string{"crash", "power", "term", "empty", "copy", "pause", "cut", "lose_packets", "slow_net", "stall_disk", "slow_sync", "throttle"}

type draft struct {
	*rand.Rand
	faults []string
	lines  []string
	// The next episode waits for this, or starts the timeline if it is empty.
	last   string
	spent  float64
	voters []string
	named  int // Servers so far.
}

// Draw returns the workload for a seed. It has only the given faults, from among ServerFaults.
func Draw(seed uint64, faults []string) []byte {
	d := &draft{Rand: rand.New(rand.NewPCG(seed, seed))}
	var slowKinds []string
	for _, kind := range faults {
		if isSlowness(kind) {
			slowKinds = append(slowKinds, kind)
		} else {
			d.faults = append(d.faults, kind)
		}
	}
	d.voters = d.newServers(pick(d, 3, 3, 5))
	first := len(d.voters)
	if len(d.faults) == 0 || len(slowKinds) > 0 && seed%slowOneIn == 0 {
		return d.text(seed, first, d.slowServers(slowKinds))
	}
	for d.spent < length {
		pick(d, d.reshape, d.reshape, d.reshape, d.reshape, d.cancelled, d.harmServer, d.harmServer, d.harmNodes, d.outage, d.surge)()
	}
	return d.text(seed, first, terms{ttl: ttl, batch: pick(d, 1, 100), share: 1, renewal: promised, wait: promised, unled: ttl + 5, catchup: 20})
}

// terms are what differs between workloads, apart from the timeline.
type terms struct {
	ttl   float64
	batch int
	share float64 // Of the full load.
	// These are the limits.
	renewal, wait, unled, catchup float64
}

func (d *draft) text(seed uint64, voters int, t terms) []byte {
	text := fmt.Sprintf(header, seed, d.spent+healTime, voters, t.ttl, t.batch, pick(d, "lease", "node", "fleet"),
		1800*t.share, 500*t.share, 300*t.share, 20*t.share, pick(d, 0, 2), 1000*t.renewal, 1000*t.wait, t.unled, t.catchup)
	return []byte(text + strings.Join(d.lines, ""))
}

func pick[T any](d *draft, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *draft) between(least, most float64) float64 { return least + d.Float64()*(most-least) }

func (d *draft) newServers(n int) (names []string) {
	for range n {
		d.named++
		names = append(names, fmt.Sprint("s", d.named))
	}
	return names
}

func list(names []string) string { return "[" + strings.Join(names, ", ") + "]" }

// A cue is an event's trigger.
type cue struct {
	after string
	delay float64
}

// next is the cue for an episode's first event.
func (d *draft) next() cue {
	pause := d.between(0.1, 1)
	d.spent += pause
	return cue{d.last, pause}
}

// event adds one, and returns its id.
func (d *draft) event(at cue, format string, args ...any) string {
	id, trigger := fmt.Sprint("e", len(d.lines)+1), fmt.Sprintf("at_s: %.2f", at.delay)
	if at.after != "" {
		trigger = fmt.Sprintf("after: %s, delay_s: %.2f", at.after, at.delay)
	}
	d.lines = append(d.lines, fmt.Sprintf("  - {id: %s, %s, do: %s}\n", id, trigger, fmt.Sprintf(format, args...)))
	return id
}

// A harm is a fault on one server. The event with the id began lasts so long, and healed is its end.
type harm struct {
	began, healed string
	lasts         float64
}

// fault harms one server.
func (d *draft) fault(at cue, kind, target string) harm {
	h := harm{lasts: d.between(0.3, ttl+1)}
	d.spent += h.lasts + healTime
	switch kind {
	case "pause", "stall_disk":
		h.began = d.event(at, "%s, target: [%s], for_s: %.2f", kind, target, h.lasts)
	case "slow_net":
		h.began = d.event(at, "slow_net, target: [%s], mbit_s: %d, delay_ms: %d, for_s: %.2f", target, pick(d, 10, 100), pick(d, 0, 20, 100), h.lasts)
	case "cut":
		h.began = d.event(at, "cut, target: [%s], from: [%s], one_way: %t, for_s: %.2f", target, pick(d, "rest", "servers", "nodes", "follower"), pick(d, false, false, true), h.lasts)
	case "lose_packets": // A bad cable, or a switch that takes only small packets.
		percent, over := pick(d, 1, 5, 30), 0
		if d.IntN(3) == 0 {
			percent, over = 100, pick(d, 600, 1500)
		}
		h.began = d.event(at, "lose_packets, target: [%s], from: [servers], percent: %d, over_bytes: %d, for_s: %.2f", target, percent, over, h.lasts)
	case "empty", "copy":
		d.spent += repairTime
		h.began = d.event(at, "kill, target: [%s]", target)
		h.healed = d.event(cue{h.began, h.lasts}, "start, target: [%s], disk: %s", h.began, kind) + ".done"
	default:
		h.began = d.event(at, "kill, target: [%s], how: %s", target, kind)
		h.healed = d.event(cue{h.began, h.lasts}, "start, target: [%s]", h.began) + ".done"
	}
	if h.healed == "" {
		h.healed = h.began + ".done"
	}
	return h
}

// victim draws a fault and its target. It first copies the disk, if the fault will restore one.
func (d *draft) victim(others ...string) (kind, target string) {
	if kind = pick(d, d.faults...); kind != "copy" {
		return kind, pick(d, append([]string{"leader", "leader", "follower"}, others...)...)
	}
	target = pick(d, d.voters...)
	d.last = d.event(d.next(), "copy_disk, target: [%s]", target) + ".done"
	return kind, target
}

func (d *draft) harmServer() {
	kind, target := d.victim()
	d.last = d.fault(d.next(), kind, target).healed
}

// harmNodes harms a group for less or more than a ttl, sometimes while a server is harmed too.
func (d *draft) harmNodes() {
	at, group, lasts := d.next(), pick(d, "a", "b", "a, b"), d.between(0.5, 1.5*ttl)
	var id string
	switch kind := pick(d, d.faults...); kind {
	case "crash", "power", "term":
		id = d.event(at, "kill, target: [%s], how: %s", group, kind)
		id = d.event(cue{id, lasts}, "start, target: [%s]", id)
	case "cut":
		id = d.event(at, "cut, target: [%s], from: [servers], one_way: %t, for_s: %.2f", group, pick(d, false, true), lasts)
	default:
		id = d.event(at, "pause, target: [%s], for_s: %.2f", group, lasts)
	}
	if d.IntN(2) == 0 {
		d.harmServer() // It has the same cue as the nodes' fault.
		return
	}
	d.spent += lasts
	d.last = id + ".done"
}

// outage takes every voter away at once. Leases lapse, and must resume or pass on safely.
func (d *draft) outage() {
	lasts := d.between(0.5, 2*ttl)
	excuse := max(lasts+healTime, ttl)
	d.spent += excuse + healTime
	var id string
	if kind := pick(d, d.faults...); kind == "crash" || kind == "power" {
		id = d.event(d.next(), "kill, target: %s, how: %s, excuse_s: %.2f", list(d.voters), kind, excuse)
		id = d.event(cue{id, lasts}, "start, target: [%s]", id)
	} else {
		id = d.event(d.next(), "pause, target: %s, for_s: %.2f, excuse_s: %.2f", list(d.voters), lasts, excuse)
	}
	d.last = id + ".done"
}

func (d *draft) surge() {
	d.event(d.next(), "set_load, writes_per_s: %d, handovers_per_s: %d, key_skew: %g, for_s: 5", pick(d, 0, 2000), pick(d, 0, 200), pick(d, 0, 1.5))
}

// reshape moves to a random set of voters, and aims a fault, and perhaps a second request, at a phase.
func (d *draft) reshape() {
	size := pick(d, 3, 3, 4, 5, 5, 6, 7)
	d.Shuffle(len(d.voters), func(i, j int) { d.voters[i], d.voters[j] = d.voters[j], d.voters[i] })
	stay := d.IntN(min(size, len(d.voters)) + 1)
	if stay == size && stay == len(d.voters) {
		stay--
	}
	added, removed := d.newServers(size-stay), slices.Clone(d.voters[stay:])
	kind, target := d.victim(added[:min(1, len(added))]...)
	d.spent += reshapeTime
	id := d.event(d.next(), "reconfigure, add: %s, remove: %s", list(added), list(removed))

	phases := []cue{{id + ".joint", 0}, {id + ".joint", handingOver}, {id + ".joint", leaving}, {id + ".joint", leavingLater}, {id + ".joint", leavingLater}}
	if len(added) > 0 {
		phases = append(phases, cue{id + ".catchup", 0}, cue{id + ".catchup", 0.5})
		if d.IntN(3) == 0 {
			d.event(cue{id + ".catchup", 0}, "reconfigure, add: %s, expect: refused", list(d.newServers(1)))
		}
	}
	h := d.fault(pick(d, phases...), kind, target)
	// An undo of a fault that is over does nothing but wait for it to heal.
	d.last = d.event(cue{id + ".done", h.lasts + 2*leaving}, "undo, event: %s", h.began) + ".done"
	if len(removed) > 0 {
		// The old servers may be switched off the instant that the change is done.
		d.event(cue{pick(d, id+".done", d.last), 0}, "kill, target: %s", list(removed))
	}
	d.voters = append(d.voters[:stay], added...)
}

// cancelled begins a change whose newcomer cannot catch up, and takes it back.
func (d *draft) cancelled() {
	if len(d.voters) == 7 {
		return
	}
	added, lasts := list(d.newServers(1)), d.between(0.2, 2)
	d.spent += lasts + 2*healTime
	id := d.event(d.next(), "reconfigure, add: %s, expect: cancelled", added)
	d.event(cue{id + ".catchup", 0}, "pause, target: %s", added)
	d.event(cue{id + ".catchup", lasts}, "undo, event: %s", id)
	d.last = d.event(cue{id + ".done", 0}, "kill, target: %s", added) + ".done"
}
