package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/history"
	"tenure/verify/sim/world"
)

type load struct {
	seeds   []string          // The addresses that nodes are configured with.
	fleet   []*world.Node     // The newest process of each node, or an earlier one that has kept its name.
	rivals  []*world.Node     // Earlier processes that are still running.
	stands  [][]*pb.Candidacy // And what it stands for.
	claims  []claim           // Leases that nodes have had, most of them dead by now.
	written map[string]*holder.Op
	values  history.Value

	callers []*caller
	tokens  []world.Tenure // That any node has been told of.
	// The chance that a ttl is not the shortest, and the longest that the run waits to see run out.
	longTTLs       float64
	longestAwaited time.Duration
}

type claim struct {
	node *world.Node
	world.Tenure
}

// drawBounds makes some of the servers' queues so short, in some runs, that a few nodes overload them.
func (r *run) drawBounds() {
	if !r.Chance(0.3) {
		return
	}
	b := *backpressure.DefaultBounds
	b.Inbox = pick(r, b.Inbox, 1, 3)
	for class, usual := range b.Open {
		b.Open[class] = pick(r, usual, 2, 5)
	}
	b.BacklogBytes = pick(r, b.BacklogBytes, 1, 300)
	b.LogPace = pick(r, b.LogPace, 1, 20)
	b.UnsentBytes = pick(r, b.UnsentBytes, 500, 1500)
	r.Replica.Bounds = &b
	r.Lag = pick(r, 0, 50*time.Millisecond, time.Second)
	r.Logf("", "bounds %+v, lag %v", b, r.Lag)
}

// endOverload gives the queues their real lengths. With short ones the nodes offer more than the servers take,
// and no promise says how long a call then waits in its node.
func (r *run) endOverload() {
	if r.Replica.Bounds != nil {
		*r.Replica.Bounds = *backpressure.DefaultBounds
		r.Lag = 0
	}
}

func (r *run) startLoad(founders []string) {
	r.seeds, r.fleet, r.written = founders, make([]*world.Node, r.nodes), map[string]*holder.Op{}
	r.stands = make([][]*pb.Candidacy, r.nodes)
	r.longTTLs = pick(r, 0, 0.2, 0.6)
	r.longestAwaited = 2 * r.shortestTTL
	if r.Chance(0.05) {
		r.longestAwaited = pb.MaxTTL
	}
	for i := range r.fleet {
		r.startNode(i)
	}
	r.repeat(r.workEvery, r.work)
	r.repeat(2*r.workEvery, r.probe)
	r.repeat(pick(r, 100*ms, time.Second, 10*time.Second), func() {
		if !r.over {
			r.steer()
		}
	})
	r.startCallers()
	r.startWatcher()
}

func (r *run) startNode(i int) {
	cfg := holder.Config{
		Name: fmt.Sprint("n", i+1), Servers: r.seeds, TTL: r.drawTTL(),
		Positions: r.Chance(0.5), Margin: pick(r, 0, 0, 0, 200*ms),
	}
	if r.Chance(0.25) {
		phase := r.between(0, cfg.TTL)
		cfg.RenewPhase = func(string) time.Duration { return phase }
	}
	if last := r.fleet[i]; last != nil && r.Chance(0.5) {
		cfg.Known = last.Known()
	}
	n := r.StartNode(cfg, r.drift())
	if last := r.fleet[i]; last != nil && last.Up() {
		r.rivals = append(r.rivals, last)
		r.awaitContest(i, last, r.stands[i])
	}
	r.fleet[i] = n
	if r.stands[i] == nil || r.Chance(0.5) { // Otherwise it can confirm what the cluster has kept.
		r.stands[i] = r.candidacies()
	}
	stands, split, together := r.stands[i], r.Rand.IntN(len(r.stands[i])+1), r.Chance(0.5)
	n.OnceRegistered(func() {
		n.Do(func(h *holder.Node, now mono.Instant) {
			if split > 0 {
				h.Stand(now, stands[:split], nil)
			}
			if together {
				h.Stand(now, stands[split:], nil)
			}
		})
		if !together {
			n.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, stands[split:], nil) })
		}
	})
}

// awaitContest gives a process its place in the fleet back if it outlives those that came for its name.
func (r *run) awaitContest(i int, rival *world.Node, stands []*pb.Candidacy) {
	r.After(100*ms, func() {
		if rival.Up() && r.fleet[i].Up() {
			r.awaitContest(i, rival, stands)
			return
		}
		r.rivals = slices.DeleteFunc(r.rivals, func(n *world.Node) bool { return n == rival })
		if rival.Up() {
			r.fleet[i], r.stands[i] = rival, stands
		}
	})
}

// processes returns the fleet and its rivals. One that has lost its name, and has yet to hear so, must meet faults and work like any other.
func (r *run) processes() []*world.Node { return slices.Concat(r.fleet, r.rivals) }

