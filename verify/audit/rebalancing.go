package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

const (
	rebalanceRate = 20

	// Each of these holds a shard of its own name, for which another candidate has a higher priority.
	stubborn = "stubborn" // It does not yield until the load is over.
	ahead    = "ahead"    // The other's replica lags.
)

var (
	evenShards = numbered("even/", 24)
	evenNodes  = numbered("even", 3)
)

// unbalance gives one node all of the even shards, and turns on the automatic mode.
func (s *upkeep) unbalance() (nodes []*client.Node) {
	stand := func(name string, position uint64, priority int32, shards ...string) {
		node := s.joinWilling(name, position)
		must(node.Stand(context.Background(), each(shards, func(shard string) client.Candidacy { return client.Candidacy{Shard: shard, Priority: priority} })...))
		s.await(name+"'s shards to be led", func() bool {
			return ask[*pb.Lease](s.operator, &pb.GetLeaseRequest{Shard: shards[0]}).GetToken() != 0
		})
		nodes = append(nodes, node)
	}
	for _, name := range evenNodes {
		stand(name, 1, 0, evenShards...)
	}
	stand(stubborn, 1, 0, stubborn)
	stand(ahead, 2, 0, ahead)
	stand("preferred", 1, 1, stubborn, ahead)
	s.operator.persist(&pb.RebalanceRequest{Mode: pb.RebalanceRequest_AUTOMATIC, Rate: rebalanceRate})
	return nodes
}

// joinWilling starts a node whose leases outlast every fault here, and that leads until it is asked to yield.
func (s *upkeep) joinWilling(name string, position uint64) *client.Node {
	lead := func(lease *client.Lease) {
		asked, relents := lease.Yield(), (<-chan struct{})(nil)
		for s.noteHold(name, lease) {
			select {
			case <-time.After(time.Second):
			case <-asked:
				note(s.recorder, &s.notices, notice{now(), name, &pb.Notice{Yield: []uint64{lease.Token()}}})
				if asked, relents = nil, s.over; name != stubborn {
					s.giveUp(name, lease)
				}
			case <-relents:
				s.giveUp(name, lease)
			}
		}
	}
	node, err := client.Join(context.Background(), client.Config{Cluster: s.finder("127.0.0.1", issue(s.authority(), "node", name)),
		Name: name, Margin: client.NoMargin, OnLease: lead, Position: func(context.Context, string) (uint64, error) { return position, nil }})
	must(err)
	return node
}

// drainInTurn keeps making work for the automatic mode.
func (s *upkeep) drainInTurn(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-time.After(8 * time.Second):
			s.drainOne()
		case <-ctx.Done():
		}
	}
}

func (s *upkeep) drainOne() {
	node := pick(evenNodes)
	s.operator.persist(&pb.DrainRequest{Node: node})
	time.Sleep(500 * time.Millisecond)
	s.operator.persist(&pb.DrainRequest{Node: node, Undo: true})
}

// rebalance asks for a single run, once the load is over and neither a storm nor the stubborn node can hold it up.
func (s *upkeep) rebalance() {
	close(s.over)
	s.drainOne()
	s.operator.persist(&pb.RebalanceRequest{Mode: pb.RebalanceRequest_ONCE})
	s.await("the leases to be even", func() bool {
		return even(ask[*pb.ListLeasesResponse](s.operator, &pb.ListLeasesRequest{Prefix: "even/"}))
	})
}

func even(list *pb.ListLeasesResponse) bool {
	held := groupBy(list.GetLeases(), (*pb.Lease).GetHolder)
	return !slices.ContainsFunc(evenNodes, func(node string) bool { return len(held[node]) != len(evenShards)/len(evenNodes) })
}

// rebalanceEvens: the automatic mode outlasts elections, restarts and reshapes, and a run leaves each node its fair share.
func rebalanceEvens(e *evidence, t *tally) {
	var moved, lastTerm, inTerm uint64
	for c, status := range replies[*pb.StatusResponse](e.statuses) {
		if c.start > e.loaded.start {
			t.expect(status.Rebalancing.GetAutomaticRate() == rebalanceRate, c)
		}
		if status.Term > lastTerm {
			moved, lastTerm, inTerm = moved+inTerm, status.Term, 0
		}
		inTerm = max(inTerm, status.Rebalancing.GetMoved())
	}
	var last *pb.ListLeasesResponse
	for _, last = range replies[*pb.ListLeasesResponse](e.calls) {
	}
	t.expect(even(last), last)
	t.remark = fmt.Sprint(moved+inTerm, " moves")
}

// rebalanceTakesNothing: a holder that will not yield keeps its token, and one whose target lags is never asked to.
func rebalanceTakesNothing(e *evidence, t *tally) {
	for _, name := range []string{stubborn, ahead} {
		g, asked := e.shards[name][0], slices.ContainsFunc(e.notices, func(n notice) bool { return n.node == name })
		t.expect(g.node == name && g.dead.at > e.loaded.end && g.revoked.at == never, g, g.dead)
		t.expect(asked == (name == stubborn), name, "was asked to yield:", asked)
	}
}

func forgeUneven(e *evidence) {
	e.add(e.afterwards(), "s1", &pb.ListLeasesRequest{}, &pb.ListLeasesResponse{})
}

func forgeLostMode(e *evidence) {
	e.add(e.afterwards(), "s1", &pb.StatusRequest{}, &pb.StatusResponse{})
}

func forgeSeizure(e *evidence) {
	e.forgeShown(e.loaded.start, claim{shard: stubborn, node: "preferred", token: forgedToken}, false)
}

func forgeYieldToLaggard(e *evidence) {
	e.notices = append(e.notices, notice{0, ahead, &pb.Notice{Yield: []uint64{e.shards[ahead][0].token}}})
}
