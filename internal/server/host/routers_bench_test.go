package host

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/core/lease"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk/disktest"
)

const benchShards, benchNodes = 2_000_000, 20_000

// A benchServer is a real one from its store to its sockets, but a benchmark takes the place of its replica. Its routers are in the same process.
type benchServer struct {
	*host
	b        *testing.B
	address  string
	dice     *rand.Rand
	revision atomic.Uint64 // As confirmed.
	drawn    uint64
	received atomic.Int64 // Bytes, by all routers.
}

func newBenchServer(b *testing.B) *benchServer {
	s := &benchServer{host: stillVoter(b, vfs.NewMem()), b: b, dice: rand.New(rand.NewPCG(1, 2)), drawn: 1}
	for shards := range slices.Chunk(s.dice.Perm(benchShards), 50_000) {
		s.keep(s.draw(shards, 25))
	}
	disktest.Must(b, s.store.Flush())
	s.revision.Store(s.drawn)
	s.hub = s.newHub(&wire.Head{Applied: &wire.EntryID{Index: s.drawn}, Revision: s.drawn})
	s.hub.Confirm = func(context.Context) (uint64, *pb.Refusal) { return s.revision.Load(), nil }
	go s.hub.Run(b.Context())

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	disktest.Must(b, err)
	s.address = listener.Addr().String()
	d := s.Status.Load().Description
	d.Stage = pb.Description_MEMBER
	d.Configuration = &pb.Configuration{ClusterId: "ours", Number: 1, Servers: []*pb.Server{{Id: d.Server.Id, Address: s.address}}}
	unused, err := net.Listen("tcp", "127.0.0.1:0")
	disktest.Must(b, err)
	stop, err := NewAPI(s.Server).Serve(listener, unused)
	disktest.Must(b, err)
	b.Cleanup(stop)
	return s
}

func (s *benchServer) keep(updates ...*state.Update) {
	for _, u := range updates {
		for _, c := range u.Holders {
			u.Shards = append(u.Shards, lease.RecordOf(&wire.Shard{Name: c.Shard, Token: c.Token, Holder: c.Holder, Address: c.Address, TtlNs: int64(c.TTL), Incarnation: 1, RequestId: 1, MovedAt: 1}))
		}
	}
	disktest.Must(s.b, s.writeState(state.NewStorer(), updates))
}

// draw grants shards to nodes at random, so many in each accept. With none in each, it makes them vacant.
func (s *benchServer) draw(shards []int, perAccept int) *state.Update {
	u, node := &state.Update{}, 0
	for i, shard := range shards {
		s.drawn++
		c := lease.HolderChange{Revision: s.drawn, Shard: fmt.Sprintf("db%02d/shard-%d", shard%100, shard/100)}
		if perAccept > 0 {
			if i%perAccept == 0 {
				node = s.dice.IntN(benchNodes)
			}
			ip := uint32(node) * 2654435761
			c.Token, c.TTL, c.Holder, c.Address = s.drawn, 3*time.Second, fmt.Sprint("node-", node), fmt.Sprintf("10.%d.%d.%d:5432", ip>>28, byte(ip>>20), byte(ip>>12))
		}
		u.Holders = append(u.Holders, c)
	}
	u.Head = &wire.Head{Applied: &wire.EntryID{Index: s.drawn, Term: 1}, Revision: s.drawn}
	return u
}

type countedConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.received.Add(int64(n))
	return n, err
}

func (s *benchServer) connect() *client.Conn {
	conn, err := client.Dial(client.Cluster{Servers: []string{s.address}, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return countedConn{conn, &s.received}, err
	}})
	disktest.Must(s.b, err)
	s.b.Cleanup(func() { conn.Close() })
	return conn
}

func heapBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// Run it with -benchtime 1x. The first router has the list read and encoded, and the second shares that.
func BenchmarkRouterFills(b *testing.B) {
	s := newBenchServer(b)
	for _, c := range []struct{ name, prefix string }{{"first", ""}, {"second", ""}, {"a hundredth", "db07/"}} {
		b.Run(c.name, func(b *testing.B) {
			s.received.Store(0)
			var router *client.Router
			for b.Loop() {
				var err error
				router, err = s.connect().Router(b.Context(), c.prefix)
				disktest.Must(b, err)
				router.Close()
			}
			with := heapBytes()
			if routes, _ := router.Routes(); len(routes) != benchShards && len(routes) != benchShards/100 {
				b.Fatalf("it has %d routes", len(routes))
			}
			b.ReportMetric((with-heapBytes())/1e6, "MB-kept")
			b.ReportMetric(float64(s.received.Load())/float64(b.N)/1e6, "MB-sent")
		})
	}
}

// In the storm 700,000 shards fall vacant within half a second, and are granted again in three. Run it with -benchtime 1x.
func BenchmarkRoutersFollowAStorm(b *testing.B) {
	s := newBenchServer(b)
	for _, c := range []struct{ whole, hundredths int }{{1, 0}, {250, 0}, {0, 1000}, {250, 1000}} {
		b.Run(fmt.Sprintf("whole=%d,hundredths=%d", c.whole, c.hundredths), func(b *testing.B) {
			crowd := s.startRouters(b, c.whole, c.hundredths)
			s.received.Store(0)
			var late time.Duration
			for b.Loop() {
				late = max(late, s.storm(crowd))
			}
			b.ReportMetric(late.Seconds(), "s-late")
			b.ReportMetric(float64(s.received.Load())/float64(b.N*len(crowd))/1e6, "MB/router")
		})
	}
}

// startRouters returns the revision that each has reached, once all have one. They keep no tables.
func (s *benchServer) startRouters(b *testing.B, whole, hundredths int) []atomic.Uint64 {
	crowd := make([]atomic.Uint64, whole+hundredths)
	for i := range crowd {
		prefix := ""
		if i >= whole {
			prefix = fmt.Sprintf("db%02d/", i%100)
		}
		go s.connect().Follow(b.Context(), prefix, func(u *client.Update) error {
			crowd[i].Store(u.Revision)
			return nil
		})
	}
	awaitRevision(crowd, 1)
	return crowd
}

func awaitRevision(crowd []atomic.Uint64, revision uint64) {
	for i := range crowd {
		for crowd[i].Load() < revision {
			time.Sleep(5 * time.Millisecond)
		}
	}
}

// storm returns the longest that any update took to reach any router.
func (s *benchServer) storm(crowd []atomic.Uint64) time.Duration {
	const lost, step, vacatingSteps, grantingSteps = 700_000, 10 * time.Millisecond, 50, 300
	shards := s.dice.Perm(benchShards)[:lost]
	var updates []*state.Update
	for some := range slices.Chunk(shards, lost/vacatingSteps) {
		updates = append(updates, s.draw(some, 0))
	}
	for some := range slices.Chunk(shards, lost/grantingSteps+1) {
		updates = append(updates, s.draw(some, 25))
	}
	lates, began := make([]time.Duration, len(updates)), time.Now()
	var timing sync.WaitGroup
	for i, u := range updates {
		due := began.Add(time.Duration(i) * step)
		time.Sleep(time.Until(due))
		s.hub.Applied(u)
		s.revision.Store(u.Head.Revision)
		timing.Go(func() {
			awaitRevision(crowd, u.Head.Revision)
			lates[i] = time.Since(due)
		})
	}
	timing.Wait()
	s.keep(updates...)
	return slices.Max(lates)
}