func (r *run) candidacies() (candidacies []*pb.Candidacy) {
	for shard := range r.shards {
		if r.Chance(0.6) {
			candidacies = append(candidacies, &pb.Candidacy{Shard: shardName(shard), Priority: r.Rand.Int32N(2), Unfit: r.Chance(0.1)})
		}
	}
	return candidacies
}

func shardName(i int) string { return fmt.Sprint("shard", i+1) }

func (r *run) shard() string { return shardName(r.Rand.IntN(r.shards)) }

// ownShards are those that no holder wants.
var ownShards = []string{"own1", "own2", "own3"}

func (r *run) anyShard() string { return pick(r, r.shard(), pick(r, ownShards...)) }

func (r *run) allShards() []string {
	all := slices.Clone(ownShards)
	for i := range r.shards {
		all = append(all, shardName(i))
	}
	return all
}

func (r *run) key() string { return pick(r, "a", "b") }

// work has one node do one thing.
func (r *run) work() {
	n := pick(r, r.processes()...)
	if n.Incarnation() == 0 || n.Paused() {
		return
	}
	n.Do(func(h *holder.Node, now mono.Instant) {
		switch acting, dice := n.Acting(), r.Rand.IntN(100); {
		case dice < 50 && len(acting) > 0:
			c := claim{n, pick(r, acting...)}
			r.claims = append(r.claims, c)
			r.tokens = append(r.tokens, c.Tenure)
			if dice < 35 {
				h.Submit(now, r.conditional(r.write(c)))
			} else {
				n.WriteOnce(r.victim(r.Leader()), r.write(c).Call, dice < 40)
			}
		case dice < 51 && len(acting) > 0: // Enough at once that some share a call.
			for _, t := range acting {
				h.Release(now, holder.Token(t.Token))
			}
		case dice < 55 && len(acting) > 0:
			h.Release(now, holder.Token(pick(r, acting...).Token))
		case dice < 65:
			r.mayAbandon(n, h.Acquire(now, r.shard()))
		case dice < 90:
			h.Submit(now, &holder.Op{Call: r.read(), Shed: r.Chance(0.2)})
		case dice < 93:
			h.Submit(now, &holder.Op{Call: &pb.Call{Request: &pb.Call_Move{Move: &pb.MoveRequest{Shard: r.shard(), Node: n.Name}}}})
		case dice < 96:
			h.Submit(now, &holder.Op{Call: drain(n, r.over || r.Chance(0.7))})
		case len(r.claims) > 0:
			if c := pick(r, r.claims...); c.node == n {
				h.Submit(now, r.write(c))
			}
		}
	})
}

// mayAbandon gives up on some acquires so soon that they may yet be granted.
func (r *run) mayAbandon(n *world.Node, op *holder.Op) {
	if r.Chance(0.3) {
		r.After(r.between(0, 20*ms), func() {
			n.Do(func(h *holder.Node, now mono.Instant) { h.Abandon(now, op, context.Canceled) })
		})
	}
}

func drain(n *world.Node, undo bool) *pb.Call {
	return &pb.Call{Request: &pb.Call_Drain{Drain: &pb.DrainRequest{Node: n.Name, Undo: undo}}}
}

// write makes a put of a value that no other has.
func (r *run) write(c claim) *holder.Op {
	r.values++
	put := &pb.PutRequest{
		Shard: c.Shard, Token: c.Token, Node: c.node.Name, Incarnation: c.node.Incarnation(),
		Key: r.key(), Value: r.values.Bytes(history.MinValueBytes),
	}
	return &holder.Op{Call: &pb.Call{Request: &pb.Call_Put{Put: put}}, Shed: r.Chance(0.2)}
}

// conditional makes some puts depend on the key's being as an earlier one left it.
func (r *run) conditional(op *holder.Op) *holder.Op {
	put := op.Call.GetPut()
	if last := r.written[put.Shard+put.Key]; last != nil && r.Chance(0.3) {
		put.IfRevision = new(last.Answer.GetWrite().GetRevision())
	}
	r.written[put.Shard+put.Key] = op
	return op
}

// probe reads from every server that thinks it leads, and from one other, with no revision to warn it.
func (r *run) probe() {
	other := pick(r, r.Servers...)
	for _, s := range r.Servers {
		if s == other || s.InOffice() {
			s.Probe(r.read())
			if r.Chance(0.2) {
				r.inquire(s)
			}
		}
	}
}

// restartNode starts a node's next process after a while, unless another has been started by then.
func (r *run) restartNode(i int, after time.Duration) {
	last := r.fleet[i]
	r.After(after, func() {
		if r.fleet[i] == last {
			r.startNode(i)
		}
	})
}
