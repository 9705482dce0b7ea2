package placement

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// Before version 9 the log has no floors, and does not say which nodes keep positions. This file makes up for that.

// noteUpgrade has the table surveyed again, so that the floors which are only in memory are logged.
func (c *Chooser) noteUpgrade() {
	if !c.learns && c.office.Learns() {
		c.learns = true
		c.unseen = c.office.LastShard()
	}
}

// A poll finds out whether a node keeps positions.
type poll struct {
	asked int
	next  mono.Instant
	open  bool
}

// pollNode asks about a shard that the node does not hold, since an earlier `tenure hold` may step down if it is asked as a holder.
func (c *Chooser) pollNode(now mono.Instant, record *lease.Node) {
	n := c.node(record.ID)
	if record.Positioned || !c.office.MayLackDoubts() || now < n.poll.next {
		return
	}
	if n.positioned {
		n.poll.next = now.Add(probeEvery)
		c.learned.Positioned = append(c.learned.Positioned, record.Name)
		return
	}
	if n.poll.asked >= timesTold || len(record.Stands) == 0 || !c.office.Live(now, record) || !c.reachable(n.id) {
		return
	}
	n.poll = poll{n.poll.asked + 1, now.Add(probeEvery), true}
	if i := slices.IndexFunc(record.Stands, func(id lease.ShardID) bool { return c.office.Shard(id).Holder != n.id }); i >= 0 {
		c.AskPosition(now, n.id, c.office.Shard(record.Stands[i]).Name)
	}
}

// takePoll takes any bid for a shard that is not vacant.
func (n *node) takePoll(answer *pb.BidRequest_Bid) {
	if n.poll.open {
		n.poll = poll{asked: timesTold}
		n.positioned = n.positioned || answer.CanvassedAt != 0
	}
}
