package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
)

const keepers = 6

// A keeper takes a few shards of its own and never names their tokens again. It keeps them with heartbeats, some of
// which come just as the leases run out, and now and then restarts and leaves its old leases behind.
type keeper struct{ *plainNode }

func newKeeper(c *cluster, number int) keeper {
	return keeper{&plainNode{caller: newCaller(c, "node", fmt.Sprint("keeper", number), []way{byJSON, byGRPC}[number%2])}}
}

func (k keeper) work(ctx context.Context) {
	for ctx.Err() == nil {
		if k.incarnation == 0 || rand.IntN(4) == 0 {
			k.register()
		}
		for _, shard := range numbered(k.name+"/", 3) {
			k.persist(claim{shard: shard, node: k.name, incarnation: k.incarnation}.acquire(k.nextID()))
		}
		for until := now() + 2*shortTTL; now() < until; time.Sleep(rand.N(shortTTL / 4)) {
			k.keepAll()
		}
		k.keepAll()
		time.Sleep(shortTTL - 40*time.Millisecond + rand.N(100*time.Millisecond))
		k.keepAll()
	}
}

// keepAll also asks to be told of every lease that it has, by sending an empty list as complete.
func (k keeper) keepAll() {
	k.once(&pb.HeartbeatRequest{Node: k.name, Incarnation: k.incarnation, KeepAll: true, Complete: &pb.TokenRange{Last: math.MaxUint64}})
}

// keepsAll reports whether a call may have kept all of its node's leases.
func keepsAll(c call) bool {
	request, _ := c.request.(*pb.HeartbeatRequest)
	if reply, ok := c.reply.(*pb.HeartbeatResponse); ok && guardedBySum(c) {
		return reply.Kept
	}
	return request.GetKeepAll()
}

func (e *evidence) keepings(node string) []call {
	return where(e.renewals[node], func(c call) bool { return keepsAll(c) && c.reply != nil })
}

// countKeeping entitles the sender of each heartbeat that keeps all to the leases that it held when the answer came.
func (e *evidence) countKeeping() {
	for _, g := range e.grants {
		if !isKeeper(g.node) || g.incarnation == 0 {
			continue
		}
		for _, c := range e.keepings(g.node) {
			if g.ownedBy(claimOf(c.request)) && g.heldAt(c.end) {
				g.holds = append(g.holds, hold{span{c.end, c.start + g.ttl*99/100}, g.node, g.shard, g.token})
			}
		}
	}
}

func isKeeper(node string) bool { return slices.Contains(keeperNames, node) }

var keeperNames = numbered("keeper", keepers)

func (g *grant) heldAt(at instant) bool {
	return slices.ContainsFunc(g.holds, func(h hold) bool { return h.start <= at && at < h.end })
}

// keptLong returns the grants that only heartbeats can have kept for as long as their holders were entitled to them.
func (e *evidence) keptLong() (kept []*grant) {
	for _, g := range e.grants {
		if isKeeper(g.node) && g.acquires != nil && g.entitled().end > g.acquires[len(g.acquires)-1].end+g.ttl {
			kept = append(kept, g)
		}
	}
	return kept
}

// heartbeatsKeepAll is leaseLasts for those, so that it is seen to have been tried.
func heartbeatsKeepAll(e *evidence, t *tally) {
	for _, g := range e.keptLong() {
		t.expect(g.entitled().end <= g.dead.at, g, g.dead)
	}
}

// listsTellAll: the orphans of an empty list include every lease that its sender held throughout the call, and none
// that is dead or another's. The sum of tokens is theirs.
func listsTellAll(e *evidence, t *tally) {
	for _, node := range keeperNames {
		for _, c := range e.keepings(node) {
			reply, sender := c.reply.(*pb.HeartbeatResponse), claimOf(c.request)
			var sum uint64
			for _, orphan := range reply.Orphans {
				g := e.grants[orphan.Token]
				t.expect(g != nil && g.shard == orphan.Shard && g.ownedBy(sender) && c.start <= g.dead.at, c, orphan)
				sum += orphan.Token
			}
			t.expect(sum == reply.TokenSum, c)
			for _, shard := range numbered(node+"/", 3) {
				for _, g := range where(e.shards[shard], func(g *grant) bool { return g.ownedBy(sender) && g.seen.at < c.start && g.heldAt(c.end) }) {
					t.expect(slices.ContainsFunc(reply.Orphans, func(o *pb.HeartbeatResponse_Orphan) bool { return o.Token == g.token }), c, "leaves out", g)
				}
			}
		}
	}
}

func forgeUnkeptLease(e *evidence) {
	g := e.keptLong()[0]
	e.add(g.entitled().end-2, "s1", &pb.GetLeaseRequest{Shard: g.shard}, &pb.Lease{})
}

func (e *evidence) forgeKeeping(g *grant, at instant, reply *pb.HeartbeatResponse) {
	e.add(at, "s1", &pb.HeartbeatRequest{Node: g.node, Incarnation: g.incarnation, KeepAll: true}, reply)
}

func forgeHiddenOrphan(e *evidence) {
	g := e.keptLong()[0]
	e.forgeKeeping(g, g.entitled().end-2, &pb.HeartbeatResponse{})
}

func forgeDeadOrphan(e *evidence) {
	g := *first(e.keptLong(), func(g *grant) bool { return g.dead.at != never })
	orphans := []*pb.HeartbeatResponse_Orphan{{Shard: g.shard, Token: g.token}}
	e.forgeKeeping(g, e.afterwards(), &pb.HeartbeatResponse{TokenSum: g.token, Orphans: orphans})
}

func forgeWrongSum(e *evidence) {
	e.forgeKeeping(e.keptLong()[0], e.afterwards(), &pb.HeartbeatResponse{TokenSum: 1})
}
