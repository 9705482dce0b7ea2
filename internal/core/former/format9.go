package former

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tenure/internal/core/claims"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// This file applies the commands with which version 9 kept floors, bounds and doubts, just as that version did. Only stored logs have them.
// Nothing is decided by these records until migrate.go has read them.

// A lastKnown is a wire.Known.
type lastKnown struct {
	position, maxLag uint64
	node             lease.NodeID // To whose share it counts, if any.
	set, overruled   bool
}

// LoadFormat9 takes those parts of a shard's record. It reports false if they name a node that the table lacks.
func (t *Table) LoadFormat9(id lease.ShardID, record *wire.Shard) bool {
	record.Late = record.Late || record.Succession.GetLate()
	if k := record.Known; k != nil {
		known := lastKnown{position: k.Position, maxLag: k.MaxLag, set: true, overruled: k.Overruled}
		if n := t.NodeNamed(k.Node); n != nil {
			known.node = n.ID
		} else if k.Node != "" {
			return false
		}
		t.setKnown(id, known)
	}
	if record.Succession != nil {
		t.SetSuccession(id, ownCopy(record.Succession))
	}
	return true
}

// StoreFormat9 fills in the parts of a shard's record that LoadFormat9 reads.
func (t *Table) StoreFormat9(id lease.ShardID, record *wire.Shard) {
	record.Known, record.Succession = t.KnownRecord(id), t.successions[id]
	if record.Succession.GetLate() || t.Had(RecordsOfFormat9) {
		record.Late = false
	}
}

// DropKnown drops a shard's known position.
func (t *Table) DropKnown(id lease.ShardID) { t.setKnown(id, lastKnown{}) }

// NoteLateInFormat9 records that a lease has been revoked for its holder's lateness. Only version 9 stored that here.
func (t *Table) NoteLateInFormat9(id lease.ShardID) {
	if t.rules == wire.RulesOf9 {
		t.editSuccession(id, func(next *wire.Succession) { next.Late = true })
	}
}

// Reached applies a holder's report of how far some shards have got.
func (t *Table) Reached(m *wire.Reached) {
	n := t.NodeNamed(m.Node)
	for _, r := range m.Shards {
		if id := t.ShardNamed(r.Name); n != nil && !t.Shard(id).Unused() && t.Shard(id).Token == lease.Token(r.Token) {
			t.EditShard(id)
			t.setKnown(id, t.knownAfter(id, n, r))
		}
	}
}

// knownAfter is the rule that only an operator who accepts the loss lowers a known position. Otherwise each of a run of failovers
// could lose another max_lag, and a holder whose disk has been emptied would vouch for any replica.
func (t *Table) knownAfter(id lease.ShardID, n *lease.Node, r *wire.Reached_Shard) lastKnown {
	was, payer := t.known[id], n.ID
	overShare := was.node != n.ID && len(n.Knows) >= t.Limits.Share
	if overShare {
		payer = was.node
	}
	switch {
	case r.MaxLag == nil && r.Token != 0:
		return lastKnown{}
	case r.MaxLag == nil, overShare && (!was.set || t.Had(KnownGoesWithNode)):
		return was
	case !was.set, was.overruled && r.Token != 0, r.Position > was.position:
		return lastKnown{position: r.Position, maxLag: *r.MaxLag, node: payer, set: true}
	default:
		was.maxLag = *r.MaxLag
		return was
	}
}

// setKnown drops the shard's known position if it is given the zero one.
func (t *Table) setKnown(id lease.ShardID, k lastKnown) {
	if n := t.Node(t.known[id].node); n != nil {
		delete(n.Knows, id)
	}
	delete(t.known, id)
	t.Shard(id).Lasting = k.set
	t.Shard(id).Format9 = k.set || t.successions[id] != nil
	if k.set {
		t.known[id] = k
	}
	if n := t.Node(k.node); n != nil {
		if n.Knows == nil {
			n.Knows = map[lease.ShardID]bool{}
		}
		n.Knows[id] = true
	}
}

// Overrule is called for each grant. It notes whether an operator has accepted the loss, which lets the new holder lower the known position.
func (t *Table) Overrule(id lease.ShardID, accepted bool) {
	if t.Shard(id).Lasting {
		k := t.known[id]
		k.overruled = accepted
		t.known[id] = k
	}
}

// Discharge is called when a node is forgotten. The positions that counted towards its share stay, and count towards nobody's.
func (t *Table) Discharge(n *lease.Node) {
	for _, id := range slices.Sorted(maps.Keys(n.Knows)) {
		k := t.known[id]
		k.node = 0
		t.EditShard(id)
		t.setKnown(id, k)
	}
}

