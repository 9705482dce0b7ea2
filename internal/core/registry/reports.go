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
	if o.UnderFormerRules() {
		o.reportInFormat9(m)
	} else {
		o.Propose(&wire.Command{Kind: &wire.Command_Reported{Reported: m}})
	}
}

// NotePositioned proposes to log that a node gives positions.
func (o *LeaderState) NotePositioned(n *lease.Node) {
	o.learn(&wire.Learned{Positioned: []string{n.Name}})
}

func (o *LeaderState) learn(m *wire.Learned) {
	if len(m.Shards)+len(m.Positioned) > 0 {
		o.Propose(&wire.Command{Kind: &wire.Command_Learned{Learned: m}})
	}
}

// Attach gives a command that asks for shards its choices. It must be proposed next.
func (o *LeaderState) Attach(cmd *wire.Command, choices []*wire.Choice) {
	if o.UnderFormerRules() {
		o.chooseInFormat9(cmd.GetCall(), choices)
	} else {
		cmd.Choices = choices
	}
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
		case wire.Reported_Shard_MEASURED:
			o.measuring += by
		default:
			index.Count(o.reporting, lease.Token(news.Token), by)
		}
	}
}
