package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// Three nodes stand for the same shards, and the first holds them all. The name of a shard says what keeps it from moving.
const (
	balanced     = "balanced/"
	pausedShards = balanced + "paused/"
	unfitShards  = balanced + "unfit/"  // At the second node.
	behindShards = balanced + "behind/" // The third node has not caught up.
	freeShards   = balanced + "free/"

	sharers, share = 3, 20
	movesASecond   = 10

	lostInARebalance = "kill -9 the leader as it rebalances"
)

var balanceChecks = []check{
	newCheck("rebalance-evens", rebalanceEvens, forgeUnevenEnd),
	newCheck("rebalance-spares", rebalanceSpares, forgeMoveOf(pausedShards, 1), forgeMoveOf(unfitShards, 1), forgeMoveOf(behindShards, 2), forgeYieldInVain),
	newCheck("rebalance-is-paced", rebalanceIsPaced, forgeMoveInADryRun, forgeRush),
}

func sharer(number int) string { return fmt.Sprint("sharer", number) }

func balancedShards() (shards []string) {
	for i, prefix := range []string{pausedShards, unfitShards, behindShards, freeShards, freeShards, freeShards} {
		for j := range sharers * share / 6 {
			shards = append(shards, fmt.Sprint(prefix, i*10+j))
		}
	}
	return shards
}

// rebalance comes after the load, whose nodes would be asked for positions and to yield in ways that their own checks do not expect.
func (s *script) rebalance() {
	var held atomic.Int32
	for number := range sharers {
		defer s.startSharer(number, &held).Drop()
		s.await("the first sharer to hold every shard", func() bool { return held.Load() == sharers*share })
	}
	s.operator.persist(&pb.PauseRequest{Prefix: pausedShards, Duration: durationpb.New(2 * persisting)})
	s.await("a dry run", func() bool {
		return len(ask[*pb.RebalanceResponse](s.operator, &pb.RebalanceRequest{Mode: pb.RebalanceRequest_DRY_RUN}).GetMoves()) > 0
	})
	time.Sleep(calmTime)
	s.operator.persist(&pb.RebalanceRequest{Mode: pb.RebalanceRequest_ONCE, Rate: movesASecond})
	time.Sleep(calmTime)
	leader, _ := s.roles()
	s.crash(fault{name: lostInARebalance}, calmTime, leader)
	s.await("the rebalance to end", func() bool {
		status := s.status()
		return status != nil && status.Rebalancing.GetOnce() == nil
	})
	time.Sleep(calmTime)
}

// startSharer starts a node that gives up a lease only when it is asked to.
func (s *script) startSharer(number int, held *atomic.Int32) *client.Node {
	name, ctx := sharer(number), context.Background()
	node, err := client.Join(ctx, client.Config{
		Cluster: s.finder("127.0.0.1", issue(s.authority(), "node", name)), Name: name, TTL: shortTTL, Margin: client.NoMargin, Tuning: patiently,
		Position: func(_ context.Context, shard string) (uint64, error) {
			if number == 2 && strings.HasPrefix(shard, behindShards) {
				return 1, nil
			}
			return 1000, nil
		},
		OnLease: func(lease *client.Lease) {
			held.Add(1)
			defer held.Add(-1)
			s.holdUntilAsked(name, lease)
		},
	})
	must(err)
	must(node.Stand(ctx, each(balancedShards(), func(shard string) client.Candidacy {
		return client.Candidacy{Shard: shard, Unfit: number == 1 && strings.HasPrefix(shard, unfitShards)}
	})...))
	return node
}

func (r *recorder) holdUntilAsked(node string, lease *client.Lease) {
	for r.noteHold(node, lease) {
		select {
		case <-time.After(50 * time.Millisecond):
		case <-lease.Yield():
			sent := now()
			note(r, &r.calls, call{span: span{sent, sent}, who: node, request: claim{shard: lease.Shard(), node: node, token: lease.Token()}.release()})
			_ = lease.Release(context.Background())
		}
	}
}

