package placement

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// While a shard is led, its doubted replicas are compared with the others. One follows the holder if it is level with the furthest
// of those, or keeps reaching where they have been. That it rises shows nothing, since it may be replaying its own log.

// A replica follows after so many laps, if it is then not ahead. Where the others' readings are old it always is, and that takes more.
const lapsBehind, lapsAhead = 2, 5

// An inquiry is what has been heard under one lease of a shard that has doubts.
type inquiry struct {
	token    lease.Token
	furthest uint64 // Of the positions that the holder and the undoubted standbys have given.
	asked    bool   // Those have been asked in this round.
	chases   map[lease.NodeID]chase
}

// A chase is a doubted replica's part in an inquiry. In each lap the others reach where it began, and it then rises to where they were.
type chase struct {
	position    uint64
	since       mono.Instant // When it first gave that.
	still       bool         // It has given that again in a later round.
	start, goal uint64       // Of this lap. The goal is zero until the others have reached the start.
	laps        int
}

type inquiries struct {
	of     map[lease.ShardID]*inquiry
	rounds queue[wait] // Each of those, once.
}

func (c *Chooser) needsInquiry(id lease.ShardID) bool {
	s := c.office.Shard(id)
	if s.Token == 0 || !c.office.Learns() {
		return false
	}
	return len(c.office.Succession(id).GetDoubts()) > 0 ||
		c.office.MayLackDoubts() && slices.ContainsFunc(s.Candidates, func(each lease.Candidate) bool { return c.doubt(id, each.Node) != nil })
}

// inquire asks the live replicas that are doubted where they are, and sees that they will be asked again.
func (c *Chooser) inquire(now mono.Instant, id lease.ShardID) {
	if !c.needsInquiry(id) {
		return
	}
	s := c.office.Shard(id)
	if c.inquiries.of[id] == nil {
		c.inquiries.rounds.push(wait{id, now.Add(probeEvery)})
	}
	if q := c.inquiries.of[id]; q == nil || q.token != s.Token {
		c.inquiries.of[id] = &inquiry{token: s.Token, chases: map[lease.NodeID]chase{}}
	}
	c.inquiries.of[id].asked = false
	for i, each := range s.Candidates {
		if c.doubt(id, each.Node) != nil && c.hasSay(now, s, &s.Candidates[i]) {
			c.AskPosition(now, each.Node, s.Name)
		}
	}
}

// inquireAfterDrained finds the doubts that no entry has raised. It looks again only if the node's drain or its candidacies have changed.
func (c *Chooser) inquireAfterDrained(record *lease.Node) {
	n, as := c.node(record.ID), [...]uint64{record.DrainedAt, record.Incarnation, uint64(len(record.Stands))}
	if c.office.Learns() && c.office.MayLackDoubts() && n.inquiredAs != as && !n.inquire.queued {
		n.inquiredAs = as
		c.startWalk(&n.inquire, len(record.Stands))
	}
}

func (c *Chooser) inquireAfter(now mono.Instant, _ *node, id lease.ShardID) { c.inquire(now, id) }

func (c *Chooser) repeatInquiries(now mono.Instant) {
	for id := range due(&c.inquiries.rounds, now, probesPerTick) {
		if !c.needsInquiry(id) {
			delete(c.inquiries.of, id)
			continue
		}
		c.inquiries.rounds.push(wait{id, now.Add(probeEvery)})
		c.inquire(now, id)
	}
}

// takeEvidence takes any bid for a shard that is not vacant.
func (c *Chooser) takeEvidence(now mono.Instant, id lease.ShardID, n lease.NodeID, answer *pb.BidRequest_Bid) {
	s, q := c.office.Shard(id), c.inquiries.of[id]
	if q == nil || q.token != s.Token || predates(answer, s.Token) || n == s.Holder && !c.fromHolder(s, n, answer) {
		return
	}
	switch d, mute := c.doubt(id, n), c.office.Succession(id).GetMute(); {
	case answer.Decline:
		if n == s.Holder && !answer.Following && !c.node(n).tells && c.reports[id].position == 0 && !mute {
			c.learn(id, &wire.Learned_Shard{Token: uint64(s.Token), Mute: true}) // An earlier `tenure hold` steps down at the third question.
		}
	case d == nil:
		q.furthest = max(q.furthest, answer.Position)
		for _, each := range s.Candidates {
			c.compare(id, each.Node, n == s.Holder)
		}
	case answer.Position == d.Beyond && (!c.office.Node(n).Drained || answer.CanvassedAt == 0):
		c.clear(id, d)
	default:
		q.sight(now, n, answer.Position)
		c.askTheUndoubted(now, id, mute)
	}
}

func (c *Chooser) askTheUndoubted(now mono.Instant, id lease.ShardID, mute bool) {
	s, q := c.office.Shard(id), c.inquiries.of[id]
	if q.asked {
		return
	}
	q.asked = true
	if !mute {
		c.askHolder(now, s)
	}
	for i, each := range s.Candidates {
		if each.Node != s.Holder && c.doubt(id, each.Node) == nil && c.hasSay(now, s, &s.Candidates[i]) {
			c.AskPosition(now, each.Node, s.Name)
		}
	}
}

// sight takes a doubted replica's position.
func (q *inquiry) sight(now mono.Instant, n lease.NodeID, position uint64) {
	r, seen := q.chases[n]
	switch {
	case !seen, position < r.position:
		r = chase{position: position, since: now, start: position}
	case position == r.position:
		r.still = now.Sub(r.since) >= probeEvery/2
	case r.goal != 0 && position >= r.goal:
		r = chase{position: position, since: now, start: position, laps: r.laps + 1}
	default:
		r.position, r.since, r.still = position, now, false
	}
	q.chases[n] = r
}

// compare takes any candidate, when the holder or an undoubted standby has just given its position.
func (c *Chooser) compare(id lease.ShardID, n lease.NodeID, withHolder bool) {
	q, d := c.inquiries.of[id], c.doubt(id, n)
	r, seen := q.chases[n]
	if d == nil || !seen || q.furthest < d.Beyond {
		return
	}
	switch ahead := r.position > q.furthest; {
	case r.position > 0 && r.position == d.AbandonedAt: // If it is level, the holder may be only passing it.
	case r.position == q.furthest, r.laps >= lapsBehind && !ahead, r.laps >= lapsAhead:
		c.clear(id, d)
	case !ahead && r.goal == 0:
		r.goal = q.furthest
		q.chases[n] = r
	case ahead && r.still && withHolder && q.furthest > d.Beyond:
		c.learn(id, &wire.Learned_Shard{Token: uint64(q.token), Doubts: []*wire.Doubt{{Node: d.Node, Beyond: d.Beyond, Slight: d.Slight, UnwrittenTo: d.UnwrittenTo, AbandonedAt: r.position}}})
	}
}

func (c *Chooser) clear(id lease.ShardID, d *wire.Doubt) {
	news := &wire.Learned_Shard{Cleared: []string{d.Node}}
	if c.office.MayLackDoubts() {
		news.Vouched = news.Cleared
	}
	c.learn(id, news)
}

// standsApart reports whether a standby's position is one at which it stood still ahead of the holder, and that is not there now.
func (c *Chooser) standsApart(id lease.ShardID, n lease.NodeID, position uint64) bool {
	return position > 0 && position == c.doubt(id, n).GetAbandonedAt() && position != c.reports[id].position
}
