package main

import (
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
)

// oneHolder: no holder's time begins before that of every earlier one has ended.
func oneHolder(e *evidence, t *tally) {
	waitedOut, closest := 0, never
	for _, grants := range e.shards {
		grants = where(grants, func(g *grant) bool { return g.entitled().end > 0 })
		for i := 1; i < len(grants); i++ {
			gap := grants[i].entitled().start - grants[i-1].entitled().end
			t.expect(gap >= 0, grants[i-1], grants[i])
			if grants[i-1].entitled().end < grants[i-1].releasedAt {
				waitedOut, closest = waitedOut+1, min(closest, gap)
			}
		}
	}
	t.remark = fmt.Sprintf("%d after an expiry, the closest by %v", waitedOut, closest.Round(time.Millisecond))
}

// leaseLasts: nobody is told that a token is dead while its holder may still act on it.
func leaseLasts(e *evidence, t *tally) {
	for _, g := range e.grants {
		if end := g.entitled().end; end > 0 {
			t.expect(end <= g.dead.at, g, g.dead)
		}
	}
}

// leaseExpires: a lease ends once its renewals do, whatever elections follow. No document gives a bound, so this
// allows a second ttl and the time limit, beyond any time without a majority. That is promised for a node that
// falls silent. If its heartbeats go on, each new leader may count again, but only one ttl, and only until they stop.
func leaseExpires(e *evidence, t *tally) {
	beats := groupBy(where(e.calls, func(c call) bool { return is[*pb.HeartbeatRequest](c) && c.reply != nil }), func(c call) string { return c.who })
	for _, g := range e.grants {
		if g.ttl != shortTTL || g.releasedAt < g.dead.at {
			continue
		}
		idle, limit := span{e.lastRenewed(g), g.lastLive}, 2*g.ttl+timeLimit
		if slices.ContainsFunc(beats[g.node], func(c call) bool { return c.within(idle) && g.ownedBy(claimOf(c.request)) }) {
			silence := span{e.lastHeard(g.node, idle), idle.end}
			t.expect(e.charged(silence) <= limit, g, "live though its node was silent", silence)
			idle.start, limit = max(idle.start, e.termBegan(idle.end)), g.ttl+timeLimit
		}
		t.expect(e.charged(idle) <= limit, g, "live but not renewed", idle)
	}
}

// lastHeard is the latest, within a span, at which the cluster can have had a sign of life from a node.
func (e *evidence) lastHeard(node string, s span) instant {
	last := s.start
	for _, c := range e.renewals[node] {
		if c.start <= s.end {
			last = max(last, min(c.end, s.end))
		}
	}
	return last
}

// lastRenewed is the latest at which a lease can have been granted or renewed, before it was last found live.
func (e *evidence) lastRenewed(g *grant) instant {
	last := g.seen.at
	renewals := e.renewals[g.node]
	for i := range renewals {
		c := &renewals[i]
		if c.end > last && c.start <= g.lastLive &&
			(claimOf(c.request).shard == g.shard || keepsAll(*c) && g.ownedBy(claimOf(c.request)) || slices.ContainsFunc(factsOf(c), func(f fact) bool { return f.token == g.token })) {
			last = c.end
		}
	}
	return last
}

// holdersResume: a node that never fails leads under one token from first to last. Its lease lapses only while
// a majority may be missing, and resumes within the time limit of its return.
func holdersResume(e *evidence, t *tally) {
	holds, lapses, longest := groupBy(e.holds, func(h hold) string { return h.node }), 0, time.Duration(0)
	for number := range steadyNodes {
		own := holds[steadyName(number)]
		t.expect(len(own) > 0 && own[len(own)-1].end > e.calls[len(e.calls)-1].start, steadyName(number), "did not lead at the end")
		for i := 1; i < len(own); i++ {
			if gap := (span{own[i-1].end, own[i].start}); gap.start < gap.end || own[i].token != own[i-1].token {
				excused := e.charged(span{gap.start - shortTTL, gap.end}) < gap.end-gap.start+shortTTL
				t.expect(own[i].token == own[i-1].token && excused && e.charged(gap) <= timeLimit, own[i].node, "lapsed", gap, own[i-1].token, own[i].token)
				lapses, longest = lapses+1, max(longest, e.charged(gap))
			}
		}
	}
	t.remark = fmt.Sprintf("%d lapses, the longest for %v beyond its outage", lapses, longest.Round(time.Millisecond))
}

