package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// Some shards have replicas with true positions. Nodes bid those, and grants are judged by them, whatever the leader heard.

// A reign is what a holder wrote under one lease, and how much of that each replica has.
type reign struct {
	claim
	position uint64
	lags     map[string]lag // By node. One that is missing has every write.
	// The cluster acknowledged its last position, and then its release.
	handedOver bool
}

type lag struct {
	position uint64
	until    instant
}

func (r reign) positionOf(node string, at instant) uint64 {
	if l, behind := r.lags[node]; behind && at < l.until {
		return l.position
	}
	return r.position
}

// latestReigns has one for each shard that has been written to.
var latestReigns = struct {
	sync.Mutex
	of map[string]reign
}{of: map[string]reign{}}

func truePosition(shard, node string) uint64 {
	latestReigns.Lock()
	defer latestReigns.Unlock()
	return latestReigns.of[shard].positionOf(node, now())
}

func wasWrittenTo(shard string) bool {
	latestReigns.Lock()
	defer latestReigns.Unlock()
	return latestReigns.of[shard].token != 0
}

const writesInAReign = 1000

// newReign leaves about half of the other replicas behind, each until its time.
func newReign(c claim, replicas []string, catchesUp func() instant) reign {
	r := reign{claim: c, position: c.token * writesInAReign, lags: map[string]lag{}}
	for _, node := range replicas {
		if node != c.node && rand.IntN(2) == 0 {
			r.lags[node] = lag{r.position - 1 - rand.Uint64N(writesInAReign-1), catchesUp()}
		}
	}
	return r
}

// write makes a reign the truth, unless its lease may have run out.
func (r reign) write(deadline instant) bool {
	latestReigns.Lock()
	defer latestReigns.Unlock()
	if now() >= deadline || latestReigns.of[r.shard].token >= r.token {
		return false
	}
	latestReigns.of[r.shard] = r
	return true
}

func within(d time.Duration) func() instant { return func() instant { return now() + rand.N(d) } }

// writeOffered takes a lease that was asked for at some moment. No replica catches up, and the drained intruder has what the hindmost has.
// drained.go has a drained replica that is the furthest.
func (a *acceptor) writeOffered(c claim, asked instant) {
	r := newReign(c, bidderNames, func() instant { return never })
	hindmost := lag{r.position - 1, never} // As an equal it would rightly win if the others' invitations were lost.
	for _, l := range r.lags {
		hindmost.position = min(hindmost.position, l.position)
	}
	r.lags[drainedIntruder] = hindmost
	if slices.Contains(offeredShards, c.shard) && r.write(asked+shortTTL*99/100) {
		note(a.recorder, &a.reigns, r)
	}
}

// reignBefore returns the last of a shard's reigns that came before a grant, or the zero one.
func reignBefore(reigns []reign, g *grant) reign {
	i, _ := slices.BinarySearchFunc(reigns, g.token, func(r reign, token uint64) int { return cmp.Compare(r.token, token) })
	if i == 0 {
		return reign{}
	}
	return reigns[i-1]
}

func (e *evidence) reignsByShard() map[string][]reign {
	sorted := slices.SortedFunc(slices.Values(e.reigns), func(a, b reign) int { return cmp.Compare(a.token, b.token) })
	return groupBy(sorted, func(r reign) string { return r.shard })
}

// noLaggardChosen: whatever the faults, no offered shard goes to a replica that is behind a live one, unless that may have had its tries.
func noLaggardChosen(e *evidence, t *tally) {
	reigns := e.reignsByShard()
	for _, v := range where(e.successions(offeredShards), func(v vacancy) bool { return v.next != nil }) {
		r := reignBefore(reigns[v.shard], v.next)
		for _, other := range where(bidderNames, func(node string) bool { return !slices.Contains(v.failing, node) }) {
			t.expect(r.positionOf(other, v.end) <= r.positionOf(v.next.node, v.end), v.next, "is behind", other, r)
		}
	}
}

