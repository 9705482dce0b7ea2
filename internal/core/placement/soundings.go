package placement

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
	"tenure/internal/core/timing"
)

// A drain or a move must not depose a healthy primary for nobody. So where replicas can lag, the others or the target are sounded out first, and the holder is
// asked to yield only once one of them makes an offer that the rule could choose, which for a drain must be within the max_lag. It need not have caught up: it can do that once the writes stop.

type sounding struct {
	token          lease.Token
	target         lease.NodeID // Of a move.
	drained        bool         // The holder was, so all of the others are asked.
	since, askedAt mono.Instant
	willing        bool
}

// canLag reports whether the shard's replicas are known to keep positions.
func (c *Chooser) canLag(id lease.ShardID) bool {
	return c.leaderState.Gist(id).Kind != succession.None || c.leaderState.MaxLag(id) != nil ||
		slices.ContainsFunc(c.leaderState.Shard(id).Candidates, func(each lease.Candidate) bool { return c.node(each.Node).positioned })
}

// soundOut reports whether somebody would take a shard that is held. Until then it goes on asking.
func (c *Chooser) soundOut(now mono.Instant, id lease.ShardID) bool {
	s, found := c.leaderState.Shard(id), c.soundings.at(id)
	switch drained := c.leaderState.Node(s.Holder).Drained; {
	case found.token != s.Token && !c.canLag(id):
		return true
	case found.token != s.Token, found.drained != drained && !found.willing:
		found = sounding{token: s.Token, target: s.Successor, drained: drained, since: now}
		c.askHolder(s) // It may give no position once it has been demoted.
	case found.willing, now.Sub(found.askedAt) < probeEvery:
		return found.willing
	}
	found.askedAt = now
	c.soundings.set(id, found)
	for i, candidate := range s.Candidates {
		switch {
		case !c.sounded(now, s, &s.Candidates[i]):
		case candidate.Node == s.Successor:
			c.AskPosition(now, candidate.Node, s.Name)
		default:
			c.queueProbe(c.node(candidate.Node), s.Name)
		}
	}
	return false
}

// sounded reports whether a candidate's offer would be reason enough to ask the holder to yield. The candidate may be nil.
func (c *Chooser) sounded(now mono.Instant, s *lease.Shard, candidate *lease.Candidate) bool {
	return c.Eligible(now, s, candidate) && (candidate.Node == s.Successor || c.leaderState.Node(s.Holder).Drained)
}

// takeSounding takes any bid.
func (c *Chooser) takeSounding(now mono.Instant, id lease.ShardID, n lease.NodeID, answer *pb.BidRequest_Bid) {
	found, asked := c.soundings.find(id)
	if !asked || found.willing {
		return
	}
	s, lag := c.leaderState.Shard(id), c.leaderState.MaxLag(id)
	position, mayWin := c.Standing(id, n, answer)
	known := c.leaderState.Gist(id).Known
	near := n == s.Successor || lag == nil || position.Within(*lag, succession.Position{Epoch: min(known.Epoch, position.Epoch), Offset: known.Offset})
	if mayWin && near && s.Token == found.token && c.sounded(now, s, s.Candidate(n)) {
		found.willing = true
		c.soundings.set(id, found)
		c.node(s.Holder).drainAt = now
		c.noteMove(now, id)
	}
}

// unwanted reports whether the others are being sounded out about a lease, so far in vain, and whether they have had their time.
func (c *Chooser) unwanted(now mono.Instant, id lease.ShardID, token lease.Token) (soFar, forLong bool) {
	found, asked := c.soundings.find(id)
	soFar = asked && found.token == token && !found.willing
	return soFar, soFar && found.drained && now.Sub(found.since) >= timing.ReplicaWait
}
