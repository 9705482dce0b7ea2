package lease

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// Some of what a leader learns about a shard's replicas is needed just when that leader may have gone: how far a holder had got when
// it stopped by plan, and which replicas may have writes that were given up. Package placement decides what that is, and the table keeps it
// for as long as it has the shard. Shards whose nodes give no positions pay nothing for it.

// Succession may return nil. The result is never changed in place.
func (t *Table) Succession(id ShardID) *wire.Succession {
	if len(t.successions) == 0 {
		return nil
	}
	return t.successions[id]
}

// Learns reports whether the cluster's version has the command.
func (o *Office) Learns() bool { return o.rules >= wire.RulesOf9 }

// MayLackDoubts reports whether a failover may have given up writes without a word in this log.
func (o *Office) MayLackDoubts() bool {
	return !o.Learns() || o.orders.GetUpgraded() || o.FirstRevision() != 0
}

// NoteUpgrade takes the entry that raises the cluster's version.
func (t *Table) NoteUpgrade() {
	if t.rules < wire.RulesOf9 && len(t.nodeIDs) > 0 {
		t.editOrders().Upgraded = true
	}
}

// Learn proposes the command if the cluster has it.
func (o *Office) Learn(m *wire.Learned) {
	if o.Learns() {
		o.Propose(&wire.Command{Kind: &wire.Command_Learned{Learned: m}})
	}
}

// Flooring reports whether a position that one of the bids gave unasked has yet to be committed. They must not be answered before:
// their node would release, and the next leader might know of that and not of the floor.
func (o *Office) Flooring(bids []*pb.BidRequest_Bid) bool {
	return len(o.flooring) > 0 && slices.ContainsFunc(bids, func(b *pb.BidRequest_Bid) bool { return o.flooring[Token(b.CanvassedAt)] > 0 })
}

// Ending reports whether the end of the shard's lease is on its way through the log.
func (o *Office) Ending(s *Shard) bool { return o.ends(s.Token) }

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
	if !t.Shard(id).succession {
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
	if !t.Shard(id).succession {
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
	proto.Merge(next, t.Succession(id))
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
	t.Shard(id).succession = record != nil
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
