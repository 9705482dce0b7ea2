package registry

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/records"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// While the cluster is still at version 9, the leader writes what it learns in the format of that version, which every server can apply.

func (o *LeaderState) learn(m *wire.Learned) {
	if len(m.Shards)+len(m.Positioned) > 0 {
		o.Propose(&wire.Command{Kind: &wire.Command_Learned{Learned: m}})
	}
}

func (o *LeaderState) reportInFormat9(m *wire.Reported) {
	learned, reached := &wire.Learned{}, &wire.Reached{Node: m.Node}
	for _, news := range m.Shards {
		id, old := o.ShardNamed(news.Name), &wire.Learned_Shard{Name: news.Name, Token: news.Token}
		switch news.Occasion {
		case wire.Reported_Shard_LED:
			old.Promoting = new(false)
		case wire.Reported_Shard_LEAVING, wire.Reported_Shard_LEFT, wire.Reported_Shard_FINAL:
			if news.Occasion == wire.Reported_Shard_LEAVING && o.Ends(lease.Token(news.Token)) {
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
func (o *LeaderState) chooseInFormat9(call *pb.Call, choices []*wire.Choice) {
	winner, _ := call.Actor()
	learned := &wire.Learned{}
	for _, choice := range choices {
		id := o.ShardNamed(choice.Shard)
		s, before := o.Shard(id), o.Record(id)
		g := succession.Grant{Winner: winner, Chosen: true, Choice: records.DecodeChoice(choice)}
		g.Replicas = o.ReplicasOf(s)
		if last := o.NameOf(o.LastHolder(s)); last != "" {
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
func (o *LeaderState) Granted(id lease.ShardID) {
	if s, old := o.Shard(id), o.SuccessionOf(id); s.Format9 && (old.GetFloor() > 0 || old.GetSuspended() != nil) {
		o.learn(&wire.Learned{Shards: []*wire.Learned_Shard{{Name: s.Name, Token: uint64(s.Token), Promoting: new(true)}}})
	}
}
