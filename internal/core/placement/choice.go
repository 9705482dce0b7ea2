package placement

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/records"
	"tenure/internal/core/registry"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// Package succession says which offers may win. This file puts a canvass before that rule, and picks one among its winners.

// An offer is a candidate that has given its position for a vacant shard.
type offer struct {
	node     lease.NodeID
	standing standing
	position succession.Position // What the rule is sure of.
	failures int                 // Its recent ones, with this shard.
	heldLast bool                // It has just given the shard up, or had it revoked.
	favour   int                 // Above zero if the shard was yielded to this node, or by it for another's sake.
	priority int64
	load     int
}

// A standing is a reason to prefer one winner to another. The lower is the better.
type standing int8

const (
	named standing = iota - 1 // The shard was released for a move to it.
	sound
	ousted  // An operator has revoked its lease.
	drained // An operator has drained it.
	overdue // It has had its tries, but it is the one that has waited longest for another.
	spent   // It has had its tries.
)

// A ballot is a canvass as the rule sees it. Its two lists of offers are in the same order.
type ballot struct {
	succession.Vacancy
	offers []offer
}

// of returns the rule's form of a node's offer, or nil.
func (b *ballot) of(n lease.NodeID) *succession.Offer {
	if i := b.place(n); i >= 0 {
		return &b.Offers[i]
	}
	return nil
}

func (b *ballot) place(n lease.NodeID) int {
	return slices.IndexFunc(b.offers, func(o offer) bool { return o.node == n })
}

// readingOf returns what a bid says of a replica.
func (c *Chooser) readingOf(id lease.ShardID, answer *pb.BidRequest_Bid) succession.Reading {
	r := succession.Reading{Kind: kindOf(answer), Position: succession.Position{Epoch: answer.GetEpoch(), Offset: answer.Position}}
	if r.Kind == succession.Bare && c.leaderState.PolicyOf(c.leaderState.Shard(id)).GetOrdered() {
		r.Kind = succession.Ordered
	}
	return r
}

// kindOf takes a bid that does not decline. A node that keeps no position says so by leaving out the date.
func kindOf(answer *pb.BidRequest_Bid) succession.Kind {
	switch {
	case answer.CanvassedAt == 0:
		return succession.None
	case answer.Epoch != nil:
		return succession.Paired
	case answer.Ordered:
		return succession.Ordered
	}
	return succession.Bare
}

// ceiling returns the highest token that a shard can have had. A history that was given up may have issued any below the first revision.
func (c *Chooser) ceiling(s *lease.Shard) uint64 {
	if s.LastToken() == 0 {
		return c.leaderState.Revision()
	}
	return max(uint64(s.LastToken()), c.leaderState.FirstRevision())
}

// ballotOf takes the bids that stand, and also one that has been invited, if that is given. The result is good until the next call.
func (c *Chooser) ballotOf(now mono.Instant, v *vacancy, bids []bid, invitee *bid) *ballot {
	s, t, all := c.leaderState.Shard(v.shard), c.trouble(v.shard), &c.scratch.ballot
	all.offers = all.offers[:0]
	all.Vacancy = succession.Vacancy{
		Record: c.leaderState.CopyRecord(v.shard, &c.scratch.record), Offers: all.Offers[:0], Ceiling: c.ceiling(s), Fresh: s.LastToken() == 0, Lag: c.leaderState.MaxLag(v.shard),
		NeedsSecond: c.leaderState.PinnedTo(s) != 0 && !s.Continuous && len(s.Candidates)+len(s.Kept()) > 1,
		Declared:    c.leaderState.Declared(v.shard), HistoryLost: c.leaderState.FirstRevision() != 0,
	}
	if all.Lag != nil && (all.Exact || c.planned(now, v) && c.hasSay(now, s, s.Candidate(s.LastHolder))) {
		all.Lag = nil // Planned work loses nothing. The bound takes over only after a holder that has merely stopped.
	}
	for i := range bids {
		if b := &bids[i]; (b.stage == offered || b == invitee && b.bidden) && s.Candidate(b.node) != nil {
			c.addOffer(now, all, v, s, b, t.by(b.node))
		}
	}
	if t.waivesLag(all) {
		all.Lag = nil
	}
	all.NeedsSecond = all.NeedsSecond && len(all.Offers) == 1 && all.Offers[0].Kind != succession.None && all.offers[0].node != s.Successor
	for i := range all.offers {
		all.offers[i].position = all.Sure(&all.Offers[i])
	}
	return all
}

func (c *Chooser) addOffer(now mono.Instant, all *ballot, v *vacancy, s *lease.Shard, b *bid, failed failures) {
	n, candidate := c.leaderState.Glance(now, b.node), s.Candidate(b.node)
	o := offer{
		node: b.node, failures: failed.count, heldLast: b.node == s.LastHolder && s.Ending != lease.Lost,
		priority: c.Rank(s, candidate, false), load: c.load(now, c.node(b.node)), favour: c.favour(v.shard, b.node),
	}
	switch {
	case b.node == s.Successor && !n.Drained:
		o.standing = named
	case failed.spent():
		o.standing = spent
	case n.Drained:
		o.standing = drained
	case o.heldLast && s.Ending == lease.Ousted:
		o.standing = ousted
	}
	ruled := succession.Offer{Reading: b.reading, Unsure: b.unsure, Had: failed.had(b.reading)}
	ruled.Node, ruled.Restarted = n.Name, all.Quorum.Set() && c.leaderState.RestartedSinceRead(all.Record, b.node)
	// The backup may be older than the failover for which it was drained. Or that was before version 9, when a drain stood for a mark.
	ruled.Suspect = n.Drained && (all.Fresh && all.HistoryLost || c.leaderState.Upgraded() && b.node != s.LastHolder && !all.Names(n.Name))
	ruled.Foreign = all.Kind == succession.None && v.noteForeign(c.leaderState, b.reading.Epoch)
	switch {
	case candidate.Unfit:
		ruled.Role = succession.Unfit
	case c.barred(s, b.node):
		ruled.Role = succession.Excluded
	case o.standing == spent:
		ruled.Role = succession.Spent
	}
	all.offers, all.Offers = append(all.offers, o), append(all.Offers, ruled)
}

