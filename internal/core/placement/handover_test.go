package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// A wave is a fleet whose shards are all led, and whose first nodes are then drained.
type wave struct {
	*storm
	drained  []*lease.Node
	stubborn map[lease.NodeID]bool
	delay    time.Duration // From a request to yield to the release.

	shards    map[uint64]lease.ShardID // By token, until it is asked for.
	stopping  []timed[*pb.Call]
	stoppedAt map[lease.ShardID]mono.Instant
	longest   time.Duration // For which a shard has been unled.
}

func newWave(nodes, shards, drained int) *wave {
	w := &wave{storm: newStorm(nodes, shards), shards: map[uint64]lease.ShardID{}, stoppedAt: map[lease.ShardID]mono.Instant{}}
	w.runUntil(shards)
	for end := w.now.Add(time.Second); w.now < end; {
		w.turn()
	}
	w.yields = w.yield
	w.drained = w.leaderState.Nodes()[:drained]
	for _, n := range w.drained {
		for _, id := range n.Held {
			w.shards[uint64(w.leaderState.Shard(id).Token)] = id
		}
	}
	return w
}

func (w *wave) yield(n *lease.Node, tokens []uint64) {
	release := &pb.ReleaseManyRequest{Node: n.Name, Incarnation: n.Incarnation}
	for _, token := range tokens {
		if id := w.shards[token]; id != 0 && !w.stubborn[n.ID] {
			delete(w.shards, token)
			release.Shards, release.Tokens = append(release.Shards, w.leaderState.Shard(id).Name), append(release.Tokens, token)
		}
	}
	if len(release.Tokens) > 0 {
		w.stopping = append(w.stopping, timed[*pb.Call]{w.now.Add(w.delay), pb.CallOf(release)})
	}
}

func (w *wave) turn() {
	for ; len(w.stopping) > 0 && w.stopping[0].at <= w.now; w.stopping = w.stopping[1:] {
		w.send(w.stopping[0].item)
		for _, shard := range w.stopping[0].item.GetReleaseMany().Shards {
			w.stoppedAt[w.leaderState.ShardNamed(shard)] = w.now
		}
	}
	w.storm.turn()
	if w.now.Sub(0)%(2*tick) != 0 {
		return
	}
	for id, at := range w.stoppedAt {
		w.longest = max(w.longest, w.now.Sub(at))
		if s := w.leaderState.Shard(id); s.Token != 0 && int(s.Holder) > len(w.drained) {
			delete(w.stoppedAt, id)
		}
	}
}

// drain returns how long it takes until the willing nodes have only what nobody else can take.
func (w *wave) drain() time.Duration {
	for _, n := range w.drained {
		w.leaderState.Propose(command(pb.CallOf(&pb.DrainRequest{Node: n.Name})))
	}
	keeps := func(n *lease.Node) bool {
		return !w.stubborn[n.ID] && slices.ContainsFunc(n.Held, func(id lease.ShardID) bool { return w.chooser.hasOther(w.now, w.leaderState.Shard(id)) })
	}
	began := w.now
	for w.now.Sub(began) < 2*time.Minute && (len(w.stoppedAt) > 0 || slices.ContainsFunc(w.drained, keeps)) {
		w.turn()
	}
	return w.now.Sub(began)
}

func TestALargerDrainTakesLongerAndLeavesNoShardUnledForLonger(t *testing.T) {
	for _, drained := range []int{10, 40} {
		w := newWave(120, 300_000, drained)
		if took := w.drain(); took > 5*time.Second || w.longest > time.Second/2 {
			t.Errorf("%d nodes were drained in %v, and a shard was unled for %v", drained, took, w.longest)
		}
	}
}

func TestANodeThatIsSlowToAnswerIsAskedForFewLeasesAtATime(t *testing.T) {
	w := newWave(12, 24_000, 1)
	n := w.drained[0]
	held, asked := len(n.Held), map[uint64]bool{}
	w.yields = func(_ *lease.Node, tokens []uint64) {
		for _, token := range tokens {
			asked[token] = true
		}
	}
	w.leaderState.Propose(command(pb.CallOf(&pb.DrainRequest{Node: n.Name})))
	for end := w.now.Add(5 * time.Second); len(asked) == 0 && w.now < end; {
		w.turn()
	}
	for end := w.now.Add(repeatEvery / 2); w.now < end; {
		w.turn()
	}
	if len(asked) == 0 || len(asked) > max(shedTogether, held/shedRounds) {
		t.Errorf("it was asked for %d of %d", len(asked), held)
	}
}

func TestHoldersThatWillNotYieldSlowOthersOnlyOnce(t *testing.T) {
	w := newWave(60, 120_000, 20)
	w.stubborn = map[lease.NodeID]bool{}
	for _, n := range w.drained {
		w.stubborn[n.ID] = true
	}
	w.drain()
	for end := w.now.Add(5 * time.Second); w.now < end; {
		w.turn()
	}
	if open := len(w.chooser.handovers.open); open > 0 || len(w.shards) < leastOpen {
		t.Fatalf("%d handovers are open, for %d leases that have all been asked for before", open, len(w.shards))
	}
	delete(w.stubborn, w.drained[0].ID)
	if took := w.drain(); took > 2*repeatEvery {
		t.Errorf("a node that had ignored its requests was empty only after %v", took)
	}
}

func TestALeavingNodeIsAskedOnceForWhatOthersCanTake(t *testing.T) {
	f := held(t)
	f.acquire("n1", "alone")
	n := f.leaderState.NodeNamed("n1")
	if f.chooser.Leave(n) {
		t.Fatal("it is done before it has been asked for anything")
	}
	f.expect("n1 yield 1")
	f.run(2 * repeatEvery)
	if f.expect(); !f.chooser.Leave(n) {
		t.Error("it is kept waiting for a shard that nobody else can take")
	}
}

func TestAnInvitationPassesOnAsSoonAsItsNodeIsDrained(t *testing.T) {
	f := canvassed(t)
	f.bid("a", 9, 9, 7)
	f.expect("n1 invite a")
	f.apply(pb.CallOf(&pb.DrainRequest{Node: "n1"}))
	f.chooser.Drain(f.now, f.leaderState.NodeNamed("n1"))
	f.expect("n2 invite a")
}

// BenchmarkWave gives simulated times, for a leader that takes 50 µs for a call, 1 µs for a bid, and 4 µs for a grant or a release.
// A tenth or a third of the nodes are drained, and yield at once or after a second. Use -benchtime 1x.
func BenchmarkWave(b *testing.B) {
	for _, c := range []struct {
		nodes, drained int
		delay          time.Duration
	}{{600, 60, 0}, {600, 200, 0}, {600, 60, time.Second}, {20_000, 2000, 0}} {
		b.Run(fmt.Sprint(c), func(b *testing.B) {
			for b.Loop() {
				w := newWave(c.nodes, 2_000_000, c.drained)
				w.delay = c.delay
				b.ReportMetric(w.drain().Seconds(), "s-draining")
				b.ReportMetric(w.longest.Seconds(), "s-unled")
			}
		})
	}
}