// tokensRise: a grant never has a lower token than one that its shard was known to have had.
func tokensRise(e *evidence, t *tally) {
	for _, f := range e.facts {
		if f.kind == acquired {
			i := slices.IndexFunc(e.shards[f.shard], func(g *grant) bool { return g.token > f.token && g.seen.at < f.start })
			t.expect(i < 0, f.call, e.shards[f.shard][max(i, 0)].seen)
		}
	}
}

func tokenNamesOneGrant(e *evidence, t *tally) {
	for _, f := range e.facts {
		if g := e.grants[f.token]; f.live && (f.kind == acquired || f.kind == read) {
			t.expect(f.shard == g.shard && f.node == g.node && (f.kind == read || g.ownedBy(f.claim)), f.call, g.seen)
		}
	}
}

// tokenIsRevision: so the grants of one Accept have a revision each, and a watch can resume between them.
func tokenIsRevision(e *evidence, t *tally) {
	for _, g := range e.grants {
		t.expect(g.from == g.token, g, "began at revision", g.from)
	}
}

// staleTokenRefused: no call that begins after a token is known to be dead succeeds with it.
func staleTokenRefused(e *evidence, t *tally) {
	kinds := map[string]int{}
	for _, f := range e.facts {
		if g := e.grants[f.token]; g != nil && f.kind != read && f.final() && g.dead.at < f.start {
			t.expect(!f.live, f.call, g.dead)
			kinds[fmt.Sprintf("%T", f.request)[len("*tenurev1."):]]++
		}
	}
	t.remark = fmt.Sprint(kinds)
}

func borrowedTokenRefused(e *evidence, t *tally) {
	for _, f := range e.facts {
		if g := e.grants[f.token]; g != nil && f.kind >= renewed && f.final() && !g.ownedBy(f.claim) {
			t.expect(!f.live, f.call, g)
		}
	}
}

// oldIncarnationRefused: incarnations rise, and once a node has registered again the old one can do nothing.
// A bid gives no rights, and a deregistration only ends them, so those are left out.
func oldIncarnationRefused(e *evidence, t *tally) {
	incarnation := func(c call) uint64 {
		reply, _ := c.reply.(*pb.RegisterResponse)
		return max(reply.GetIncarnation(), claimOf(c.request).incarnation)
	}
	leftOut := func(c call) bool { return is[*pb.BidRequest](c) || is[*pb.DeregisterRequest](c) }
	calls := slices.Concat(where(e.calls, func(c call) bool { return !isWrite(c) && !is[*pb.AcceptRequest](c) && !leftOut(c) }),
		where(e.acquires, call.partOfAccept), e.writes)
	slices.SortFunc(calls, func(a, b call) int { return int(a.start - b.start) })
	calls = where(calls, func(c call) bool { return c.final() && incarnation(c) != 0 })
	for _, calls := range groupBy(calls, func(c call) string { return c.who }) {
		inOrder(calls, incarnation, func(c, before call) {
			if isJoin(c) {
				t.expect(incarnation(c) > incarnation(before), before, c)
			} else if !is[*pb.RegisterRequest](c) && incarnation(c) < incarnation(before) {
				t.expect(c.reply == nil, before, c)
			}
		})
	}
}

// leaseReadsCurrent: no read shows a holder that was known to be gone. A false vacancy makes a live token dead,
// which this check, leaseLasts or staleTokenRefused then finds.
func leaseReadsCurrent(e *evidence, t *tally) {
	for _, f := range e.facts {
		if f.kind == read && f.live {
			t.expect(f.start <= e.grants[f.token].dead.at, f.call, e.grants[f.token].dead)
		}
	}
}

// heldIsTrue: HELD is said only if some token can have been live during the call: one that was not yet known to
// be dead, and that nobody later found still to come.
func heldIsTrue(e *evidence, t *tally) {
	for _, c := range where(e.calls, func(c call) bool { return c.refused(pb.Reason_HELD) }) {
		t.expect(slices.ContainsFunc(e.shards[claimOf(c.request).shard], func(g *grant) bool {
			return g.notBefore <= c.end && c.start <= g.dead.at
		}), c)
	}
}

