package placement

import (
	"slices"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
	"tenure/internal/core/timing"
)

// Silence is no evidence of being behind, and a wait is better than a loss. This file says when the best offer is not invited yet.

// An obstacle is why a vacancy's last canvass ended with no invitation.
type obstacle uint8

const (
	noObstacle obstacle = iota
	noOffers
	ruledOut   // The rule lets no offer win. The vacancy has its verdict.
	logging    // The last holder's last word is on its way through the log.
	silent     // A live candidate does not answer.
	declining  // One has only just begun to decline.
	restarting // One has a new process, which has yet to stand.
	returning  // See returning.go.
	catchingUp // The shard was given up by plan, and those that should have it are behind.
	pausing    // The best has just failed again.
)

// obstacleTo takes a canvass in which nobody is left to answer. It also returns the node that is waited for, if there is one.
func (c *Chooser) obstacleTo(now mono.Instant, v *vacancy, all *ballot, verdict succession.Verdict, best *offer) (obstacle, lease.NodeID) {
	unanswered := slices.IndexFunc(v.bids, func(b bid) bool { return b.stage == unheard })
	switch {
	case c.leaderState.Reporting(v.lastToken(c.leaderState.Shard(v.shard))):
		return logging, 0
	case verdict.Why == succession.NoOffers:
		return noOffers, 0
	case verdict.Why == succession.Short && all.Lag == nil && unanswered >= 0:
		return silent, v.bids[unanswered].node
	case best == nil:
		return ruledOut, 0
	}
	if v.bid(best.node).positioned() {
		if why, node := c.mayBeFurther(now, v, all, best); why != noObstacle {
			return why, node
		}
	}
	if behind := c.catchingUp(now, v, all, best); behind != 0 {
		return catchingUp, behind
	}
	if now < c.trouble(v.shard).by(best.node).pausedUntil() {
		return pausing, best.node
	}
	return noObstacle, 0
}

// mayBeFurther looks for a replica that has made no offer, and may have writes that the best lacks.
func (c *Chooser) mayBeFurther(now mono.Instant, v *vacancy, all *ballot, best *offer) (obstacle, lease.NodeID) {
	s, t := c.leaderState.Shard(v.shard), c.trouble(v.shard)
	if i := slices.IndexFunc(v.bids, func(b bid) bool { return b.stage == passedOver && b.mayBeat(v, best) }); i >= 0 {
		return silent, v.bids[i].node
	}
	if c.allReadmitted(now, all.offers) || c.awaitsStrangers(now, v, all, best) {
		return returning, 0
	}
	if all.HasEveryWrite(all.of(best.node)) || c.matchesLastHolder(now, v, all, best) {
		return noObstacle, 0
	}
	for i := range v.bids {
		switch b, run := &v.bids[i], v.decliners[v.bids[i].node]; {
		case b.stage == unheard && !t.excuses(now, b.node):
			return silent, b.node
		case b.stage == declined && !t.excuses(run.latest, b.node) && b.mayBeat(v, best) && run.latest.Sub(run.first) < timing.ReplicaWait:
			return declining, b.node
		}
	}
	for _, some := range [...][]lease.Candidate{s.Candidates, s.Kept()} {
		for _, candidate := range some {
			if c.aboutToStand(now, s, candidate) && !t.excuses(now, candidate.Node) {
				return restarting, candidate.Node
			}
		}
	}
	// A holder that has just stopped without giving its last position may only be restarting.
	stopped := slices.ContainsFunc(s.Kept(), func(kept lease.Candidate) bool { return kept.Node == s.LastHolder })
	if stopped && s.Ending == lease.HandedOver && now.Sub(s.VacatedAt()) < timing.ReplicaWait {
		return returning, 0
	}
	if c.awaitsReturn(now, s, all.offers) {
		return returning, 0
	}
	return noObstacle, 0
}

