package fleet

import (
	"slices"

	"tenure/verify/history"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

// maxFormers is how many dead tokens a worker keeps for stale requests: minutes of handovers.
const maxFormers = 256

// A former is a node that held a lease, and knows that its token is dead.
type former struct {
	node *node
	system.Lease
}

// issueDue starts this worker's part of every request that has fallen due, and returns when the next
// falls due that may be its to send.
func (c *crew) issueDue() history.Time {
	if c.arrivals == nil {
		return history.Never
	}
	for now := c.Now(); c.arrivals.Next.Due < c.Orders.End; {
		switch r := c.arrivals.Next; {
		case r.Due <= now:
			c.dispatch(c.arrivals.Take(), now)
		case isHolders(r) && !slices.ContainsFunc(c.Plan.NodesOf(r.Shard), c.has):
			c.arrivals.Take() // Nothing can make it ours, so it is not worth waking for.
		default:
			return r.Due
		}
	}
	return history.Never
}

func isHolders(r plan.Request) bool { return r.Kind == plan.Write || r.Kind == plan.Handover }

func (c *crew) dispatch(r plan.Request, now history.Time) {
	op := history.Op{Shard: r.Shard, Key: r.Key, Due: r.Due}
	if c.arrivals.Load.Shed {
		op.Flags = history.Shed
	}
	var n *node
	if isHolders(r) {
		n, op.Token = c.holder(r.Shard, now)
	} else {
		n = c.sender(r.Who)
	}
	if n == nil {
		return
	}
	switch r.Kind {
	case plan.Write:
		op.Kind = history.Write
		n.send(op)
	case plan.Read:
		op.Kind = history.Read
		n.send(op)
	case plan.Lookup:
		op.Kind, op.Key = history.Lookup, 0
		n.send(op)
	case plan.Handover:
		if slices.ContainsFunc(c.Plan.NodesOf(r.Shard), func(other int32) bool { return other != n.number && c.up(other) }) {
			n.handOver(system.Lease{Shard: r.Shard, Token: op.Token}, r.Due)
		}
	case plan.Stale:
		c.sendStale(r)
	}
}

func (c *crew) has(node int32) bool { return c.Nodes.Has(int(node)) }

func (c *crew) up(node int32) bool {
	return slices.ContainsFunc(c.Orders.Up, func(r workload.Range) bool { return r.Has(int(node)) })
}

// holder returns the shard's holder, if it is up and is one of ours.
func (c *crew) holder(shard int32, now history.Time) (*node, uint64) {
	for _, number := range c.Plan.NodesOf(shard) {
		if c.has(number) && c.up(number) {
			n := c.nodes[int(number)-c.Nodes.First]
			if token := n.token(shard, now); token != 0 {
				return n, token
			}
		}
	}
	return nil, 0
}

// sender picks evenly among the nodes that are up, and returns the one picked if it is ours.
func (c *crew) sender(who float64) *node {
	up := 0
	for _, r := range c.Orders.Up {
		up += r.Len()
	}
	i := int(who * float64(up))
	for _, r := range c.Orders.Up {
		if i < r.Len() {
			if r == c.Nodes {
				return c.nodes[i]
			}
			break
		}
		i -= r.Len()
	}
	return nil
}

// sendStale has one of this worker's former holders use its dead token.
func (c *crew) sendStale(r plan.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.formers) == 0 {
		return
	}
	f := c.formers[int(r.Due)%len(c.formers)]
	op := history.Op{Shard: f.Shard, Token: f.Token, Due: r.Due}
	if op.Kind = []history.Kind{history.Write, history.Renew, history.Release}[c.stales%3]; op.Kind == history.Write {
		op.Key = r.Key
	}
	c.stales++
	f.node.send(op)
}

func (c *crew) remember(f former) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.formers = append(c.formers[max(0, len(c.formers)+1-maxFormers):], f)
}
