package placement

import (
	"slices"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// This file says who may be granted a shard. Choosing, balancing, draining and explaining all ask it, and so does the grant itself.

// Eligible reports whether a candidate may be the shard's next holder, if its position allows. The candidate may be nil.
func (c *Chooser) Eligible(now mono.Instant, s *lease.Shard, candidate *lease.Candidate) bool {
	if !c.hasSay(now, s, candidate) || c.barred(s, candidate.Node) {
		return false
	}
	return !c.leaderState.Glance(now, candidate.Node).Drained || s.Token == 0 && s.ForcedSuccessor() == candidate.Node || c.lastResort(now, s)
}

// hasSay reports whether a candidate's position counts. One that a drain or a pause rules out may still show that another is behind.
func (c *Chooser) hasSay(now mono.Instant, s *lease.Shard, candidate *lease.Candidate) bool {
	return candidate != nil && !candidate.Unfit && !s.Retired && c.leaderState.Glance(now, candidate.Node).Live
}

// counts is hasSay, except that a replica whose answer the rule needs gives it even if it is unfit.
func (c *Chooser) counts(now mono.Instant, id lease.ShardID, candidate *lease.Candidate) bool {
	if candidate == nil || !candidate.Unfit {
		return c.hasSay(now, c.leaderState.Shard(id), candidate)
	}
	record, name := c.leaderState.Record(id), c.leaderState.Node(candidate.Node).Name
	declared := slices.ContainsFunc(c.leaderState.Declared(id), func(q succession.Quorum) bool { return q.Has(name) })
	return c.leaderState.Glance(now, candidate.Node).Live && (record.Quorum.Has(name) || declared || record.Restored && record.Names(name))
}

// lastResort reports whether a shard may go to a drained node that stands for it or has left it: it is vacant, and the others cannot take it,
// are unwilling, or are behind. A drain must neither leave it unled nor lose its writes.
func (c *Chooser) lastResort(now mono.Instant, s *lease.Shard) bool {
	if s.Token != 0 {
		return false
	}
	if v := c.vacancies.at(c.leaderState.ShardNamed(s.Name)); v != nil && v.spurned {
		return true
	}
	return c.takers(now, s) == 0
}

// takers counts the candidates that are eligible and not drained.
func (c *Chooser) takers(now mono.Instant, s *lease.Shard) (count int) {
	for i := range s.Candidates {
		if !c.leaderState.Glance(now, s.Candidates[i].Node).Drained && c.Eligible(now, s, &s.Candidates[i]) {
			count++
		}
	}
	return count
}

// hasOther reports whether any node but the holder could be given the shard.
func (c *Chooser) hasOther(now mono.Instant, s *lease.Shard) bool {
	for i := range s.Candidates {
		if s.Candidates[i].Node != s.Holder && c.Eligible(now, s, &s.Candidates[i]) {
			return true
		}
	}
	return false
}

// forcedSuccessor returns the node for which an operator has accepted the loss, unless that node cannot take the shard or has failed to.
// One that ignores its canvass may have the shard all the same, if the shard's replicas are not known to keep positions.
func (c *Chooser) forcedSuccessor(now mono.Instant, v *vacancy, s *lease.Shard) lease.NodeID {
	b := v.bid(s.ForcedSuccessor())
	if !c.Eligible(now, s, s.Candidate(s.ForcedSuccessor())) || b != nil && b.stage != out && !b.running() && (b.stage != unheard || c.canLag(v.shard)) {
		return 0
	}
	return s.ForcedSuccessor()
}

// stillBest reports whether an invitation would be made again, for all that is known now.
func (c *Chooser) stillBest(now mono.Instant, v *vacancy, s *lease.Shard, b *bid) bool {
	switch forcedSuccessor := c.forcedSuccessor(now, v, s); {
	case !c.Eligible(now, s, s.Candidate(b.node)):
		return false
	case b.node == s.ForcedSuccessor():
		return true
	case forcedSuccessor != 0, !b.bidden, c.leaderState.Reporting(v.lastToken(s)):
		return false
	case !b.positioned() && !c.canLag(v.shard):
		return true
	}
	for i := range s.Candidates {
		if other := v.bid(s.Candidates[i].Node); (other == nil || other.stage == out) && c.hasSay(now, s, &s.Candidates[i]) {
			return false
		}
	}
	all := c.ballotOf(now, v, v.bids, b)
	return all.Choose().Wins(all.place(b.node))
}

// Permits takes a node's request for vacant shards, and reports for each whether it may have it: its invitation still stands, or
// nobody could be invited. It also returns the choices that must go with the request.
func (c *Chooser) Permits(now mono.Instant, shards []lease.ShardID, node lease.NodeID) (verdicts []bool, choices []*wire.Choice) {
	verdicts = make([]bool, len(shards))
	c.vacanciesOf(shards)
	for i, id := range shards {
		verdicts[i] = c.permits(now, id, node)
		if v := c.vacancies.at(id); verdicts[i] && v.bid(node).mayAccept() {
			if choice := c.choiceFor(now, v, c.leaderState.Shard(id), v.bid(node)); choice != nil {
				choices = append(choices, choice)
			}
		}
	}
	return verdicts, choices
}

// permits lets no candidate that lives and never answers keep the shard from everybody, itself included.
func (c *Chooser) permits(now mono.Instant, shard lease.ShardID, node lease.NodeID) bool {
	v := c.vacancies.at(shard)
	s := c.leaderState.Shard(shard)
	switch {
	case c.barred(s, node), len(s.Candidates) > 0 && c.leaderState.Moving(s.Name):
		return false
	case c.leaderState.Draining(c.leaderState.Node(node)) && s.FallsBackOn(node) && !c.lastResort(now, s) && node != s.ForcedSuccessor():
		return false
	}
	if b := v.bid(node); b.mayAccept() {
		c.answered(now, b)
		if !c.stillBest(now, v, s, b) {
			c.canvass(now, v)
			return false
		}
		b.accepted = true
		return true
	}
	if c.forcedSuccessor(now, v, s) != 0 && !v.isIgnored() {
		return false
	}
	if s.LeftBy == node && v != nil && v.spurned && !v.has(offered) && !v.has(invited) {
		return true // It is never canvassed, so it has to ask.
	}
	if record := c.leaderState.Record(shard); record.Demands() || c.leaderState.Declared(shard) != nil || !record.Known.IsZero() && (s.Candidate(node) != nil || v.isIgnored() || record.Final && len(s.Entries()) > 0) {
		return false // Only a bid shows that a node is near enough.
	}
	// A fit candidate that asks while none is live is just coming back, and must not win by being the first.
	returns := s.Candidate(node) != nil && !s.Candidate(node).Unfit && !c.leaderState.Node(node).Unconfirmed
	return v.isIgnored() || !c.hasOther(now, s) && !returns
}

func (v *vacancy) isIgnored() bool { return v != nil && v.ignored }

// Invites reports whether an invitation that the node was sent for the shard still stands.
func (c *Chooser) Invites(shard lease.ShardID, node lease.NodeID) bool {
	return c.vacancies.at(shard).bid(node).mayAccept()
}
