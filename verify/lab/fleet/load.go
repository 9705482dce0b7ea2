package fleet

import (
	"slices"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

// maxFormers is how many dead tokens a worker keeps for stale requests: minutes of handovers.
const maxFormers = 256

// lookAhead bounds the search for a worker's next request, of which there may be none.
const lookAhead = 20 * time.Millisecond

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
	now := c.Now()
	until := now
	if first := c.arrivals.Next.Due; first < now-lookAhead {
		until = first + lookAhead // A worker that is far behind must still hear when the load falls.
	}
	c.issuedTo = until + 1
	for ; c.arrivals.Next.Due < c.Orders.End; c.arrivals.Take() {
		switch r := c.arrivals.Next; {
		case r.Due > until+lookAhead:
			return r.Due
		case !c.mayBeOurs(r):
		case r.Due > until:
			return r.Due
		default:
			c.dispatch(r, now)
		}
	}
	return history.Never
}

func isHolders(r plan.Request) bool { return r.Kind == plan.Write || r.Kind == plan.Handover }

// mayBeOurs reports whether a request is worth waking for. The answer holds until other nodes are up.
func (c *crew) mayBeOurs(r plan.Request) bool {
	if !isHolders(r) {
		return c.sender(r.Who) != nil
	}
	shard, _ := c.arrivals.Target(r)
	return slices.ContainsFunc(c.Plan.NodesOf(shard), c.has)
}

func (c *crew) dispatch(r plan.Request, now history.Time) {
	op := history.Op{Due: r.Due}
	op.Shard, op.Key = c.arrivals.Target(r)
	if c.arrivals.Load.Shed {
		op.Flags = history.Shed
	}
	var n *node
	if isHolders(r) {
		n, op.Token = c.holder(op.Shard, now)
	} else {
		n = c.sender(r.Who)
	}
	if n == nil || c.sleeps(n) {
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
		if slices.ContainsFunc(c.Plan.NodesOf(op.Shard), func(other int32) bool { return other != n.number && c.up(other) }) {
			n.handOver(system.Lease{Shard: op.Shard, Token: op.Token}, r.Due)
		}
	case plan.Stale:
		c.sendStale(r.Due, op.Key)
	}
}

func (c *crew) has(node int32) bool { return c.Nodes.Has(int(node)) }

func (c *crew) up(node int32) bool {
	return slices.ContainsFunc(c.Orders.Up, func(r workload.Range) bool { return r.Has(int(node)) })
}

// holder returns the shard's holder, if it is up and is one of ours.
func (c *crew) holder(shard int32, now history.Time) (*node, uint64) {
	for _, number := range c.Plan.NodesOf(shard) {
		if c.has(number) && c.among.up {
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
	if i := int(who*float64(c.among.all)) - c.among.before; c.among.up && 0 <= i && i < len(c.nodes) {
		return c.nodes[i]
	}
	return nil
}

// A standing is a worker's place among the nodes that are up.
type standing struct {
	up          bool
	before, all int // Nodes.
}

func standingOf(ours workload.Range, up []workload.Range) (s standing) {
	for _, r := range up {
		if r == ours {
			s.up, s.before = true, s.all
		}
		s.all += r.Len()
	}
	return s
}

// sendStale has one of this worker's former holders use its dead token.
func (c *crew) sendStale(due history.Time, key int32) {
	c.mu.Lock()
	formers := c.formers // The lock must not be held while sending, since a driver takes it with its own held.
	c.mu.Unlock()
	if len(formers) == 0 {
		return
	}
	f := formers[int(due)%len(formers)]
	if c.sleeps(f.node) {
		return
	}
	op := history.Op{Shard: f.Shard, Token: f.Token, Due: due}
	if op.Kind = []history.Kind{history.Write, history.Renew, history.Release}[c.stales%3]; op.Kind == history.Write {
		op.Key = key
	}
	c.stales++
	f.node.send(op)
}

func (c *crew) remember(f former) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.formers = append(c.formers[max(0, len(c.formers)+1-maxFormers):], f)
}
