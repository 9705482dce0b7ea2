package placement

import (
	"cmp"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// A grant is not yet a reign, and a release does not say how far the holder had got. Only the holder can tell either, and does so in its bids.

// A report is what a shard's holder has said under one lease.
type report struct {
	token    lease.Token
	reign    reign
	reading  succession.Reading // The latest that it has given while it led.
	stopped  bool               // It has taken its last write.
	logAfter mono.Instant       // A holder cannot fill the log with positions that nobody asked for.
}

// A reign is how far a shard is from being led.
type reign uint8

const (
	inDoubt reign = iota
	promoting
	led
)

// log gathers what the node whose bids are being taken has said under a token. Bid proposes all of it together.
func (c *Chooser) log(id lease.ShardID, token lease.Token, occasion wire.Reported_Shard_Occasion, r succession.Reading) *wire.Reported_Shard {
	news := &wire.Reported_Shard{
		Name: c.leaderState.Shard(id).Name, Token: uint64(token), Occasion: occasion, Kind: wire.PositionKind(r.Kind), Epoch: r.Epoch, Offset: r.Offset,
	}
	c.news.Shards = append(c.news.Shards, news)
	return news
}

// logFor proposes what has gathered, as that node's.
func (c *Chooser) logFor(n lease.NodeID) {
	if len(c.news.Shards)+len(c.news.Proven) > 0 {
		c.news.Node, c.news.ProvenAt = c.leaderState.Node(n).Name, c.leaderState.Revision()
		c.leaderState.Report(c.news)
		c.news = &wire.Reported{}
	}
}

// takeReport takes a bid that the holder has made under the shard's present lease.
func (c *Chooser) takeReport(now mono.Instant, id lease.ShardID, answer *pb.BidRequest_Bid) {
	s, r := c.leaderState.Shard(id), c.reports.at(id)
	first := r.token != s.Token
	if first {
		r = report{token: s.Token}
	}
	byToken := answer.CanvassedAt == uint64(s.Token) // A canvass that follows the grant has that date too.
	switch {
	case r.stopped:
		return
	case isLast(answer, s.Token):
		r.stopped = true
		c.logLast(id, s.Token, answer)
	case answer.Following:
		if r.reign != promoting {
			c.awaitPromotion(now, id) // It may have led, and be unable to finish stepping down.
		}
		r.reign, c.node(s.Holder).tells = promoting, true
	default:
		r.reign = led
		if answer.Decline {
			break
		}
		r.reading = c.readingOf(id, answer)
		leaving := byToken && !c.probes.of.at(id).open || c.soundings.at(id).token == s.Token
		if leaving && now >= r.logAfter && !r.reading.IsZero() { // This leader may not be there for the release.
			r.logAfter = now.Add(probeEvery)
			c.log(id, s.Token, wire.Reported_Shard_LEAVING, r.reading)
		}
	}
	c.keepAnswer(now, id, s.Holder, r.reading, 0)
	// A quorum's reading is in the log, and a whole fleet's would otherwise stay here for as long as their leases.
	if vouches := c.takeMeasurement(now, id, r, answer); !vouches || !first || r.logAfter != 0 {
		c.reports.set(id, r)
	}
}

func (c *Chooser) logLast(id lease.ShardID, token lease.Token, answer *pb.BidRequest_Bid) {
	if answer.Decline {
		c.log(id, token, wire.Reported_Shard_UNMEASURED, succession.Reading{})
	} else {
		c.log(id, token, wire.Reported_Shard_FINAL, c.readingOf(id, answer))
	}
}

// noteRelease takes a shard that has just fallen vacant. If that was by plan, the next holder must have all that the last has told of.
func (c *Chooser) noteRelease(now mono.Instant, v *vacancy) {
	r := c.reports.at(v.shard)
	if r.token != v.ended || r.stopped || r.reading.IsZero() || !c.planned(now, v) {
		return
	}
	if record := c.leaderState.Gist(v.shard); record.Known.Below(r.reading.Position) && !record.Final {
		c.log(v.shard, r.token, wire.Reported_Shard_LEFT, r.reading)
		c.logFor(c.leaderState.Shard(v.shard).LastHolder)
	}
}

// takeLateReport takes a bid for a vacant shard. The last holder's release may have overtaken its last position. Or it has given the
// shard up by plan and now makes an offer, which says the same, unless a quorum has confirmed writes that its demotion may have cost it.
func (c *Chooser) takeLateReport(now mono.Instant, v *vacancy, n lease.NodeID, answer *pb.BidRequest_Bid) {
	s := c.leaderState.Shard(v.shard)
	if n != s.LastHolder {
		return
	}
	token, record, r := v.lastToken(s), c.leaderState.Record(v.shard), c.reports.at(v.shard)
	if token == 0 || record.Final || r.token == token && r.stopped {
		return
	}
	last := isLast(answer, token)
	offers := answer.CanvassedAt >= v.since && !answer.Decline && answer.Position > 0 && !record.Quorum.Set()
	if last || offers && c.spokeForShard(now, v) && c.planned(now, v) {
		c.reports.set(v.shard, report{token: token, stopped: true})
		c.logLast(v.shard, token, answer)
	}
}

// lastToken returns zero if no lease of the shard is known.
func (v *vacancy) lastToken(s *lease.Shard) lease.Token { return cmp.Or(v.ended, s.LastToken()) }

// fromHolder reports whether a bid was made under the shard's present lease. A node's next process never had that, and may have an empty disk.
func (c *Chooser) fromHolder(s *lease.Shard, n lease.NodeID, answer *pb.BidRequest_Bid) bool {
	return s.Holder == n && c.leaderState.InUse(s) && !predates(answer, s.Token)
}

// isLast reports whether a bid is a holder's last word. One that only declines says that the replica is down, as any decline does.
func isLast(answer *pb.BidRequest_Bid, token lease.Token) bool {
	return answer.Last && answer.CanvassedAt == uint64(token) && (!answer.Decline || answer.Unread)
}

func predates(answer *pb.BidRequest_Bid, token lease.Token) bool {
	return answer.CanvassedAt != 0 && answer.CanvassedAt < uint64(token)
}

// askReign returns what is known of whether the shard is led. If that may change, it asks the holder, so the caller should look again.
// About a lease from before a revision it asks only a holder that is known to tell.
func (c *Chooser) askReign(now mono.Instant, id lease.ShardID, since uint64) reign {
	s, r := c.leaderState.Shard(id), c.reports.at(id)
	switch holder := c.leaderState.Node(s.Holder); {
	case !c.leaderState.InUse(s), !c.leaderState.Live(now, holder):
		return inDoubt
	case r.token == s.Token:
	case uint64(s.Token) < since && !c.node(s.Holder).tells:
		return led
	case c.node(s.Holder).leadsAtOnce, s.Candidate(s.Holder) == nil, now.Sub(holder.GrantedAt) >= longestPromotion:
		return led
	default:
		r = report{token: s.Token}
		c.reports.set(id, r)
	}
	if r.reign != led {
		c.askHolder(s)
	}
	return r.reign
}