// moves returns every grant of a balanced shard but its first.
func (e *evidence) moves() (all []*grant) {
	for _, shard := range balancedShards() {
		all = append(all, e.shards[shard][min(1, len(e.shards[shard])):]...)
	}
	return all
}

// rebalanceEvens: the next leader goes on with a rebalance, and leaves each node within a tenth of its share.
func rebalanceEvens(e *evidence, t *tally) {
	holds := map[string]int{}
	for _, shard := range balancedShards() {
		if grants := e.shards[shard]; len(grants) > 0 {
			holds[grants[len(grants)-1].node]++
		}
	}
	for number := range sharers {
		off := holds[sharer(number)] - share
		t.expect(max(off, -off) <= share/10, holds)
	}
	lost := e.faultNamed(lostInARebalance)
	later := where(e.moves(), func(g *grant) bool { return g.seen.at > lost.start })
	t.expect(len(later) > 0, "no move followed the loss of the leader")
	t.remark = fmt.Sprintf("%v after %d moves, %d by the next leader", holds, len(e.moves()), len(later))
}

// rebalanceSpares: a paused shard stays put, and none goes to a node that is unfit or has not caught up, or is given up for the latter.
func rebalanceSpares(e *evidence, t *tally) {
	for _, g := range e.moves() {
		in := func(prefix string) bool { return strings.HasPrefix(g.shard, prefix) }
		t.expect(!(in(pausedShards) || in(unfitShards) && g.node == sharer(1) || in(behindShards) && g.node == sharer(2)), g)
		if grants := e.shards[g.shard]; in(behindShards) {
			t.expect(grants[slices.Index(grants, g)-1].node != g.node, "its holder yielded in vain", g)
		}
	}
}

func (e *evidence) rebalanceOrdered() *call {
	return first(e.calls, func(c call) bool {
		request, _ := c.request.(*pb.RebalanceRequest)
		return request.GetMode() == pb.RebalanceRequest_ONCE
	})
}

// rebalanceIsPaced: nothing moves until that is asked for, and then no faster than was asked. Each leader may be a second's moves ahead.
func rebalanceIsPaced(e *evidence, t *tally) {
	order := e.rebalanceOrdered()
	for _, g := range e.moves() {
		soFar := where(e.moves(), func(other *grant) bool { return other.seen.at <= g.seen.at })
		ahead := time.Second
		if g.seen.at > e.faultNamed(lostInARebalance).start {
			ahead *= 2
		}
		t.expect(g.seen.at > order.start && len(soFar) <= int((g.seen.at-order.start+ahead)*movesASecond/time.Second), order, g, len(soFar))
	}
}

func (e *evidence) forgeMove(at instant, shard string, to int) {
	e.holds = append(e.holds, hold{span{at, at + 1}, sharer(to), shard, forgedToken + uint64(len(e.holds))})
}

func forgeMoveOf(prefix string, to int) func(*evidence) {
	return func(e *evidence) {
		e.forgeMove(e.afterwards(), *first(balancedShards(), func(shard string) bool { return strings.HasPrefix(shard, prefix) }), to)
	}
}

func forgeYieldInVain(e *evidence) {
	for range 2 {
		forgeMoveOf(behindShards, 0)(e)
	}
}

func forgeUnevenEnd(e *evidence) {
	for _, g := range e.moves()[:share/4] {
		e.forgeMove(e.afterwards(), g.shard, 0)
	}
}

func forgeMoveInADryRun(e *evidence) {
	e.forgeMove(e.rebalanceOrdered().start-2, balancedShards()[0], 1)
}

func forgeRush(e *evidence) {
	for _, shard := range balancedShards()[:movesASecond+1] {
		e.forgeMove(e.rebalanceOrdered().start+1, shard, 1)
	}
}