const handedShard = "handed"

var replicaNames = numbered("replica", 3)

// newReplica returns the work of a node that ends each lease by plan. Sometimes it then stops, for longer than any node is waited for,
// and may come back empty.
func newReplica(c *cluster, name string) []func(context.Context) {
	a, invited := newAcceptor(c, name), make(chan struct{}, 1)
	a.heard = func(n *pb.Notice) {
		go a.bid(n, n.Canvass, false)
		if len(n.Invite) > 0 {
			select {
			case invited <- struct{}{}:
			default:
			}
		}
	}
	a.standFor([]string{handedShard}, false)
	return []func(context.Context){a.beat, func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-invited:
				asked := now()
				for _, lease := range told(a.persist(a.accept([]string{handedShard}))) {
					a.handOver(ctx, lease, asked)
				}
			}
		}
	}}
}

func (a *acceptor) handOver(ctx context.Context, c claim, asked instant) {
	const longestAbsence = 12 * time.Second
	r, stops := newReign(c, replicaNames, within(longestAbsence)), rand.IntN(3) == 0
	if stops && rand.IntN(3) == 0 {
		r.lags[a.name] = lag{0, within(longestAbsence)()}
	}
	if !r.write(asked + shortTTL*99/100) {
		return
	}
	time.Sleep(rand.N(300 * time.Millisecond))
	if stops {
		a.persist(&pb.StandRequest{Node: a.name, Incarnation: c.incarnation, RequestId: a.lastID.Add(1), WithdrawAll: true})
	}
	last := &pb.BidRequest_Bid{Shard: c.shard, Position: r.position, CanvassedAt: c.token, Last: true}
	heard := a.persist(&pb.BidRequest{Node: a.name, Incarnation: c.incarnation, Bids: []*pb.BidRequest_Bid{last}}).reply != nil
	r.handedOver = a.persist(c.release()).reply != nil && heard
	note(a.recorder, &a.reigns, r)
	if !stops {
		return
	}
	select {
	case <-ctx.Done():
	case <-time.After(rand.N(longestAbsence)):
		a.register()
		a.standFor([]string{handedShard}, false)
	}
}

// plan moves and drains the replicas, and accepts no loss.
func plan(ctx context.Context, operator caller) {
	for ctx.Err() == nil {
		node := pick(replicaNames)
		operator.once(pick([]proto.Message{&pb.MoveRequest{Shard: handedShard, Node: node, AcceptLoss: new(false)}, &pb.DrainRequest{Node: node}}))
		time.Sleep(rand.N(2 * time.Second))
		operator.persist(&pb.DrainRequest{Node: node, Undo: true})
	}
}

// plannedWorkLosesNothing: a shard that was given up in good order goes only to a replica that has every write, whatever the operator
// does meanwhile, however long its holder is away, and whoever leads.
func plannedWorkLosesNothing(e *evidence, t *tally) {
	reigns, grants, waits := e.reignsByShard()[handedShard], e.shards[handedShard], 0
	for i := 1; i < len(grants); i++ {
		if r, g := reignBefore(reigns, grants[i]), grants[i]; r.handedOver && r.token == grants[i-1].token {
			t.expect(r.positionOf(g.node, g.seen.at) == r.position, g, g.seen, "lacks writes of", r)
			if _, lagged := r.lags[g.node]; lagged {
				waits++
			}
		}
	}
	t.remark = fmt.Sprint(waits, " had to catch up")
}

// forgeLaggards has every replica but the holder lack each reign's writes for good.
func forgeLaggards(e *evidence) {
	for i, r := range e.reigns {
		e.reigns[i].lags = map[string]lag{}
		for _, node := range where(slices.Concat(bidderNames, replicaNames), func(node string) bool { return node != r.node }) {
			e.reigns[i].lags[node] = lag{0, never}
		}
	}
}