// A foreign token is one that a replica has offered as its epoch while another shard's lease had it.
type foreign struct {
	token lease.Token
	shard string
}

// noteForeign reports whether an epoch is such a token. It stays one though that lease ends, until its shard is retired, as in a split.
func (v *vacancy) noteForeign(table *registry.LeaderState, epoch uint64) bool {
	if owner := table.ShardOf(lease.Token(epoch)); epoch != 0 && owner.Token != 0 && owner.Name != v.name {
		v.foreign = &foreign{owner.Token, owner.Name}
	}
	return v.foreign != nil && uint64(v.foreign.token) == epoch && !table.Retired(v.foreign.shard)
}

// load counts a node's leases, and those that it is about to have.
func (c *Chooser) load(now mono.Instant, n *node) int {
	return int(c.leaderState.Glance(now, n.id).Held + n.invited)
}

// pick returns the best of the winners, or nil if there are none.
func pick(offers []offer, verdict succession.Verdict) (best *offer) {
	for i := range offers {
		if o := &offers[i]; verdict.Wins(i) && (best == nil || o.beats(best)) {
			best = o
		}
	}
	return best
}

func (a *offer) beats(b *offer) bool {
	return cmp.Or(
		cmp.Compare(max(b.standing, drained), max(a.standing, drained)),
		a.position.Compare(b.position),
		cmp.Compare(b.standing, a.standing),
		cmp.Compare(b.setbacks(), a.setbacks()),
		cmp.Compare(a.priority, b.priority),
		cmp.Compare(b.load, a.load),
	) > 0
}

// setbacks orders equals so that each is tried before any is tried again.
func (o *offer) setbacks() int {
	if o.favour > 0 && o.failures == 0 {
		return -o.favour
	}
	if o.heldLast {
		return 2*o.failures + 1
	}
	return 2 * o.failures
}

// choiceFor returns what the log must know of a grant to a bid that has been permitted, or nil.
func (c *Chooser) choiceFor(now mono.Instant, v *vacancy, s *lease.Shard, b *bid) *wire.Choice {
	forcedSuccessor, record := b.node == s.ForcedSuccessor(), c.leaderState.Record(v.shard)
	steady := record.Kind == b.reading.Kind && (record.Kind == succession.Paired || record.Kind == succession.None && len(v.bids) == 1)
	if !b.bidden || steady && !forcedSuccessor && record.Settled() && c.leaderState.MaxLag(v.shard) == nil && c.leaderState.Declared(v.shard) == nil {
		return nil
	}
	all := c.ballotOf(now, v, v.bids, b)
	first := all.Fresh && s.Ending == lease.Unknown && c.leaderState.FirstRevision() == 0 && record.Kind == succession.None
	if b.reading.Kind == succession.Bare && c.leaderState.KeepsThinRecords() { // The shard may have been led before version 10.
		first = false
	}
	choice, needed := all.ChoiceOf(all.of(b.node), forcedSuccessor, first, c.allGiveEpochs(s))
	if !needed {
		return nil
	}
	return records.EncodeChoice(s.Name, choice)
}

func (c *Chooser) allGiveEpochs(s *lease.Shard) bool {
	return !slices.ContainsFunc(slices.Concat(s.Candidates, s.Kept()), func(each lease.Candidate) bool {
		return c.node(each.Node).gives != succession.Paired
	})
}

// Standing returns how much of a led shard's history a bid is sure of, in terms that compare with its other replicas'. It reports
// false if the rule could not choose the replica at any position: it declines, does not fit, or is beyond its mark.
func (c *Chooser) Standing(id lease.ShardID, n lease.NodeID, answer *pb.BidRequest_Bid) (_ succession.Position, ok bool) {
	s, record, reading := c.leaderState.Shard(id), c.leaderState.Record(id), c.readingOf(id, answer)
	p := reading.Position
	if record.Kind != succession.Paired {
		p.Epoch = 0
	}
	proven := n == s.Holder || record.Proven(c.leaderState.Node(n).Name, reading) == reading.Offset
	return p, !answer.Decline && record.Fits(reading, c.ceiling(s)) && proven
}

// ForcedSuccessor returns the node that should have a waiting shard if its loss is accepted, or nothing if it does not wait or nobody has answered.
func (c *Chooser) ForcedSuccessor(now mono.Instant, id lease.ShardID) string {
	v := c.vacancies.at(id)
	if v == nil || v.lastBids == nil || v.obstacle == noObstacle {
		return ""
	}
	s := c.leaderState.Shard(id)
	live := slices.DeleteFunc(slices.Clone(*v.lastBids), func(b bid) bool { return !c.hasSay(now, s, s.Candidate(b.node)) || c.forbidden(s, b.node) })
	all := c.ballotOf(now, v, live, nil)
	for i, forcedSuccessor := 0, all.ForcedSuccessor(); i < len(all.Offers); i++ {
		if forcedSuccessor == &all.Offers[i] {
			return c.leaderState.Node(all.offers[i].node).Name
		}
	}
	return ""
}
