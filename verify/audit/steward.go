package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
)

const (
	// A round lasts for longer than its node takes to count as silent, so fewer than the 64 pauses allowed are ever in force.
	silenceTime, pauseTime = 1200 * time.Millisecond, 10 * time.Second
	stewarded              = "stewarded/"
)

// A steward pauses and retires shards and forgets a node, and has two nodes try what each of those forbids. Each round
// has a shard of its own, so that a late copy of a request bears on no other.
type steward struct {
	operator, settler, rival caller
	lastID                   uint64
}

func newSteward(operator caller) *steward {
	return &steward{operator: operator, settler: newCaller(operator.cluster, "node", "settler", byGRPC), rival: newCaller(operator.cluster, "node", "rival", byJSON)}
}

func (s *steward) work(ctx context.Context) {
	for round := 0; ctx.Err() == nil; round++ {
		shard := fmt.Sprintf("%s%04d", stewarded, round)
		settler, rival := enrol(s.settler, shard), enrol(s.rival, shard)
		token := s.visit(s.settler, settler)

		s.operator.persist(&pb.PauseRequest{Prefix: shard, Duration: durationpb.New(pauseTime)})
		s.leave(s.settler, settler, token)
		s.leave(s.rival, rival, s.visit(s.rival, rival))
		s.operator.persist(&pb.ResumeRequest{Prefix: shard})

		last := s.visit(s.rival, rival)
		s.operator.persist(&pb.RetireRequest{Shards: []string{shard}, KeepMetadata: true})
		s.leave(s.rival, rival, last)
		s.leave(s.settler, settler, s.visit(s.settler, settler))
		s.operator.persist(&pb.RetireRequest{Shards: []string{shard}, Undo: true})
		s.leave(s.rival, rival, s.visit(s.rival, rival))

		time.Sleep(silenceTime)
		s.operator.persist(&pb.ForgetRequest{Node: settler.node, IfNoneSince: &token}) // A token is a revision.
		s.leave(s.settler, settler, s.visit(s.settler, settler))
	}
}

// enrol begins a new incarnation of a node.
func enrol(node caller, shard string) claim {
	k := node.persist(&pb.RegisterRequest{Node: node.name, RequestId: rand.Uint64()})
	if k.refused(pb.Reason_TOO_OLD) {
		k = node.persist(&pb.RegisterRequest{Node: node.name, RequestId: rand.Uint64(), IfNoneSince: new(k.refusal.Revision)})
	}
	reply, _ := k.reply.(*pb.RegisterResponse)
	return claim{shard: shard, node: node.name, incarnation: reply.GetIncarnation()}
}

// visit asks for the shard, and returns the token, if any.
func (s *steward) visit(node caller, c claim) uint64 {
	s.lastID++
	return ask[*pb.AcquireResponse](node, c.acquire(s.lastID)).GetToken()
}

func (s *steward) leave(node caller, c claim, token uint64) {
	if c.token = token; token != 0 {
		node.persist(c.release())
	}
}

// expectBarred holds that none of the steward's acquires which an order bars succeeds, from its answer until it runs out or may have been lifted.
func (e *evidence) expectBarred(t *tally, order call, until instant, lifts []call, bars func(claim) bool) {
	for _, lift := range lifts {
		until = min(until, lift.start)
	}
	for _, c := range e.stewarded {
		if c.final() && c.within(span{order.end, until}) && bars(claimOf(c.request)) {
			t.expect(c.reply == nil, order, c)
		}
	}
}

func isStewarded(c call) bool {
	request, _ := c.request.(*pb.AcquireRequest)
	return strings.HasPrefix(request.GetShard(), stewarded)
}

// pauseKeepsShard: a shard that was held when it was paused goes to no other node, whatever becomes of the servers.
func pauseKeepsShard(e *evidence, t *tally) {
	resumes := groupBy(where(e.calls, is[*pb.ResumeRequest]), func(c call) string { return c.request.(*pb.ResumeRequest).Prefix })
	for c := range replies[*pb.PauseResponse](e.calls) {
		shard := c.request.(*pb.PauseRequest).Prefix
		if grants := e.shards[shard]; len(grants) > 0 && c.end < grants[0].entitled().end {
			e.expectBarred(t, c, c.start+pauseTime, resumes[shard], func(a claim) bool { return a.shard == shard && a.node != grants[0].node })
		}
	}
}

// retiredIsNotGranted: a retired shard goes to nobody until that is undone. tokensRise covers what follows.
func retiredIsNotGranted(e *evidence, t *tally) {
	request := func(c call) *pb.RetireRequest { return c.request.(*pb.RetireRequest) }
	for shard, calls := range groupBy(where(e.calls, is[*pb.RetireRequest]), func(c call) string { return request(c).Shards[0] }) {
		undos := where(calls, func(c call) bool { return request(c).Undo })
		for _, c := range where(calls, func(c call) bool { return c.reply != nil && !request(c).Undo }) {
			e.expectBarred(t, c, never, undos, func(a claim) bool { return a.shard == shard })
		}
	}
}

// forgottenIsStale: the incarnations that a node had when it was forgotten win nothing more, and none is given out again.
func forgottenIsStale(e *evidence, t *tally) {
	registrations := groupBy(where(e.calls, is[*pb.RegisterRequest]), func(c call) string { return c.who })
	for c := range replies[*pb.ForgetResponse](e.calls) {
		node, last, earlier := c.request.(*pb.ForgetRequest).Node, uint64(0), map[proto.Message]bool{}
		for r, reply := range replies[*pb.RegisterResponse](registrations[node]) {
			switch {
			case r.start < c.end:
				earlier[r.request] = true
				if r.end < c.start {
					last = max(last, reply.Incarnation)
				}
			case !earlier[r.request]:
				t.expect(reply.Incarnation > last, c, r)
			}
		}
		e.expectBarred(t, c, never, nil, func(a claim) bool { return a.node == node && a.incarnation <= last })
	}
}

// forgeDefiance grants the settler a shard, has an order obeyed, and then grants the shard to a node.
func (e *evidence) forgeDefiance(order proto.Message, node string) {
	c, at := claim{shard: stewarded, node: "settler", incarnation: forgedToken}, e.afterwards()
	e.add(at, "s1", &pb.RegisterRequest{Node: c.node}, &pb.RegisterResponse{Incarnation: c.incarnation})
	e.add(at+2, "s1", c.acquire(1), &pb.AcquireResponse{Token: forgedToken})
	e.add(at+4, "s1", order, emptyReply(order))
	c.node = node
	e.add(at+6, "s1", c.acquire(2), &pb.AcquireResponse{Token: forgedToken + 1})
}

func forgeGrantInPause(e *evidence) { e.forgeDefiance(&pb.PauseRequest{Prefix: stewarded}, "rival") }

func forgeRetiredGrant(e *evidence) {
	e.forgeDefiance(&pb.RetireRequest{Shards: []string{stewarded}}, "settler")
}

func forgeForgottenGrant(e *evidence) { e.forgeDefiance(&pb.ForgetRequest{Node: "settler"}, "settler") }

func forgeReusedIncarnation(e *evidence) {
	forgeForgottenGrant(e)
	e.calls = e.calls[:len(e.calls)-1]
	e.add(e.afterwards(), "s1", &pb.RegisterRequest{Node: "settler"}, &pb.RegisterResponse{Incarnation: forgedToken})
}
