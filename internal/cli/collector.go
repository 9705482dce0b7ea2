package cli

import (
	"context"
	"log/slog"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/dustin/go-humanize"

	"tenure/internal/process/hugepages"
)

// hugeHeap is the heap of a server with 2 million shards. A failover touches those in no order, and with small pages most of
// its time would go on finding them.
const hugeHeap = 1<<31 - 1

// minGarbage is over three seconds of a busy server's. Marking takes about 10 ms, so under one call in a hundred meets it at its relay or its leader.
const minGarbage = 256 << 20

// warnOfMemory tells of a container that the store's tables and cache, and the garbage beside them, will outgrow whatever the fleet.
// Servers grow alike, so all would be killed at about the same time.
func warnOfMemory(log *slog.Logger, limit func() (uint64, error)) {
	const least = 4 * minGarbage // A server with 10 MB of state settles near half of this.
	if bytes, err := limit(); err == nil && bytes < least {
		log.Warn("this server's limit on memory is too small, so it may be killed under load; see the manual's page on sizing",
			"limit", humanize.IBytes(bytes), "least", humanize.IBytes(least))
	}
}

// paceCollector sets how much garbage may gather between two collections, unless the operator has.
//
// Go allows as much as is live, so that the work of marking stays in proportion to what is allocated. But most of
// a server's heap is its shards, and Pebble's memory tables and cache, which cost nothing to mark. Allowing for
// those only wastes memory, so we allow for the rest.
//
// A large heap is sure to grow to its goal, so that memory is touched here, before the loop comes to it.
func paceCollector(ctx context.Context, covered hugepages.Heap) {
	// GOGC gains the operator Go's own pacing, and no gain from that was measured: at 2000 a server grew to 3.1 GB, the servers took 5.1
	// cores against 3.7, and the p99 was 37 ms against 13. So it is unset. Set it to experiment. See journal/serving/cheaper-server.md.
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	for current := 100; ctx.Err() == nil; {
		metrics.Read(heap)
		if next := garbagePercent(heap[0].Value.Uint64(), heap[1].Value.Uint64()); next != current {
			debug.SetGCPercent(next) // It stops the world for a moment, so it is not called for nothing.
			current = next
		}
		if goal := heap[0].Value.Uint64() * uint64(100+current) / 100; !covered.Touch(minGarbage, int(min(goal, hugeHeap))) {
			time.Sleep(250 * time.Millisecond)
		}
	}
}

// garbagePercent is a multiple of five, and never above Go's own. Pointers count by half: they are many only in a leader's mass of
// vacancies, which is when its memory is at its peak.
func garbagePercent(live, withPointers uint64) int {
	twentieths := 20*max(withPointers/2, minGarbage)/max(live, 1) + 1
	return 5 * int(min(twentieths, 20))
}
