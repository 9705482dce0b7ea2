package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

const (
	returner = "returner" // A node on the client package, and its shard.
	longCut  = "cut off two nodes until one is forgotten"
)

var visitorNames = numbered("visitor", 6) // And their shards'.

// A visitor comes, leads a shard of its own name, dies, and is forgotten. Then its ghost calls, and its name comes again.
type visitor struct{ *plainNode }

func newVisitor(c *cluster, name string) visitor {
	return visitor{&plainNode{caller: newCaller(c, "node", name, pick([]way{byGRPC, byJSON}))}}
}

func (v visitor) work(ctx context.Context) {
	for ctx.Err() == nil {
		v.registerBeating(2 * briefly)
		c := claim{shard: v.name, node: v.name, incarnation: v.incarnation}
		if c.token = tokenOf(v.persist(c.acquireFor(shortTTL/2, v.nextID()))); c.token != 0 {
			v.stay(c)
		}
		v.awaitForgotten(v.name)
		for _, request := range []proto.Message{c.heartbeat(), c.acquire(v.nextID()), c.put("ghost", v.nextID(), nil)} {
			v.persist(request)
		}
	}
}

func (v visitor) stay(c claim) {
	read := func() { v.persist(&pb.GetMetaRequest{Shard: c.shard, Key: keys[0]}) }
	read()
	v.persist(&pb.StandRequest{Node: c.node, Incarnation: c.incarnation, Candidacies: []*pb.Candidacy{{Shard: c.shard}}})
	v.persist(c.put(keys[0], v.nextID(), nil))
	v.persist(c.heartbeat())
	if rand.IntN(3) == 0 {
		v.persist(c.deregister())
	}
	for range 4 {
		time.Sleep(shortTTL / 10)
		read()
	}
}

func (c caller) awaitForgotten(node string) {
	c.await(node+" to be forgotten", func() bool {
		return len(ask[*pb.ListNodesResponse](c, &pb.ListNodesRequest{Prefix: node}).GetNodes()) == 0
	})
}

// clearAway keeps trying to retire the visitors' shards, and to forget most of them. The last is left to the leader.
func (s *upkeep) clearAway(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(briefly) {
		operator := s.operator.by(pick([]way{byGRPC, byJSON}))
		go operator.once(&pb.ForgetRequest{Node: pick(visitorNames[:len(visitorNames)-1])})
		go operator.once(&pb.RetireRequest{Shards: []string{pick(visitorNames)}, Force: rand.IntN(2) == 0})
	}
}

// cutOffUntilForgotten also loses the leader, within a ttl of the cut. The returner shares the first library node's address.
func (s *upkeep) cutOffUntilForgotten() {
	other := libraryNode{}
	s.during(fault{name: longCut, absent: []string{returner, other.name()}}, 0, func() {
		cut([]string{other.ip()}, ips(s.all()...))
		time.Sleep(time.Duration(s.rand.Int64N(int64(shortTTL / 2))))
		s.killLeader()
		s.operator.awaitForgotten(returner)
	}, heal)
}

func erases(c call) bool { return is[*pb.ForgetRequest](c) || is[*pb.RetireRequest](c) }

func onVisit(c call) bool { return slices.Contains(visitorNames, claimOf(c.request).shard) }

// erased returns the node that a call shows to have been forgotten, or the shard that it retired.
func erased(c call) claim {
	switch reply := c.reply.(type) {
	case *pb.ForgetResponse:
		return claimOf(c.request)
	case *pb.ListNodesResponse:
		if len(reply.Nodes) == 0 {
			return claim{node: c.request.(*pb.ListNodesRequest).Prefix}
		}
	case *pb.RetireResponse:
		if len(reply.Leases) == 0 {
			return claim{shard: c.request.(*pb.RetireRequest).Shards[0]}
		}
	}
	return claim{}
}

// erasingEndsNoLease: no node is forgotten, and no shard retired, while a holder may act.
func erasingEndsNoLease(e *evidence, t *tally) {
	erasures := groupBy(e.calls, erased)
	for _, name := range append(slices.Clone(visitorNames), returner) {
		for _, c := range slices.Concat(erasures[claim{node: name}], erasures[claim{shard: name}]) {
			t.expect(!slices.ContainsFunc(e.shards[name], func(g *grant) bool { return g.heldAt(c.start) && g.heldAt(c.end) && c.within(g.entitled()) }), c)
		}
	}
	t.remark = fmt.Sprint(len(where(e.calls, func(c call) bool { return erases(c) && c.refused(pb.Reason_HELD) })), " refused as held")
}

