package placement

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A position need not say which history it is of. A replica whose writes were given up in a failover may come back with a higher
// one than any that has the writes made since. So each replica that may have been ahead of a new holder is doubted, in the log.
// While the shard is led and that replica is live, the two are compared:
//
//   - one that is level with the holder is doubted no more, and nor is one that moves, unless it is drained or stays ahead of a holder that moves too;
//   - one that stands still ahead of a holder whose position is seen to rise is abandoned, for as long as it stays there.
//
// An abandoned replica comes last, and so does a doubted one that an operator has drained. Any other is believed: a holder's position
// may stay where its promotion left it, or be missing, so a rebuilt replica can look just the same.

// An inquiry is what has been heard under one lease of a shard that has doubts.
type inquiry struct {
	token   lease.Token
	sighted map[string]sighting // By node.
	first   uint64              // The holder's first position.
}

// A sighting is a doubted replica's latest position, and how often the holder has given its own since.
type sighting struct {
	position uint64
	outran   int
	moved    bool
}

// The holder's first answer after a sighting may have been read before it.
const outranToBeSure = 2

type inquiries struct {
	of     map[lease.ShardID]*inquiry
	rounds queue[wait] // Each of those, once.
}

// doubt returns nil unless the node's replica is doubted.
func (c *Chooser) doubt(id lease.ShardID, n lease.NodeID) *wire.Doubt {
	for _, d := range c.office.Succession(id).GetDoubts() {
		if d.Node == c.office.Node(n).Name {
			return d
		}
	}
	return nil
}

// raiseDoubts takes a vacancy whose shard has just been granted.
func (c *Chooser) raiseDoubts(v *vacancy) {
	s := c.office.Shard(v.shard)
	won := v.bid(s.Holder)
	if won == nil || won.hasEveryWrite || !won.positioned && (won.bidden || !c.canLag(s)) {
		return
	}
	var doubts []*wire.Doubt
	for _, other := range slices.Concat(s.Candidates, s.Kept()) {
		b := v.bid(other.Node)
		behind := b != nil && b.bidden && b.position <= won.position
		if other.Node != s.Holder && !behind && (won.doubted || c.doubt(v.shard, other.Node) == nil) {
			doubts = append(doubts, &wire.Doubt{Node: c.office.Node(other.Node).Name, Beyond: won.position})
		}
	}
	if len(doubts) > 0 {
		c.learn(v.shard, &wire.Learned_Shard{Doubts: doubts})
	}
}

// inquire asks the live replicas that are doubted where they are, and sees that they will be asked again.
func (c *Chooser) inquire(now mono.Instant, id lease.ShardID) {
	s, doubts := c.office.Shard(id), c.office.Succession(id).GetDoubts()
	if len(doubts) == 0 || s.Token == 0 {
		return
	}
	if c.inquiries.of[id] == nil {
		c.inquiries.rounds.push(wait{id, now.Add(probeEvery)})
	}
	if q := c.inquiries.of[id]; q == nil || q.token != s.Token {
		c.inquiries.of[id] = &inquiry{token: s.Token, sighted: map[string]sighting{}}
	}
	for _, d := range doubts {
		if n := c.office.NodeNamed(d.Node); n != nil && c.hasSay(now, s, s.Candidate(n.ID)) {
			c.AskPosition(now, n.ID, s.Name)
		}
	}
}

