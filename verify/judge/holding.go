package judge

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tenure/verify/history"
)

// A holding is an unbroken time for which one node holds a shard under one token. A lease that
// lapses and is then renewed makes two.
type holding struct {
	span
	claim
	// first is the answer that began it, and last the one whose ttl reaches furthest.
	first, last *history.Op
	// lapsed is set if it ended for want of a renewal, not by a release or a kill.
	lapsed bool
	// refused is the first request that was told meanwhile that the token was dead.
	refused *history.Op
}

// A claim is a node's use of a token.
type claim struct {
	node  int32
	token uint64
}

// holdings works out who held a shard when, in order of beginning. A node holds from receiving a
// grant or renewal until it sends a release, is killed, or a ttl has passed since it sent the attempt
// that was answered. Being told that its token is stale does not end that: it may have acted already.
// A heartbeat that keeps all leases renews those that are held when its answer arrives, and those
// whose grant was on its way and would have been, unless it withholds them.
func (r *run) holdings(ops []*history.Op) []holding {
	var acks, refusals []*history.Op
	released := map[claim]history.Time{}
	for _, op := range ops {
		switch c := (claim{op.Node, op.Token}); {
		case op.Kind == history.Release:
			released[c] = min(op.Sent, cmp.Or(released[c], history.Never))
		case op.Outcome == history.OK && (op.Kind == history.Acquire || op.Kind == history.Renew):
			acks = append(acks, op)
		case op.Outcome == history.Stale:
			refusals = append(refusals, op)
		}
	}
	slices.SortFunc(acks, byEnd)

	var all []holding
	latest := map[claim]int{}
	for _, op := range acks {
		c := claim{op.Node, op.Token}
		lapse, last := r.heldUntil(op)
		end := min(lapse, cmp.Or(released[c], history.Never), r.node(op.Node).killedAfter(op.Sent))
		switch i, ok := latest[c]; {
		case end <= op.Ended:
		case !ok || all[i].to < op.Ended:
			latest[c] = len(all)
			all = append(all, holding{span: span{op.Ended, end}, claim: c, first: op, last: last, lapsed: end == lapse})
		case end > all[i].to:
			all[i].to, all[i].last, all[i].lapsed = end, last, end == lapse
		}
	}
	for _, op := range refusals {
		if i, ok := latest[claim{op.Node, op.Token}]; ok && all[i].has(op.Ended) && all[i].refused == nil {
			all[i].refused = op
		}
	}
	return all
}

// A keeping is a run of one node's heartbeats that keep all its leases, each answered before the ttl of those
// before it ran out. A lease that is held at any time from the first answer to the end of the run is held to the end.
type keeping struct {
	span
	last *history.Op
}

func keepingsOf(ops []history.Op, ttl time.Duration, keeps func(*history.Op) bool) map[claim][]keeping {
	beats := map[claim][]*history.Op{}
	withheld := map[claim][]span{}
	for i := range ops {
		switch op := &ops[i]; {
		case keeps(op) && op.Outcome == history.OK && op.Ended < op.Attempted()+ttl:
			beats[claim{node: op.Node}] = append(beats[claim{node: op.Node}], op)
		case op.Flags&history.Withheld != 0 && op.Kind == history.Heartbeat:
			withheld[claim{op.Node, op.Token}] = append(withheld[claim{op.Node, op.Token}], span{op.Sent, op.Ended})
		}
	}
	for c, times := range withheld {
		withholds := func(op *history.Op) bool { return slices.Contains(times, span{op.Sent, op.Ended}) }
		beats[c] = slices.DeleteFunc(slices.Clone(beats[claim{node: c.node}]), withholds)
	}
	keepings := map[claim][]keeping{}
	for c, ops := range beats {
		var runs []keeping
		for _, op := range sortedBy(ops, func(op *history.Op) history.Time { return op.Ended }) {
			switch i, until := len(runs)-1, op.Attempted()+ttl; {
			case i < 0 || runs[i].to <= op.Ended:
				runs = append(runs, keeping{span{op.Ended, until}, op})
			case until > runs[i].to:
				runs[i].to = until
				runs[i].last = op
			}
		}
		keepings[c] = runs
	}
	return keepings
}

// keptUntil returns when a lease would lapse if nothing named it after ack, and the request that sets that time.
func (r *run) keptUntil(keepings map[claim][]keeping, ack *history.Op) (history.Time, *history.Op) {
	lapse := ack.Attempted() + r.setup.TTL
	runs, withheld := keepings[claim{ack.Node, ack.Token}]
	if !withheld {
		runs = keepings[claim{node: ack.Node}]
	}
	i := sort.Search(len(runs), func(i int) bool { return runs[i].to > lapse })
	if (ack.Ended < lapse || ack.Kind == history.Acquire) && i < len(runs) && runs[i].from < lapse {
		return runs[i].to, runs[i].last
	}
	return lapse, ack
}

// checkHolders looks for two nodes that hold a shard at once.
func (r *run) checkHolders(holdings []holding) []Violation {
	var open []holding
	for _, h := range holdings {
		open = slices.DeleteFunc(open, func(o holding) bool { return o.to <= h.from+r.slack })
		for _, o := range open {
			if o.node != h.node {
				return []Violation{violation(TwoHolders, []*history.Op{o.first, o.last, h.first},
					"nodes %d and %d both held shard %d for %v", o.node, h.node, h.first.Shard, min(o.to, h.to)-h.from)}
			}
		}
		open = append(open, h)
	}
	return nil
}
