package placement

import (
	"cmp"
	"math"
	"slices"

	"tenure/internal/core/failovers"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
)

// Package failovers has a line for each failover, or one for all that a node lost at once. This file adds what only the leader knows.
// It costs nothing for a grant that has no line of its own, and allocates nothing.

// explainGrants takes the lines that commands have just added. It needs their canvasses, so it comes before the shards are reviewed.
func (c *Chooser) explainGrants(now mono.Instant) {
	for line, choice := range c.leaderState.History().Unexplained {
		if id := c.leaderState.ShardNamed(line.Shard); uint64(c.leaderState.Shard(id).Token) == line.Token {
			c.explainGrant(now, id, choice)
		}
	}
}

func (c *Chooser) explainGrant(now mono.Instant, id lease.ShardID, choice *failovers.Choice) {
	s, record := c.leaderState.Shard(id), c.leaderState.Record(id)
	won, wasOffered := c.partOf(id, s.Holder)
	won.Note = ""
	choice.Add(won)
	var offers, level, further, outranks int
	for i, each := range s.Candidates {
		if each.Node == s.Holder {
			continue
		}
		other, hasOffered := c.partOf(id, each.Node)
		against := c.noteOn(now, id, each)
		other.Note = cmp.Or(against, other.Note)
		if choice.Add(other); !hasOffered {
			continue
		}
		offers++
		order := other.Compare(won.Position)
		if record.Kind != succession.Paired {
			order = cmp.Compare(other.Offset, won.Offset)
		}
		switch winner := s.Candidate(s.Holder); {
		case order > 0:
			further++
		case order == 0 && other.Note != farBehind:
			level++
			if against != "" || winner != nil && c.Rank(s, winner, false) > c.Rank(s, &s.Candidates[i], false) {
				outranks++
			}
		}
	}
	for _, each := range s.Kept() {
		choice.Add(failovers.Candidate{Node: c.leaderState.Node(each.Node).Name, Note: "stopped"})
	}
	switch {
	case record.ReadAt == uint64(s.Token): // Only an accepted loss dates the known position by the grant.
		choice.Why = "an operator accepted the loss"
	case !wasOffered:
		choice.Why = "it asked for the shard, and no candidate made an offer"
	case offers == 0:
		choice.Why = "no other replica made an offer"
	case further > 0:
		choice.Why = "a replica with a higher position could not lead, or had writes that were given up"
	case level == 0:
		choice.Why = "it was the furthest ahead"
	case outranks == level:
		choice.Why = "no replica was further, and it ranked first by priority, zone or health"
	default:
		choice.Why = "no replica was further, and it was the least loaded"
	}
}

const farBehind = "far behind, or in an earlier epoch"

// partOf returns what a node has answered in the auction or the canvass that has just ended, and whether that was an offer.
func (c *Chooser) partOf(id lease.ShardID, n lease.NodeID) (_ failovers.Candidate, hasOffered bool) {
	s, a, v := c.leaderState.Shard(id), c.auctions.at(id), c.vacancies.at(id)
	part := failovers.Candidate{Node: c.leaderState.Node(n).Name, Reading: v.reading(n)}
	took := func(each lease.Candidate) bool { return !c.node(each.Node).standing.givenUp && !each.Unfit }
	switch b := v.bid(n); {
	case a != nil && a.stage == won && n == s.Holder:
		part.Reading = succession.Reading{Position: a.best, Kind: a.kind}
	case a != nil && a.stage == won && a.margin != 0 && took(*s.Candidate(n)):
		if a.margin == wideMargin {
			part.Note = farBehind
			break
		}
		part.Reading = succession.Reading{Position: a.best, Kind: a.kind}
		part.Offset -= uint64(a.margin - 1)
		if slices.ContainsFunc(s.Candidates, func(each lease.Candidate) bool { return each.Node != n && each.Node != s.Holder && took(each) }) {
			part.Note = "at most"
		}
	case b != nil && b.stage == declined:
		part.Note = "declined"
		return part, b.bidden
	case b == nil || !b.bidden:
		part.Note = "did not answer"
		return part, false
	case !c.leaderState.Record(id).Fits(b.reading, c.ceiling(s)):
		part.Note = "not comparable"
	}
	return part, true
}

// noteOn says what counted against a candidate, besides its answer.
func (c *Chooser) noteOn(now mono.Instant, id lease.ShardID, candidate lease.Candidate) string {
	switch n := c.leaderState.Glance(now, candidate.Node); {
	case !n.Live:
		return "silent"
	case candidate.Condition != 0:
		return conditions[candidate.Condition]
	case candidate.Unfit:
		return "unfit"
	case c.forbidden(c.leaderState.Shard(id), candidate.Node):
		return "in a forbidden zone"
	case n.Drained:
		return "drained"
	case c.trouble(id).by(candidate.Node).count > 0:
		return "failed lately"
	}
	return ""
}

// A margin is one more than the distance from an auction's best position to the next, or zero if there has been no other offer.
// It is all that an auction has room for, and gives the loser's position exactly if there is one loser.
type margin uint32

const wideMargin = margin(math.MaxUint32)

// widened takes a position that is no lower than the other.
func (m margin) widened(higher, lower succession.Position) margin {
	if higher.Epoch != lower.Epoch || higher.Offset-lower.Offset >= uint64(wideMargin-m) {
		return wideMargin
	}
	return m + margin(higher.Offset-lower.Offset)
}

// noteMargin takes an offer before the auction does. If it comes again from the leader, that one's last is no rival.
func (a *auction) noteMargin(p succession.Position, again bool) {
	switch {
	case p.Below(a.best):
		a.margin = min(cmp.Or(a.margin, wideMargin), margin(1).widened(a.best, p))
	case a.leader != nil && !again:
		a.margin = margin(1).widened(p, a.best)
	case a.margin != 0:
		a.margin = a.margin.widened(p, a.best)
	}
}
