package placement

import (
	"cmp"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/records"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// A holder that has died cannot give its position, so whatever the rule will need is asked for while the shard is led. The holder is
// *probed*: it is canvassed as if the shard were vacant, and its answer is logged. That happens once a second under a max_lag, once
// whenever a quorum is set or one of its members restarts, and once in each reign if there is no quorum.
// A standby is asked while its answer might end a mark or a warning.

const (
	probeEvery = time.Second
	// That is 25,000 a second. With more such shards than that, each is probed less often.
	probesPerTick = 128
	// A holder that declines or ignores so many probes in a row may have got anywhere.
	maxMissed = 15
)

// probes has the shards that are led, and of which there is something to ask.
type probes struct {
	of     sparse[probe]
	rounds queue[wait] // Each of them, once.

	// Questions about led shards may come by the million. They wait at their nodes, and have a small window of their own.
	queued int
	window window

	// The shards that may have come to need a probe in a mass, as when a zone returns. A round of their holders looks for them.
	stale            shardSet
	visited, toVisit int
}

type probe struct {
	token  lease.Token
	open   bool // The holder has yet to answer. It cannot fill the log with answers that nobody asked for.
	missed int  // How many in a row it has declined or ignored.
	rounds int

	askedAt, readAt mono.Instant // When the holder was last asked, and when it last gave a position.
}

// noteProbes takes a led shard that has changed. It asks at once if the shard has only now come to need that, or has a new holder.
func (c *Chooser) noteProbes(now mono.Instant, id lease.ShardID) {
	s := c.leaderState.Shard(id)
	p, listed := c.probes.of.find(id)
	if s.Token == 0 || p.token == s.Token || !c.ask(now, id) || listed {
		return
	}
	c.probes.rounds.push(wait{id, now.Add(probeEvery)})
}

// noteProbesSoon leaves a shard to the round while the leader is busy, unless a max_lag or a caller is waiting for its reading.
func (c *Chooser) noteProbesSoon(now mono.Instant, id lease.ShardID) {
	busy := c.probes.queued+c.vacancies.count+c.auctions.vacant+c.leaderState.Backlog().Weight > 2*leastOpen
	if !busy || c.leaderState.MaxLag(id) != nil || c.wishes[id] != nil {
		c.noteProbes(now, id)
	} else if c.leaderState.Shard(id).Token != 0 {
		c.probes.stale.add(id)
		c.probes.toVisit = len(c.leaderState.Nodes())
	}
}

// noteRestart takes a node that has restarted and left its candidacies in place.
func (c *Chooser) noteRestart(id lease.NodeID) {
	for _, shard := range c.leaderState.Node(id).Stands {
		c.probes.stale.add(shard)
	}
	c.probes.toVisit = len(c.leaderState.Nodes())
}

// remeasure goes on with the round, in time that nothing else wants. A shard can wait for this, since it is led, and by going
// from holder to holder it asks each once for all of its shards.
func (c *Chooser) remeasure(now mono.Instant) {
	p, nodes := &c.probes, c.leaderState.Nodes()
	if c.auctions.vacant+c.dormant.dozing.count >= sliceSize || c.hasLine() || c.probeTurns.len() > 0 || c.window.weight+c.leaderState.Backlog().Weight >= busyBacklog/2 || !c.leaderState.MayMeasure() {
		return
	}
	for budget := skipsPerStep * probesPerTick; budget > 0 && p.toVisit > 0; p.toVisit-- {
		p.visited = (p.visited + 1) % len(nodes)
		shards := c.scratch.shards[:0]
		for _, id := range nodes[p.visited].Held {
			if p.stale.has(id) {
				p.stale.remove(id)
				shards = append(shards, id)
			}
		}
		budget -= skipsPerStep/4*(1+len(shards)) + len(nodes[p.visited].Held)/skipsPerStep
		c.scratch.shards = shards
		c.leaderState.PrefetchChoices(shards)
		for _, id := range shards {
			c.noteProbes(now, id)
		}
	}
}

// repeatProbes ends many probes for the price of one that goes on, since a crowd's are each needed only once.
func (c *Chooser) repeatProbes(now mono.Instant) {
	q := &c.probes.rounds
	for budget := sliceSize; budget > 0 && q.len() > 0 && now >= q.first().until; {
		batch := slices.AppendSeq(c.scratch.shards[:0], due(q, now, probesPerTick))
		c.leaderState.PrefetchChoices(batch)
		for _, id := range batch {
			if budget--; c.repeatProbe(now, id) {
				budget -= sliceSize/probesPerTick - 1
			}
		}
		c.scratch.shards = batch
	}
}

func (c *Chooser) repeatProbe(now mono.Instant, id lease.ShardID) (goesOn bool) {
	s, p := c.leaderState.Shard(id), c.probes.of.at(id)
	if p.open && p.token == s.Token && (c.leaderState.InUse(s) && c.leaderState.Live(now, c.leaderState.Node(s.Holder)) || c.outlasts(now, s)) {
		c.countMiss(now, id, c.reports.at(id))
		c.logFor(s.Holder)
	}
	if goesOn = s.Token != 0 && c.ask(now, id); goesOn {
		c.probes.rounds.push(wait{id, now.Add(probeEvery)})
	} else {
		c.probes.of.remove(id)
	}
	return goesOn
}

// ask puts the questions that a led shard has, and reports whether there are any.
func (c *Chooser) ask(now mono.Instant, id lease.ShardID) bool {
	s, record := c.leaderState.Shard(id), c.leaderState.Record(id)
	w := c.wishOf(now, id)
	holder := c.measuredByLag(id) || w != nil && record.NeedsReading(w.quorum) || record.Quorum.Set() && c.needsFreshReading(s, record) || c.awaitsReading(s, record)
	standbys := c.askStandbys(now, id, s, record)
	if !holder && !standbys {
		return false
	}
	p := c.probes.of.at(id)
	if p.token != s.Token {
		p = probe{token: s.Token, missed: record.Missed}
	}
	if record.Unmeasured == "" && c.measuredByLag(id) && c.ledThroughOutage(now, s, p) {
		c.log(id, s.Token, wire.Reported_Shard_UNMEASURED, succession.Reading{})
		c.logFor(s.Holder)
	}
	p.open, p.askedAt = holder, now
	p.rounds++
	c.probes.of.set(id, p)
	if holder {
		c.askHolder(s)
	}
	return true
}

// measuredByLag reports whether the shard has a max_lag that counts. Under a quorum a probe could only report a write that nobody else has.
func (c *Chooser) measuredByLag(id lease.ShardID) bool {
	return c.leaderState.MaxLag(id) != nil && !c.leaderState.Gist(id).Quorum
}

// needsFreshReading reports whether a member of the quorum has restarted since the known position was read, and the holder can mend that.
func (c *Chooser) needsFreshReading(s *lease.Shard, record *succession.Record) bool {
	return c.memberRestarted(s, record) && record.Intact(c.leaderState.Node(s.Holder).Name, uint64(s.Token))
}

func (c *Chooser) memberRestarted(s *lease.Shard, record *succession.Record) bool {
	return slices.ContainsFunc(s.Candidates, func(each lease.Candidate) bool {
		return c.leaderState.RestartedSinceRead(record, each.Node) && record.Quorum.Has(c.leaderState.Node(each.Node).Name)
	})
}

// awaitsReading reports whether the log should hear that the holder leads.
func (c *Chooser) awaitsReading(s *lease.Shard, record *succession.Record) bool {
	return record.AwaitsReading(uint64(s.Token)) && !c.leaderState.KeepsThinRecords()
}

// outlasts reports whether sponsors' promises may be keeping a lease beyond its ttl. Its holder then writes on, though nobody hears it.
func (c *Chooser) outlasts(now mono.Instant, s *lease.Shard) bool {
	return now > c.leaderState.Deadline(s) && now < c.leaderState.PromisedUntil(c.leaderState.Node(s.Holder), s)
}

// ledThroughOutage reports whether sponsors may have kept the holder leading through a long outage, and it has given no position since.
// An outage of which the length is unknown counts as a long one.
func (c *Chooser) ledThroughOutage(now mono.Instant, s *lease.Shard, p probe) bool {
	outage := c.leaderState.Outage()
	return outage.Length >= lease.OneReturn && outage.Ended >= cmp.Or(p.readAt, now.Add(-lease.OneReturn)) && c.leaderState.PromisedUntil(c.leaderState.Node(s.Holder), s) != 0
}

func (c *Chooser) askHolder(s *lease.Shard) { c.queueProbe(c.node(s.Holder), s.Name) }

// queueProbe drops no question, and needs no bound, since a shard is in a node's queue only once.
func (c *Chooser) queueProbe(n *node, shard string) {
	if n.toProbe[shard] {
		return
	}
	if n.toProbe == nil {
		n.toProbe = map[string]bool{}
	}
	n.probe, n.toProbe[shard] = append(n.probe, shard), true
	c.probes.queued++
	c.awaitProbeTurn(n)
}

// mayProbe reports whether the probes' window has room. It holds about a fiftieth of a second's work, so a vacancy never waits for more.
func (c *Chooser) mayProbe() bool {
	return c.probes.window.weight < busyBacklog/2*c.window.trips()
}

// takeProbes returns those that a node is asked in its turn. A few need no room.
func (c *Chooser) takeProbes(now mono.Instant, n *node) []string {
	if len(n.probe) == 0 || len(n.probe) > few && !c.mayProbe() {
		return nil
	}
	shards, w := takeSome(&n.probe), &c.probes.window
	if len(n.probe) == 0 {
		n.toProbe = nil
	}
	for i := 0; i < len(shards) && n.toProbe != nil; i++ {
		delete(n.toProbe, shards[i])
	}
	if c.probes.queued -= len(shards); c.reachable(n.id) && c.leaderState.Glance(now, n.id).Live {
		n.probed = w.nextID()
		w.add(&notice{id: n.probed, since: now, weight: weigh(&pb.Notice{Canvass: shards})})
	}
	return shards
}

// expireProbes makes room in their window when nobody answers. They are repeated by the clock, and not by that.
func (c *Chooser) expireProbes(now mono.Instant) {
	c.probes.window.expire(now, c.leaderState.Backlog())
	c.probes.window.landed = queue[*notice]{}
}

// takeMeasurement takes a bid that the holder has made under the shard's present lease, and its report with that.
// It reports whether the reading has gone to the log for a quorum.
func (c *Chooser) takeMeasurement(now mono.Instant, id lease.ShardID, r report, answer *pb.BidRequest_Bid) (vouches bool) {
	s, p := c.leaderState.Shard(id), c.probes.of.at(id)
	if !p.open || p.token != s.Token {
		return false
	}
	record := c.leaderState.Record(id)
	p.open = false
	c.probes.of.set(id, p)
	reading := c.readingOf(id, answer)
	position, own := record.Own(reading, uint64(s.Token))
	wished := c.takeWish(now, id, answer, reading)
	switch {
	case answer.Following, answer.Last: // Its promotion may yet fail, so its position is not the shard's.
		return false
	case answer.Decline, !own:
		c.countMiss(now, id, r)
		return false
	}
	p.missed, p.readAt = 0, now
	c.probes.of.set(id, p)
	lag := c.leaderState.LagToLog(id)
	sameLag := record.Bounded == (lag != nil) && (lag == nil || *lag == record.MaxLag)
	idle := sameLag && (lag == nil || !record.Known.Below(position)) && record.Unmeasured == "" && record.Missed == 0 && !record.Exact &&
		!record.Quorum.Set() && !c.awaitsReading(s, record)
	if wished == nil && (idle || !c.leaderState.MayMeasure()) {
		return false
	}
	news := c.log(id, s.Token, wire.Reported_Shard_MEASURED, reading)
	news.ReadAt, news.MaxLag = min(answer.CanvassedAt, c.leaderState.Revision()), lag
	if wished != nil {
		news.Quorum, news.IfNoneSince = records.DescribeQuorum(wished.quorum), &wished.date
	}
	return record.Quorum.Set() || wished != nil
}

// countMiss takes a probe that has brought no position.
func (c *Chooser) countMiss(now mono.Instant, id lease.ShardID, r report) {
	s, p := c.leaderState.Shard(id), c.probes.of.at(id)
	if !c.measuredByLag(id) || r.token == s.Token && r.stopped {
		return
	}
	p.missed++
	c.probes.of.set(id, p)
	heard := c.leaderState.Node(s.Holder).LastHeard()
	running := now.Sub(heard) <= 2*probeEvery || c.outlasts(now, s) // A dead node passes for live for two heartbeats, which may be many probes.
	switch {
	case !running, c.leaderState.Record(id).Unmeasured != "":
	case p.missed >= maxMissed:
		c.log(id, s.Token, wire.Reported_Shard_UNMEASURED, succession.Reading{})
	case (heard >= p.askedAt || p.missed > timesTold) && c.leaderState.MayMeasure() && !c.leaderState.KeepsThinRecords(): // A zone that has just died logs nothing.
		c.log(id, s.Token, wire.Reported_Shard_MISSED, succession.Reading{Position: succession.Position{Offset: uint64(p.missed)}})
	}
}
