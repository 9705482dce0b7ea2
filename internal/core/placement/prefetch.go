package placement

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/records"
)

// These fetch what a batch of shards will need, for the reason that lease/prefetch.go gives.

// scratch is memory that is kept only to spare allocations.
type scratch struct {
	shards   []lease.ShardID
	nodes    []lease.NodeID
	found    []*vacancy
	auctions []*auction
	ballot   ballot
	record   records.RecordCopy // The ballot's.
	// What the rule is asked about in advance.
	vacancy  vacancy
	bids     []bid
	plan     plan
	readings []pb.OfferedReading
	sum      int // Never read. Without it the compiler would drop the fetching.
}

// vacanciesOf returns the vacancy of each shard, or nil. That is good until the next call.
func (c *Chooser) vacanciesOf(shards []lease.ShardID) []*vacancy {
	found := c.scratch.found[:0]
	for _, id := range shards {
		found = append(found, c.vacancies.at(id))
	}
	sum := 0
	for _, v := range found {
		if v != nil {
			sum += len(v.bids) + int(v.room[0].node)
		}
	}
	c.scratch.found, c.scratch.sum = found, sum
	return found
}

// vacanciesNamed returns the shard of each name and its vacancy. A vacancy has its name, so it spares a look at the shard.
func (c *Chooser) vacanciesNamed(names []string) ([]lease.ShardID, []*vacancy) {
	ids := c.leaderState.LikelyShards(names)
	found := c.vacanciesOf(ids)
	for _, v := range found {
		if v != nil {
			c.scratch.sum += int(v.name[0]) + int(v.name[len(v.name)-1])
		}
	}
	for i, v := range found {
		if v == nil || v.name != names[i] {
			ids[i] = c.leaderState.ShardNamed(names[i])
			found[i] = c.vacancies.at(ids[i])
		}
	}
	return ids, found
}

// prefetchTouched fetches the vacancies that have been filled, and the candidates of those that have just come about.
func (c *Chooser) prefetchTouched(batch []lease.Touch) {
	auctioned, others, sum := c.scratch.auctions[:0], c.scratch.shards[:0], 0
	for _, touch := range batch {
		switch id := touch.Shard; {
		case c.auctions.sold.has(id):
		case c.auctions.present.has(id):
			auctioned = append(auctioned, c.auctions.at(id))
		default:
			others = append(others, id)
		}
	}
	sum += prefetchLeaders(auctioned)
	c.scratch.auctions, c.scratch.shards, c.scratch.sum = auctioned, others, sum
	if batch[0].Ended != 0 {
		c.prefetchAuctions(others)
	}
	c.vacanciesOf(others)
	c.prefetchCandidates(others)
}

// prefetchLeaders fetches some auctions, and then the lots that lead them.
func prefetchLeaders(auctions []*auction) (sum int) {
	for _, a := range auctions {
		sum += int(a.stage)
	}
	for _, a := range auctions {
		if a.leader != nil && a.awaited == 1 {
			sum += int(a.leader.state)
		}
	}
	return sum
}

// prefetchNoted fetches what an offer's grants have to read.
func (c *Chooser) prefetchNoted(o *Offer) {
	shards, sum := c.scratch.shards[:0], 0
	for _, place := range o.places {
		if l := &o.roster.lots[place]; l.state == winningNoted || l.state == winning && o.node.tells {
			sum += int(l.auction.stage)
			if l.state == winningNoted {
				shards = append(shards, l.shard)
			}
		}
	}
	c.leaderState.PrefetchChoices(shards)
	c.scratch.shards, c.scratch.sum = shards, sum
}

// prefetchAuctions fetches what it takes to prepare those of some shards.
func (c *Chooser) prefetchAuctions(shards []lease.ShardID) {
	c.leaderState.PrefetchChoices(shards)
	sum, nodes := 0, c.scratch.nodes[:0]
	for _, id := range shards {
		for _, candidate := range c.leaderState.Shard(id).Candidates {
			if c.classOf(candidate.Node) != givenUp {
				nodes = append(nodes, candidate.Node)
			}
		}
	}
	for _, id := range nodes {
		sum += len(c.lots[id].all) + len(c.lots[id].names)
	}
	for _, id := range nodes {
		if l := &c.lots[id]; len(l.all) > 0 {
			sum += int(l.all[len(l.all)-1].end) + int(l.names[len(l.names)-1])
		}
	}
	c.scratch.nodes, c.scratch.sum = nodes, sum
}

func (c *Chooser) prefetchCandidates(shards []lease.ShardID) {
	c.scratch.nodes = c.leaderState.PrefetchCandidates(shards, c.scratch.nodes[:0])
	sum := 0
	for _, id := range c.scratch.nodes {
		n := c.node(id)
		sum += int(n.awaited) + cap(n.due)
	}
	c.scratch.sum = sum
}

// lastToBid returns the shards whose canvasses wait only for the node, so that its bids will lead to a choice.
func (c *Chooser) lastToBid(found []*vacancy, n lease.NodeID) []lease.ShardID {
	c.scratch.shards = c.scratch.shards[:0]
	for _, v := range found {
		if v != nil && !slices.ContainsFunc(v.bids, func(b bid) bool { return b.stage == asked && b.node != n }) {
			c.scratch.shards = append(c.scratch.shards, v.shard)
		}
	}
	return c.scratch.shards
}
