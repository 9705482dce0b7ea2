package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
)

const pollers = 3

var postedShards = numbered("posted/", 8)

// A poller is a candidate with no session, which keeps the rules of docs/use/writing-a-node.md: it takes its notices
// from the answers to heartbeats, and keeps its leases by their sum. Now and then it forgets one, as if the grant's
// answer had been lost.
type poller struct {
	*acceptor
	mu        sync.Mutex
	deadlines map[claim]instant
	kept      bool
}

func newPoller(c *cluster, number int) *poller {
	a := &acceptor{caller: newCaller(c, "node", fmt.Sprint("poller", number), []way{byJSON, byGRPC}[number%2])}
	a.register()
	a.standFor(postedShards, false)
	return &poller{acceptor: a, deadlines: map[claim]instant{}}
}

func (p *poller) work(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		go p.poll(ctx)
	}
}

func (p *poller) poll(ctx context.Context) {
	k := p.once(p.heartbeat())
	reply, ok := k.reply.(*pb.HeartbeatResponse)
	if !ok {
		return
	}
	p.count(k, reply)
	if n := reply.Notice; n != nil && ctx.Err() == nil {
		p.hear(n)
		p.writeLast(n.Yield)
		go p.release(p.forget(n.Yield))
		go p.bid(n, n.Canvass, false)
		p.take(n.Invite)
	}
}

func (p *poller) heartbeat() *pb.HeartbeatRequest {
	p.mu.Lock()
	defer p.mu.Unlock()
	request := &pb.HeartbeatRequest{Node: p.name, Incarnation: p.incarnation.Load(), KeepAll: true, IfTokenSum: new(uint64)}
	for c, deadline := range p.deadlines {
		if rand.IntN(150) == 0 {
			delete(p.deadlines, c)
			continue
		}
		*request.IfTokenSum += c.token
		if !p.kept || deadline <= now() {
			request.Tokens = append(request.Tokens, c.token)
		}
	}
	return request
}

// count keeps rules 4, 7 and 8.
func (p *poller) count(k call, reply *pb.HeartbeatResponse) {
	p.forget(reply.Stale)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept = reply.Kept
	until := k.start + shortTTL*99/100
	for c, deadline := range p.deadlines {
		if slices.Contains(k.request.(*pb.HeartbeatRequest).Tokens, c.token) || reply.Kept && now() < deadline {
			p.deadlines[c] = max(deadline, until)
			note(p.recorder, &p.holds, hold{span{now(), until}, c.node, c.shard, c.token})
		}
	}
}

// writeLast leaves the target of about every other move behind for a moment.
func (p *poller) writeLast(tokens []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for c, deadline := range p.deadlines {
		if slices.Contains(tokens, c.token) {
			newReign(c, numbered("poller", pollers), within(300*time.Millisecond)).write(deadline)
		}
	}
}

func (p *poller) forget(tokens []uint64) (known []claim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := range p.deadlines {
		if slices.Contains(tokens, c.token) {
			delete(p.deadlines, c)
			known = append(known, c)
		}
	}
	return known
}

// take accepts shards, and repeats that later, when the leases may have been revoked.
func (p *poller) take(shards []string) {
	if len(shards) == 0 {
		return
	}
	request, sent := p.accept(shards), now()
	leases := told(p.persist(request))
	p.mu.Lock()
	for _, c := range leases {
		p.deadlines[c] = sent + shortTTL*99/100
	}
	p.mu.Unlock()
	if leases != nil {
		time.AfterFunc(rand.N(shortTTL), func() { p.once(request) })
	}
}

func guardedBySum(c call) bool {
	request, _ := c.request.(*pb.HeartbeatRequest)
	return request != nil && request.IfTokenSum != nil
}

// keptOnlyIfSound: a heartbeat keeps nothing if its sum is not the cluster's, or while one of its node's leases is
// revoked. That a forgotten lease then runs out is for leaseExpires.
func keptOnlyIfSound(e *evidence, t *tally) {
	revoked, unkept := groupBy(e.revoked(), func(g *grant) string { return g.node }), 0
	for c, reply := range replies[*pb.HeartbeatResponse](where(e.calls, guardedBySum)) {
		t.expect(!reply.Kept || reply.Interim || reply.TokenSum == c.request.(*pb.HeartbeatRequest).GetIfTokenSum(), c)
		for _, g := range revoked[c.who] {
			if c.within(span{g.revoked.at, g.lastShownRevoked}) {
				t.expect(!reply.Kept, c, g, g.revoked)
			}
		}
		if !reply.Kept {
			unkept++
		}
	}
	t.remark = fmt.Sprint(unkept, " kept nothing")
}

// pollersServed: candidates with no session fill their vacancies as others do, and are asked to yield, but only what is theirs.
func pollersServed(e *evidence, t *tally) {
	e.expectFilled(postedShards, t)
	yields := 0
	for _, n := range where(e.notices, func(n notice) bool { return slices.Contains(numbered("poller", pollers), n.node) }) {
		for _, token := range n.Yield {
			t.expect(e.grants[token] != nil && e.grants[token].node == n.node, n.node, n.Notice)
			yields++
		}
	}
	t.expect(yields > 0, "no poller was asked to yield")
	t.remark += fmt.Sprintf("; %d yields", yields)
}

func forgeKeptDespiteSum(e *evidence) {
	e.add(0, "s1", &pb.HeartbeatRequest{KeepAll: true, IfTokenSum: new(uint64)}, &pb.HeartbeatResponse{Kept: true, TokenSum: 1})
}

func forgeKeptDespiteRevocation(e *evidence) {
	g := *first(e.revoked(), func(g *grant) bool { return g.revoked.at+1 < g.lastShownRevoked })
	e.add(g.revoked.at, "s1", &pb.HeartbeatRequest{Node: g.node, KeepAll: true, IfTokenSum: new(uint64)}, &pb.HeartbeatResponse{Kept: true})
}

func forgeUndyingDespiteSum(e *evidence) {
	at, request := e.afterwards(), forger.accept(1, "forged")
	e.accepted(at, request, forgedToken)
	e.add(at+2*shortTTL, "s1", &pb.HeartbeatRequest{Node: forger.node, Incarnation: forger.incarnation, KeepAll: true, IfTokenSum: new(uint64)}, &pb.HeartbeatResponse{})
	e.accepted(at+3*shortTTL, request, forgedToken)
}

func forgeOthersYield(e *evidence) {
	e.notices = append(e.notices, notice{0, "poller0", &pb.Notice{Yield: []uint64{e.shards[ledger][0].token}}})
}
