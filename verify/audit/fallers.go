package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
)

const (
	lossAfterHush = "kill -9 the leader 0.7 s after every faller has fallen silent"
	briefly       = 25 * time.Millisecond
)

// A faller holds one lease at a time, and renews it at one server until it chooses to stop or is not answered. From then on it
// says nothing under its incarnation, like a node that has died or been cut off. Another is all the while asking for its shard.
type faller struct {
	*plainNode
	shard  string
	hushed *atomic.Int64
}

func newFaller(c *cluster, number int, hushed *atomic.Int64) faller {
	n := &plainNode{caller: newCaller(c, "node", fmt.Sprint("faller", number), []way{byGRPC, bySession, byJSON}[number%3])}
	return faller{n, openShards[number/2], hushed}
}

func (f faller) work(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(briefly) {
		if f.incarnation == 0 {
			f.registerBeating(pick([]time.Duration{50 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond}))
		}
		c, ttl := claim{shard: f.shard, node: f.name, incarnation: f.incarnation}, pick([]time.Duration{shortTTL / 4, shortTTL / 2, shortTTL, shortTTL})
		k := f.once(c.acquireFor(ttl, f.nextID()))
		if k.unknown() { // It may have won, and would then renew under another ttl.
			k = f.persist(k.request)
		}
		if c.token = tokenOf(k); c.token != 0 {
			f.renewUntilItFalls(c, ttl)
			f.awaitEnd(c)
		}
		if k.refused(pb.Reason_STALE_INCARNATION) {
			f.incarnation = 0
		}
	}
}

// registerBeating sets how soon the node counts as silent.
func (n *plainNode) registerBeating(interval time.Duration) {
	request := &pb.RegisterRequest{Node: n.name, RequestId: rand.Uint64(), HeartbeatInterval: durationpb.New(interval)}
	n.incarnation = ask[*pb.RegisterResponse](n.caller, request).GetIncarnation()
}

func (f faller) renewUntilItFalls(c claim, ttl time.Duration) {
	to, began, deadline := f.lastServed().Load(), now(), instant(0)
	keepAll := &pb.HeartbeatRequest{Node: c.node, Incarnation: c.incarnation, KeepAll: true}
	for until := began + rand.N(2*faultTime); now() < until && instant(f.hushed.Load()) < began; time.Sleep(rand.N(4 * briefly)) {
		k := f.send(to, pick([]proto.Message{c.renew(), c.heartbeat(), keepAll}))
		switch reply, _ := k.reply.(*pb.HeartbeatResponse); {
		case k.reply == nil, slices.ContainsFunc(factsOf(&k), fact.stale):
			return
		case k.request != keepAll:
			deadline = k.start + ttl*99/100
		case reply.Kept && k.end < deadline:
			deadline = k.start + ttl*99/100
			note(f.recorder, &f.holds, hold{span{k.end, deadline}, c.node, c.shard, c.token})
		}
	}
}

// awaitEnd asks by a call that names no node.
func (c caller) awaitEnd(lease claim) {
	c.await(fmt.Sprint("the end of ", lease), func() bool {
		return ask[*pb.Lease](c, &pb.GetLeaseRequest{Shard: lease.shard}).GetToken() != lease.token
	})
}

// hushThenKill loses the leader before it has found the slowest beaters silent.
func (s *upkeep) hushThenKill() {
	s.settle()
	leader, _ := s.roles()
	s.hushed.Store(int64(now()))
	time.Sleep(700 * time.Millisecond)
	s.crash(fault{name: lossAfterHush}, shortTTL, leader)
}

func (s *upkeep) bounceLeader() {
	leader, _ := s.roles()
	s.crash(fault{name: "kill -9 the leader, and start it at once"}, 0, leader)
}

// loseTwoLeaders has the third go by what the second was told, or by a server that has just lost its memory.
func (s *upkeep) loseTwoLeaders() {
	s.bounceLeader()
	time.Sleep(time.Duration(s.rand.Int64N(int64(shortTTL / 4))))
	leader, _ := s.roles()
	s.crash(fault{name: "kill -9 the next leader too", outage: true}, 0, leader)
	time.Sleep(calmTime)
}

