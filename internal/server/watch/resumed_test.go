package watch_test

import (
	"context"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/server/watch/watchtest"
)

// A deafConnection never reads.
type deafConnection struct {
	ctx  context.Context
	held atomic.Int64
}

func (d *deafConnection) Admit() error    { return nil }
func (d *deafConnection) Connection() any { return d }
func (d *deafConnection) Hold(bytes int)  { d.held.Add(int64(bytes)) }

func (d *deafConnection) Send([][]byte) error {
	<-d.ctx.Done()
	return d.ctx.Err()
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestWatchesThatResumeWithinABatchKeepAPageEachAndPayForIt(t *testing.T) {
	atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
		const watches, nameBytes = 40, 200
		before := c.Grant("a", "first")
		c.Grant("a", watchtest.Shards(strings.Repeat("x", nameBytes), 20*pb.MaxPage)...)
		time.Sleep(time.Second)
		ctx, hangUp := context.WithCancel(t.Context())
		deaf, calm := &deafConnection{ctx: ctx}, liveBytes()
		for i := range uint64(watches) {
			go s.Hub().Serve(ctx, &pb.WatchRequest{AfterRevision: before + 1 + i}, deaf)
		}
		time.Sleep(3 * time.Second)
		const pages = watches * pb.MaxPage * nameBytes
		if kept := liveBytes() - calm; kept > 3*pages || deaf.held.Load() < pages {
			t.Errorf("they keep %d bytes, and are charged for %d; a page for each has %d", kept, deaf.held.Load(), pages)
		}
		hangUp()
		if time.Sleep(time.Second); deaf.held.Load() != 0 {
			t.Errorf("once they have ended they are charged for %d bytes", deaf.held.Load())
		}
	})
}
