package placement

import (
	"slices"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// Silence is no evidence of being behind, and a wait is better than a loss. This file says when the best offer is not invited yet.

// An obstacle is why a vacancy's last canvass ended with no invitation.
type obstacle uint8

const (
	noObstacle obstacle = iota
	noOffers
	lagging    // Every offer is beyond the max_lag.
	outrun     // The node for which a pause keeps the shard is behind another.
	emptied    // That node has come back with nothing, and no other has said what it has.
	silent     // A live candidate does not answer.
	declining  // One has only just begun to decline.
	owed       // Every offer is below the floor.
	disputed   // The furthest may be of a history that was given up.
	unmeasured // The last holder had long given no position for the max_lag.
	restarting // One has a new process, which has yet to stand.
	returning  // See returning.go.
	catchingUp // The shard was given up by plan, and those that should have it are behind.
	pausing    // The best has just failed again.
)

// obstacleTo takes a canvass in which nobody is left to answer. It also returns the node that is waited for, if there is one.
func (c *Chooser) obstacleTo(now mono.Instant, v *vacancy, offers []offer, best *offer) (obstacle, lease.NodeID) {
	t := c.trouble(v.shard)
	if b := c.disputedBid(now, v, offers, best); b != nil {
		return disputed, b.node
	}
	switch {
	case !slices.ContainsFunc(offers, func(o offer) bool { return !o.excluded }):
		return noOffers, 0
	case best == nil && !slices.ContainsFunc(offers, func(o offer) bool { return o.short && !o.excluded }):
		return lagging, 0
	case best == nil:
		return v.awaitedForFloor(offers)
	case c.unmeasured(v):
		return unmeasured, 0
	}
	if ahead := v.aheadOf(best.position, t); ahead != 0 {
		return outrun, ahead
	}
	if v.bid(best.node).positioned {
		if why, node := c.mayBeFurther(now, v, offers, best); why != noObstacle {
			return why, node
		}
	}
	if behind := c.catchingUp(now, v, offers, best); behind != 0 {
		return catchingUp, behind
	}
	if now < t.by(best.node).pausedUntil() {
		return pausing, best.node
	}
	return noObstacle, 0
}

// disputedBid returns the furthest offer that would be chosen but for a doubt, or nil.
func (c *Chooser) disputedBid(now mono.Instant, v *vacancy, offers []offer, best *offer) (furthest *bid) {
	for i := range v.bids {
		switch b := &v.bids[i]; {
		case !b.disputed, furthest != nil && b.position <= furthest.position:
		case best == nil:
			if len(offers) == 0 || !b.abandoned && b.position >= c.requiredPosition(now, v) && c.office.Bound(v.shard).Allows(b.position) {
				furthest = b
			}
		case b.outruns(best.position, c.trouble(v.shard)):
			furthest = b
		}
	}
	return furthest
}

// awaitedForFloor takes offers that are all too far behind. It returns a candidate that has yet to answer, or else the nearest.
func (v *vacancy) awaitedForFloor(offers []offer) (obstacle, lease.NodeID) {
	if i := slices.IndexFunc(v.bids, func(b bid) bool { return b.stage == unheard }); i >= 0 {
		return silent, v.bids[i].node
	}
	var nearest *offer
	for i := range offers {
		if o := &offers[i]; !o.excluded && (nearest == nil || o.beats(nearest)) {
			nearest = o
		}
	}
	return owed, nearest.node
}

// mayBeFurther looks for a replica that has made no offer, and may have writes that the best lacks.
func (c *Chooser) mayBeFurther(now mono.Instant, v *vacancy, offers []offer, best *offer) (obstacle, lease.NodeID) {
	s, t := c.office.Shard(v.shard), c.trouble(v.shard)
	if i := slices.IndexFunc(v.bids, func(b bid) bool { return b.stage == passedOver && b.mayBeat(best) }); i >= 0 {
		return silent, v.bids[i].node
	}
	if c.allReadmitted(now, offers) {
		return returning, 0
	}
	if end, known := c.endOfWrites(now, v); known && best.position >= end {
		return noObstacle, 0
	}
	for i := range v.bids {
		switch b, run := &v.bids[i], v.decliners[v.bids[i].node]; {
		case b.stage == unheard && !t.excuses(now, s, b.node):
			return silent, b.node
		case b.stage == declined && !t.excuses(run.latest, s, b.node) && b.mayBeat(best) && run.latest.Sub(run.first) < timing.ReplicaWait:
			return declining, b.node
		}
	}
	for _, some := range [...][]lease.Candidate{s.Candidates, s.Kept()} {
		for _, candidate := range some {
			if c.aboutToStand(now, s, candidate) && !t.excuses(now, s, candidate.Node) {
				return restarting, candidate.Node
			}
		}
	}
	if c.office.PinnedTo(s) == best.node && best.position == 0 && !s.Continuous && len(offers) == 1 && len(s.Candidates)+len(s.Kept()) > 1 {
		return emptied, best.node
	}
	// A holder that has just stopped without giving a position may only be restarting.
	stopped := slices.ContainsFunc(s.Kept(), func(kept lease.Candidate) bool { return kept.Node == s.LastHolder })
	if stopped && s.Ending == lease.HandedOver && c.floor(now, v) == 0 && now.Sub(s.VacatedAt()) < timing.ReplicaWait {
		return returning, 0
	}
	if c.awaitsReturn(now, s, offers) {
		return returning, 0
	}
	return noObstacle, 0
}

// endOfWrites returns how far the last holder had got when it stopped, if that is known. Only the very process that led can say,
// and not if it has failed, since its replica may have lost writes.
func (c *Chooser) endOfWrites(now mono.Instant, v *vacancy) (position uint64, known bool) {
	if last, given := c.lastPosition(v); given {
		return last, true
	}
	s := c.office.Shard(v.shard)
	failed := s.Ending == lease.NeverLed || s.Ending == lease.ReplicaDown || s.Ending == lease.Released && !c.planned(now, v)
	if b := v.bid(s.LastHolder); b != nil && b.stage == offered && s.Continuous && !failed && c.speaksForTheShard(v, b.node) {
		return c.reports[v.shard].atLeast(v.ended, b.position), true
	}
	return 0, false
}

// planned reports whether the shard was given up though nothing had failed.
func (c *Chooser) planned(now mono.Instant, v *vacancy) bool {
	s := c.office.Shard(v.shard)
	return s.Ending == lease.HandedOver || s.Ending == lease.Released && c.askedFor(now, v.shard, s.LastHolder, v.ended)
}

// sidelined reports whether a node is asked only to compare. Its position may be abandoned, so it must not become the known one.
func (c *Chooser) sidelined(v *vacancy, n lease.NodeID) bool {
	s := c.office.Shard(v.shard)
	return (c.office.Node(n).Drained || c.doubt(v.shard, n) != nil || s.Successor != 0 && n != s.Successor) && !c.speaksForTheShard(v, n)
}

// mayBeat reports whether a bid that is no offer now might be a better one than the best. An equal of one that has failed has one more chance.
func (b *bid) mayBeat(best *offer) bool {
	return best == nil || !b.bidden || b.position > best.position || b.stage == passedOver && b.position == best.position && best.failures > 0 && !b.missedOnce
}

// aboutToStand reports whether a candidacy is that of an earlier process of a node which has just restarted.
func (c *Chooser) aboutToStand(now mono.Instant, s *lease.Shard, candidate lease.Candidate) bool {
	if r := c.office.Glance(now, candidate.Node).Restart; candidate.Unfit || r.Company == 0 || now.Sub(r.At) >= maxReturnWait {
		return false
	}
	n := c.office.Node(candidate.Node)
	stopping := n.LastStand != 0 && len(n.Stands) == 0
	return c.office.Live(now, n) && (n.Unconfirmed || s.Candidate(n.ID) == nil && !stopping)
}

// catchingUp returns a replica that planned work is meant for and that is behind, or zero. Its last writes may be on their way.
func (c *Chooser) catchingUp(now mono.Instant, v *vacancy, offers []offer, best *offer) lease.NodeID {
	s := c.office.Shard(v.shard)
	if !c.planned(now, v) || now.Sub(s.VacatedAt()) >= timing.ReplicaWait {
		return 0
	}
	if target := v.bid(s.Successor); target != nil && target.node != best.node && !c.office.Node(target.node).Drained {
		if target.stage == offered && target.positioned || target.stage == unheard {
			return target.node
		}
	}
	if i := slices.IndexFunc(offers, func(o offer) bool { return o.standing == sound && !o.excluded && v.bid(o.node).positioned }); i >= 0 && best.standing == drained {
		return offers[i].node
	}
	if c.lacksWrites(now, v, offers, best) {
		return best.node
	}
	return 0
}

// lacksWrites reports whether the best is below the floor, as a max_lag may allow, and the last holder makes no offer.
func (c *Chooser) lacksWrites(now mono.Instant, v *vacancy, offers []offer, best *offer) bool {
	return best.position < c.floor(now, v) && v.bid(best.node).positioned && !offeredBy(offers, c.office.Shard(v.shard).LastHolder)
}

// askAgain repeats each question that has had no answer, and reports whether there was one. The others' answers stand, or two that
// are slow might never both have answered. They are only brought up to date, since the wait may be long.
func (c *Chooser) askAgain(now mono.Instant, v *vacancy, best *offer) (again bool) {
	for i := range v.bids {
		switch b := &v.bids[i]; {
		case b.stage == unheard:
			c.enter(now, v, b, asked)
			again = true
		case b.stage == passedOver && b.mayBeat(best):
			b.missedOnce = true
			c.enter(now, v, b, invited)
			again = true
		}
	}
	for i := range v.bids {
		if b := &v.bids[i]; again && (b.stage == offered || b.stage == declined) {
			b.refreshing = true
			c.AskPosition(now, b.node, v.name)
		}
	}
	return again
}

// A declineRun is a time in which a node has done nothing but decline.
type declineRun struct{ first, latest mono.Instant }

func (v *vacancy) noteDecline(now mono.Instant, n lease.NodeID) {
	if v.decliners == nil {
		v.decliners = map[lease.NodeID]declineRun{}
	}
	run, begun := v.decliners[n]
	if !begun {
		run.first = now
	}
	run.latest = now
	v.decliners[n] = run
}
