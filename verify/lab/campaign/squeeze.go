package campaign

// A squeeze takes most of the CPU from some or all of the servers of a busy fleet. Reads and writes may be refused
// meanwhile, but no lease may be lost, and calm must return soon after the CPU does. The limits on waits are
// those of workloads/squeeze.yaml.
const (
	longestSqueeze = 15.0
	calmWithin     = 3.0
	// A node's rates are those of workloads/main-job.yaml. With a shorter ttl it has fewer leases.
	leasesPerSecondOfTTL, renewalShareOfTTL, busyWritesPerNode = 3, 0.3, 5
)

var squeezes = []stormKind{
	{"squeeze-by-name", (*stormDraft).busyByName, (*stormDraft).onlySqueeze, 0},
	{"squeeze-riding", (*stormDraft).busy, (*stormDraft).onlySqueeze, 0},
	{"squeezed-zone", (*stormDraft).busy, (*stormDraft).loseZoneWhileSqueezed, 1},
}

func (d *stormDraft) busy() {
	d.nodes = racks * int(d.spread(0.5, 1.5)*float64(nodesPerCore*d.serverCores)/racks)
	d.ttl = pick(&d.draft, 4.0, 10)
	d.shards = int(leasesPerSecondOfTTL*d.ttl) * d.nodes
	d.renewEvery, d.writes = renewalShareOfTTL*d.ttl, busyWritesPerNode*float64(d.nodes)
	d.renewal, d.wait = 2, 5
}

func (d *stormDraft) busyByName() {
	d.busy()
	d.byName = true
}

// squeeze returns the event that begins it. From calmWithin after its end, renewals must be steady for a ttl.
func (d *stormDraft) squeeze(lasts float64) (began string) {
	target := pick(&d.draft, "servers", "servers", "servers", "leader", "follower", "leader, follower", "follower, follower")
	shed := d.event(cue{d.last, 0}, "set_load, writes_per_s: %.0f, shed: true, for_s: %.2f", d.writes, lasts+calmWithin)
	began = d.event(cue{shed, 0}, "throttle, target: [%s], run_ms: %.1f, for_s: %.2f", target, 100*d.spread(0.1, 0.5), lasts)
	d.spent += healTime // For the servers to catch up.
	d.event(cue{began, lasts + calmWithin}, "set_load, handovers_per_s: 20, steady_s: %g", d.ttl)
	return began
}

func (d *stormDraft) onlySqueeze() cue {
	lasts := d.between(3, longestSqueeze)
	began := d.squeeze(lasts)
	d.spent += lasts
	d.last = began + ".done"
	d.starved = calmWithin // A handover takes a few calls, and any of them may be slow.
	return cue{began, d.between(0, lasts-2)}
}

// loseZoneWhileSqueezed has the zone's leases run out before the CPU comes back, and its nodes return after that.
func (d *stormDraft) loseZoneWhileSqueezed() cue {
	beyond := d.between(1, 4)
	d.starved = max(d.starved, beyond)
	began := d.squeeze(d.ttl + beyond)
	gone, _ := d.away(cue{began, 0}, d.oneOf("power", "crash", "cut", "pause"), rackNames(racks/3), d.ttl+beyond+d.ttl+calmWithin)
	return cue{gone, d.ttl}
}
