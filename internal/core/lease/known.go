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
// It outlasts the shard's candidacies, or stopping every node and starting the one that lags would get round it. So that it
// cannot fill the table for good, it counts as the property of the node that gave it, and goes if that is evicted to make room.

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
	node             NodeID
	overruled        bool
}

// A Bound says how far behind a shard's next holder may be.
type Bound struct {
	Set              bool
	MaxLag, Position uint64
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

func (t *Table) askedLag(id ShardID) (least *uint64) {
	for _, c := range t.Shard(id).Candidates {
		if lag := t.bounds.maxLags[candidacy{id, c.Node}]; c.bounded && (least == nil || lag < *least) {
			least = &lag
		}
	}
	return least
}

// Reached proposes to log the positions that a node has given for shards that it holds, or that are vacant. It leaves out
// those that would change nothing, so an idle shard costs the log nothing.
func (o *Office) Reached(n *Node, bids []*pb.BidRequest_Bid) {
	var news []*wire.Reached_Shard
	for _, b := range bids {
		id := o.ShardNamed(b.Shard)
		r := &wire.Reached_Shard{Name: b.Shard, Token: uint64(o.Shard(id).Token), Position: b.Position, MaxLag: o.askedLag(id)}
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

// knownAfter is the rule that only an operator's move lowers a known position. Otherwise each of a run of failovers could lose
// another max_lag, and a holder whose disk has been emptied would vouch for any replica.
func (t *Table) knownAfter(id ShardID, n *Node, r *wire.Reached_Shard) lastKnown {
	switch was := t.bounds.known[id]; {
	case r.MaxLag == nil && r.Token != 0:
		return lastKnown{}
	case r.MaxLag == nil, was.node != n.ID && len(n.knows) >= t.limits.share:
		return was
	case was.node == 0, was.overruled && r.Token != 0, r.Position > was.position:
		return lastKnown{position: r.Position, maxLag: *r.MaxLag, node: n.ID}
	default:
		was.maxLag = *r.MaxLag
		return was
	}
}

// setKnown drops the shard's known position if it is given the zero one.
func (t *Table) setKnown(id ShardID, k lastKnown) {
	if t.Shard(id).known {
		delete(t.nodes[t.bounds.known[id].node].knows, id)
		delete(t.bounds.known, id)
	}
	t.Shard(id).known = k.node != 0
	if n := t.nodes[k.node]; n != nil {
		if n.knows == nil {
			n.knows = map[ShardID]bool{}
		}
		n.knows[id] = true
		t.bounds.known[id] = k
	}
}

// overrule takes a grant, and whether it is to the node that an operator has named.
func (t *Table) overrule(id ShardID, moved bool) {
	if t.Shard(id).known {
		k := t.bounds.known[id]
		k.overruled = moved
		t.bounds.known[id] = k
	}
}

// bequeath takes the known positions from a node that is being evicted. One that a candidate still needs passes to that.
func (t *Table) bequeath(n *Node) {
	for _, id := range slices.Sorted(maps.Keys(n.knows)) {
		var k lastKnown
		if s := t.editShard(id); len(s.Candidates) > 0 {
			k = t.bounds.known[id]
			// By name, since the candidates are in another order on a server that has restarted.
			k.node = slices.MinFunc(s.Candidates, t.ByName).Node
		}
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
