package placement

import (
	"slices"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A position need not say which history it is of. A replica whose writes were given up in a failover may come back with a higher
// one than any that has the writes made since, and then looks just like one that has been rebuilt and is rightly the furthest.
// So each replica that may have been ahead of a new holder is doubted, in the log, until it is seen to follow (inquiries.go).
//
// All that is known of a doubted replica is that it has the history up to that grant. It is chosen only if that would be enough, and
// no replica that is behind it is chosen either, so the shard may wait. It is passed over only on a second word: an operator's, or the last holder's.

// A replica is taken to be in another's history if it is this many times nearer to that than to where the two may have parted.
// Positions that begin with an epoch always are.
const nearness = 1000

// doubt returns nil unless the node's replica is doubted. Where the log may have missed a failover, any replica is until it is vouched for.
func (c *Chooser) doubt(id lease.ShardID, n lease.NodeID) *wire.Doubt {
	if d := c.loggedDoubt(id, c.office.Node(n).Name); d != nil || !c.office.MayLackDoubts() {
		return d
	}
	s, node := c.office.Shard(id), c.office.Node(n)
	if !node.Drained || n == s.Holder || slices.Contains(c.office.Succession(id).GetVouched(), node.Name) {
		return nil
	}
	return &wire.Doubt{Node: node.Name, Slight: true}
}

func (c *Chooser) loggedDoubt(id lease.ShardID, node string) *wire.Doubt {
	for _, d := range c.office.Succession(id).GetDoubts() {
		if d.Node == node {
			return d
		}
	}
	return nil
}

// prepareGrant logs the doubts that a grant raises, and the winner's own, which counts again if it never leads.
func (c *Chooser) prepareGrant(v *vacancy, won *bid) {
	if d := c.doubt(v.shard, won.node); d != nil && won.doubted && !won.sure {
		c.learn(v.shard, &wire.Learned_Shard{Suspended: d})
	}
	c.raiseDoubts(v, won)
}

// mayBePassed names the replicas that a grant may leave behind. Those that have been forgotten may come back too.
func (c *Chooser) mayBePassed(v *vacancy) (names []string) {
	s := c.office.Shard(v.shard)
	add := func(name string) {
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for _, d := range c.office.Succession(v.shard).GetDoubts() {
		add(d.Node)
	}
	for _, each := range slices.Concat(s.Candidates, s.Kept()) {
		add(c.office.Node(each.Node).Name)
	}
	add(v.lastHolder)
	return names
}

// raiseDoubts takes the bid that wins a vacancy, which may be nil.
func (c *Chooser) raiseDoubts(v *vacancy, won *bid) {
	s := c.office.Shard(v.shard)
	if won == nil || won.hasEveryWrite || !won.positioned && won.bidden {
		return
	}
	parted := won.position
	if won.doubted && !won.sure {
		parted = min(parted, won.parted)
	}
	unwrittenTo := parted
	if !won.bidden { // It is an heir. Zero would say that somebody may have led.
		unwrittenTo = max(1, c.office.Succession(v.shard).GetFloor(), c.office.Bound(v.shard).Position)
	}
	var doubts []*wire.Doubt
	for _, name := range c.mayBePassed(v) {
		var b *bid
		logged := c.loggedDoubt(v.shard, name)
		was := logged
		if n := c.office.NodeNamed(name); n != nil {
			b, was = v.bid(n.ID), c.doubt(v.shard, n.ID)
		}
		if b == won || b != nil && b.bidden && b.position <= parted {
			continue
		}
		d := &wire.Doubt{Node: name, Beyond: parted, Slight: won.reachedFloor, UnwrittenTo: unwrittenTo}
		if was != nil && (b == nil || !b.sure) {
			d = &wire.Doubt{Node: name, Beyond: min(was.Beyond, d.Beyond), Slight: was.Slight && d.Slight, AbandonedAt: was.AbandonedAt, Older: was.Older}
			if was.UnwrittenTo > 0 {
				d.UnwrittenTo = max(was.UnwrittenTo, parted)
			}
		}
		if logged == nil || d.Beyond != logged.Beyond || d.Slight != logged.Slight || d.UnwrittenTo != logged.UnwrittenTo {
			doubts = append(doubts, d)
		}
	}
	if len(doubts) > 0 {
		c.learn(v.shard, &wire.Learned_Shard{Token: uint64(s.Token), Doubts: doubts})
	}
}

// judgeDoubts marks the offers that cannot be chosen, and those of them that may be passed over.
func (c *Chooser) judgeDoubts(now mono.Instant, v *vacancy) {
	end, ended := c.endOfWrites(now, v)
	floor := c.floor(now, v)
	for i := range v.bids {
		b := &v.bids[i]
		b.hasEveryWrite = ended && b.position >= end
		b.reachedFloor = floor > 0 && b.position >= floor && c.planned(now, v)
		d := c.doubt(v.shard, b.node)
		b.parted = d.GetBeyond()
		b.doubted = d != nil && !c.speaksForTheShard(v, b.node) &&
			(!d.Slight || c.office.Node(b.node).Drained || c.standsApart(v.shard, b.node, b.position))
	}
	if !ended && c.office.Succession(v.shard).GetStopped() { // The log remembers what an earlier leader or vacancy was told.
		end = c.ownFloor(v)
	}
	for i := range v.bids {
		b := &v.bids[i]
		b.sure = b.doubted && b.stage == offered && c.inHistory(now, v, b)
		b.disputed = b.doubted && b.stage == offered && !b.sure && c.disputes(now, v, b)
		b.abandoned = b.disputed && (end > b.parted && v.furthestUndoubted() == end || c.disowned(v, b))
	}
}

// speaksForTheShard reports whether a node is the last holder, and not one whose doubt has come back since it may never have led.
func (c *Chooser) speaksForTheShard(v *vacancy, n lease.NodeID) bool {
	if n == 0 || n != c.office.Shard(v.shard).LastHolder {
		return false
	}
	d := c.loggedDoubt(v.shard, c.office.Node(n).Name)
	return d == nil || d.UnwrittenTo > 0 // That is from a grant which was not made.
}

func (v *vacancy) furthestUndoubted() (position uint64) {
	for i := range v.bids {
		if b := &v.bids[i]; b.stage == offered && !b.doubted {
			position = max(position, b.position)
		}
	}
	return position
}

// inHistory reports whether a doubted offer is of the shard's own history after all: it is where that is known to have been,
// or the last holder never got beyond the position at which the two may have parted.
func (c *Chooser) inHistory(now mono.Instant, v *vacancy, b *bid) bool {
	s, d, r := c.office.Shard(v.shard), c.doubt(v.shard, b.node), c.reports[v.shard]
	sound := []uint64{v.furthestUndoubted(), c.floor(now, v)}
	heard := false
	if last := v.bid(s.LastHolder); s.LastHolder == 0 || c.speaksForTheShard(v, s.LastHolder) {
		sound = append(sound, r.position)
		heard = r.stopped || last != nil && last.bidden && s.Continuous // It may have written after any other report.
	}
	switch {
	case slices.Contains(sound, b.position):
		return true
	case (s.Ending == lease.NeverLed || s.Ending == lease.Unknown) && d.UnwrittenTo > 0 && v.furthestUndoubted() <= d.UnwrittenTo: // Nobody has led since.
		return true
	case b.position == d.AbandonedAt:
		return false
	case heard && s.Ending != lease.NeverLed && !d.Older && slices.Max(sound) <= d.Beyond: // It cannot speak for the holders before it.
		return true
	}
	return slices.ContainsFunc(sound, func(p uint64) bool { return near(b.position, p, d.Beyond) })
}

// near takes zero for where the two may have parted if that is not known.
func near(position, other, parted uint64) bool {
	apart := max(position, other) - min(position, other)
	return apart == 0 || parted > 0 && other > parted && apart <= (other-parted)/nearness
}

// disputes reports whether a doubted offer may lack writes that the next holder must have, or that another has which could lead.
func (c *Chooser) disputes(now mono.Instant, v *vacancy, b *bid) bool {
	parted, t := b.parted, c.trouble(v.shard)
	bound := c.office.Bound(v.shard)
	unbounded := !bound.Allows(parted) && !near(b.position, bound.Position, parted) // The known position may be its own, so it proves no more than that.
	rival := func(other bid) bool {
		return other.stage == offered && other.position > parted && other.position != b.position && !t.by(other.node).spent()
	}
	if !c.office.Learns() { // No doubt can be ended, so it only puts a replica behind those that can be chosen.
		return slices.ContainsFunc(v.bids, func(other bid) bool { return rival(other) && !other.doubted && bound.Allows(other.position) })
	}
	return b.position > parted && (c.requiredPosition(now, v) > parted || unbounded || slices.ContainsFunc(v.bids, rival))
}

// disowned reports whether a replica stood still ahead of the holder, and an operator has drained it or the best of the others is just at the floor.
// The floor is all that a new leader has of the last holder's word. While nothing can be logged, the drain is enough.
func (c *Chooser) disowned(v *vacancy, b *bid) bool {
	drained, floor := c.office.Node(b.node).Drained, c.ownFloor(v)
	if !c.office.Learns() {
		return drained
	}
	return b.position == c.doubt(v.shard, b.node).AbandonedAt && (drained || floor > 0 && v.furthestUndoubted() == floor)
}