// bounceFollowerThenLeader leaves a follower that has forgotten what it confirmed.
func (s *upkeep) bounceFollowerThenLeader() {
	leader, followers := s.roles()
	s.during(fault{name: "restart a follower, and kill -9 the leader meanwhile", outage: true, absent: names(leader, followers[0])}, 0,
		func() { s.kill(followers[0], leader) }, func() { s.restart(followers[0]) })
	s.crash(fault{name: "leave that leader down"}, shortTTL, leader)
}

// blindFollowerThenKill leaves a follower that never heard of the last renewals.
func (s *upkeep) blindFollowerThenKill() {
	leader, followers := s.roles()
	s.during(fault{name: "cut the leader from one follower"}, time.Duration(s.rand.Int64N(int64(shortTTL/2))),
		func() { cut(ips(leader), ips(followers[0])) }, func() {})
	s.killLeader()
	heal()
}

// outlivedLeader returns the leases that were last renewed under one leader, and could still be acted on under the next.
func (e *evidence) outlivedLeader() (all []*grant) {
	for _, shard := range openShards {
		for _, g := range where(e.shards[shard], func(g *grant) bool { return g.ttl != 0 && g.entitled().end > 0 }) {
			if end := g.entitled().end; e.termAt(end-g.ttl) < e.termAt(end) {
				all = append(all, g)
			}
		}
	}
	return all
}

// termAt is the highest term that a status had shown by then.
func (e *evidence) termAt(at instant) (term uint64) {
	for c, status := range replies[*pb.StatusResponse](e.statuses) {
		if c.end < at {
			term = max(term, status.Term)
		}
	}
	return term
}

// silentHolderWaitedOut is leaseLasts for those, so that it is seen to have been tried.
func silentHolderWaitedOut(e *evidence, t *tally) {
	closest := never
	for _, g := range e.outlivedLeader() {
		t.expect(g.entitled().end <= g.dead.at, g, g.dead)
		closest = min(closest, g.dead.at-g.entitled().end)
	}
	t.remark = fmt.Sprint("the closest by ", closest.Round(time.Millisecond))
}

// hushedGrants returns the leases that had been left for half a second or more when the leader was lost.
func (e *evidence) hushedGrants() []*grant {
	loss := e.faultNamed(lossAfterHush).start
	return where(e.outlivedLeader(), func(g *grant) bool {
		return g.ttl == shortTTL && e.lastRenewed(g) < loss-500*time.Millisecond && loss < g.entitled().end
	})
}

// countGoesOn: a dead node's shard is unled for about a ttl, even if the leader is lost meanwhile. The audit allows the
// election and 0.4 s on top, which is less than starting the count again would add.
func countGoesOn(e *evidence, t *tally) {
	var longest time.Duration
	for _, g := range e.hushedGrants() {
		waited := e.charged(span{e.lastRenewed(g), g.lastLive})
		election := e.termBegan(g.lastLive) - e.faultNamed(lossAfterHush).start
		t.expect(waited <= g.ttl+election+400*time.Millisecond, g, "lived on for", waited, "with an election of", election)
		longest = max(longest, waited)
	}
	t.remark = fmt.Sprint("longest ", longest.Round(time.Millisecond))
}

func forgeShortCount(e *evidence) {
	g := e.outlivedLeader()[0]
	e.add(g.entitled().end-2, "s1", &pb.GetLeaseRequest{Shard: g.shard}, &pb.Lease{})
}

func forgeFreshCount(e *evidence) {
	g := e.hushedGrants()[0]
	e.faults = slices.DeleteFunc(e.faults, func(f fault) bool { return f.ownTime })
	e.calls = slices.DeleteFunc(e.calls, func(c call) bool { return c.who == g.node && c.start > g.lastLive })
	e.forgeShown(e.termBegan(g.lastLive)+g.ttl, g.claim, false)
}
