package campaign

import (
	"math"
	"slices"
)

// Slowness may cost time in proportion, and never progress. Limits apply to a whole run, so slow servers
// get workloads of their own: in any other, the room that they need would hide the faults beside them.
const (
	slowOneIn = 3

	// A step is a sync and a wait for the next slice. An election takes a few in a row: the candidate's
	// vote, the others' votes, and the new leader's first entry, each perhaps behind a sync that has
	// already begun. A write that meets the election then needs two of its own.
	stepsPerElection, stepsPerWrite = 6, 8
	// A reshape is five entries in a row, a snapshot and a leadership transfer.
	stepsPerReshape = 30
)

func isSlowness(fault string) bool { return fault == "slow_sync" || fault == "throttle" }

// A slowness is how slow one workload's servers get. A zero sync or period leaves that kind out.
type slowness struct{ sync, run, period float64 }

func (s slowness) frozen() float64 { return s.period - s.run }
func (s slowness) step() float64   { return s.sync + s.frozen() }

// spread draws evenly from the orders of magnitude between least and most.
func (d *draft) spread(least, most float64) float64 {
	return math.Exp(d.between(math.Log(least), math.Log(most)))
}

// slowServers draws a timeline in which servers are slow in some of the given ways, and returns its terms.
func (d *draft) slowServers(kinds []string) terms {
	if d.IntN(3) > 0 {
		kinds = []string{pick(d, kinds...)}
	}
	var s slowness
	share := 1.0
	if slices.Contains(kinds, "slow_sync") {
		s.sync = d.spread(pick(d, 0.01, 0.2), 2)
	}
	if slices.Contains(kinds, "throttle") {
		// The load shrinks with the share, or this would be a test of overload. No period is so long
		// that a refusal within 2 s could miss the probes' limit of 2.5 s.
		share = d.spread(0.1, 0.8)
		s.period = d.spread(0.02, 0.25)
		s.run = share * s.period
	}
	t := terms{
		ttl:     ttl + stepsPerWrite*s.step(),
		batch:   100,
		share:   share,
		renewal: promised + stepsPerElection*s.frozen(), // Renewals wait for no disk.
		wait:    promised + stepsPerWrite*s.step(),
		catchup: 20 + stepsPerReshape*s.step(),
	}
	t.unled = t.ttl + 5

	episodes := []func(slowness, terms){d.onlySlow}
	if d.IntN(3) > 0 {
		episodes = []func(slowness, terms){d.loseLeaderWhileSlow, d.loseLeaderWhileSlow, d.reshapeWhileSlow}
		t.renewal = promised + stepsPerElection*s.step()
	}
	for d.spent < length {
		pick(d, episodes...)(s, t)
	}
	return t
}

// slow makes some of the voters slow. What it returns ends that, and with it the episode.
func (d *draft) slow(s slowness) (began string, end func(cue)) {
	target := pick(d, d.voters, d.voters, []string{"leader"}, []string{"follower"}, slices.Repeat([]string{"follower"}, len(d.voters)-1))
	at := d.next()
	var ids []string
	if s.sync > 0 {
		ids = append(ids, d.event(at, "slow_sync, target: %s, delay_ms: %.0f", list(target), 1000*s.sync))
	}
	if s.period > 0 {
		ids = append(ids, d.event(at, "throttle, target: %s, run_ms: %.1f, period_ms: %.1f", list(target), 1000*s.run, 1000*s.period))
	}
	return ids[0], func(at cue) {
		d.spent += healTime + 2*s.step()
		for _, id := range ids {
			d.last = d.event(at, "undo, event: %s", id) + ".done"
		}
	}
}

// onlySlow lasts for longer than a lease, so that none survives unless it is renewed meanwhile.
func (d *draft) onlySlow(s slowness, t terms) {
	began, end := d.slow(s)
	d.spent += t.ttl + 1
	end(cue{began, t.ttl + 1})
}

// loseLeaderWhileSlow keeps the leader away for longer than a lease, so that the slow servers must elect
// another.
func (d *draft) loseLeaderWhileSlow(s slowness, t terms) {
	began, end := d.slow(s)
	at := cue{began, d.spread(0.1, 2+4*s.step())}
	d.spent += at.delay + t.ttl + 1 + healTime
	var lost string
	if slices.Contains(d.faults, "power") && d.IntN(2) == 0 {
		lost = d.event(at, "kill, target: [leader], how: power")
	} else {
		lost = d.event(at, "%s, target: [leader]", pick(d, "kill", "pause"))
	}
	end(cue{lost, t.ttl + 1})
	d.last = d.event(cue{lost, t.ttl + 1}, "undo, event: %s", lost) + ".done"
}

// reshapeWhileSlow replaces one voter, which may be the leader, with a server that is not slow.
func (d *draft) reshapeWhileSlow(s slowness, t terms) {
	began, end := d.slow(s)
	d.spent += 1 + reshapeTime + stepsPerReshape*s.step()
	i := d.IntN(len(d.voters))
	removed := d.voters[i]
	d.voters[i] = d.newServers(1)[0]
	id := d.event(cue{began, 1}, "reconfigure, add: [%s], remove: [%s]", d.voters[i], removed)
	end(cue{id + ".done", 0})
	d.event(cue{id + ".done", 0}, "kill, target: [%s]", removed)
}
