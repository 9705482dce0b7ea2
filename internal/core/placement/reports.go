package placement

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A grant is not yet a reign, and a release does not say how far the holder had got. Only the holder can tell either, and does so in its bids.

// A report is what a shard's holder has said under one lease.
type report struct {
	token    lease.Token
	reign    reign
	position uint64       // The latest that it has given.
	stopped  bool         // It had then taken its last write.
	logAfter mono.Instant // A holder cannot fill the log with positions that nobody asked for.
}

// A reign is how far a shard is from being led.
type reign uint8

const (
	inDoubt reign = iota
	promoting
	led
)

// takeReport takes any bid, and reports whether that is the first to give a lease's last position.
func (c *Chooser) takeReport(now mono.Instant, id lease.ShardID, v *vacancy, n lease.NodeID, answer *pb.BidRequest_Bid) (news bool) {
	if v != nil {
		return (answer.Last || answer.Position > 0) && c.takeLateReport(now, v, n, answer)
	}
	s, r := c.office.Shard(id), c.reports[id]
	unasked := answer.CanvassedAt == uint64(s.Token) && !answer.Decline // It is about to release, so this is logged ahead of that.
	switch {
	case !c.fromHolder(s, n, answer), r.token == s.Token && r.stopped:
	case answer.Last && unasked:
		r = report{token: s.Token, stopped: true, position: r.atLeast(s.Token, answer.Position)}
		c.reports[id] = r
		c.learn(id, &wire.Learned_Shard{Token: uint64(r.token), Floor: r.position, Final: true})
		return true
	default:
		if r.token != s.Token {
			r = report{token: s.Token}
		}
		r.reign = max(r.reign, promoting)
		if !answer.Following && r.reign != led {
			r.reign = led
			if !c.office.Succession(id).GetUntold() {
				c.noteLed(id)
			}
		}
		if !answer.Decline {
			r.position = answer.Position
		}
		due := c.soundings[id].token == s.Token && c.office.Succession(id).GetFloorToken() != uint64(s.Token)
		if unasked && now >= r.logAfter {
			due = true
			r.logAfter = now.Add(probeEvery)
		}
		// A canvass that follows the grant has the token for its date too. A floor of its own would not outlast this holder's death.
		logged := c.office.Succession(id)
		inherited := r.reign != led || logged.GetUntold() && logged.Final && r.position == logged.Floor
		if due && r.position > 0 && !inherited && !c.office.Ending(s) { // Behind a release, only the vacancy shows whether that was planned.
			c.learn(id, &wire.Learned_Shard{Token: uint64(r.token), Floor: r.position})
		}
		c.reports[id] = r
	}
	return false
}

// takeLateReport is takeReport for a lease that has ended. Its release may have overtaken the bid, or its holder may be making an offer.
func (c *Chooser) takeLateReport(now mono.Instant, v *vacancy, n lease.NodeID, answer *pb.BidRequest_Bid) (news bool) {
	s, r := c.office.Shard(v.shard), c.reports[v.shard]
	last, stopped := answer.Last && answer.CanvassedAt == uint64(v.ended), r.token == v.ended && r.stopped
	if n != s.LastHolder || v.ended == 0 || answer.Decline || answer.CanvassedAt < uint64(v.ended) || !last && (stopped || !s.Continuous || !c.planned(now, v)) {
		return false
	}
	c.reports[v.shard] = report{token: v.ended, stopped: last, position: r.atLeast(v.ended, answer.Position)}
	c.logFloor(now, v)
	return last && !stopped
}

// fromHolder reports whether a bid was made under the shard's present lease. A node's next process never had that, and may have an empty disk.
func (c *Chooser) fromHolder(s *lease.Shard, n lease.NodeID, answer *pb.BidRequest_Bid) bool {
	return s.Holder == n && c.office.InUse(s) && !predates(answer, s.Token)
}

func predates(answer *pb.BidRequest_Bid, token lease.Token) bool {
	return answer.CanvassedAt != 0 && answer.CanvassedAt < uint64(token)
}

// atLeast keeps a last position from being lower than one that was given under the same token. A demotion may have emptied the replica.
func (r report) atLeast(token lease.Token, position uint64) uint64 {
	if r.token != token {
		return position
	}
	return max(r.position, position)
}

// lastPosition returns how far a vacant shard's last holder had got when it stopped, if it has said so.
func (c *Chooser) lastPosition(v *vacancy) (position uint64, given bool) {
	if r := c.reports[v.shard]; r.stopped && r.token == v.ended {
		return r.position, true
	}
	return 0, false
}

// askReign returns what is known of whether the shard is led. If that may change, it asks the holder, so the caller should look again.
// About a lease from before a revision it asks only a holder that is known to tell. An earlier `tenure hold` steps down if it is asked too often.
func (c *Chooser) askReign(now mono.Instant, id lease.ShardID, since uint64) reign {
	s, r := c.office.Shard(id), c.reports[id]
	switch holder := c.office.Node(s.Holder); {
	case !c.office.InUse(s), !c.office.Live(now, holder):
		return inDoubt
	case r.token == s.Token:
	case uint64(s.Token) < since && !c.node(s.Holder).tells:
		return led
	case c.node(s.Holder).leadsAtOnce, s.Candidate(s.Holder) == nil, now.Sub(holder.GrantedAt) >= longestPromotion:
		return led
	default:
		r = report{token: s.Token}
		c.reports[id] = r
	}
	if r.reign != led {
		c.askHolder(now, s)
	}
	return r.reign
}
