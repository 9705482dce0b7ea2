package main

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// splitAccepts gives each copy of an Accept as an acquire of each of its shards, which is how the cluster must
// judge it. So every check of acquires is one of Accepts too.
func splitAccepts(calls []call) (parts []call) {
	notGranted := &pb.Refusal{Message: "not granted"}
	accepts, shards := where(calls, is[*pb.AcceptRequest]), 0
	for _, c := range accepts {
		shards += len(c.request.(*pb.AcceptRequest).Shards)
	}
	parts = make([]call, 0, shards)
	for request, all := range copies(accepts) {
		request := request.(*pb.AcceptRequest)
		acquires := map[string]proto.Message{}
		for _, shard := range request.Shards {
			acquires[shard] = claim{shard, request.Node, 0, request.Incarnation}.acquire(request.RequestId)
		}
		for _, c := range all {
			won := groupBy(told(c), func(c claim) string { return c.shard })
			for shard, acquire := range acquires {
				part := c
				part.request, part.reply, part.firstCopy = acquire, nil, &all[0]
				for _, lease := range won[shard] {
					part.reply = &pb.AcquireResponse{Token: lease.token}
					parts = append(parts, part)
				}
				if won[shard] == nil {
					if c.reply != nil {
						part.refusal = notGranted
					}
					parts = append(parts, part)
				}
			}
		}
	}
	return parts
}

func (c call) partOfAccept() bool { return c.firstCopy != nil }

// acceptAnswersEach: an Accept that succeeds has one token for each shard.
func acceptAnswersEach(e *evidence, t *tally) {
	for c, reply := range replies[*pb.AcceptResponse](e.calls) {
		t.expect(len(reply.Tokens) == len(c.request.(*pb.AcceptRequest).Shards), c)
	}
}

// acceptRepeatsAgree: once a copy has been told a token, no copy is told another for that shard, and a later copy
// is told the same for as long as it lives, or until an acquire with a higher id may have renewed it.
func acceptRepeatsAgree(e *evidence, t *tally) {
	same, afterEnd := 0, 0
	acquires := groupBy(where(e.acquires, func(c call) bool { return !c.partOfAccept() }), func(c call) claim { return claimOf(c.request) })
	for _, all := range copies(where(e.acquires, call.partOfAccept)) {
		answered := where(all, func(c call) bool { return c.reply != nil })
		if answered == nil {
			continue
		}
		won := slices.MinFunc(answered, func(a, b call) int { return int(a.end - b.end) })
		g := e.grants[tokenOf(won)]
		for _, c := range all {
			switch {
			case c.span == won.span && tokenOf(c) == g.token:
			case c.reply != nil:
				t.expect(tokenOf(c) == g.token, won, c)
				same++
			case c.final() && won.end < c.start && !c.refused(pb.Reason_STALE_INCARNATION):
				ended := g.lastLive < c.end && min(g.releasedAt, g.revocable, g.entitled().end) < c.end
				t.expect(ended || slices.ContainsFunc(acquires[claimOf(c.request)], func(a call) bool {
					return a.start < c.end && requestID(a) > requestID(c) && (tokenOf(a) == g.token || a.unknown())
				}), won, c, g)
				afterEnd++
			}
		}
	}
	t.remark = fmt.Sprintf("%d told it again, %d came too late", same, afterEnd)
}

// acceptTellsOnlyItsOwn: an Accept is not told a token that another request won. Its sender would count the ttl
// from a moment at which nothing was renewed.
func acceptTellsOnlyItsOwn(e *evidence, t *tally) {
	for _, g := range e.grants {
		accepts := where(g.acquires, call.partOfAccept)
		for _, c := range accepts {
			t.expect(c.request == accepts[0].request && c.firstCopy.start < g.seen.at, accepts[0], c, g.seen)
		}
	}
}

// acceptRenewsNothing: a lease that only Accepts have asked after ends on time. The leader waits 101% of the ttl;
// a quarter of one more is allowed for logging the expiry. In a fault, leaseExpires has the bound.
func acceptRenewsNothing(e *evidence, t *tally) {
	const limit = shortTTL*101/100 + shortTTL/4
	var longest time.Duration
	for _, g := range e.grants {
		life := span{g.seen.at, g.lastLive}
		repeated := slices.ContainsFunc(g.acquires, func(c call) bool { return c.partOfAccept() && c.start > life.start+shortTTL/2 })
		if repeated && e.lastRenewed(g) == life.start && e.undisturbed(life) {
			t.expect(life.end-life.start <= limit, g, "was live and not renewed", life)
			longest = max(longest, life.end-life.start)
		}
	}
	t.remark = fmt.Sprint("longest ", longest.Round(time.Millisecond))
}