// forgottenStaysOut: once a node has been forgotten, no incarnation that it had can do anything, and its name gets higher ones.
// That its tokens rise too is for tokensRise.
func forgottenStaysOut(e *evidence, t *tally) {
	erasures, told := groupBy(e.calls, erased), 0
	for _, name := range visitorNames {
		own := where(e.calls, func(c call) bool { return c.who == name && c.final() })
		for _, c := range own {
			gone := highestForgotten(own, erasures[claim{node: name}], c.start)
			if reply, ok := c.reply.(*pb.RegisterResponse); ok {
				t.expect(reply.Incarnation > gone, c, "after", gone)
			} else if incarnation := claimOf(c.request).incarnation; 0 < incarnation && incarnation <= gone {
				t.expect(c.reply == nil || is[*pb.DeregisterRequest](c), c)
			}
			if c.refusal.GetForgotten() {
				told++
			}
		}
	}
	t.expect(told > 0, "nobody was told that it had been forgotten")
	t.remark = fmt.Sprint(told, " told so")
}

// highestForgotten is the highest incarnation that is known to have been forgotten by a given time.
func highestForgotten(own, erasures []call, by instant) (highest uint64) {
	var last instant
	for _, c := range erasures {
		if c.end < by {
			last = max(last, c.start)
		}
	}
	for c, reply := range replies[*pb.RegisterResponse](own) {
		if c.end < last {
			highest = max(highest, reply.Incarnation)
		}
	}
	return highest
}

// retiringErases: no value is read after its shard has been retired, and every value is while its writer's lease lasts.
func retiringErases(e *evidence, t *tally) {
	erasures, gone := groupBy(e.calls, erased), 0
	reads := groupBy(where(e.calls, isRead), func(c call) string { return claimOf(c.request).shard })
	for w := range replies[*pb.WriteResponse](where(e.writes, onVisit)) {
		put := w.request.(*pb.PutRequest)
		retired := never
		for _, c := range where(erasures[claim{shard: put.Shard}], func(c call) bool { return c.start > w.end }) {
			retired = min(retired, c.end)
		}
		for _, c := range reads[put.Shard] {
			got, _ := c.reply.(*pb.GetMetaResponse)
			if c.within(span{w.end, e.grants[put.Token].entitled().end}) {
				t.expect(string(got.GetValue()) == string(put.Value), w, c)
			} else if c.start > retired && string(got.GetValue()) == string(put.Value) {
				t.expect(false, w, "was retired by", retired, c)
			}
		}
		if retired != never {
			gone++
		}
	}
	t.expect(gone > 0, "no value was retired")
	t.remark = fmt.Sprint(gone, " values retired")
}

// forgottenNodeReturns: a node on the client package that was forgotten while it was cut off leads again by itself, under a
// higher token. No document gives a bound, so this allows a ttl and the time limit.
func forgottenNodeReturns(e *evidence, t *tally) {
	healed, back, before := e.faultNamed(longCut).end, e.afterwards(), uint64(0)
	for _, h := range where(e.holds, func(h hold) bool { return h.node == returner }) {
		if h.start < healed {
			before = h.token
		} else if h.token > before {
			back = min(back, h.start)
		}
	}
	took := e.charged(span{healed, back})
	t.expect(took <= shortTTL+timeLimit, "it led again only after", took)
	t.remark = fmt.Sprint("after ", took.Round(time.Millisecond))
}

// visit is a visitor's lease that ran out, and what it wrote.
func (e *evidence) visit() (*grant, call) {
	w := first(e.writes, func(w call) bool {
		return onVisit(w) && w.reply != nil && e.grants[claimOf(w.request).token].heldAt(w.end+2) && e.grants[claimOf(w.request).token].releasedAt == never
	})
	return e.grants[claimOf(w.request).token], *w
}

func forgeForgottenHolder(e *evidence) {
	g, w := e.visit()
	e.add(w.end, "s1", &pb.ForgetRequest{Node: g.node}, &pb.ForgetResponse{})
}

func forgeRetiredLease(e *evidence) {
	g, w := e.visit()
	e.add(w.end, "s1", &pb.RetireRequest{Shards: []string{g.shard}}, &pb.RetireResponse{})
}

func forgeGhost(e *evidence) {
	g, _ := e.visit()
	e.add(e.afterwards(), "s1", g.heartbeat(), &pb.HeartbeatResponse{})
}

func forgeReusedIncarnation(e *evidence) {
	g, _ := e.visit()
	e.add(e.afterwards(), "s1", &pb.RegisterRequest{Node: g.node}, &pb.RegisterResponse{Incarnation: g.incarnation})
}

func forgeRetiredValue(e *evidence) {
	g, w := e.visit()
	e.add(e.afterwards(), "s1", &pb.GetMetaRequest{Shard: g.shard, Key: keyOf(w)}, &pb.GetMetaResponse{Value: w.request.(*pb.PutRequest).Value})
}

func forgeErasedUnderLease(e *evidence) {
	g, w := e.visit()
	e.add(w.end, "s1", &pb.GetMetaRequest{Shard: g.shard, Key: keyOf(w)}, nil).refusal = &pb.Refusal{Reason: pb.Reason_NOT_FOUND}
}

func forgeNoReturn(e *evidence) {
	healed := e.faultNamed(longCut).end
	e.holds = slices.DeleteFunc(e.holds, func(h hold) bool { return h.node == returner && h.start > healed })
}
