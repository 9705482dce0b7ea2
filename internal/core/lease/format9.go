package lease

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tenure/internal/core/wire"
)

// This file applies the commands with which version 9 kept floors, bounds and doubts, just as that version did. Stored logs have them,
// and so has the log of a cluster that has yet to be upgraded. Nothing is decided by these records until migrate.go has read them.

// A lastKnown is a wire.Known.
type lastKnown struct {
	position, maxLag uint64
	node             NodeID // To whose share it counts, if any.
	set, overruled   bool
}

// NoteUpgrade takes the entry that raises the cluster to a version.
func (t *Table) NoteUpgrade(to uint32) {
	if t.rules < wire.RulesOf9 && len(t.nodeIDs) > 0 {
		t.editOrders().Upgraded = true
	}
	if t.rules >= wire.RulesOf10 || wire.RulesAt(to) < wire.RulesOf10 {
		return
	}
	// A vacant shard has kept no last token, and its next grant would pass for its first. The revision is no lower than any that it has had.
	for id := ShardID(1); id <= t.LastShard(); id++ {
		if s := t.Shard(id); s.Token == 0 && !s.unused() {
			t.editShard(id).incarnation = Incarnation(t.Revision())
		}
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
	was, payer := t.known[id], n.ID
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
	if n := t.nodes[t.known[id].node]; n != nil {
		delete(n.knows, id)
	}
	delete(t.known, id)
	t.Shard(id).known = k.set
	t.Shard(id).format9 = k.set || t.successions[id] != nil
	if k.set {
		t.known[id] = k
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
		k := t.known[id]
		k.overruled = accepted
		t.known[id] = k
	}
}

// discharge takes a node that is being forgotten. The positions that counted towards its share stay, and count towards nobody's.
func (t *Table) discharge(n *Node) {
	for _, id := range slices.Sorted(maps.Keys(n.knows)) {
		k := t.known[id]
		k.node = 0
		t.editShard(id)
		t.setKnown(id, k)
	}
}

func (t *Table) knownRecord(id ShardID) *wire.Known {
	k := t.known[id]
	if !k.set {
		return nil
	}
	return &wire.Known{Position: k.position, MaxLag: k.maxLag, Node: t.name(k.node), Overruled: k.overruled}
}

// learned applies the command.
func (t *Table) learned(m *wire.Learned) {
	for _, name := range m.Positioned {
		if n := t.NodeNamed(name); n != nil {
			t.editNode(n).Positioned = true
		}
	}
	for _, news := range m.Shards {
		if id := t.ShardNamed(news.Name); !t.Shard(id).absent() {
			t.editSuccession(id, func(next *wire.Succession) { t.takeNews(t.Shard(id), news, next) })
		}
	}
}

func (t *Table) takeNews(s *Shard, news *wire.Learned_Shard, next *wire.Succession) {
	held := s.Token != 0 && s.Token == Token(news.Token)
	if news.Floor > 0 && (held || s.Token == 0) && news.Token >= next.FloorToken {
		if news.Token > next.FloorToken { // With no max_lag, positions may start again at a promotion.
			next.Floor, next.Final, next.Stopped, next.Outlived = 0, false, false, false
		}
		next.Floor = max(next.Floor, news.Floor)
		next.FloorToken = news.Token
		next.Final = held && (next.Final || news.Final)
		next.Stopped = next.Stopped || news.Final
	}
	if held && news.Promoting != nil && (next.Floor > 0 || next.Suspended != nil) && next.FloorToken != news.Token {
		next.Final = *news.Promoting
		next.Untold = news.Untold
	}
	if s.Token == 0 && news.Suspended != nil {
		next.Suspended = proto.CloneOf(news.Suspended)
	}
	next.Mute = next.Mute || held && news.Mute
	if held && news.Unmeasured != nil {
		next.Unmeasured = ""
		if *news.Unmeasured {
			next.Unmeasured = t.name(s.Holder)
		}
	}
	for _, d := range news.Doubts {
		if d = proto.CloneOf(d); news.Token != 0 && !held { // Its lease has ended meanwhile.
			d.UnwrittenTo = 0
		}
		if d.Node != t.name(s.Holder) {
			next.Doubts = append(withoutDoubtOf(next.Doubts, d.Node), d)
		}
	}
	next.Doubts = withoutDoubtOf(next.Doubts, news.Cleared...)
	for len(next.Doubts) > maxCandidates { // A forgotten node may come back, but such names must not pile up.
		first := max(0, slices.IndexFunc(next.Doubts, func(d *wire.Doubt) bool { return t.NodeNamed(d.Node) == nil }))
		next.Doubts = slices.Delete(next.Doubts, first, first+1)
	}
	for _, name := range news.Vouched {
		next.Vouched = slices.DeleteFunc(next.Vouched, func(other string) bool { return other == name || t.NodeNamed(other) == nil })
		next.Vouched = append(next.Vouched[max(0, len(next.Vouched)+1-maxCandidates):], name)
	}
}

func withoutDoubtOf(doubts []*wire.Doubt, nodes ...string) []*wire.Doubt {
	return slices.DeleteFunc(doubts, func(d *wire.Doubt) bool { return slices.Contains(nodes, d.Node) })
}

// succeed takes a grant, and whether an operator has accepted what it may lose. The holder's history is now the shard's, unless it never leads.
func (t *Table) succeed(id ShardID, holder *Node, accepted bool) {
	if t.successions[id] == nil {
		return
	}
	t.editSuccession(id, func(next *wire.Succession) {
		next.Doubts = withoutDoubtOf(next.Doubts, holder.Name)
		next.Unmeasured = ""
		if accepted || next.Suspended.GetNode() != holder.Name {
			next.Suspended = nil
		}
		if accepted {
			next.Floor = 0
		}
	})
}

// bequeathFloor takes a lease that has ended. What a failure may lose is for a max_lag to bound, so that leaves no floor, unless the
// holder had already stopped, or had never begun.
func (t *Table) bequeathFloor(id ShardID, token Token, how Ending) {
	if t.successions[id] == nil {
		return
	}
	t.editSuccession(id, func(next *wire.Succession) {
		if promoting := next.Final && !next.Untold && next.FloorToken != uint64(token); next.Suspended != nil && (promoting || how == NeverLed) {
			next.Doubts = append(next.Doubts, next.Suspended)
		}
		next.Suspended = nil
		if planned := how == HandedOver && next.FloorToken == uint64(token); !planned && !next.Final && how != NeverLed {
			next.Floor = 0
		}
		next.Final, next.Mute, next.Untold, next.Late = false, false, false, false
		if how != NeverLed {
			next.Outlived = next.FloorToken != uint64(token)
			for _, d := range next.Doubts {
				d.Older, d.UnwrittenTo = d.UnwrittenTo == 0, 0
			}
		}
		if released := how != Lost && how != TooLate && how != Ousted; released { // An earlier `tenure hold` declines all through a demotion.
			next.Unmeasured = ""
		}
	})
}

// editSuccession changes a copy, since the last may be on its way to the store.
func (t *Table) editSuccession(id ShardID, change func(*wire.Succession)) {
	next := &wire.Succession{}
	proto.Merge(next, t.successions[id])
	if change(next); next.Floor == 0 {
		next.FloorToken, next.Stopped, next.Outlived = 0, false, false
	}
	if next.SizeVT() == 0 {
		next = nil
	}
	t.editShard(id)
	t.setSuccession(id, next)
}

func (t *Table) setSuccession(id ShardID, record *wire.Succession) {
	t.Shard(id).format9 = record != nil || t.known[id].set
	if record == nil {
		delete(t.successions, id)
	} else {
		t.successions[id] = record
	}
}

// ownCopy shares no string with a record that is being loaded.
func ownCopy(record *wire.Succession) *wire.Succession {
	own := proto.CloneOf(record)
	own.Unmeasured = strings.Clone(own.Unmeasured)
	for _, d := range own.Doubts {
		d.Node = strings.Clone(d.Node)
	}
	if d := own.Suspended; d != nil {
		d.Node = strings.Clone(d.Node)
	}
	for i, name := range own.Vouched {
		own.Vouched[i] = strings.Clone(name)
	}
	return own
}
