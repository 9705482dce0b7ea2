package placement

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
)

// A node says in its candidacy what is wrong with a standby, so a sound one costs nothing. The leader adds what it learns from answers:
// one that declines, does not fit or is too far behind is kept, and that standby is asked again until it is well. No choice goes by these.

// Only a max_lag says how far behind is too far, so such a shard's standbys are asked with every so many probes of its holder.
const probesPerInquiry = 10

// An inquiry has the answers of one shard's replicas that are bad, or that an operator has just asked for.
type inquiry struct {
	answers []answer
	askedAt mono.Instant // By an operator.
}

// An answer is a replica's last.
type answer struct {
	node      lease.NodeID
	reading   succession.Reading
	condition pb.Replica_Condition
	awaited   bool // An operator has asked for a newer one.
}

// answer returns nil if none is kept. The inquiry may be nil.
func (q *inquiry) answer(n lease.NodeID) *answer {
	for i := 0; q != nil && i < len(q.answers); i++ {
		if q.answers[i].node == n {
			return &q.answers[i]
		}
	}
	return nil
}

// answerOf returns the replica's answer, which is made if none is kept.
func (c *Chooser) answerOf(now mono.Instant, id lease.ShardID, n lease.NodeID) *answer {
	if c.inquiries[id] == nil {
		c.inquiries[id] = &inquiry{askedAt: now.Add(-time.Hour)}
	}
	if _, listed := c.probes.of.find(id); !listed && c.leaderState.Shard(id).Token != 0 { // A vacant shard is listed at its grant.
		c.probes.of.set(id, probe{})
		c.probes.rounds.push(wait{id, now.Add(probeEvery)})
	}
	if a := c.auctions.at(id); a != nil {
		a.probe = true
	}
	q := c.inquiries[id]
	if q.answer(n) == nil {
		q.answers = append(q.answers, answer{node: n})
	}
	return q.answer(n)
}

// misfit returns the answer of a standby whose position could not be compared with the others', or nil.
func (c *Chooser) misfit(id lease.ShardID) *answer {
	for i, s, q := 0, c.leaderState.Shard(id), c.inquiries[id]; q != nil && i < len(q.answers); i++ {
		if a := &q.answers[i]; a.condition == pb.Replica_NEEDS_REBUILD && a.node != s.Holder && s.Candidate(a.node) != nil {
			return a
		}
	}
	return nil
}

// keepAnswer takes the condition that a bid has shown.
func (c *Chooser) keepAnswer(now mono.Instant, id lease.ShardID, n lease.NodeID, reading succession.Reading, condition pb.Replica_Condition) {
	c.risks.current = false // It may also have shown which kind of position its node gives.
	if c.inquiries[id].answer(n) != nil || condition != 0 && c.leaderState.Shard(id).Candidate(n) != nil {
		*c.answerOf(now, id, n) = answer{node: n, reading: reading, condition: condition}
	}
}

// takeDecline takes any bid that declines, and is not the holder's.
func (c *Chooser) takeDecline(now mono.Instant, id lease.ShardID, n lease.NodeID) {
	condition := pb.Replica_DOWN
	if candidate := c.leaderState.Shard(id).Candidate(n); candidate == nil || candidate.Unfit || !c.canLag(id) { // It may only be unwilling.
		condition = 0
	}
	c.keepAnswer(now, id, n, succession.Reading{}, condition)
}

// takeReading takes any other bid that is not the holder's.
func (c *Chooser) takeReading(now mono.Instant, id lease.ShardID, n *lease.Node, reading succession.Reading, canvassedAt uint64) {
	s, record := c.leaderState.Shard(id), c.leaderState.Record(id)
	var condition pb.Replica_Condition
	switch {
	case !record.Fits(reading, c.ceiling(s)):
		condition = pb.Replica_NEEDS_REBUILD
	case s.Token == 0:
	case canvassedAt >= record.MarkedAt && record.HasMark(n.Name) && record.Disproves(reading):
		c.news.Proven = append(c.news.Proven, s.Name)
	case c.tooFarBehind(id, reading):
		condition = pb.Replica_BEHIND
	}
	c.keepAnswer(now, id, n.ID, reading, condition)
}

