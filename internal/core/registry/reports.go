package registry

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/index"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// This file is how a leader gets what holders have said into their shards' records.

// maxMeasuring bounds the measurements that are on their way through the log.
const maxMeasuring = 4 * pb.MaxShards

// Report proposes what a node has said.
func (o *LeaderState) Report(m *wire.Reported) {
	o.Propose(&wire.Command{Kind: &wire.Command_Reported{Reported: m}})
}

// NotePositioned proposes to log that a node gives positions.
func (o *LeaderState) NotePositioned(n *lease.Node) {
	o.Propose(&wire.Command{Kind: &wire.Command_Learned{Learned: &wire.Learned{Positioned: []string{n.Name}}}})
}

// MayMeasure reports whether the log has room for more measurements. One that is dropped is asked for again.
func (o *LeaderState) MayMeasure() bool { return o.measuring < maxMeasuring }

// Reporting reports whether something that the holder of a token has said of its end has yet to be committed.
func (o *LeaderState) Reporting(token lease.Token) bool {
	return len(o.reporting) > 0 && o.reporting[token] > 0
}

// ReportingAny is Reporting for the bids that a holder gives unasked. They must not be answered before: their node would release,
// and the next leader might know of that and not of its position.
func (o *LeaderState) ReportingAny(bids []*pb.BidRequest_Bid) bool {
	return len(o.reporting) > 0 && slices.ContainsFunc(bids, func(b *pb.BidRequest_Bid) bool { return o.Reporting(lease.Token(b.CanvassedAt)) })
}

func (o *LeaderState) countReports(m *wire.Reported, by int) {
	for _, news := range m.Shards {
		switch news.Occasion {
		case wire.Reported_Shard_LED:
		case wire.Reported_Shard_MEASURED, wire.Reported_Shard_MISSED:
			o.measuring += by
		default:
			index.Count(o.reporting, lease.Token(news.Token), by)
		}
	}
}
