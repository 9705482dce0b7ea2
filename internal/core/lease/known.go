package lease

import (
	"maps"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A candidate may ask that its shard goes to no replica more than a max_lag behind the last known position. That position is
// logged, since it is needed just when the holder has gone, and perhaps the leader too. Other shards pay nothing for this.
//
// It belongs to the shard. It outlasts every candidacy and node, a retirement and a restore, or any of those and then a start of the
// replica that lags would get round it. Only so that one node cannot fill the table does it count towards some node's share.

// maxReaching bounds the positions that are on their way through the log. One beyond it is dropped, and asked for again.
const maxReaching = 4 * pb.MaxShards

type bounds struct {
	maxLags map[candidacy]uint64
	known   map[ShardID]lastKnown
}

type candidacy struct {
	shard ShardID
	node  NodeID
}

// A lastKnown is a wire.Known.
type lastKnown struct {
	position, maxLag uint64
	node             NodeID // To whose share it counts, if any.
	set, overruled   bool
}

// A Bound says how far behind a shard's next holder may be.
type Bound struct {
	Set              bool
	MaxLag, Position uint64
}

// Allows reports whether a replica at a position is near enough.
func (b Bound) Allows(position uint64) bool {
	return !b.Set || position >= b.Position || b.Position-position <= b.MaxLag
}

// Bounded reports whether a candidate asks for a max_lag, or the shard has a known position.
// In a fleet that has no bounds it spares the cache miss of looking at the candidates.
func (t *Table) Bounded(s *Shard) bool {
	return s.known || len(t.bounds.maxLags) > 0 && slices.ContainsFunc(s.Candidates, func(c Candidate) bool { return c.bounded })
}

// Bound returns the least max_lag that the shard's candidates ask for, or else the one under which its position was logged.
func (t *Table) Bound(id ShardID) Bound {
	if len(t.bounds.known)+len(t.bounds.maxLags) == 0 || !t.Bounded(t.Shard(id)) {
		return Bound{}
	}
	k := t.bounds.known[id]
	if asked := t.askedLag(id); asked != nil {
		k.maxLag = *asked
	}
	return Bound{true, k.maxLag, k.position}
}

// AsksForBound reports whether any of the shard's candidates does.
func (t *Table) AsksForBound(id ShardID) bool { return t.askedLag(id) != nil }

func (t *Table) askedLag(id ShardID) (least *uint64) {
	for _, c := range t.Shard(id).Candidates {
		if lag := t.bounds.maxLags[candidacy{id, c.Node}]; c.bounded && (least == nil || lag < *least) {
			least = &lag
		}
	}
	return least
}

// lagToLog returns the bound to log with a position that the node has given, or nil if the shard is to have none. Only a holder that
// stands for it ends a bound. That nobody asks for one may otherwise mean no more than that those who do are stopping or restarting.
func (t *Table) lagToLog(id ShardID, n *Node) *uint64 {
	s := t.Shard(id)
	if asked := t.askedLag(id); asked != nil || !s.known {
		return asked
	}
	if s.heldBy(n) && s.Candidate(n.ID) != nil && !slices.ContainsFunc(s.entries(), func(c Candidate) bool { return c.bounded }) {
		return nil
	}
	return new(t.bounds.known[id].maxLag)
}

// Reached proposes to log the positions that a node has given for shards that it holds, or that are vacant. It leaves out
// those that would change nothing, so an idle shard costs the log nothing.
func (o *Office) Reached(n *Node, bids []*pb.BidRequest_Bid) {
	var news []*wire.Reached_Shard
	for _, b := range bids {
		id := o.ShardNamed(b.Shard)
		r := &wire.Reached_Shard{Name: b.Shard, Token: uint64(o.Shard(id).Token), Position: b.Position, MaxLag: o.lagToLog(id, n)}
		if o.knownAfter(id, n, r) != o.bounds.known[id] {
			news = append(news, r)
		}
	}
	if len(news) > 0 && o.reaching < maxReaching {
		o.Propose(&wire.Command{Kind: &wire.Command_Reached{Reached: &wire.Reached{Node: n.Name, Shards: news}}})
	}
}

// reached applies the command.
func (t *Table) reached(m *wire.Reached) {
	n := t.NodeNamed(m.Node)
	for _, r := range m.Shards {
		if id := t.ShardNamed(r.Name); n != nil && !t.Shard(id).unused() && t.Shard(id).Token == Token(r.Token) {
			t.editShard(id)
			t.setKnown(id, t.knownAfter(id, n, r))
		}
	}
}

// knownAfter is the rule that only an operator who accepts the loss lowers a known position. Otherwise each of a run of failovers
// could lose another max_lag, and a holder whose disk has been emptied would vouch for any replica.
func (t *Table) knownAfter(id ShardID, n *Node, r *wire.Reached_Shard) lastKnown {
	was, payer := t.bounds.known[id], n.ID
	overShare := was.node != n.ID && len(n.knows) >= t.limits.share
	if overShare {
		payer = was.node
	}
	switch {
	case r.MaxLag == nil && r.Token != 0:
		return lastKnown{}
	case r.MaxLag == nil, overShare && (!was.set || t.rules < wire.RulesOf9):
		return was
	case !was.set, was.overruled && r.Token != 0, r.Position > was.position:
		return lastKnown{position: r.Position, maxLag: *r.MaxLag, node: payer, set: true}
	default:
		was.maxLag = *r.MaxLag
		return was
	}
}

// setKnown drops the shard's known position if it is given the zero one.
func (t *Table) setKnown(id ShardID, k lastKnown) {
	if n := t.nodes[t.bounds.known[id].node]; n != nil {
		delete(n.knows, id)
	}
	delete(t.bounds.known, id)
	t.Shard(id).known = k.set
	if k.set {
		t.bounds.known[id] = k
	}
	if n := t.nodes[k.node]; n != nil {
		if n.knows == nil {
			n.knows = map[ShardID]bool{}
		}
		n.knows[id] = true
	}
}

// overrule takes a grant, and whether an operator has accepted what it may lose.
func (t *Table) overrule(id ShardID, accepted bool) {
	if t.Shard(id).known {
		k := t.bounds.known[id]
		k.overruled = accepted
		t.bounds.known[id] = k
	}
}

// discharge takes a node that is being forgotten. The positions that counted towards its share stay, and count towards nobody's.
func (t *Table) discharge(n *Node) {
	for _, id := range slices.Sorted(maps.Keys(n.knows)) {
		k := t.bounds.known[id]
		k.node = 0
		t.editShard(id)
		t.setKnown(id, k)
	}
}

func (t *Table) knownRecord(id ShardID) *wire.Known {
	if !t.Shard(id).known {
		return nil
	}
	k := t.bounds.known[id]
	return &wire.Known{Position: k.position, MaxLag: k.maxLag, Node: t.name(k.node), Overruled: k.overruled}
}
