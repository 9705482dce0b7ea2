package placement

import (
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// Planned work loses nothing. The position at which a holder gives a shard up by plan is a floor: no replica below it is chosen,
// however long that takes and whoever leads, unless an operator accepts the loss or a max_lag has accepted it in advance.

// floor returns zero if there is none. The log may have yet to hear of the last report.
func (c *Chooser) floor(now mono.Instant, v *vacancy) uint64 {
	logged, r := c.office.Succession(v.shard), c.reports[v.shard]
	switch {
	case r.position == 0, r.token != v.ended, !r.stopped && !c.planned(now, v):
		return logged.GetFloor()
	case logged.GetFloorToken() == uint64(r.token):
		return max(logged.Floor, r.position)
	}
	return r.position
}

// requiredPosition is the floor, where that binds. A max_lag takes its place once the last holder has gone.
func (c *Chooser) requiredPosition(now mono.Instant, v *vacancy) uint64 {
	floor := c.floor(now, v)
	if s := c.office.Shard(v.shard); floor > 0 && c.office.Bounded(s) && !c.hasSay(now, s, s.Candidate(s.LastHolder)) {
		return 0
	}
	return floor
}

// logFloor takes a vacancy whose last holder may have said more than the log has.
func (c *Chooser) logFloor(now mono.Instant, v *vacancy) {
	logged := c.office.Succession(v.shard)
	last, given := c.lastPosition(v)
	if floor := c.floor(now, v); floor != logged.GetFloor() || given && last > 0 && !logged.GetStopped() {
		c.learn(v.shard, &wire.Learned_Shard{Token: uint64(v.ended), Floor: floor, Final: given && last > 0})
	}
}

// ownFloor is the floor if nobody can have led since its holder, and otherwise zero.
func (c *Chooser) ownFloor(v *vacancy) uint64 {
	if logged := c.office.Succession(v.shard); !logged.GetOutlived() {
		return logged.GetFloor()
	}
	return 0
}

// learn gathers what is to be logged, until logLearned.
func (c *Chooser) learn(id lease.ShardID, news *wire.Learned_Shard) {
	news.Name = c.office.Shard(id).Name
	c.learned.Shards = append(c.learned.Shards, news)
}

func (c *Chooser) logLearned() {
	if len(c.learned.Shards)+len(c.learned.Positioned) > 0 {
		c.office.Learn(c.learned)
		c.learned = &wire.Learned{}
	}
}
