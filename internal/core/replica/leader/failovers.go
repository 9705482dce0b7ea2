package leader

import (
	"log/slog"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
)

// A tick logs so many failovers, in about 30 µs. A lost zone of 6,700 nodes thus takes 4 s, and does not overflow the log's queue.
const loggedInTick = 8

func (d *describer) failovers(req *pb.FailoversRequest) *pb.Answer {
	return &pb.Answer{Response: &pb.Answer_Failovers{Failovers: d.leaderState.Failovers(req, state.PageSize(req.Limit))}}
}

// logFailovers goes on from the last that it has logged.
func (d *describer) logFailovers() {
	var next []*pb.Failover
	next, d.loggedTo = d.leaderState.FailoversAfter(d.loggedTo, false, loggedInTick)
	for _, f := range next {
		d.Env.Note(slog.LevelInfo, "failover", "shard", f.Shard, "shards", f.Shards, "from", f.From, "to", f.To, "token", f.Token,
			"cause", strings.ToLower(f.Cause.String()), "vacant", f.Vacant.AsDuration(), "why", f.Why, "positions", f.Positions())
	}
}
