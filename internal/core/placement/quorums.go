package placement

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/records"
	"tenure/internal/core/succession"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A quorum speaks only of the writes beyond the known position, so it is logged together with a position that the holder has read
// since the call came. Until then it is a wish, which only this leader knows of. The call waits, and its caller repeats it at the next.

// A wish is a quorum that a call has asked for.
type wish struct {
	*order
	token  lease.Token
	quorum succession.Quorum
}

// An order is what the wishes of one call share.
type order struct {
	date    uint64
	after   uint64 // The revision when the call came. A reading with a later date was begun after that.
	asked   bool
	byNode  bool // Otherwise it is an operator's.
	shards  []lease.ShardID
	until   mono.Instant // Its caller is taken to have gone by then.
	refusal *pb.Refusal
}

// wishOf returns nil unless the shard has a wish that may yet be logged.
func (c *Chooser) wishOf(now mono.Instant, id lease.ShardID) *wish {
	w := c.wishes[id]
	if w != nil && (now >= w.until || w.token != c.leaderState.Shard(id).Token || c.leaderState.Record(id).QuorumSetAt > w.date) {
		delete(c.wishes, id)
		return nil
	}
	return w
}

// SetQuorums takes a call, again and again until it is done or refused. While the call's wishes are open, each time costs one step.
func (c *Chooser) SetQuorums(now mono.Instant, r *pb.QuorumRequest) (done bool, _ *pb.Refusal) {
	date := r.GetIfNoneSince()
	if date > c.leaderState.Revision() {
		return false, pb.Refuse(pb.Reason_INVALID, "if_none_since is %d, and the cluster is only at revision %d", date, c.leaderState.Revision())
	}
	var wishes []*wish
	o := &order{date: date, byNode: r.Node != "", after: c.leaderState.Revision(), until: now.Add(timing.ReplicaWait)}
	for _, each := range r.Shards {
		id := c.leaderState.ShardNamed(each.Shard)
		quorum, record := records.QuorumOf(each.Quorum, func(name string) string { return name }), c.leaderState.Record(id)
		if r.Node != "" {
			if refusal := c.leaderState.Fence(&pb.ReleaseRequest{Shard: each.Shard, Token: each.Token, Node: r.Node, Incarnation: r.Incarnation}); refusal != nil {
				return false, refusal
			}
		}
		switch w := c.wishOf(now, id); {
		case record.QuorumSetAt > date && record.Quorum.Equal(quorum):
			continue
		case record.QuorumSetAt > date:
			refusal := pb.Refuse(pb.Reason_TOO_OLD, "the quorum of shard %s has been set since the revision given; ask again with a later one", each.Shard)
			refusal.Revision = c.leaderState.Revision()
			return false, refusal
		case w != nil && w.date == date && w.quorum.Equal(quorum):
			return false, c.pursue(now, w.order)
		case w != nil: // Another call is ahead of this one, and will outdate it or be given up.
			return false, nil
		}
		if refusal := c.refuseQuorum(r, each, c.leaderState.Shard(id)); refusal != nil {
			return false, refusal
		}
		wishes, o.shards = append(wishes, &wish{o, c.leaderState.Shard(id).Token, quorum}), append(o.shards, id)
	}
	if len(wishes) == 0 {
		return true, nil
	}
	for i, id := range o.shards {
		c.wishes[id] = wishes[i]
		if w := wishes[i]; !c.leaderState.Record(id).NeedsReading(w.quorum) {
			news := c.log(id, w.token, wire.Reported_Shard_MEASURED, succession.Reading{})
			news.Quorum, news.IfNoneSince = records.DescribeQuorum(w.quorum), &o.date
		}
	}
	c.leaderState.Report(c.news) // Even if it is empty: it takes the revision past that of any reading which is under way.
	c.news = &wire.Reported{}
	c.orders.push(o)
	return false, nil
}

func (c *Chooser) refuseQuorum(r *pb.QuorumRequest, each *pb.QuorumRequest_Shard, s *lease.Shard) *pb.Refusal {
	switch {
	case s.Name == "":
		return pb.Refuse(pb.Reason_NOT_FOUND, "shard %s has no holder and no candidates", each.Shard)
	case !c.leaderState.InUse(s):
		return pb.Refuse(pb.Reason_CONFLICT, "shard %s is not led, and a quorum is set only with its holder's position; try again once it is", each.Shard)
	}
	present := c.leaderState.Record(c.leaderState.ShardNamed(each.Shard)).Quorum
	if own := s.Candidate(s.Holder); r.Node == "" && each.Quorum == nil && own != nil && own.Declares {
		return pb.Refuse(pb.Reason_CONFLICT, "the holder of shard %s declares its quorum, and its database keeps to that; "+
			"under tenure hold, remove it from the shards file, and send SIGHUP", each.Shard)
	}
	// The holder's own copy counts. A database that is only told of other members would go on confirming with one copy too few among them.
	if holder := c.leaderState.Node(s.Holder).Name; present.Has(holder) && int(each.Quorum.GetCopies()) >= present.Copies && !slices.Contains(each.Quorum.Members, holder) {
		return pb.Refuse(pb.Reason_CONFLICT, "%s leads shard %s, and its copy counts towards the quorum; move the shard before you leave it out", holder, each.Shard)
	}
	if r.Node != "" { // The holder says what its database does, so that is the truth even of a member that has yet to stand.
		return nil
	}
	// A member is replaced by way of a quorum that has both the old and the new, and the old may have left by then.
	keepsAll := !slices.ContainsFunc(present.Members, func(member string) bool { return !slices.Contains(each.Quorum.GetMembers(), member) })
	for _, member := range each.Quorum.GetMembers() {
		if n := c.leaderState.NodeNamed(member); (n == nil || !s.Has(n.ID)) && !(keepsAll && present.Has(member)) {
			return pb.Refuse(pb.Reason_INVALID, "node %s does not stand for shard %s, so it cannot be a member of its quorum", member, each.Shard)
		}
	}
	return nil
}

