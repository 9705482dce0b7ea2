package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tenure/internal/core/lease"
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
