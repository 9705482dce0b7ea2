package placement

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const failoverTTL = 3 * time.Second

// A failover is a leader whose fleet is in three zones, with a replica of every shard in each. Its nodes answer each notice at once,
// and it times only what the leader's loop would do.
type failover struct {
	now     mono.Instant
	office  *lease.Office
	chooser *Chooser
	living  []*lease.Node
	request uint64

	inbox   [][]byte // Calls, as they arrive.
	notices []addressed
	calls   int
	busy    time.Duration
}

type addressed struct {
	to     lease.NodeID
	notice *pb.Notice
}

func newFailover(nodes, shards int) *failover {
	f := &failover{office: lease.NewTable(&wire.Head{}).TakeOffice(0)}
	f.chooser = New(0, f.office, func(lease.NodeID) bool { return true })
	rng := rand.New(rand.NewPCG(1, 1))
	replicas := make([][]int, nodes)
	for shard := range shards {
		for zone := range 3 {
			n := zone*(nodes/3) + rng.IntN(nodes/3)
			replicas[n] = append(replicas[n], shard)
		}
	}
	for _, n := range rng.Perm(nodes) {
		name := fmt.Sprint("node-", n)
		f.office.Propose(command(pb.CallOf(&pb.RegisterRequest{Node: name, Address: name + ":5432", HeartbeatInterval: durationpb.New(time.Second)})))
		f.commit()
		stand := &pb.StandRequest{Node: name, Incarnation: f.office.Revision()}
		for _, shard := range replicas[n] {
			stand.Candidacies = append(stand.Candidacies, &pb.Candidacy{Shard: fmt.Sprintf("orders/%03d/shard-%d", shard%1000, shard)})
		}
		f.office.Propose(command(pb.CallOf(stand)))
		f.commit()
	}
	f.living = f.office.NodesFrom("")
	f.runUntil(func() bool { return f.office.Leases() == shards })
	f.living = nil
	for n := nodes / 3; n < nodes; n++ {
		f.living = append(f.living, f.office.NodeNamed(fmt.Sprint("node-", n)))
	}
	return f
}

func (f *failover) runUntil(done func() bool) {
	for !done() {
		f.now = f.now.Add(tick)
		for i := int(f.now.Sub(0) % time.Second / tick); i < len(f.living); i += int(time.Second / tick) {
			f.office.Renew(f.now, pb.CallOf(&pb.HeartbeatRequest{Node: f.living[i].Name, Incarnation: f.living[i].Incarnation, KeepAll: true}))
		}
		f.loop(func() {
			f.office.Sweep(f.now, false)
			f.chooser.Tick(f.now)
		})
		for range 10 { // So that the fleet's time keeps about the pace of the processor's.
			f.turn()
		}
	}
}

// loop labels its work, so that `go tool pprof -tagfocus part=loop` shows nothing else.
func (f *failover) loop(work func()) {
	began := time.Now()
	if f.office.Leases() > 0 && len(f.living) < f.office.NodeCount() {
		pprof.Do(context.Background(), pprof.Labels("part", "loop"), func(context.Context) { work() })
	} else {
		work()
	}
	f.busy += time.Since(began)
}

func (f *failover) turn() {
	calls := make([]*pb.Call, len(f.inbox))
	for i, encoded := range f.inbox {
		calls[i] = &pb.Call{}
		if err := codec.Decode(encoded, calls[i]); err != nil {
			panic(err)
		}
	}
	f.calls += len(calls)
	f.inbox, f.notices = f.inbox[:0], f.notices[:0]
	f.loop(func() {
		f.commit()
		for _, c := range calls {
			f.serve(c)
		}
		f.chooser.TakeNotices(f.now, func(to lease.NodeID, n *pb.Notice) { f.notices = append(f.notices, addressed{to, n}) })
	})
	for _, n := range f.notices {
		f.answer(f.office.Node(n.to), n.notice)
	}
}

func (f *failover) commit() {
	commands := f.office.TakeProposals()
	wire.Encode(&wire.Batch{Commands: commands})
	for _, cmd := range commands {
		f.office.Apply(f.now, cmd)
	}
	f.chooser.Changed(f.now, f.office.TakeChanges())
}

func (f *failover) serve(c *pb.Call) {
	if bid := c.GetBid(); bid != nil {
		f.chooser.Bid(f.now, f.office.NodeNamed(bid.Node), bid.Bids)
	} else if !f.office.Repeats(c) {
		f.chooser.Prefetch(c.GetAccept().Shards)
		permits := func(shard lease.ShardID, n lease.NodeID) bool { return f.chooser.Permits(f.now, shard, n) }
		f.office.Propose(command(pb.CallOf(f.office.Narrow(f.now, c.GetAccept(), permits))))
	}
}

func (f *failover) answer(n *lease.Node, notice *pb.Notice) {
	send := func(request proto.Message) { f.inbox = append(f.inbox, wire.Encode(pb.CallOf(request))) }
	if len(notice.Invite) > 0 {
		f.request++
		send(&pb.AcceptRequest{Node: n.Name, Incarnation: n.Incarnation, Shards: notice.Invite, Ttl: durationpb.New(failoverTTL), RequestId: f.request})
	}
	bid := &pb.BidRequest{Node: n.Name}
	for _, shard := range notice.Canvass {
		bid.Bids = append(bid.Bids, &pb.BidRequest_Bid{Shard: shard, Position: 1, CanvassedAt: notice.Revision})
	}
	if len(bid.Bids) > 0 {
		send(bid)
	}
}

// BenchmarkFailover times the leader's loop for each shard of a lost zone, from its expiry to its grant. Use -benchtime 1x.
func BenchmarkFailover(b *testing.B) {
	for _, size := range [][2]int{{3999, 120_000}, {19_998, 2_000_000}} {
		b.Run(fmt.Sprint(size[1]), func(b *testing.B) {
			for b.Loop() {
				f := newFailover(size[0], size[1])
				runtime.GC()
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				f.runUntil(func() bool { return f.office.Leases() < size[1] })
				f.busy, f.calls = 0, 0
				filled, lost := f.chooser.Progress(f.now).Filled, 0
				for _, n := range f.office.Nodes() {
					if !f.office.Live(f.now, n) {
						lost += len(n.Held)
					}
				}
				lost += size[1] - f.office.Leases()
				f.runUntil(func() bool { return f.chooser.Progress(f.now).Filled >= filled+uint64(lost) })
				runtime.ReadMemStats(&after)
				b.ReportMetric(float64(f.busy.Nanoseconds())/float64(lost), "ns/shard")
				b.ReportMetric(float64(lost)/float64(f.calls), "grants/call")
				b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(lost), "B/shard")
				b.ReportMetric(float64(before.HeapAlloc>>20), "MB-live")
			}
		})
	}
}