// matchesLastHolder reports whether the best has all that the very process which last led now offers.
func (c *Chooser) matchesLastHolder(now mono.Instant, v *vacancy, all *ballot, best *offer) bool {
	i := all.place(c.leaderState.Shard(v.shard).LastHolder)
	return i >= 0 && c.spokeForShard(now, v) && all.Reaches(&all.Offers[i]) && !best.position.Below(all.offers[i].position)
}

// spokeForShard reports whether the last holder's offer can say where the writes ended. It cannot if it is another process by now,
// has failed, since its replica may have lost writes, or may never have led.
func (c *Chooser) spokeForShard(now mono.Instant, v *vacancy) bool {
	s := c.leaderState.Shard(v.shard)
	failed := s.Ending == lease.NeverLed || s.Ending == lease.ReplicaDown || s.Ending == lease.Released && !c.planned(now, v)
	return s.Continuous && !failed && !c.leaderState.Record(v.shard).HasMark(c.leaderState.Node(s.LastHolder).Name)
}

// planned reports whether the shard was given up though nothing had failed.
func (c *Chooser) planned(now mono.Instant, v *vacancy) bool {
	s := c.leaderState.Shard(v.shard)
	return s.Ending == lease.HandedOver || s.Ending == lease.Released && c.askedFor(now, v.shard, s.LastHolder, v.ended)
}

// mayBeat reports whether a bid that is no offer now might be a better one than the best. An equal of one that has failed has one more chance.
func (b *bid) mayBeat(v *vacancy, best *offer) bool {
	if best == nil || !b.bidden {
		return true
	}
	ahead := b.reading.Compare(v.bid(best.node).reading.Position)
	return ahead > 0 || b.stage == passedOver && ahead == 0 && best.failures > 0 && !b.missedOnce
}

// aboutToStand reports whether a candidacy is that of an earlier process of a node which has just restarted.
func (c *Chooser) aboutToStand(now mono.Instant, s *lease.Shard, candidate lease.Candidate) bool {
	if r := c.leaderState.Glance(now, candidate.Node).Restart; candidate.Unfit || r.Company == 0 || now.Sub(r.At) >= maxReturnWait {
		return false
	}
	n := c.leaderState.Node(candidate.Node)
	stopping := n.LastStand != 0 && len(n.Stands) == 0
	return c.leaderState.Live(now, n) && (n.Unconfirmed || s.Candidate(n.ID) == nil && !stopping)
}

// catchingUp returns a replica that planned work is meant for and that is behind, or zero. Its last writes may be on their way.
func (c *Chooser) catchingUp(now mono.Instant, v *vacancy, all *ballot, best *offer) lease.NodeID {
	s := c.leaderState.Shard(v.shard)
	if !c.planned(now, v) || now.Sub(s.VacatedAt()) >= timing.ReplicaWait {
		return 0
	}
	if target := v.bid(s.Successor); target != nil && target.node != best.node && !c.leaderState.Node(target.node).Drained {
		if target.stage == offered && target.positioned() || target.stage == unheard {
			return target.node
		}
	}
	for i, o := range all.offers {
		if best.standing == drained && o.standing == sound && all.Offers[i].Role == succession.Willing && v.bid(o.node).positioned() {
			return o.node
		}
	}
	for _, o := range all.offers { // A choice by load alone is not worth a wait.
		if o.position, o.load = best.position, best.load; v.bid(o.node).closingIn() && o.beats(best) && now.Sub(s.VacatedAt()) < retryAfter {
			return o.node
		}
	}
	if !all.Reaches(all.of(best.node)) && all.of(s.LastHolder) == nil { // A max_lag allows it, but the last holder may be back in a moment.
		return best.node
	}
	return 0
}

// askAgain repeats each question that has had no answer, and reports whether there was one. The others' answers stand, or two that
// are slow might never both have answered. They are only brought up to date, since the wait may be long.
func (c *Chooser) askAgain(now mono.Instant, v *vacancy, best *offer) (again bool) {
	for i := range v.bids {
		switch b := &v.bids[i]; {
		case b.stage == unheard:
			c.enter(now, v, b, asked)
			again = true
		case b.stage == passedOver && b.mayBeat(v, best):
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
