package placement

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A position need not say which history it is of. A replica whose writes were given up in a failover may come back with a higher
// one than any that has the writes made since. So each replica that may have been ahead of a new holder is doubted, in the log.
// While the shard is led and that replica is live, the two are compared:
//
//   - one that is level with the holder, or has moved and is behind it, is doubted no more;
//   - one that stands still ahead of a holder which has got further since the grant is abandoned, for as long as it stays there.
//
// A holder's position may stay where its promotion left it, or be missing. That shows nothing, and the doubt ends if the replica moves on.
// So it is believed only once it has been seen to rise, or another replica has just the same.

// An inquiry is what has been heard under one lease of a shard that has doubts.
type inquiry struct {
	token   lease.Token
	sighted map[string]sighting // By node.
	// The holder's first position, and the furthest of a replica that is not doubted.
	first, witness uint64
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
		} else if d == nil && n != s.Holder {
			q.witness = max(q.witness, answer.Position)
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
	follows := seen && position > last.position && d.AbandonedAt == 0 && (mute || c.reports[id].position == q.first && last.outran > 0)
	if position <= d.Beyond || follows {
		c.clear(id, d)
		return
	}
	if position != last.position {
		q.sighted[d.Node] = sighting{position: position, moved: seen || d.AbandonedAt != 0 && position != d.AbandonedAt}
	}
	if mute || position == d.AbandonedAt {
		return
	}
	s := c.office.Shard(id)
	c.askHolder(now, s)
	for i, other := range s.Candidates {
		if other.Node != s.Holder && c.doubt(id, other.Node) == nil && c.hasSay(now, s, &s.Candidates[i]) {
			c.AskPosition(now, other.Node, s.Name)
		}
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
	switch {
	case seen.position == d.AbandonedAt: // It lacks the later writes no less for having been overtaken.
	case position == seen.position, position >= seen.position && seen.moved:
		c.clear(id, d)
	case position >= seen.position, position <= d.Beyond:
	case seen.outran < outranToBeSure:
		c.askHolder(now, c.office.Shard(id))
	case position == q.first && position != q.witness:
	default:
		c.learn(id, &wire.Learned_Shard{Doubts: []*wire.Doubt{{Node: d.Node, Beyond: d.Beyond, AbandonedAt: seen.position}}})
	}
}

func (c *Chooser) clear(id lease.ShardID, d *wire.Doubt) {
	c.learn(id, &wire.Learned_Shard{Cleared: []string{d.Node}})
}

// judgeDoubts marks the offers that are of a history which was given up, and those of which only an operator can tell.
func (c *Chooser) judgeDoubts(now mono.Instant, v *vacancy) {
	s := c.office.Shard(v.shard)
	end, ended := c.endOfWrites(now, v)
	borneOut := false
	sound := max(end, c.floor(now, v)) // How far the shard's own history is known to have got.
	for i := range v.bids {
		b := &v.bids[i]
		b.hasEveryWrite = ended && b.position >= end
		b.doubted = c.doubt(v.shard, b.node) != nil
		if b.stage == offered && !b.doubted {
			sound = max(sound, b.position)
			borneOut = borneOut || ended && b.position == end && b.node != s.LastHolder
		}
	}
	for i := range v.bids {
		b := &v.bids[i]
		b.abandoned, b.undecided = false, false
		switch d := c.doubt(v.shard, b.node); {
		case d == nil, b.position == 0:
		case b.position == d.AbandonedAt:
			b.abandoned = true
		case d.Beyond < sound && sound < b.position:
			n := c.office.Node(b.node)
			b.abandoned = n.Drained || borneOut && end == sound
			b.undecided = !b.abandoned && (sound == c.floor(now, v) || c.missedTheReign(s, n))
		}
	}
}

// missedTheReign reports whether a node's process began only when the shard's last holder had gone.
func (c *Chooser) missedTheReign(s *lease.Shard, n *lease.Node) bool {
	return n.Restart.Company > 0 && (s.LastHolder == 0 || n.Restart.At > min(s.VacatedAt(), c.office.Node(s.LastHolder).LastHeard()))
}