// tooFarBehind reports whether a standby is further from the known position than the shard's max_lag or quorum allows.
func (c *Chooser) tooFarBehind(id lease.ShardID, reading succession.Reading) bool {
	record := c.leaderState.Gist(id)
	position, known := reading.Position, record.Known
	if record.Kind != succession.Paired {
		position.Epoch, known.Epoch = 0, 0
	}
	if c.measuredByLag(id) {
		return !position.Within(*c.leaderState.MaxLag(id), known)
	}
	return (record.Quorum || record.Kind == succession.Paired) && position.Below(known)
}

// askStandbys asks those whose last answers were bad, and those that are marked unless they are known to give only bare numbers.
// It reports whether the shard must be looked at again.
func (c *Chooser) askStandbys(now mono.Instant, id lease.ShardID, s *lease.Shard, record *succession.Record) (again bool) {
	q, all := c.pruneInquiry(now, id), c.probes.of.at(id).rounds%probesPerInquiry == probesPerInquiry-1 && c.measuredByLag(id)
	if q == nil && !all && !record.Marked() {
		return false
	}
	for i, each := range s.Candidates {
		n, last := c.leaderState.Node(each.Node), q.answer(each.Node)
		mayEndMark := record.HasMark(n.Name) && (c.node(n.ID).givesAs != n.Incarnation || c.node(n.ID).gives >= succession.Ordered)
		if each.Node != s.Holder && (all || mayEndMark || last != nil && last.condition != 0) {
			again = true
			if c.hasSay(now, s, &s.Candidates[i]) {
				c.AskPosition(now, each.Node, s.Name)
			}
		}
	}
	return again || q != nil
}

// pruneInquiry drops the answers that are of no more use, and returns the shard's inquiry unless that has left none.
func (c *Chooser) pruneInquiry(now mono.Instant, id lease.ShardID) *inquiry {
	s, q := c.leaderState.Shard(id), c.inquiries[id]
	if q == nil || now.Sub(q.askedAt) < 2*probeEvery {
		return q
	}
	c.risks.current = false
	q.answers = slices.DeleteFunc(q.answers, func(a answer) bool {
		candidate := s.Candidate(a.node)
		return a.condition == 0 || a.node == s.Holder || candidate == nil || candidate.Unfit // The last is not asked, and speaks for itself.
	})
	if len(q.answers) > 0 {
		return q
	}
	delete(c.inquiries, id)
	return nil
}

// inquire asks each live replica of a led shard for its position, for an operator.
func (c Explainer) inquire(now mono.Instant, id lease.ShardID) {
	s, q := c.leaderState.Shard(id), c.inquiries[id]
	if s.Token == 0 || !c.canLag(id) || q != nil && now.Sub(q.askedAt) < probeEvery {
		return
	}
	for _, each := range s.Candidates {
		if c.leaderState.Glance(now, each.Node).Live && pb.Replica_Condition(each.Condition) != pb.Replica_DOWN {
			c.answerOf(now, id, each.Node).awaited = true
			c.inquiries[id].askedAt = now
			c.AskPosition(now, each.Node, s.Name)
		}
	}
}

// conditionOf returns what is known to be wrong with a replica. One whose node is silent is down.
func (c *Chooser) conditionOf(now mono.Instant, id lease.ShardID, candidate lease.Candidate) pb.Replica_Condition {
	switch last := c.inquiries[id].answer(candidate.Node); {
	case !c.leaderState.Glance(now, candidate.Node).Live:
		c.noteLife(c.node(candidate.Node), false) // So a count that has met a brief silence is made again.
		return pb.Replica_DOWN
	case candidate.Condition == 0 && last != nil && candidate.Node != c.leaderState.Shard(id).Holder:
		return last.condition
	}
	return pb.Replica_Condition(candidate.Condition)
}

// ailing yields the standbys that are in a bad condition. A node that has died counts until it stands again or is forgotten,
// and one that has stopped in good order does not.
func (c *Chooser) ailing(now mono.Instant, id lease.ShardID, yield func(lease.NodeID, pb.Replica_Condition)) {
	s := c.leaderState.Shard(id)
	if s.Token == 0 || s.Retired {
		return
	}
	for _, each := range s.Candidates {
		if condition := c.conditionOf(now, id, each); condition != 0 && each.Node != s.Holder {
			yield(each.Node, condition)
		}
	}
	for _, each := range s.Kept() {
		if each.Node != s.Holder && c.leaderState.Node(each.Node).CutShort {
			yield(each.Node, pb.Replica_DOWN)
		}
	}
}
