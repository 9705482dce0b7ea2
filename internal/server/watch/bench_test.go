package watch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/server/budget"
)

// zoneLost returns a storm's changes as the loop hands them over: a third of two million shards fall vacant, and are granted again 25 at a time.
func zoneLost() (changes []lease.HolderChange) {
	const shards, lost, perAccept = 2_000_000, 666_000, 25
	dice, names := rand.New(rand.NewPCG(1, 2)), make([]string, shards)
	for i := range names {
		names[i] = fmt.Sprintf("shard-%d/%d", i/2000, i%2000)
	}
	order := dice.Perm(shards)[:lost]
	for _, shard := range order {
		changes = append(changes, lease.HolderChange{Revision: uint64(len(changes) + 1), Shard: names[shard]})
	}
	for accepted := range slices.Chunk(order, perAccept) {
		node := dice.IntN(13_000)
		c := lease.HolderChange{Holder: fmt.Sprint("node-", node), Address: fmt.Sprintf("10.0.%d.%d:5432", node/256, node%256), TTL: 3 * time.Second}
		for _, shard := range accepted {
			c.Revision, c.Token, c.Shard = uint64(len(changes)+1), uint64(len(changes)+1), names[shard]
			changes = append(changes, c)
		}
	}
	return changes
}

// The storm lasts for two seconds. A server with routers has one of the whole map, and one for each of 800 thousandths of it.
func BenchmarkAStormPassesThroughTheFeed(b *testing.B) {
	changes, prefixes := zoneLost(), []string{""}
	for i := range 800 {
		prefixes = append(prefixes, fmt.Sprintf("shard-%d/", i))
	}
	for _, c := range []struct{ prefixes, batches int }{{0, 40}, {1, 40}, {801, 40}, {801, 10}} {
		b.Run(fmt.Sprintf("prefixes=%d,batches=%d", c.prefixes, c.batches), func(b *testing.B) {
			b.ReportAllocs()
			sent := 0
			for b.Loop() {
				f := NewFeed(0)
				for some := range slices.Chunk(changes, len(changes)/c.batches+1) {
					sealed(f, some[len(some)-1].Revision, some)
					for _, prefix := range prefixes[:c.prefixes] {
						next, _ := f.after(some[0].Revision-1, prefix)
						for _, part := range next.parts {
							for rest := len(part.changes); rest > 0; {
								page := encodeBatch(part, subject{packed: true, skipped: len(part.changes) - rest})
								sent, rest = sent+sizeOf(page.pieces), page.rest
							}
						}
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(changes)), "ns/change")
			b.ReportMetric(float64(sent)/float64(b.N)/1e6, "MB-encoded")
		})
	}
}

// A timedStream notes when it has been sent the last revision.
type timedStream struct {
	last    uint64
	reached *sync.WaitGroup
	done    bool
}

func (s *timedStream) Send(parts [][]byte) error {
	var own pb.WatchResponse
	err := own.UnmarshalVT(parts[len(parts)-1])
	if own.Revision >= s.last && !s.done {
		s.done = true
		s.reached.Done()
	}
	return err
}

func (s *timedStream) Admit() error    { return nil }
func (s *timedStream) Connection() any { return s }
func (s *timedStream) Hold(int)        {}

// The shards fall vacant in a quarter of a second, and are granted in the next half. A follower of four cores has a third of 5,000 routers, and
// four of the whole map. It leaves out the sockets, but the budget charges for them.
func BenchmarkTheLastRouterHearsOfAStorm(b *testing.B) {
	changes := zoneLost()
	for i := range changes {
		changes[i].Revision++
		changes[i].Token += min(1, changes[i].Token)
	}
	for _, behind := range []bool{false, true} {
		b.Run(fmt.Sprint("behind=", behind), func(b *testing.B) {
			var late time.Duration
			for b.Loop() {
				late += lateAfter(b.Context(), changes, behind)
			}
			b.ReportMetric(late.Seconds()/float64(b.N), "s-late")
		})
	}
}

// lateAfter returns how long after the last grant the last watcher was sent it.
func lateAfter(ctx context.Context, changes []lease.HolderChange, behind bool) time.Duration {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	h := NewHub(Host{
		Budget:   budget.New(budget.Limits{Cores: 4, BytesPerSecond: 500 << 20, Behind: func() bool { return behind }}),
		Confirm:  func(context.Context) (uint64, *pb.Refusal) { return 0, nil },
		Patience: func() time.Duration { return timing.CallTimeout }, RetryHint: func() time.Duration { return 0 },
		Describe: func() *pb.Description { return &pb.Description{} },
	}, &wire.Head{Revision: 1})
	go h.Run(ctx)
	var reached sync.WaitGroup
	dice := rand.New(rand.NewPCG(3, 4))
	for i := range 1670 {
		request := &pb.WatchRequest{AfterRevision: 1, Packed: true}
		if i >= 4 {
			request.Prefix = fmt.Sprintf("shard-%d/", dice.IntN(1000))
		}
		reached.Add(1)
		go h.Serve(ctx, request, &timedStream{last: changes[len(changes)-1].Revision, reached: &reached})
	}
	time.Sleep(time.Second / 2)
	due := time.Now()
	for some := range slices.Chunk(changes, len(changes)/200) {
		if due = due.Add(5 * time.Millisecond); some[0].Token == 0 {
			due = due.Add(-5 * time.Millisecond / 2)
		}
		time.Sleep(time.Until(due))
		u := &state.Update{Head: &wire.Head{Revision: some[len(some)-1].Revision}}
		u.Holders = some
		h.Applied(u)
	}
	reached.Wait()
	return time.Since(due)
}
