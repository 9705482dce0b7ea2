package candidacy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tenure/internal/core/mono"
)

// A shard that was handed over stays unled until a standby has the last holder's last writes. The canvass names that position, so a
// replica that is short of it says so, and is read again here until it has got there. That costs the leader nothing.

// A replica is read again each time that offerGather has passed, for this long. The leader has canvassed it afresh by then.
const chaseFor = 400 * time.Millisecond

// A goal is the position at which a shard's last holder stopped. The zero one is none.
type goal struct{ epoch, position uint64 }

// shortOf reports whether a replica has yet to reach a goal. It is only a hint, since the leader judges each bid.
func (r Reading) shortOf(g goal) bool {
	if r.HasEpoch && g.epoch > 0 && r.Epoch != g.epoch {
		return r.Epoch < g.epoch
	}
	return r.Position < g.position
}

// chase has a replica read again if it is short of the goal that the canvass named, and reports whether it has.
func (c *Candidate) chase(shard string, asked canvass, r Reading) (again bool) {
	if r.Failed || r.None || !r.shortOf(asked.goal) || !c.Fit(shard) || asked.chased >= chaseFor {
		return false
	}
	asked.chased += offerGather
	c.chases[shard] = asked
	return true
}

// takeChased takes a reading that no notice has asked for. One with a later epoch shows that the shard has its next holder.
func (c *Candidate) takeChased(shard string, asked canvass, r Reading) {
	superseded := r.HasEpoch && asked.goal.epoch > 0 && r.Epoch > asked.goal.epoch
	if !c.chase(shard, asked, r) && !r.Failed && !r.shortOf(asked.goal) && !superseded {
		c.bid(shard, asked, r)
	}
}

// ReadAgain has all the replicas that are catching up read together, so that their bids can share a call.
func (c *Candidate) ReadAgain(now mono.Instant) {
	if len(c.chases) == 0 || c.retired {
		c.chaseAt = 0
		return
	}
	c.chaseAt = cmp.Or(c.chaseAt, now.Add(offerGather))
	if !c.alarm.Due(now, c.chaseAt) {
		return
	}
	for _, shard := range slices.Sorted(maps.Keys(c.chases)) {
		if _, finding := c.canvassed[shard]; !finding {
			c.canvassed[shard] = c.chases[shard]
			*c.wanted = append(*c.wanted, shard)
		}
	}
	clear(c.chases)
	c.chaseAt = 0
}
