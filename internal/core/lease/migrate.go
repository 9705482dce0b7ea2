package lease

import (
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// Format 9 kept a floor, a bound's position and doubts in the shard's own record (format9.go). A leader reads those as a
// succession.Record, and the first command of version 10 that bears on one stores it as that. While the cluster is still at
// version 9, the leader writes in the old format, which every server can apply.

// migrate takes the parts of a shard's record, which may be nil, the token of its lease if it has one, and a revision from its last grant on.
func migrate(k *wire.Known, old *wire.Succession, token Token, grantedBy uint64) *stored {
	r := &stored{payer: k.GetNode(), Record: succession.Record{
		Kind: succession.Bare, Bounded: k != nil, MaxLag: k.GetMaxLag(), Unmeasured: old.GetUnmeasured(), MarkedAt: grantedBy,
	}}
	if k == nil && old.GetFloor() == 0 && len(old.GetDoubts()) == 0 && old.GetSuspended() == nil {
		r.Kind = succession.None
	}
	if token != 0 {
		r.MarkedAt = uint64(token)
	}
	if !k.GetOverruled() {
		r.Known.Offset = k.GetPosition()
	}
	switch floor, own := old.GetFloor(), old.GetFloorToken() == uint64(token); {
	case token == 0 || old.GetFinal():
		r.Known.Offset = max(r.Known.Offset, floor)
		r.Final = old.GetStopped() && !old.Outlived && (token == 0 || own)
	case own:
		r.Leaving.Offset = floor
	} // Otherwise a later holder has led, and the floor was only waiting for that one's lease to end.
	doubts := old.GetDoubts()
	if old.GetSuspended() != nil && (token == 0 || old.Final) {
		doubts = append(slices.Clone(doubts), old.Suspended)
	}
	for _, d := range doubts {
		r.Marks = append(r.Marks, succession.Mark{Node: d.Node, ProvenTo: d.Beyond})
	}
	slices.SortStableFunc(r.Marks, func(a, b succession.Mark) int { return strings.Compare(a.Node, b.Node) })
	r.Marks = slices.CompactFunc(r.Marks, func(a, b succession.Mark) bool { return a.Node == b.Node })
	return r
}

// dropFormat9 takes a shard whose record has been migrated.
func (t *Table) dropFormat9(id ShardID) {
	if t.Shard(id).format9 {
		t.editShard(id)
		t.setKnown(id, lastKnown{})
		t.setSuccession(id, nil)
	}
}

func (o *Office) learn(m *wire.Learned) {
	if len(m.Shards)+len(m.Positioned) > 0 {
		o.Propose(&wire.Command{Kind: &wire.Command_Learned{Learned: m}})
	}
}

func (o *Office) reportInFormat9(m *wire.Reported) {
	learned, reached := &wire.Learned{}, &wire.Reached{Node: m.Node}
	for _, news := range m.Shards {
		id, old := o.ShardNamed(news.Name), &wire.Learned_Shard{Name: news.Name, Token: news.Token}
		switch news.Occasion {
		case wire.Reported_Shard_LED:
			old.Promoting = new(false)
		case wire.Reported_Shard_LEAVING, wire.Reported_Shard_LEFT, wire.Reported_Shard_FINAL:
			if news.Occasion == wire.Reported_Shard_LEAVING && o.ends(Token(news.Token)) {
				continue // That end may be a failure, which leaves no floor.
			}
			old.Floor, old.Final = news.Offset, news.Occasion == wire.Reported_Shard_FINAL
		case wire.Reported_Shard_UNMEASURED:
			old.Unmeasured = new(true)
		case wire.Reported_Shard_MEASURED:
			reached.Shards = append(reached.Shards, &wire.Reached_Shard{Name: news.Name, Token: news.Token, Position: news.Offset, MaxLag: news.MaxLag})
			if o.Record(id).Unmeasured == "" {
				continue
			}
			old.Unmeasured = new(false)
		}
		learned.Shards = append(learned.Shards, old)
	}
	for _, shard := range m.Proven {
		learned.Shards = append(learned.Shards, &wire.Learned_Shard{Name: shard, Cleared: []string{m.Node}})
	}
	o.learn(learned)
	if len(reached.Shards) > 0 {
		o.Propose(&wire.Command{Kind: &wire.Command_Reached{Reached: reached}})
	}
}

// chooseInFormat9 logs the marks as doubts, ahead of the grant, or the next leader might know only of that.
func (o *Office) chooseInFormat9(call *pb.Call, choices []*wire.Choice) {
	winner, _ := call.Actor()
	learned := &wire.Learned{}
	for _, choice := range choices {
		id := o.ShardNamed(choice.Shard)
		s, before := o.Shard(id), o.Record(id)
		g := succession.Grant{Winner: winner, Chosen: true, Choice: decodeChoice(choice)}
		g.Replicas = o.replicasOf(s)
		if last := o.name(o.LastHolder(s)); last != "" {
			g.Replicas = append(g.Replicas, last)
		}
		after, news := *before, &wire.Learned_Shard{Name: choice.Shard}
		after.Granted(g)
		for _, m := range after.Marks {
			switch doubt := (&wire.Doubt{Node: m.Node, Beyond: m.ProvenTo}); {
			case m.ProvenTo == succession.Whole:
			case m.Node == winner:
				news.Suspended = doubt
			case m.ProvenTo != before.ProvenTo(m.Node):
				news.Doubts = append(news.Doubts, doubt)
			}
		}
		if news.Suspended != nil || len(news.Doubts) > 0 {
			learned.Shards = append(learned.Shards, news)
		}
	}
	o.learn(learned)
}

// Granted takes a shard that has just been granted. In format 9 a floor, or the holder's own doubt, outlasts a death in the promotion
// only if the log is told of that.
func (o *Office) Granted(id ShardID) {
	if s, old := o.Shard(id), o.successions[id]; s.format9 && (old.GetFloor() > 0 || old.GetSuspended() != nil) {
		o.learn(&wire.Learned{Shards: []*wire.Learned_Shard{{Name: s.Name, Token: uint64(s.Token), Promoting: new(true)}}})
	}
}
