package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
)

// Each shard with this prefix is new, and fails over once. Its primary dies beside two standbys, of which one is drained.
// Either may be the further, and that one must win.
const bereftPrefix = "bereft/"

const bereftPrimary, plainStandby, drainedStandby = "bereft-primary", "standby-plain", "standby-drained"

func isBereft(shard string) bool { return strings.HasPrefix(shard, bereftPrefix) }

// A win is a lease, and when it was asked for.
type win struct {
	claim
	asked instant
}

// newTaker returns a node that accepts whatever it is invited to, and never renews.
// It bids only once the shard has positions, by when all of its replicas stand.
func newTaker(ctx context.Context, c *cluster, name string, wins chan<- win) *acceptor {
	a := newAcceptor(c, name)
	a.heard = func(n *pb.Notice) {
		go a.bid(n, where(n.Canvass, wasWrittenTo), false)
		if len(n.Invite) == 0 {
			return
		}
		go func() {
			asked := now()
			for _, lease := range told(a.persist(a.accept(n.Invite))) {
				select {
				case wins <- win{lease, asked}:
				case <-ctx.Done():
				}
			}
		}()
	}
	return a
}

// bereave returns the work of the three replicas.
func bereave(ctx context.Context, operator caller) []func(context.Context) {
	wins := make(chan win)
	all := each([]string{bereftPrimary, plainStandby, drainedStandby}, func(name string) *acceptor { return newTaker(ctx, operator.cluster, name, wins) })
	operator.persist(&pb.DrainRequest{Node: drainedStandby})
	return []func(context.Context){all[0].beat, all[1].beat, all[2].beat, func(ctx context.Context) {
		for i := 0; ctx.Err() == nil; i++ {
			failOver(ctx, fmt.Sprint(bereftPrefix, i), all, []string{plainStandby, drainedStandby}[i%2], wins)
		}
	}}
}

// failOver has the first of the replicas lead and die, with one standby left behind. It returns once a standby has won.
func failOver(ctx context.Context, shard string, replicas []*acceptor, laggard string, wins <-chan win) {
	for _, a := range replicas {
		a.standFor([]string{shard}, false)
	}
	founding := reign{claim: claim{shard: shard, token: 1}, position: 1, lags: map[string]lag{plainStandby: {0, never}, drainedStandby: {0, never}}}
	founding.write(never)
	for {
		var w win
		select {
		case w = <-wins:
		case <-ctx.Done():
			return
		}
		switch {
		case w.shard != shard:
		case w.node == bereftPrimary:
			r := newReign(w.claim, nil, nil)
			r.lags[laggard] = lag{r.position - 1 - rand.Uint64N(writesInAReign-1), never}
			if r.write(w.asked + shortTTL*99/100) {
				note(replicas[0].recorder, &replicas[0].reigns, r)
				replicas[0].stand(nil, []string{shard})
			}
		default:
			for _, a := range replicas {
				a.stand(nil, []string{shard})
			}
			return
		}
	}
}

// drainedFurthestWins: a drain is no reason to lose writes, and no reason to wait. The standby that has the dead primary's
// writes is given the shard in time, whether it is the drained one or the other.
func drainedFurthestWins(e *evidence, t *tally) {
	var longest time.Duration
	drained, reigns := 0, e.reignsByShard()
	shards := where(slices.Sorted(maps.Keys(reigns)), isBereft)
	for shard, successions := range groupBy(e.successions(shards), func(v vacancy) string { return v.shard }) {
		for _, v := range successions[1:] { // The first is from before the shard had candidates.
			t.expect(e.charged(v.span) <= vacancyLimit, shard, "was vacant", v.span)
			longest = max(longest, e.charged(v.span))
			if v.next != nil && v.next.node != bereftPrimary {
				r := reignBefore(reigns[shard], v.next)
				t.expect(r.positionOf(v.next.node, v.end) == r.position, v.next, "lacks writes of", r)
				if v.next.node == drainedStandby {
					drained++
				}
				break
			}
		}
	}
	t.expect(drained > 0, "the drained standby never won")
	t.remark = fmt.Sprintf("the drained standby won %d; longest %v", drained, longest.Round(time.Millisecond))
}

// forgeDrainedIsFurthest has the drained standby be ahead wherever it was in fact behind.
func forgeDrainedIsFurthest(e *evidence) {
	for i, r := range e.reigns {
		if isBereft(r.shard) {
			e.reigns[i].lags = map[string]lag{plainStandby: {0, never}}
		}
	}
}