// KnownRecord returns the stored form of a shard's known position, or nil.
func (t *Table) KnownRecord(id lease.ShardID) *wire.Known {
	k := t.known[id]
	if !k.set {
		return nil
	}
	return &wire.Known{Position: k.position, MaxLag: k.maxLag, Node: t.NameOf(k.node), Overruled: k.overruled}
}

// Learned applies what a leader has learned of floors, doubts and promotions.
func (t *Table) Learned(m *wire.Learned) {
	for _, name := range m.Positioned {
		if n := t.NodeNamed(name); n != nil {
			t.EditNode(n).Positioned = true
		}
	}
	for _, news := range m.Shards {
		if id := t.ShardNamed(news.Name); !t.Shard(id).Absent() {
			t.editSuccession(id, func(next *wire.Succession) { t.takeNews(t.Shard(id), news, next) })
		}
	}
}

func (t *Table) takeNews(s *lease.Shard, news *wire.Learned_Shard, next *wire.Succession) {
	held := s.Token != 0 && s.Token == lease.Token(news.Token)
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
			next.Unmeasured = t.NameOf(s.Holder)
		}
	}
	for _, d := range news.Doubts {
		if d = proto.CloneOf(d); news.Token != 0 && !held { // Its lease has ended meanwhile.
			d.UnwrittenTo = 0
		}
		if d.Node != t.NameOf(s.Holder) {
			next.Doubts = append(withoutDoubtOf(next.Doubts, d.Node), d)
		}
	}
	next.Doubts = withoutDoubtOf(next.Doubts, news.Cleared...)
	for len(next.Doubts) > claims.MaxCandidates { // A forgotten node may come back, but such names must not pile up.
		first := max(0, slices.IndexFunc(next.Doubts, func(d *wire.Doubt) bool { return t.NodeNamed(d.Node) == nil }))
		next.Doubts = slices.Delete(next.Doubts, first, first+1)
	}
	for _, name := range news.Vouched {
		next.Vouched = slices.DeleteFunc(next.Vouched, func(other string) bool { return other == name || t.NodeNamed(other) == nil })
		next.Vouched = append(next.Vouched[max(0, len(next.Vouched)+1-claims.MaxCandidates):], name)
	}
}

func withoutDoubtOf(doubts []*wire.Doubt, nodes ...string) []*wire.Doubt {
	return slices.DeleteFunc(doubts, func(d *wire.Doubt) bool { return slices.Contains(nodes, d.Node) })
}

// Succeed is called for each grant. The holder's history is now the shard's, unless it never leads.
// accepted says that an operator has accepted the loss.
func (t *Table) Succeed(id lease.ShardID, holder *lease.Node, accepted bool) {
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

// BequeathFloor is called when a lease ends, and decides whether the next holder must reach the floor. A failure leaves no floor,
// since only a max_lag bounds what it may lose. The floor does stay if the holder had already stopped, or had never begun to lead.
func (t *Table) BequeathFloor(id lease.ShardID, token lease.Token, how lease.Ending) {
	if t.successions[id] == nil {
		return
	}
	t.editSuccession(id, func(next *wire.Succession) {
		if promoting := next.Final && !next.Untold && next.FloorToken != uint64(token); next.Suspended != nil && (promoting || how == lease.NeverLed) {
			next.Doubts = append(next.Doubts, next.Suspended)
		}
		next.Suspended = nil
		if planned := how == lease.HandedOver && next.FloorToken == uint64(token); !planned && !next.Final && how != lease.NeverLed {
			next.Floor = 0
		}
		next.Final, next.Mute, next.Untold, next.Late = false, false, false, false
		if how != lease.NeverLed {
			next.Outlived = next.FloorToken != uint64(token)
			for _, d := range next.Doubts {
				d.Older, d.UnwrittenTo = d.UnwrittenTo == 0, 0
			}
		}
		if released := how != lease.Lost && how != lease.TooLate && how != lease.Ousted; released { // An earlier `tenure hold` declines all through a demotion.
			next.Unmeasured = ""
		}
	})
}

// editSuccession changes a copy, since the last may be on its way to the store.
func (t *Table) editSuccession(id lease.ShardID, change func(*wire.Succession)) {
	next := &wire.Succession{}
	proto.Merge(next, t.successions[id])
	if change(next); next.Floor == 0 {
		next.FloorToken, next.Stopped, next.Outlived = 0, false, false
	}
	if next.SizeVT() == 0 {
		next = nil
	}
	t.EditShard(id)
	t.SetSuccession(id, next)
}

// SetSuccession replaces that part of a shard's record, or removes it if record is nil.
func (t *Table) SetSuccession(id lease.ShardID, record *wire.Succession) {
	t.Shard(id).Format9 = record != nil || t.known[id].set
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