// winners returns, for each plain node's grant, the acquires that can have won it.
func (e *evidence) winners() map[*grant][]call {
	acquires := groupBy(e.acquires, func(c call) claim { return claimOf(c.request) })
	winners := map[*grant][]call{}
	for _, g := range e.grants {
		if g.incarnation != 0 {
			winners[g] = where(acquires[claim{shard: g.shard, node: g.node, incarnation: g.incarnation}], func(c call) bool {
				return c.start < g.seen.at && (c.unknown() || tokenOf(c) == g.token)
			})
		}
	}
	return winners
}

func tokenOf(c call) uint64 {
	reply, _ := c.reply.(*pb.AcquireResponse)
	return reply.GetToken()
}

func requestID(c call) uint64 { return c.request.(*pb.AcquireRequest).RequestId }

// endedAcquireTooOld: a node wins a shard again only with a higher request id than it last won it with.
func endedAcquireTooOld(e *evidence, t *tally) {
	winners := e.winners()
	for _, grants := range e.shards {
		last := map[claim][]call{}
		for _, g := range where(grants, func(g *grant) bool { return winners[g] != nil }) {
			holder := claim{node: g.node, incarnation: g.incarnation}
			if before := last[holder]; before != nil {
				t.expect(slices.Max(each(winners[g], requestID)) > slices.Min(each(before, requestID)), before, winners[g])
			}
			last[holder] = winners[g]
		}
	}
	t.remark = fmt.Sprint(len(where(e.calls, func(c call) bool { return c.refused(pb.Reason_TOO_OLD) })), " refused as too old")
}

// acquireActsOnce: a request that was answered with one token does not go on to win another.
func acquireActsOnce(e *evidence, t *tally) {
	winners := e.winners()
	for request, all := range copies(where(e.calls, is[*pb.AcquireRequest])) {
		first := slices.IndexFunc(all, func(c call) bool { return c.reply != nil })
		for _, c := range where(all[first+1:], func(c call) bool { return first >= 0 && c.final() }) {
			renews := slices.ContainsFunc(winners[e.grants[tokenOf(c)]], func(w call) bool { return w.request != request })
			t.expect(c.reply == nil || tokenOf(c) == tokenOf(all[first]) || renews, all[first], c)
		}
	}
}

// usedIDNeverWins: a grant was won by a higher request id than any that won or renewed the node's earlier
// leases of that shard. Unlike the two checks above, it is not softened by an old acquire that had no answer.
func usedIDNeverWins(e *evidence, t *tally) {
	winners := e.winners()
	for _, grants := range e.shards {
		used := map[claim]call{}
		for _, g := range where(grants, func(g *grant) bool { return winners[g] != nil }) {
			holder := claim{node: g.node, incarnation: g.incarnation}
			if before, ok := used[holder]; ok {
				t.expect(slices.Max(each(winners[g], requestID)) > requestID(before), before, winners[g])
			}
			for _, c := range g.acquires {
				if before, ok := used[holder]; !ok || requestID(c) > requestID(before) {
					used[holder] = c
				}
			}
		}
	}
}

// watchComplete: every watcher is told of every grant, once, in order, and of the same changes as the others.
// The contract lets a watch be refused with REVISION_GONE at any time; this allows it only if a majority restarted.
func watchComplete(e *evidence, t *tally) {
	for _, s := range e.relists {
		t.expect(slices.ContainsFunc(e.faults, func(f fault) bool { return f.outage && f.absent != nil && f.overlap(s) > 0 }), "listed again", s)
	}
	t.remark = fmt.Sprint(len(e.relists), " listed again")
	streams := groupBy(e.sightings, func(s sighting) int { return s.watcher })
	for _, stream := range streams {
		last := map[string]*pb.Lease{}
		highest := map[string]uint64{}
		for i, s := range stream {
			l := s.Lease
			rises := l.Token > highest[l.Shard] || l.Token == 0 && last[l.Shard].GetToken() != 0
			same := i >= len(streams[0]) || streams[0][i].String() == s.String()
			t.expect(rises && same && (i == 0 || stream[i-1].Revision <= s.Revision), s.watcher, stream[max(0, i-1)], s)
			last[l.Shard], highest[l.Shard] = l, max(highest[l.Shard], l.Token)
		}
		told := groupBy(stream, func(s sighting) uint64 { return s.Lease.Token })
		for _, g := range e.grants {
			t.expect(len(told[g.token]) == 1 && told[g.token][0].Lease.Holder == g.node, "not watched:", g, g.seen)
		}
	}
}