// pursue takes an order whose caller still waits. It asks the holders once the revision has moved on.
func (c *Chooser) pursue(now mono.Instant, o *order) *pb.Refusal {
	if o.refusal != nil {
		o.until = now // The holder may have been mended by the next call.
		return o.refusal
	}
	o.until = now.Add(timing.ReplicaWait)
	if o.asked || c.leaderState.Revision() == o.after {
		return nil
	}
	o.asked = true
	for _, id := range o.shards {
		if _, listed := c.probes.of.find(id); c.leaderState.Shard(id).Token != 0 && c.ask(now, id) && !listed {
			c.probes.rounds.push(wait{id, now.Add(probeEvery)})
		}
	}
	return nil
}

// takeWish takes the holder's answer to a probe, and returns the wish that can be logged with it, or nil.
func (c *Chooser) takeWish(now mono.Instant, id lease.ShardID, answer *pb.BidRequest_Bid, reading succession.Reading) *wish {
	w, s := c.wishOf(now, id), c.leaderState.Shard(id)
	switch {
	case w == nil, !c.leaderState.Record(id).NeedsReading(w.quorum), answer.Decline, answer.Following, answer.Last:
	case answer.OwnsQuorum && !w.byNode:
		w.refusal = pb.Refuse(pb.Reason_CONFLICT, "the holder of shard %s sets its database's quorum itself, and would not keep this one; "+
			"under tenure hold, give copies and members in the shards file, and send SIGHUP", s.Name)
	case answer.Epoch == nil && !answer.Ordered: // A policy will not do: a node that knows of neither reports no restarts.
		w.refusal = pb.Refuse(pb.Reason_INVALID, "the holder of shard %s gives no epoch, and a quorum needs one; "+
			"have its nodes give an epoch, or have them say that their numbers are ordered", s.Name)
	case !c.leaderState.Record(id).Intact(c.leaderState.Node(s.Holder).Name, uint64(s.Token)):
		w.refusal = pb.Refuse(pb.Reason_CONFLICT, "the holder of shard %s has restarted since its lease began, and may lack writes that it has confirmed; "+
			"move the shard, and try again", s.Name)
	case answer.CanvassedAt <= w.after:
		if w.asked {
			c.ask(now, id)
		}
	case !succession.CanVouch(reading, uint64(w.token)):
		w.refusal = pb.Refuse(pb.Reason_CONFLICT, "the holder of shard %s gives epoch %d, and its token is %d; it must store its token first", s.Name, reading.Epoch, w.token)
	default:
		return w
	}
	return nil
}

// dropOrders forgets the wishes of calls that are over.
func (c *Chooser) dropOrders(now mono.Instant) {
	for budget := sliceSize; budget > 0 && c.orders.len() > 0 && now >= c.orders.first().until; {
		o := c.orders.pop()
		for _, id := range o.shards {
			c.wishOf(now, id)
		}
		budget -= 1 + len(o.shards)
	}
}

// liveMembers counts the live members of the shard's quorum other than its holder: first those that have not restarted, and then all.
func (c *Chooser) liveMembers(now mono.Instant, s *lease.Shard, record *succession.Record) (sound, all int) {
	for _, each := range s.Candidates {
		if n := c.leaderState.Glance(now, each.Node); each.Node != s.Holder && n.Live && record.Quorum.Has(n.Name) {
			all++
			if !c.leaderState.RestartedSinceRead(record, each.Node) {
				sound++
			}
		}
	}
	return sound, all
}

// mayElect reports whether the shard has a quorum, and enough of its members are live to choose a holder.
func (c *Chooser) mayElect(now mono.Instant, s *lease.Shard, record *succession.Record) bool {
	if !record.Quorum.Set() {
		return false
	}
	sound, all := c.liveMembers(now, s, record)
	return succession.Elects(len(record.Quorum.Members), record.Quorum.Copies, all, sound)
}