func (c *Chooser) repeatInquiries(now mono.Instant) {
	for id := range due(&c.inquiries.rounds, now, probesPerTick) {
		if len(c.office.Succession(id).GetDoubts()) == 0 || c.office.Shard(id).Token == 0 {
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
	switch {
	case q == nil, q.token != s.Token:
	case !c.fromHolder(s, n, answer):
		if d := c.doubt(id, n); d != nil && !answer.Decline && !predates(answer, s.Token) {
			c.sight(now, id, d, answer.Position)
		}
	case answer.Decline:
		if !answer.Following && !c.node(n).tells && q.first == 0 && !c.office.Succession(id).GetMute() {
			c.learn(id, &wire.Learned_Shard{Token: uint64(s.Token), Mute: true}) // An earlier `tenure hold` steps down at the third question.
		}
	default:
		q.first = cmp.Or(q.first, answer.Position)
		for _, d := range c.office.Succession(id).GetDoubts() {
			c.compare(now, id, d, answer.Position)
		}
	}
}

// sight takes a doubted replica's position.
func (c *Chooser) sight(now mono.Instant, id lease.ShardID, d *wire.Doubt, position uint64) {
	q := c.inquiries.of[id]
	last, seen := q.sighted[d.Node]
	mute := c.office.Succession(id).GetMute()
	undrained := !c.office.NodeNamed(d.Node).Drained // It may only be replaying its own log, and then a drain must still keep it out.
	follows := seen && position > last.position && (mute || c.reports[id].position == q.first && last.outran > 0)
	if undrained && (position <= d.Beyond || follows) {
		c.clear(id, d)
		return
	}
	if position != last.position {
		q.sighted[d.Node] = sighting{position: position, moved: undrained && (seen || d.AbandonedAt != 0 && position != d.AbandonedAt)}
	}
	if !mute {
		c.askHolder(now, c.office.Shard(id))
	}
}

// compare takes the holder's position.
func (c *Chooser) compare(now mono.Instant, id lease.ShardID, d *wire.Doubt, position uint64) {
	q := c.inquiries.of[id]
	seen, found := q.sighted[d.Node]
	if !found {
		return
	}
	seen.outran++
	q.sighted[d.Node] = seen
	switch n := c.office.NodeNamed(d.Node); {
	case n == nil, seen.position == d.AbandonedAt && position != seen.position:
	case position == seen.position && n.Drained && (seen.outran > 1 || d.AbandonedAt == position): // The holder may be only passing it.
	case position == seen.position, position >= seen.position && seen.moved:
		c.clear(id, d)
	case position >= seen.position, position <= d.Beyond:
	case seen.outran < outranToBeSure:
		c.askHolder(now, c.office.Shard(id))
	case position == q.first:
	default:
		c.learn(id, &wire.Learned_Shard{Doubts: []*wire.Doubt{{Node: d.Node, Beyond: d.Beyond, AbandonedAt: seen.position}}})
	}
}

func (c *Chooser) clear(id lease.ShardID, d *wire.Doubt) {
	c.learn(id, &wire.Learned_Shard{Cleared: []string{d.Node}})
}

// judgeDoubts marks the offers that are to come last, unless no other is to be had.
func (c *Chooser) judgeDoubts(now mono.Instant, v *vacancy) {
	s := c.office.Shard(v.shard)
	end, ended := c.endOfWrites(now, v)
	var best uint64 // Of the offers that are not doubted.
	for i := range v.bids {
		b := &v.bids[i]
		b.hasEveryWrite = ended && b.position >= end
		b.doubted = c.doubt(v.shard, b.node) != nil || !c.office.Learns() && b.node != s.LastHolder && c.office.Glance(now, b.node).Drained
		if b.stage == offered && !b.doubted {
			best = max(best, b.position)
		}
	}
	sound := max(best, end, c.floor(now, v)) // How far the shard's own history is known to have got.
	target := v.bid(s.Successor)
	arrived := ended && target != nil && target.stage == offered && target.position == end // An operator wants it, and it has all that the holder had.
	others := false
	for i := range v.bids {
		b, d := &v.bids[i], c.doubt(v.shard, v.bids[i].node)
		passes := func(later uint64) bool { return b.doubted && d.GetBeyond() < later && later < b.position }
		unwanted := (passes(sound) || passes(best) && b.position < sound) && c.office.Node(b.node).Drained
		b.abandoned = b.position > 0 && b.position == d.GetAbandonedAt() || arrived && passes(sound) || unwanted
		run := v.decliners[b.node]
		others = others || !b.abandoned && b.stage != out && (b.stage != declined || run.latest.Sub(run.first) < timing.ReplicaWait)
	}
	for i := range v.bids {
		v.bids[i].abandoned = v.bids[i].abandoned && others
	}
}
